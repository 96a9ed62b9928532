package artist

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// resultDraftID stands for the result of a merge that is being planned.
var resultDraftID = oid.ID{1}

// mergeContext is what the merges of one command have in common.
type mergeContext struct {
	scope string
	// sourceBranch is the branch that the user named, or "".
	sourceBranch string
	// keepsOurs and takesTheirs are the user's choices for true conflicts.
	keepsOurs, takesTheirs pathspec.Matcher
	isSquash               bool
	// omittedPaths keep the version of the first parent in a squash.
	omittedPaths []string
}

// mergePlan is the server's plan, applied to Git's result.
type mergePlan struct {
	rewrite.Resolution
	// correctedPaths are the files for which the plan has replaced or decided that result.
	correctedPaths []string
	// locks are needed for the files whose result is an edit in the current scope.
	locks []api.PlannedLock
	// undecidedPaths are the files for which the user must choose a side.
	undecidedPaths []string
	// stalePaths are conflicting files with an unpushed change that lacks the head.
	stalePaths []string
	// textConflicts are mergeable files with conflicts.
	textConflicts []string
}

// isOverwrite reports whether the push of the merge needs the option overwrite.
func (p *mergePlan) isOverwrite() bool {
	return slices.ContainsFunc(p.locks, func(lock api.PlannedLock) bool { return lock.IsOverwrite })
}

// extend adds the lists of other.
func (p *mergePlan) extend(other mergePlan) {
	p.correctedPaths = append(p.correctedPaths, other.correctedPaths...)
	p.locks = append(p.locks, other.locks...)
	p.undecidedPaths = append(p.undecidedPaths, other.undecidedPaths...)
	p.stalePaths = append(p.stalePaths, other.stalePaths...)
	p.textConflicts = append(p.textConflicts, other.textConflicts...)
}

// planMerge asks the server to decide the unmergeable files of merge, and applies the answer.
func (s *Session) planMerge(ctx context.Context, merge rewrite.Merge, shared mergeContext) (mergePlan, error) {
	request, err := s.buildMergeRequest(ctx, merge, shared)
	if err != nil {
		return mergePlan{}, err
	}
	for {
		reply, _, err := s.server.PlanMerge(ctx, request)
		if err != nil {
			return mergePlan{}, err
		}
		// The user's choices are patterns, and only the reply has the paths to match them against.
		if !addChoices(&request, reply.Conflicts, shared) {
			plan, err := s.applyMergeReply(ctx, merge, reply)
			plan.IsSquash = request.Kind == api.MergeKindSquash
			return plan, err
		}
	}
}

func (s *Session) buildMergeRequest(
	ctx context.Context, merge rewrite.Merge, shared mergeContext,
) (api.MergeRequest, error) {
	request := api.MergeRequest{
		Scope: shared.scope, Kind: api.MergeKindMerge, OldTip: formatID(s.repo.SharedBase),
		Base: formatID(merge.Base), Ours: formatID(merge.Ours), Theirs: formatID(merge.Theirs),
		BaseRevision: s.getBaseRevision(), SourceBranch: shared.sourceBranch,
		ConflictPaths: mapSlice(merge.Conflicts, api.EncodePath),
	}
	if s.base == s.repo.SharedBase {
		request.LockBranch = s.repo.Branch
	}
	switch {
	case merge.IsCherryPick:
		request.Kind, request.OldTip, request.BaseRevision = api.MergeKindCherryPick, "", ""
	case shared.isSquash:
		request.Kind, request.OmittedPaths = api.MergeKindSquash, mapSlice(shared.omittedPaths, api.EncodePath)
	}
	drafts, err := snapshot.ListDrafts(ctx, s.repo, merge.Ours, merge.Theirs)
	if err != nil {
		return request, err
	}
	result, err := snapshot.DescribeTree(ctx, s.repo, merge.Tree, merge.Ours, merge.Theirs)
	if err != nil {
		return request, err
	}
	result.ID = resultDraftID
	request.Drafts = mapSlice(append(drafts, result), encodeDraft)
	request.ResolvedPaths, err = s.listResolvedPaths(ctx, merge)
	return request, err
}

// listResolvedPaths returns the encoded paths of merge.Resolved, except those committed with conflict markers.
func (s *Session) listResolvedPaths(ctx context.Context, merge rewrite.Merge) ([]string, error) {
	var paths []string
	for _, path := range merge.Resolved {
		sides, err := s.repo.LookUpVersions(path, merge.Ours, merge.Theirs)
		if err != nil {
			return nil, err
		}
		file, err := s.repo.LookUpInTree(merge.Tree, path)
		hasMarkers := false
		if err == nil && !slices.Contains(sides, file) {
			hasMarkers, err = snapshot.HasCommittedMarkers(ctx, s.repo, file)
		}
		if err != nil {
			return nil, err
		}
		if !hasMarkers {
			paths = append(paths, api.EncodePath(path))
		}
	}
	return paths, nil
}

// addChoices adds the user's choice for each of conflicts that has one, and reports whether any has.
func addChoices(request *api.MergeRequest, conflicts []api.MergeConflict, shared mergeContext) (hasChoice bool) {
	for _, conflict := range conflicts {
		switch paths := mapSlice(conflict.Paths, api.DecodePath); {
		case conflict.IsStale:
		case slices.ContainsFunc(paths, shared.keepsOurs.Match):
			request.OursPaths, hasChoice = append(request.OursPaths, conflict.Paths[0]), true
		case slices.ContainsFunc(paths, shared.takesTheirs.Match):
			request.TheirsPaths, hasChoice = append(request.TheirsPaths, conflict.Paths[0]), true
		}
	}
	return hasChoice
}

func (s *Session) applyMergeReply(ctx context.Context, merge rewrite.Merge, reply api.MergeReply) (mergePlan, error) {
	plan := mergePlan{locks: reply.Locks}
	plan.CarriedRevisions = reply.CarriedRevisions
	for _, conflict := range reply.Conflicts {
		if paths := mapSlice(conflict.Paths, api.DecodePath); conflict.IsStale {
			plan.stalePaths = append(plan.stalePaths, paths...)
		} else {
			plan.undecidedPaths = append(plan.undecidedPaths, paths...)
		}
	}
	files, err := s.loadPlannedFiles(ctx, merge, reply.Files)
	if err != nil {
		return plan, err
	}
	plan.correctedPaths = mapSlice(files, func(file gitrepo.File) string { return file.Path })
	isDecided := pathspec.MatchFiles(slices.Concat(plan.correctedPaths, plan.stalePaths, plan.undecidedPaths))
	plan.textConflicts = slices.DeleteFunc(slices.Clone(merge.Conflicts), isDecided)
	lostEdits, err := rewrite.ListLostEdits(ctx, s.repo, merge, mapSlice(reply.RenamedEdits, api.DecodePath), files)
	if err != nil {
		return plan, err
	}
	lostDeletes, err := rewrite.ListLostDeletes(ctx, s.repo, merge, files)
	if err != nil {
		return plan, err
	}
	plan.textConflicts = append(plan.textConflicts, lostDeletes...)
	for _, file := range lostEdits {
		if merge.IsCommitted { // Nobody can resolve a conflict in it, so it keeps the file at its old path.
			plan.correctedPaths = append(plan.correctedPaths, file.Path)
		} else {
			plan.textConflicts = append(plan.textConflicts, file.Path)
		}
	}
	plan.Tree, err = rewrite.ReplaceInMerge(ctx, s.repo, merge, append(files, lostEdits...))
	if errors.Is(err, gitrepo.ErrDirectoryClash) && len(merge.Conflicts) > 0 {
		// A cherry-pick's plan covers only its own files, and not the directory that one of them meets.
		plan.Tree, plan.undecidedPaths, err = merge.Tree, append(plan.undecidedPaths, merge.Conflicts...), nil
	}
	return plan, err
}

// loadPlannedFiles downloads the revisions that are not the merge's own.
func (s *Session) loadPlannedFiles(
	ctx context.Context, merge rewrite.Merge, planned []api.PlannedFile,
) ([]gitrepo.File, error) {
	revisions := map[string]oid.ID{formatID(merge.Ours): merge.Ours, formatID(merge.Theirs): merge.Theirs}
	var links []api.Link
	for _, file := range planned {
		if revisions[file.Revision].IsZero() && file.Revision != resultDraftID.String() {
			links = append(links, api.Link{Revision: file.Revision})
		}
	}
	if len(links) > 0 {
		fetched, err := s.fetchRevisions(ctx, links)
		if err != nil {
			return nil, err
		}
		maps.Copy(revisions, fetched)
	}
	files := make([]gitrepo.File, len(planned))
	for index, file := range planned {
		tree, err := s.repo.GetTreeID(revisions[file.Revision])
		if err == nil {
			files[index], err = s.repo.LookUpInTree(cmp.Or(tree, merge.Tree), api.DecodePath(file.Path))
		}
		if err == nil && !tree.IsZero() {
			files[index], err = s.repo.MergeMode(files[index], merge.Base, merge.Ours, merge.Theirs)
		}
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// getConflictError returns nil if the plan has a result without the user's help.
func (p *mergePlan) getConflictError(merge rewrite.Merge) error {
	conflict := &rewrite.ConflictError{
		Paths: slices.Concat(p.stalePaths, p.undecidedPaths, p.textConflicts), StalePaths: p.stalePaths,
	}
	if merge.IsCherryPick {
		// The picked change is the user's own, and no choice can put it on top of the other version.
		conflict.StalePaths = slices.Concat(p.stalePaths, p.undecidedPaths)
	}
	if len(conflict.Paths) == 0 {
		return nil
	}
	return conflict
}

// integrate returns the local commits on top of target, a commit of scope. It returns a
// *rewrite.ConflictError for the files that the user must decide.
func (s *Session) integrate(ctx context.Context, scope string, local, target oid.ID) (oid.ID, error) {
	return rewrite.Integrate(ctx, s.repo, local, target, s.listRewritable, s.newResolver(ctx, scope))
}

// newResolver decides merges by the chains of scope, for commands that cannot ask the user.
// A committed merge keeps the user's version of an undecided file, which its push then judges.
func (s *Session) newResolver(ctx context.Context, scope string) rewrite.Resolver {
	return func(merge rewrite.Merge) (rewrite.Resolution, error) {
		plan, err := s.planMerge(ctx, merge, mergeContext{scope: scope})
		if merge.IsCommitted {
			plan.stalePaths = slices.DeleteFunc(plan.stalePaths, isNoConflictOf(merge))
			plan.undecidedPaths = slices.DeleteFunc(plan.undecidedPaths, isNoConflictOf(merge))
		}
		return plan.Resolution, cmp.Or(err, plan.getConflictError(merge))
	}
}

func isNoConflictOf(merge rewrite.Merge) func(path string) bool {
	isConflict := pathspec.MatchFiles(merge.Conflicts)
	return func(path string) bool { return !isConflict(path) }
}
