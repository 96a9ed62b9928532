package retract

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/retraction"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/access"
	"causal.example/causal/internal/server/branchpause"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/server/query"
	"causal.example/causal/internal/server/scopes"
	"causal.example/causal/internal/storage/state"
)

// maxAuditedFiles is the number of files of one revision up to which a retract audits each by its path.
// Above it one entry counts them, so that the reason is not stored 200,000 times. The chains have the rest.
const maxAuditedFiles = 1000

// MaxRetractAttemptCount is the number of conflicts after which a retract is refused.
const MaxRetractAttemptCount = 50

// Retract voids the trailing links of a file's chain and the other halves of their moves, and returns the chain.
func (s *Service) Retract(ctx context.Context, request evaluation.Request, body api.RetractRequest) (api.Chain, error) {
	var revision oid.ID
	if body.Revision != "" {
		var err error
		if revision, err = oid.Parse(body.Revision); err != nil {
			return api.Chain{}, api.Refusef(api.CodeInvalid, "The revision is invalid: %v.", err)
		}
	}
	pauser := s.Pauses.NewPauser(ctx, request.Repository)
	defer pauser.Resume()
	reply, err := evaluation.UpdateOnce(ctx, s.Evaluator, request.OmitIDIf(body.DryRun), state.RoleWrite, body, func(current *evaluation.Session) (api.Chain, error) {
		id, err := query.ResolveFile(current, query.ChainQuery{Scope: body.Scope, Branch: body.Branch, Path: body.Path})
		if err != nil {
			return api.Chain{}, err
		}
		file := current.RequireFile(id)
		if body.ExpectedHead != "" && !strings.EqualFold(body.ExpectedHead, file.Head.Revision.String()) {
			return api.Chain{}, api.Refusef(api.CodeConflict,
				"The head of %s has changed. Look at its chain again.", explain.FormatName(body.Path))
		}
		run := retractor{Session: current, reason: body.Reason, isDryRun: body.DryRun, pauser: pauser}
		updates, err := run.evaluateFile(id, revision)
		if err != nil {
			return api.Chain{}, err
		}
		voided, err := run.commitUpdates(updates)
		if err != nil {
			return api.Chain{}, err
		}
		reply, err := s.Queries.ReadChain(current, id, body.Path)
		reply.Voided = voided
		return reply, err
	})
	if err == nil && reply.Lock != nil && reply.Lock.Owner.Name == request.Caller.Name && !s.Withdrawals.KeepShownLock(ctx, request, reply.Lock) {
		reply.Lock = nil
	}
	return reply, err
}

// RetractUnlanded voids the selected unlanded edits that the caller may void, in one command.
func (s *Service) RetractUnlanded(
	ctx context.Context, request evaluation.Request, body api.RetractUnlandedRequest,
) (api.RetractReport, error) {
	if body.Branch == "" && body.Author == "" && len(body.Paths) == 0 {
		return api.RetractReport{}, api.Refusef(api.CodeInvalid, "The request selects no branch, author or paths.")
	}
	candidates, err := s.listRetractCandidates(ctx, request, body)
	if err != nil {
		return api.RetractReport{}, err
	}
	pauser := s.Pauses.NewPauser(ctx, request.Repository)
	defer pauser.Resume()
	return evaluation.UpdateOnce(ctx, s.Evaluator, request.OmitIDIf(body.DryRun), state.RoleWrite, body, func(current *evaluation.Session) (api.RetractReport, error) {
		run := retractor{Session: current, reason: body.Reason, isDryRun: body.DryRun, pauser: pauser}
		current.ReadSetExemption = evaluation.ExemptRetractCandidates
		updates, violations, err := run.evaluateUnlanded(body, candidates)
		if err != nil {
			return api.RetractReport{}, err
		}
		for _, update := range updates {
			current.RequireGroup(current.GetFileID(update.File))
		}
		// A conflict repeats the evaluation, which must then be short enough to precede the next one.
		candidates = listAffectedFiles(updates, violations, candidates)
		voided, err := run.commitUpdates(updates)
		return api.RetractReport{Voided: voided, Kept: run.describeKeptEdits(violations, body.Paths)}, err
	})
}

// keysByScope is a set of files.
type keysByScope map[string][]filekey.Key

// listRetractCandidates returns the files in the scope and paths of body that have an unlanded head.
func (s *Service) listRetractCandidates(
	ctx context.Context, request evaluation.Request, body api.RetractUnlandedRequest,
) (keysByScope, error) {
	selection, err := newPathSelection(body.Paths)
	if err != nil {
		return nil, err
	}
	heads, isStale, err := s.Queries.ListUnlandedHeads(ctx, request)
	if isStale {
		return nil, state.RefuseWithoutQuorum(consensus.ErrNoQuorum)
	}
	candidates := keysByScope{}
	for _, head := range heads {
		if (body.Scope == "" || head.Scope == body.Scope) && selection.containsKey(head.Key) {
			candidates[head.Scope] = append(candidates[head.Scope], head.Key)
		}
	}
	return candidates, err
}

// listAffectedFiles returns those of candidates that have an update or a violation.
func listAffectedFiles(updates []chain.FileUpdate, violations []chain.Violation, candidates keysByScope) keysByScope {
	isAffected := make(map[chain.FileID]bool, len(updates)+len(violations))
	for _, update := range updates {
		isAffected[update.File] = true
	}
	for _, violation := range violations {
		isAffected[chain.FileID{Scope: violation.Scope, Key: filekey.FromPath(violation.Path)}] = true
	}
	affected := keysByScope{}
	for scope, keys := range candidates {
		for _, key := range keys {
			if isAffected[chain.FileID{Scope: scope, Key: key}] {
				affected[scope] = append(affected[scope], key)
			}
		}
	}
	return affected
}

// pathSelection holds the keys of files and directories. The key "." is the root.
type pathSelection map[filekey.Key]bool

// newPathSelection selects the root if paths is empty.
func newPathSelection(paths []string) (pathSelection, error) {
	if len(paths) == 0 || slices.Contains(paths, ".") {
		return pathSelection{".": true}, nil
	}
	if err := input.CheckBatchSize(len(paths), "paths"); err != nil {
		return nil, err
	}
	selection := make(pathSelection, len(paths))
	for _, typedPath := range paths {
		cleanedPath, err := input.CleanPath(typedPath)
		if err != nil {
			return nil, err
		}
		selection[filekey.FromPath(cleanedPath)] = true
	}
	return selection, nil
}

// containsKey reports whether p has a file of the group of key, or one of its directories.
func (p pathSelection) containsKey(key filekey.Key) bool {
	if slices.ContainsFunc(filekey.ListGroupKeys(key), func(member filekey.Key) bool { return p[member] }) {
		return true
	}
	for end := len(key); end > 0; end = strings.LastIndexByte(string(key[:end]), '/') {
		if p[key[:end]] {
			return true
		}
	}
	return p["."]
}

// retractor is one evaluation of a retract.
type retractor struct {
	*evaluation.Session
	reason   string
	isDryRun bool
	pauser   *branchpause.Pauser
}

func (r retractor) evaluateFile(id state.FileID, revision oid.ID) ([]chain.FileUpdate, error) {
	rules, _, err := r.OpenRules(nil)
	if err != nil {
		return nil, err
	}
	updates, err := retraction.EvaluateRetract(rules, chain.Retract{
		Scope: id.Scope, Targets: []chain.RetractTarget{{Key: id.Key, Revision: revision}},
		User: r.Request.Caller.Name, IsAdmin: r.Role == state.RoleAdmin,
	})
	violations, isRefused := errors.AsType[*chain.Refusal](err)
	if !isRefused {
		return updates, err
	}
	err = linkreport.ExplainViolations(r.Session, violations)
	if refusal, ok := errors.AsType[*api.Refusal](err); ok && violations.Violations[0].Cause == chain.CauseNotAuthor {
		first := violations.Violations[0]
		refusal.Message += "\n" + r.askToRetract(explain.RetractCommand{
			Branch: first.Link.Branch, User: first.Link.Author, Paths: []string{first.Path},
		})
	}
	return nil, err
}

func (r retractor) evaluateUnlanded(body api.RetractUnlandedRequest, candidates keysByScope) (
	updates []chain.FileUpdate, violations []chain.Violation, err error,
) {
	if body.Scope != "" {
		if _, err := scopes.FindScope(r.Session, body.Scope); err != nil {
			return nil, nil, err
		}
	}
	rules, _, err := r.OpenRules(nil)
	if err != nil {
		return nil, nil, err
	}
	request := retraction.UnlandedRetract{
		Branch: state.GetBranchName(body.Branch), Author: strings.ToLower(body.Author),
		User: r.Request.Caller.Name, IsAdmin: r.Role == state.RoleAdmin,
	}
	for _, scope := range slices.Sorted(maps.Keys(candidates)) {
		request.Scope, request.Keys = scope, candidates[scope]
		scopeUpdates, scopeViolations, err := retraction.EvaluateUnlandedRetract(rules, request)
		if err != nil {
			return nil, nil, err
		}
		updates, violations = append(updates, scopeUpdates...), append(violations, scopeViolations...)
	}
	if count := len(updates) + len(violations); count > api.MaxBatchSize {
		return nil, nil, api.Refusef(api.CodeTooLarge,
			"The retract selects %d files; the limit is %d. Name one directory at a time.", count, api.MaxBatchSize)
	}
	return updates, violations, nil
}

// commitUpdates writes and audits updates, unless this is a dry run, and returns them by revision.
func (r retractor) commitUpdates(updates []chain.FileUpdate) ([]api.VoidedEdits, error) {
	if err := access.CheckRetract(r.Session, updates); err != nil {
		return nil, err
	}
	_, objects, err := r.OpenRules(nil)
	if err != nil {
		return nil, err
	}
	if err := objects.GuardAgainstPurge(updates, nil, r.isDryRun); err != nil {
		return nil, err
	}
	voided := groupByRevision(updates)
	if r.isDryRun {
		return voided, nil
	}
	if err := r.checkRetractReason(voided); err != nil {
		return nil, err
	}
	if err := r.guardAgainstLanding(updates); err != nil {
		return nil, err
	}
	if err := r.indexReverts(updates); err != nil {
		return nil, err
	}
	for _, update := range updates {
		r.WriteFileUpdate(update)
	}
	for _, edits := range voided {
		r.auditEdits(edits)
		r.logEdits(edits)
	}
	return voided, nil
}

// indexReverts stores the files of updates that the short merge check must examine from now on.
func (r retractor) indexReverts(updates []chain.FileUpdate) error {
	rules, _, err := r.OpenRules(nil)
	if err != nil {
		return err
	}
	reuses, err := retraction.ListRetractedReverts(rules, updates)
	for _, reuse := range reuses {
		r.Keys.Reuse(reuse.File.Scope, reuse.Commit, reuse.File.Key).Put(r.Txn, reuse.File.Key)
	}
	return err
}

// guardAgainstLanding makes the retract conflict with any push that lands one of the voided links, in either
// order. A carry does not change the file's version, but it rewrites its TrunkChange marker. Only a
// revert can land without either, and needs the trunk's tip.
func (r retractor) guardAgainstLanding(updates []chain.FileUpdate) error {
	rules, _, err := r.OpenRules(nil)
	if err != nil {
		return err
	}
	var scope state.Scope
	var trunks []string
	for _, update := range updates {
		if update.File.Scope != scope.Name {
			scope = r.RequireScope(update.File.Scope)
			r.Keys.RetractEpoch(scope.Name).Put(r.Txn, state.Marker{})
			r.Keys.TrunkLanding(scope.Name).Require(r.Txn)
		}
		r.Keys.TrunkChange(scope.Name, update.File.Key).Require(r.Txn)
		needsTip, err := retraction.CanLandUnchanged(rules, update, r.GetTrunkTip(r.View, scope))
		if err != nil {
			return err
		}
		if needsTip {
			r.Keys.Ref(scope.Trunk).Require(r.Txn)
			trunks = slices.Compact(append(trunks, scope.Trunk))
		}
	}
	if r.pauser.CountAttempt(trunks) > MaxRetractAttemptCount {
		return api.Refusef(api.CodeConflict,
			"The files or their trunk changed during each of %d attempts. Nothing was changed.\n"+
				"Repeat the command, or name fewer files.", MaxRetractAttemptCount)
	}
	return nil
}

// checkRetractReason refuses a blank reason, and a missing one unless all edits are the caller's own.
func (r retractor) checkRetractReason(voided []api.VoidedEdits) error {
	if r.reason != "" && !strings.ContainsFunc(r.reason, input.IsVisible) {
		return explain.RefuseBlankReason()
	}
	for _, edits := range voided {
		if r.reason == "" && edits.Author != r.Request.Caller.Name {
			return api.Refusef(api.CodeInvalid, "Retracting an edit by %s needs a reason for the audit log. "+
				"Nothing was changed.\nRepeat the command with --reason TEXT.", edits.Author)
		}
	}
	return input.CheckReason(r.reason)
}

func (r retractor) auditEdits(edits api.VoidedEdits) {
	reason := cmp.Or(strings.TrimSpace(r.reason), "withdrawn by its author")
	entry := api.AuditEntry{Action: evaluation.ActionRetract, Scope: edits.Scope, Subject: edits.Author}
	if len(edits.Paths) > maxAuditedFiles {
		fileCount := explain.FormatFileCount(len(edits.Paths))
		entry.Detail = fmt.Sprintf("revision %s (%s) %s", edits.Revision, fileCount, reason)
		r.AppendAudit(entry)
		return
	}
	entry.Detail = fmt.Sprintf("revision %s %s", edits.Revision, reason)
	for _, entry.Path = range edits.Paths {
		r.AppendAudit(entry)
	}
}

// groupByRevision returns the voided links of updates, oldest revision first.
func groupByRevision(updates []chain.FileUpdate) []api.VoidedEdits {
	groups := []api.VoidedEdits{}
	indexes := map[chain.Membership]int{}
	for _, update := range updates {
		for _, link := range update.Links {
			key := chain.Membership{Commit: link.Revision, Scope: update.File.Scope}
			if _, isListed := indexes[key]; !isListed {
				indexes[key] = len(groups)
				groups = append(groups, api.VoidedEdits{
					Scope: key.Scope, Revision: link.Revision.String(),
					Author: link.Author, Branch: link.Branch, Time: link.Time,
				})
			}
			group := &groups[indexes[key]]
			group.Paths = append(group.Paths, update.Record.Path)
		}
	}
	slices.SortStableFunc(groups, func(left, right api.VoidedEdits) int { return left.Time.Compare(right.Time) })
	return groups
}

// describeKeptEdits returns one element per cause, in the order of violations.
func (r retractor) describeKeptEdits(violations []chain.Violation, selectedPaths []string) []api.KeptEdits {
	var causes []explain.KeptCause
	pathsByCause := map[explain.KeptCause][]string{}
	for _, violation := range violations {
		cause := explain.NewKeptCause(violation)
		if pathsByCause[cause] == nil {
			causes = append(causes, cause)
		}
		pathsByCause[cause] = append(pathsByCause[cause], violation.Path)
	}
	kept := make([]api.KeptEdits, len(causes))
	for index, cause := range causes {
		kept[index] = explain.DescribeKeptEdits(cause, pathsByCause[cause], selectedPaths, r.askToRetract)
	}
	return kept
}

// askToRetract names the users who can run command, which selects the edits of command.User.
func (r retractor) askToRetract(command explain.RetractCommand) string {
	var author string
	var admins []string
	for user := range state.Users.Scan(r.View) {
		switch role := user.GetRole(r.Request.Repository); {
		case len(user.Tokens) == 0:
		case role == state.RoleAdmin:
			admins = append(admins, user.Name)
		case role == state.RoleWrite && user.Name == command.User:
			author = user.Name
		}
	}
	return explain.AskToRetract(author, admins, command)
}
