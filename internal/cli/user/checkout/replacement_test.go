package checkout

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// faultsByRoot maps the root of a working tree to the func() error that precedes each step of its writes.
var faultsByRoot sync.Map

func init() {
	injectFault = func(repo *gitrepo.Repository) error {
		if fault, hasFault := faultsByRoot.Load(repo.Root); hasFault {
			return fault.(func() error)()
		}
		return nil
	}
}

// editedPaths differ between the branches of newDivergedClone. Only main has the directory "old", and only other has "new".
var editedPaths = []string{"plain.txt", "harbor.bin", "terrain.asset", "plot.nb", "hidden.txt"}

// newDivergedClone returns a clone on the branch main, whose merge with the two commits of the branch other conflicts in code.txt.
func newDivergedClone(t *testing.T) testClone {
	c := testClone{t: t, git: gitcli.Runner{Directory: t.TempDir()}}
	c.runGit("init", "--initial-branch=main", "--template=")
	c.runGit("lfs", "install", "--local", "--skip-repo")
	for key, value := range map[string]string{
		"user.name": "a", "user.email": "a@example.com", "filter.strip.clean": "sed /^output/d", "maintenance.auto": "false",
	} {
		c.runGit("config", key, value)
	}
	c.writeFile(".git/info/attributes", "*.bin filter=lfs -text\n*.asset eol=lf\n*.nb filter=strip\n")
	c.writeFile(".git/info/exclude", "*.ini\n")
	commitFiles := func(content string, paths ...string) {
		for _, path := range paths {
			c.writeFile(path, content)
		}
		c.runGit("add", "--all", "--force")
		c.runGit("commit", "--message="+content)
	}
	commitFiles("base\n", append(editedPaths, "code.txt", "old/ignored.ini", "old/untracked.txt")...)
	c.runGit("switch", "--create", "other")
	c.runGit("rm", "-r", "old")
	commitFiles("next\n", append(editedPaths, "new/ignored.ini", "new/untracked.txt")...)
	commitFiles("other\n", "code.txt")
	c.runGit("switch", "main")
	commitFiles("main\n", "code.txt")
	return c
}

func (c testClone) copyClone(t *testing.T) testClone {
	copied := testClone{t: t, git: gitcli.Runner{Directory: t.TempDir()}}
	require.NoError(t, os.CopyFS(copied.git.Directory, os.DirFS(c.git.Directory)))
	return copied
}

func (c testClone) openRepository() *gitrepo.Repository {
	repo, err := gitrepo.Open(c.t.Context(), c.git.Directory)
	require.NoError(c.t, err)
	return repo
}

func (c testClone) resolveCommit(revision string) oid.ID {
	commit, err := c.openRepository().ResolveCommit(c.t.Context(), revision)
	require.NoError(c.t, err)
	return commit
}

// stopOperation runs a Git command that must stop at a conflict.
func (c testClone) stopOperation(command string) {
	require.Error(c.t, c.git.Run(c.t.Context(), strings.Fields(command)...))
	require.NotEmpty(c.t, GetAbortableOperation(c.openRepository()))
}

// isReachable reports whether a working file, or a blob or LFS object that a ref, a stash or the index has, is exactly content.
func (c testClone) isReachable(content string) bool {
	for _, file := range c.readFiles() {
		if file[len("-rwxrwxrwx"):] == content {
			return true
		}
	}
	digest := sha256.Sum256([]byte(content))
	pointer := lfspointer.Pointer{OID: hex.EncodeToString(digest[:]), Size: int64(len(content))}
	blob := []byte(content)
	if lfsstore.New(filepath.Join(c.git.Directory, ".git"), "").HasObject(pointer) {
		blob = pointer.Encode()
	}
	id, err := object.ComputeID(object.TypeBlob, blob)
	require.NoError(c.t, err)
	return strings.Contains(c.runGit("rev-list", "--objects", "--all", "--reflog", "--indexed-objects"), id.String())
}

// obstacles put local work in the way of a write, and return the contents that must stay reachable.
// directory has files that the write creates.
var obstacles = map[string]func(c testClone, directory string) []string{
	"edited": func(c testClone, _ string) []string { return c.saveFile("plain.txt", "edited\n") },
	"staged": func(c testClone, _ string) []string {
		staged := c.saveFile("plain.txt", "staged\n")
		c.runGit("add", "plain.txt")
		return append(staged, c.saveFile("plain.txt", "edited again\n")...)
	},
	"LFS":       func(c testClone, _ string) []string { return c.saveFile("harbor.bin", "\x00edited") },
	"converted": func(c testClone, _ string) []string { return c.saveFile("terrain.asset", "\x00\r\n\x80\r\n") },
	"filtered": func(c testClone, _ string) []string {
		content, err := os.ReadFile(filepath.Join(c.git.Directory, "plot.nb"))
		require.NoError(c.t, err)
		return c.saveFile("plot.nb", string(content)+"output\n")
	},
	"filtered and edited": func(c testClone, _ string) []string { return c.saveFile("plot.nb", "edited\noutput\n") },
	"hidden": func(c testClone, _ string) []string {
		c.runGit("update-index", "--assume-unchanged", "hidden.txt")
		return c.saveFile("hidden.txt", "hidden\n")
	},
	"ignored":   func(c testClone, directory string) []string { return c.saveFile(directory+"/ignored.ini", "ignored\n") },
	"untracked": func(c testClone, directory string) []string { return c.saveFile(directory+"/untracked.txt", "new\n") },
	"directory": func(c testClone, directory string) []string {
		return c.saveFile(directory+"/untracked.txt/a", "below\n")
	},
	"file": func(c testClone, directory string) []string { return c.saveFile(directory, "above\n") },
}

func (c testClone) saveFile(path, content string) []string {
	c.writeFile(path, content)
	return []string{content}
}

// writingCommand is the write of one command.
type writingCommand struct {
	// operation, unless it is empty, is the Git command that run aborts.
	operation string
	isSparse  bool
	// storedObstacles are those that the command stores, and then replaces.
	storedObstacles []string
	run             func(c testClone, repo *gitrepo.Repository) error
}

func newAbortCommand(operation string, isSparse bool) writingCommand {
	return writingCommand{
		operation: operation, isSparse: isSparse, storedObstacles: []string{"staged", "LFS", "converted", "filtered", "filtered and edited", "hidden"},
		run: func(c testClone, repo *gitrepo.Repository) (err error) {
			if GetAbortableOperation(repo) != "" {
				_, err = AbortOperation(c.t.Context(), repo)
			}
			if errors.Is(err, ErrHeadMoved) {
				return c.git.Run(c.t.Context(), "cherry-pick", "--quit") // The refusal advises it.
			}
			return err
		},
	}
}

var writingCommands = map[string]writingCommand{
	"update": {run: func(c testClone, repo *gitrepo.Repository) error {
		return MoveBranch(c.t.Context(), repo, c.resolveCommit("refs/heads/other"))
	}},
	"merge": {run: func(c testClone, repo *gitrepo.Repository) error {
		draft, err := oid.Parse(c.runGit("commit-tree", "-m", "Merge", "-p", "main", "-p", "other", "other^{tree}"))
		require.NoError(c.t, err)
		return StartMerge(c.t.Context(), repo, draft, c.resolveCommit("refs/heads/other"), nil)
	}},
	"restore": {run: func(c testClone, repo *gitrepo.Repository) error {
		differences, err := repo.Trees.Diff(repo.Head, c.resolveCommit("refs/heads/other"))
		require.NoError(c.t, err)
		return WriteFiles(c.t.Context(), repo, trees.ListNewFiles(differences))
	}},
	"rescue": {storedObstacles: []string{"staged", "LFS", "converted", "hidden"}, run: func(c testClone, repo *gitrepo.Repository) error {
		inventory, err := snapshot.ReadInventory(c.t.Context(), repo, []string{"plain.txt", "harbor.bin", "terrain.asset", "hidden.txt"}, true)
		require.NoError(c.t, err)
		saved, err := snapshot.CommitInventory(c.t.Context(), repo, inventory, "Rescue\n")
		require.NoError(c.t, err)
		c.runGit("update-ref", "refs/heads/rescue/"+saved.String(), saved.String())
		return MoveBranchDiscarding(c.t.Context(), repo, c.resolveCommit("refs/heads/other"), inventory)
	}},
	"abort of a rebase":      newAbortCommand("rebase other", false),
	"abort of a merge":       newAbortCommand("merge other", false),
	"abort of a cherry-pick": newAbortCommand("cherry-pick ..other", true),
}

// newTrial returns a copy of template with an obstacle, and the contents that it has saved.
func (w writingCommand) newTrial(t *testing.T, template testClone, obstacleName string) (testClone, []string) {
	c := template.copyClone(t)
	if obstacleName == "" {
		return c, nil
	}
	if w.operation != "" {
		return c, obstacles[obstacleName](c, "old")
	}
	return c, obstacles[obstacleName](c, "new")
}

// saveKeepingMetadata replaces the bytes of the file at path, or creates it. It keeps the file's inode, size and mtime.
func (c testClone) saveKeepingMetadata(path string) []string {
	absolutePath := filepath.Join(c.git.Directory, path)
	info, err := os.Stat(absolutePath)
	if err != nil {
		return c.saveFile(path, "created\n")
	}
	time.Sleep(20 * time.Millisecond) // The clock of the ctime advances in ticks.
	saved := c.saveFile(path, strings.Repeat("s", int(info.Size())))
	require.NoError(c.t, os.Chtimes(absolutePath, time.Time{}, info.ModTime()))
	return saved
}

// runWithFault runs the command with a fault before the step with stepIndex, and then without one. It reports whether that step exists.
func (w writingCommand) runWithFault(t *testing.T, template testClone, random *rand.Rand, stepIndex int) (hasStep bool) {
	obstacleNames := append([]string{""}, w.storedObstacles...)
	obstacleName := obstacleNames[random.IntN(len(obstacleNames))]
	faultName := []string{"save", "error", "kill"}[random.IntN(3)]
	description := fmt.Sprintf("%s before step %d, with obstacle %q", faultName, stepIndex, obstacleName)
	c, saved := w.newTrial(t, template, obstacleName)
	repo, oldFiles, survivor := c.openRepository(), c.readFiles(), c
	stepCount := 0
	faultsByRoot.Store(repo.Root, func() error {
		if stepCount++; stepCount != stepIndex+1 {
			return nil
		}
		switch faultName {
		case "save":
			path := "plain.txt"
			if obstacleName == "staged" {
				path = "harbor.bin"
			}
			saved = append(saved, c.saveKeepingMetadata(path)...)
			return nil
		case "kill":
			survivor = c.copyClone(t)
			for _, name := range []string{"index.lock", "HEAD.lock", "refs/heads/main.lock"} {
				require.NoError(t, os.RemoveAll(filepath.Join(survivor.git.Directory, ".git", name)))
			}
		}
		return errors.New("injected error")
	})

	err := w.run(c, repo)

	faultsByRoot.Delete(repo.Root)
	if faultName == "error" && err != nil && !HasUnfinishedWrite(repo) {
		require.Equal(t, oldFiles, c.readFiles(), description)
	}
	if err != nil {
		err = w.run(survivor, survivor.openRepository())
	}
	if w.operation != "" {
		require.NoError(t, err, description)
		require.Empty(t, GetAbortableOperation(survivor.openRepository()), description)
		require.Equal(t, "main", survivor.openRepository().Branch, description)
		require.True(t, strings.HasSuffix(survivor.readFiles()["code.txt"], "main\n"), description)
	}
	for _, content := range saved {
		require.True(t, survivor.isReachable(content), "%q is lost after %s", content, description)
	}
	return stepCount > stepIndex
}

func TestNoWriteLosesASavedByte(t *testing.T) {
	t.Parallel()
	diverged := newDivergedClone(t)
	for seed, name := range slices.Sorted(maps.Keys(writingCommands)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command, template := writingCommands[name], diverged.copyClone(t)
			template.runGit("update-index", "--refresh")
			if command.isSparse {
				template.runGit("sparse-checkout", "set", "--sparse-index", "old")
			}
			if command.operation != "" {
				template.stopOperation(command.operation)
			}
			for obstacleName := range obstacles {
				c, saved := command.newTrial(t, template, obstacleName)
				oldFiles := c.readFiles()

				err := command.run(c, c.openRepository())

				if slices.Contains(command.storedObstacles, obstacleName) {
					require.NoError(t, err, obstacleName)
				} else if err != nil {
					require.Equal(t, oldFiles, c.readFiles(), obstacleName)
				}
				for _, content := range saved {
					require.True(t, c.isReachable(content), "%q is lost with obstacle %q", content, obstacleName)
				}
			}
			random := rand.New(rand.NewPCG(uint64(seed), 2))
			stepIndex := 0
			for command.runWithFault(t, template, random, stepIndex) {
				stepIndex++
			}
			require.Greater(t, stepIndex, len(editedPaths))
		})
	}
}

func TestUpdateReplacesHardLinksAndFilesWithANewCtime(t *testing.T) {
	t.Parallel()
	c := newDivergedClone(t)
	getPath := func(path string) string { return filepath.Join(c.git.Directory, path) }
	require.NoError(t, os.Remove(getPath("hidden.txt")))
	require.NoError(t, os.Link(getPath("plain.txt"), getPath("hidden.txt")))
	repo := c.openRepository()
	faultsByRoot.Store(repo.Root, sync.OnceValue(func() error { return os.Chmod(getPath("harbor.bin"), 0o555) }))

	require.NoError(t, MoveBranch(t.Context(), repo, c.resolveCommit("refs/heads/other")))

	require.Empty(t, c.listGitChanges())
}

func TestPartialCopyOfAKilledWriteIsIgnored(t *testing.T) {
	t.Parallel()
	c, _ := newCloneBeforeCommit(t, "asset", "new\n")
	path, remove, err := createIgnoredDirectory(filepath.Join(c.git.Directory, "."+snapshot.WriteDirectoryName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("partial"), 0o666))

	changes, err := snapshot.ListChanges(t.Context(), c.openRepository())

	require.NoError(t, err)
	require.Empty(t, changes)
	require.Empty(t, c.listGitChanges())
	remove()
	require.NoDirExists(t, filepath.Dir(path))
}

func TestConversionToLFSKeepsAllBytesBesideASmallWorkingFile(t *testing.T) {
	t.Parallel()
	content := strings.Repeat("\x00content", 10_000)
	c, revision := newCloneBeforeCommit(t, "harbor.bin", content)
	c.runGit("lfs", "install", "--local", "--skip-repo")
	c.writeFile(".gitattributes", "*.bin filter=lfs -text\n")
	c.writeFile("harbor.bin", "small")
	repo := c.openRepository()
	files, err := repo.Trees.LookUpFiles(revision, []string{"harbor.bin"})
	require.NoError(t, err)

	files, err = MatchLFSAttributes(t.Context(), repo, files)

	require.NoError(t, err)
	require.Contains(t, c.runGit("cat-file", "blob", files[0].ID.String()), fmt.Sprint("size ", len(content)))
	require.Equal(t, content, c.runGit("cat-file", "--filters", "--path=harbor.bin", files[0].ID.String()))
}
