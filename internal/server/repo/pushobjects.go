package repo

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// inlinePackSize is the size in bytes up to which a pack rides in the log entry.
	inlinePackSize = 256 << 10
	// lfsRecordBatchSize bounds the LFS records in one command.
	lfsRecordBatchSize = 100_000
)

// packedObjects is how the Git objects of one pushAttempt become durable.
type packedObjects struct {
	// gcEpoch is the epoch in which the pack was built.
	gcEpoch uint64
	// inlinePack rides in the command.
	inlinePack []byte
	// needsReplication is set while the objects are too large for that, and no majority stores them.
	needsReplication bool
	// boundary is that of newObjects.
	boundary []oid.ID
}

// newObjects are the roots of what a push adds to the accepted history.
type newObjects struct {
	// ids lists commits, parents first, and ref targets that are not commits.
	ids []oid.ID
	// boundary lists the accepted parents of those commits.
	boundary []oid.ID
}

// attachObjects adds the push's Git objects and LFS records to the command. What is too
// large for it is replicated after the evaluation, so a refused push sends nothing. The set of
// accepted commits only grows, so earlier work stays valid until a garbage collection begins.
func (p *pushAttempt) attachObjects(objects *history, rules chain.Rules) error {
	gcEpoch := objects.keys.GCEpoch().GetVersion(objects.txn)
	if p.prepared == nil || p.prepared.gcEpoch != gcEpoch {
		prepared := objects.listPushedObjects(rules, p, gcEpoch)
		prepared.confirmLFSObjects(p.options, func(needed []blobstore.Object) ([]blobstore.Object, error) {
			return objects.requireConfirmedLFS(gcEpoch, needed)
		})
		if isNeedError(prepared.err) {
			return prepared.err
		}
		p.prepared = prepared
	}
	if p.prepared.err != nil {
		return p.prepared.err
	}
	if p.packed == nil || p.packed.gcEpoch != gcEpoch {
		if err := p.packObjects(objects, rules, gcEpoch); err != nil {
			return err
		}
	}
	if p.packed.inlinePack != nil {
		objects.txn.AttachPack(objects.request.Repository, p.packed.inlinePack)
	}
	records := p.prepared.lfsObjects
	writeLFSRecords(objects.txn, objects.keys, records[:min(len(records), lfsRecordBatchSize)])
	missing := p.prepared.missingLFSObjects
	writeAwaitedLFSRecords(objects.txn, objects.keys, missing[:min(len(missing), lfsRecordBatchSize)])
	objects.replicator.scheduleReplication(objects.session, p)
	return nil
}

// replicator is the one way in which an evaluation causes traffic to the peers, and that is after it has ended.
type replicator interface {
	// scheduleReplication has the objects of attempt that do not fit in the command made durable before its proposal.
	scheduleReplication(current *session, attempt *pushAttempt)
}

func (s *Service) scheduleReplication(current *session, attempt *pushAttempt) {
	ctx, request := current.ctx, current.request
	prepared, packed, tips := attempt.prepared, attempt.packed, listNewTips(attempt.commands)
	current.txn.PrecedeCommit(func() error {
		if packed.needsReplication {
			if err := s.objects.ReplicateGit(ctx, request.Repository, tips, packed.boundary); err != nil {
				return err
			}
			packed.needsReplication = false
		}
		if err := s.commitExcessAwaitedRecords(ctx, request.getKeys(), prepared.missingLFSObjects); err != nil {
			return err
		}
		return s.commitExcessLFSRecords(ctx, request.getKeys(), prepared)
	})
}

// packObjects sets p.packed.
func (p *pushAttempt) packObjects(objects *history, rules chain.Rules, gcEpoch uint64) error {
	added, err := objects.listNewObjects(rules, listNewTips(p.commands))
	if err != nil {
		return err
	}
	packed := &packedObjects{gcEpoch: gcEpoch, boundary: added.boundary}
	known := p.prepared.replicated
	packed.inlinePack, err = objects.git.BuildInlinePack(objects.ctx, added.ids, known, inlinePackSize)
	if errors.Is(err, gitstore.ErrPackTooLarge) {
		packed.needsReplication = true
		packed.boundary = append(packed.boundary, p.prepared.replicatedTips...)
		err = p.storeObjects()
	}
	if err == nil {
		p.packed = packed
	}
	return err
}

// storeObjects moves the quarantine into the repository. A tip that was already
// there as garbage starts a new grace period.
func (p *pushAttempt) storeObjects() error {
	for _, tip := range listNewTips(p.commands) {
		if err := p.incoming.RefreshObject(tip); err != nil {
			return err
		}
	}
	return p.incoming.Commit()
}

func (h *history) listNewObjects(rules chain.Rules, tips []oid.ID) (newObjects, error) {
	var commits, others []oid.ID
	for _, tip := range tips {
		peeled, peeledType, err := h.git.PeelTag(tip)
		if err != nil {
			return newObjects{}, err
		}
		if peeledType == object.TypeCommit {
			commits = append(commits, peeled)
		}
		if peeledType != object.TypeCommit || peeled != tip {
			others = append(others, tip)
		}
	}
	var added newObjects
	ids, err := h.git.ListCommits(h.ctx, commits, func(commit oid.ID) (bool, error) {
		isAccepted, err := rules.IsAccepted(commit)
		if isAccepted {
			added.boundary = append(added.boundary, commit)
		}
		return isAccepted, err
	})
	added.ids = slices.Concat(ids, others)
	return added, err
}

// lfsConfirmer makes objects durable, and returns those that were never uploaded.
type lfsConfirmer func(objects []blobstore.Object) (missing []blobstore.Object, err error)

// confirmLFSObjects returns the LFS objects without a record that roots
// introduce. It refuses the push if confirm reports any of them missing.
func (h *history) confirmLFSObjects(attempt *pushAttempt, roots []oid.ID, confirm lfsConfirmer) ([]blobstore.Object, error) {
	pointers, err := h.listLFSPointers(attempt, roots)
	if err != nil {
		return nil, err
	}
	return pointers.confirm(attempt.options, confirm)
}

// lfsPointers are the LFS pointers that a push introduces.
type lfsPointers struct {
	// unrecordedPaths has a path of each object without a record.
	unrecordedPaths map[blobstore.Object]string
	// recordedPaths has a path of each other object.
	recordedPaths map[blobstore.ID]string
	// smallObjects are those that could consist of conflict markers.
	smallObjects []blobstore.ID
}

// listLFSPointers also refuses attempt if it has other content where a pointer belongs. roots are its newObjects.ids.
func (h *history) listLFSPointers(attempt *pushAttempt, roots []oid.ID) (lfsPointers, error) {
	pointers := lfsPointers{unrecordedPaths: map[blobstore.Object]string{}, recordedPaths: map[blobstore.ID]string{}}
	check := h.newPointerCheck(attempt, roots)
	err := h.git.ListIntroducedPaths(h.ctx, roots, func(file gitstore.File) (bool, error) {
		if check.addOtherPath(file) {
			return true, nil
		}
		class, err := h.git.ClassifyBlob(file.ID)
		if err != nil {
			return false, err
		}
		needsNextPath := !class.IsLFSOutput && check.addBlob(file)
		if class.Kind != gitstore.BlobLFSPointer || class.Pointer.Size == 0 {
			return needsNextPath, nil
		}
		id, err := blobstore.ParseID(class.Pointer.OID)
		needed := blobstore.Object{ID: id, Size: class.Pointer.Size}
		if needed.Size <= lfspointer.MaxConflictSize {
			pointers.smallObjects = append(pointers.smallObjects, id)
		}
		if _, isListed := pointers.unrecordedPaths[needed]; !isListed {
			if record, _ := h.keys.LFSObject(id).Get(h.view); record.Size != needed.Size {
				pointers.unrecordedPaths[needed] = file.Path
			} else {
				pointers.recordedPaths[id] = file.Path
			}
		}
		return needsNextPath, err
	})
	if err != nil {
		return pointers, err
	}
	return pointers, check.refuseFilteredFiles()
}

// confirm is the part of history.confirmLFSObjects that needs no view.
func (l lfsPointers) confirm(options pushOptions, confirm lfsConfirmer) ([]blobstore.Object, error) {
	paths := l.unrecordedPaths
	if len(paths) == 0 {
		return nil, nil
	}
	needed := slices.Collect(maps.Keys(paths))
	missing, err := confirm(needed)
	if err != nil || len(missing) == 0 {
		return needed, err
	}
	if options.allowsMissingLFS {
		paths = maps.Clone(paths)
		for _, absent := range missing {
			delete(paths, absent)
		}
		return slices.Collect(maps.Keys(paths)), nil
	}
	refusals := make([]*api.Refusal, len(missing))
	for index, absent := range missing {
		refusals[index] = explain.RefuseMissingLFSObject(paths[absent], absent.ID.String())
	}
	slices.SortFunc(refusals, func(left, right *api.Refusal) int { return strings.Compare(left.Path, right.Path) })
	return nil, explain.CombineFiles(refusals, "Nothing was changed.")
}

func writeLFSRecords(txn *state.Txn, keys state.RepositoryKeys, objects []blobstore.Object) {
	for _, referenced := range objects {
		keys.LFSObject(referenced.ID).Put(txn, state.LFSObject{OID: referenced.ID, Size: referenced.Size})
	}
}

func writeAwaitedLFSRecords(txn *state.Txn, keys state.RepositoryKeys, objects []blobstore.Object) {
	for _, missing := range objects {
		keys.AwaitedLFSObject(missing.ID).Put(txn, state.LFSObject{OID: missing.ID, Size: missing.Size})
	}
}

// commitExcessAwaitedRecords commits, ahead of the push, the records of all but the first batch of missing.
func (s *Service) commitExcessAwaitedRecords(ctx context.Context, keys state.RepositoryKeys, missing []blobstore.Object) error {
	for batch := range slices.Chunk(missing[min(len(missing), lfsRecordBatchSize):], lfsRecordBatchSize) {
		_, err := s.database.Update(ctx, func(txn *state.Txn) error {
			writeAwaitedLFSRecords(txn, keys, batch)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
