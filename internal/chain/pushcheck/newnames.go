package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// checkNewNames refuses the paths that step introduces and that Windows or Linux cannot check out.
//
// History may already have such paths, and must stay usable. So a path is not new if a parent or the scope's
// head has it, or if the commit deletes an existing path with the same offending name, as a move does. A path
// that the pushed tip no longer has is accepted too, so that one more commit corrects a refused push.
// Such a commit, a rescue or an unrelated history can still supply the path. So a path that a whole update
// adds without a commit of its own is new unless a branch has it.
func (e *Evaluation) checkNewNames(step *step, keys []filekey.Key, changesByKey map[filekey.Key][]parentChange) error {
	// The tip of a new scope is its only step. A rescue must save work under any name.
	createsScope := step.commit == step.scope.Base && step.branch.IsTrunk && !step.appliesRule
	checksUpdate := step.spansUpdate && !IsRescueBranchOf(e.Push.Pusher, step.branch.Branch)
	if e.IsImport || !step.isNewCommit && !checksUpdate {
		return nil
	}
	var createdPaths, takenPaths []string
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
				deletedNames[name] = deletedNames[name] || !e.newWindowsProblems.Contains(change.Path)
			case change.parentIndex != 0:
			case (step.isNewCommit || createsScope) && countCreations(changes, change.Path) == len(step.parents):
				createdPaths = append(createdPaths, change.Path)
			case checksUpdate:
				takenPaths = append(takenPaths, change.Path)
			}
		}
	}
	isMoved := func(path string) bool {
		name, _ := filekey.FindWindowsProblem(path)
		return deletedNames[name]
	}
	takenPaths, err := e.omitPathsOnBranches(slices.DeleteFunc(takenPaths, isMoved))
	if err != nil {
		return err
	}
	for _, path := range slices.Concat(slices.DeleteFunc(createdPaths, isMoved), takenPaths) {
		if err := e.refuseNewName(step, path); err != nil {
			return err
		}
	}
	return nil
}

// maxTakenNames is the number of new paths after which omitPathsOnBranches stops. Each costs a lookup
// on every branch, and one is enough to refuse the push.
const maxTakenNames = 20

// omitPathsOnBranches returns up to maxTakenNames of paths that no branch has, other than one of a rescue.
func (e *Evaluation) omitPathsOnBranches(paths []string) (newPaths []string, _ error) {
	if len(paths) == 0 {
		return nil, nil
	}
	scopes, err := e.ListScopes()
	if err != nil {
		return nil, err
	}
	var tips []oid.ID
	for _, scope := range scopes {
		if IsRescueBranch(scope.Trunk) {
			continue
		}
		branchTips, err := e.Ledger.ListBranchTips(scope.Name)
		if err != nil {
			return nil, err
		}
		tips = slices.Concat([]oid.ID{scope.TrunkTip}, tips, branchTips)
	}
	for _, path := range paths {
		tipIndex := -1
		isOnBranch, err := sets.ContainsMatch(tips, func(tip oid.ID) (bool, error) {
			tipIndex++
			at, err := e.ReadSnapshot(tip, filekey.FromPath(path))
			return !at.IsAbsent(), err
		})
		if err != nil {
			return nil, err
		}
		if isOnBranch {
			tips[0], tips[tipIndex] = tips[tipIndex], tips[0] // That branch is likely to have the next path too.
		} else if newPaths = append(newPaths, path); len(newPaths) == maxTakenNames {
			break
		}
	}
	return newPaths, nil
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
func (e *Evaluation) refuseNewName(step *step, path string) error {
	key := filekey.FromPath(path)
	// The stored chain ignores the links of this push, which would make every name an existing one.
	stored, err := e.OpenChain(step.scope, key)
	if err != nil || stored.Record.Path == path && !stored.Record.Head.Content.IsZero() {
		return err
	}
	e.newWindowsProblems.Add(path)
	e.retainedBytes += retainedFileOverhead + 2*len(path)
	tip, err := e.ReadSnapshot(step.branch.NewTip, key)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(tip.Entries, func(entry chain.Entry) bool { return entry.Path == path }) {
		e.AddViolation(step.branch, key, chain.Violation{Cause: chain.CauseWindowsName, Commit: step.commit, Path: path})
	}
	return e.checkMemory(step, 0)
}
