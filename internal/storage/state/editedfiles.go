package state

import "iter"

// ScanEditedFiles yields, once each, the files of a repository that have a link
// written after afterSequence. It reads only keys and versions, and never visits
// a file that was locked but not edited.
func (v *View) ScanEditedFiles(repository string, afterSequence uint64) iter.Seq[FileID] {
	return func(yield func(FileID) bool) {
		prefix := joinKey(tableLink, repository)
		var previous FileID
		for key, found := range v.scan(prefix, getPrefixEnd(prefix)) {
			if found.version <= afterSequence {
				continue
			}
			if id := parseFileID(key); id != previous {
				if previous = id; !yield(id) {
					return
				}
			}
		}
	}
}
