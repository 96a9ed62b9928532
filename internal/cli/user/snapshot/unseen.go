package snapshot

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
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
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

func GetVersion(file gitrepo.File) worktree.Version {
	return worktree.Version{Path: file.Path, ID: file.ID}
}

func readUnseenVersions(path string) (unseenVersions, error) {
	stored := unseenVersions{}
	content, err := os.ReadFile(path)
	// An empty file, as a crash can leave on a file system that ignores syncs, has no record that a refusal could protect.
	if err == nil && len(content) > 0 {
		err = gob.NewDecoder(bytes.NewReader(content)).Decode(&stored)
	}
	if gitrepo.IgnoreAbsence(err) != nil {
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
func getUnseenCopyPath(repo *gitrepo.Repository) string {
	info, err := os.Stat(filepath.Join(repo.GitDirectory, "commondir"))
	if err != nil {
		return ""
	}
	name := fmt.Sprint(filepath.Base(repo.GitDirectory), "-", info.ModTime().UnixNano(), ".gob")
	return filepath.Join(FindCommonDirectory(repo.GitDirectory), unseenCopiesName, name)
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
func addEditsOfOtherWorktrees(repo *gitrepo.Repository, versions unseenVersions) error {
	for _, path := range listUnseenRecords(repo.GitDirectory) {
		if path == filepath.Join(repo.GitDirectory, unseenName) || path == getUnseenCopyPath(repo) {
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
func updateUnseenVersions(repo *gitrepo.Repository, change func(unseenVersions) error) error {
	path := filepath.Join(repo.GitDirectory, unseenName)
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
	if copyPath := getUnseenCopyPath(repo); copyPath != "" {
		if err := cmp.Or(os.MkdirAll(filepath.Dir(copyPath), 0o777), atomicfile.WriteFile(copyPath, encoded.Bytes(), 0o666)); err != nil {
			return err
		}
	}
	return atomicfile.WriteFile(path, encoded.Bytes(), 0o666)
}

// RecordIndex notes the edits of unseen versions, and then takes the snapshot that shows what a later staged edit replaces.
func RecordIndex(ctx context.Context, repo *gitrepo.Repository) error {
	if err := recordUnseenVersions(ctx, repo); err != nil {
		return err
	}
	return errors.Join(recordSavesOutsideCone(ctx, repo), repo.GetWorktree().SnapshotIndex())
}

func recordUnseenVersions(ctx context.Context, repo *gitrepo.Repository) error {
	return updateUnseenVersions(repo, func(versions unseenVersions) error {
		if err := followUnseenVersions(ctx, repo, versions); err != nil {
			return err
		}
		if err := followLaterSaves(ctx, repo, versions); err != nil {
			return err
		}
		if err := followUndoneMoves(repo, versions); err != nil {
			return err
		}
		if err := addConflictingVersions(ctx, repo, versions); err != nil {
			return err
		}
		return addOverwrittenPlaceholders(ctx, repo, versions)
	})
}

// HasUnseenVersions reports whether a worktree in the clone of gitDirectory has recorded an unseen version. It starts no process.
func HasUnseenVersions(gitDirectory string) bool {
	return len(listUnseenRecords(gitDirectory)) > 0
}

// addConflictingVersions adds the incoming version of each unmergeable conflict whose working file has an edit
// from before the merge. "git add" would make that edit the resolution.
func addConflictingVersions(ctx context.Context, repo *gitrepo.Repository, versions unseenVersions) error {
	// Git runs the hook before it writes MERGE_HEAD, and names the merged commit in a variable.
	mergeHead, statError := os.Stat(filepath.Join(repo.GitDirectory, "MERGE_HEAD"))
	isInMergeCommand := slices.ContainsFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "GITHEAD_") })
	if statError != nil && !isInMergeCommand {
		return gitrepo.IgnoreAbsence(statError)
	}
	unmerged, err := ListUnmerged(ctx, repo)
	if len(unmerged) == 0 {
		return err
	}
	paths := slices.DeleteFunc(slices.Collect(maps.Keys(unmerged)), func(path string) bool {
		info, err := repo.GetWorktree().Lstat(path)
		return !worktree.MayExist(err) || unmerged[path].Theirs.IsAbsent() ||
			(err == nil && statError == nil && !info.ModTime().Before(mergeHead.ModTime()))
	})
	isUnmergeable, err := FindUnmergeableOnDisk(ctx, repo, paths)
	if err != nil {
		return err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return !isUnmergeable[path] || HasWorkingMarkers(repo, path) })
	working, err := ReadWorkingFiles(ctx, repo, paths, false)
	for _, file := range working {
		if conflict := unmerged[file.Path]; !file.IsAbsent() && file.ID != conflict.Ours.ID && file.ID != conflict.Theirs.ID {
			// A later save is the user's resolution.
			versions[GetVersion(conflict.Theirs)] = unseenVersion{EditID: file.ID, IsSeen: true}
		}
	}
	return err
}

// matchPointerSizes returns a test for the index entries whose recorded size is that of a pointer, in a clone with these LFS extensions.
func matchPointerSizes(repo *gitrepo.Repository) func(worktree.IndexedFile) bool {
	maxSize := int64(maxPointerSize)
	if repo.Config.HasSection("lfs.extension") {
		maxSize = lfspointer.MaxSize
	}
	return func(file worktree.IndexedFile) bool {
		return file.GetSize() >= minPointerSize && file.GetSize() <= maxSize
	}
}

// followUnseenVersions notes which of versions Git has checked out since, and which have their edit on disk again.
func followUnseenVersions(ctx context.Context, repo *gitrepo.Repository, versions unseenVersions) error {
	if len(versions) == 0 {
		return nil
	}
	indexed, err := repo.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool { _, isKnown := versions[file.Version]; return isKnown })
	if err != nil {
		return err
	}
	var changedPaths []string
	for path, file := range indexed {
		switch version := versions[file.Version]; {
		case repo.GetWorktree().IsStatusChanged(file):
			changedPaths = append(changedPaths, path)
		case version.EditID.IsZero():
			delete(versions, file.Version)
		case repo.IsOnDisk(path):
			version.IsSeen = !IsPlaceholder(repo, gitrepo.File{Path: path, ID: file.ID})
			versions[file.Version] = version
		}
	}
	working, err := ReadWorkingFiles(ctx, repo, changedPaths, false)
	for _, file := range working {
		key := indexed[file.Path].Version
		if version := versions[key]; file.ID != key.ID && (!version.IsSeen || version.hasEdit(file.ID)) {
			versions[key] = unseenVersion{EditID: file.ID, LaterIDs: version.LaterIDs}
		}
	}
	return err
}

// followLaterSaves records the working content at the path of each of versions that is unseen and no longer in the index.
func followLaterSaves(ctx context.Context, repo *gitrepo.Repository, versions unseenVersions) error {
	keysByPath := map[string][]worktree.Version{}
	for key, version := range versions {
		if !version.IsSeen {
			keysByPath[key.Path] = append(keysByPath[key.Path], key)
		}
	}
	if len(keysByPath) == 0 {
		return nil
	}
	indexed, err := repo.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool {
		return len(keysByPath[file.Path]) > 0 && !slices.Contains(keysByPath[file.Path], file.Version)
	})
	if err != nil {
		return err
	}
	var files []gitrepo.File
	var changedPaths []string
	for path, file := range indexed {
		files = append(files, gitrepo.File{Path: path, ID: file.ID})
		// "git commit --all" runs the hook before it replaces the index.
		if repo.GetWorktree().IsStatusChanged(file) {
			changedPaths = append(changedPaths, path)
		}
	}
	working, err := ReadWorkingFiles(ctx, repo, changedPaths, false)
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
func followUndoneMoves(repo *gitrepo.Repository, versions unseenVersions) error {
	keysByID := map[oid.ID][]worktree.Version{}
	for key, version := range versions {
		if !version.IsSeen && !repo.IsOnDisk(key.Path) {
			keysByID[key.ID] = append(keysByID[key.ID], key)
		}
	}
	if len(keysByID) == 0 {
		return nil
	}
	isPointerSized := matchPointerSizes(repo)
	indexed, err := repo.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool {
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
func addOverwrittenPlaceholders(ctx context.Context, repo *gitrepo.Repository, versions unseenVersions) error {
	tree, isPointerSized := repo.GetWorktree(), matchPointerSizes(repo)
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
	var candidates []gitrepo.File
	sizes := map[string]int64{}
	for _, file := range slices.AppendSeq(slices.Collect(maps.Values(indexed)), maps.Values(previous)) {
		candidates, sizes[file.Path] = append(candidates, gitrepo.File{Path: file.Path, Mode: object.ModeFile, ID: file.ID}), file.GetSize()
	}
	pointerFiles, err := lfsfiles.SelectPointerFiles(ctx, repo, candidates)
	if err != nil {
		return err
	}
	var placeholders []gitrepo.File
	for _, file := range pointerFiles {
		if size := sizes[file.Path]; size != int64(uint32(file.Pointer.Size)) && (!file.HasExtensions || size == file.BlobSize) {
			placeholders = append(placeholders, file.File)
		}
	}
	isUnedited, err := findUneditedFiles(ctx, repo, placeholders)
	if err != nil {
		return err
	}
	placeholders = slices.DeleteFunc(placeholders, func(file gitrepo.File) bool { return isUnedited[file.Path] })
	working, err := ReadWorkingFiles(ctx, repo, ListFilePaths(placeholders), false)
	for index, file := range working {
		// An absent placeholder has a zero EditID. It may have been moved without Git, and saved over at its new path.
		key := GetVersion(placeholders[index])
		if _, isKnown := versions[key]; file.ID != key.ID && (!file.IsAbsent() || !isKnown) {
			versions[key] = unseenVersion{EditID: file.ID}
		}
	}
	return err
}

// ConfirmReplacement records that the user has chosen to replace the committed versions of replaced, seen or not.
func ConfirmReplacement(repo *gitrepo.Repository, replaced Inventory) error {
	return updateUnseenVersions(repo, func(versions unseenVersions) error {
		for _, file := range replaced.Files {
			if !file.Committed.IsAbsent() {
				versions[GetVersion(file.Committed)] = unseenVersion{IsSeen: true}
			}
		}
		return nil
	})
}

// ListUnseenEdits returns the paths at which a change in changedPaths, or an unpushed commit of the user up to tip, replaces an
// unseen version. tip may be zero.
func ListUnseenEdits(ctx context.Context, repo *gitrepo.Repository, changedPaths []string, tip oid.ID) (paths []string, _ error) {
	if err := recordUnseenVersions(ctx, repo); err != nil {
		return nil, err
	}
	var versions unseenVersions
	if err := updateUnseenVersions(repo, func(stored unseenVersions) error { versions = stored; return nil }); err != nil {
		return nil, err
	}
	ownVersions := maps.Clone(versions)
	if err := addEditsOfOtherWorktrees(repo, versions); err != nil {
		return nil, err
	}
	if len(versions) == 0 && !IsSparse(repo) {
		return nil, nil
	}
	edits, err := listOwnEdits(ctx, repo, changedPaths, tip)
	if err != nil {
		return nil, err
	}
	paths = versions.listUnseenMoves(edits)
	edits = slices.DeleteFunc(edits, func(edit gitrepo.Difference) bool { return !edit.Old.Mode.IsRegular() || edit.New.Mode == 0 })
	resolvedPaths, err := listUnseenResolutions(ctx, repo, tip, versions)
	if err != nil {
		return nil, err
	}
	paths = append(paths, resolvedPaths...)
	omitted, err := findOmittedVersions(ctx, repo, edits)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(omitted, func(key worktree.Version, _ unseenVersion) bool { _, isKnown := ownVersions[key]; return isKnown })
	maps.Copy(versions, omitted)
	for _, edit := range edits {
		if versions.isUnseenBy(GetVersion(edit.Old), edit.New.ID) {
			paths = append(paths, edit.Old.Path)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(paths))),
		updateUnseenVersions(repo, func(stored unseenVersions) error { maps.Copy(stored, omitted); return nil })
}

// isUnseenBy reports whether the author of the content editID never had the version replaced. editID is zero if it is not staged.
func (v unseenVersions) isUnseenBy(replaced worktree.Version, editID oid.ID) bool {
	version, isKnown := v[replaced]
	return isKnown && (!version.IsSeen || version.hasEdit(editID))
}

// listUnseenMoves returns both paths of each move in changes whose file was saved over an unseen version, before or after the move.
func (v unseenVersions) listUnseenMoves(changes []gitrepo.Difference) (paths []string) {
	deletedPaths, createdPaths, createdFiles := map[oid.ID]string{}, map[oid.ID]string{}, map[string]gitrepo.File{}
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
func listPossibleDestinations(source string, createdFiles map[string]gitrepo.File, deletedPaths map[oid.ID]string) (paths []string) {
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
func listUnseenResolutions(ctx context.Context, repo *gitrepo.Repository, tip oid.ID, versions unseenVersions) (paths []string, _ error) {
	if tip.IsZero() || len(versions) == 0 {
		return nil, nil
	}
	merges, err := history.ListUnpushedMerges(ctx, repo, tip)
	for _, merge := range merges {
		commit, err := repo.ReadCommit(merge)
		if err != nil {
			return nil, err
		}
		for key, version := range versions {
			files, err := repo.LookUpVersions(key.Path, append([]oid.ID{merge}, commit.Parents...)...)
			if err != nil {
				return nil, err
			}
			isInParent := func(id oid.ID) bool {
				return slices.ContainsFunc(files[1:], func(file gitrepo.File) bool { return file.ID == id })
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
func listOwnEdits(ctx context.Context, repo *gitrepo.Repository, changedPaths []string, tip oid.ID) ([]gitrepo.Difference, error) {
	committed, err := repo.LookUpFiles(repo.Head, changedPaths)
	if err != nil {
		return nil, err
	}
	staged, err := lfsfiles.ListStagedFiles(ctx, repo, repo.GitDirectory)
	stagedByPath := IndexByPath(staged)
	var edits []gitrepo.Difference
	for _, file := range committed {
		changed := gitrepo.File{Path: file.Path}
		if repo.IsOnDisk(file.Path) {
			changed.Mode, changed.ID = object.ModeFile, stagedByPath[file.Path].ID
		}
		edits = append(edits, gitrepo.Difference{Old: file, New: changed})
	}
	if err != nil || tip.IsZero() {
		return edits, err
	}
	differences, err := ListOwnDifferences(ctx, repo, tip)
	return append(edits, slices.DeleteFunc(differences, func(edit gitrepo.Difference) bool { return edit.Old.ID == edit.New.ID })...), err
}

// IsSparse reports a sparse checkout.
func IsSparse(repo *gitrepo.Repository) bool { return repo.Config.Get("core.sparsecheckout") == "true" }

// findOmittedVersions returns the versions that edits replace and that the sparse checkout has omitted. Each of three signs
// alone has other causes, so it requires two: a path outside the cone, no file status in the index, and no content in the clone.
func findOmittedVersions(ctx context.Context, repo *gitrepo.Repository, edits []gitrepo.Difference) (unseenVersions, error) {
	if !IsSparse(repo) || len(edits) == 0 {
		return nil, nil
	}
	cone, err := pathspec.ReadCone(ctx, repo)
	if errors.Is(err, pathspec.ErrSparsePatterns) {
		cone = pathspec.Cone{""}
	} else if err != nil {
		return nil, err
	}
	replaced := make([]gitrepo.File, len(edits))
	for index, edit := range edits {
		replaced[index] = edit.Old
	}
	isReplaced := pathspec.MatchFiles(ListFilePaths(replaced))
	indexed, err := repo.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool { return file.HasFileStatus() && isReplaced(file.Path) })
	if err != nil {
		return nil, err
	}
	local, pointers, err := selectLocalBlobs(ctx, repo, replaced)
	hasContent, omitted := map[oid.ID]bool{}, unseenVersions{}
	for _, file := range local {
		pointer, isPointer := pointers[file.ID]
		hasContent[file.ID] = !isPointer || lfsfiles.GetLFSStore(repo).HasObject(pointer)
	}
	for _, edit := range edits {
		isOutside, lacksStatus, lacksContent := !cone.HasFile(edit.Old.Path), indexed[edit.Old.Path].Path == "", !hasContent[edit.Old.ID]
		if repo.IsOnDisk(edit.Old.Path) && ((isOutside && lacksStatus) || (lacksContent && (isOutside || lacksStatus))) {
			omitted[GetVersion(edit.Old)] = unseenVersion{EditID: edit.New.ID}
		}
	}
	return omitted, err
}

// recordSavesOutsideCone notes the saves over omitted versions while they are on disk. A pull, a stash or a wider cone removes that evidence.
func recordSavesOutsideCone(ctx context.Context, repo *gitrepo.Repository) error {
	if !IsSparse(repo) || repo.Head.IsZero() {
		return nil
	}
	cone, err := pathspec.ReadCone(ctx, repo)
	if errors.Is(err, pathspec.ErrSparsePatterns) {
		return nil
	}
	if err != nil {
		return err
	}
	indexed, err := repo.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool { return !cone.HasFile(file.Path) })
	if err != nil || len(indexed) == 0 {
		return err
	}
	committed, err := repo.LookUpFiles(repo.Head, slices.Collect(maps.Keys(indexed)))
	if err != nil {
		return err
	}
	return updateUnseenVersions(repo, func(versions unseenVersions) error {
		committed = slices.DeleteFunc(committed, func(file gitrepo.File) bool {
			_, isKnown := versions[GetVersion(file)]
			entry, isIndexed := indexed[file.Path]
			return isKnown || !isIndexed || !file.Mode.IsRegular() || (entry.ID == file.ID && !repo.GetWorktree().IsStatusChanged(entry))
		})
		working, err := ReadWorkingFiles(ctx, repo, ListFilePaths(committed), false)
		if err != nil {
			return err
		}
		var edits []gitrepo.Difference
		for index, file := range working {
			if !file.IsAbsent() && file.ID != committed[index].ID {
				edits = append(edits, gitrepo.Difference{Old: committed[index], New: file})
			}
		}
		omitted, err := findOmittedVersions(ctx, repo, edits)
		maps.Copy(versions, omitted)
		return err
	})
}
