package treeindex

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

func encodeTree(files map[string]byte) (content []byte) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		content = object.AppendTreeEntry(content, object.TreeEntry{Mode: object.ModeFile, Name: []byte(name), ID: oid.ID{files[name]}})
	}
	return content
}

func newTestTree(files map[string]byte) *Tree {
	tree, _ := NewTree(delta.NewRope(encodeTree(files))) // It parses.
	return &tree
}

func newWideDirectory(prefix string) map[string]byte {
	files := make(map[string]byte)
	for index := range 500 {
		files[fmt.Sprint(prefix, index)] = 1
	}
	return files
}

func describeMatches(matches []Match) (descriptions []string) {
	for _, match := range matches {
		descriptions = append(descriptions, fmt.Sprintf("%s %d %s", match.Name, match.ID[0], match.Rest))
	}
	return slices.Sorted(slices.Values(descriptions))
}

func TestWholeTreeAndPatchMatchLinearSearch(t *testing.T) {
	// U+212A, the Kelvin sign, folds to an ASCII letter.
	names := rapid.StringMatching("(k|K|\u212a|\u00e9|e\u0301|\u00df|ss|\\\\k){1,2}")
	rapid.Check(t, func(t *rapid.T) {
		files := newWideDirectory("asset")
		maps.Copy(files, rapid.MapOfN(names, rapid.Byte(), 0, 30).Draw(t, "base"))
		base := newTestTree(files)
		maps.Copy(files, rapid.MapOfN(names, rapid.Byte(), 0, 10).Draw(t, "set"))
		for _, name := range rapid.SliceOfN(names, 0, 10).Draw(t, "deleted") {
			delete(files, name)
		}
		whole := newTestTree(files)
		patched, _ := NewPatch(oid.ID{1}, base, delta.NewRope(encodeTree(files)))
		if !bytes.Equal(patched.GetContent(base).Bytes(), encodeTree(files)) {
			t.Fatal("the patch has the wrong content")
		}

		for _, components := range rapid.SliceOfN(rapid.SliceOfN(names, 1, 2), 10, 10).Draw(t, "paths") {
			key := filekey.FromPath(strings.Join(components, "/"))
			var expected []string
			for name, id := range files {
				if rest, isMatch := strings.CutPrefix(string(key)+"/", string(filekey.FromPath(name))+"/"); isMatch {
					expected = append(expected, fmt.Sprintf("%s %d %s", name, id, strings.TrimSuffix(rest, "/")))
				}
			}
			slices.Sort(expected)
			for _, tree := range []*Tree{whole, &patched} {
				matches := tree.AppendMatches(nil, base, key)
				if actual := describeMatches(matches); !slices.Equal(actual, expected) {
					t.Fatalf("key %q matches %q; expected %q", key, actual, expected)
				}
			}
		}
	})
}

func TestOnlyVersionsOfOneDirectoryAreSimilar(t *testing.T) {
	var similarity SimilarityIndex
	files := newWideDirectory("asset")
	base := newTestTree(files)
	other := delta.NewRope(encodeTree(newWideDirectory("other")))
	similarity.Add(oid.ID{1}, base.GetContent(nil))
	similarity.Add(oid.ID{2}, other)
	files["asset0"], files["asset1"], files["asset99"] = 2, 2, 2
	edited := delta.NewRope(encodeTree(files))
	if similar := similarity.FindSimilar(edited); !slices.Equal(similar, []oid.ID{{1}}) {
		t.Errorf("FindSimilar returned %v", similar)
	}
	_, isOtherSimilar := NewPatch(oid.ID{1}, base, other)
	patched, isEditSimilar := NewPatch(oid.ID{1}, base, edited)
	if isOtherSimilar || !isEditSimilar || patched.GetByteCount() > base.GetByteCount()/20 {
		t.Error("a patch of an unrelated tree exists, or one of three edits is large")
	}
}
