package privatebranch

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// RecommitResetCarry commits again the part of this branch's carry that "git reset" has turned into uncommitted
// changes and that no edit needs. Otherwise those files would pass for the user's edits.
func (m *Manager) RecommitResetCarry(ctx context.Context) error {
	if private := localstate.ReadPrivateBranch(m.repo); private.Tip == m.repo.BaseRevision || private.LocalBranch != m.repo.Branch {
		return nil
	}
	history, err := readLastCarry(ctx, m.repo)
	if history == nil {
		return err
	}
	files := history.ListFiles(func(filekey.Key) bool { return true })
	working, err := snapshot.ReadWorkingFiles(ctx, m.repo, sliceutil.MapSlice(files, GetCarriedPath), false)
	if err != nil {
		return err
	}
	isEdited, isReset := map[filekey.Key]bool{}, map[filekey.Key]bool{}
	for index, file := range files {
		committed, err := m.repo.Trees.LookUpFile(m.repo.Head, file.Path)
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
	commit, err := carry.NewStore(m.repo).Create(ctx, m.repo.Head, files)
	if err != nil {
		return err
	}
	err = m.tracker.MoveBranch(ctx, commit)
	if _, isBlocked := errors.AsType[*checkout.BlockedError](err); isBlocked {
		return nil
	}
	return err
}

// UndoSoftResetOfCarry makes this branch's carry a commit again, if the index still has all of it and one of its files was edited since.
// A commit of that edit would otherwise lack the version that it is based on.
func UndoSoftResetOfCarry(ctx context.Context, repo *gitrepo.Repository) error {
	private := localstate.ReadPrivateBranch(repo)
	// A staged squash of the other branch has the same files.
	if private.Parent != repo.Head || private.LocalBranch != repo.Branch || checkout.GetAbortableOperation(repo) != "" {
		return nil
	}
	carryHistory, err := readLastCarry(ctx, repo)
	if carryHistory == nil {
		return err
	}
	files := carryHistory.ListFiles(func(filekey.Key) bool { return true })
	paths := sliceutil.MapSlice(files, GetCarriedPath)
	staged, err := snapshot.ReadStagedFiles(repo, paths)
	if err != nil || !slices.EqualFunc(files, staged, func(file carry.File, indexed trees.File) bool { return indexed.ID == file.ID }) {
		return err
	}
	working, err := snapshot.ReadWorkingFiles(ctx, repo, paths, false)
	if err != nil {
		return err
	}
	for index, file := range files {
		if content := working[index].ID; content != file.ID && content != file.PreviousID {
			if err := checkout.MoveHead(ctx, repo, private.Tip); err != nil {
				return err
			}
			repo.BaseRevision, err = history.FindBaseRevision(ctx, repo)
			return err
		}
	}
	return nil
}

// GetCarriedPath returns file.Path.
func GetCarriedPath(file carry.File) string { return file.Path }

// readLastCarry returns the carry on the private branch, whichever local branch it was made for, or nil.
func readLastCarry(ctx context.Context, repo *gitrepo.Repository) (*carry.History, error) {
	private := localstate.ReadPrivateBranch(repo)
	if private.Tip.IsZero() || repo.GetOperationInProgress() != "" {
		return nil, nil
	}
	if !repo.Objects.Has(private.Tip) {
		return nil, nil
	}
	history, err := carry.NewStore(repo).ReadHistory(ctx, private.Tip, private.Parent)
	if err != nil {
		return nil, err
	}
	return history, nil
}
