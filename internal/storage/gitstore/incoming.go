package gitstore

import (
	"bytes"
	"context"
	"sync/atomic"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// Incoming is a quarantine: checked objects that the repository does not have yet.
//
// Its Reader sees the quarantine and the repository, also after Commit. Reads may
// be concurrent with each other, but the other methods not with any call.
type Incoming struct {
	*Reader
	serial uint64 // unique in the process
	// file holds a large received pack, and pathStem is its temporary path.
	file     *pack.File
	pathStem string
	// buffer holds a small received pack and the objects that the server writes. They may reference file.
	buffer objectBuffer

	// dependencies are stored objects that cover all that the quarantine needs from the
	// repository. They are known to be present unless the repository's history is no longer checkedHistory.
	dependencies   idSet
	checkedHistory *history

	graphCommitCount atomic.Int64 // quarantined commits that were loaded into the commit graph
	isCommitted      bool
}

// NewIncoming returns an empty quarantine. The caller must call Discard.
func (r *Repository) NewIncoming() *Incoming {
	incoming := &Incoming{serial: lastSerial.Add(1), dependencies: make(idSet), checkedHistory: r.history.Load()}
	incoming.Reader = &Reader{repository: r, incoming: incoming, caches: r.caches}
	return incoming
}

func (in *Incoming) locate(id oid.ID) (location, bool) {
	if buffered := in.buffer.objects[id]; buffered != nil {
		return location{buffered: buffered, isQuarantined: true}, true
	}
	if in.file == nil {
		return location{}, false
	}
	offset, isFound := in.file.FindOffset(id)
	return location{file: in.file, offset: offset, isQuarantined: true}, isFound
}

// VisitIDs calls visit for each object in the quarantine. Call it before Commit.
func (in *Incoming) VisitIDs(visit func(oid.ID) error) error {
	for _, buffered := range in.buffer.order {
		if err := visit(buffered.id); err != nil {
			return err
		}
	}
	if in.file == nil {
		return nil
	}
	return in.file.VisitIDs(visit)
}

// isRefreshed reports whether the repository stores a second copy when it receives
// entry again. The new copy restarts Prune's grace period for all that it reaches.
// A delta is never stored again, because its base could be a delta on it.
func isRefreshed(entry pack.Entry) bool {
	return (entry.Type == object.TypeCommit || entry.Type == object.TypeTag) && entry.BaseID.IsZero()
}

// addObject adds an object to the buffer, as a delta if it has one. It does not check it.
func (in *Incoming) addObject(added pack.Object) {
	entry := pack.Entry{Type: added.Type, Data: added.Delta, BaseID: added.BaseID}
	if added.Delta == nil {
		entry.Data, entry.BaseID = added.Content.Bytes(), oid.Zero
	}
	if in.repository.HasObject(added.ID) {
		if in.dependencies.add(added.ID); !isRefreshed(entry) {
			return
		}
	}
	if added.Delta != nil && added.Type == object.TypeTree {
		_, _ = in.caches.trees.addTree(added.ID, added.Content, added.BaseID) // A checked tree parses.
	}
	in.buffer.add(&bufferedObject{Entry: entry, id: added.ID, size: int64(added.Content.Len())})
	in.isCommitted = false
}

// RefreshObject makes Commit restart Prune's grace period for a present commit or
// tag. Call it for a ref's new target, which a push need not send if it is stored.
func (in *Incoming) RefreshObject(id oid.ID) error {
	found, err := in.getLocation(id)
	if err != nil || found.isQuarantined {
		return err
	}
	in.dependencies.add(id)
	objectType, err := found.getType()
	if err != nil || !isRefreshed(pack.Entry{Type: objectType}) {
		return err
	}
	_, content, err := in.readLocation(found, wholeContent)
	if err == nil {
		in.addObject(pack.Object{ID: id, Type: objectType, Content: content})
	}
	return err
}

// WriteObject checks an object as Receive would, and adds a copy to the quarantine.
func (in *Incoming) WriteObject(objectType object.Type, content []byte) (oid.ID, error) {
	return in.writeObject(pack.Object{Type: objectType, Content: delta.NewRope(bytes.Clone(content))})
}

// WriteCommit encodes a commit and adds it to the quarantine.
func (in *Incoming) WriteCommit(commit *object.Commit) (oid.ID, error) {
	return in.writeObject(pack.Object{Type: object.TypeCommit, Content: delta.NewRope(commit.Encode())})
}

// writeObject computes the ID of written. For a tree, written may name a present tree as its base.
func (in *Incoming) writeObject(written pack.Object) (_ oid.ID, err error) {
	if err := object.CheckSize(written.Type, int64(written.Content.Len())); err != nil {
		return oid.Zero, newInvalidError("%w", err)
	}
	if written.ID, err = object.ComputeRopeID(written.Type, written.Content); err != nil {
		return oid.Zero, newInvalidError("%w", err)
	}
	checker := newObjectChecker(in, nil)
	if err := checker.checkObject(written); err != nil {
		return oid.Zero, err
	}
	if err := checker.checkSpecialBlobs(context.Background()); err != nil {
		return oid.Zero, err
	}
	in.addObject(written)
	return written.ID, nil
}

// Commit makes the objects visible in the repository. They are durable after
// Flush. It returns a *MissingObjectError if maintenance has removed an object
// that they need since they were checked. A later call commits what was written since.
func (in *Incoming) Commit() error {
	if in.isCommitted {
		return nil
	}
	if in.file != nil {
		if err := in.commitFile(); err != nil {
			return err
		}
	}
	if err := in.commitBuffer(); err != nil {
		return err
	}
	in.isCommitted = true
	return nil
}

// checkDependencies requires the repository's commitMutex.
func (in *Incoming) checkDependencies() error {
	repository := in.repository
	if repository.isClosed {
		return ErrClosed
	}
	hasRemovals := repository.history.Load() != in.checkedHistory
	if !hasRemovals && repository.pruneGuard == nil {
		return nil
	}
	for id := range in.dependencies {
		if hasRemovals && !repository.HasObject(id) {
			return &MissingObjectError{ID: id}
		}
		if repository.pruneGuard != nil {
			repository.pruneGuard.add(id)
		}
	}
	return nil
}

func (in *Incoming) commitFile() error {
	repository := in.repository
	if err := syncPackFiles(in.pathStem); err != nil {
		return wrapStorageError(err)
	}
	repository.flushMutex.Lock()
	defer repository.flushMutex.Unlock()
	// The pack may reference buffered objects, which must precede it on disk.
	if err := repository.flushLocked(); err != nil {
		return err
	}
	repository.commitMutex.Lock()
	defer repository.commitMutex.Unlock()
	if err := in.checkDependencies(); err != nil {
		return err
	}
	if err := repository.appendPack(in.pathStem, in.file, 0); err != nil {
		return err
	}
	in.file, in.pathStem = nil, ""
	return nil
}

func (in *Incoming) commitBuffer() error {
	repository := in.repository
	if repository.GetBufferedBytes() > maxBufferBytes {
		if err := repository.Flush(); err != nil {
			return err
		}
	}
	repository.commitMutex.Lock()
	defer repository.commitMutex.Unlock()
	if err := in.checkDependencies(); err != nil {
		return err
	}
	added := make([]*bufferedObject, 0, len(in.buffer.order))
	for _, buffered := range in.buffer.order {
		if isRefreshed(buffered.Entry) || !repository.HasObject(buffered.id) {
			added = append(added, buffered)
		} else if repository.pruneGuard != nil {
			repository.pruneGuard.add(buffered.id)
		}
	}
	repository.mutex.Lock()
	defer repository.mutex.Unlock()
	for _, buffered := range added {
		repository.buffer.add(buffered)
	}
	if repository.buffer.byteCount > backgroundFlushBytes {
		repository.flushWorker.requestRun()
	}
	return nil
}

// Discard drops the objects unless they were committed. It may be called any number of times, also on nil.
func (in *Incoming) Discard() {
	if in == nil || in.isCommitted {
		return
	}
	if in.pathStem != "" {
		in.repository.removePackFiles(in.pathStem)
	}
	in.serial, in.file, in.pathStem, in.buffer = lastSerial.Add(1), nil, "", objectBuffer{}
	if count := in.graphCommitCount.Swap(0); count > 0 {
		in.repository.history.Load().noteDiscardedCommits(count)
	}
}
