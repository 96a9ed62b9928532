package filemode

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/gittest"
)

func TestMain(m *testing.M) {
	if err := errors.Join(os.Setenv("GIT_CONFIG_NOSYSTEM", "1"), os.Setenv("GIT_CONFIG_GLOBAL", os.DevNull), os.Unsetenv("GIT_OPTIONAL_LOCKS")); err != nil {
		panic(err)
	}
	m.Run()
}

// testClone is a repository with the setting on, whose locks are heldPaths.
type testClone struct {
	gittest.Repository
	t         *testing.T
	heldPaths []string
}

// newTestClone pushes paths, each with the content "v0000".
func newTestClone(t *testing.T, paths ...string) *testClone {
	t.Parallel()
	c := &testClone{Repository: gittest.Init(t), t: t}
	c.Run("lfs", "install", "--local", "--skip-repo")
	c.Run("config", checkout.ReadOnlyKey, "true")
	c.Run("config", "lfs.setlockablereadonly", "false")
	c.Run("remote", "add", "origin", c.GetPath(""))
	c.WriteFile(".gitattributes", "*.umap filter=lfs -text\n*.psd lockable\n*.meta lockable\n")
	for _, path := range paths {
		c.WriteFile(path, "v0000")
	}
	c.push()
	return c
}

// push commits all changes, and moves the remote-tracking ref to that commit.
func (c *testClone) push() {
	c.Run("update-ref", "refs/remotes/origin/"+c.Run("branch", "--show-current"), c.CommitAll().String())
}

// open returns the repository as a command that has read the index sees it.
func (c *testClone) open() *gitrepo.Repository {
	repo, err := gitrepo.Open(c.t.Context(), c.GetPath(""))
	require.NoError(c.t, err)
	repo.ListHeldPaths = func() ([]string, error) { return c.heldPaths, nil }
	_, err = repo.Index.Read()
	require.NoError(c.t, err)
	return repo
}

func (c *testClone) getMode(path string) fs.FileMode {
	info, err := os.Lstat(c.GetPath(path))
	require.NoError(c.t, err)
	return info.Mode()
}

// expectReadOnly runs Correct, and compares the tracked files that have no write bit with expected.
func (c *testClone) expectReadOnly(expected ...string) {
	c.t.Helper()
	require.NoError(c.t, Correct(c.t.Context(), c.open()))
	paths := slices.Compact(strings.Fields(c.Run("ls-files")))
	require.ElementsMatch(c.t, expected, slices.DeleteFunc(paths, func(path string) bool { return c.getMode(path)&0o222 != 0 }))
}

func TestOnlyUneditedUnmergeableFilesWithoutALockAreReadOnly(t *testing.T) {
	c := newTestClone(t, "a.umap", "a.umap.meta", "b.psd", "notes.txt")
	c.WriteFile("binary", "\x00")
	c.push()
	c.expectReadOnly("a.umap", "b.psd", "binary")

	c.heldPaths = []string{"a.umap", "b.psd"}
	c.expectReadOnly("binary")
	require.NoError(t, os.Chmod(c.GetPath("b.psd"), 0o444))
	c.expectReadOnly("binary")
	c.WriteFile("a.umap", "v0001")
	c.heldPaths = nil // Both locks are lost.
	c.expectReadOnly("b.psd", "binary")
	c.Run("add", "a.umap")
	c.expectReadOnly("b.psd", "binary")
	c.CommitAll()
	c.expectReadOnly("b.psd", "binary")
	c.Run("update-ref", "refs/remotes/origin/"+c.Run("branch", "--show-current"), "HEAD")
	c.expectReadOnly("a.umap", "b.psd", "binary")
	c.Run("diff-files", "--quiet")
}

func TestOpenedFileStaysWritableUntilItsLockEndsOrItsVersionChanges(t *testing.T) {
	c := newTestClone(t, "a.umap", "b.psd")
	c.expectReadOnly("a.umap", "b.psd")
	require.NoError(t, Open(t.Context(), c.open(), []string{"a.umap", "b.psd"}))
	c.Run("update-index", "--refresh")
	c.expectReadOnly()

	c.heldPaths = []string{"a.umap"}
	c.expectReadOnly()
	c.heldPaths = nil
	c.expectReadOnly("a.umap")
	c.WriteFile("b.psd", "v0001")
	c.push()
	c.expectReadOnly("a.umap", "b.psd")
}

func TestModesFollowTheAttributesAndTheSetting(t *testing.T) {
	c := newTestClone(t, "a.umap", "b.psd", "c.tga")
	c.expectReadOnly("a.umap", "b.psd")
	c.WriteFile(".gitattributes", "*.umap filter=lfs -text\n*.tga lockable\n")
	c.push()
	c.expectReadOnly("a.umap", "c.tga")
	c.Run("config", checkout.ReadOnlyKey, "false")
	c.expectReadOnly()
	c.Run("config", checkout.ReadOnlyKey, "true")
	c.expectReadOnly("a.umap", "c.tga")
}

func TestModeChangesKeepOtherBitsAndFollowNoLink(t *testing.T) {
	c := newTestClone(t, "shared/a.psd", "private/b.psd", "linked.psd", "target.txt")
	modes := map[string]fs.FileMode{"shared": 0o775, "shared/a.psd": 0o775, "private": 0o700, "private/b.psd": 0o600}
	for path, mode := range modes {
		require.NoError(t, os.Chmod(c.GetPath(path), mode))
	}
	require.NoError(t, errors.Join(os.Symlink("target.txt", c.GetPath("symbolic.psd")), os.Link(c.GetPath("linked.psd"), c.GetPath(".git/other-link"))))
	c.push()

	c.expectReadOnly("shared/a.psd", "private/b.psd")
	require.Equal(t, fs.FileMode(0o555), c.getMode("shared/a.psd"))
	require.Empty(t, c.Run("status", "--short"))

	c.heldPaths = []string{"shared/a.psd", "private/b.psd", "symbolic.psd"}
	c.expectReadOnly()
	for path, mode := range modes {
		require.Equal(t, mode, c.getMode(path).Perm(), path)
	}
}

func TestNoFileBecomesReadOnlyDuringAGitOperation(t *testing.T) {
	c := newTestClone(t, "a.psd", "b.psd", "notes.txt")
	c.WriteFile(".git/index.lock", "")
	require.Error(t, Correct(t.Context(), c.open()))
	require.NotZero(t, c.getMode("a.psd")&0o200)
	require.NoError(t, os.Remove(c.GetPath(".git/index.lock")))

	c.WriteFile(".git/MERGE_HEAD", c.Run("rev-parse", "HEAD")+"\n")
	c.expectReadOnly()
	require.NoError(t, os.Remove(c.GetPath(".git/MERGE_HEAD")))
	c.expectReadOnly("a.psd", "b.psd")
}

func TestCheckoutCreatesFilesReadOnlyWithCurrentEntries(t *testing.T) {
	c := newTestClone(t, "a.umap", "a.umap.meta", "held.umap", "requested.umap", "notes.txt")
	oldCommit := c.ReadID("rev-parse", "HEAD")
	c.Run("rm", "--quiet", "-r", ".")
	c.push()
	c.heldPaths = []string{"held.umap"}
	repo := c.open()
	repo.RequestedPaths = []string{"requested.umap"}

	require.NoError(t, checkout.MoveBranch(t.Context(), repo, oldCommit))

	for path := range strings.FieldsSeq(c.Run("ls-files")) {
		require.Equal(t, path == "a.umap", snapshot.IsReadOnly(repo, path), path)
	}
	c.Run("diff-files", "--quiet")
}

// saveKind is how an editor writes a file.
type saveKind int

const (
	// saveThroughHandle writes in place, through a handle from before the file became read-only.
	saveThroughHandle saveKind = iota
	saveByRename
	// saveKeepingTime is saveThroughHandle followed by a restore of the mtime, so that only the ctime shows it.
	saveKeepingTime
)

// prepareSave returns a function that saves content at path.
func (c *testClone) prepareSave(path, content string, kind saveKind) func() error {
	path, temporaryPath := c.GetPath(path), c.GetPath(".git/save-"+content)
	if kind == saveByRename {
		return func() error {
			return errors.Join(os.WriteFile(temporaryPath, []byte(content), 0o666), os.Rename(temporaryPath, path))
		}
	}
	handle, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	info, err := handle.Stat()
	require.NoError(c.t, err)
	return func() error {
		_, err := handle.WriteString(content)
		if kind == saveKeepingTime {
			err = errors.Join(err, os.Chtimes(path, time.Time{}, info.ModTime()))
		}
		return errors.Join(err, handle.Close())
	}
}

// saveRandomFiles selects a third of paths. It saves half of those at once, and returns the saves of the others.
func (c *testClone) saveRandomFiles(
	random *rand.Rand, paths []string, newVersion func() string, keepsTimes bool,
) (savedPaths []string, concurrentSaves []func() error) {
	for _, path := range paths {
		if random.IntN(3) > 0 {
			continue
		}
		savedPaths = append(savedPaths, path)
		switch kind := saveKind(random.IntN(2)); {
		case random.IntN(2) == 0:
			concurrentSaves = append(concurrentSaves, c.prepareSave(path, newVersion(), kind))
		case keepsTimes:
			require.NoError(c.t, c.prepareSave(path, newVersion(), saveKeepingTime)())
		default:
			require.NoError(c.t, c.prepareSave(path, newVersion(), kind)())
		}
	}
	return savedPaths, concurrentSaves
}

// Every version has the same size. Half of the files are as new as the index, and the others are hours old. A save
// precedes the mode changes, perhaps in the tick of the last write of the index, or falls at a random time during them.
func TestNoModeChangeHidesAnEditFromGit(t *testing.T) {
	t.Parallel()
	var paths []string
	for number := range 24 {
		paths = append(paths, fmt.Sprint(number, []string{".umap", ".psd"}[number%2]))
	}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, random, versionCount := newTestClone(t, paths...), rand.New(rand.NewPCG(seed, 41)), 0
			newVersion := func() string { versionCount++; return fmt.Sprintf("v%04d", versionCount) }
			duration := time.Millisecond
			for round := range 8 {
				c.heldPaths = paths
				c.expectReadOnly()
				for _, path := range paths {
					c.WriteFile(path, newVersion())
					require.NoError(t, os.Chtimes(c.GetPath(path), time.Time{}, time.Now().Add(time.Duration(random.IntN(2)*(round+1))*-time.Hour)))
				}
				c.push()
				// Git compares the ctime in whole seconds, so it misses an earlier saveKeepingTime without any mode change.
				keepsTimes := round%4 == 0
				if keepsTimes {
					time.Sleep(1100 * time.Millisecond)
				}
				savedPaths, concurrentSaves := c.saveRandomFiles(random, paths, newVersion, keepsTimes)
				relockedPaths := paths[:random.IntN(len(paths))]
				repos, failures := []*gitrepo.Repository{c.open(), c.open()}, make([]error, len(concurrentSaves))
				var savers sync.WaitGroup
				for number, save := range concurrentSaves {
					delay := time.Duration(random.Int64N(int64(duration)))
					savers.Go(func() { time.Sleep(delay); failures[number] = save() })
				}

				start := time.Now()
				c.heldPaths = nil
				unlockError := Correct(t.Context(), repos[0])
				c.heldPaths = relockedPaths
				lockError := Correct(t.Context(), repos[1])
				duration = time.Since(start)
				savers.Wait()

				require.NoError(t, errors.Join(errors.Join(failures...), unlockError, lockError))
				// The first command may rewrite the index, which must not hide an edit from the second.
				require.ElementsMatch(t, savedPaths, strings.Fields(strings.ReplaceAll(c.Run("status", "--short"), "M ", "")), "round %d", round)
				require.ElementsMatch(t, savedPaths, strings.Fields(c.Run("diff", "--name-only")), "round %d", round)
				for _, path := range paths {
					if !slices.Contains(savedPaths, path) {
						require.Equal(t, slices.Contains(relockedPaths, path), c.getMode(path)&0o200 != 0, "%s in round %d", path, round)
					}
				}
			}
		})
	}
}

// commitOldFile pushes a version of path whose mtime is an hour old, so that its entry is never racy.
func (c *testClone) commitOldFile(path string) {
	c.WriteFile(path, "v1")
	require.NoError(c.t, os.Chtimes(c.GetPath(path), time.Time{}, time.Now().Add(-time.Hour)))
	c.push()
}

func TestGitSeesAnEditThatDirectlyFollowsTheChangeToReadOnly(t *testing.T) {
	c := newTestClone(t, "a.psd")
	c.commitOldFile("a.psd")
	save := c.prepareSave("a.psd", "v2", saveKeepingTime)

	c.expectReadOnly("a.psd")
	c.Run("diff-files", "--quiet")
	require.NoError(t, save())

	require.Equal(t, "a.psd", c.Run("diff", "--name-only"))
}

func TestEarlyCorrectionIsKeptOrUndone(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"accepted", "refused", "interrupted", "killed"} {
		t.Run(outcome, func(t *testing.T) {
			c := newTestClone(t, "held.psd", "kept.psd", "other.psd")
			c.heldPaths = []string{"held.psd", "kept.psd"}
			c.expectReadOnly("other.psd")
			repo := c.open()
			repo.BaseRevision = repo.Head
			c.WriteFile("held.psd", "v1")
			c.WriteFile("added.psd", "v1")
			repo.Head = c.CommitAll()
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			listReadOnly := func() []string {
				return selectReadOnly(repo, []string{"added.psd", "held.psd", "kept.psd", "other.psd"})
			}

			finish := StartEarlyCorrection(ctx, repo, []string{"held.psd"}, repo.Head)
			finish(true) // This only waits, so each outcome follows the mode changes.

			require.Equal(t, []string{"added.psd", "held.psd", "other.psd"}, listReadOnly())
			c.Run("diff-files", "--quiet", "added.psd", "held.psd")
			switch outcome {
			case "accepted":
				c.heldPaths = []string{"kept.psd"}
				c.Run("update-ref", "refs/remotes/origin/"+repo.Branch, "HEAD")
				c.expectReadOnly("added.psd", "held.psd", "other.psd")
			case "killed":
				c.expectReadOnly("other.psd")
			case "interrupted":
				interrupt()
				fallthrough
			case "refused":
				finish(false)
				require.Equal(t, []string{"other.psd"}, listReadOnly())
			}
		})
	}
}

// This clone has no hook. test/artist covers one that has.
func TestGitSeesAnEditThatDirectlyFollowsTheChangeToWritableAndARefresh(t *testing.T) {
	c := newTestClone(t, "a.psd")
	c.commitOldFile("a.psd")
	c.expectReadOnly("a.psd")

	c.heldPaths = []string{"a.psd"}
	c.expectReadOnly()
	c.Run("update-index", "--refresh")
	require.NoError(t, c.prepareSave("a.psd", "v2", saveKeepingTime)())

	require.Equal(t, "a.psd", c.Run("diff", "--name-only"))
}

func TestScanRevealsAnEditInTheSecondOfItsEntrysCtimeToGit(t *testing.T) {
	c := newTestClone(t, "a.psd")
	c.commitOldFile("a.psd")
	save := c.prepareSave("a.psd", "v2", saveKeepingTime)
	c.expectReadOnly("a.psd")
	require.NoError(t, save())
	// The entry gets another ctime in the second of the save, so that the test does not depend on timing.
	info, err := os.Lstat(c.GetPath("a.psd"))
	require.NoError(t, err)
	repo := c.open()
	index, err := repo.Index.Read()
	require.NoError(t, err)
	entry := index.Find("a.psd")
	entry.Stat.Changed = gitindex.NewStat(info).Changed
	entry.Stat.Changed.Nanoseconds = entry.Stat.Changed.Nanoseconds%999_999_999 + 1
	require.NoError(t, snapshot.UpdateIndex(t.Context(), repo, []gitindex.Entry{entry}, oid.Zero))

	_, err = snapshot.ListChanges(t.Context(), c.open())

	require.NoError(t, err)
	require.Equal(t, "a.psd", c.Run("diff", "--name-only"))
}
