package checkout

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

func (c testClone) getPath(path string) string { return filepath.Join(c.git.Directory, path) }

func TestMergeThatCannotRecordItsStateChangesNothing(t *testing.T) {
	t.Parallel()
	c := newDivergedClone(t)
	draft, err := oid.Parse(c.runGit("commit-tree", "-m", "Merge", "-p", "main", "-p", "other", "other^{tree}"))
	require.NoError(t, err)
	repo, expected, errFull := c.openRepository(), c.readGitState(), errors.New("disk full")
	faultsByRoot.Store(repo.Root, func() error {
		if _, err := os.Stat(c.getPath(".git/MERGE_MODE")); err == nil {
			return errFull
		}
		return nil
	})

	err = StartMerge(t.Context(), repo, draft, c.resolveCommit("other"), []string{"code.txt"})

	require.ErrorIs(t, err, errFull)
	require.Equal(t, expected, c.readGitState())
	require.False(t, HasUnfinishedWrite(repo))
}

func TestNextWriteReturnsAFileThatAKilledCopyHasMovedAway(t *testing.T) {
	t.Parallel()
	c, target := newCloneBeforeCommit(t, "other", "text\n")
	c.writeFile("asset", "edited")
	repo, killed := c.openRepository(), c
	faultsByRoot.Store(repo.Root, func() error {
		if !repo.IsOnDisk("asset") {
			killed = c.copyClone(t)
		}
		return nil
	})
	inventory, err := snapshot.ReadInventory(t.Context(), repo, []string{"asset"}, false)
	require.NoError(t, err)
	write := treeWrite{files: inventory.ListWorkingFiles(), stored: inventory, sourcePaths: map[string]string{"asset": c.getPath("asset")}}
	require.NoError(t, applyWrite(t.Context(), repo, write))
	require.NoError(t, os.Remove(killed.getPath(".git/index.lock")))
	require.NoFileExists(t, killed.getPath("asset"))

	require.NoError(t, killed.moveBranch(target))

	require.True(t, strings.HasSuffix(killed.readFiles()["asset"], "edited"))
}

func TestFailedRollbackKeepsItsBackupsForTheNextWrite(t *testing.T) {
	t.Parallel()
	c, target := newCloneBeforeCommit(t, "asset", "text\n")
	repo := c.openRepository()
	installer := fileInstaller{repo: repo, backupDirectory: c.getPath(".git/" + snapshot.WriteDirectoryName)}
	c.writeFile(".git/"+snapshot.WriteDirectoryName+"/0", "saved")
	installer.backups = []backup{{path: "in/saved", location: filepath.Join(installer.backupDirectory, "0")}}
	c.writeFile("in", "in the way")
	require.Error(t, installer.rollBack())
	require.NoError(t, os.Remove(c.getPath("in")))

	require.NoError(t, c.moveBranch(target))

	require.True(t, strings.HasSuffix(c.readFiles()["in/saved"], "saved"))
}

func TestCopyOfASymbolicLinkCountsAsUnsaved(t *testing.T) {
	t.Parallel()
	source, destination := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("target", source))
	time.Sleep(20 * time.Millisecond) // The copy gets a later mtime.

	original, err := moveByCopy(source, destination, 0)

	require.NoError(t, err)
	require.NotNil(t, statMovedFile(destination, original))
}

func TestUpdateWritesAPointerWithoutTheFilterAsText(t *testing.T) {
	t.Parallel()
	pointer := string(lfspointer.Pointer{OID: strings.Repeat("a", 64), Size: 1506}.Encode())
	c, target := newCloneBeforeCommit(t, "pointer.txt", pointer)
	c.runGit("config", "core.autocrlf", "true")

	require.NoError(t, c.moveBranch(target))

	require.True(t, strings.HasSuffix(c.readFiles()["pointer.txt"], strings.ReplaceAll(pointer, "\n", "\r\n")))
}

func TestUpdateReplacesACorruptObjectOfSeveralFiles(t *testing.T) {
	t.Parallel()
	c, _ := newCloneBeforeCommit(t, "other", "text\n")
	c.runGit("lfs", "install", "--local", "--skip-repo")
	c.runGit("config", "lfs.skipdownloaderrors", "true")
	c.writeFile(".git/info/attributes", "*.bin filter=lfs -text\n")
	content := strings.Repeat("content", 500_000)
	for _, path := range []string{"a.bin", "b.bin", "c.bin"} {
		c.writeFile(path, content)
	}
	cleaned, err := lfsstore.HashFile(t.Context(), c.getPath("a.bin"), nil)
	require.NoError(t, err)
	c.runGit("add", "--all")
	c.runGit("commit", "--message=assets")
	target := c.resolveCommit("HEAD")
	c.runGit("reset", "--hard", "HEAD~")
	objectPath := lfsstore.New(c.getPath(".git"), "").GetPath(cleaned.Pointer)
	require.NoError(t, os.Remove(objectPath))
	require.NoError(t, os.WriteFile(objectPath, []byte(strings.ToUpper(content)), 0o666))

	require.NoError(t, c.moveBranch(target))

	require.NoFileExists(t, objectPath)
	require.Equal(t, cleaned.Blob, snapshot.ReadSmallWorkingFile(c.openRepository(), "b.bin", lfspointer.MaxSize))
}

func TestFailedCheckoutHookIsOnlyReported(t *testing.T) {
	t.Parallel()
	c, target := newCloneBeforeCommit(t, "asset", "text\n")
	c.writeFile(".git/hooks/post-checkout", "#!/bin/sh\nexit 1\n")
	repo, reportedName := c.openRepository(), ""
	repo.ReportHookFailure = func(name string, _ error) { reportedName = name }

	require.NoError(t, MoveBranch(t.Context(), repo, target))

	require.Equal(t, "post-checkout", reportedName)
}

func TestIndexWriteKeepsTheSizeOfARacyPlaceholderWithANewMode(t *testing.T) {
	t.Parallel()
	pointer := lfspointer.Pointer{OID: strings.Repeat("a", 64), Size: 1506}.Encode()
	c, _ := newCloneBeforeCommit(t, "other", "text\n")
	savedAt := time.Now().Add(-time.Hour)
	c.writeFile("harbor.bin", string(pointer))
	require.NoError(t, os.Chtimes(c.getPath("harbor.bin"), savedAt, savedAt))
	c.runGit("add", "harbor.bin")
	require.NoError(t, os.Chtimes(c.getPath(".git/index"), savedAt, savedAt))
	// Some builds of Git record only the seconds of a ctime.
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + 20*time.Millisecond)))
	require.NoError(t, os.Chmod(c.getPath("harbor.bin"), 0o555))
	repo := c.openRepository()

	require.NoError(t, snapshot.UpdateIndex(t.Context(), repo, nil, oid.Zero))

	index, err := repo.Index.Read()
	require.NoError(t, err)
	require.EqualValues(t, len(pointer), index.Find("harbor.bin").Stat.Size)
}

// newUnfinishedClone returns a clone of a repository with the file Notes and the directory Docs, before its checkout.
func newUnfinishedClone(t *testing.T) testClone {
	origin, _ := newCloneBeforeCommit(t, "other", "text\n")
	origin.writeFile("Notes", "port 0000\n")
	origin.writeFile("Docs/readme.txt", "text\n")
	origin.runGit("add", "--all")
	origin.runGit("commit", "--message=files")
	c := testClone{t: t, git: gitcli.Runner{Directory: filepath.Join(t.TempDir(), "clone")}}
	require.NoError(t, CloneSource{URL: origin.git.Directory}.CloneAll(t.Context(), c.git.Directory))
	return c
}

func TestResumedCloneKeepsFilesAboveAndBelowItsOwn(t *testing.T) {
	t.Parallel()
	c := newUnfinishedClone(t)
	paths := []string{"Docs", "Notes/todo.txt"}
	for _, path := range paths {
		c.writeFile(path, "saved")
	}

	blocked, isBlocked := errors.AsType[*BlockedError](FillWorkingTree(t.Context(), c.openRepository()))

	require.True(t, isBlocked)
	require.Equal(t, paths, blocked.Paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(c.getPath(path)))
	}
	require.NoError(t, FillWorkingTree(t.Context(), c.openRepository()))
	require.Empty(t, c.listGitChanges())
}

func TestCloneHidesNoEditOfItsCheckoutHook(t *testing.T) {
	t.Parallel()
	c := newUnfinishedClone(t)
	// The hook recreates the state after an edit in the second of the checkout, however slow this machine is.
	c.runGit("config", "core.trustctime", "false")
	c.writeFile(".git/hooks/post-checkout", `#!/bin/sh
touch -t 202001010000 Notes; git update-index --refresh; echo 'port 8080' >Notes; touch -t 202001010000 Notes .git/index
`)

	require.NoError(t, FillWorkingTree(t.Context(), c.openRepository()))

	require.Equal(t, map[string]bool{"Notes": false}, c.listGitChanges())
}

func TestSparseCloneWorksWithASplitIndex(t *testing.T) {
	t.Parallel()
	c := newUnfinishedClone(t)
	c.runGit("config", "core.splitIndex", "true")

	require.NoError(t, SetSparseDirectories(t.Context(), c.openRepository(), nil))
	require.NoError(t, FillWorkingTree(t.Context(), c.openRepository()))

	require.Empty(t, c.listGitChanges())
	require.FileExists(t, c.getPath("Notes"))
}

func TestKilledDownloadOfAllBranchesIsRemovedUnlessItHasOtherFiles(t *testing.T) {
	t.Parallel()
	origin, _ := newCloneBeforeCommit(t, "asset", "text\n")
	destination, killed := filepath.Join(t.TempDir(), "clone"), filepath.Join(t.TempDir(), "killed")
	// The source copies the destination as a kill would leave it, when it starts to send a pack.
	origin.writeFile("copy.sh", "#!/bin/sh\ncp -R '"+destination+"' '"+killed+"' && exec \"$@\"\n")
	origin.runGit("config", "--file=global", "uploadpack.packObjectsHook", origin.getPath("copy.sh"))
	source := CloneSource{Git: gitcli.Runner{}.WithEnvironment("GIT_CONFIG_GLOBAL=" + origin.getPath("global")), URL: "file://" + origin.git.Directory}
	require.NoError(t, source.CloneAll(t.Context(), destination))
	countEntries := func() int {
		require.NoError(t, RemoveKilledClone(t.Context(), killed))
		entries, err := os.ReadDir(killed)
		require.NoError(t, err)
		return len(entries)
	}

	require.NoError(t, os.WriteFile(filepath.Join(killed, "saved"), nil, 0o666))
	require.Greater(t, countEntries(), 1)
	require.NoError(t, os.Remove(filepath.Join(killed, "saved")))
	require.Zero(t, countEntries())
}
