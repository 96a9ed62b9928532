package trees_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo/objectdb"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/gittest"
)

func hasDirectoryClash(files map[string]trees.File) bool {
	for path := range files {
		for other := range files {
			if strings.HasPrefix(other, path+"/") {
				return true
			}
		}
	}
	return false
}

func TestRandomEditsAndDiffsEqualThoseOfGit(t *testing.T) {
	t.Parallel()
	repository := gittest.Init(t)
	db := objectdb.Open(repository.GetPath(".git/objects"), nil)
	store, random := trees.New(db), rand.New(rand.NewPCG(1, 0))
	blobs, err := db.Write(object.TypeBlob, []byte("one"), []byte("two"))
	require.NoError(t, err)
	// "a" sorts before or after "a.b" and "a-", depending on whether it is a directory.
	names := []string{"a", "a.b", "a-", "a0", "A", "é"}
	modes := []object.Mode{object.ModeFile, object.ModeFile, object.ModeExecutable, object.ModeSymlink, object.ModeGitlink}
	root, files, clashCount := object.EmptyTreeID, map[string]trees.File{}, 0
	for range 150 {
		var edits []trees.File
		expected := maps.Clone(files)
		for _, path := range slices.Sorted(maps.Keys(files)) {
			if random.IntN(5) == 0 {
				edits = append(edits, trees.File{Path: path})
				delete(expected, path)
			}
		}
		for range random.IntN(4) {
			path := names[random.IntN(len(names))]
			for range random.IntN(3) {
				path += "/" + names[random.IntN(len(names))]
			}
			expected[path] = trees.File{Path: path, Mode: modes[random.IntN(len(modes))], ID: blobs[random.IntN(len(blobs))]}
			edits = append(edits, expected[path])
		}
		newRoot, err := store.Edit(root, edits)
		if hasDirectoryClash(expected) {
			require.ErrorIs(t, err, trees.ErrDirectoryClash)
			clashCount++
			continue
		}
		require.NoError(t, err)
		var entries strings.Builder
		for path, file := range expected {
			fmt.Fprintf(&entries, "%o %s\t%s\x00", file.Mode, file.ID, path)
			actual, err := store.LookUpInTree(newRoot, path)
			require.NoError(t, err)
			require.Equal(t, file, actual)
		}
		differences, err := store.Diff(root, newRoot)
		require.NoError(t, err)
		var actual, reference []string
		for _, d := range differences {
			actual = append(actual, fmt.Sprintf(":%06o %06o %s %s %s", d.Old.Mode, d.New.Mode, d.Old.ID, d.New.ID, d.New.Path))
		}
		output := repository.Run("diff-tree", "-r", "-z", "--no-renames", root.String(), newRoot.String())
		for record := range slices.Chunk(strings.FieldsFunc(output, func(r rune) bool { return r == 0 }), 2) {
			reference = append(reference, record[0][:len(record[0])-1]+record[1])
		}
		require.Equal(t, reference, actual)
		repository.Run("read-tree", "--empty")
		repository.WithInput(entries.String()).Run("update-index", "-z", "--index-info")
		require.Equal(t, repository.ReadID("write-tree"), newRoot)
		root, files = newRoot, expected
	}
	require.Positive(t, clashCount)
}

func TestLookupsIgnoreLetterCaseAndUnicodeForm(t *testing.T) {
	t.Parallel()
	repository := gittest.Init(t)
	for _, path := range []string{"Art/Café.png", "Art/café.PNG.meta", "Art/Café.png.uid/notes", "art/Rock.png", "art/rock.png"} {
		repository.WriteFile(path, path)
	}
	commit := repository.CommitAll()
	store := trees.New(objectdb.Open(repository.GetPath(".git/objects"), nil))
	for typed, expected := range map[string]string{
		"ART/cafe\u0301.png": "Art/Café.png", "Art/rock.png": "art/Rock.png", "art/rock.png": "art/rock.png", "Art": "", "Art/Café.png/x": "",
	} {
		file, err := store.LookUpFile(commit, typed)
		require.NoError(t, err)
		if expected == "" {
			require.Equal(t, trees.File{Path: typed}, file)
		} else {
			require.Equal(t, trees.File{Path: expected, Mode: object.ModeFile, ID: repository.ReadID("rev-parse", "HEAD:"+expected)}, file)
		}
	}
	sidecars, err := store.ListSidecars(commit, "Art/Café.png")
	require.NoError(t, err)
	require.Len(t, sidecars, 1)
	require.Equal(t, "Art/café.PNG.meta", sidecars[0].Path)
	fileCount := 0
	require.NoError(t, store.WalkFiles(commit, "ART", func(trees.File) error { fileCount++; return nil }))
	require.Equal(t, 5, fileCount)

	root, err := store.ReplaceInCommit(commit, []trees.File{{Path: "Art/CAFÉ.png", Mode: object.ModeFile, ID: object.EmptyBlobID}})
	require.NoError(t, err)
	paths, err := store.ListDifferentPaths(commit, root)
	require.NoError(t, err)
	require.Equal(t, []string{"Art/CAFÉ.png", "Art/Café.png"}, paths)
	paths, err = store.ListDifferentPaths(oid.Zero, commit)
	require.NoError(t, err)
	require.Len(t, paths, 5)
}
