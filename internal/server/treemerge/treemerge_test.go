package treemerge_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/gitstore"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// tree maps paths to contents.
type tree map[string]string

func newMerger(t *testing.T) (treemerge.Merger, *gitstore.Repository) {
	store := must(gitstore.Open(gitstore.Config{Directory: t.TempDir()}))
	t.Cleanup(func() { _ = store.Close() })
	repository := must(store.OpenRepository("game"))
	workspace := repository.NewIncoming()
	return treemerge.Merger{Workspace: workspace, Source: workspace.Reader}, repository
}

func writeCommit(workspace *gitstore.Incoming, contents tree, parents ...oid.ID) oid.ID {
	var files []gitstore.File
	for path, content := range contents {
		blob := must(workspace.WriteObject(object.TypeBlob, []byte(content)))
		files = append(files, gitstore.File{Path: path, Entry: gitstore.Entry{Mode: object.ModeFile, ID: blob}})
	}
	author := object.Signature{Name: "Ada", Email: "ada@example.com", Time: time.Unix(1e9, 0).UTC()}
	root := must(workspace.EditTree(oid.Zero, files))
	return must(workspace.WriteCommit(&object.Commit{Tree: root, Parents: parents, Author: author, Committer: author, Message: "Edit\n"}))
}

// changeTree deletes, edits or creates files. A new file may replace a directory,
// and the reverse. No two paths have similar content, so Git sees no rename.
func changeTree(random *rand.Rand, base tree, changeCount int) tree {
	paths := []string{"a", "a/x", "a/y", "a.b", "b", "b/c", "b/c/z", "image"}
	changed := maps.Clone(base)
	for range changeCount {
		path := paths[random.IntN(len(paths))]
		content, exists := changed[path]
		switch {
		case !exists:
			maps.DeleteFunc(changed, func(other, _ string) bool {
				return strings.HasPrefix(other, path+"/") || strings.HasPrefix(path, other+"/")
			})
			for line := range 8 {
				changed[path] += fmt.Sprintf("%s %d\n", path, line)
			}
			if path == "image" {
				changed[path] += "\x00"
			}
		case random.IntN(4) == 0:
			delete(changed, path)
		default:
			changed[path] = strings.Replace(content, fmt.Sprintf("%d\n", random.IntN(8)), fmt.Sprintf("edit %c\n", 'a'+random.IntN(2)), 1)
		}
	}
	return changed
}

func TestMergeAgreesWithGitUnlessBothSidesDeleteAFile(t *testing.T) {
	t.Parallel()
	merger, repository := newMerger(t)
	merger.MergesText = true
	workspace, outcomeCounts := merger.Workspace, map[string]int{}
	var sides [][2]oid.ID
	var hasSharedDelete []bool
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		files := changeTree(random, tree{"seed": fmt.Sprint(seed)}, 8)
		base := writeCommit(workspace, files)
		left, right := changeTree(random, files, 3), changeTree(random, files, 3)
		sides = append(sides, [2]oid.ID{writeCommit(workspace, left, base), writeCommit(workspace, right, base)})
		hasSharedDelete = append(hasSharedDelete, slices.ContainsFunc(slices.Collect(maps.Keys(files)), func(path string) bool {
			return left[path] == "" && right[path] == ""
		}))
	}
	require.NoError(t, errors.Join(workspace.Commit(), repository.Flush()))
	for seed, side := range sides {
		git := exec.CommandContext(t.Context(), "git", "--git-dir", repository.GetDirectory(), "merge-tree", "--write-tree", side[0].String(), side[1].String())
		git.Env = []string{"GIT_CONFIG_NOSYSTEM=1", "PATH=" + os.Getenv("PATH")}
		output, err := git.Output()
		expected := strings.TrimSpace(string(output))
		if git.ProcessState.ExitCode() == 1 || (err == nil && hasSharedDelete[seed]) {
			expected = "conflict"
		} else if err != nil {
			t.Fatal(err)
		}

		actual := "conflict"
		merge, err := mergeParents(t, merger, side[0], side[1])
		_, isOverlap := errors.AsType[*treemerge.OverlapError](err)
		switch {
		case isOverlap:
			outcomeCounts["overlap"]++
		case errors.Is(err, gitstore.ErrPathConflict):
			outcomeCounts["path conflict"]++
		default:
			outcomeCounts["clean"]++
			actual = must(workspace.GetTree(must(merge, err))).String()
		}
		if actual != expected {
			t.Errorf("seed %d: Merge gave %s (%v); git gave %s", seed, actual, err, output)
		}
	}
	if len(outcomeCounts) != 3 {
		t.Errorf("outcomes = %v; expected all three kinds", outcomeCounts)
	}
}

func TestMergeRefusesUnrelatedHistories(t *testing.T) {
	t.Parallel()
	merger, _ := newMerger(t)
	left, right := writeCommit(merger.Workspace, tree{"a": "1"}), writeCommit(merger.Workspace, tree{"b": "1"})
	if _, err := merger.MergeSubmit(t.Context(), left, right, nil); !errors.Is(err, treemerge.ErrNoMergeBase) {
		t.Errorf("error = %v; expected %v", err, treemerge.ErrNoMergeBase)
	}
}

func TestRebaseCopiesEachCommitAndRefusesAnyOverlap(t *testing.T) {
	t.Parallel()
	merger, _ := newMerger(t)
	workspace := merger.Workspace
	base := writeCommit(workspace, tree{"a": "1\n2\n3\n4\n5\n", "old": "0"})
	first := writeCommit(workspace, tree{"a": "one\n2\n3\n4\n5\n"}, base)
	commits := []oid.ID{first, writeCommit(workspace, tree{"a": "ONE\n2\n3\n4\n5\n"}, first)}
	tip := writeCommit(workspace, tree{"a": "1\n2\n3\n4\n5\n", "old": "0", "b": "1"}, base)

	expected := writeCommit(workspace, tree{"a": "ONE\n2\n3\n4\n5\n", "b": "1"}, writeCommit(workspace, tree{"a": "one\n2\n3\n4\n5\n", "b": "1"}, tip))
	require.Equal(t, expected, must(merger.Rebase(t.Context(), tip, commits)))
	for _, onto := range []oid.ID{expected, first, writeCommit(workspace, tree{"a": "1\n2\n3\n4\nfive\n"}, base)} {
		_, err := merger.Rebase(t.Context(), onto, commits)
		require.Equal(t, &treemerge.OverlapError{Path: "a", IsIdentical: onto == first}, err)
	}
}

func TestSeriesThatUndoesAChangeOfTheTipIsAnOverlap(t *testing.T) {
	t.Parallel()
	merger, _ := newMerger(t)
	merger.MergesText = true
	workspace, baseFiles := merger.Workspace, tree{"a": "1\n2\n3\n4\n5\n"}
	base := writeCommit(workspace, baseFiles)
	first := writeCommit(workspace, tree{"a": "one\n2\n3\n4\n5\n"}, base)
	commits := []oid.ID{first, writeCommit(workspace, baseFiles, first)}
	overlap := &treemerge.OverlapError{Path: "a"}

	for content, expected := range map[string]error{"one\n2\n3\n4\n5\n": overlap, "one\n2\n3\n4\nfive\n": overlap, "1\n2\n3\n4\nfive\n": nil} {
		tip := writeCommit(workspace, tree{"a": content, "b": "1"}, base)
		_, rebaseError := merger.Rebase(t.Context(), tip, commits)
		require.Equal(t, expected, rebaseError, content)
	}
}

func mergeParents(t *testing.T, merger treemerge.Merger, tip, other oid.ID) (oid.ID, error) {
	commit := *must(merger.Workspace.ReadCommit(other))
	commit.Parents = []oid.ID{tip, other}
	merge, err := merger.MergeParents(t.Context(), commit)
	return merge.Result, err
}

func TestSubmitMergeRefusesEveryPathThatTheBranchHasChanged(t *testing.T) {
	t.Parallel()
	merger, _ := newMerger(t)
	workspace := merger.Workspace
	base := writeCommit(workspace, tree{"edited": "0", "restored": "0"})
	first := writeCommit(workspace, tree{"edited": "1", "restored": "1"}, base)
	submitted := writeCommit(workspace, tree{"edited": "1", "restored": "0"}, first)
	counts := must(treemerge.CountChanges(t.Context(), workspace.Reader, []oid.ID{first, submitted}))
	for name, test := range map[string]struct {
		tip      tree
		expected error
	}{
		"another path":       {tree{"edited": "0", "restored": "0", "other": "1"}, nil},
		"another edit":       {tree{"edited": "2", "restored": "0"}, &treemerge.OverlapError{Path: "edited"}},
		"an equal edit":      {tree{"edited": "1", "restored": "0"}, &treemerge.OverlapError{Path: "edited", IsIdentical: true}},
		"the reverted state": {tree{"edited": "0", "restored": "1"}, &treemerge.OverlapError{Path: "restored"}},
	} {
		tip := writeCommit(workspace, test.tip, base)
		merge, err := merger.MergeSubmit(t.Context(), tip, submitted, counts)
		require.Equal(t, test.expected, err, name)
		if err == nil {
			require.Equal(t, writeCommit(workspace, tree{"edited": "1", "restored": "0", "other": "1"}, tip, submitted), merge)
			require.Equal(t, merge, must(merger.MergeLargeSubmit(t.Context(), tip, submitted, counts)))
		}
	}
}
