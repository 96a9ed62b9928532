package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// MergeOptions are the arguments of Merge.
type MergeOptions struct {
	// Source is a branch on the server. It defaults to the current branch.
	Source string
	// Ours and Theirs choose a side for the files that both sides edited.
	Ours, Theirs []string
}

// MergeResult is the result of Merge.
type MergeResult struct {
	Source string `json:"source"`
	// Revision is the new local HEAD. It is empty if there was nothing to do.
	Revision string `json:"revision,omitempty"`
	// Corrected lists the files for which Git's result was replaced.
	Corrected []string   `json:"corrected"`
	Locks     []api.Lock `json:"locks"`
	// NextCommand publishes the merge. It is empty if there is nothing to publish.
	NextCommand string `json:"next_command"`
}

// Merge merges a branch of the server into the current one, without pushing. It
// also corrects the unpushed merges that Git has already made.
func (s *Session) Merge(ctx context.Context, options MergeOptions) (MergeResult, error) {
	name := s.workingCopy.TrimBranchPrefix(cmp.Or(options.Source, s.workingCopy.Branch))
	result := MergeResult{Source: name, Corrected: []string{}, Locks: []api.Lock{}, NextCommand: "git causal submit"}
	command := "git causal merge " + explain.QuotePaths(name)
	if err := s.requireBranch(ctx, command); err != nil {
		return result, err
	}
	shared, sourceTip, err := s.prepareMerge(ctx, name, options)
	if err != nil {
		return result, err
	}
	// A carry whose lock was forced is still on the branch, and counts as a stale edit once it is retracted.
	if err := s.dropUnusedCarries(ctx, shared.branch.Scope, nil); err != nil {
		return result, err
	}
	ours, plan, err := s.repairMerges(ctx, s.workingCopy.Head, shared)
	if err != nil {
		return result, err
	}
	merged, newPlan, err := s.mergeCommits(
		ctx, ours, sourceTip, shared,
		"Merge branch "+name+" into "+s.workingCopy.Branch,
	)
	if err != nil {
		return result, err
	}
	plan.extend(newPlan)
	if err := refuseConflicts(plan, options, command); err != nil {
		return result, err
	}
	for _, fix := range plan.fixes {
		result.Corrected = append(result.Corrected, fix.Path)
	}
	if plan.isOverwrite() {
		result.NextCommand += " --overwrite"
	}
	err = s.applyMerge(ctx, ours, merged, plan, &result)
	if (result.Revision == "" || name == s.workingCopy.Branch) && s.workingCopy.Head == s.base {
		result.NextCommand = ""
	}
	if err == nil && result.Revision == "" && options.Source == "" && !plan.isOverwrite() {
		err = s.refuseUncorrectedDiscards(ctx)
	}
	return result, s.explainBlockedMerge(ctx, err, command+formatChoices(options.Ours, options.Theirs))
}

// refuseConflicts returns nil if the plan leaves the user nothing to decide.
func refuseConflicts(plan mergePlan, options MergeOptions, command string) error {
	if paths := plan.stalePaths; len(paths) > 0 {
		return refuse(CodeMergeConflict,
			"Your unpushed change to "+summarizePaths(paths)+" conflicts with a newer edit. Nothing was changed.",
			"Save your version to a branch of its own, then merge:  git causal rescue "+explain.QuotePaths(paths...)+
				" && "+command+formatChoices(options.Ours, options.Theirs))
	}
	paths := plan.undecidedPaths
	if len(paths) == 0 {
		return nil
	}
	ours, theirs := slices.Concat(options.Ours, paths), slices.Concat(options.Theirs, paths)
	summary := summarizePaths(paths)
	return refuse(
		CodeMergeConflict,
		"The branches have conflicting versions of "+summary+", which cannot be merged. Nothing was changed.",
		"Keep this branch's version:  "+command+formatChoices(ours, options.Theirs),
		"Or take the other one:       "+command+formatChoices(options.Ours, theirs),
	)
}

// summarizePaths names a few of paths in a sentence.
func summarizePaths(paths []string) string {
	const maxNamedCount = 3
	if len(paths) <= maxNamedCount {
		return explain.QuotePaths(paths...)
	}
	return fmt.Sprintf(
		"%s and %d more files", explain.QuotePaths(paths[:maxNamedCount-1]...), len(paths)-maxNamedCount+1,
	)
}

func formatChoices(ours, theirs []string) string {
	var text strings.Builder
	for _, path := range ours {
		text.WriteString(" --ours " + explain.QuotePaths(path))
	}
	for _, path := range theirs {
		text.WriteString(" --theirs " + explain.QuotePaths(path))
	}
	return text.String()
}

// prepareMerge fetches the source and returns its tip. The tip is zero for a
// branch that no longer exists, whose earlier merges can still be corrected.
func (s *Session) prepareMerge(
	ctx context.Context, name string, options MergeOptions,
) (shared mergeContext, sourceTip oid.ID, err error) {
	ours, oursError := s.parseSelectors(options.Ours)
	theirs, theirsError := s.parseSelectors(options.Theirs)
	shared.keepsOurs, shared.takesTheirs = workcopy.NewMatcher(ours), workcopy.NewMatcher(theirs)
	if err := cmp.Or(oursError, theirsError); err != nil {
		return shared, oid.Zero, err
	}
	if _, err := s.connect(ctx); err != nil {
		return shared, oid.Zero, err
	}
	if shared.branch, err = s.registerBranch(ctx); err != nil {
		return shared, oid.Zero, err
	}
	source, _, err := s.server.GetBranch(ctx, name)
	if err != nil && api.GetCode(err) != api.CodeUnknownBranch {
		return shared, oid.Zero, err
	}
	if source.Tip == "" {
		merges, err := s.workingCopy.ListUnpushed(ctx, s.workingCopy.Head, "--merges")
		if err == nil && len(merges) == 0 {
			err = refuse(api.CodeUnknownBranch, "The server has no branch "+explain.FormatName(name)+".",
				"If it is yours, push it first:  git push origin "+explain.QuotePaths(name))
		}
		return shared, oid.Zero, err
	}
	if sourceTip, err = s.fetchBranch(ctx, source); err == nil && source.Scope != shared.branch.Scope {
		shared.source = &source
	}
	shared.named = api.Branch{Name: source.Name, Tip: sourceTip.String()}
	return shared, sourceTip, err
}

// mergeCommits returns the corrected merge of theirs into ours. It has conflict
// markers if the plan has textConflicts.
func (s *Session) mergeCommits(
	ctx context.Context, ours, theirs oid.ID, shared mergeContext, subject string,
) (oid.ID, mergePlan, error) {
	if theirs.IsZero() {
		return ours, mergePlan{}, nil
	}
	ancestor, err := s.workingCopy.FindMergeBase(ctx, ours, theirs)
	if err != nil || ancestor == theirs {
		return ours, mergePlan{}, err
	}
	if ancestor == ours && shared.named.Name == s.workingCopy.Branch {
		// The branch's own commits were accepted on it, whatever became of their links.
		return theirs, mergePlan{}, nil
	}
	merge, err := s.workingCopy.MergeCommits(ctx, ours, theirs)
	if err != nil {
		return ours, mergePlan{}, err
	}
	plan, err := s.planMerge(ctx, pendingMerge{Merge: merge}, shared)
	if err != nil || (ancestor == ours && len(plan.fixes) == 0 && shared.source == nil) {
		return theirs, plan, err
	}
	tree, err := s.workingCopy.ReplaceFiles(ctx, merge.Tree, plan.fixes)
	if err != nil {
		return ours, plan, err
	}
	commit, err := s.workingCopy.CreateCommit(ctx, tree, subject+"\n", ours, theirs)
	return commit, plan, err
}

// applyMerge takes the locks and updates the working copy, in an order that
// leaves nothing changed if either is refused.
func (s *Session) applyMerge(ctx context.Context, ours, merged oid.ID, plan mergePlan, result *MergeResult) error {
	if len(plan.textConflicts) > 0 {
		if err := s.workingCopy.CheckStartMerge(ctx, result.Corrected); err != nil {
			return err
		}
	}
	if err := s.workingCopy.PrepareUpdate(ctx, merged); err != nil {
		return err
	}
	if err := s.lockForMerge(ctx, plan.locks, result); err != nil {
		return err
	}
	if len(plan.textConflicts) == 0 {
		if merged != s.workingCopy.Head {
			result.Revision = merged.String()
		}
		return s.moveBranch(ctx, merged)
	}
	if err := s.moveBranch(ctx, ours); err != nil {
		return err
	}
	if err := s.workingCopy.StartMerge(ctx, merged, result.Corrected, plan.textConflicts); err != nil {
		return err
	}
	commit := "git commit --no-edit --include -- " + explain.QuotePathspecs(plan.textConflicts...)
	return refuse(CodeMergeConflict,
		"The assets are merged, but these text files have conflicts: "+explain.QuotePaths(plan.textConflicts...),
		"Resolve them in a text editor, then finish:  "+commit+" && "+result.NextCommand)
}

// lockForMerge sends one request per side that the locks are based on.
func (s *Session) lockForMerge(ctx context.Context, needed []neededLock, result *MergeResult) error {
	isOwnBranch := result.Source == s.workingCopy.Branch
	var requests []api.LockRequest
	for _, lock := range needed {
		branch := cmp.Or(lock.branch, s.workingCopy.Branch)
		index := slices.IndexFunc(requests, func(request api.LockRequest) bool {
			return request.Branch == branch && request.BaseRevision == lock.base
		})
		if index < 0 {
			index = len(requests)
			requests = append(requests, api.LockRequest{Branch: branch, BaseRevision: lock.base, SkipMergeable: true})
		}
		requests[index].Paths = append(requests[index].Paths, lock.path)
	}
	for _, request := range requests {
		locks, err := s.requestLocks(ctx, request)
		if isRefusedOnlyAs(err, api.CodeBehind) && isOwnBranch {
			return s.explainStaleChoice(ctx, err)
		}
		if err != nil {
			return err
		}
		result.Locks = append(result.Locks, locks...)
	}
	return nil
}

// explainBlockedMerge advises a commit of the blocking changes, with both halves of each move.
func (s *Session) explainBlockedMerge(ctx context.Context, cause error, command string) error {
	blocked, isBlocked := errors.AsType[*workcopy.BlockedError](cause)
	if !isBlocked {
		return explainObstruction(cause)
	}
	selected := localFiles{}
	for _, path := range blocked.Paths {
		selected.add(path)
	}
	if err := s.addMoveHalves(ctx, selected, true); err != nil {
		return err
	}
	paths := selected.listPaths()
	command = `git commit -m "Describe the change" -- ` + explain.QuotePathspecs(paths...) + " && " + command
	// "git add" fails for a path whose delete is already staged.
	paths = slices.DeleteFunc(paths, func(path string) bool { return !s.workingCopy.IsOnDisk(path) })
	if len(paths) > 0 {
		command = "git add --force -- " + explain.QuotePathspecs(paths...) + " && " + command
	}
	return refuse(CodeLocalEdits,
		"The merge would overwrite your uncommitted changes to "+summarizePaths(blocked.Paths)+". Nothing was changed.",
		"Commit them and merge again:  "+command)
}
