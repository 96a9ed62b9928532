package artist

import (
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// conflictRescue divides the versions of conflicted files into those to keep and those to save.
type conflictRescue struct {
	// kept are the entries that the index and the working tree get.
	kept []workcopy.File
	// saved are the versions that leave the working copy, one per file.
	saved []workcopy.File
	// superseded are further versions, which precede saved in the rescue branch's history.
	superseded []workcopy.File
}

// rescueInPlace saves the uncommitted versions of paths and resolves their conflicts, without
// committing. The user's unfinished operation, and what it has resolved so far, stay intact.
func (s *Session) rescueInPlace(ctx context.Context, branch api.Branch, paths []string, result *RescueResult) error {
	rescue, err := s.divideVersions(ctx, branch.Scope, paths)
	if err != nil {
		return err
	}
	saved, err := s.annotateHead(ctx)
	if err != nil {
		return err
	}
	if len(rescue.superseded) > 0 {
		if saved, err = s.commitEntries(ctx, saved, rescue.superseded); err != nil {
			return err
		}
	}
	if saved, err = s.commitEntries(ctx, saved, rescue.saved); err != nil {
		return err
	}
	if err := s.pushRescueBranch(ctx, saved, result); err != nil {
		return err
	}
	tree, err := s.replaceInCommit(ctx, s.workingCopy.Head, rescue.kept)
	if err == nil {
		err = s.workingCopy.RestoreFiles(ctx, tree, paths)
	}
	if err != nil {
		return explainUnfinishedRescue(result.Branch, err)
	}
	result.NextCommand, err = s.getContinueCommand(ctx)
	return err
}

// divideVersions keeps the version of HEAD, unless the incoming commit has a later link.
func (s *Session) divideVersions(ctx context.Context, scope string, paths []string) (conflictRescue, error) {
	var rescue conflictRescue
	unmerged, err := s.workingCopy.ListUnmerged(ctx)
	if err != nil {
		return rescue, err
	}
	working, err := s.workingCopy.ReadWorkingFiles(ctx, paths, true)
	if err != nil {
		return rescue, err
	}
	query := positionQuery{
		scope:   scope,
		paths:   paths,
		commits: []oid.ID{s.workingCopy.Head, s.workingCopy.GetIncomingCommit()},
	}
	chains, err := s.findPositions(ctx, query)
	if err != nil {
		return rescue, err
	}
	for index, path := range paths {
		entries, err := s.workingCopy.LookUpVersions(path, query.commits...)
		if err != nil {
			return rescue, err
		}
		kept, saved := entries[0], working[index]
		if conflict, isUnmerged := unmerged[path]; isUnmerged {
			saved = conflict.Theirs
		}
		if chain := chains[index]; !chain.IsMergeable && !query.commits[1].IsZero() {
			ours, theirs := newVersion(
				entries[0], chain.Positions[0],
			), newVersion(
				entries[1], chain.Positions[1],
			).AssumeEdit()
			if !theirs.IsEdit && ours.IsBelow(theirs) {
				kept, saved = entries[1], entries[0]
			}
		}
		rescue.add(kept, saved, working[index], s.workingCopy.HasWorkingMarkers(path))
	}
	return rescue, nil
}

// add also saves a working file that the user has changed since the conflict. It counts as
// the user's version unless it has conflict markers.
func (r *conflictRescue) add(kept, saved, working workcopy.File, hasMarkers bool) {
	switch {
	case hasSameContent(working, kept) || hasSameContent(working, saved):
	case hasMarkers || working.IsAbsent():
		r.superseded = append(r.superseded, working)
	default:
		r.superseded, saved = append(r.superseded, saved), working
	}
	r.kept, r.saved = append(r.kept, kept), append(r.saved, saved)
}

func (s *Session) replaceInCommit(ctx context.Context, commit oid.ID, files []workcopy.File) (tree oid.ID, err error) {
	if tree, err = s.workingCopy.GetTreeID(commit); err != nil {
		return oid.Zero, err
	}
	return s.workingCopy.ReplaceFiles(ctx, tree, files)
}

func (s *Session) commitEntries(ctx context.Context, parent oid.ID, files []workcopy.File) (oid.ID, error) {
	tree, err := s.replaceInCommit(ctx, parent, files)
	if err != nil {
		return oid.Zero, err
	}
	return s.workingCopy.CreateCommit(ctx, tree, rescueSubject+"\n", parent)
}

// getContinueCommand returns the next step of a working copy that may be in a conflict or a Git operation.
func (s *Session) getContinueCommand(ctx context.Context) (string, error) {
	changes, err := s.workingCopy.ListChanges(ctx)
	operation := s.workingCopy.GetOperationInProgress()
	isStaged := slices.ContainsFunc(changes, func(change workcopy.Change) bool { return change.IsStaged })
	switch {
	case operation == "" || slices.ContainsFunc(changes, workcopy.Change.IsUnmerged):
		return "git causal status", err
	case !isStaged && operation != "merge" && operation != "rebase":
		// These refuse to continue with an empty commit.
		return "git " + operation + " --skip", err
	}
	return fmt.Sprintf("git -c core.editor=true %s --continue", operation), err
}
