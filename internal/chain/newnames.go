package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
)

// checkNewNames refuses the paths that step introduces and that Windows cannot check out.
//
// History may already have such paths, and must stay usable. So a path is not new if a parent or the scope's
// head has it, or if the commit deletes an existing path with the same offending name, as a move does. A path
// that the pushed tip no longer has is accepted too, so that one more commit corrects a refused push.
func (e *evaluation) checkNewNames(step *step, keys []filekey.Key, changesByKey map[filekey.Key][]parentChange) error {
	// The tip of a new scope is its only step. A rescue must save work under any name.
	createsScope := step.commit == step.scope.Base && step.branch.IsTrunk && !step.appliesRule
	if e.isImport || !step.isNewCommit && (!createsScope || e.isOwnRescueBranch(step.branch.Branch)) {
		return nil
	}
	var createdPaths []string
	deletedNames := map[string]bool{}
	for _, key := range keys {
		changes := changesByKey[key]
		for _, change := range changes {
			if !change.OldBlob.IsZero() && !change.NewBlob.IsZero() {
				continue
			}
			switch name, _ := filekey.FindWindowsProblem(change.Path); {
			case name == "":
			case change.NewBlob.IsZero():
				deletedNames[name] = deletedNames[name] || !e.newWindowsProblems.contains(change.Path)
			case change.parentIndex == 0 && countCreations(changes, change.Path) == len(step.parents):
				createdPaths = append(createdPaths, change.Path)
			}
		}
	}
	for _, path := range createdPaths {
		if name, _ := filekey.FindWindowsProblem(path); deletedNames[name] {
			continue
		}
		if err := e.refuseNewName(step, path); err != nil {
			return err
		}
	}
	return nil
}

// countCreations returns the number of parents that lack path.
func countCreations(changes []parentChange, path string) (count int) {
	for _, change := range changes {
		if change.Path == path && change.OldBlob.IsZero() {
			count++
		}
	}
	return count
}

// refuseNewName adds a violation, unless the scope's head has path or the pushed tip lacks it.
func (e *evaluation) refuseNewName(step *step, path string) error {
	key := filekey.FromPath(path)
	// The stored chain ignores the links of this push, which would make every name an existing one.
	stored, err := e.openChain(step.scope, key)
	if err != nil || stored.record.Path == path && !stored.record.Head.Content.IsZero() {
		return err
	}
	e.newWindowsProblems.add(path)
	e.retainedBytes += retainedFileOverhead + 2*len(path)
	tip, err := e.readSnapshot(step.branch.NewTip, key)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(tip.entries, func(entry Entry) bool { return entry.Path == path }) {
		e.addViolation(step.branch, key, Violation{Cause: CauseWindowsName, Commit: step.commit, Path: path})
	}
	return e.checkMemory(step, 0)
}
