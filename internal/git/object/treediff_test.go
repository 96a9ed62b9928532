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

// drawRope returns content in runs that end at arbitrary bytes.
func drawRope(t *rapid.T, content []byte) delta.Rope {
	builder := delta.NewBuilder(content)
	offset := 0
	for index, length := range rapid.SliceOfN(rapid.IntRange(1, 300), 0, 30).Draw(t, "run lengths") {
		length = min(length, len(content)-offset)
		if index%2 == 0 {
			builder.AppendInsert(content[offset:][:length])
		} else {
			builder.AppendCopy(offset, length)
		}
		offset += length
	}
	builder.AppendCopy(offset, len(content)-offset)
	return builder.Finish()
}

func TestSeekMatchesMapModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.StringMatching(`[a-c]{1,3}(\.long-file-extension)?`)
		files, target := rapid.MapOfN(names, ambiguousID, 0, 80).Draw(t, "files"), names.Draw(t, "target")
		offset, id, length, err := SeekTreeEntry(drawRope(t, encodeFiles(files)), 0, TreeEntry{Mode: ModeFile, Name: []byte(target)})
		expectedID, isPresent := files[target]
		maps.DeleteFunc(files, func(name string, _ oid.ID) bool { return name >= target })
		if err != nil || offset != len(encodeFiles(files)) || id != expectedID || (length > 0) != isPresent {
			t.Fatalf("SeekTreeEntry returned offset %d, id %s, length %d, error %v", offset, id, length, err)
		}
	})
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
		oldRope, newRope := drawRope(t, oldTree), drawRope(t, newTree)

		patched := maps.Clone(oldFiles)
		err := DiffTreeEntries(oldRope, newRope, func(change TreeChange) error {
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
		if result, err := oldRope.Apply(MaxTreeSize, EncodeTreeDelta(oldRope, newRope, MaxTreeSize)); err != nil || !bytes.Equal(result.Bytes(), newTree) {
			t.Fatalf("the delta gives %q, error %v; expected %q", result.Bytes(), err, newTree)
		}
	})
}
