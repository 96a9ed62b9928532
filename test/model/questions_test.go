package model_test

import (
	"regexp"
	"slices"
	"strings"
)

// This file answers the questions whose answer the model's users always know, and checks that each was needed.

const (
	// joinBranchLabel starts the advice that makes a pushed branch the upstream of a local one with its name.
	joinBranchLabel = "Or let your next submit add your branch's commits to that one"
	// defaultScopeLabel starts the advice that puts an unpushed branch into the scope of main, from which the users create all of them.
	defaultScopeLabel   = "If it will land in default"
	confirmChangesLabel = "Or, if you made these changes on purpose, confirm them"
)

var (
	pathspecPattern     = regexp.MustCompile(`:\(top,literal\)([^'\x00\s]+)`)
	pathspecFilePattern = regexp.MustCompile(`--pathspec-from-file='?([^'\s]+)`)
)

// localBranch is a branch of the clone whose common Git directory is clone.
type localBranch struct{ clone, name string }

// runJoiningBranch runs command, and answers once if it asks whether a pushed branch is the user's branch of that
// name, or for the scope of a new branch. It always is, because all users share one set of branches. The rules then judge the repeated command.
// needless describes a question that the command should not have asked, or is empty.
func (w *world) runJoiningBranch(actor *workingCopy, command string, environment ...string) (_ result, needless string) {
	finished, needless := actor.runConfirmingChanges(command, environment...)
	start := strings.Index(command, "git causal "+getProductVerb(finished.failedCommand))
	for _, match := range advicePattern.FindAllStringSubmatch(finished.output, -1) {
		if match[1] == defaultScopeLabel && finished.exitCode != 0 {
			if !w.isForkPointInRelease(actor) {
				return finished, "for the scope of a branch, although only one scope has its fork point"
			}
			// A stock push is repeated whole. It is idempotent after the advice, which has created the branch.
			return actor.runConfirmingChanges(match[2]+" && "+command[max(start, 0):], environment...)
		}
		if match[1] != joinBranchLabel || start < 0 {
			continue
		}
		if branch := actor.mustRun("git branch --show-current"); !w.separateBranches[localBranch{actor.commonDirectory, branch}] {
			return finished, "whether " + branch + " is the pushed branch, which it was created from or pushed to"
		}
		return actor.runConfirmingChanges(match[2]+" && "+command[start:], environment...)
	}
	return finished, needless
}

// isForkPointInRelease reports whether releaseBranch has the nearest first-parent ancestor of HEAD that a shared branch has.
// The users create no other branch in its scope.
func (w *world) isForkPointInRelease(actor *workingCopy) bool {
	pushed := set{}
	for _, branch := range sharedBranches {
		if tip := w.tips[branch]; tip != "" {
			pushed.add(w.observer.listAncestors(tip))
		}
	}
	history := strings.Fields(actor.mustRun("git rev-list --first-parent HEAD"))
	index := slices.IndexFunc(history, func(id string) bool { return pushed[id] })
	return index >= 0 && w.tips[releaseBranch] != "" && w.observer.listAncestors(w.tips[releaseBranch])[history[index]]
}

// runConfirmingChanges is runJoiningBranch for the question whether uncommitted changes are the user's own.
func (c *workingCopy) runConfirmingChanges(command string, environment ...string) (_ result, needless string) {
	finished := c.run(command, environment...)
	for _, match := range advicePattern.FindAllStringSubmatch(finished.output, -1) {
		if finished.exitCode == 0 || match[1] != confirmChangesLabel {
			continue
		}
		paths := parsePathspecs(match[2])
		if needless := c.checkConfirmation(paths); needless != "" {
			return finished, needless
		}
		start := regexp.MustCompile(productPattern.String() + getProductVerb(finished.failedCommand)).FindStringIndex(command)[0]
		if accidents := slices.DeleteFunc(paths, func(path string) bool { return !c.accidentalDeletes[path] }); len(accidents) > 0 {
			c.mustRun("git restore --staged --worktree -- " + strings.Join(accidents, " "))
			for _, path := range accidents {
				delete(c.accidentalDeletes, path)
			}
			return c.runConfirmingChanges(command[start:], environment...)
		}
		return c.run(match[2]+" && "+command[start:], environment...), ""
	}
	return finished, ""
}

// parsePathspecs returns the paths of the literal pathspecs that command has, or reads from a file.
func parsePathspecs(command string) (paths []string) {
	if match := pathspecFilePattern.FindStringSubmatch(command); match != nil {
		command = readOptionalFile(match[1])
	}
	for _, match := range pathspecPattern.FindAllStringSubmatch(command, -1) {
		paths = append(paths, match[1])
	}
	return paths
}

// checkConfirmation returns "" if each of paths is in ownChanges, and is absent.
func (c *workingCopy) checkConfirmation(paths []string) (needless string) {
	if len(paths) == 0 {
		return "about an unfinished write, although no step interrupts one"
	}
	for _, path := range paths {
		digest, isOwn := c.ownChanges[path]
		if !isOwn || digest != "" || c.state.files[path].digest != "" {
			return "to confirm a change of " + path + " that is no delete by a user, a restore or a stock command"
		}
	}
	return ""
}

// recordOwnChanges adds to actor.ownChanges the uncommitted changes that its working tree has gained since oldFiles.
func (w *world) recordOwnChanges(actor *workingCopy, oldFiles snapshot) {
	files, committed := actor.state.files, w.observer.readCommit(actor.state.head).files
	if actor.ownChanges == nil {
		actor.ownChanges, actor.accidentalDeletes = map[string]string{}, set{}
	}
	for path := range oldFiles.listChangedPaths(files) {
		delete(actor.ownChanges, path)
		delete(actor.accidentalDeletes, path)
		if files[path].digest != committed[path].digest {
			actor.ownChanges[path] = files[path].digest
		}
	}
}

// recordAnswers updates what decides whether the questions are needed.
func (w *world) recordAnswers(change transition) {
	actor, command := change.actor, change.advice.command
	if !productPattern.MatchString(command) || restorePattern.MatchString(command) {
		w.recordOwnChanges(actor, change.oldState.files)
		if change.result.exitCode != 0 && strings.Contains(change.result.output, "from promisor remote") {
			actor.accidentalDeletes.add(change.oldState.files.listChangedPaths(actor.state.files))
		}
	}
	for branch, tip := range w.tips {
		if tip != change.oldTips[branch] {
			delete(w.separateBranches, localBranch{actor.commonDirectory, branch})
		}
		if change.oldTips[branch] == "" && slices.Contains(sharedBranches, branch) {
			w.checkCreatedScope(branch, command)
		}
	}
}

// checkCreatedScope checks that branch, which command has just created, has the scope of any deleted branch of its name.
func (w *world) checkCreatedScope(branch, command string) {
	formerScope, scope := w.branchScopes[branch], w.observer.readScope(branch)
	w.branchScopes[branch] = scope
	if formerScope != "" && scope != formerScope && !strings.Contains(command, "scope=") {
		w.report(ruleScopeChanged, "branch %s moved from scope %s to scope %s", branch, formerScope, scope)
	}
}
