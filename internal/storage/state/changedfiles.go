package state

import "causal.example/causal/internal/git/filekey"

// ListChangedFiles returns, in key order, the files of a scope whose keys start
// with prefix and whose versions are above afterSequence. Unlike ScanChanges, it
// costs the number of records under prefix; it gives up and returns false once
// that exceeds visitLimit.
func (v *View) ListChangedFiles(repository, scope string, prefix filekey.Key, afterSequence, visitLimit uint64) (files []*VersionedFile, isComplete bool) {
	start := joinKey(tableFile, repository, scope) + string(prefix)
	for key, found := range v.scan(start, getPrefixEnd(start)) {
		if visitLimit == 0 {
			return nil, false
		}
		if visitLimit--; found.version <= afterSequence {
			continue
		}
		if file, ok := decodeItem[File](v, key, found); ok {
			files = append(files, &VersionedFile{FileID: parseFileID(key), File: file, Version: found.version})
		}
	}
	return files, true
}
