package worktree

import (
	"os"

	"causal.example/causal/internal/git/oid"
)

// IndexedFile is a checked-out regular file, with what Git recorded when it last wrote or read it.
type IndexedFile struct{ indexEntry }

// GetSize returns the low 32 bits of the recorded size.
func (f IndexedFile) GetSize() int64 { return int64(f.readField(sizeOffset)) }

// HasFileStatus reports false if Git has made the entry without a working file.
func (f IndexedFile) HasFileStatus() bool { return f.readField(modifiedOffset) != 0 }

// IsStatusChanged reports whether file is on disk with another size or modification time than Git recorded,
// or cannot be examined.
func (w Worktree) IsStatusChanged(file IndexedFile) bool {
	info, err := os.Lstat(w.getFilePath(file.Path))
	return MayExist(err) && (err != nil || !file.matchesFile(info)) && w.FindNonDirectoryParent(file.Path) == ""
}

// ListIndexedFiles returns the files of the index that isSelected accepts, by path. It starts no process.
func (w Worktree) ListIndexedFiles(isSelected func(IndexedFile) bool) (map[string]IndexedFile, error) {
	return w.readIndexedFiles("index", isSelected)
}

// ListPreviousFiles is ListIndexedFiles for the index of the last SnapshotIndex.
func (w Worktree) ListPreviousFiles(isSelected func(IndexedFile) bool) (map[string]IndexedFile, error) {
	return w.readIndexedFiles(snapshotName, isSelected)
}

func (w Worktree) readIndexedFiles(name string, isSelected func(IndexedFile) bool) (map[string]IndexedFile, error) {
	content, err := readOptionalFile(w.getStatePath(name))
	if err != nil || content == nil {
		return nil, err
	}
	return parseIndexedFiles(content, isSelected)
}

func parseIndexedFiles(index []byte, isSelected func(IndexedFile) bool) (map[string]IndexedFile, error) {
	files, scanner := map[string]IndexedFile{}, newIndexScanner(index)
	for ; scanner.fields != nil; scanner.advance() {
		if !scanner.isCheckedOut() {
			continue
		}
		version := Version{Path: string(scanner.name), ID: oid.ID(scanner.fields[idOffset:flagsOffset])}
		if file := (IndexedFile{indexEntry{Version: version, fields: scanner.fields}}); isSelected(file) {
			files[file.Path] = file
		}
	}
	return files, scanner.err
}
