package object

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/oid"
)

// ambiguousID generates IDs full of NULs and text that looks like the start of an entry.
var ambiguousID = rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{"\x00", "100644 ", "x", "xxxxxxxxxx"}), oid.Size, oid.Size),
	func(parts []string) (id oid.ID) {
		var joined []byte
		for _, part := range parts {
			joined = append(joined, part...)
		}
		return oid.FromBytes(joined)
	})

func encodeFiles(files map[string]oid.ID) (content []byte) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		content = AppendTreeEntry(content, TreeEntry{Mode: ModeFile, Name: []byte(name), ID: files[name]})
	}
	return content
}

func TestDiffAndDeltaMatchMapModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.StringMatching(`[a-c]{1,3}(\.long-file-extension)?`)
		oldFiles := rapid.MapOfN(names, ambiguousID, 0, 80).Draw(t, "old")
		newFiles := maps.Clone(oldFiles)
		maps.Copy(newFiles, rapid.MapOfN(names, ambiguousID, 0, 4).Draw(t, "set"))
		for _, name := range rapid.SliceOfN(names, 0, 4).Draw(t, "deleted") {
			delete(newFiles, name)
		}
		oldTree, newTree := encodeFiles(oldFiles), encodeFiles(newFiles)

		patched := maps.Clone(oldFiles)
		err := DiffTreeEntries(oldTree, newTree, func(change TreeChange) error {
			if bytes.Equal(change.OldBytes, change.NewBytes) || !bytes.HasPrefix(oldTree[change.OldOffset:], change.OldBytes) {
				t.Fatalf("change %+v is empty or has the wrong offset", change)
			}
			if delete(patched, string(change.Old.Name)); change.New.Mode != 0 {
				patched[string(change.New.Name)] = change.New.ID
			}
			return nil
		})
		if err != nil || !maps.Equal(patched, newFiles) {
			t.Fatalf("the changes give %v, error %v; expected %v", patched, err, newFiles)
		}
		if result, err := delta.Apply(oldTree, MaxTreeSize, EncodeTreeDelta(oldTree, newTree, MaxTreeSize)); err != nil || !bytes.Equal(result, newTree) {
			t.Fatalf("the delta gives %q, error %v; expected %q", result, err, newTree)
		}
	})
}
