package model_test

import (
	"fmt"
	"os"
	"path"
	"strings"
)

// action performs a step, and reports whether it did what the user intended. A step
// whose file or commit does not exist does nothing, so any step can be removed.
type action func(w *world, actor *workingCopy, arguments map[string]string) bool

var actions = map[string]action{
	"setup":         (*world).setUp,
	"edit":          (*world).editFile,
	"create":        (*world).createFile,
	"move":          (*world).moveFile,
	"delete":        (*world).deleteFile,
	"attributes":    (*world).changeAttributes,
	"lock":          (*world).lockPath,
	"unlock":        (*world).unlockPath,
	"finish":        (*world).finishWork,
	"status":        (*world).showStatus,
	"rescue":        (*world).rescueEdits,
	"retract":       (*world).retractEdits,
	"offline":       (*world).goOffline,
	"online":        (*world).goOnline,
	"switch":        (*world).switchBranch,
	"delete-branch": (*world).deleteBranch,
	"pull":          (*world).pullBranch,
	"stash":         (*world).stashChanges,
	"pop":           (*world).popStash,
	"revert":        (*world).revertCommit,
	"cherry-pick":   (*world).pickCommit,
	"rebase":        (*world).rebaseBranch,
	"squash":        (*world).squashBranch,
	"merge":         (*world).mergeBranch,
	"settle":        (*world).settleAll,
}

var lockCommands = map[string]string{
	"sync":  "git causal lock --sync ",
	"plain": "git causal lock ",
	"wait":  "git causal lock --wait ",
	"lfs":   "git lfs lock ",
}

// getMessage returns the message of the current step's commits.
func (w *world) getMessage() string { return fmt.Sprintf("step%d", w.getStepID()) }

// newEditID returns an id that is unique as long as a step writes each file name once.
func (w *world) newEditID(filePath string) string {
	return fmt.Sprintf("%d:%s", w.getStepID(), path.Base(filePath))
}

func (w *world) createAsset(path string) string {
	w.oracle.recordWrite(path, path)
	return w.contents.createContent(path, w.newEditID(path))
}

// isEditable reports whether the working tree has an intact file at path, and no unfinished merge.
func (c *workingCopy) isEditable(path string) bool {
	file, isPresent := c.state.files[path]
	return isPresent && !file.isCorrupt && c.getOperation() == ""
}

func (w *world) writeEdit(actor *workingCopy, path string) {
	content := readOptionalFile(actor.getPath(path))
	writeFile(actor.getPath(path), w.contents.addEdit(content, w.newEditID(path), w.random.IntN(sectionCount)))
	w.recordNote(actor, "edit %s", path)
}

// lockPath takes the argument lock: a key of lockCommands, or none for a user who forgets.
func (w *world) lockPath(actor *workingCopy, arguments map[string]string) bool {
	command := lockCommands[arguments["lock"]]
	return command == "" || w.pursue(actor, command+arguments["path"])
}

// prepareFile locks a file. It is false if the user cannot or should not change it.
func (w *world) prepareFile(actor *workingCopy, arguments map[string]string) bool {
	path := arguments["path"]
	if !actor.isEditable(path) {
		return false
	}
	isLocked := w.lockPath(actor, arguments)
	// An offline user works without the lock, and text may need none.
	return (isLocked || actor.isOffline || !isBinaryPath(path)) && actor.isEditable(path)
}

func (w *world) editFile(actor *workingCopy, arguments map[string]string) bool {
	if !w.prepareFile(actor, arguments) {
		return false
	}
	w.writeEdit(actor, arguments["path"])
	if other := arguments["also"]; other != arguments["path"] && actor.isEditable(other) {
		w.writeEdit(actor, other)
	}
	return w.finishWork(actor, arguments)
}

func (w *world) createFile(actor *workingCopy, arguments map[string]string) bool {
	writeFile(actor.getPath(arguments["path"]), w.createAsset(arguments["path"]))
	w.recordNote(actor, "create %s", arguments["path"])
	return w.finishWork(actor, arguments)
}

// moveFile takes the argument kind: plain keeps the bytes, rewritten changes them as
// an editor does, and redirector also leaves a new asset at the old path.
func (w *world) moveFile(actor *workingCopy, arguments map[string]string) bool {
	if !w.prepareFile(actor, arguments) {
		return false
	}
	source, destination := arguments["path"], arguments["to"]
	w.oracle.recordWrite(destination, actor.state.files[source].asset)
	w.oracle.unpushedMoves[destination] = source
	writeFile(actor.getPath(destination), readOptionalFile(actor.getPath(source)))
	abortOnError(os.Remove(actor.getPath(source)))
	if arguments["kind"] == "redirector" {
		name := fmt.Sprintf("redirector%d%s", w.getStepID(), path.Ext(source))
		w.oracle.recordWrite(source, name)
		writeFile(actor.getPath(source), w.contents.createContent(name, w.newEditID(name)))
	}
	w.recordNote(actor, "move %s to %s (%s)", source, destination, arguments["kind"])
	if arguments["kind"] != "plain" {
		w.writeEdit(actor, destination)
	}
	return w.finishWork(actor, arguments)
}

func (w *world) deleteFile(actor *workingCopy, arguments map[string]string) bool {
	if !w.prepareFile(actor, arguments) {
		return false
	}
	w.oracle.recordDeletion(actor.state.files[arguments["path"]])
	abortOnError(os.Remove(actor.getPath(arguments["path"])))
	w.recordNote(actor, "delete %s", arguments["path"])
	return w.finishWork(actor, arguments)
}

// changeAttributes makes the scene lockable or mergeable on main, as the argument kind says.
func (w *world) changeAttributes(admin *workingCopy, arguments map[string]string) bool {
	line := map[string]string{"lockable": lockableAttribute, "mergeable": mergeableAttribute}[arguments["kind"]]
	if !w.tryRun(admin, "git pull --no-rebase") {
		return false
	}
	writeFile(admin.getPath(attributesPath), lfsAttributes+line)
	w.recordNote(admin, "set %s", strings.TrimSpace(line))
	return w.insist(admin, "git causal submit -m attributes")
}

// commitChanges commits everything, unless a conflict is unresolved.
func (w *world) commitChanges(actor *workingCopy) bool {
	if len(actor.listConflicts()) > 0 {
		return false
	}
	return !actor.hasChanges() || w.tryRun(actor, "git add --all && git commit --quiet -m "+w.getMessage())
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
