package gitindex

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

type repository struct {
	t    *testing.T
	git  gitcli.Runner
	file *File
}

// longName needs two bytes for its length in version 4.
var longName = "a/" + strings.Repeat("é", 100)

func newRepository(t *testing.T) repository {
	directory := t.TempDir()
	git := gitcli.Runner{Directory: directory}.WithEnvironment("GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_TEST_CHECK_CACHE_TREE=1")
	r := repository{t, git.WithSetting("user.name", "a").WithSetting("user.email", "a@example.com"), NewFile(filepath.Join(directory, ".git", "index"))}
	r.runGit("init")
	paths := []string{longName, "a/ü", "a.txt", "a0", "b/c/d", "b/c/e", "b/f", "z"}
	for number := range 200 {
		paths = append(paths, fmt.Sprint("wide/", number))
	}
	for _, path := range paths {
		r.writeFile(path, path)
	}
	r.runGit("add", ".")
	r.runGit("commit", "--message=first")
	return r
}

func (r repository) runGit(arguments ...string) string {
	output, err := r.git.Read(r.t.Context(), arguments...)
	require.NoError(r.t, err)
	return output
}

func (r repository) writeFile(path, content string) {
	path = filepath.Join(r.git.Directory, path)
	require.NoError(r.t, os.MkdirAll(filepath.Dir(path), 0o777))
	require.NoError(r.t, os.WriteFile(path, []byte(content), 0o666))
}

func (r repository) readTree(id oid.ID) ([]byte, error) {
	content, _, err := r.git.Capture(r.t.Context(), "cat-file", "tree", id.String())
	return []byte(content), err
}

func (r repository) resolveID(name string) oid.ID {
	id, err := oid.Parse(r.runGit("rev-parse", name))
	require.NoError(r.t, err)
	return id
}

func (r repository) updateIndex(isVerified bool, edits ...Entry) {
	lock, err := r.file.Lock(r.t.Context(), 0)
	require.NoError(r.t, err)
	defer lock.Release()
	index, err := lock.Index.Replace(edits, r.readTree)
	require.NoError(r.t, err)
	index, err = index.CacheTrees(r.resolveID("HEAD:"), r.readTree)
	require.NoError(r.t, err)
	index = index.Collapse(func(directory string) bool { return directory != "a" })
	require.NoError(r.t, lock.Commit(index, func(Entry) bool { return isVerified }))
}

// requireAgreement compares the entries and the staged changes with Git's.
func (r repository) requireAgreement() {
	index, err := NewFile(r.file.path).Read()
	require.NoError(r.t, err)
	var listing, changedPaths []string
	for _, entry := range index.Entries {
		listing = append(listing, fmt.Sprintf("%06o %s %d\t%s", uint32(entry.Mode), entry.ID, entry.Stage, entry.Path))
	}
	if !index.IsSparse() { // Git collapses the directories that Replace has expanded.
		require.Equal(r.t, gitcli.SplitFields(r.runGit("ls-files", "--stage", "-z")), listing)
	}
	changes, err := index.DiffTree(r.resolveID("HEAD:"), r.readTree)
	require.NoError(r.t, err)
	for _, change := range changes {
		changedPaths = append(changedPaths, change.Staged.Path)
	}
	require.ElementsMatch(r.t, gitcli.SplitFields(r.runGit("-c", "index.sparse=false", "diff-index", "--cached", "--name-only", "-z", "HEAD")), changedPaths)
}

func TestEditsMatchGitInEachIndexFormat(t *testing.T) {
	for name, commands := range map[string][]string{
		"version 2":       nil,
		"version 3":       {"update-index --skip-worktree z", "update-index --assume-unchanged a0"},
		"version 4":       {"update-index --index-version=4"},
		"split":           {"config splitIndex.maxPercentChange 100", "update-index --split-index", "rm --cached -r wide a0", "add a0", "update-index --chmod=+x z"},
		"sparse":          {"sparse-checkout set --cone --sparse-index a"},
		"untracked cache": {"config core.untrackedCache true", "status"},
		"fsmonitor":       {"config core.fsmonitor /bin/false", "update-index --fsmonitor", "status"},
		"offset tables":   {"config index.threads 4", "update-index --index-version=4 --force-write-index"},
		"no checksum":     {"config index.skipHash true", "update-index --force-write-index"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRepository(t)
			for _, command := range commands {
				r.runGit(strings.Fields(command)...)
			}
			r.requireAgreement()
			before := r.runGit("ls-files", "--sparse", "--debug", "--stage", "-v")
			r.updateIndex(true)
			if name != "split" && name != "fsmonitor" { // Their flags in memory show in the listing.
				require.Equal(t, before, r.runGit("ls-files", "--sparse", "--debug", "--stage", "-v"))
			}
			initialTree := r.runGit("write-tree")
			reference := r.git.WithEnvironment("GIT_INDEX_FILE="+r.file.path+"-reference").WithSetting("core.sparseCheckout", "false")
			require.NoError(t, reference.Run(t.Context(), "read-tree", initialTree))
			paths := []string{longName, "a", "a/new", "a.txt", "a0/x", "b", "b/c", "b/c/d", "b/c/d/deep", "b/f", "wide/7", "new/x"}
			blobs, random := []oid.ID{r.resolveID("HEAD:b/f"), r.resolveID("HEAD:b/c/d"), oid.Zero}, rand.New(rand.NewPCG(1, uint64(len(name))))
			for range 12 {
				edit := Entry{Path: paths[random.IntN(len(paths))], ID: blobs[random.IntN(len(blobs))]}
				if edit.SkipWorktree = name == "sparse" && strings.HasPrefix(edit.Path, "b/"); !edit.ID.IsZero() {
					edit.Mode = object.ModeFile
				}
				r.updateIndex(true, edit)
				require.NoError(t, reference.WithInput(fmt.Sprintf("%o %s\t%s\n", uint32(edit.Mode), edit.ID, edit.Path)).Run(t.Context(), "update-index", "--index-info"))
				r.requireAgreement()
				index, err := r.file.Read()
				require.NoError(t, err)
				entry, err := index.LookUp("wide/8", r.readTree)
				require.NoError(t, err)
				require.Equal(t, name == "split", entry.ID.IsZero())
				if name != "sparse" { // Git 2.56 expands the index, and then reports the trees of staged changes as missing.
					r.runGit("fsck")
				}
				expectedTree, err := reference.Read(t.Context(), "write-tree")
				require.NoError(t, err)
				require.Equal(t, expectedTree, r.runGit("write-tree"))
				require.Equal(t, r.runGit("-c", "core.untrackedCache=false", "--no-optional-locks", "status", "--short"), r.runGit("status", "--short"))
			}
		})
	}
}

func TestConflictsIntentToAddAndResolveUndoSurviveAWrite(t *testing.T) {
	r := newRepository(t)
	blob := r.resolveID("HEAD:z")
	var stages []Entry
	for _, path := range []string{"z", "a0"} {
		stages = append(stages, Entry{Path: path, Mode: object.ModeFile, ID: blob, Stage: 3}, Entry{Path: path, Mode: object.ModeFile, ID: blob, Stage: 1})
	}
	r.updateIndex(true, stages...)
	r.writeFile("planned", "text")
	r.runGit("add", "a0")
	r.runGit("add", "--intent-to-add", "planned")
	status, resolveUndo := r.runGit("status", "--short"), r.runGit("ls-files", "--resolve-undo")
	require.Equal(t, " A planned\nDU z", status)
	require.Contains(t, resolveUndo, "a0")
	r.updateIndex(true)
	r.requireAgreement()
	require.Equal(t, status, r.runGit("status", "--short"))
	require.Equal(t, resolveUndo, r.runGit("ls-files", "--resolve-undo"))
	r.updateIndex(true, Entry{Path: "z"})
	require.Equal(t, resolveUndo+"\n"+strings.ReplaceAll(resolveUndo, "\ta0", "\tz"), r.runGit("ls-files", "--resolve-undo"))
}

func TestWriteDoesNotHideARacilyCleanEdit(t *testing.T) {
	r := newRepository(t)
	r.runGit("config", "core.trustctime", "false")
	past := time.Now().Add(-time.Hour)
	setTime := func(path string) { require.NoError(t, os.Chtimes(filepath.Join(r.git.Directory, path), past, past)) }
	setTime("z")
	r.runGit("add", "z")
	r.writeFile("z", "Z")
	setTime("z")
	setTime(".git/index")
	r.updateIndex(false)
	require.Equal(t, " M z", r.runGit("status", "--short"))
}

func TestLockExcludesGitAndReadSeesItsWrites(t *testing.T) {
	r := newRepository(t)
	r.updateIndex(true)
	lock, err := r.file.Lock(t.Context(), 0)
	require.NoError(t, err)
	require.Error(t, r.git.Run(t.Context(), "rm", "--cached", "z"))
	_, err = r.file.Lock(t.Context(), 0)
	require.ErrorIs(t, err, os.ErrExist)
	cached, err := r.file.Read()
	require.NoError(t, err)
	require.Same(t, lock.Index, cached)
	lock.Release()
	r.runGit("rm", "--cached", "z")
	index, err := r.file.Read()
	require.NoError(t, err)
	require.Zero(t, index.Find("z").Mode)
}

func TestCorruptIndexNeverPanics(t *testing.T) {
	r := newRepository(t)
	r.runGit("rm", "-r", "wide")
	for _, option := range []string{"--index-version=2", "--index-version=4", "--split-index"} {
		r.runGit("update-index", option)
		content, err := os.ReadFile(r.file.path)
		require.NoError(t, err)
		_, _, err = decode(content[:len(content)-1])
		require.Error(t, err)
		for position := range content {
			corrupt := slices.Clone(content)
			corrupt[position] ^= 0xff
			for _, input := range [][]byte{corrupt, content[:position]} {
				require.NotPanics(t, func() {
					if index, link, _ := decode(input); len(link) > oid.Size {
						_, _ = mergeShared(index.Entries, make([]Entry, 8), link[oid.Size:])
					}
				})
			}
		}
	}
}

func TestGitAcceptsTheChecksumOfAnIndexOfSeveralChunks(t *testing.T) {
	r := newRepository(t)
	entries, blob := newLargeEntries()[:40_000], r.resolveID("HEAD:z")
	for position := range entries {
		entries[position].ID = blob
	}
	r.file.Preload()
	r.updateIndex(true, entries...)
	r.runGit("fsck")
}

func newLargeEntries() []Entry {
	entries := make([]Entry, 200_000)
	for number := range entries {
		entries[number] = Entry{Path: fmt.Sprintf("Content/Maps/Area%03d/Actor%06d.uasset", number/400, number), Mode: object.ModeFile}
	}
	return entries
}

func BenchmarkLargeIndex(b *testing.B) {
	entries, path := newLargeEntries(), filepath.Join(b.TempDir(), "index")
	require.NoError(b, New(entries).WriteCopy(path))
	var index *Index
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			index, _ = NewFile(path).Read()
		}
	})
	b.Run("edit and encode", func(b *testing.B) {
		for b.Loop() {
			edited, _ := index.Replace(entries[:1], nil)
			_, _ = edited.encode(io.Discard)
		}
	})
}
