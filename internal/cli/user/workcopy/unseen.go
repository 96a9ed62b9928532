package workcopy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// A version is unseen if its content was never on disk: the file was a placeholder, was outside the sparse checkout,
// or had an uncommitted edit that Git left in place when a merge conflicted there.
// The index shows that only until the file is staged or stashed, so a save over such a version is recorded.

const (
	// unseenName is a file in the Git directory with the gob encoding of unseenVersions.
	unseenName = "causal-unseen.1"
	// unseenCopiesName is a directory in the common directory with a copy of that file for each linked worktree.
	// "git worktree remove" deletes the original, although the commits of that worktree remain.
	unseenCopiesName = "causal-unseen-copies.1"
	// The sizes of an LFS pointer without extensions are in this range.
	minPointerSize, maxPointerSize = 126, 144
)

// unseenVersion is what is known of a version that the user has saved over.
type unseenVersion struct {
	// EditID is the newest known content of the edit that replaced it.
	EditID oid.ID
	// IsSeen reports that its content was on disk after that edit, so that only EditID and LaterIDs lack it.
	IsSeen bool
	// LaterIDs has the other contents of the path before IsSeen, such as a second save after a commit.
	// It is a string of hexadecimal ids, each followed by a space, so that the struct is comparable.
	LaterIDs string
}

// hasEdit reports whether id is a recorded content that lacks the version.
func (v unseenVersion) hasEdit(id oid.ID) bool {
	return !id.IsZero() && (v.EditID == id || strings.Contains(v.LaterIDs, id.String()))
}

type unseenVersions map[worktree.Version]unseenVersion

func getVersion(file File) worktree.Version { return worktree.Version{Path: file.Path, ID: file.ID} }

func readUnseenVersions(path string) (unseenVersions, error) {
	stored := unseenVersions{}
	content, err := os.ReadFile(path)
	// An empty file, as a crash can leave on a file system that ignores syncs, has no record that a refusal could protect.
	if err == nil && len(content) > 0 {
		err = gob.NewDecoder(bytes.NewReader(content)).Decode(&stored)
	}
	if ignoreAbsence(err) != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return stored, nil
}

// FindCommonDirectory returns the directory that the worktree of gitDirectory shares with the others. It starts no process.
func FindCommonDirectory(gitDirectory string) string {
	if _, err := os.Stat(filepath.Join(gitDirectory, "commondir")); err == nil {
		return filepath.Join(gitDirectory, "..", "..")
	}
	return gitDirectory
}

// getUnseenCopyPath returns "" in the main worktree. The name has the worktree's creation time, since Git reuses the names of removed ones.
func (c *Copy) getUnseenCopyPath() string {
	info, err := os.Stat(filepath.Join(c.gitDirectory, "commondir"))
	if err != nil {
		return ""
	}
	name := fmt.Sprint(filepath.Base(c.gitDirectory), "-", info.ModTime().UnixNano(), ".gob")
	return filepath.Join(FindCommonDirectory(c.gitDirectory), unseenCopiesName, name)
}

// listUnseenRecords returns the paths of the existing records of all worktrees, even removed ones, in the clone of gitDirectory.
func listUnseenRecords(gitDirectory string) []string {
	commonDirectory := FindCommonDirectory(gitDirectory)
	paths := []string{filepath.Join(commonDirectory, unseenName)}
	linked, _ := os.ReadDir(filepath.Join(commonDirectory, "worktrees")) // It is absent without linked worktrees.
	for _, entry := range linked {
		paths = append(paths, filepath.Join(commonDirectory, "worktrees", entry.Name(), unseenName))
	}
	copies, _ := os.ReadDir(filepath.Join(commonDirectory, unseenCopiesName)) // It is absent until a linked worktree has a record.
	for _, entry := range copies {
		if filepath.Ext(entry.Name()) == ".gob" { // Any other is a temporary file.
			paths = append(paths, filepath.Join(commonDirectory, unseenCopiesName, entry.Name()))
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { _, err := os.Stat(path); return !worktree.MayExist(err) })
}

// addEditsOfOtherWorktrees adds the contents that other worktrees have recorded, since their commits may be checked out here.
func (c *Copy) addEditsOfOtherWorktrees(versions unseenVersions) error {
	for _, path := range listUnseenRecords(c.gitDirectory) {
		if path == filepath.Join(c.gitDirectory, unseenName) || path == c.getUnseenCopyPath() {
			continue
		}
		others, err := readUnseenVersions(path)
		if err != nil {
			return err
		}
		for key, other := range others {
			if version, isKnown := versions[key]; isKnown {
				version.LaterIDs += other.LaterIDs + other.EditID.String() + " "
				versions[key] = version
			} else {
				other.IsSeen = true
				versions[key] = other
			}
		}
	}
	return nil
}

// updateUnseenVersions runs change under a lock, and stores its changes.
func (c *Copy) updateUnseenVersions(change func(unseenVersions) error) error {
	path := filepath.Join(c.gitDirectory, unseenName)
	fileLock := flock.New(path+".lock", flock.SetPermissions(0o666))
	if err := fileLock.Lock(); err != nil {
		return err
	}
	defer fileLock.Close()
	stored, err := readUnseenVersions(path)
	if err != nil {
		return err
	}
	versions := maps.Clone(stored)
	if err := change(versions); err != nil || maps.Equal(versions, stored) {
		return err
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(versions); err != nil {
		return err
	}
	if copyPath := c.getUnseenCopyPath(); copyPath != "" {
		if err := cmp.Or(os.MkdirAll(filepath.Dir(copyPath), 0o777), atomicfile.WriteFile(copyPath, encoded.Bytes(), 0o666)); err != nil {
			return err
		}
	}
	return atomicfile.WriteFile(path, encoded.Bytes(), 0o666)
}

// RecordIndex notes the edits of unseen versions, and then takes the snapshot that shows what a later staged edit replaces.
func (c *Copy) RecordIndex(ctx context.Context) error {
	if err := c.recordUnseenVersions(ctx); err != nil {
		return err
	}
	return errors.Join(c.recordSavesOutsideCone(ctx), c.GetWorktree().SnapshotIndex())
}

func (c *Copy) recordUnseenVersions(ctx context.Context) error {
	return c.updateUnseenVersions(func(versions unseenVersions) error {
		if err := c.followUnseenVersions(ctx, versions); err != nil {
			return err
		}
		if err := c.followLaterSaves(ctx, versions); err != nil {
			return err
		}
		if err := c.followUndoneMoves(versions); err != nil {
			return err
		}
		if err := c.addConflictingVersions(ctx, versions); err != nil {
			return err
		}
		return c.addOverwrittenPlaceholders(ctx, versions)
	})
}

// HasUnseenVersions reports whether a worktree in the clone of gitDirectory has recorded an unseen version. It starts no process.
func HasUnseenVersions(gitDirectory string) bool {
	return len(listUnseenRecords(gitDirectory)) > 0
}

// addConflictingVersions adds the incoming version of each unmergeable conflict whose working file has an edit
// from before the merge. "git add" would make that edit the resolution.
func (c *Copy) addConflictingVersions(ctx context.Context, versions unseenVersions) error {
	// Git runs the hook before it writes MERGE_HEAD, and names the merged commit in a variable.
	mergeHead, statError := os.Stat(filepath.Join(c.gitDirectory, "MERGE_HEAD"))
	isInMergeCommand := slices.ContainsFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "GITHEAD_") })
	if statError != nil && !isInMergeCommand {
		return ignoreAbsence(statError)
	}
	unmerged, err := c.ListUnmerged(ctx)
	if len(unmerged) == 0 {
		return err
	}
	paths := slices.DeleteFunc(slices.Collect(maps.Keys(unmerged)), func(path string) bool {
		info, err := c.GetWorktree().Lstat(path)
		return !worktree.MayExist(err) || unmerged[path].Theirs.IsAbsent() ||
			(err == nil && statError == nil && !info.ModTime().Before(mergeHead.ModTime()))
	})
	isUnmergeable, err := c.FindUnmergeableOnDisk(ctx, paths)
	if err != nil {
		return err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return !isUnmergeable[path] || c.HasWorkingMarkers(path) })
	working, err := c.ReadWorkingFiles(ctx, paths, false)
	for _, file := range working {
		if conflict := unmerged[file.Path]; !file.IsAbsent() && file.ID != conflict.Ours.ID && file.ID != conflict.Theirs.ID {
			// A later save is the user's resolution.
			versions[getVersion(conflict.Theirs)] = unseenVersion{EditID: file.ID, IsSeen: true}
		}
	}
	return err
}

// matchPointerSizes returns a test for the index entries whose recorded size is that of a pointer, in a clone with these LFS extensions.
func (c *Copy) matchPointerSizes() func(worktree.IndexedFile) bool {
	maxSize := int64(maxPointerSize)
	if c.Config.HasSection("lfs.extension") {
		maxSize = lfspointer.MaxSize
	}
	return func(file worktree.IndexedFile) bool {
		return file.GetSize() >= minPointerSize && file.GetSize() <= maxSize
	}
}

// followUnseenVersions notes which of versions Git has checked out since, and which have their edit on disk again.
func (c *Copy) followUnseenVersions(ctx context.Context, versions unseenVersions) error {
	if len(versions) == 0 {
		return nil
	}
	indexed, err := c.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool { _, isKnown := versions[file.Version]; return isKnown })
	if err != nil {
		return err
	}
	var changedPaths []string
	for path, file := range indexed {
		switch version := versions[file.Version]; {
		case c.GetWorktree().IsStatusChanged(file):
			changedPaths = append(changedPaths, path)
		case version.EditID.IsZero():
			delete(versions, file.Version)
		case c.IsOnDisk(path):
			version.IsSeen = !c.isPlaceholder(File{Path: path, ID: file.ID})
			versions[file.Version] = version
		}
	}
	working, err := c.ReadWorkingFiles(ctx, changedPaths, false)
	for _, file := range working {
		key := indexed[file.Path].Version
		if version := versions[key]; file.ID != key.ID && (!version.IsSeen || version.hasEdit(file.ID)) {
			versions[key] = unseenVersion{EditID: file.ID, LaterIDs: version.LaterIDs}
		}
	}
	return err
}

// followLaterSaves records the working content at the path of each of versions that is unseen and no longer in the index.
func (c *Copy) followLaterSaves(ctx context.Context, versions unseenVersions) error {
	keysByPath := map[string][]worktree.Version{}
	for key, version := range versions {
		if !version.IsSeen {
			keysByPath[key.Path] = append(keysByPath[key.Path], key)
		}
	}
	if len(keysByPath) == 0 {
		return nil
	}
	indexed, err := c.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool {
		return len(keysByPath[file.Path]) > 0 && !slices.Contains(keysByPath[file.Path], file.Version)
	})
	if err != nil {
		return err
	}
	var files []File
	var changedPaths []string
	for path, file := range indexed {
		files = append(files, File{Path: path, ID: file.ID})
		// "git commit --all" runs the hook before it replaces the index.
		if c.GetWorktree().IsStatusChanged(file) {
			changedPaths = append(changedPaths, path)
		}
	}
	working, err := c.ReadWorkingFiles(ctx, changedPaths, false)
	for _, file := range append(files, working...) {
		for _, key := range keysByPath[file.Path] {
			if version := versions[key]; !file.IsAbsent() && file.ID != key.ID && !version.hasEdit(file.ID) {
				version.LaterIDs += file.ID.String() + " "
				versions[key] = version
			}
		}
	}
	return err
}

// followUndoneMoves marks each of versions as seen whose path has no file, and whose content Git has checked out at another path.
func (c *Copy) followUndoneMoves(versions unseenVersions) error {
	keysByID := map[oid.ID][]worktree.Version{}
	for key, version := range versions {
		if !version.IsSeen && !c.IsOnDisk(key.Path) {
			keysByID[key.ID] = append(keysByID[key.ID], key)
		}
	}
	if len(keysByID) == 0 {
		return nil
	}
	isPointerSized := c.matchPointerSizes()
	indexed, err := c.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool {
		return len(keysByID[file.ID]) > 0 && file.GetSize() > 0 && !isPointerSized(file)
	})
	for _, file := range indexed {
		for _, key := range keysByID[file.ID] {
			versions[key] = unseenVersion{EditID: versions[key].EditID, IsSeen: true, LaterIDs: versions[key].LaterIDs}
		}
	}
	return err
}

// addOverwrittenPlaceholders adds the changed files for which Git last recorded the size of their pointer.
func (c *Copy) addOverwrittenPlaceholders(ctx context.Context, versions unseenVersions) error {
	tree, isPointerSized := c.GetWorktree(), c.matchPointerSizes()
	indexed, err := tree.ListIndexedFiles(isPointerSized)
	if err != nil {
		return err
	}
	previous, err := tree.ListPreviousFiles(func(file worktree.IndexedFile) bool {
		_, isKnown := versions[file.Version]
		return isPointerSized(file) && indexed[file.Path].Path == "" && !isKnown
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(indexed, func(_ string, file worktree.IndexedFile) bool { return !tree.IsStatusChanged(file) })
	var candidates []File
	sizes := map[string]int64{}
	for _, file := range slices.AppendSeq(slices.Collect(maps.Values(indexed)), maps.Values(previous)) {
		candidates, sizes[file.Path] = append(candidates, File{Path: file.Path, Mode: object.ModeFile, ID: file.ID}), file.GetSize()
	}
	pointerFiles, err := c.SelectPointerFiles(ctx, candidates)
	if err != nil {
		return err
	}
	var placeholders []File
	for _, file := range pointerFiles {
		if size := sizes[file.Path]; size != int64(uint32(file.Pointer.Size)) && (!file.hasExtensions || size == file.blobSize) {
			placeholders = append(placeholders, file.File)
		}
	}
	isUnedited, err := c.findUneditedFiles(ctx, placeholders)
	if err != nil {
		return err
	}
	placeholders = slices.DeleteFunc(placeholders, func(file File) bool { return isUnedited[file.Path] })
	working, err := c.ReadWorkingFiles(ctx, listFilePaths(placeholders), false)
	for index, file := range working {
		// An absent placeholder has a zero EditID. It may have been moved without Git, and saved over at its new path.
		key := getVersion(placeholders[index])
		if _, isKnown := versions[key]; file.ID != key.ID && (!file.IsAbsent() || !isKnown) {
			versions[key] = unseenVersion{EditID: file.ID}
		}
	}
	return err
}

// ConfirmReplacement records that the user has chosen to replace the committed versions of replaced, seen or not.
func (c *Copy) ConfirmReplacement(replaced Inventory) error {
	return c.updateUnseenVersions(func(versions unseenVersions) error {
		for _, file := range replaced.Files {
			if !file.Committed.IsAbsent() {
				versions[getVersion(file.Committed)] = unseenVersion{IsSeen: true}
			}
		}
		return nil
	})
}

// ListUnseenEdits returns the paths at which a change in changedPaths, or an unpushed commit of the user up to tip, replaces an
// unseen version. tip may be zero.
func (c *Copy) ListUnseenEdits(ctx context.Context, changedPaths []string, tip oid.ID) (paths []string, _ error) {
	if err := c.recordUnseenVersions(ctx); err != nil {
		return nil, err
	}
	var versions unseenVersions
	if err := c.updateUnseenVersions(func(stored unseenVersions) error { versions = stored; return nil }); err != nil {
		return nil, err
	}
	ownVersions := maps.Clone(versions)
	if err := c.addEditsOfOtherWorktrees(versions); err != nil {
		return nil, err
	}
	if len(versions) == 0 && !c.IsSparse() {
		return nil, nil
	}
	edits, err := c.listOwnEdits(ctx, changedPaths, tip)
	if err != nil {
		return nil, err
	}
	paths = versions.listUnseenMoves(edits)
	edits = slices.DeleteFunc(edits, func(edit Difference) bool { return !edit.Old.Mode.IsRegular() || edit.New.Mode == 0 })
	resolvedPaths, err := c.listUnseenResolutions(ctx, tip, versions)
	if err != nil {
		return nil, err
	}
	paths = append(paths, resolvedPaths...)
	omitted, err := c.findOmittedVersions(ctx, edits)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(omitted, func(key worktree.Version, _ unseenVersion) bool { _, isKnown := ownVersions[key]; return isKnown })
	maps.Copy(versions, omitted)
	for _, edit := range edits {
		if versions.isUnseenBy(getVersion(edit.Old), edit.New.ID) {
			paths = append(paths, edit.Old.Path)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(paths))),
		c.updateUnseenVersions(func(stored unseenVersions) error { maps.Copy(stored, omitted); return nil })
}

// isUnseenBy reports whether the author of the content editID never had the version replaced. editID is zero if it is not staged.
func (v unseenVersions) isUnseenBy(replaced worktree.Version, editID oid.ID) bool {
	version, isKnown := v[replaced]
	return isKnown && (!version.IsSeen || version.hasEdit(editID))
}

// listUnseenMoves returns both paths of each move in changes whose file was saved over an unseen version, before or after the move.
func (v unseenVersions) listUnseenMoves(changes []Difference) (paths []string) {
	deletedPaths, createdPaths, createdFiles := map[oid.ID]string{}, map[oid.ID]string{}, map[string]File{}
	for _, change := range changes {
		if change.New.Mode == 0 {
			deletedPaths[change.Old.ID] = change.Old.Path
		} else if change.Old.IsAbsent() {
			createdPaths[change.New.ID], createdFiles[change.New.Path] = change.New.Path, change.New
		}
	}
	for key, version := range v {
		source := deletedPaths[key.ID]
		if created, isCreated := createdFiles[key.Path]; source != "" && isCreated && v.isUnseenBy(key, created.ID) {
			paths = append(paths, source, created.Path)
		} else if source == key.Path && !version.EditID.IsZero() && createdPaths[version.EditID] != "" {
			paths = append(paths, source, createdPaths[version.EditID])
		} else if source == key.Path && version == (unseenVersion{}) && createdPaths[key.ID] == "" {
			paths = append(paths, listPossibleDestinations(source, createdFiles, deletedPaths)...)
		}
	}
	return paths
}

// listPossibleDestinations returns source, the path of a deleted placeholder, and the staged new files of its type that
// are no other file's move, or nothing if there are none. No record says which of them, if any, was saved over the placeholder.
func listPossibleDestinations(source string, createdFiles map[string]File, deletedPaths map[oid.ID]string) (paths []string) {
	for path, file := range createdFiles {
		if !file.ID.IsZero() && deletedPaths[file.ID] == "" && strings.EqualFold(filepath.Ext(path), filepath.Ext(source)) {
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	return append(paths, source)
}

// listUnseenResolutions returns the paths at which an unpushed merge up to tip replaces one of versions with its recorded edit.
func (c *Copy) listUnseenResolutions(ctx context.Context, tip oid.ID, versions unseenVersions) (paths []string, _ error) {
	if tip.IsZero() || len(versions) == 0 {
		return nil, nil
	}
	merges, err := c.ListUnpushed(ctx, tip, "--merges")
	for _, merge := range merges {
		commit, err := c.ReadCommit(merge)
		if err != nil {
			return nil, err
		}
		for key, version := range versions {
			files, err := c.LookUpVersions(key.Path, append([]oid.ID{merge}, commit.Parents...)...)
			if err != nil {
				return nil, err
			}
			isInParent := func(id oid.ID) bool {
				return slices.ContainsFunc(files[1:], func(file File) bool { return file.ID == id })
			}
			if !files[0].IsAbsent() && files[0].ID == version.EditID && isInParent(key.ID) && !isInParent(version.EditID) {
				paths = append(paths, key.Path)
			}
		}
	}
	return paths, err
}

// listOwnEdits returns the changes of changedPaths and those of ListOwnDifferences. New has
// a mode unless the file is deleted, and no ID for content that is not staged.
func (c *Copy) listOwnEdits(ctx context.Context, changedPaths []string, tip oid.ID) ([]Difference, error) {
	committed, err := c.LookUpFiles(c.Head, changedPaths)
	if err != nil {
		return nil, err
	}
	staged, err := c.listStagedFiles(ctx, c.gitDirectory)
	stagedByPath := indexByPath(staged)
	var edits []Difference
	for _, file := range committed {
		changed := File{Path: file.Path}
		if c.IsOnDisk(file.Path) {
			changed.Mode, changed.ID = object.ModeFile, stagedByPath[file.Path].ID
		}
		edits = append(edits, Difference{Old: file, New: changed})
	}
	if err != nil || tip.IsZero() {
		return edits, err
	}
	differences, err := c.ListOwnDifferences(ctx, tip)
	return append(edits, slices.DeleteFunc(differences, func(edit Difference) bool { return edit.Old.ID == edit.New.ID })...), err
}

// IsSparse reports a sparse checkout.
func (c *Copy) IsSparse() bool { return c.Config.Get("core.sparsecheckout") == "true" }

// findOmittedVersions returns the versions that edits replace and that the sparse checkout has omitted. Each of three signs
// alone has other causes, so it requires two: a path outside the cone, no file status in the index, and no content in the clone.
func (c *Copy) findOmittedVersions(ctx context.Context, edits []Difference) (unseenVersions, error) {
	if !c.IsSparse() || len(edits) == 0 {
		return nil, nil
	}
	cone, err := c.ReadCone(ctx)
	if errors.Is(err, ErrSparsePatterns) {
		cone = Cone{""}
	} else if err != nil {
		return nil, err
	}
	replaced := make([]File, len(edits))
	for index, edit := range edits {
		replaced[index] = edit.Old
	}
	isReplaced := MatchFiles(listFilePaths(replaced))
	indexed, err := c.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool { return file.HasFileStatus() && isReplaced(file.Path) })
	if err != nil {
		return nil, err
	}
	local, pointers, err := c.selectLocalBlobs(ctx, replaced)
	hasContent, omitted := map[oid.ID]bool{}, unseenVersions{}
	for _, file := range local {
		pointer, isPointer := pointers[file.ID]
		hasContent[file.ID] = !isPointer || c.GetLFSStore().HasObject(pointer)
	}
	for _, edit := range edits {
		isOutside, lacksStatus, lacksContent := !cone.HasFile(edit.Old.Path), indexed[edit.Old.Path].Path == "", !hasContent[edit.Old.ID]
		if c.IsOnDisk(edit.Old.Path) && ((isOutside && lacksStatus) || (lacksContent && (isOutside || lacksStatus))) {
			omitted[getVersion(edit.Old)] = unseenVersion{EditID: edit.New.ID}
		}
	}
	return omitted, err
}
