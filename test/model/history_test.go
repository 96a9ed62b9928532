package model_test

import (
	"path/filepath"
	"slices"
	"strings"
)

// The actions that work on branches and commits.

const (
	trunkBranch = "main"
	// releaseBranch is the trunk of a second scope.
	releaseBranch = "release"
)

var (
	featureBranches = []string{"props", "lighting"}
	// sharedBranches are those that users work on. The product's own branches are not.
	sharedBranches = append([]string{trunkBranch, releaseBranch}, featureBranches...)
)

// fetchBranch returns the tip of origin's branch as the working copy knows it, or "".
func (w *world) fetchBranch(actor *workingCopy, branch string) string {
	if !actor.isOffline {
		w.run(actor, "git fetch --quiet --prune origin")
	}
	return actor.resolveRevision("refs/remotes/origin/" + branch)
}

// switchBranch creates a missing branch from main, as the working copy last fetched it.
func (w *world) switchBranch(actor *workingCopy, arguments map[string]string) bool {
	branch := arguments["branch"]
	switch {
	case actor.state.tips[branch] != "":
		return w.tryRun(actor, "git switch "+branch)
	case w.tips[branch] != "":
		return w.fetchBranch(actor, branch) != "" && w.tryRun(actor, "git switch "+branch)
	case branch == releaseBranch:
		return w.pursue(actor, "git causal scope create "+branch+" --from origin/main") &&
			w.tryRun(actor, "git switch "+branch)
	case !w.tryRun(actor, "git switch --no-track --create "+branch+" origin/main"):
		return false
	default:
		w.separateBranches[localBranch{actor.commonDirectory, branch}] = true
		return arguments["finish"] != "push" || w.pursue(actor, "git push -u origin "+branch)
	}
}

func (w *world) deleteBranch(actor *workingCopy, arguments map[string]string) bool {
	branch := arguments["branch"]
	if w.tips[branch] == "" || (actor.state.branch == branch && !w.tryRun(actor, "git switch "+trunkBranch)) {
		return false
	}
	if actor.state.tips[branch] != "" {
		w.run(actor, "git branch -D "+branch)
	}
	w.deletedBranches[branch] = true
	return w.pursue(actor, "git push origin --delete "+branch)
}

// continueOperation resolves text conflicts until the unfinished Git command ends.
// It is false if a binary file conflicts.
func (w *world) continueOperation(actor *workingCopy) bool {
	for {
		operation, conflicts := actor.state.operation, actor.listConflicts()
		if len(conflicts) == 0 || actor.hasBinaryConflict() {
			return false
		}
		actor.resolveTextConflicts()
		clear(actor.resolvedPaths)
		command := "git add -- " + strings.Join(conflicts, " ")
		if operation != "" {
			command += " && git " + operation + " --continue"
		}
		if w.tryRun(actor, command) {
			return true
		}
	}
}

func (w *world) abortOperation(actor *workingCopy) {
	if operation := actor.state.operation; operation != "" {
		w.run(actor, "git "+operation+" --abort")
	}
}

// integrate runs a stock command that may conflict, and reports whether it ended. At a binary
// conflict the user asks git-causal, or cancels, or commits a merge without looking.
func (w *world) integrate(actor *workingCopy, command string) bool {
	finished := w.run(actor, command)
	if finished.exitCode == 0 || w.continueOperation(actor) {
		return true
	}
	conflicts := actor.listConflicts()
	switch {
	case len(conflicts) == 0 && actor.state.operation == "merge":
		// The pre-merge-commit hook has stopped it, or a conflict of Git's that leaves no unmerged path. The user keeps Git's result.
		isRenameConflict := strings.Contains(finished.output, "CONFLICT (implicit dir rename)") ||
			strings.Contains(finished.output, "CONFLICT (directory rename split)")
		if !isRenameConflict && !strings.Contains(finished.output, "this merge brings it back") {
			w.report(ruleNoAdvice, "the merge stopped without a conflict or a dropped undo")
		}
		return w.tryRun(actor, "git commit --quiet --no-edit")
	case len(conflicts) == 0:
	case actor.state.operation == "merge" && w.decide(0.3):
		actor.resolveTextConflicts()
		source := strings.TrimSpace(readOptionalFile(filepath.Join(actor.gitDirectory, "MERGE_HEAD")))
		w.noteMerge(actor, actor.state.head, source, conflicts)
		return w.tryRun(actor, "git add -- "+strings.Join(conflicts, " ")+" && git commit --quiet --no-edit")
	case actor.state.operation != "" && w.decide(0.3):
		w.pursue(actor, "git causal status")
	}
	w.abortOperation(actor)
	return false
}

// getScope assumes the trunk's scope for a branch that is not pushed yet.
func (w *world) getScope(branch string) string {
	if w.tips[branch] == "" {
		branch = trunkBranch
	}
	return w.observer.readScope(branch)
}

// noteMerge tells the oracle of a stock merge of source into oldHead.
func (w *world) noteMerge(actor *workingCopy, oldHead, source string, conflicts []string) {
	isInOwnScope := slices.ContainsFunc(sharedBranches, func(branch string) bool {
		return w.tips[branch] != "" && w.observer.listAncestors(w.tips[branch])[source] &&
			w.observer.readScope(branch) == w.getScope(actor.state.branch)
	})
	w.oracle.recordStockMerge(actor, oldHead, source, conflicts, !isInOwnScope)
	if !isInOwnScope {
		w.oracle.recordForeignRetractedEdits(actor, source)
		w.oracle.recordMergedDestinations(actor, source)
	}
}

func (w *world) pullBranch(actor *workingCopy, arguments map[string]string) bool {
	if actor.isOffline || w.tips[actor.state.branch] == "" {
		return false
	}
	if arguments["kind"] == "rebase" {
		return w.commitChanges(actor) && w.integrate(actor, "git pull --rebase origin "+actor.state.branch)
	}
	return w.integrate(actor, "git pull --no-rebase origin "+actor.state.branch)
}

func (w *world) stashChanges(actor *workingCopy, _ map[string]string) bool {
	return w.hasChanges(actor) && w.tryRun(actor, "git stash --include-untracked")
}

// popStash leaves a binary conflict to git-causal. Git keeps the stash in that case.
func (w *world) popStash(actor *workingCopy, _ map[string]string) bool {
	if len(actor.state.stashes) == 0 || !w.commitChanges(actor) {
		return false
	}
	if w.tryRun(actor, "git stash pop") || w.continueOperation(actor) {
		return true
	}
	if len(actor.listConflicts()) > 0 {
		w.pursue(actor, "git causal status")
	}
	return false
}

func (w *world) revertCommit(actor *workingCopy, arguments map[string]string) bool {
	return w.commitChanges(actor) && w.applyCommit(actor, "revert", arguments)
}

func (w *world) pickCommit(actor *workingCopy, arguments map[string]string) bool {
	return w.commitChanges(actor) && w.fetchBranch(actor, arguments["branch"]) != "" &&
		w.applyCommit(actor, "cherry-pick", arguments)
}

// applyCommit reverts or cherry-picks the argument commit, which has one parent.
func (w *world) applyCommit(actor *workingCopy, verb string, arguments map[string]string) bool {
	id := actor.resolveRevision(arguments["commit"])
	if id == "" || len(w.observer.readCommit(id).parents) != 1 {
		return false
	}
	applied := w.observer.readCommit(id)
	before, after := w.observer.readCommit(applied.parents[0]).files, applied.files
	if verb == "revert" {
		before, after = after, before
	}
	oldHead, oldFiles := actor.state.head, actor.state.files
	w.oracle.consents.setActor(actor)
	consents := w.oracle.consents.addChange(before, after)
	isApplied := w.integrate(actor, "git "+verb+" --no-edit '"+arguments["commit"]+"'") && actor.state.head != oldHead
	// Advice may have finished the command, or put its files back from a rescue branch.
	if !isApplied && len(oldFiles.listChangedPaths(actor.state.files)) == 0 {
		for _, cancelled := range consents {
			cancelled.isWithdrawn = true
		}
	}
	if !isApplied {
		return false
	}
	w.oracle.recordRenameDeletes(actor, before, w.observer.readCommit(oldHead).files, after)
	w.oracle.recordRedirectedCopies(before, after, oldFiles, actor.state.files)
	w.oracle.checkApplied(before, after, actor.state.files)
	return w.finishWork(actor, arguments)
}

// rebaseBranch rebases a feature branch on another, and replaces only commits that it had.
func (w *world) rebaseBranch(actor *workingCopy, arguments map[string]string) bool {
	branch := actor.state.branch
	isFeature := slices.Contains(featureBranches, branch)
	if !isFeature || !w.commitChanges(actor) || w.fetchBranch(actor, arguments["branch"]) == "" {
		return false
	}
	pushedTip := actor.resolveRevision("refs/remotes/origin/" + branch)
	if pushedTip != "" && !w.observer.listAncestors(actor.state.head)[pushedTip] {
		return false
	}
	return w.integrate(actor, "git rebase origin/"+arguments["branch"]) &&
		w.pursue(actor, "git push -u --force-with-lease="+branch+":"+pushedTip+" origin "+branch)
}

// squashBranch takes the argument kind: causal, or by default git.
func (w *world) squashBranch(actor *workingCopy, arguments map[string]string) bool {
	if arguments["kind"] == "causal" {
		return w.mergeWithProduct(actor, "git causal merge --squash ", arguments)
	}
	if !w.commitChanges(actor) || w.fetchBranch(actor, arguments["branch"]) == "" {
		return false
	}
	if !w.integrate(actor, "git merge --squash origin/"+arguments["branch"]) {
		w.run(actor, "git reset --hard")
		return false
	}
	source := actor.resolveRevision("origin/" + arguments["branch"])
	w.noteMerge(actor, actor.state.head, source, nil)
	w.oracle.recordSquashDeletes(actor, source)
	return w.hasChanges(actor) && w.commitChanges(actor) && w.finishWork(actor, arguments)
}

// mergeBranch takes the argument kind: git or causal.
func (w *world) mergeBranch(actor *workingCopy, arguments map[string]string) bool {
	branch := arguments["branch"]
	if arguments["kind"] == "causal" {
		return w.mergeWithProduct(actor, "git causal merge ", arguments)
	}
	if w.tips[branch] == "" {
		return false
	}
	source := w.fetchBranch(actor, branch)
	if source == "" || !w.commitChanges(actor) {
		return false
	}
	oldHead := actor.state.head
	if !w.integrate(actor, "git merge --no-edit origin/"+branch) {
		return false
	}
	w.noteMerge(actor, oldHead, source, nil)
	return w.finishWork(actor, arguments)
}

func (w *world) mergeWithProduct(actor *workingCopy, command string, arguments map[string]string) bool {
	return w.tips[arguments["branch"]] != "" && w.pursue(actor, command+arguments["branch"]) &&
		actor.state.operation == "" && w.finishWork(actor, arguments)
}
