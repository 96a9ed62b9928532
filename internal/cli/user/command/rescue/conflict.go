package rescue

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/merging"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/merge"
	"causal.example/causal/internal/cli/user/plan/rescue"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/restoreplan"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// rescueInPlace saves the uncommitted versions of paths and resolves their conflicts, without
// committing. The user's unfinished operation, and what it has resolved so far, stay intact.
func (r *rescuer) rescueInPlace(
	ctx context.Context, branch api.Branch, selected changeset.LocalFiles, result *Result,
) error {
	plan, err := planUnfinishedOperation(ctx, r.repo, r.server, branch.Scope)
	if err != nil {
		return err
	}
	if err := addMergedMoveHalves(ctx, r.repo, plan, selected); err != nil {
		return err
	}
	if err := addRelocatedSources(ctx, r.repo, selected); err != nil {
		return err
	}
	if err := filestate.AddMoveHalves(ctx, r.repo, selected); err != nil {
		return err
	}
	picked, err := rewrite.ListCollidingVersions(ctx, r.repo, selected.HasPath)
	if err != nil {
		return err
	}
	for path := range picked {
		selected.Add(path)
	}
	addCorrectedGroupMembers(plan, selected)
	paths := selected.ListPaths()
	editedPaths, err := branches.ListEditsInConflicts(ctx, r.repo)
	if err != nil {
		return err
	}
	// Saving an edit that an abort would overwrite decides nothing, because its conflict stays in the index.
	isUndecided, isEdited := pathspec.MatchFiles(plan.UndecidedPaths), pathspec.MatchFiles(editedPaths)
	isChoice := !r.repo.GetMergeHead().IsZero() && slices.ContainsFunc(paths, isUndecided)
	rebaseRefusal, err := merging.FindRebaseRefusal(ctx, r.repo, r.store)
	if err != nil {
		return err
	}
	keepsConflicts := isChoice || rebaseRefusal != nil
	if keepsConflicts {
		paths = slices.DeleteFunc(paths, func(path string) bool { return !isEdited(path) })
	}
	if len(paths) == 0 && rebaseRefusal != nil {
		return rebaseRefusal
	} else if len(paths) == 0 {
		return refuseUndecidedMerge(ctx, r.repo, plan.UndecidedPaths)
	}
	inventory, err := snapshot.ReadInventory(ctx, r.repo, paths, true)
	if err != nil {
		return err
	}
	division, err := divideVersions(r.repo, plan, inventory, picked)
	if err != nil {
		return err
	}
	saved, err := copyOperationHeads(ctx, r.repo, result)
	if err != nil {
		return err
	}
	for _, files := range [][]trees.File{division.Staged, division.Superseded} {
		if len(files) == 0 {
			continue
		}
		if saved, err = commitEntries(ctx, r.repo, saved, files, restoreplan.ConflictRescueSubject); err != nil {
			return err
		}
	}
	if saved, err = commitEntries(ctx, r.repo, saved, division.Saved, restoreplan.ConflictRescueSubject); err != nil {
		return err
	}
	if err := r.pushRescueBranch(ctx, saved, result); err != nil {
		return err
	}
	result.addFiles(paths)
	tree, err := r.repo.Trees.ReplaceInCommit(r.repo.Head, division.Kept)
	if err == nil && keepsConflicts {
		err = checkout.RestoreConflicts(ctx, r.repo, inventory)
	} else if err == nil {
		err = checkout.RestoreFiles(ctx, r.repo, tree, inventory)
	}
	if err != nil {
		return explainUnfinishedRescue(result.Branch, err)
	}
	result.NextCommand, err = branches.GetContinueCommand(ctx, r.repo)
	return err
}

// copyOperationHeads returns the first commit of a rescue branch: a copy of HEAD, with the branch's tip from before an
// unfinished rebase as a second parent. The index can lack versions of that tip, as after the user has staged one
// side of a conflict, and only the reflog would have them once the rebase ends.
func copyOperationHeads(ctx context.Context, repo *gitrepo.Repository, result *Result) (oid.ID, error) {
	head, err := annotateCommits(ctx, repo, repo.Head)
	_, originalHead := checkout.ReadRebase(repo)
	if err != nil || originalHead.IsZero() {
		return head, err
	}
	original, err := annotateCommits(ctx, repo, originalHead)
	if err != nil || original == originalHead || original == head {
		return head, err // The server has originalHead, or gets it as head.
	}
	commit, err := repo.Objects.ReadCommit(head)
	if err != nil {
		return oid.Zero, err
	}
	result.OriginalRevision = original.String()
	return repo.GetCommitWriter().Create(ctx, commit.Tree, restoreplan.ConflictRescueSubject+"\n", head, original)
}

// addCorrectedGroupMembers adds to selected the assets and sidecars that plan replaces together with a selected file.
// Git has left them unchanged if only HEAD has edited them.
func addCorrectedGroupMembers(plan mergeplan.MergePlan, selected changeset.LocalFiles) {
	isSelectedGroup := map[filekey.Key]bool{}
	for key := range selected {
		isSelectedGroup[filekey.GetGroupKey(key)] = true
	}
	for _, path := range plan.CorrectedPaths {
		if isSelectedGroup[filekey.GetGroupKey(filekey.FromPath(path))] {
			selected.Add(path)
		}
	}
}

// addMergedMoveHalves adds to selected the other ends of the moves that an unfinished
// merge has beyond plan, as when Git has followed a renamed directory.
func addMergedMoveHalves(ctx context.Context, repo *gitrepo.Repository, plan mergeplan.MergePlan, selected changeset.LocalFiles) error {
	if repo.GetMergeHead().IsZero() {
		return nil
	}
	changes, err := snapshot.ListChanges(ctx, repo)
	if err != nil {
		return err
	}
	paths, err := repo.Trees.ListDifferentPaths(repo.Head, plan.Tree)
	if err != nil {
		return err
	}
	paths = append(paths, sliceutil.MapSlice(changes, func(change snapshot.Change) string { return change.Path })...)
	working, err := snapshot.ReadWorkingFiles(ctx, repo, sliceutil.ListDistinct(paths), true)
	if err != nil {
		return err
	}
	var differences []trees.Difference
	for _, file := range working {
		planned, err := repo.Trees.LookUpInTree(plan.Tree, file.Path)
		if err != nil {
			return err
		}
		if !positions.HasSameContent(planned, file) {
			differences = append(differences, trees.Difference{Old: planned, New: file})
		}
	}
	moves, err := snapshot.ListMoves(ctx, repo, differences)
	for _, path := range moves.ListConnected(selected.HasPath) {
		selected.Add(path)
	}
	return err
}

// addRelocatedSources adds to selected each file of HEAD that Git has moved into a selected conflict, as when it
// follows a renamed directory onto an incoming file. Otherwise the delete of that source would stay staged.
func addRelocatedSources(ctx context.Context, repo *gitrepo.Repository, selected changeset.LocalFiles) error {
	if !repo.GetMergeHead().IsZero() {
		return nil
	}
	unmerged, err := snapshot.ListUnmerged(repo)
	if err != nil {
		return err
	}
	isRelocated := map[oid.ID]bool{}
	for path, conflict := range unmerged {
		committed, err := repo.Trees.LookUpFile(repo.Head, path)
		if err != nil {
			return err
		}
		if selected.HasPath(path) && committed.IsAbsent() && !conflict.Ours.IsAbsent() {
			isRelocated[conflict.Ours.ID] = true
		}
	}
	if len(isRelocated) == 0 {
		return nil
	}
	changes, err := snapshot.ListChanges(ctx, repo)
	for _, change := range changes {
		committed, err := repo.Trees.LookUpFile(repo.Head, change.Path)
		if err != nil {
			return err
		}
		if isRelocated[committed.ID] && !repo.IsOnDisk(change.Path) {
			selected.Add(change.Path)
		}
	}
	return err
}

// planUnfinishedOperation plans the merge, rebase or cherry-pick that Git has stopped at. Any other has no plan.
func planUnfinishedOperation(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, scope string) (mergeplan.MergePlan, error) {
	incoming := repo.GetIncomingCommit()
	if incoming.IsZero() {
		return mergeplan.MergePlan{}, nil
	}
	commit, err := repo.Objects.ReadCommit(incoming)
	if err != nil {
		return mergeplan.MergePlan{}, err
	}
	var merge rewrite.Merge
	switch {
	case incoming == repo.GetMergeHead():
		merge, err = rewrite.MergeCommits(ctx, repo, repo.Head, incoming)
	case len(commit.Parents) == 0:
		return mergeplan.MergePlan{}, nil
	default:
		merge, err = rewrite.PickCommit(ctx, repo, repo.Head, incoming)
	}
	if err != nil {
		return mergeplan.MergePlan{}, err
	}
	return mergeplan.PlanMerge(ctx, repo, server, merge, mergeplan.MergeContext{Scope: scope})
}

// refuseUndecidedMerge refuses to choose between the pushed versions of paths in an unfinished merge.
func refuseUndecidedMerge(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	command, err := branches.BuildAbortCommand(ctx, repo)
	if err != nil {
		return err
	}
	source, err := repo.FindBranchOf(ctx, repo.GetMergeHead(), pushcheck.RescuePrefix, pushcheck.ReservedRescuePrefix)
	if err != nil {
		return err
	}
	if source == "" {
		return advice.Refuse(refusal.CodeMergeConflict,
			"The merged commits are on no branch of the server, and conflict in "+refusal.SummarizePaths(paths)+".",
			advice.NewRemedy("Cancel the merge, and submit those commits on their own branch first", command))
	}
	command = command.Then(advice.Run("git causal merge", source))
	return merge.RefuseConflicts(nil, paths, merge.Options{}, command)
}

// divideVersions reads the versions of the files of inventory, and divides them. picked is the result of rewrite.ListCollidingVersions.
func divideVersions(
	repo *gitrepo.Repository, plan mergeplan.MergePlan, inventory snapshot.Inventory, picked map[string]trees.File,
) (division rescue.Division, _ error) {
	unmerged, err := snapshot.ListUnmerged(repo)
	if err != nil {
		return division, err
	}
	isPlanned, isMerge := pathspec.MatchFiles(plan.CorrectedPaths), !repo.GetMergeHead().IsZero()
	isConflict := pathspec.MatchFiles(slices.Concat(plan.StalePaths, plan.UndecidedPaths, plan.TextConflicts))
	for _, local := range inventory.Files {
		path := local.Working.Path
		file := rescue.ConflictedFile{LocalVersions: local, HasMarkers: snapshot.HasWorkingMarkers(repo, path)}
		if version, isPicked := picked[path]; isPicked {
			file.Picked = &version
		}
		if stages, isUnmerged := unmerged[path]; isUnmerged {
			file.Unmerged = &stages
		}
		if isPlanned(path) || (isMerge && !isConflict(path)) {
			planned, err := repo.Trees.LookUpInTree(plan.Tree, path)
			if err != nil {
				return division, err
			}
			file.Planned = &planned
		}
		division.AddFile(file)
	}
	return division, nil
}

func commitEntries(
	ctx context.Context, repo *gitrepo.Repository, parent oid.ID, files []trees.File, subject string,
) (oid.ID, error) {
	tree, err := repo.Trees.ReplaceInCommit(parent, files)
	if err != nil {
		return oid.Zero, err
	}
	return repo.GetCommitWriter().Create(ctx, tree, subject+"\n", parent)
}
