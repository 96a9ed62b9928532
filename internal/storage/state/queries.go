package state

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
)

// VersionedFile is a File with its identity and version.
type VersionedFile struct {
	FileID
	File
	Version uint64
}

// ScanFiles yields every file record of a scope whose key starts with prefix.
func (v *View) ScanFiles(repository, scope string, prefix filekey.Key) iter.Seq[*VersionedFile] {
	return func(yield func(*VersionedFile) bool) {
		start := joinKey(tableFile, repository, scope) + string(prefix)
		for key, found := range v.scan(start, getPrefixEnd(start)) {
			file, ok := decodeItem[File](v, key, found)
			if !ok || !yield(&VersionedFile{FileID: parseFileID(key), File: file, Version: found.version}) {
				return
			}
		}
	}
}

// ScanChanges yields, in order of version, each file of a repository that has
// a version above afterSequence and satisfies isSelected. The files that one
// command wrote share a version. The files are shared and must not be changed.
func (v *View) ScanChanges(repository string, afterSequence uint64, isSelected func(FileID) bool) iter.Seq[*VersionedFile] {
	return func(yield func(*VersionedFile) bool) {
		if afterSequence >= v.GetSequence() {
			return
		}
		prefix := joinKey(tableChange, repository)
		for key, found := range v.scanPebble(prefix+encodeNumber(afterSequence+1), getPrefixEnd(prefix), ascending) {
			// splitKey skips one leading byte, here the last of the version.
			components := splitKey(key[len(prefix)+versionSize-1:], 2)
			id := FileID{Repository: repository, Scope: components[0], Key: filekey.Key(components[1])}
			if !isSelected(id) || v.revision.findWrite(id.Record().raw) != nil {
				continue
			}
			file, ok := id.Record().Get(v)
			if !ok || !yield(&VersionedFile{FileID: id, File: file, Version: found.version}) {
				return
			}
		}
		// Every write in an overlay is later than the base, so a scan that stops early never sorts them.
		prefix = joinKey(tableFile, repository)
		rows := slices.DeleteFunc(v.listOverlayRows(prefix, getPrefixEnd(prefix)), func(next row) bool { return next.version <= afterSequence })
		slices.SortStableFunc(rows, func(left, right row) int { return cmp.Compare(left.version, right.version) })
		for _, next := range rows {
			if isSelected(next.file.FileID) && !yield(next.file) {
				return
			}
		}
	}
}

func getChangeKey(id FileID, version uint64) string {
	return joinKey(tableChange, id.Repository, encodeNumber(version)+id.Scope, string(id.Key))
}

// AppendAudit adds entry to a repository's audit log when txn commits.
func (t *Txn) AppendAudit(repository string, entry api.AuditEntry) {
	t.appends = append(t.appends, operation{kind: operationAppend, key: joinKey(tableAudit, repository), value: t.encode(entry)})
}

// ScanAudit yields a repository's audit entries with a sequence number below
// beforeSequence, newest first. Zero selects all.
func (v *View) ScanAudit(repository string, beforeSequence uint64) iter.Seq[api.AuditEntry] {
	if beforeSequence == 0 {
		beforeSequence = math.MaxUint64
	}
	return func(yield func(api.AuditEntry) bool) {
		prefix := joinKey(tableAudit, repository)
		for key, found := range v.scanBackward(prefix, prefix+encodeNumber(beforeSequence)) {
			entry, ok := decodeItem[api.AuditEntry](v, key, found)
			entry.Sequence = found.version
			if !ok || !yield(entry) {
				return
			}
		}
	}
}

// ListOldestAudit returns a repository's oldest limit audit entries, newest first.
func (v *View) ListOldestAudit(repository string, limit int) (entries []api.AuditEntry) {
	prefix := joinKey(tableAudit, repository)
	for key, found := range v.scan(prefix, getPrefixEnd(prefix)) {
		entry, ok := decodeItem[api.AuditEntry](v, key, found)
		if !ok || len(entries) == limit {
			break
		}
		entry.Sequence = found.version
		entries = append(entries, entry)
	}
	slices.Reverse(entries)
	return entries
}

// AwaitedLFSObjects is the range of RepositoryKeys.AwaitedLFSObject.
func (r RepositoryKeys) AwaitedLFSObjects() Range[LFSObject] {
	return newRange[LFSObject](joinKey(tableAwaitedLFS, string(r)))
}

// ScanQueues yields the queues of one scope.
func (v *View) ScanQueues(repository, scope string) iter.Seq2[FileID, Queue] {
	start := joinKey(tableQueue, repository, scope)
	return func(yield func(FileID, Queue) bool) {
		for key, found := range v.scan(start, getPrefixEnd(start)) {
			id := FileID{Repository: repository, Scope: scope, Key: filekey.Key(splitKey(key, 3)[2])}
			if queue, ok := decodeItem[Queue](v, key, found); !ok || !yield(id, queue) {
				return
			}
		}
	}
}
