package model_test

import (
	"fmt"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

// The actions that change files.

// newEditID returns an id that no other edit has.
func (w *world) newEditID(filePath string) string {
	id := fmt.Sprintf("%d:%s", w.getStepID(), path.Base(filePath))
	for w.editIDs[id] {
		id += "+"
	}
	w.editIDs[id] = true
	return id
}

// stepSuffixPattern matches what writeAsset adds to the name of an asset whose path another asset had before.
var stepSuffixPattern = regexp.MustCompile(`@\d+`)

// getCreationPath returns the filePath at which writeAsset created asset.
func getCreationPath(asset string) string { return stepSuffixPattern.ReplaceAllString(asset, "") }

// writeAsset creates a new asset at filePath, with a sidecar if it is a texture.
func (w *world) writeAsset(actor *workingCopy, filePath string) {
	asset := filePath
	if len(w.oracle.assetsByPath[filePath]) > 0 {
		asset = fmt.Sprintf("%s@%d%s", strings.TrimSuffix(filePath, path.Ext(filePath)), w.getStepID(), path.Ext(filePath))
	}
	w.oracle.recordWrite(filePath, asset)
	writeFile(actor.getPath(filePath), w.contents.createContent(asset, w.newEditID(filePath)))
	if path.Ext(filePath) == textureExtension {
		writeFile(actor.getPath(filePath+sidecarSuffix), formatSidecar(asset))
		w.textures = append(w.textures, asset)
	}
}

// hasFile reports whether the working tree has an intact asset at path, and no unfinished merge.
func (c *workingCopy) hasFile(path string) bool {
	file := c.state.files[path]
	return file.asset != "" && !file.isCorrupt && c.state.operation == ""
}

// isEditable is hasFile for a file that an editor opens, which a redirector is not.
func (c *workingCopy) isEditable(path string) bool {
	return c.hasFile(path) && c.state.files[path].redirectTarget == ""
}

// appendEdit adds an edit to the file at path. If referencedPath is not empty, the edit refers to that file.
func (w *world) appendEdit(actor *workingCopy, path, referencedPath string) {
	content, edit := readOptionalFile(actor.getPath(path)), w.newEditID(path)
	if referencedPath != "" {
		asset := actor.state.files[path].asset
		if w.references[asset] == nil {
			w.references[asset] = set{}
		}
		w.references[asset][getStem(referencedPath)] = true
		edit += " " + referencedPath
	}
	writeFile(actor.getPath(path), w.contents.addEdit(content, edit, w.random.IntN(sectionCount)))
}

func (w *world) writeEdit(actor *workingCopy, path, referencedPath string) {
	w.appendEdit(actor, path, referencedPath)
	w.recordUserChange(actor, "%s", strings.TrimSuffix("edit "+path+", referring to "+referencedPath, ", referring to "))
}

func removeWithSidecar(actor *workingCopy, path string) {
	abortOnError(os.Remove(actor.getPath(path)))
	abortOnError(os.RemoveAll(actor.getPath(path + sidecarSuffix)))
}

// prepareFile locks the file at path as the argument lock says. It is false if the user cannot or should not change it.
func (w *world) prepareFile(actor *workingCopy, path string, arguments map[string]string) bool {
	if !actor.hasFile(path) {
		return false
	}
	isLocked := w.lockPath(actor, map[string]string{"path": path, "lock": arguments["lock"]})
	// An offline user works without the lock, and text may need none.
	return (isLocked || actor.isOffline || !isBinaryPath(path)) && actor.hasFile(path)
}

// writeSetting edits the sidecar of path, if it has one. It edits the file too if isPaired is set.
func (w *world) writeSetting(actor *workingCopy, path string, isPaired bool) bool {
	if actor.state.files[path+sidecarSuffix].guid == "" {
		return false
	}
	sidecarPath, edit := actor.getPath(path+sidecarSuffix), w.newEditID(path)
	line := "size: " + edit + "\n"
	if isPaired {
		line = "setting: " + edit + pairedSuffix + "\n"
		writeFile(actor.getPath(path), w.contents.addEdit(readOptionalFile(actor.getPath(path)), edit+pairedSuffix, 0))
	}
	writeFile(sidecarPath, readOptionalFile(sidecarPath)+line)
	w.recordUserChange(actor, "add %q to the sidecar of %s", line, path)
	return true
}

// editFile edits path, and makes the changes of addUnrelatedChanges. With refer=yes, it refers to the created file.
// The argument sidecar is "also" or "only" for an edit of the sidecar.
func (w *world) editFile(actor *workingCopy, arguments map[string]string) bool {
	path := arguments["path"]
	if !w.prepareFile(actor, path, arguments) || !actor.isEditable(path) {
		return false
	}
	referencedPath := ""
	if arguments["refer"] == "yes" {
		referencedPath = arguments["create"]
	}
	if kind := arguments["sidecar"]; kind == "" || !w.writeSetting(actor, path, kind == "also") {
		w.writeEdit(actor, path, referencedPath)
	}
	return w.addUnrelatedChanges(actor, arguments)
}

// addUnrelatedChanges edits the argument also without a lock, deletes the argument
// delete, creates the argument create, and then finishes. Each argument is optional.
func (w *world) addUnrelatedChanges(actor *workingCopy, arguments map[string]string) bool {
	if other := arguments["also"]; other != arguments["path"] && actor.isEditable(other) {
		w.writeEdit(actor, other, "")
	}
	if deleted := arguments["delete"]; deleted != arguments["path"] && deleted != arguments["to"] {
		w.deleteAsset(actor, deleted, arguments)
	}
	w.createAsset(actor, arguments["create"])
	return w.finishWork(actor, arguments)
}

func (w *world) createAsset(actor *workingCopy, path string) bool {
	if path == "" || actor.state.files[path].digest != "" || actor.state.operation != "" {
		return false
	}
	w.writeAsset(actor, path)
	w.recordUserChange(actor, "create %s", path)
	return true
}

func (w *world) deleteAsset(actor *workingCopy, path string, arguments map[string]string) bool {
	if !isBinaryPath(path) {
		arguments = nil
	}
	if !w.prepareFile(actor, path, arguments) {
		return false
	}
	removeWithSidecar(actor, path)
	w.recordUserChange(actor, "delete %s", path)
	return true
}

func (w *world) createFile(actor *workingCopy, arguments map[string]string) bool {
	return w.createAsset(actor, arguments["path"]) && w.addUnrelatedChanges(actor, arguments)
}

func (w *world) deleteFile(actor *workingCopy, arguments map[string]string) bool {
	return w.deleteAsset(actor, arguments["path"], arguments) && w.addUnrelatedChanges(actor, arguments)
}

// moveFile moves path to the argument to, which the user locks and replaces if it exists.
func (w *world) moveFile(actor *workingCopy, arguments map[string]string) bool {
	source, destination := arguments["path"], arguments["to"]
	if source == destination || !w.prepareFile(actor, source, arguments) {
		return false
	}
	if actor.state.files[destination].digest != "" && !w.prepareFile(actor, destination, arguments) {
		return false
	}
	if !actor.isEditable(source) {
		return false
	}
	w.moveAsset(actor, source, destination, arguments["kind"])
	return w.addUnrelatedChanges(actor, arguments)
}

// moveAsset moves a file with its sidecar. The kind plain keeps the bytes, rewritten changes them as an
// editor does, and redirector also leaves one at source, if that is an Unreal package. A rewritten
// file that leaves no evidence of the move is a new asset, as after Save As and a delete.
func (w *world) moveAsset(actor *workingCopy, source, destination, kind string) {
	oldFiles := actor.state.files
	newFiles := maps.Clone(oldFiles)
	delete(newFiles, source)
	newFiles[destination], newFiles[destination+sidecarSuffix] = version{}, oldFiles[source+sidecarSuffix]
	hasRedirector := kind == "redirector" && path.Ext(source) == packageExtension
	if kind != "plain" && !hasRedirector && !hasEvidence(oldFiles, newFiles, source, destination) {
		removeWithSidecar(actor, source)
		w.writeAsset(actor, destination)
		w.recordUserChange(actor, "delete %s, and save it as the new asset %s", source, destination)
		return
	}
	w.oracle.recordWrite(destination, oldFiles[source].asset)
	for _, suffix := range []string{"", sidecarSuffix} {
		if oldFiles[source+suffix].digest != "" {
			writeFile(actor.getPath(destination+suffix), readOptionalFile(actor.getPath(source+suffix)))
		}
	}
	removeWithSidecar(actor, source)
	if hasRedirector {
		name := fmt.Sprintf("redirector%d-%s", w.getStepID(), path.Base(source))
		w.oracle.recordWrite(source, name)
		writeFile(actor.getPath(source), w.contents.createRedirector(name, w.newEditID(name), destination))
	}
	if kind != "plain" {
		w.appendEdit(actor, destination, "")
	}
	w.recordUserChange(actor, "move %s to %s (%s)", source, destination, kind)
}

// moveDirectory moves the assets of the directory path into the directory to, as the argument kind says.
func (w *world) moveDirectory(actor *workingCopy, arguments map[string]string) bool {
	if len(actor.listDirectory(arguments["path"])) == 0 || (!w.lockPath(actor, arguments) && !actor.isOffline) {
		return false
	}
	for _, source := range actor.listDirectory(arguments["path"]) {
		if destination := path.Join(arguments["to"], path.Base(source)); actor.state.files[destination].digest == "" {
			w.moveAsset(actor, source, destination, arguments["kind"])
		}
	}
	return w.finishWork(actor, arguments)
}

// listDirectory returns the binary files in directory that an editor can move.
func (c *workingCopy) listDirectory(directory string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.state.files)), func(filePath string) bool {
		return path.Dir(filePath) != directory || !isBinaryPath(filePath) || !c.isEditable(filePath)
	})
}
