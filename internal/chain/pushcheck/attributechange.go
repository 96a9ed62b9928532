package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/oid"
)

// maxReportedMergeableFiles bounds the violations that one change of attributes
// produces, since one line can affect every file of the repository.
const maxReportedMergeableFiles = 100

// checkAttributeChange checks an update of the default branch that changes an
// attributes file. It reads the whole tree only if a rule that classifies files
// has changed.
func (e *Evaluation) checkAttributeChange(branch *chain.BranchPlan) error {
	oldMatcher, err := e.LoadAttributes()
	if err != nil {
		return err
	}
	newMatcher, err := chain.ReadMatcher(e.History, branch.NewTip, nil)
	if err != nil || newMatcher.Equal(oldMatcher) {
		return err
	}
	if err := e.checkTreeClashes(branch, newMatcher, oldMatcher); err != nil || e.Push.IsAdmin {
		return err
	}
	paths, err := e.listNewlyMergeable(branch.NewTip, oldMatcher, newMatcher)
	for _, filePath := range paths {
		e.AddViolation(branch, filekey.FromPath(filePath), chain.Violation{Cause: chain.CauseMakesMergeable, Commit: branch.NewTip, Path: filePath})
	}
	return err
}

// listNewlyMergeable returns the files on any trunk that newMatcher makes
// mergeable. If there are none, it returns the new "-lockable" patterns, which
// would exempt files that are pushed later.
func (e *Evaluation) listNewlyMergeable(defaultTip oid.ID, oldMatcher, newMatcher *gitattr.Matcher) ([]string, error) {
	var paths []string
	visit := func(change chain.Change) error {
		key := filekey.FromPath(change.Path)
		oldAttributes, newAttributes := oldMatcher.Lookup(key), newMatcher.Lookup(key)
		if change.NewBlob.IsZero() || oldAttributes == newAttributes || len(paths) == maxReportedMergeableFiles {
			return nil
		}
		if isUnmergeable, err := e.IsUnmergeable(newAttributes, change.NewBlob); err != nil || isUnmergeable {
			return err
		}
		wasUnmergeable, err := e.IsUnmergeable(oldAttributes, change.NewBlob)
		if wasUnmergeable {
			paths = append(paths, change.Path)
		}
		return err
	}
	if err := e.History.Diff(oid.Zero, defaultTip, visit); err != nil {
		return nil, err
	}
	scopes, err := e.ListScopes()
	if err != nil {
		return nil, err
	}
	for _, scope := range scopes {
		if scope.Name != chain.DefaultScope && !scope.IsArchived {
			if err := e.History.Diff(defaultTip, scope.TrunkTip, visit); err != nil {
				return nil, err
			}
		}
	}
	if len(paths) > 0 {
		return paths, nil
	}
	oldPatterns := oldMatcher.ListExemptPatterns()
	return slices.DeleteFunc(newMatcher.ListExemptPatterns(), func(pattern string) bool {
		_, isOld := slices.BinarySearch(oldPatterns, pattern)
		return isOld
	}), nil
}

// noteMergeableTrunkChange handles a trunk that changes a dormant file without
// a link. If the stored head is an edit, the trunk is about to leave it, which would
// look like an unlanded edit from then on. A base link keeps the record dormant.
func (e *Evaluation) noteMergeableTrunkChange(fileChain *chain.FileChain) {
	if fileChain.EndsWithEdit {
		fileChain.StoreHead()
		e.Chains[fileChain.File] = fileChain
		e.EditedFiles.Add(fileChain.File)
		e.readSet.Add(fileChain.File)
	}
}
