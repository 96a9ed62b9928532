package checkout

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

func TestMain(m *testing.M) {
	for name, value := range map[string]string{"GIT_CONFIG_NOSYSTEM": "1", "GIT_CONFIG_GLOBAL": os.DevNull, "GIT_TEST_CHECK_CACHE_TREE": "1"} {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	m.Run()
}

func TestClassifyOverlap(t *testing.T) {
	version := func(name byte) trees.File {
		if name == '-' {
			return trees.File{}
		}
		return trees.File{Mode: object.ModeFile, ID: oid.ID{name}}
	}
	// A key has the committed, staged, working and updated version.
	for versions, expected := range map[string]overlap{
		"aabc": overlapEdit, "abbc": overlapEdit, "abac": overlapEdit, "abcc": overlapEdit, "aab-": overlapEdit, "--ab": overlapEdit,
		"a--c": overlapEdit, "ac-c": overlapEdit, "ab--": overlapEdit, "a-ac": overlapEdit,
		"aa-c": overlapMissing, "aa--": overlapDelete, "a---": overlapDelete,
		"aacc": overlapCurrent, "accc": overlapCurrent, "--cc": overlapCurrent,
	} {
		local := snapshot.LocalVersions{Committed: version(versions[0]), Staged: version(versions[1]), Working: version(versions[2])}
		require.Equal(t, expected, classifyOverlap(local, version(versions[3])), versions)
	}
}

// testClone has commits of random files.
type testClone struct {
	t       *testing.T
	git     gitcli.Runner
	random  *rand.Rand
	commits []oid.ID
}

var testPaths = []string{"a.bin", "a.txt", "in/b.bin", "in/b.txt", "in/c", "in/c/d.bin", "in/deep/e", "out/f.bin", "out/g", "out/g/h.txt", "in"}

func (c testClone) runGit(arguments ...string) string {
	output, err := c.git.Read(c.t.Context(), arguments...)
	require.NoError(c.t, err)
	return output
}

// changeFile deletes or replaces a random path. Each content has the same size.
func (c testClone) changeFile() {
	path := filepath.Join(c.git.Directory, testPaths[c.random.IntN(len(testPaths))])
	for parent := filepath.Dir(path); parent != c.git.Directory; parent = filepath.Dir(parent) {
		if info, err := os.Lstat(parent); err == nil && !info.IsDir() {
			require.NoError(c.t, os.Remove(parent))
		}
	}
	require.NoError(c.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.RemoveAll(path)))
	switch content := fmt.Sprintf("%09d\r\n", c.random.IntN(1e9)); c.random.IntN(8) {
	case 0:
	case 1:
		require.NoError(c.t, os.Symlink("absent", path))
	default:
		require.NoError(c.t, os.WriteFile(path, []byte(content), []fs.FileMode{0o666, 0o666, 0o777}[c.random.IntN(3)]))
	}
}

func newTestClone(t *testing.T, seed uint64) testClone {
	c := testClone{t: t, git: gitcli.Runner{Directory: t.TempDir()}, random: rand.New(rand.NewPCG(seed, 1))}
	c.runGit("init", "--initial-branch=main")
	c.runGit("lfs", "install", "--local", "--skip-repo")
	require.NoError(t, os.WriteFile(filepath.Join(c.git.Directory, ".gitattributes"), []byte("*.bin filter=lfs -text\n*.txt text eol=crlf\n"), 0o666))
	for range 5 {
		for range 7 {
			c.changeFile()
		}
		c.runGit("add", "--all")
		c.runGit("-c", "user.name=a", "-c", "user.email=a@example.com", "commit", "--allow-empty", "--message=random")
		commit, err := oid.Parse(c.runGit("rev-parse", "HEAD"))
		require.NoError(t, err)
		c.commits = append(c.commits, commit)
	}
	return c
}

// readFiles returns the type, mode and content of each working file.
func (c testClone) readFiles() map[string]string {
	files := map[string]string{}
	require.NoError(c.t, filepath.Walk(c.git.Directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.IsDir() && info.Name() == ".git" {
			return fs.SkipDir
		}
		if err == nil && !info.IsDir() && info.Name() != ".git" {
			content, _ := os.ReadFile(path) // A link has no target.
			files[strings.TrimPrefix(path, c.git.Directory+"/")] = fmt.Sprint(info.Mode(), string(content))
		}
		return err
	}))
	return files
}

// listGitChanges returns the paths that Git shows as changed, and whether each is staged.
func (c testClone) listGitChanges() map[string]bool {
	isStaged := map[string]bool{}
	for _, record := range gitcli.SplitFields(c.runGit("--no-optional-locks", "-c", "index.sparse=false", "status", "-z", "--no-renames", "--untracked-files=all")) {
		isStaged[record[3:]] = isStaged[record[3:]] || record[0] != ' ' && record[0] != '?'
	}
	return isStaged
}

// checkUpdate compares the scan with Git's, and then the files after an update to a random commit with expectedFiles of that commit.
func (c testClone) checkUpdate(expectedFiles []map[string]string) (hasChanges bool) {
	t := c.t
	repo, err := gitrepo.Open(t.Context(), c.git.Directory)
	require.NoError(t, err)
	changes, err := snapshot.ListChanges(t.Context(), repo)
	require.NoError(t, err)
	isStaged := map[string]bool{}
	for _, change := range changes {
		isStaged[change.Path] = isStaged[change.Path] || change.IsStaged
	}
	require.Equal(t, c.listGitChanges(), isStaged)
	head, oldFiles, target := c.runGit("rev-parse", "HEAD"), c.readFiles(), c.random.IntN(len(c.commits))

	err = MoveBranch(t.Context(), repo, c.commits[target])

	expected := maps.Clone(expectedFiles[target])
	if _, isBlocked := errors.AsType[*BlockedError](err); isBlocked && len(changes) > 0 {
		expected = oldFiles
	} else {
		require.NoError(t, err)
		head = c.commits[target].String()
		for path := range c.listGitChanges() {
			require.Contains(t, isStaged, path)
		}
		for path := range isStaged {
			if expected[path] = oldFiles[path]; oldFiles[path] == "" {
				delete(expected, path)
			}
		}
	}
	require.Equal(t, expected, c.readFiles())
	require.Equal(t, head, c.runGit("rev-parse", "HEAD"))
	return len(changes) > 0
}

// runRandomUpdates makes local changes before every second update.
func (c testClone) runRandomUpdates() {
	t := c.t
	// Git's own checkouts are the reference.
	var expectedFiles []map[string]string
	for _, commit := range c.commits {
		c.runGit("reset", "--hard", commit.String())
		expectedFiles = append(expectedFiles, c.readFiles())
	}
	for step := range 10 {
		for range step % 2 * (1 + c.random.IntN(2)) {
			c.changeFile()
			if c.random.IntN(3) == 0 {
				c.runGit("add", "--sparse", "--all")
			}
		}
		if hasChanges := c.checkUpdate(expectedFiles); !hasChanges {
			require.NoError(t, c.git.Run(t.Context(), "diff-files", "--quiet"), "an entry lacks its file's stat data")
			require.Equal(t, c.runGit("rev-parse", "HEAD:"), c.runGit("write-tree"))
			continue
		}
		c.runGit("read-tree", "--empty")
		for path := range c.readFiles() {
			require.NoError(t, os.RemoveAll(filepath.Join(c.git.Directory, strings.Split(path, "/")[0])))
		}
		c.runGit("reset", "--hard")
	}
}

func TestScanAndUpdateAgreeWithGit(t *testing.T) {
	for name, command := range map[string]string{
		"whole":        "update-index --index-version=4",
		"cone":         "sparse-checkout set --cone --no-sparse-index --skip-checks in",
		"sparse index": "sparse-checkout set --cone --sparse-index --skip-checks in",
		"patterns":     "sparse-checkout set --no-cone /* !*.txt",
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				c := newTestClone(t, seed+uint64(len(name))<<8)
				c.runGit(strings.Fields(command)...)
				c.runRandomUpdates()
			})
		}
	}
}

// The delay of the save grows until it falls after the update, so some saves fall into each of its phases.
func TestSaveAtAnyMomentOfAnUpdateIsKeptAndShown(t *testing.T) {
	t.Parallel()
	c := newTestClone(t, 0)
	var paths []string
	for number := range 30 {
		paths = append(paths, filepath.Join(c.git.Directory, fmt.Sprint(number, ".bin")))
	}
	for _, content := range []string{"old", "new"} {
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o666))
		}
		c.runGit("add", "--all")
		c.runGit("-c", "user.name=a", "-c", "user.email=a@example.com", "commit", "--message="+content)
	}
	target, err := oid.Parse(c.runGit("rev-parse", "HEAD"))
	require.NoError(t, err)
	for delay, isAfterUpdate := time.Duration(0), false; !isAfterUpdate; delay += delay/8 + 500*time.Microsecond {
		c.runGit("reset", "--hard", target.String()+"~")
		repo, err := gitrepo.Open(t.Context(), c.git.Directory)
		require.NoError(t, err)
		path, saveResult := paths[c.random.IntN(len(paths))], make(chan error, 1)
		time.AfterFunc(delay, func() { saveResult <- os.WriteFile(path, []byte("own"), 0o666) })

		err = MoveBranch(t.Context(), repo, target)

		isAfterUpdate = err == nil && len(saveResult) == 0
		require.NoError(t, <-saveResult)
		if err != nil {
			require.ErrorAs(t, err, new(*BlockedError))
		}
		require.True(t, strings.HasSuffix(c.readFiles()[filepath.Base(path)], "own"), delay)
		require.Equal(t, []string{filepath.Base(path)}, slices.Collect(maps.Keys(c.listGitChanges())), delay)
	}
}

func TestUpdateRefusesAPathOutsideTheWorkingTree(t *testing.T) {
	t.Parallel()
	c := newTestClone(t, 0)
	repo, err := gitrepo.Open(t.Context(), c.git.Directory)
	require.NoError(t, err)
	for _, path := range []string{"../escaped", ".git/config", "in/.GIT/config", "in/../a.txt", "/escaped"} {
		write := treeWrite{}
		write.addFile(trees.File{Path: path, Mode: object.ModeFile, ID: object.EmptyBlobID})
		require.ErrorContains(t, applyWrite(t.Context(), repo, write), "not a valid path")
	}
}
