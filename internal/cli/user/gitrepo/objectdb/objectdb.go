// Package objectdb reads and writes the objects of a clone without starting Git.
//
// It ignores replacement refs, as a push and the server do. Other processes may add, repack
// and prune objects meanwhile: an object counts as absent only after a new listing of the packs.
package objectdb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"sync"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// MissingError reports an object that the clone does not have.
type MissingError struct {
	Type object.Type
	ID   oid.ID
}

// Error implements error.
func (e *MissingError) Error() string { return fmt.Sprintf("%s %s is not in the clone", e.Type, e.ID) }

// FetchFunc downloads the objects ids into a partial clone.
type FetchFunc func(objectType object.Type, ids []oid.ID) error

// DB is an object directory and its alternates. It is safe for concurrent use, and needs no closing.
type DB struct {
	directory string
	// listDirectories returns directory, followed by its alternates.
	listDirectories func() []string
	packs           packSet
	fetch           FetchFunc
	// commits caches decoded commits by id.
	commits   sync.Map
	wideTrees wideTreeCache
}

// Open returns the database in directory. It reads nothing yet. fetch is nil unless the clone is partial.
func Open(directory string, fetch FetchFunc) *DB {
	return &DB{directory: directory, fetch: fetch, listDirectories: sync.OnceValue(func() []string { return listAlternates(directory) })}
}

// GetDirectory returns the directory that receives new objects.
func (db *DB) GetDirectory() string { return db.directory }

// storedObject has a prefix of an object's content, and the size of all of it.
type storedObject struct {
	objectType object.Type
	size       int64
	prefix     []byte
}

// readLocal returns at least the first length bytes of an object, or fs.ErrNotExist. Like Git, it takes
// an intact copy in preference to reporting a corrupt one.
func (db *DB) readLocal(id oid.ID, length int64) (storedObject, error) {
	failure := fs.ErrNotExist
	isRead := func(err error) bool {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failure = err
		}
		return err == nil
	}
	if stored, err := db.packs.read(db.listDirectories(), id, length); isRead(err) {
		return stored, nil
	}
	for _, directory := range db.listDirectories() {
		if stored, err := readLoose(getLoosePath(directory, id), length); isRead(err) {
			return stored, nil
		}
	}
	// A concurrent repack writes the pack before it deletes the loose file, so this order cannot miss an object.
	db.packs.scan(db.listDirectories())
	if stored, err := db.packs.read(db.listDirectories(), id, length); isRead(err) {
		return stored, nil
	}
	return storedObject{}, failure
}

func (db *DB) read(id oid.ID, expectedType object.Type, length int64) (storedObject, error) {
	if id == object.EmptyTreeID && expectedType == object.TypeTree {
		return storedObject{objectType: object.TypeTree}, nil
	}
	stored, err := db.readLocal(id, length)
	if errors.Is(err, fs.ErrNotExist) && db.fetch != nil {
		if err := db.fetch(expectedType, []oid.ID{id}); err != nil {
			return stored, fmt.Errorf("fetch %s %s: %w", expectedType, id, err)
		}
		stored, err = db.readLocal(id, length)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return stored, &MissingError{Type: expectedType, ID: id}
	case err != nil:
		return stored, fmt.Errorf("read %s %s: %w", expectedType, id, err)
	case stored.objectType != expectedType:
		return storedObject{}, fmt.Errorf("read %s %s: the object is a %s", expectedType, id, stored.objectType)
	}
	return stored, nil
}

// Read returns the content of an object, which the caller must not modify. A partial clone fetches an absent one.
func (db *DB) Read(id oid.ID, expectedType object.Type) ([]byte, error) {
	stored, err := db.read(id, expectedType, math.MaxInt64)
	return stored.prefix, err
}

// ReadBlob is Read for a blob.
func (db *DB) ReadBlob(id oid.ID) ([]byte, error) { return db.Read(id, object.TypeBlob) }

// ReadTree is Read for a tree.
func (db *DB) ReadTree(id oid.ID) ([]byte, error) {
	if content := db.wideTrees.find(id); content != nil {
		return content, nil
	}
	content, err := db.Read(id, object.TypeTree)
	if err == nil {
		db.wideTrees.add(id, content)
	}
	return content, err
}

// ReadBlobPrefix returns the first length bytes of a blob, or all of a shorter one, and the blob's size.
func (db *DB) ReadBlobPrefix(id oid.ID, length int64) (prefix []byte, size int64, err error) {
	stored, err := db.read(id, object.TypeBlob, length)
	return stored.prefix[:min(int64(len(stored.prefix)), length)], stored.size, err
}

// ReadCommit returns a commit, which the caller must not modify.
func (db *DB) ReadCommit(id oid.ID) (*object.Commit, error) {
	if cached, ok := db.commits.Load(id); ok {
		return cached.(*object.Commit), nil
	}
	content, err := db.Read(id, object.TypeCommit)
	if err != nil {
		return nil, err
	}
	commit, err := object.ParseCommit(content)
	if err != nil {
		return nil, fmt.Errorf("commit %s: %w", id, err)
	}
	db.commits.Store(id, commit)
	return commit, nil
}

// GetType returns the type of an object, or 0 if the clone has no readable copy. It never fetches.
func (db *DB) GetType(id oid.ID) object.Type {
	if id == object.EmptyTreeID {
		return object.TypeTree
	}
	stored, _ := db.readLocal(id, 0) // An error leaves the type 0.
	return stored.objectType
}

// Peel follows annotated tags from id, and returns the commit at their end. It returns zero
// if they end at another type or at an absent object. It never fetches.
func (db *DB) Peel(id oid.ID) (oid.ID, error) {
	for {
		switch db.GetType(id) {
		case object.TypeCommit:
			return id, nil
		case object.TypeTag:
			content, err := db.Read(id, object.TypeTag)
			if err != nil {
				return oid.Zero, err
			}
			tag, err := object.ParseTag(content)
			if err != nil {
				return oid.Zero, fmt.Errorf("tag %s: %w", id, err)
			}
			id = tag.Target
		default:
			return oid.Zero, nil
		}
	}
}

// Has reports whether the clone has an object. It never fetches.
func (db *DB) Has(id oid.ID) bool { return len(db.ListMissing([]oid.ID{id})) == 0 }

// ListMissing returns those of ids that the clone does not have, in their order. It never fetches.
func (db *DB) ListMissing(ids []oid.ID) []oid.ID {
	directories := db.listDirectories()
	isPacked := func(id oid.ID) bool { return id == object.EmptyTreeID || db.packs.has(directories, id) }
	missing := slices.DeleteFunc(slices.Clone(ids), func(id oid.ID) bool { return isPacked(id) || hasLoose(directories, id) })
	if len(missing) > 0 {
		db.packs.scan(directories)
	}
	return slices.DeleteFunc(missing, isPacked)
}

// Prefetch fetches those of the blobs ids that a partial clone lacks, in one request.
func (db *DB) Prefetch(ids []oid.ID) error {
	if db.fetch == nil {
		return nil
	}
	missing := db.ListMissing(ids)
	if len(missing) == 0 {
		return nil
	}
	slices.SortFunc(missing, func(left, right oid.ID) int { return slices.Compare(left[:], right[:]) })
	return db.fetch(object.TypeBlob, slices.Compact(missing))
}

// FindPresent returns the set of those of ids that the clone has. It never fetches.
func (db *DB) FindPresent(ids []oid.ID) map[oid.ID]bool {
	isPresent := sets.FromSlice(ids)
	for _, id := range db.ListMissing(ids) {
		delete(isPresent, id)
	}
	return isPresent
}

// StreamBlob passes a blob to consume, which need not read all of it. A loose blob, as one that was
// just added and may exceed object.MaxBlobSize, is not held in memory.
func (db *DB) StreamBlob(id oid.ID, consume func(content io.Reader, size int64) error) error {
	if file, err := os.Open(getLoosePath(db.directory, id)); err == nil {
		defer file.Close()
		if stored, content, err := decodeLooseHeader(file); err == nil && stored.objectType == object.TypeBlob {
			return consume(content, stored.size)
		}
	}
	content, err := db.ReadBlob(id)
	if err != nil {
		return err
	}
	return consume(bytes.NewReader(content), int64(len(content)))
}
