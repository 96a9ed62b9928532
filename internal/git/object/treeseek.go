package object

import (
	"bytes"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/oid"
)

// firstWindowLength is the number of bytes in which findEntryStart first looks for the end of a name.
const firstWindowLength = 128

// ReadTreeEntry decodes the entry at offset of tree and returns its encoding, which is empty at the
// end of the tree. Both alias the tree, unless the entry spans several of its runs.
func ReadTreeEntry(tree delta.Rope, offset int) (entry TreeEntry, encoded []byte, err error) {
	encoded = tree.GetRun(offset)
	if len(encoded) == 0 {
		return TreeEntry{}, nil, nil
	}
	end := offset
	for run := encoded; len(run) > 0; run = tree.GetRun(end) {
		if terminator := bytes.IndexByte(run, 0); terminator >= 0 {
			end = min(end+terminator+1+oid.Size, tree.Len())
			break
		}
		end += len(run)
	}
	if end-offset > len(encoded) {
		encoded = tree.AppendRange(make([]byte, 0, end-offset), offset, end)
	}
	entry, length, err := ParseTreeEntry(encoded)
	return entry, encoded[:length], err
}

// VisitTreeEntries calls visit for each entry of tree, in order.
func VisitTreeEntries(tree delta.Rope, visit func(TreeEntry) error) error {
	for offset := 0; offset < tree.Len(); {
		entry, encoded, err := ReadTreeEntry(tree, offset)
		if err != nil {
			return err
		}
		if err := visit(entry); err != nil {
			return err
		}
		offset += len(encoded)
	}
	return nil
}

// SeekTreeEntry bisects a valid tree from the entry at start on. It returns the offset of the first entry
// that does not sort before target and, if that has the position of target, its ID and its encoded length.
func SeekTreeEntry(validTree delta.Rope, start int, target TreeEntry) (offset int, id oid.ID, length int, err error) {
	low, high := start, validTree.Len()
	// Probes gallop from start, so a series of ascending seeks costs at most a scan of the tree.
	for step := 0; low < high; step = min(2*step+firstWindowLength, high) {
		probe := findEntryStart(validTree, low, min(low+step, (low+high)/2))
		entry, encoded, err := ReadTreeEntry(validTree, probe)
		if err != nil {
			return 0, oid.Zero, 0, err
		}
		switch order := CompareTreeEntries(entry, target); {
		case order == 0:
			return probe, entry.ID, len(encoded), nil
		case order < 0:
			low = probe + len(encoded)
		default:
			high = probe
		}
	}
	return low, oid.Zero, 0, nil
}

// findEntryStart returns the last boundary between entries that is not after offset. start is any such boundary.
func findEntryStart(validTree delta.Rope, start, offset int) int {
	var buffer [firstWindowLength]byte
	for windowLength := firstWindowLength; ; windowLength *= 4 {
		windowStart := max(start, offset-windowLength)
		window := validTree.GetRun(windowStart)
		if len(window) < offset-windowStart {
			window = validTree.AppendRange(buffer[:0], windowStart, offset)
		}
		window = window[:offset-windowStart]
		boundary := findLateBoundary(window)
		if boundary == 0 && windowStart > start {
			continue
		}
		for {
			terminator := bytes.IndexByte(window[boundary:], 0)
			next := boundary + terminator + 1 + oid.Size
			if terminator < 0 || next > len(window) {
				return windowStart + boundary
			}
			boundary = next
		}
	}
}

// findLateBoundary returns the offset of an entry near the end of window, which is any range of a
// valid tree, or 0 if it finds none.
//
// A NUL either terminates a name or is part of an ID. One in an ID has the name's
// terminator among the oid.Size bytes before it, so a NUL with none there is a terminator.
func findLateBoundary(window []byte) int {
	candidate := bytes.LastIndexByte(window[:max(len(window)-oid.Size, 0)], 0)
	for candidate >= oid.Size {
		previous := bytes.IndexByte(window[candidate-oid.Size:candidate], 0)
		if previous < 0 {
			return candidate + 1 + oid.Size
		}
		candidate += previous - oid.Size
	}
	return 0
}
