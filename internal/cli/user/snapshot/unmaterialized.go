package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// A version is unmaterialized if its content was never on disk: the file was a placeholder, was outside the sparse checkout,
// or had an uncommitted edit that Git left in place when a merge conflicted there.
// The index shows that only until the file is staged or stashed, so a save over such a version is recorded.

const (
	// unmaterializedName is a file in the Git directory with the gob encoding of unmaterializedVersions.
	unmaterializedName = "causal-unseen.1"
	// unmaterializedCopiesName is a directory in the common directory with a copy of that file for each linked worktree.
	// "git worktree remove" deletes the original, although the commits of that worktree remain.
	unmaterializedCopiesName = "causal-unseen-copies.1"
)

// unmaterializedVersion is what is known of a version that the user has saved over.
type unmaterializedVersion struct {
	// EditID is the newest known content of the edit that replaced it.
	EditID oid.ID
	// IsSeen reports that its content was on disk after that edit, so that only EditID and LaterIDs lack it.
	IsSeen bool
	// LaterIDs has the other contents of the path before IsSeen, such as a second save after a commit.
	// It is a string of hexadecimal ids, each followed by a space, so that the struct is comparable.
	LaterIDs string
}

// hasEdit reports whether id is a recorded content that lacks the version.
func (v unmaterializedVersion) hasEdit(id oid.ID) bool {
	return !id.IsZero() && (v.EditID == id || strings.Contains(v.LaterIDs, id.String()))
}

type unmaterializedVersions map[worktree.Version]unmaterializedVersion

// GetVersion returns the key of file in the record of unmaterialized versions.
func GetVersion(file trees.File) worktree.Version {
	return worktree.Version{Path: file.Path, ID: file.ID}
}

func readUnmaterializedVersions(path string) (unmaterializedVersions, error) {
	stored := unmaterializedVersions{}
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

// getUnmaterializedCopyPath returns "" in the main worktree. The name has the worktree's creation time, since Git reuses the names of removed ones.
func getUnmaterializedCopyPath(repo *gitrepo.Repository) string {
	info, err := os.Stat(filepath.Join(repo.GitDirectory, "commondir"))
	if err != nil {
		return ""
	}
	name := fmt.Sprint(filepath.Base(repo.GitDirectory), "-", info.ModTime().UnixNano(), ".gob")
	return filepath.Join(FindCommonDirectory(repo.GitDirectory), unmaterializedCopiesName, name)
}

// listUnmaterializedRecords returns the paths of the existing records of all worktrees, even removed ones, in the clone of gitDirectory.
func listUnmaterializedRecords(gitDirectory string) []string {
	commonDirectory := FindCommonDirectory(gitDirectory)
	paths := []string{filepath.Join(commonDirectory, unmaterializedName)}
	linked, _ := os.ReadDir(filepath.Join(commonDirectory, "worktrees")) // It is absent without linked worktrees.
	for _, entry := range linked {
		paths = append(paths, filepath.Join(commonDirectory, "worktrees", entry.Name(), unmaterializedName))
	}
	copies, _ := os.ReadDir(filepath.Join(commonDirectory, unmaterializedCopiesName)) // It is absent until a linked worktree has a record.
	for _, entry := range copies {
		if filepath.Ext(entry.Name()) == ".gob" { // Any other is a temporary file.
			paths = append(paths, filepath.Join(commonDirectory, unmaterializedCopiesName, entry.Name()))
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { _, err := os.Stat(path); return !worktree.MayExist(err) })
}

// addEditsOfOtherWorktrees adds the contents that other worktrees have recorded, since their commits may be checked out here.
func addEditsOfOtherWorktrees(repo *gitrepo.Repository, versions unmaterializedVersions) error {
	for _, path := range listUnmaterializedRecords(repo.GitDirectory) {
		if path == filepath.Join(repo.GitDirectory, unmaterializedName) || path == getUnmaterializedCopyPath(repo) {
			continue
		}
		others, err := readUnmaterializedVersions(path)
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

// updateUnmaterializedVersions runs change under a lock, and stores its changes.
func updateUnmaterializedVersions(repo *gitrepo.Repository, change func(unmaterializedVersions) error) error {
	path := filepath.Join(repo.GitDirectory, unmaterializedName)
	fileLock := atomicfile.NewLock(path + ".lock")
	if err := fileLock.Lock(); err != nil {
		return err
	}
	defer fileLock.Close()
	stored, err := readUnmaterializedVersions(path)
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
	if copyPath := getUnmaterializedCopyPath(repo); copyPath != "" {
		if err := cmp.Or(atomicfile.CreateDirectory(filepath.Dir(copyPath)), atomicfile.WriteFile(copyPath, encoded.Bytes(), 0o666)); err != nil {
			return err
		}
	}
	return atomicfile.WriteFile(path, encoded.Bytes(), 0o666)
}

// HasUnmaterializedVersions reports whether a worktree in the clone of gitDirectory has recorded an unmaterialized version. It starts no process.
func HasUnmaterializedVersions(gitDirectory string) bool {
	return len(listUnmaterializedRecords(gitDirectory)) > 0
}

// ConfirmReplacement records that the user has chosen to replace the committed versions of replaced, seen or not.
func ConfirmReplacement(repo *gitrepo.Repository, replaced Inventory) error {
	return updateUnmaterializedVersions(repo, func(versions unmaterializedVersions) error {
		for _, file := range replaced.Files {
			if !file.Committed.IsAbsent() {
				versions[GetVersion(file.Committed)] = unmaterializedVersion{IsSeen: true}
			}
		}
		return nil
	})
}

// ListUnmaterializedEdits returns the paths at which a change in changedPaths, or an unpushed commit of the user up to tip, replaces an
// unmaterialized version. tip may be zero.
func ListUnmaterializedEdits(ctx context.Context, repo *gitrepo.Repository, changedPaths []string, tip oid.ID) (paths []string, _ error) {
	versions, err := recordUnmaterializedVersions(ctx, repo)
	if err != nil {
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
	paths = versions.listUnmaterializedMoves(edits)
	edits = slices.DeleteFunc(edits, func(edit trees.Difference) bool { return !edit.Old.Mode.IsRegular() || edit.New.Mode == 0 })
	resolvedPaths, err := listUnmaterializedResolutions(ctx, repo, tip, versions)
	if err != nil {
		return nil, err
	}
	paths = append(paths, resolvedPaths...)
	index, indexError := ReadIndex(repo)
	cone, err := pathspec.ReadConeOrAll(repo)
	if err := cmp.Or(indexError, err); err != nil {
		return nil, err
	}
	omitted := unmaterializedVersions{}
	for _, edit := range edits {
		key := GetVersion(edit.Old)
		if _, isKnown := ownVersions[key]; !isKnown && isOmittedVersion(repo, index, cone, edit.Old) {
			omitted[key] = unmaterializedVersion{EditID: edit.New.ID}
			versions[key] = omitted[key]
		}
		if versions.isUnmaterializedBy(key, edit.New.ID) {
			paths = append(paths, edit.Old.Path)
		}
	}
	return sliceutil.ListDistinct(paths),
		updateUnmaterializedVersions(repo, func(stored unmaterializedVersions) error { maps.Copy(stored, omitted); return nil })
}

// isUnmaterializedBy reports whether the author of the content editID never had the version replaced. editID is zero if it is not staged.
func (v unmaterializedVersions) isUnmaterializedBy(replaced worktree.Version, editID oid.ID) bool {
	version, isKnown := v[replaced]
	return isKnown && (!version.IsSeen || version.hasEdit(editID))
}

// listUnmaterializedMoves returns both paths of each move in changes whose file was saved over an unmaterialized version, before or after the move.
func (v unmaterializedVersions) listUnmaterializedMoves(changes []trees.Difference) (paths []string) {
	deletedPaths, createdPaths, createdFiles := map[oid.ID]string{}, map[oid.ID]string{}, map[string]trees.File{}
	for _, change := range changes {
		if change.New.Mode == 0 {
			deletedPaths[change.Old.ID] = change.Old.Path
		} else if change.Old.IsAbsent() {
			createdPaths[change.New.ID], createdFiles[change.New.Path] = change.New.Path, change.New
		}
	}
	for key, version := range v {
		source := deletedPaths[key.ID]
		if created, isCreated := createdFiles[key.Path]; source != "" && isCreated && v.isUnmaterializedBy(key, created.ID) {
			paths = append(paths, source, created.Path)
		} else if source == key.Path && !version.EditID.IsZero() && createdPaths[version.EditID] != "" {
			paths = append(paths, source, createdPaths[version.EditID])
		} else if source == key.Path && version == (unmaterializedVersion{}) && createdPaths[key.ID] == "" {
			paths = append(paths, listPossibleDestinations(source, createdFiles, deletedPaths)...)
		}
	}
	return paths
}

// listPossibleDestinations returns source, the path of a deleted placeholder, and the staged new files of its type that
// are no other file's move, or nothing if there are none. No record says which of them, if any, was saved over the placeholder.
func listPossibleDestinations(source string, createdFiles map[string]trees.File, deletedPaths map[oid.ID]string) (paths []string) {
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

// listUnmaterializedResolutions returns the paths at which an unpushed merge up to tip replaces one of versions with its recorded edit.
func listUnmaterializedResolutions(ctx context.Context, repo *gitrepo.Repository, tip oid.ID, versions unmaterializedVersions) (paths []string, _ error) {
	if tip.IsZero() || len(versions) == 0 {
		return nil, nil
	}
	merges, err := history.ListUnpushedMerges(ctx, repo, tip)
	for _, merge := range merges {
		commit, err := repo.Objects.ReadCommit(merge)
		if err != nil {
			return nil, err
		}
		for key, version := range versions {
			files, err := repo.Trees.LookUpVersions(key.Path, append([]oid.ID{merge}, commit.Parents...)...)
			if err != nil {
				return nil, err
			}
			isInParent := func(id oid.ID) bool {
				return slices.ContainsFunc(files[1:], func(file trees.File) bool { return file.ID == id })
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
func listOwnEdits(ctx context.Context, repo *gitrepo.Repository, changedPaths []string, tip oid.ID) ([]trees.Difference, error) {
	committed, err := repo.Trees.LookUpFiles(repo.Head, changedPaths)
	if err != nil {
		return nil, err
	}
	staged, err := lfsfiles.ListStagedFiles(ctx, repo, repo.GitDirectory)
	stagedByPath := IndexByPath(staged)
	var edits []trees.Difference
	for _, file := range committed {
		changed := trees.File{Path: file.Path}
		if repo.IsOnDisk(file.Path) {
			changed.Mode, changed.ID = object.ModeFile, stagedByPath[file.Path].ID
		}
		edits = append(edits, trees.Difference{Old: file, New: changed})
	}
	if err != nil || tip.IsZero() {
		return edits, err
	}
	differences, err := ListOwnDifferences(ctx, repo, tip)
	return append(edits, slices.DeleteFunc(differences, func(edit trees.Difference) bool { return edit.Old.ID == edit.New.ID })...), err
}

// IsSparse reports a sparse checkout.
func IsSparse(repo *gitrepo.Repository) bool { return repo.Config.IsTrue("core.sparsecheckout") }
