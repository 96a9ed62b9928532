package treeindex

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

func encodeTree(files map[string]byte) (content []byte) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		content = object.AppendTreeEntry(content, object.TreeEntry{Mode: object.ModeFile, Name: []byte(name), ID: oid.ID{files[name]}})
	}
	return content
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

func TestIndexAndOverlayMatchLinearSearch(t *testing.T) {
	// U+212A, the Kelvin sign, folds to an ASCII letter.
	names := rapid.StringMatching("(k|K|\u212a|\u00e9|e\u0301|\u00df|ss|\\\\k){1,2}")
	rapid.Check(t, func(t *rapid.T) {
		files := newWideDirectory("asset")
		maps.Copy(files, rapid.MapOfN(names, rapid.Byte(), 0, 30).Draw(t, "base"))
		base, _ := New(encodeTree(files))
		maps.Copy(files, rapid.MapOfN(names, rapid.Byte(), 0, 10).Draw(t, "set"))
		for _, name := range rapid.SliceOfN(names, 0, 10).Draw(t, "deleted") {
			delete(files, name)
		}
		index, _ := New(encodeTree(files))
		overlay := NewOverlay(base, encodeTree(files))

		for _, components := range rapid.SliceOfN(rapid.SliceOfN(names, 1, 2), 10, 10).Draw(t, "paths") {
			key := filekey.FromPath(strings.Join(components, "/"))
			var expected []string
			for name, id := range files {
				if rest, isMatch := strings.CutPrefix(string(key)+"/", string(filekey.FromPath(name))+"/"); isMatch {
					expected = append(expected, fmt.Sprintf("%s %d %s", name, id, strings.TrimSuffix(rest, "/")))
				}
			}
			slices.Sort(expected)
			for _, matches := range [][]Match{index.AppendMatches(nil, key), overlay.AppendMatches(nil, base, key)} {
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
	base, _ := New(encodeTree(files))
	other := encodeTree(newWideDirectory("other"))
	similarity.Add(oid.ID{1}, base.GetContent())
	similarity.Add(oid.ID{2}, other)
	files["asset0"], files["asset1"], files["asset99"] = 2, 2, 2
	if similar := similarity.FindSimilar(encodeTree(files)); !slices.Equal(similar, []oid.ID{{1}}) {
		t.Errorf("FindSimilar returned %v", similar)
	}
	if NewOverlay(base, other) != nil || NewOverlay(base, encodeTree(files)).GetByteCount() > base.GetByteCount()/50 {
		t.Error("an overlay of an unrelated tree exists, or one of three edits is large")
	}
}
