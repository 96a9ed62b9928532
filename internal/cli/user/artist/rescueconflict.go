package artist

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// conflictRescueSubject marks a commit whose files need not be based on those of its parent.
const conflictRescueSubject = "Save versions from an unfinished operation"

// conflictRescue divides the versions of conflicted files into those to keep and those to save.
type conflictRescue struct {
	// kept are the entries that the index and the working tree get.
	kept []gitrepo.File
	// saved are the versions that leave the working copy, one per file.
	saved []gitrepo.File
	// superseded are further versions, which precede saved in the rescue branch's history.
	superseded []gitrepo.File
	// staged are the versions that only the index has. They precede superseded.
	staged []gitrepo.File
}

// rescueInPlace saves the uncommitted versions of paths and resolves their conflicts, without
// committing. The user's unfinished operation, and what it has resolved so far, stay intact.
func (s *Session) rescueInPlace(
	ctx context.Context, branch api.Branch, selected localFiles, result *RescueResult,
) error {
	plan, err := s.planUnfinishedOperation(ctx, branch.Scope)
	if err != nil {
		return err
	}
	if err := s.addMergedMoveHalves(ctx, plan, selected); err != nil {
		return err
	}
	if err := s.addRelocatedSources(ctx, selected); err != nil {
		return err
	}
	if err := s.addMoveHalves(ctx, selected); err != nil {
		return err
	}
	picked, err := rewrite.ListCollidingVersions(ctx, s.repo, selected.hasPath)
	if err != nil {
		return err
	}
	for path := range picked {
		selected.add(path)
	}
	paths := selected.listPaths()
	editedPaths, err := s.listEditsInConflicts(ctx)
	if err != nil {
		return err
	}
	// Saving an edit that an abort would overwrite decides nothing, because its conflict stays in the index.
	isUndecided, isEdited := pathspec.MatchFiles(plan.undecidedPaths), pathspec.MatchFiles(editedPaths)
	isChoice := !s.repo.GetMergeHead().IsZero() && slices.ContainsFunc(paths, isUndecided)
	rebaseRefusal, err := s.findRebaseRefusal(ctx)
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
		return s.refuseUndecidedMerge(ctx, plan.undecidedPaths)
	}
	inventory, err := snapshot.ReadInventory(ctx, s.repo, paths, true)
	if err != nil {
		return err
	}
	rescue, err := s.divideVersions(ctx, plan, inventory, picked)
	if err != nil {
		return err
	}
	saved, err := s.copyOperationHeads(ctx, result)
	if err != nil {
		return err
	}
	for _, files := range [][]gitrepo.File{rescue.staged, rescue.superseded} {
		if len(files) == 0 {
			continue
		}
		if saved, err = s.commitEntries(ctx, saved, files, conflictRescueSubject); err != nil {
			return err
		}
	}
	if saved, err = s.commitEntries(ctx, saved, rescue.saved, conflictRescueSubject); err != nil {
		return err
	}
	if err := s.pushRescueBranch(ctx, saved, result); err != nil {
		return err
	}
	result.addFiles(paths)
	tree, err := s.repo.ReplaceInCommit(ctx, s.repo.Head, rescue.kept)
	if err == nil && keepsConflicts {
		err = checkout.RestoreConflicts(ctx, s.repo, inventory)
	} else if err == nil {
		err = checkout.RestoreFiles(ctx, s.repo, tree, inventory)
	}
	if err != nil {
		return explainUnfinishedRescue(result.Branch, err)
	}
	result.NextCommand, err = s.getContinueCommand(ctx)
	return err
}

// copyOperationHeads returns the first commit of a rescue branch: a copy of HEAD, with the branch's tip from before an
// unfinished rebase as a second parent. The index can lack versions of that tip, as after the user has staged one
// side of a conflict, and only the reflog would have them once the rebase ends.
func (s *Session) copyOperationHeads(ctx context.Context, result *RescueResult) (oid.ID, error) {
	head, err := s.annotateCommits(ctx, s.repo.Head)
	_, originalHead := checkout.ReadRebase(s.repo)
	if err != nil || originalHead.IsZero() {
		return head, err
	}
	original, err := s.annotateCommits(ctx, originalHead)
	if err != nil || original == originalHead || original == head {
		return head, err // The server has originalHead, or gets it as head.
	}
	commit, err := s.repo.ReadCommit(head)
	if err != nil {
		return oid.Zero, err
	}
	result.OriginalRevision = original.String()
	return s.repo.CreateCommit(ctx, commit.Tree, conflictRescueSubject+"\n", head, original)
}

// addMergedMoveHalves adds to selected the other ends of the moves that an unfinished
// merge has beyond plan, as when Git has followed a renamed directory.
func (s *Session) addMergedMoveHalves(ctx context.Context, plan mergePlan, selected localFiles) error {
	if s.repo.GetMergeHead().IsZero() {
		return nil
	}
	changes, err := snapshot.ListChanges(ctx, s.repo)
	if err != nil {
		return err
	}
	paths, err := s.repo.ListDifferentPaths(ctx, s.repo.Head, plan.Tree)
	if err != nil {
		return err
	}
	paths = append(paths, mapSlice(changes, func(change snapshot.Change) string { return change.Path })...)
	working, err := snapshot.ReadWorkingFiles(ctx, s.repo, slices.Compact(slices.Sorted(slices.Values(paths))), true)
	if err != nil {
		return err
	}
	var differences []gitrepo.Difference
	for _, file := range working {
		planned, err := s.repo.LookUpInTree(plan.Tree, file.Path)
		if err != nil {
			return err
		}
		if !hasSameContent(planned, file) {
			differences = append(differences, gitrepo.Difference{Old: planned, New: file})
		}
	}
	moves, err := snapshot.ListMoves(ctx, s.repo, differences)
	for _, path := range moves.ListConnected(selected.hasPath) {
		selected.add(path)
	}
	return err
}

// addRelocatedSources adds to selected each file of HEAD that Git has moved into a selected conflict, as when it
// follows a renamed directory onto an incoming file. Otherwise the delete of that source would stay staged.
func (s *Session) addRelocatedSources(ctx context.Context, selected localFiles) error {
	if !s.repo.GetMergeHead().IsZero() {
		return nil
	}
	unmerged, err := snapshot.ListUnmerged(ctx, s.repo)
	if err != nil {
		return err
	}
	isRelocated := map[oid.ID]bool{}
	for path, conflict := range unmerged {
		committed, err := s.repo.LookUpFile(s.repo.Head, path)
		if err != nil {
			return err
		}
		if selected.hasPath(path) && committed.IsAbsent() && !conflict.Ours.IsAbsent() {
			isRelocated[conflict.Ours.ID] = true
		}
	}
	if len(isRelocated) == 0 {
		return nil
	}
	changes, err := snapshot.ListChanges(ctx, s.repo)
	for _, change := range changes {
		committed, err := s.repo.LookUpFile(s.repo.Head, change.Path)
		if err != nil {
			return err
		}
		if isRelocated[committed.ID] && !s.repo.IsOnDisk(change.Path) {
			selected.add(change.Path)
		}
	}
	return err
}

// planUnfinishedOperation plans the merge, rebase or cherry-pick that Git has stopped at. Any other has no plan.
func (s *Session) planUnfinishedOperation(ctx context.Context, scope string) (mergePlan, error) {
	incoming := s.repo.GetIncomingCommit()
	if incoming.IsZero() {
		return mergePlan{}, nil
	}
	commit, err := s.repo.ReadCommit(incoming)
	if err != nil {
		return mergePlan{}, err
	}
	var merge rewrite.Merge
	switch {
	case incoming == s.repo.GetMergeHead():
		merge, err = rewrite.MergeCommits(ctx, s.repo, s.repo.Head, incoming)
	case len(commit.Parents) == 0:
		return mergePlan{}, nil
	default:
		merge, err = rewrite.PickCommit(ctx, s.repo, s.repo.Head, incoming)
	}
	if err != nil {
		return mergePlan{}, err
	}
	return s.planMerge(ctx, merge, mergeContext{scope: scope})
}

// refuseUndecidedMerge refuses to choose between the pushed versions of paths in an unfinished merge.
func (s *Session) refuseUndecidedMerge(ctx context.Context, paths []string) error {
	command, err := s.formatAbortCommand(ctx)
	if err != nil {
		return err
	}
	source, err := s.repo.FindBranchOf(ctx, s.repo.GetMergeHead(), chain.RescuePrefix, chain.ReservedRescuePrefix)
	if err != nil {
		return err
	}
	if source == "" {
		return refuse(CodeMergeConflict,
			"The merged commits are on no branch of the server, and conflict in "+summarizePaths(paths)+".",
			"Cancel the merge, and submit those commits on their own branch first:  "+command)
	}
	command += " && git causal merge " + explain.QuotePaths(source)
	return refuseConflicts(mergePlan{undecidedPaths: paths}, MergeOptions{}, command)
}

// divideVersions keeps the planned version, or that of HEAD where there is none. The versions in picked take
// precedence over those in the index.
func (s *Session) divideVersions(
	ctx context.Context, plan mergePlan, inventory snapshot.Inventory, picked map[string]gitrepo.File,
) (conflictRescue, error) {
	var rescue conflictRescue
	unmerged, err := snapshot.ListUnmerged(ctx, s.repo)
	if err != nil {
		return rescue, err
	}
	isPlanned := pathspec.MatchFiles(plan.correctedPaths)
	isConflict := pathspec.MatchFiles(slices.Concat(plan.stalePaths, plan.undecidedPaths, plan.textConflicts))
	for _, local := range inventory.Files {
		path, kept, saved := local.Working.Path, local.Committed, local.Working
		if local.HasStagedOnlyEdit() {
			rescue.staged = append(rescue.staged, local.Staged)
		}
		if file, isPicked := picked[path]; isPicked {
			saved = file
		} else if conflict, isUnmerged := unmerged[path]; isUnmerged {
			saved = conflict.Theirs
		}
		planned, err := s.repo.LookUpInTree(plan.Tree, path)
		if err != nil {
			return rescue, err
		}
		isMerged := !s.repo.GetMergeHead().IsZero() && !isConflict(path)
		if (isPlanned(path) || isMerged) && !hasSameContent(planned, kept) {
			kept, saved = planned, kept
		}
		working := local.Working
		if _, isPicked := picked[path]; isPicked && !working.IsAbsent() && (working.ID == unmerged[path].Ours.ID || working.ID == unmerged[path].Theirs.ID) {
			working.ID = kept.ID // The merge driver has left a stage on disk, which is no resolution by the user.
		}
		rescue.add(kept, saved, working, snapshot.HasWorkingMarkers(s.repo, path))
	}
	return rescue, nil
}

// add also saves a working file that the user has changed since the conflict. It counts as
// the user's version unless it has conflict markers.
func (r *conflictRescue) add(kept, saved, working gitrepo.File, hasMarkers bool) {
	switch {
	case hasSameContent(working, kept) || hasSameContent(working, saved):
	case hasMarkers || working.IsAbsent():
		r.superseded = append(r.superseded, working)
	default:
		r.superseded, saved = append(r.superseded, saved), working
	}
	r.kept, r.saved = append(r.kept, kept), append(r.saved, saved)
}

func (s *Session) commitEntries(
	ctx context.Context, parent oid.ID, files []gitrepo.File, subject string,
) (oid.ID, error) {
	tree, err := s.repo.ReplaceInCommit(ctx, parent, files)
	if err != nil {
		return oid.Zero, err
	}
	return s.repo.CreateCommit(ctx, tree, subject+"\n", parent)
}

// getContinueCommand returns the next step of a working copy that may be in a conflict or a Git operation.
func (s *Session) getContinueCommand(ctx context.Context) (string, error) {
	changes, err := snapshot.ListChanges(ctx, s.repo)
	operation := s.repo.GetOperationInProgress()
	isStaged := slices.ContainsFunc(changes, func(change snapshot.Change) bool { return change.IsStaged })
	switch {
	case operation == "" || slices.ContainsFunc(changes, snapshot.Change.IsUnmerged):
		return "git causal status", err
	case !isStaged && operation != "merge" && operation != "rebase":
		// These refuse to continue with an empty commit.
		return "git " + operation + " --skip", err
	}
	return fmt.Sprintf("git -c core.editor=true %s --continue", operation), err
}
