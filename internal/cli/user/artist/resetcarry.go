package artist

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
)

// recommitResetCarry commits again the part of this branch's carry that "git reset" has turned into uncommitted
// changes and that no edit needs. Otherwise those files would pass for the user's edits.
func (s *Session) recommitResetCarry(ctx context.Context) error {
	if private := localstate.ReadPrivateBranch(s.repo); private.Tip == s.base || private.LocalBranch != s.repo.Branch {
		return nil
	}
	history, err := s.readLastCarry(ctx)
	if history == nil {
		return err
	}
	files := history.ListFiles(func(filekey.Key) bool { return true })
	working, err := snapshot.ReadWorkingFiles(ctx, s.repo, mapSlice(files, getCarriedPath), false)
	if err != nil {
		return err
	}
	isEdited, isReset := map[filekey.Key]bool{}, map[filekey.Key]bool{}
	for index, file := range files {
		committed, err := s.repo.LookUpFile(s.repo.Head, file.Path)
		if err != nil {
			return err
		}
		content := working[index].ID
		isEdited[file.GetKey()] = content != file.ID && content != file.PreviousID
		isReset[file.GetKey()] = content == file.ID && content != committed.ID && committed.ID == file.PreviousID
	}
	isNeeded := history.FindNeeded(func(key filekey.Key) bool { return isEdited[key] })
	files = history.ListFiles(func(key filekey.Key) bool { return isReset[key] && !isNeeded[key] })
	if len(files) == 0 {
		return nil
	}
	commit, err := carry.NewStore(s.repo).Create(ctx, s.repo.Head, files)
	if err != nil {
		return err
	}
	err = s.moveBranch(ctx, commit)
	if _, isBlocked := errors.AsType[*checkout.BlockedError](err); isBlocked {
		return nil
	}
	return err
}

// undoSoftResetOfCarry makes this branch's carry a commit again, if the index still has all of it and one of its files was edited since.
// A commit of that edit would otherwise lack the version that it is based on.
func (s *Session) undoSoftResetOfCarry(ctx context.Context) error {
	private := localstate.ReadPrivateBranch(s.repo)
	// A staged squash of the other branch has the same files.
	if private.Parent != s.repo.Head || private.LocalBranch != s.repo.Branch || checkout.GetAbortableOperation(s.repo) != "" {
		return nil
	}
	carryHistory, err := s.readLastCarry(ctx)
	if carryHistory == nil {
		return err
	}
	files := carryHistory.ListFiles(func(filekey.Key) bool { return true })
	paths := mapSlice(files, getCarriedPath)
	isCarried := pathspec.MatchFiles(paths)
	indexed, err := s.repo.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool { return isCarried(file.Path) })
	if err != nil || slices.ContainsFunc(files, func(file carry.File) bool { return indexed[file.Path].ID != file.ID }) {
		return err
	}
	working, err := snapshot.ReadWorkingFiles(ctx, s.repo, paths, false)
	if err != nil {
		return err
	}
	for index, file := range files {
		if content := working[index].ID; content != file.ID && content != file.PreviousID {
			if err := checkout.MoveHead(ctx, s.repo, private.Tip); err != nil {
				return err
			}
			s.base, err = history.FindBaseRevision(ctx, s.repo)
			return err
		}
	}
	return nil
}

func getCarriedPath(file carry.File) string { return file.Path }

// readLastCarry returns the carry on the private branch, whichever local branch it was made for, or nil.
func (s *Session) readLastCarry(ctx context.Context) (*carry.History, error) {
	private := localstate.ReadPrivateBranch(s.repo)
	if private.Tip.IsZero() || s.repo.GetOperationInProgress() != "" {
		return nil, nil
	}
	if missing, err := s.repo.ListMissingCommits(ctx, private.Tip); err != nil || len(missing) > 0 {
		return nil, err
	}
	history, err := carry.NewStore(s.repo).ReadHistory(ctx, private.Tip, private.Parent)
	if err != nil {
		return nil, err
	}
	return history, nil
}
