package workcopy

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
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// CloneSource is a repository whose commits and trees can be downloaded, without file contents and without a checkout.
type CloneSource struct {
	// Git and Post reach the server as the remote "origin".
	Git  gitcli.Runner
	Post PostFunc
	URL  string
	// Branch defaults to the server's default branch.
	Branch string
	// Progress may be nil.
	Progress io.Writer
}

// ListBranches returns the names of the repository's branches.
func (s CloneSource) ListBranches(ctx context.Context) ([]string, error) {
	tips, err := readServerTips(ctx, s.Git, s.URL)
	return slices.Collect(maps.Keys(tips)), err
}

// CloneAll downloads every branch.
func (s CloneSource) CloneAll(ctx context.Context, destination string) error {
	c := &Copy{Git: s.Git, Progress: s.Progress}
	arguments := []string{"clone", c.getProgressOption(), "--filter=blob:none", "--no-checkout", "--origin=origin"}
	if s.Branch != "" {
		arguments = append(arguments, "--branch="+s.Branch)
	}
	return c.withProgress().Run(ctx, append(arguments, "--", s.URL, destination)...)
}

// CloneBranch downloads s.Branch and the default branch, and configures extraRefspec after the
// refspec for all branches. Like "git clone", it leaves nothing in destination if it fails.
func (s CloneSource) CloneBranch(ctx context.Context, destination, extraRefspec string) (err error) {
	c := &Copy{
		Git: s.Git, Post: s.Post, Progress: s.Progress, Remote: "origin", Branch: cmp.Or(s.Branch, api.DefaultBranch),
		CommonDirectory: filepath.Join(destination, ".git"),
	}
	_, statError := os.Stat(destination)
	defer func() {
		if err != nil {
			_ = os.RemoveAll(c.CommonDirectory)
		}
		if err != nil && errors.Is(statError, fs.ErrNotExist) {
			_ = os.Remove(destination)
		}
	}()
	markerPath := filepath.Join(c.CommonDirectory, historyMarkerName)
	if err := errors.Join(os.MkdirAll(c.CommonDirectory, 0o777), os.WriteFile(markerPath, nil, 0o666)); err != nil {
		return err
	}
	if err := s.Git.Run(ctx, "init", "--object-format=sha1", "--initial-branch="+c.Branch, "--", destination); err != nil {
		return err
	}
	c.Git.Directory = destination
	for _, setting := range [][]string{
		{"core.repositoryformatversion", "1"},
		{"remote.origin.url", s.URL},
		{"remote.origin.fetch", "+refs/heads/*:" + c.GetTrackingRef("*"), extraRefspec},
		{"remote.origin.promisor", "true"},
		{"remote.origin.partialclonefilter", "blob:none"},
		{"branch." + c.Branch + ".remote", c.Remote},
		{"branch." + c.Branch + ".merge", api.BranchRefPrefix + c.Branch},
	} {
		if err := c.Git.WriteConfig(ctx, setting[0], setting[1:]...); err != nil {
			return err
		}
	}
	if err := c.fetchFirstBranches(ctx); err != nil {
		return err
	}
	return os.Remove(markerPath)
}

// historyMarkerName is a file in the Git directory that exists while CloneBranch runs.
const historyMarkerName = "causal-history.unfinished"

// RemoveKilledClone empties destination if it has only what a killed CloneBranch left, and so no local branch.
func RemoveKilledClone(ctx context.Context, destination string) error {
	gitDirectory := filepath.Join(destination, ".git")
	entries, _ := os.ReadDir(destination) // Git reports a destination that it cannot use.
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
func (c *Copy) fetchFirstBranches(ctx context.Context) error {
	defaultRef := c.GetTrackingRef(api.DefaultBranch)
	// If the server has no such pack, the fetch downloads everything.
	if tip, err := c.downloadHistory(ctx); err == nil {
		if err := c.Git.Run(ctx, "update-ref", "-m", "clone", defaultRef, tip.String()); err != nil {
			return err
		}
	}
	err := c.withProgress().Run(ctx, "fetch", c.getProgressOption(), "--no-write-fetch-head", "--no-auto-maintenance", c.Remote,
		"+"+api.BranchRefPrefix+api.DefaultBranch+":"+defaultRef, "+"+api.BranchRefPrefix+c.Branch+":"+c.GetTrackingRef(c.Branch))
	if err != nil {
		return err
	}
	if err := c.Git.Run(ctx, "symbolic-ref", c.GetTrackingRef("HEAD"), defaultRef); err != nil {
		return err
	}
	return c.Git.Run(ctx, "update-ref", "-m", "clone", "HEAD", c.GetTrackingRef(c.Branch))
}

// SetSparseDirectories limits the working tree and the index to directories and
// the files above them.
func (c *Copy) SetSparseDirectories(ctx context.Context, directories []string) error {
	var input strings.Builder
	for _, directory := range directories {
		input.WriteString(quoteLine(directory))
	}
	return c.Git.WithInput(input.String()).Run(ctx, "sparse-checkout", "set", "--cone", "--sparse-index", "--skip-checks", "--stdin")
}

// getCloneMarkerPath names a file that exists from the start of a clone's first checkout until its success.
func (c *Copy) getCloneMarkerPath() string {
	return filepath.Join(c.gitDirectory, "causal-clone.unfinished")
}

// MarkCheckoutUnfinished precedes CheckOutHead and its download.
func (c *Copy) MarkCheckoutUnfinished() error {
	return os.WriteFile(c.getCloneMarkerPath(), nil, 0o666)
}

// IsCheckoutUnfinished reports a clone whose first checkout has not ended. Git writes the index
// last, and takes every file that it lacks for deleted, also after a "git add" has created it.
func (c *Copy) IsCheckoutUnfinished(ctx context.Context) bool {
	if _, err := os.Stat(c.getIndexPath()); errors.Is(err, fs.ErrNotExist) {
		return !c.Head.IsZero()
	}
	if _, err := os.Stat(c.getCloneMarkerPath()); !worktree.MayExist(err) {
		return false
	}
	// The user may have finished it with stock Git.
	staged, err := c.listStagedFiles(ctx, c.gitDirectory)
	if err != nil || slices.ContainsFunc(staged, File.IsAbsent) {
		return true
	}
	_ = os.Remove(c.getCloneMarkerPath()) // The next call repeats it.
	return false
}

// CheckOutHead fills the working tree of a clone whose checkout is unfinished. It
// returns a *BlockedError if a file that an earlier attempt left has other content.
func (c *Copy) CheckOutHead(ctx context.Context) error {
	staged, err := c.listStagedFiles(ctx, c.gitDirectory)
	if err != nil {
		return err
	}
	staged = slices.DeleteFunc(staged, File.IsAbsent)
	output, err := c.Git.Read(ctx, "ls-files", "--others", "--cached", "-z")
	if err != nil {
		return err
	}
	paths := slices.DeleteFunc(gitcli.SplitFields(output), func(path string) bool {
		info, err := c.GetWorktree().Lstat(path)
		return !worktree.MayExist(err) || (err == nil && (!info.Mode().IsRegular() || info.Size() == 0))
	})
	contents, err := c.HashFiles(ctx, paths)
	if err != nil {
		return err
	}
	var blockedPaths []string
	for index, path := range paths {
		committed, err := c.LookUpFile(c.Head, path)
		if err != nil {
			return err
		}
		if committed.Mode != 0 && committed.ID != contents[index] {
			blockedPaths = append(blockedPaths, path)
		}
	}
	if len(blockedPaths) > 0 {
		return &BlockedError{Paths: blockedPaths}
	}
	// Git would delete the files that the user has staged meanwhile.
	if err := ignoreAbsence(os.Remove(c.getIndexPath())); err != nil {
		return err
	}
	err = c.runReadTree(ctx, c.withProgress(), "--reset", c.Head.String())
	if err := errors.Join(err, setIndexEntries(context.WithoutCancel(ctx), c.Git, staged)); err != nil {
		return err
	}
	if err := errors.Join(ignoreAbsence(os.Remove(c.getCloneMarkerPath())), c.runCheckoutHook(ctx, oid.Zero)); err != nil {
		return err
	}
	// libgit2 hashes a file that is as new as the index. It has no LFS filter, so it would list the file as edited.
	return os.Chtimes(filepath.Join(c.gitDirectory, "index"), time.Time{}, time.Now())
}

// ListTopDirectories returns the directories at the root of HEAD.
func (c *Copy) ListTopDirectories(ctx context.Context) ([]string, error) {
	output, err := c.Git.Read(ctx, "ls-tree", "-d", "-z", "--name-only", "HEAD")
	return gitcli.SplitFields(output), err
}

// HasAtMostFiles reports whether commit has no more than maxCount files.
func (c *Copy) HasAtMostFiles(commit oid.ID, maxCount int) (bool, error) {
	errTooMany := errors.New("too many files")
	count := 0
	err := c.WalkFiles(commit, "", func(File) error {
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
