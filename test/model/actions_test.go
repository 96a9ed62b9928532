package model_test

import (
	"fmt"
	"path"
	"strings"
)

// action performs a step, and reports whether it did what the user intended. A step
// whose file or commit does not exist does nothing, so any step can be removed.
type action func(w *world, actor *workingCopy, arguments map[string]string) bool

var actions = map[string]action{
	"setup":          (*world).setUp,
	"edit":           (*world).editFile,
	"create":         (*world).createFile,
	"move":           (*world).moveFile,
	"move-directory": (*world).moveDirectory,
	"delete":         (*world).deleteFile,
	"attributes":     (*world).changeAttributes,
	"lock":           (*world).lockPath,
	"unlock":         (*world).unlockPath,
	"finish":         (*world).finishWork,
	"status":         (*world).showStatus,
	"rescue":         (*world).rescueEdits,
	"retract":        (*world).retractEdits,
	"offline":        (*world).goOffline,
	"online":         (*world).goOnline,
	"switch":         (*world).switchBranch,
	"delete-branch":  (*world).deleteBranch,
	"pull":           (*world).pullBranch,
	"stash":          (*world).stashChanges,
	"pop":            (*world).popStash,
	"revert":         (*world).revertCommit,
	"cherry-pick":    (*world).pickCommit,
	"rebase":         (*world).rebaseBranch,
	"squash":         (*world).squashBranch,
	"merge":          (*world).mergeBranch,
	"settle":         (*world).settleAll,
}

var lockCommands = map[string]string{
	"sync":  "git causal lock --sync ",
	"plain": "git causal lock ",
	"wait":  "git causal lock --wait ",
	"lfs":   "git lfs lock ",
}

// getMessage returns the message of the current step's commits.
func (w *world) getMessage() string { return fmt.Sprintf("step%d", w.getStepID()) }

// lockPath takes the argument lock: a key of lockCommands, or none for a user who forgets.
func (w *world) lockPath(actor *workingCopy, arguments map[string]string) bool {
	command := lockCommands[arguments["lock"]]
	return command == "" || w.pursue(actor, command+arguments["path"])
}

// changeAttributes makes the scene lockable or mergeable on main, as the argument kind says.
func (w *world) changeAttributes(admin *workingCopy, arguments map[string]string) bool {
	line := map[string]string{"lockable": lockableAttribute, "mergeable": mergeableAttribute}[arguments["kind"]]
	if !w.tryRun(admin, "git pull --no-rebase") {
		return false
	}
	writeFile(admin.getPath(attributesPath), lfsAttributes+line)
	w.isSceneToggled = true
	w.recordNote(admin, "set %s", strings.TrimSpace(line))
	return w.insist(admin, "git causal submit -m attributes")
}

// commitChanges commits everything, unless a conflict is unresolved.
func (w *world) commitChanges(actor *workingCopy) bool {
	if len(actor.listConflicts()) > 0 {
		return false
	}
	return !w.hasChanges(actor) || w.tryRun(actor, "git add --all && git commit --quiet -m "+w.getMessage())
}

// finishWork takes the argument finish, which says how far the user publishes the changes.
func (w *world) finishWork(actor *workingCopy, arguments map[string]string) bool {
	switch arguments["finish"] {
	case "commit":
		return w.commitChanges(actor)
	case "submit":
		return w.pursue(actor, "git causal submit -m "+w.getMessage())
	case "keep":
		return w.pursue(actor, "git causal submit --keep-locks -m "+w.getMessage())
	case "directory":
		return w.pursue(actor, "git causal submit -m "+w.getMessage()+" "+path.Dir(arguments["path"]))
	case "push":
		return w.commitChanges(actor) && w.pursue(actor, "git push -u -o unlock origin "+actor.state.branch)
	default:
		return true
	}
}

func (w *world) unlockPath(actor *workingCopy, arguments map[string]string) bool {
	if arguments["kind"] == "all" {
		return w.pursue(actor, "git causal unlock --all")
	}
	return w.pursue(actor, "git "+arguments["kind"]+" unlock "+arguments["path"])
}

func (w *world) showStatus(actor *workingCopy, arguments map[string]string) bool {
	return w.pursue(actor, strings.TrimSpace("git causal status "+arguments["path"]))
}

func (w *world) rescueEdits(actor *workingCopy, _ map[string]string) bool {
	return w.pursue(actor, "git causal rescue")
}

// retractEdits voids the latest edit of path, or else the unlanded edits of branch.
func (w *world) retractEdits(actor *workingCopy, arguments map[string]string) bool {
	if arguments["path"] != "" {
		return w.pursue(actor, "git causal retract --reason obsolete "+arguments["path"])
	}
	return w.pursue(actor, "git causal retract --reason obsolete --branch "+arguments["branch"])
}

func (w *world) goOffline(actor *workingCopy, _ map[string]string) bool {
	actor.isOffline = true
	w.recordNote(actor, "go offline")
	return true
}

// goOnline runs status, as the guide says, or what the last refusal advised for now.
func (w *world) goOnline(actor *workingCopy, _ map[string]string) bool {
	deferred := actor.deferredAdvice
	actor.isOffline, actor.deferredAdvice = false, nil
	w.recordNote(actor, "go online")
	if len(deferred) > 0 {
		return (&pursuit{world: w, attempts: set{}}).reachGoal(actor, deferred[0])
	}
	return w.pursue(actor, "git causal status")
}
