package locks

import (
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/spelling"
	"causal.example/causal/internal/storage/gitstore"
)

// checkLockPath returns nil if nothing in the path of a grantable file prevents its lock.
func (w *WorkingCopy) checkLockPath(check chain.LockCheck) (*api.Refusal, error) {
	refusal, err := w.checkAbsentPath(check)
	if refusal != nil || err != nil || !check.File.Key.HasCherokee() {
		return refusal, err
	}
	spelling.GuardSpelling(w.Session, check.File)
	return spelling.CheckSpelling(w.history, check.File, check.Record.Path, w.Tip, w.Tip, nil)
}

// checkAbsentPath refuses a lock that would protect nothing, because its path is
// a directory, is in a submodule, or has a name that a push refuses. It returns nil
// for a file, and for a name that a new file can take.
func (w *WorkingCopy) checkAbsentPath(check chain.LockCheck) (*api.Refusal, error) {
	if !check.Record.Head.Content.IsZero() {
		return nil, nil
	}
	// As in a push, a name that history already has stays usable.
	isKnown := check.Record.Head.Index > 0
	for _, commit := range slices.Compact([]oid.ID{w.Tip, w.Base}) {
		if commit.IsZero() {
			continue
		}
		nearest, err := findNearestEntry(w.history, commit, check.Record.Path)
		isItself := filekey.FromPath(nearest.Path) == check.File.Key
		switch {
		case err != nil:
			return nil, err
		case nearest.Mode == object.ModeGitlink:
			return explain.RefuseSubmoduleLock(check.Record.Path, nearest.Path, nearest.Path), nil
		// A file that a directory has replaced keeps its chain, and its lock.
		case nearest.Mode == object.ModeTree && isItself && check.Record.Head.Index == 0:
			return explain.RefuseDirectoryLock(nearest.Path, w.branch), nil
		}
		isKnown = isKnown || isItself
	}
	if isKnown {
		return nil, nil
	}
	return checkNewName(check.Record.Path), nil
}

// checkNewName applies the tests of a push's new paths.
func checkNewName(filePath string) *api.Refusal {
	if name := object.FindGitDirectory(filePath); name != "" {
		return explain.RefuseInvalidNameLock(filePath, name, "is Git's own directory")
	}
	if name, problem := filekey.FindWindowsProblem(filePath); name != "" {
		return explain.RefuseInvalidNameLock(filePath, name, problem)
	}
	return nil
}

// findNearestEntry returns the entry of commit at filePath or else at its nearest
// parent, in any letter case. It returns the zero File for the root.
func findNearestEntry(objects *evaluation.History, commit oid.ID, filePath string) (gitstore.File, error) {
	if err := objects.EnsureObjects(commit); err != nil {
		return gitstore.File{}, err
	}
	for ; filePath != "."; filePath = path.Dir(filePath) {
		entries, err := objects.Git.FindEntries(commit, filekey.FromPath(filePath))
		if err != nil {
			return gitstore.File{}, err
		}
		if len(entries) > 0 {
			return entries[0], nil
		}
	}
	return gitstore.File{}, nil
}
