package snapshot

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// The sizes of an LFS pointer without extensions are in this range.
const minPointerSize, maxPointerSize = 126, 144

// RecordIndex notes the edits of unmaterialized versions, and then takes the snapshot that shows what a later staged edit replaces.
// It follows each write of the index, and so also settles the recent mode changes.
func RecordIndex(ctx context.Context, repo *gitrepo.Repository) error {
	settleError := settleModeChanges(ctx, repo)
	if _, err := recordUnmaterializedVersions(ctx, repo); err != nil {
		return errors.Join(settleError, err)
	}
	return errors.Join(settleError, repo.GetWorktree().SnapshotIndex())
}

// recordUnmaterializedVersions updates this worktree's record from one read of the index, and returns it.
func recordUnmaterializedVersions(ctx context.Context, repo *gitrepo.Repository) (recorded unmaterializedVersions, _ error) {
	err := updateUnmaterializedVersions(repo, func(versions unmaterializedVersions) error {
		index, err := ReadIndex(repo)
		if err != nil {
			return err
		}
		states, hasContent, err := readPathStates(ctx, repo, index, versions)
		if err != nil {
			return err
		}
		versions.advance(states, hasContent)
		for _, add := range []func(context.Context, *gitrepo.Repository, *gitindex.Index, unmaterializedVersions) error{
			addConflictingVersions, addOverwrittenPlaceholders, addSavesOutsideCone,
		} {
			if err := add(ctx, repo, index, versions); err != nil {
				return err
			}
		}
		recorded = versions
		return nil
	})
	return recorded, err
}

// pathState is what the index and the disk have at the path of a recorded version.
type pathState struct {
	// stagedID is zero unless the index has a checked-out file.
	stagedID oid.ID
	// isSaved reports that this file has other stat data than Git recorded. savedID is then its blob.
	isSaved bool
	savedID oid.ID

	isOnDisk, isPlaceholder bool
}

// advance notes which of v Git has checked out since, and the contents that were saved over the others.
// hasContent has the blobs whose content is checked out at any path.
func (v unmaterializedVersions) advance(states map[string]pathState, hasContent map[oid.ID]bool) {
	for key, version := range v {
		switch state := states[key.Path]; {
		case state.stagedID != key.ID:
		case state.isSaved:
			if state.savedID != key.ID && (!version.IsSeen || version.hasEdit(state.savedID)) {
				v[key] = unmaterializedVersion{EditID: state.savedID, LaterIDs: version.LaterIDs}
			}
		case version.EditID.IsZero():
			delete(v, key)
		case state.isOnDisk:
			version.IsSeen = !state.isPlaceholder
			v[key] = version
		}
	}
	hasUnmaterializedEntry := map[string]bool{}
	for key, version := range v {
		hasUnmaterializedEntry[key.Path] = hasUnmaterializedEntry[key.Path] || !version.IsSeen && states[key.Path].stagedID == key.ID
	}
	for key, version := range v {
		state := states[key.Path]
		// "git commit --all" runs the hook before it replaces the index, so savedID counts too.
		for _, id := range []oid.ID{state.stagedID, state.savedID} {
			if !version.IsSeen && !hasUnmaterializedEntry[key.Path] && !id.IsZero() && id != key.ID && !version.hasEdit(id) {
				version.LaterIDs += id.String() + " "
			}
		}
		// The user has undone a move.
		version.IsSeen = version.IsSeen || !state.isOnDisk && hasContent[key.ID]
		v[key] = version
	}
}

// readPathStates returns the arguments of versions.advance.
func readPathStates(
	ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, versions unmaterializedVersions,
) (states map[string]pathState, hasContent map[oid.ID]bool, _ error) {
	states, hasContent = map[string]pathState{}, map[oid.ID]bool{}
	var savedPaths []string
	for key, version := range versions {
		state, entry := states[key.Path], index.Find(key.Path)
		if state.isOnDisk = repo.IsOnDisk(key.Path); !state.isOnDisk {
			hasContent[key.ID] = false
		}
		if IsCheckedOut(&entry) && (entry.ID == key.ID || !version.IsSeen) && state.stagedID.IsZero() {
			state.stagedID, state.isPlaceholder = entry.ID, IsPlaceholder(repo, GetFile(entry))
			if info, err := repo.GetWorktree().Lstat(key.Path); isSavedSince(&entry, info, err) {
				savedPaths = append(savedPaths, key.Path)
			}
		}
		states[key.Path] = state
	}
	isPointerSized := matchPointerSizes(repo)
	for position := 0; len(hasContent) > 0 && position < len(index.Entries); position++ {
		entry := &index.Entries[position]
		if _, isNeeded := hasContent[entry.ID]; isNeeded && IsCheckedOut(entry) && entry.Stat.Size > 0 && !isPointerSized(entry) {
			hasContent[entry.ID] = true
		}
	}
	saved, err := ReadWorkingFiles(ctx, repo, savedPaths, false)
	for _, file := range saved {
		state := states[file.Path]
		state.isSaved, state.savedID = true, file.ID
		states[file.Path] = state
	}
	return states, hasContent, err
}

// IsCheckedOut reports whether entry is a regular file in the working tree, without a conflict.
func IsCheckedOut(entry *gitindex.Entry) bool {
	return entry.Mode.IsRegular() && entry.Stage == 0 && !entry.SkipWorktree
}

// isSavedSince reports whether the result of Lstat shows a file with another size or mtime than entry has, or is a failure.
func isSavedSince(entry *gitindex.Entry, info fs.FileInfo, statError error) bool {
	if statError != nil {
		return worktree.MayExist(statError)
	}
	stat := gitindex.NewStat(info)
	return stat.Size != entry.Stat.Size || !entry.Stat.Modified.Matches(stat.Modified)
}

// listSavedEntries returns the entries of index that isSelected accepts, and whose files were saved since Git recorded them.
func listSavedEntries(repo *gitrepo.Repository, index *gitindex.Index, isSelected func(*gitindex.Entry) bool) (saved []gitindex.Entry) {
	var mutex sync.Mutex
	repo.GetWorktree().LstatEntries(index.Entries, isSelected, func(entry *gitindex.Entry, info fs.FileInfo, err error) {
		if isSavedSince(entry, info, err) {
			mutex.Lock()
			defer mutex.Unlock()
			saved = append(saved, *entry)
		}
	})
	return saved
}

// matchPointerSizes returns a test for the checked-out entries whose recorded size is that of a pointer, in a clone with these LFS extensions.
func matchPointerSizes(repo *gitrepo.Repository) func(*gitindex.Entry) bool {
	maxSize := uint32(maxPointerSize)
	if lfsstore.HasExtensions(repo.Config) {
		maxSize = lfspointer.MaxSize
	}
	return func(entry *gitindex.Entry) bool {
		return entry.Stat.Size >= minPointerSize && entry.Stat.Size <= maxSize && IsCheckedOut(entry)
	}
}

// addConflictingVersions adds the incoming version of each unmergeable conflict whose working file has an edit
// from before the merge. "git add" would make that edit the resolution.
func addConflictingVersions(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, versions unmaterializedVersions) error {
	// Git runs the hook before it writes MERGE_HEAD, and names the merged commit in a variable.
	mergeHead, statError := os.Stat(filepath.Join(repo.GitDirectory, "MERGE_HEAD"))
	isInMergeCommand := slices.ContainsFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "GITHEAD_") })
	if statError != nil && !isInMergeCommand {
		return gitrepo.IgnoreAbsence(statError)
	}
	unmerged := findConflicts(index)
	paths := slices.DeleteFunc(index.ListUnmergedPaths(), func(path string) bool {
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
			versions[GetVersion(conflict.Theirs)] = unmaterializedVersion{EditID: file.ID, IsSeen: true}
		}
	}
	return err
}

// addOverwrittenPlaceholders adds the changed files for which Git last recorded the size of their pointer.
func addOverwrittenPlaceholders(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, versions unmaterializedVersions) error {
	isPointerSized := matchPointerSizes(repo)
	previous, err := repo.GetWorktree().ReadIndexSnapshot(repo.Index)
	if err != nil {
		return err
	}
	candidates := listSavedEntries(repo, index, isPointerSized)
	for position := range previous.Entries {
		if entry := &previous.Entries[position]; isPointerSized(entry) {
			current := index.Find(entry.Path)
			if _, isKnown := versions[GetVersion(GetFile(*entry))]; !isKnown && !isPointerSized(&current) {
				candidates = append(candidates, *entry)
			}
		}
	}
	var placeholders []trees.File
	for _, entry := range candidates {
		content := ReadLocalPointer(repo, entry.ID)
		if pointer, isPointer := lfspointer.Parse(content); isPointer && pointer.Size > 0 && entry.Stat.Size != uint32(pointer.Size) &&
			(!lfspointer.HasExtensions(content) || int(entry.Stat.Size) == len(content)) {
			placeholders = append(placeholders, GetFile(entry))
		}
	}
	working, err := ExamineFiles(ctx, repo, ListFilePaths(placeholders), false)
	for position, file := range working {
		// An absent placeholder has a zero EditID. It may have been moved without Git, and saved over at its new path.
		key := GetVersion(placeholders[position])
		if _, isKnown := versions[key]; !file.hasContentOf(repo, key.ID) && (!file.IsAbsent() || !isKnown) {
			versions[key] = unmaterializedVersion{EditID: file.ID}
		}
	}
	return err
}

// addSavesOutsideCone adds the saves over omitted versions while they are on disk. A pull, a stash or a wider cone removes that evidence.
func addSavesOutsideCone(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, versions unmaterializedVersions) error {
	if !IsSparse(repo) {
		return nil
	}
	cone, err := pathspec.ReadConeOrAll(repo)
	if err != nil {
		return err
	}
	var replaced []trees.File
	for _, entry := range append(cone.ListEntriesOutside(index), listRevealedEntries(repo, index, cone)...) {
		if !IsCheckedOut(&entry) {
			continue
		}
		committed, err := repo.Trees.LookUpFile(repo.Head, entry.Path)
		if err != nil {
			return err
		}
		info, err := repo.GetWorktree().Lstat(entry.Path)
		_, isKnown := versions[GetVersion(committed)]
		if !isKnown && committed.Path == entry.Path && committed.Mode.IsRegular() && (entry.ID != committed.ID || isSavedSince(&entry, info, err)) {
			replaced = append(replaced, committed)
		}
	}
	working, err := ReadWorkingFiles(ctx, repo, ListFilePaths(replaced), false)
	for position, file := range working {
		if !file.IsAbsent() && file.ID != replaced[position].ID && isOmittedVersion(repo, index, cone, replaced[position]) {
			versions[GetVersion(replaced[position])] = unmaterializedVersion{EditID: file.ID}
		}
	}
	return err
}

// listRevealedEntries returns the entries inside cone that the previous index omitted, and that Git has not checked out since.
// A sparse checkout with patterns has the cone of a full one, and a cone may have become wider after a save.
func listRevealedEntries(repo *gitrepo.Repository, index *gitindex.Index, cone pathspec.Cone) (revealed []gitindex.Entry) {
	var unrecorded []gitindex.Entry
	for position := range index.Entries {
		if entry := &index.Entries[position]; IsCheckedOut(entry) && entry.Stat.Modified.Seconds == 0 && cone.HasFile(entry.Path) {
			unrecorded = append(unrecorded, *entry)
		}
	}
	if len(unrecorded) == 0 {
		return nil
	}
	previous := readPreviousIndex(repo)
	for _, entry := range unrecorded {
		if findEntry(repo, previous, entry.Path).SkipWorktree {
			revealed = append(revealed, entry)
		}
	}
	return revealed
}

// readPreviousIndex returns the index of the last RecordIndex, which is empty if it cannot be read.
func readPreviousIndex(repo *gitrepo.Repository) *gitindex.Index {
	previous, err := repo.GetWorktree().ReadIndexSnapshot(repo.Index)
	if err != nil {
		return &gitindex.Index{}
	}
	return previous
}

func findEntry(repo *gitrepo.Repository, index *gitindex.Index, path string) gitindex.Entry {
	entry, _ := index.LookUp(path, repo.Objects.ReadTree) // A failure gives no entry.
	return entry
}

// isOmittedVersion reports whether the file on disk was saved over version, which the sparse checkout had omitted. Each of three
// signs alone has other causes, so it requires two: a path outside the cone, no stat data in the index, and no content in the clone.
// A path that the previous index omitted counts as outside.
func isOmittedVersion(repo *gitrepo.Repository, index *gitindex.Index, cone pathspec.Cone, version trees.File) bool {
	if !IsSparse(repo) || !repo.IsOnDisk(version.Path) {
		return false
	}
	entry := index.Find(version.Path)
	previous := findEntry(repo, readPreviousIndex(repo), version.Path)
	isOutside, lacksStat := !cone.HasFile(version.Path), !IsCheckedOut(&entry) || entry.Stat.Modified.Seconds == 0
	if lacksStat && (isOutside || previous.SkipWorktree) {
		return true
	}
	// The hook has seen each index, so it has recorded a save that preceded a wider cone. A prune and a reset give the other two signs.
	if !isOutside && previous.Mode != 0 && !previous.SkipWorktree && hasIndexHook(repo) {
		return false
	}
	lacksContent := !repo.Objects.Has(version.ID) || lacksLFSObject(repo, version.ID) || isOmittedSmallBlob(repo, version, previous)
	return lacksContent && (isOutside || lacksStat)
}

// isOmittedSmallBlob reports a version that previous, its entry in the previous index, omitted, and whose blob a blobless clone may have
// only because a fetch brought it along with the LFS pointers.
func isOmittedSmallBlob(repo *gitrepo.Repository, version trees.File, previous gitindex.Entry) bool {
	content := ReadLocalPointer(repo, version.ID)
	if _, isPointer := lfspointer.Parse(content); isPointer || content == nil || len(content) >= gitproto.SmallBlobLimit || !gittransfer.IsBlobless(repo) {
		return false
	}
	return previous.SkipWorktree && previous.ID == version.ID
}

// lacksLFSObject reports whether the clone has blob, which is a pointer, and not its object.
func lacksLFSObject(repo *gitrepo.Repository, blob oid.ID) bool {
	pointer, isPointer := lfspointer.Parse(ReadLocalPointer(repo, blob))
	return isPointer && pointer.Size > 0 && !lfsfiles.GetLFSStore(repo).HasObject(pointer)
}
