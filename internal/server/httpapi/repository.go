package httpapi

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/server/query"
)

// Sizes of a page of the audit log, in entries.
const (
	defaultAuditLimit = 100
	maxAuditLimit     = 10_000
)

func (e *exchange) getRepoRequest() evaluation.Request {
	return evaluation.Request{
		Repository: e.repository, Caller: e.caller, Sender: e.sender, Arrival: e.arrival,
		RequestID:  e.request.Header.Get(api.RequestIDHeader),
		IsRepeated: e.request.Header.Get(api.RepeatHeader) == "true",
	}
}

// serveUpdate returns the handler for a method of a service that takes the body as it is.
func serveUpdate[Request, Reply any](h *Handler, sizeLimit int64, update func(context.Context, evaluation.Request, Request) (Reply, error)) handlerFunc {
	return serveJSON(h, sizeLimit, func(call *exchange, request Request) (Reply, error) {
		return update(call.ctx, call.getRepoRequest(), request)
	})
}

func (h *Handler) lockFiles(call *exchange, request api.LockRequest) (api.LockList, error) {
	request.BaseRevision = cmp.Or(request.BaseRevision, call.baseRevision)
	return h.config.Repo.Locks.Lock(call.ctx, call.getRepoRequest(), request)
}

func (h *Handler) checkFiles(call *exchange, request api.CheckRequest) (api.CheckReply, error) {
	request.BaseRevision = cmp.Or(request.BaseRevision, call.baseRevision)
	reply, isStale, err := h.config.Repo.Locks.CheckFiles(call.ctx, call.getRepoRequest(), request)
	call.markStale(isStale)
	return reply, err
}

func (h *Handler) planCarry(call *exchange, request api.CarryRequest) (api.CarryReply, error) {
	reply, isStale, err := h.config.Repo.Queries.PlanCarry(call.ctx, call.getRepoRequest(), request)
	call.markStale(isStale)
	return reply, err
}

// listLocks bypasses the cache, because its reply is ordered by scope and path.
func (h *Handler) listLocks(call *exchange) error {
	prefix, err := parsePrefix(call.getParameter("prefix"))
	if err != nil {
		return err
	}
	filter := api.LockFilter{
		Scope: call.getParameter("scope"), Branch: call.getParameter("branch"), Prefix: string(prefix),
		Path: call.getParameter("path"), Owner: strings.ToLower(call.getParameter("owner")), ID: call.getParameter("id"),
	}
	var chunks []*lockChunk
	var waiters []api.WaitQueue
	var replacements []api.Replacement
	isStale, err := h.config.Repo.Locks.ListLocks(call.ctx, call.getRepoRequest(), filter, func(listing locks.LockListing) error {
		files := slices.Collect(listing.Files)
		chunks = appendChunks(nil, files)
		if call.getParameter("waiters") == "true" {
			waiters, replacements = listing.ListWaiters(files), listing.ListReplacements()
		}
		return nil
	})
	call.markStale(isStale)
	if err != nil {
		return err
	}
	for _, chunk := range chunks {
		chunk.hasExactPaths = true
	}
	arrays, waitersError := appendLockArray([]lockArray{{"locks", chunks}}, "waiters", waiters)
	arrays, err = appendLockArray(arrays, "replacements", replacements)
	if err := cmp.Or(waitersError, err); err != nil {
		return err
	}
	return h.writeLockList(call, "", arrays...)
}

// appendLockArray adds the field called name to arrays, unless values is empty.
func appendLockArray[T any](arrays []lockArray, name string, values []T) ([]lockArray, error) {
	if len(values) == 0 {
		return arrays, nil
	}
	encoded, err := api.MarshalJSON(values)
	if err != nil {
		return arrays, err
	}
	chunk := &lockChunk{fragment: *newTextFragment(string(encoded[1 : len(encoded)-1]))}
	return append(arrays, lockArray{name, []*lockChunk{chunk}}), nil
}

func (h *Handler) listGoneLocks(call *exchange) (api.ReleaseReply, bool, error) {
	return h.config.Repo.Locks.ListGoneLocks(call.ctx, call.getRepoRequest(), call.getQuery()["id"])
}

func (h *Handler) getChain(call *exchange) (api.Chain, bool, error) {
	query := query.ChainQuery{Scope: call.getParameter("scope"), Branch: call.getParameter("branch"), Path: call.getParameter("path")}
	return h.config.Repo.Queries.GetChain(call.ctx, call.getRepoRequest(), query)
}

func (h *Handler) getBranch(call *exchange) (api.Branch, bool, error) {
	return h.config.Repo.Scopes.GetBranch(call.ctx, call.getRepoRequest(), call.getParameter("name"))
}

func (h *Handler) findParentBranch(call *exchange) (api.Branch, bool, error) {
	return h.config.Repo.Scopes.FindParentBranch(call.ctx, call.getRepoRequest(), api.RegisterBranchRequest{
		Name: call.getParameter("name"), Parent: call.getParameter("parent"), BaseRevision: call.getParameter("base_revision"),
		BranchesAtBase: call.getParameter("branches_at_base"),
	})
}

func (h *Handler) listScopes(call *exchange) (api.ScopeList, bool, error) {
	return h.config.Repo.Scopes.ListScopes(call.ctx, call.getRepoRequest())
}

func (h *Handler) listDiverged(call *exchange) (api.DivergedList, bool, error) {
	return h.config.Repo.Provisional.ListDiverged(call.ctx, call.getRepoRequest(), strings.ToLower(call.getParameter("author")))
}

func (h *Handler) listAudit(call *exchange) (api.AuditLog, bool, error) {
	beforeSequence, beforeErr := call.getNumberParameter("before")
	limit, limitErr := call.getNumberParameter("limit")
	if err := cmp.Or(beforeErr, limitErr); err != nil {
		return api.AuditLog{}, false, err
	}
	return h.config.Repo.Queries.ListAudit(call.ctx, call.getRepoRequest(), beforeSequence, int(min(cmp.Or(limit, defaultAuditLimit), maxAuditLimit)))
}
