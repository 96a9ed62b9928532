package checkout

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// CloneSource is a repository whose commits and trees can be downloaded, without file contents and without a checkout.
type CloneSource struct {
	// Git and Post reach the server as the remote "origin".
	Git  gitcli.Runner
	Post gitrepo.PostFunc
	URL  string
	// Branch defaults to the server's default branch.
	Branch string
	// Progress may be nil.
	Progress io.Writer
}

// ListBranches returns the names of the repository's branches.
func (s CloneSource) ListBranches(ctx context.Context) ([]string, error) {
	tips, err := gittransfer.ReadServerTips(ctx, s.Git, s.URL)
	return slices.Collect(maps.Keys(tips)), err
}

// CloneAll downloads every branch.
func (s CloneSource) CloneAll(ctx context.Context, destination string) error {
	repo := &gitrepo.Repository{Git: s.Git, Progress: s.Progress}
	arguments := []string{"clone", gittransfer.GetProgressOption(repo), "--filter=blob:none", "--no-checkout", "--origin=origin"}
	if s.Branch != "" {
		arguments = append(arguments, "--branch="+s.Branch)
	}
	// Git accepts no marker file in destination. The name of this directory takes its place.
	unfinishedDirectory := filepath.Join(destination, "."+historyMarkerName)
	arguments = append(arguments, "--separate-git-dir="+unfinishedDirectory, "--", s.URL, destination)
	if err := gittransfer.WithProgress(repo).Run(ctx, arguments...); err != nil {
		return err
	}
	gitDirectory := filepath.Join(destination, ".git")
	if err := os.Remove(gitDirectory); err != nil {
		return err
	}
	return atomicfile.Rename(unfinishedDirectory, gitDirectory)
}

// CloneBranch downloads s.Branch and the default branch, and configures extraRefspec after the
// refspec for all branches. Like "git clone", it leaves nothing in destination if it fails.
func (s CloneSource) CloneBranch(ctx context.Context, destination, extraRefspec string) (err error) {
	repo := &gitrepo.Repository{
		Git: s.Git, Post: s.Post, Progress: s.Progress, Remote: "origin", Branch: cmp.Or(s.Branch, api.DefaultBranch),
		CommonDirectory: filepath.Join(destination, ".git"),
	}
	_, statError := os.Stat(destination)
	defer func() {
		if err != nil {
			_ = os.RemoveAll(repo.CommonDirectory)
		}
		if err != nil && errors.Is(statError, fs.ErrNotExist) {
			_ = os.Remove(destination)
		}
	}()
	markerPath := filepath.Join(repo.CommonDirectory, historyMarkerName)
	if err := errors.Join(os.MkdirAll(repo.CommonDirectory, 0o777), os.WriteFile(markerPath, nil, 0o666)); err != nil {
		return err
	}
	if err := s.Git.Run(ctx, "init", "--object-format=sha1", "--initial-branch="+repo.Branch, "--", destination); err != nil {
		return err
	}
	repo.Git.Directory = destination
	for _, setting := range [][]string{
		{"core.repositoryformatversion", "1"},
		{"remote.origin.url", s.URL},
		{"remote.origin.fetch", "+refs/heads/*:" + repo.GetTrackingRef("*"), extraRefspec},
		{"remote.origin.promisor", "true"},
		{"remote.origin.partialclonefilter", "blob:none"},
		{"branch." + repo.Branch + ".remote", repo.Remote},
		{"branch." + repo.Branch + ".merge", api.BranchRefPrefix + repo.Branch},
	} {
		if err := repo.Git.WriteConfig(ctx, setting[0], setting[1:]...); err != nil {
			return err
		}
	}
	if err := fetchFirstBranches(ctx, repo); err != nil {
		return err
	}
	return os.Remove(markerPath)
}

// historyMarkerName is a file in the Git directory that exists while CloneBranch runs.
const historyMarkerName = "causal-history.unfinished"

// removeKilledFullClone empties destination, which has entries, if those are only what a killed CloneAll left, without an index.
func removeKilledFullClone(destination string, entries []fs.DirEntry) error {
	unfinishedDirectory := filepath.Join(destination, "."+historyMarkerName)
	isOther := func(entry fs.DirEntry) bool {
		return entry.Name() != "."+historyMarkerName && (entry.Name() != ".git" || entry.IsDir())
	}
	if _, err := os.Stat(filepath.Join(unfinishedDirectory, "index")); worktree.MayExist(err) || slices.ContainsFunc(entries, isOther) {
		return nil
	}
	if err := gitrepo.IgnoreAbsence(os.Remove(filepath.Join(destination, ".git"))); err != nil {
		return err
	}
	return os.RemoveAll(unfinishedDirectory)
}

// RemoveKilledClone empties destination if it has only what a killed CloneAll or CloneBranch left, and so no local work.
func RemoveKilledClone(ctx context.Context, destination string) error {
	gitDirectory := filepath.Join(destination, ".git")
	entries, _ := os.ReadDir(destination) // The caller reports a destination that it cannot list.
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "."+historyMarkerName }) {
		return removeKilledFullClone(destination, entries)
	}
	_, statError := os.Stat(filepath.Join(gitDirectory, historyMarkerName))
	if hasMarker := statError == nil; !hasMarker || len(entries) != 1 {
		return nil
	}
	// This fails if "git init" did not finish.
	if branches, _ := (gitcli.Runner{}).WithEnvironment("GIT_DIR="+gitDirectory).Read(ctx, "for-each-ref", "refs/heads/"); branches != "" {
		return nil
	}
	return os.RemoveAll(gitDirectory)
}

// fetchFirstBranches gives a new repository the default branch and c.Branch.
func fetchFirstBranches(ctx context.Context, repo *gitrepo.Repository) error {
	defaultRef := repo.GetTrackingRef(api.DefaultBranch)
	// If the server has no such pack, the fetch downloads everything.
	if tip, err := gittransfer.DownloadHistory(ctx, repo); err == nil {
		if err := repo.Git.Run(ctx, "update-ref", "-m", "clone", defaultRef, tip.String()); err != nil {
			return err
		}
	}
	err := gittransfer.WithProgress(repo).Run(ctx, "fetch", gittransfer.GetProgressOption(repo), "--no-write-fetch-head", "--no-auto-maintenance", repo.Remote,
		"+"+api.BranchRefPrefix+api.DefaultBranch+":"+defaultRef, "+"+api.BranchRefPrefix+repo.Branch+":"+repo.GetTrackingRef(repo.Branch))
	if err != nil {
		return err
	}
	if err := repo.Git.Run(ctx, "symbolic-ref", repo.GetTrackingRef("HEAD"), defaultRef); err != nil {
		return err
	}
	return repo.Git.Run(ctx, "update-ref", "-m", "clone", "HEAD", repo.GetTrackingRef(repo.Branch))
}

// SetSparseDirectories limits the working tree and the index to directories and
// the files above them.
func SetSparseDirectories(ctx context.Context, repo *gitrepo.Repository, directories []string) error {
	// Git cannot combine a split index with a sparse one.
	if repo.Config.IsTrue("core.splitindex") {
		if err := repo.Git.WriteConfig(ctx, "core.splitIndex", "false"); err != nil {
			return err
		}
	}
	return repo.Git.WithInput(gitrepo.QuoteLines(directories...)).Run(ctx, "sparse-checkout", "set", "--cone", "--sparse-index", "--skip-checks", "--stdin")
}

// getCloneMarkerPath names a file that exists from the start of a clone's first checkout until its success.
func getCloneMarkerPath(repo *gitrepo.Repository) string {
	return filepath.Join(repo.GitDirectory, "causal-clone.unfinished")
}

// MarkCheckoutUnfinished precedes FillWorkingTree and its download.
func MarkCheckoutUnfinished(repo *gitrepo.Repository) error {
	return os.WriteFile(getCloneMarkerPath(repo), nil, 0o666)
}

// IsCheckoutUnfinished reports a clone whose first checkout has not ended. Git writes the index
// last, and takes every file that it lacks for deleted, also after a "git add" has created it.
func IsCheckoutUnfinished(ctx context.Context, repo *gitrepo.Repository) bool {
	if _, err := os.Stat(filepath.Join(repo.GitDirectory, "index")); errors.Is(err, fs.ErrNotExist) {
		return !repo.Head.IsZero()
	}
	if _, err := os.Stat(getCloneMarkerPath(repo)); !worktree.MayExist(err) {
		return false
	}
	// The user may have finished it with stock Git.
	staged, err := lfsfiles.ListStagedFiles(ctx, repo, repo.GitDirectory)
	if err != nil || slices.ContainsFunc(staged, trees.File.IsAbsent) {
		return true
	}
	_ = os.Remove(getCloneMarkerPath(repo)) // The next call repeats it.
	return false
}

// FillWorkingTree fills the working tree of a clone whose checkout is unfinished. It
// returns a *BlockedError if a file that an earlier attempt left has other content.
func FillWorkingTree(ctx context.Context, repo *gitrepo.Repository) error {
	largeFiles, err := downloadHead(ctx, repo)
	if err != nil {
		return err
	}
	staged, err := lfsfiles.ListStagedFiles(ctx, repo, repo.GitDirectory)
	if err != nil {
		return err
	}
	staged = slices.DeleteFunc(staged, trees.File.IsAbsent)
	if err := checkLeftoverFiles(ctx, repo); err != nil {
		return err
	}
	// Git would delete the files that the user has staged meanwhile.
	if err := gitrepo.IgnoreAbsence(os.Remove(filepath.Join(repo.GitDirectory, "index"))); err != nil {
		return err
	}
	if len(largeFiles.files) > 0 {
		err = applyWrite(ctx, repo, largeFiles)
	}
	if err == nil {
		err = writeHeadThroughGit(ctx, repo)
	}
	var entries []gitindex.Entry
	for _, file := range staged {
		entries = append(entries, snapshot.NewEntry(file))
	}
	if len(entries) > 0 {
		err = errors.Join(err, snapshot.UpdateIndex(context.WithoutCancel(ctx), repo, entries, oid.Zero))
	}
	if err != nil {
		return err
	}
	if err := errors.Join(gitrepo.IgnoreAbsence(os.Remove(getCloneMarkerPath(repo))), runCheckoutHook(ctx, repo, oid.Zero)); err != nil {
		return err
	}
	// libgit2 hashes a file that is as new as the index. It has no LFS filter, so it would list the file as edited.
	// Unlike a new mtime alone, a write of the index hides no edit that the hook has made.
	update, err := snapshot.BeginIndexUpdate(ctx, repo)
	if err != nil {
		return err
	}
	defer update.Release()
	return update.Commit(nil, oid.Zero)
}

// writeHeadThroughGit checks out HEAD. The index gets its name only once the files are synced, so a clone that a power
// loss interrupts counts as unfinished.
func writeHeadThroughGit(ctx context.Context, repo *gitrepo.Repository) error {
	newIndexPath := filepath.Join(repo.GitDirectory, "causal-clone.index")
	// Unlike "git checkout", this fails if it cannot write a file.
	arguments := []string{"read-tree", "-u", "--no-recurse-submodules", "--reset", "--index-output=" + newIndexPath}
	if repo.Progress != nil {
		arguments = append(arguments, "-v")
	}
	if err := gittransfer.WithProgress(repo).Run(ctx, append(arguments, repo.Head.String())...); err != nil {
		return err
	}
	if err := atomicfile.SyncTree(repo.Root); err != nil {
		return err
	}
	return atomicfile.Rename(newIndexPath, filepath.Join(repo.GitDirectory, "index"))
}

// checkLeftoverFiles returns a *BlockedError for the files on disk that a checkout of HEAD would destroy. A killed checkout leaves empty files.
func checkLeftoverFiles(ctx context.Context, repo *gitrepo.Repository) error {
	output, err := repo.Git.Read(ctx, "ls-files", "--others", "--cached", "-z")
	if err != nil {
		return err
	}
	root, err := repo.Trees.GetRoot(repo.Head)
	if err != nil {
		return err
	}
	var replaced []trees.File
	var collidingPaths []string
	for _, path := range gitcli.SplitFields(output) {
		path = strings.TrimSuffix(path, "/") // Git lists a nested repository as a directory.
		info, err := repo.GetWorktree().Lstat(path)
		if !worktree.MayExist(err) {
			continue
		}
		if err != nil {
			return err
		}
		committed, err := findCollidingEntry(repo, root, path)
		switch {
		case err != nil:
			return err
		case committed.IsAbsent() || committed.Mode == object.ModeGitlink && (info.IsDir() || len(committed.Path) < len(path)):
		case !committed.Mode.IsBlob() || info.IsDir() || filekey.FromPath(committed.Path) != filekey.FromPath(path):
			collidingPaths = append(collidingPaths, path)
		case info.Size() > 0:
			replaced = append(replaced, trees.File{Path: path, Mode: committed.Mode, ID: committed.ID})
		}
	}
	if len(collidingPaths) > 0 {
		return &BlockedError{Paths: collidingPaths}
	}
	if len(replaced) == 0 {
		return nil
	}
	return CheckReplacement(ctx, repo, replaced)
}

// findCollidingEntry returns the file or directory of the tree root at path, or else its file above path, in any spelling.
func findCollidingEntry(repo *gitrepo.Repository, root oid.ID, path string) (trees.File, error) {
	for current := path; current != ""; current = gitrepo.GetParent(current) {
		file, err := repo.Trees.LookUpInTree(root, current)
		if err != nil || !file.IsAbsent() {
			return file, err
		}
	}
	directories, err := repo.Trees.FindEntries(root, path)
	return cmp.Or(directories...), err
}

// minLargeFileSize is the size from which a clone's first checkout copies an LFS file itself. Git, which writes
// all others in one run, holds each in memory and gets it from Git LFS through a pipe.
const minLargeFileSize = 4 << 20

// downloadHead gets the LFS objects of the first checkout, and returns the write of its large and purged files.
// It leaves the checkout whatever it cannot download, and all if the user has limited what Git LFS downloads.
func downloadHead(ctx context.Context, repo *gitrepo.Repository) (write treeWrite, err error) {
	if snapshot.IsSmudgeLimited(repo) {
		return write, nil
	}
	files, err := lfsfiles.ListCheckoutPointers(ctx, repo, oid.Zero, repo.Head)
	if err == nil {
		err = lfsfiles.DownloadFiles(ctx, repo, files)
	}
	if err != nil && api.GetCode(err) != api.CodePurged {
		return write, ctx.Err()
	}
	var paths []string
	for _, file := range files {
		if _, isPurged := repo.PurgedLFS.Load(file.Pointer); isPurged || file.Pointer.Size >= minLargeFileSize {
			write.addFile(file.File)
			paths = append(paths, file.Path)
		}
	}
	attributesFiles, err := repo.Trees.LookUpFiles(repo.Head, lfsfiles.ListAttributesPaths(paths))
	if err != nil {
		return write, err
	}
	for _, file := range slices.DeleteFunc(attributesFiles, func(file trees.File) bool { return !file.Mode.IsRegular() }) {
		write.addFile(file)
	}
	write.stored.Snapshot = snapshot.FileStates{}
	snapshot.AddFileStates(repo, write.stored.Snapshot, snapshot.ListFilePaths(write.files)...)
	write.tree, err = repo.Trees.GetRoot(repo.Head)
	return write, err
}

// ListTopDirectories returns the directories at the root of HEAD.
func ListTopDirectories(ctx context.Context, repo *gitrepo.Repository) ([]string, error) {
	output, err := repo.Git.Read(ctx, "ls-tree", "-d", "-z", "--name-only", "HEAD")
	return gitcli.SplitFields(output), err
}

// HasAtMostFiles reports whether commit has no more than maxCount files.
func HasAtMostFiles(repo *gitrepo.Repository, commit oid.ID, maxCount int) (bool, error) {
	errTooMany := errors.New("too many files")
	count := 0
	err := repo.Trees.WalkFiles(commit, "", func(trees.File) error {
		if count++; count > maxCount {
			return errTooMany
		}
		return nil
	})
	if errors.Is(err, errTooMany) {
		return false, nil
	}
	return err == nil, err
}
