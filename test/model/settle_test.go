package model_test

import (
	"maps"
	"slices"
)

// settleAll ends a run with the second half of invariant 4. Following advice, every
// user submits and releases everything, the admin lands the feature branches, and
// then locks, edits and submits every binary file of main.
func (w *world) settleAll(admin *workingCopy, _ map[string]string) bool {
	for _, name := range copyNames {
		w.settleCopy(w.copies[name])
	}
	for _, lock := range w.locks {
		w.forceRelease(lock)
	}
	w.requireSuccess(admin, "git causal merge")
	for _, branch := range featureBranches {
		if w.tips[branch] != "" && !w.observer.listAncestors(admin.state.head)[w.tips[branch]] {
			w.requireSuccess(admin, "git causal merge "+branch)
			w.requireSuccess(admin, "git causal submit")
		}
	}
	for _, path := range slices.Sorted(maps.Keys(admin.state.files)) {
		if !isBinaryPath(path) || !admin.hasFile(path) {
			continue
		}
		w.requireSuccess(admin, "git causal lock --sync "+path)
		if admin.isEditable(path) {
			w.writeEdit(admin, path, "")
		}
	}
	w.requireSuccess(admin, "git causal submit -m "+w.getMessage())
	return true
}

func (w *world) settleCopy(actor *workingCopy) {
	actor.isOffline = false
	if w.hasChanges(actor) || !w.observer.listAncestors(w.tips[actor.state.branch])[actor.state.head] {
		w.requireSuccess(actor, "git causal submit -m "+w.getMessage())
	}
	isOwnLock := func(lock serverLock) bool { return lock.Owner.Name == actor.user }
	if slices.ContainsFunc(w.locks, isOwnLock) {
		w.insist(actor, "git causal unlock --all")
	}
}

func (w *world) requireSuccess(actor *workingCopy, command string) {
	if !w.insist(actor, command) {
		w.report(ruleStuck, "%s cannot get %q accepted", actor.name, command)
	}
}
