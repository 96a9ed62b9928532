package client

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"causal.example/causal/api"
)

// GetStatus returns the status of the first replica that answers.
func (c *Client) GetStatus(ctx context.Context) (api.Status, error) {
	status, _, err := read[api.Status](ctx, c, "/api/v1/status")
	return status, err
}

// GetBranch returns a branch's scope and tip.
func (c *Client) GetBranch(ctx context.Context, name string) (branch api.Branch, isStale bool, err error) {
	return read[api.Branch](ctx, c, c.formatAPIPath("/branch", "name", name))
}

// FindParentBranch returns a pushed branch of the scope that RegisterBranch would choose: unpushed.Parent, or else the trunk.
// unpushed.Name is empty for a detached HEAD.
func (c *Client) FindParentBranch(ctx context.Context, unpushed api.RegisterBranchRequest) (parent api.Branch, isStale bool, err error) {
	return read[api.Branch](ctx, c, c.formatAPIPath("/branch/parent",
		"name", unpushed.Name, "parent", unpushed.Parent, "base_revision", unpushed.BaseRevision, "branches_at_base", unpushed.BranchesAtBase))
}

// RegisterBranch fixes the scope of an unpushed branch, so that it can take locks.
func (c *Client) RegisterBranch(ctx context.Context, request api.RegisterBranchRequest) (api.Branch, error) {
	return write[api.Branch](ctx, c, http.MethodPost, c.formatAPIPath("/branches"), request)
}

// CheckFiles returns the standing of a branch and a working copy for each path.
func (c *Client) CheckFiles(ctx context.Context, request api.CheckRequest) (reply api.CheckReply, isStale bool, err error) {
	return exchange[api.CheckReply](ctx, c, call{method: http.MethodPost, path: c.formatAPIPath("/files/check"), input: request})
}

// PlanCarry returns the files and links that a carry of the heads of request.Paths must bring.
func (c *Client) PlanCarry(ctx context.Context, request api.CarryRequest) (api.CarryReply, bool, error) {
	path := c.formatAPIPath("/files/carry")
	return exchange[api.CarryReply](ctx, c, call{method: http.MethodPost, path: path, input: request})
}

// ChainQuery names a file's chain. Without Scope, the scope is that of Branch,
// or the default scope.
type ChainQuery struct {
	Scope  string
	Branch string
	Path   string
}

// GetChain returns a file's links.
func (c *Client) GetChain(ctx context.Context, query ChainQuery) (chain api.Chain, isStale bool, err error) {
	return read[api.Chain](ctx, c, c.formatAPIPath("/chain", "scope", query.Scope, "branch", query.Branch, "path", query.Path))
}

// Retract voids a file's trailing links and returns the resulting chain.
func (c *Client) Retract(ctx context.Context, request api.RetractRequest) (api.Chain, error) {
	return write[api.Chain](ctx, c, http.MethodPost, c.formatAPIPath("/retract"), request)
}

// maxRetractDuration is the time that a busy replica may take to retract api.MaxBatchSize files.
const maxRetractDuration = 3 * time.Minute

// RetractUnlanded voids the unlanded edits of a branch, an author or paths, and reports those that it kept.
func (c *Client) RetractUnlanded(ctx context.Context, request api.RetractUnlandedRequest) (api.RetractReport, error) {
	report, _, err := exchange[api.RetractReport](ctx, c, call{
		method: http.MethodPost, path: c.formatAPIPath("/unlanded/retract"), input: request, isWrite: true,
		extraTimeout: maxRetractDuration,
	})
	return report, err
}

// ListScopes returns the repository's scopes and name patterns.
func (c *Client) ListScopes(ctx context.Context) (scopes api.ScopeList, isStale bool, err error) {
	return read[api.ScopeList](ctx, c, c.formatAPIPath("/scopes"))
}

// SetPatterns replaces the repository's scope patterns.
func (c *Client) SetPatterns(ctx context.Context, request api.SetPatternsRequest) (api.ScopeList, error) {
	return write[api.ScopeList](ctx, c, http.MethodPut, c.formatAPIPath("/scopes/patterns"), request)
}

// ArchiveScope archives a scope or makes it active again.
func (c *Client) ArchiveScope(ctx context.Context, request api.ArchiveScopeRequest) (api.ScopeList, error) {
	return write[api.ScopeList](ctx, c, http.MethodPost, c.formatAPIPath("/scopes/archive"), request)
}

// ListAudit returns up to limit audit entries with a sequence number below
// before, newest first. Zero selects the server's default for either.
func (c *Client) ListAudit(ctx context.Context, before, limit uint64) (entries []api.AuditEntry, isStale bool, err error) {
	reply, isStale, err := read[api.AuditLog](ctx, c, c.formatAPIPath("/audit", "before", formatNonzero(before), "limit", formatNonzero(limit)))
	return reply.Entries, isStale, err
}

// ListDiverged returns the provisional pushes that could not be replayed: those
// of author, or all of them if author is empty.
func (c *Client) ListDiverged(ctx context.Context, author string) (refs []api.DivergedRef, isStale bool, err error) {
	reply, isStale, err := read[api.DivergedList](ctx, c, c.formatAPIPath("/diverged", "author", author))
	return reply.Refs, isStale, err
}

func formatNonzero(value uint64) string {
	if value == 0 {
		return ""
	}
	return strconv.FormatUint(value, 10)
}

// ListReplicas returns the replicas that clients can fail over to.
func (c *Client) ListReplicas(ctx context.Context) ([]api.Replica, error) {
	reply, _, err := read[api.ReplicaList](ctx, c, "/api/v1/replicas")
	return reply.Replicas, err
}
