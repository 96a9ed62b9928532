package snapshot

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

const (
	// maxPathspecCount is the number of paths per command line, whose length is limited.
	maxPathspecCount = 100
	// A scan records the files that it has found unchanged once reading them again would cost about as much as writing
	// the index. Each counts with its size and fileOpenCost.
	refreshCost, fileOpenCost = 8 << 20, 64 << 10
)

// Change is an uncommitted change of a path. A file that is untracked after a staged delete has two.
type Change struct {
	Path     string
	IsStaged bool
	// IsUnstaged reports a file that differs from the index.
	IsUnstaged bool
	// IsMissing reports a tracked file that is not on disk, with nothing staged.
	IsMissing bool
	// IsUnstagedDelete reports a file that the index has and the disk lacks, also if it has a staged change.
	IsUnstagedDelete bool
	// IsFlagged reports an edit that Git ignores, because of the bit assume-unchanged or skip-worktree,
	// or a file or link in place of a submodule. Such a change is protected, and submitted only on request.
	IsFlagged bool
	// Info is from the scan. It is nil unless the path is a tracked file with an unstaged edit.
	Info fs.FileInfo

	isUnmerged bool
}

// IsUnmerged reports a conflict that is not marked as resolved.
func (c Change) IsUnmerged() bool { return c.isUnmerged }

// ListChangedPaths returns the paths of those of changes that isSelected accepts.
func ListChangedPaths(changes []Change, isSelected func(Change) bool) (paths []string) {
	for _, change := range changes {
		if isSelected(change) {
			paths = append(paths, change.Path)
		}
	}
	return paths
}

// ReadChangeStates returns the metadata of changes as of their scan, or as of now for an untracked file.
func ReadChangeStates(repo *gitrepo.Repository, changes []Change) FileStates {
	states := FileStates{}
	for _, change := range changes {
		if change.Info != nil {
			states[change.Path] = change.Info
		} else if change.IsUnstaged {
			AddFileStates(repo, states, change.Path)
		}
	}
	return states
}

// ListChanges returns the uncommitted changes, and then the untracked files. It omits submodules, and the files
// that only Git takes for modified. It fails if it cannot examine a tracked file.
func ListChanges(ctx context.Context, repo *gitrepo.Repository) ([]Change, error) {
	var untracked []Change
	var listing errgroup.Group
	listing.Go(func() (err error) { untracked, err = listAllUntrackedFiles(ctx, repo); return err })
	changes, err := ListTrackedChanges(ctx, repo, nil)
	err = cmp.Or(listing.Wait(), err)
	return append(changes, untracked...), err
}

// ListChangesAt is ListChanges for only the files at or below paths, in any spelling. Its cost does not depend on the other files.
func ListChangesAt(ctx context.Context, repo *gitrepo.Repository, paths []string) ([]Change, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	if slices.Contains(paths, "") {
		return ListChanges(ctx, repo)
	}
	paths = repo.GetWorktree().ListSpellings(paths)
	changes, err := ListTrackedChanges(ctx, repo, paths)
	if err != nil {
		return nil, err
	}
	index, err := ReadIndex(repo)
	if err != nil {
		return nil, err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		info, err := repo.GetWorktree().Lstat(path)
		return !worktree.MayExist(err) || err == nil && !info.IsDir() && index.Find(path).Mode != 0
	})
	if len(paths) == 0 {
		return changes, nil
	}
	untracked, err := listUntrackedFiles(ctx, repo, paths)
	return append(changes, untracked...), err
}

// matchPathsBelow accepts the paths at or below one of roots, in any spelling, or all if roots is nil.
func matchPathsBelow(roots []string) func(path string) bool {
	isRoot := map[string]bool{}
	for _, root := range roots {
		isRoot[string(filekey.FromPath(root))] = true
	}
	return func(filePath string) bool {
		key := string(filekey.FromPath(strings.TrimSuffix(filePath, "/")))
		// A leading backslash gives a key that starts with "/".
		for roots != nil && key != "" && !isRoot[key] {
			key = gitrepo.GetParent(key)
		}
		return key != ""
	}
}

// listAllUntrackedFiles asks Git only about the paths that the index lacks, because Git reads one directory at a time.
func listAllUntrackedFiles(ctx context.Context, repo *gitrepo.Repository) ([]Change, error) {
	index, err := repo.Index.Read()
	if err != nil {
		return nil, err
	}
	paths := repo.GetWorktree().ListUnindexedPaths(index, maxPathspecCount)
	if len(paths) == 0 {
		return nil, nil
	}
	if slices.Contains(paths, ".") {
		paths = nil
	}
	return listUntrackedFiles(ctx, repo, paths)
}

// listUntrackedFiles leaves the ignore rules to Git, which lists a nested repository as a directory. paths is nil for the whole tree.
func listUntrackedFiles(ctx context.Context, repo *gitrepo.Repository, paths []string) (changes []Change, _ error) {
	// A killed update of an earlier release can have left its temporary file.
	arguments := []string{"--literal-pathspecs", "ls-files", "--others", "--exclude-standard", "--exclude=." + WriteDirectoryName, "--sparse", "-z", "--"}
	if len(paths) <= maxPathspecCount {
		arguments = append(arguments, paths...)
	}
	output, err := repo.Git.WithSetting("core.fsmonitor", "false").Read(ctx, arguments...)
	isSelected := matchPathsBelow(paths)
	for _, path := range gitcli.SplitFields(output) {
		if isSelected(path) {
			changes = append(changes, Change{Path: path, IsUnstaged: true})
		}
	}
	return changes, err
}

// ListTrackedChanges returns the changes of the files at or below paths that HEAD or the index has. paths is nil for the whole tree.
// It starts a process only for a changed file that needs one of Git's filters.
func ListTrackedChanges(ctx context.Context, repo *gitrepo.Repository, paths []string) ([]Change, error) {
	index, err := ReadIndex(repo)
	if err != nil {
		return nil, err
	}
	staged, err := DiffIndex(repo, index)
	if err != nil {
		return nil, err
	}
	entries, changes, isSelected := index.Entries, map[string]Change{}, matchPathsBelow(paths)
	if paths != nil {
		entries = nil
		for _, path := range slices.Concat(paths, lfsfiles.ListAttributesPaths(paths)) {
			entries = append(append(entries, index.FindStages(path)...), index.ListBelow(path)...)
		}
	}
	for _, difference := range staged {
		old, entry := difference.Committed, difference.Staged
		isSubmodule := !old.Mode.IsBlob() && !entry.Mode.IsBlob() && (entry.Mode == 0 || !repo.IsOnDisk(entry.Path))
		if entry.Stage != 0 || !isSubmodule && (!entry.IntentToAdd || old.Mode != 0) {
			changes[entry.Path] = Change{Path: entry.Path, IsStaged: true, IsUnstaged: entry.Stage != 0, isUnmerged: entry.Stage != 0}
		}
	}
	files, err := compareEntries(ctx, repo, index, entries, func(*gitindex.Entry) bool { return true }, false)
	if err != nil {
		return nil, err
	}
	var unedited []WorkingFile
	addChange := func(file WorkingFile) {
		change := changes[file.Path]
		change.Path, change.IsUnstaged, change.IsMissing = file.Path, true, file.IsAbsent() && !change.IsStaged
		change.IsUnstagedDelete, change.Info = file.IsAbsent(), file.Info
		change.IsFlagged = file.staged.AssumeUnchanged || file.staged.SkipWorktree || file.staged.Mode == object.ModeGitlink
		changes[file.Path] = change
	}
	for _, file := range files {
		if file.isEdited(repo) {
			addChange(file)
		} else {
			unedited = append(unedited, file)
		}
	}
	// The user may have changed an attributes file in order to convert the files below it.
	isChangedAttributes := pathspec.MatchFiles(ListChangedPaths(slices.Collect(maps.Values(changes)),
		func(change Change) bool { return path.Base(change.Path) == gitattr.FileName }))
	for _, file := range unedited {
		if file.ID != file.staged.ID && slices.ContainsFunc(lfsfiles.ListAttributesPaths([]string{file.Path}), func(path string) bool {
			return isChangedAttributes(path) || index.Find(path).Mode == 0 && repo.IsOnDisk(path)
		}) {
			addChange(file)
		}
	}
	if paths == nil {
		revealHiddenEdits(ctx, repo, index, files)
		refreshIndex(ctx, repo, unedited)
	}
	maps.DeleteFunc(changes, func(path string, _ Change) bool { return !isSelected(path) })
	return slices.SortedFunc(maps.Values(changes), func(left, right Change) int { return strings.Compare(left.Path, right.Path) }), nil
}

// compareEntries returns the working file of each of entries that isSelected accepts, unless its stat data proves that it is unchanged.
// It does not read a file that certainly differs, whose ID is zero. With onlyMatching, it returns only files whose stat data is the recorded.
func compareEntries(
	ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, entries []gitindex.Entry, isSelected func(*gitindex.Entry) bool, onlyMatching bool,
) (files []WorkingFile, _ error) {
	hasher, err := newFileHasher(repo, index, false)
	var mutex sync.Mutex
	var undecidedPaths []string
	hasFile := func(entry *gitindex.Entry) bool {
		return entry.Stage == 0 && entry.Mode != object.ModeTree && isSelected(entry)
	}
	repo.GetWorktree().LstatEntries(entries, hasFile, func(entry *gitindex.Entry, info fs.FileInfo, statError error) {
		file, isMatching := WorkingFile{Info: info, staged: *entry}, false
		if file.Path = entry.Path; statError == nil {
			file.Mode = hasher.getMode(info, entry.Mode)
			// Size 0 can be the mark of a racy entry.
			isMatching = file.Mode == entry.Mode && entry.Stat.Matches(gitindex.NewStat(info)) && (entry.Stat.Size != 0 || entry.ID == object.EmptyBlobID)
		}
		needsNoFile := entry.SkipWorktree || entry.AssumeUnchanged || entry.Mode == object.ModeGitlink
		isOmitted := file.IsAbsent() && needsNoFile && (statError == nil || !worktree.MayExist(statError))
		if isOmitted || isMatching && !index.IsRacy(*entry) || onlyMatching && !isMatching {
			return
		}
		isDecided := file.Mode != entry.Mode || hasOtherLFSSize(repo, entry.ID, info)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case statError != nil && worktree.MayExist(statError):
			err = newStatError(entry.Path, statError)
		case isDecided:
			files = append(files, file)
		default:
			undecidedPaths = append(undecidedPaths, entry.Path)
		}
	})
	if err != nil || len(undecidedPaths) == 0 {
		return files, err
	}
	hashed, err := hashFiles(ctx, repo, index, undecidedPaths, false)
	return append(files, hashed...), err
}

// hasOtherLFSSize reports whether blob is a pointer, and the file with info can be neither its content nor a placeholder.
func hasOtherLFSSize(repo *gitrepo.Repository, blob oid.ID, info fs.FileInfo) bool {
	if info.Size() <= lfspointer.MaxSize {
		return false
	}
	content := ReadLocalPointer(repo, blob)
	pointer, isPointer := lfspointer.Parse(content)
	return isPointer && pointer.Size != info.Size() && !lfspointer.HasExtensions(content)
}

// refreshIndex records the stat data of unedited, as "git status" does, unless another program holds the index.
func refreshIndex(ctx context.Context, repo *gitrepo.Repository, unedited []WorkingFile) {
	cost := int64(0)
	unedited = slices.DeleteFunc(unedited, func(file WorkingFile) bool { return file.ID != file.staged.ID })
	for _, file := range unedited {
		cost += fileOpenCost + file.Info.Size()
	}
	if cost < refreshCost || !AllowsOptionalLocks() {
		return
	}
	if update, err := lockIndex(ctx, repo, 0); err == nil {
		_ = recordStatData(ctx, repo, update, unedited) // The next scan reads the files again.
	}
}
