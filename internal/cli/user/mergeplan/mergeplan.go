// Package mergeplan merges commits in the object database, and takes each unmergeable file by its position in
// the chain.
package mergeplan

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// resultDraftID stands for the result of a merge that is being planned.
var resultDraftID = oid.ID{1}

// MergeContext is what the merges of one command have in common.
type MergeContext struct {
	Scope string
	// SourceBranch is the branch that the user named, or "".
	SourceBranch string
	// KeepsOurs and takesTheirs are the user's choices for true conflicts.
	KeepsOurs, TakesTheirs pathspec.Matcher
	IsSquash               bool
	// OmittedPaths keep the version of the first parent in a squash.
	OmittedPaths []string
}

// MergePlan is the server's plan, applied to Git's result.
type MergePlan struct {
	rewrite.Resolution
	// CorrectedPaths are the files for which the plan has replaced or decided that result.
	CorrectedPaths []string
	// Locks are needed for the files whose result is an edit in the current scope.
	Locks []api.PlannedLock
	// UndecidedPaths are the files for which the user must choose a side.
	UndecidedPaths []string
	// StalePaths are conflicting files with an unpushed change that lacks the head.
	StalePaths []string
	// TextConflicts are mergeable files with conflicts.
	TextConflicts []string
}

// IsOverwrite reports whether the push of the merge needs the option overwrite.
func (p *MergePlan) IsOverwrite() bool {
	return slices.ContainsFunc(p.Locks, func(lock api.PlannedLock) bool { return lock.IsOverwrite })
}

// Extend adds the lists of other.
func (p *MergePlan) Extend(other MergePlan) {
	p.CorrectedPaths = append(p.CorrectedPaths, other.CorrectedPaths...)
	p.Locks = append(p.Locks, other.Locks...)
	p.UndecidedPaths = append(p.UndecidedPaths, other.UndecidedPaths...)
	p.StalePaths = append(p.StalePaths, other.StalePaths...)
	p.TextConflicts = append(p.TextConflicts, other.TextConflicts...)
}

// PlanMerge asks the server to decide the unmergeable files of merge, and applies the answer.
func PlanMerge(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, merge rewrite.Merge, shared MergeContext) (MergePlan, error) {
	request, err := buildMergeRequest(ctx, repo, merge, shared)
	if err != nil {
		return MergePlan{}, err
	}
	for {
		reply, _, err := server.PlanMerge(ctx, request)
		if err != nil {
			return MergePlan{}, err
		}
		// The user's choices are patterns, and only the reply has the paths to match them against.
		if !addChoices(&request, reply.Conflicts, shared) {
			plan, err := applyMergeReply(ctx, repo, server, merge, reply)
			plan.IsSquash = request.Kind == api.MergeKindSquash
			return plan, err
		}
	}
}

func buildMergeRequest(
	ctx context.Context, repo *gitrepo.Repository, merge rewrite.Merge, shared MergeContext,
) (api.MergeRequest, error) {
	request := api.MergeRequest{
		Scope: shared.Scope, Kind: api.MergeKindMerge, OldTip: connection.FormatID(repo.SharedBase),
		Base: connection.FormatID(merge.Base), Ours: connection.FormatID(merge.Ours), Theirs: connection.FormatID(merge.Theirs),
		BaseRevision: connection.GetBaseRevision(repo), SourceBranch: shared.SourceBranch,
		ConflictPaths: sliceutil.MapSlice(merge.Conflicts, api.EncodePath),
	}
	if repo.BaseRevision == repo.SharedBase {
		request.LockBranch = repo.Branch
	}
	switch {
	case merge.IsCherryPick:
		request.Kind, request.OldTip, request.BaseRevision = api.MergeKindCherryPick, "", ""
	case shared.IsSquash:
		request.Kind, request.OmittedPaths = api.MergeKindSquash, sliceutil.MapSlice(shared.OmittedPaths, api.EncodePath)
	}
	drafts, err := snapshot.ListDrafts(ctx, repo, merge.Ours, merge.Theirs)
	if err != nil {
		return request, err
	}
	result, err := snapshot.DescribeTree(ctx, repo, merge.Tree, merge.Ours, merge.Theirs)
	if err != nil {
		return request, err
	}
	result.ID = resultDraftID
	request.Drafts = sliceutil.MapSlice(append(drafts, result), positions.EncodeDraft)
	request.ResolvedPaths, err = listResolvedPaths(ctx, repo, merge)
	return request, err
}

// listResolvedPaths returns the encoded paths of merge.Resolved, except those committed with conflict markers.
func listResolvedPaths(ctx context.Context, repo *gitrepo.Repository, merge rewrite.Merge) ([]string, error) {
	var paths []string
	for _, path := range merge.Resolved {
		sides, err := repo.Trees.LookUpVersions(path, merge.Ours, merge.Theirs)
		if err != nil {
			return nil, err
		}
		file, err := repo.Trees.LookUpInTree(merge.Tree, path)
		hasMarkers := false
		if err == nil && !slices.Contains(sides, file) {
			hasMarkers, err = snapshot.HasCommittedMarkers(ctx, repo, file)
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
func addChoices(request *api.MergeRequest, conflicts []api.MergeConflict, shared MergeContext) (hasChoice bool) {
	for _, conflict := range conflicts {
		switch paths := sliceutil.MapSlice(conflict.Paths, api.DecodePath); {
		case conflict.IsStale:
		case slices.ContainsFunc(paths, shared.KeepsOurs.Match):
			request.OursPaths, hasChoice = append(request.OursPaths, conflict.Paths[0]), true
		case slices.ContainsFunc(paths, shared.TakesTheirs.Match):
			request.TheirsPaths, hasChoice = append(request.TheirsPaths, conflict.Paths[0]), true
		}
	}
	return hasChoice
}

func applyMergeReply(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, merge rewrite.Merge, reply api.MergeReply) (MergePlan, error) {
	plan := MergePlan{Locks: reply.Locks}
	plan.CarriedRevisions = reply.CarriedRevisions
	for _, conflict := range reply.Conflicts {
		if paths := sliceutil.MapSlice(conflict.Paths, api.DecodePath); conflict.IsStale {
			plan.StalePaths = append(plan.StalePaths, paths...)
		} else {
			plan.UndecidedPaths = append(plan.UndecidedPaths, paths...)
		}
	}
	files, err := loadPlannedFiles(ctx, repo, server, merge, reply.Files)
	if err != nil {
		return plan, err
	}
	plan.CorrectedPaths = snapshot.ListFilePaths(files)
	isDecided := pathspec.MatchFiles(slices.Concat(plan.CorrectedPaths, plan.StalePaths, plan.UndecidedPaths))
	plan.TextConflicts = slices.DeleteFunc(slices.Clone(merge.Conflicts), isDecided)
	lostEdits, err := rewrite.ListLostEdits(ctx, repo, merge, sliceutil.MapSlice(reply.RenamedEdits, api.DecodePath), files)
	if err != nil {
		return plan, err
	}
	lostDeletes, err := rewrite.ListLostDeletes(ctx, repo, merge, files)
	if err != nil {
		return plan, err
	}
	plan.TextConflicts = append(plan.TextConflicts, lostDeletes...)
	for _, file := range lostEdits {
		if merge.IsCommitted { // Nobody can resolve a conflict in it, so it keeps the file at its old path.
			plan.CorrectedPaths = append(plan.CorrectedPaths, file.Path)
		} else {
			plan.TextConflicts = append(plan.TextConflicts, file.Path)
		}
	}
	plan.Tree, err = rewrite.ReplaceInMerge(repo, merge, append(files, lostEdits...))
	if errors.Is(err, trees.ErrDirectoryClash) && len(merge.Conflicts) > 0 {
		// A cherry-pick's plan covers only its own files, and not the directory that one of them meets.
		plan.Tree, plan.UndecidedPaths, err = merge.Tree, append(plan.UndecidedPaths, merge.Conflicts...), nil
	}
	return plan, err
}

// loadPlannedFiles downloads the revisions that are not the merge's own.
func loadPlannedFiles(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, merge rewrite.Merge, planned []api.PlannedFile,
) ([]trees.File, error) {
	revisions := map[string]oid.ID{connection.FormatID(merge.Ours): merge.Ours, connection.FormatID(merge.Theirs): merge.Theirs}
	var links []api.Link
	for _, file := range planned {
		if revisions[file.Revision].IsZero() && file.Revision != resultDraftID.String() {
			links = append(links, api.Link{Revision: file.Revision})
		}
	}
	if len(links) > 0 {
		fetched, err := branches.FetchRevisions(ctx, repo, server, links)
		if err != nil {
			return nil, err
		}
		maps.Copy(revisions, fetched)
	}
	files := make([]trees.File, len(planned))
	for index, file := range planned {
		tree, err := repo.Trees.GetRoot(revisions[file.Revision])
		if err == nil {
			files[index], err = repo.Trees.LookUpInTree(cmp.Or(tree, merge.Tree), api.DecodePath(file.Path))
		}
		if err == nil && !tree.IsZero() {
			files[index], err = repo.MergeMode(files[index], merge.Base, merge.Ours, merge.Theirs)
		}
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// getConflictError returns nil if the plan has a result without the user's help.
func (p *MergePlan) getConflictError(merge rewrite.Merge) error {
	conflict := &rewrite.ConflictError{
		Paths: slices.Concat(p.StalePaths, p.UndecidedPaths, p.TextConflicts), StalePaths: p.StalePaths,
	}
	if merge.IsCherryPick {
		// The picked change is the user's own, and no choice can put it on top of the other version.
		conflict.StalePaths = slices.Concat(p.StalePaths, p.UndecidedPaths)
	}
	if len(conflict.Paths) == 0 {
		return nil
	}
	return conflict
}

// Integrate returns the local commits on top of target, a commit of scope. It returns a
// *rewrite.ConflictError for the files that the user must decide.
func Integrate(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, scope string, local, target oid.ID) (oid.ID, error) {
	return rewrite.Integrate(ctx, repo, local, target, func(ctx context.Context, tip oid.ID) ([]oid.ID, error) {
		return positions.ListRewritable(ctx, repo, server, tip)
	}, NewResolver(ctx, repo, server, scope))
}

// NewResolver decides merges by the chains of scope, for commands that cannot ask the user.
// A committed merge keeps the user's version of an undecided file, which its push then judges.
func NewResolver(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, scope string) rewrite.Resolver {
	return func(merge rewrite.Merge) (rewrite.Resolution, error) {
		plan, err := PlanMerge(ctx, repo, server, merge, MergeContext{Scope: scope})
		if merge.IsCommitted {
			plan.StalePaths = slices.DeleteFunc(plan.StalePaths, isNoConflictOf(merge))
			plan.UndecidedPaths = slices.DeleteFunc(plan.UndecidedPaths, isNoConflictOf(merge))
		}
		return plan.Resolution, cmp.Or(err, plan.getConflictError(merge))
	}
}

func isNoConflictOf(merge rewrite.Merge) func(path string) bool {
	isConflict := pathspec.MatchFiles(merge.Conflicts)
	return func(path string) bool { return !isConflict(path) }
}

// ListEditedPaths returns the path of each of p.Locks.
func (p *MergePlan) ListEditedPaths() []string {
	return sliceutil.MapSlice(p.Locks, func(lock api.PlannedLock) string { return api.DecodePath(lock.Path) })
}
