package push

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// InlinePackSize is the size in bytes up to which a pack rides in the log entry.
	InlinePackSize = 256 << 10
	// lfsRecordBatchSize bounds the LFS records in one command.
	lfsRecordBatchSize = 100_000
)

// packedObjects is how the Git objects of one Attempt become durable.
type packedObjects struct {
	// GCEpoch is the epoch in which the pack was built.
	GCEpoch uint64
	// inlinePack rides in the command.
	inlinePack []byte
	// NeedsReplication is set while the objects are too large for that, and no majority stores them.
	NeedsReplication bool
	// Boundary is that of NewObjects.
	Boundary []oid.ID
}

// NewObjects are the roots of what a push adds to the accepted history.
type NewObjects struct {
	// IDs lists commits, parents first, and ref targets that are not commits.
	IDs []oid.ID
	// Boundary lists the accepted parents of those commits.
	Boundary []oid.ID
}

// attachObjects adds the push's Git objects and LFS records to the command. What is too
// large for it is replicated after the evaluation, so a refused push sends nothing. The set of
// accepted commits only grows, so earlier work stays valid until a garbage collection begins.
func (p *Attempt) attachObjects(objects *evaluation.History, rules chain.Rules) error {
	gcEpoch := objects.Keys.GCEpoch().GetVersion(objects.Txn)
	if p.Prepared == nil || p.Prepared.gcEpoch != gcEpoch {
		prepared := listPushedObjects(objects, rules, p, gcEpoch)
		prepared.confirmLFSObjects(p.Options, func(needed []blobstore.Object) ([]blobstore.Object, error) {
			return objects.RequireConfirmedLFS(gcEpoch, needed)
		})
		if evaluation.IsNeedError(prepared.Err) {
			return prepared.Err
		}
		p.Prepared = prepared
	}
	if p.Prepared.Err != nil {
		return p.Prepared.Err
	}
	if p.Packed == nil || p.Packed.GCEpoch != gcEpoch {
		if err := p.packObjects(objects, rules, gcEpoch); err != nil {
			return err
		}
	}
	if p.Packed.inlinePack != nil {
		objects.Txn.AttachPack(objects.Request.Repository, p.Packed.inlinePack)
	}
	records := p.Prepared.lfsObjects
	writeLFSRecords(objects.Txn, objects.Keys, records[:min(len(records), lfsRecordBatchSize)])
	missing := p.Prepared.MissingLFSObjects
	writeAwaitedLFSRecords(objects.Txn, objects.Keys, missing[:min(len(missing), lfsRecordBatchSize)])
	scheduleReplication(objects.Session, p)
	return nil
}

// scheduleReplication has the objects of attempt that do not fit in the command made durable before its proposal.
func scheduleReplication(current *evaluation.Session, attempt *Attempt) {
	ctx, request := current.Context, current.Request
	prepared, packed, tips := attempt.Prepared, attempt.Packed, ListNewTips(attempt.Commands)
	current.PrecedeCommit(func(database *state.Database, objects *objectsync.Service) error {
		if packed.NeedsReplication {
			if err := objects.Git.ReplicateGit(ctx, request.Repository, tips, packed.Boundary); err != nil {
				return err
			}
			packed.NeedsReplication = false
		}
		if err := commitExcessAwaitedRecords(ctx, database, request.GetKeys(), prepared.MissingLFSObjects); err != nil {
			return err
		}
		return CommitExcessLFSRecords(ctx, database, request.GetKeys(), prepared)
	})
}

// packObjects sets p.packed.
func (p *Attempt) packObjects(objects *evaluation.History, rules chain.Rules, gcEpoch uint64) error {
	added, err := ListNewObjects(objects, rules, ListNewTips(p.Commands))
	if err != nil {
		return err
	}
	packed := &packedObjects{GCEpoch: gcEpoch, Boundary: added.Boundary}
	known := p.Prepared.Replicated
	packed.inlinePack, err = objects.Git.BuildInlinePack(objects.Context, added.IDs, known, InlinePackSize)
	if errors.Is(err, gitstore.ErrPackTooLarge) {
		packed.NeedsReplication = true
		packed.Boundary = append(packed.Boundary, p.Prepared.ReplicatedTips...)
		err = p.StoreObjects()
	}
	if err == nil {
		p.Packed = packed
	}
	return err
}

// StoreObjects moves the quarantine into the repository. A tip that was already
// there as garbage starts a new grace period.
func (p *Attempt) StoreObjects() error {
	for _, tip := range ListNewTips(p.Commands) {
		if err := p.Incoming.RefreshObject(tip); err != nil {
			return err
		}
	}
	return p.Incoming.Commit()
}

// ListNewObjects returns the roots of what tips add to the accepted history.
func ListNewObjects(objects *evaluation.History, rules chain.Rules, tips []oid.ID) (NewObjects, error) {
	var commits, others []oid.ID
	for _, tip := range tips {
		peeled, peeledType, err := objects.Git.PeelTag(tip)
		if err != nil {
			return NewObjects{}, err
		}
		if peeledType == object.TypeCommit {
			commits = append(commits, peeled)
		}
		if peeledType != object.TypeCommit || peeled != tip {
			others = append(others, tip)
		}
	}
	var added NewObjects
	ids, err := objects.Git.ListCommits(objects.Context, commits, func(commit oid.ID) (bool, error) {
		isAccepted, err := overlay.IsAccepted(rules, commit)
		if isAccepted {
			added.Boundary = append(added.Boundary, commit)
		}
		return isAccepted, err
	})
	added.IDs = slices.Concat(ids, others)
	return added, err
}

// lfsConfirmer makes objects durable, and returns those that were never uploaded.
type lfsConfirmer func(objects []blobstore.Object) (missing []blobstore.Object, err error)

// ConfirmLFSObjects returns the LFS objects without a record that roots
// introduce. It refuses the push if confirm reports any of them missing.
func ConfirmLFSObjects(objects *evaluation.History, attempt *Attempt, roots []oid.ID, confirm lfsConfirmer) ([]blobstore.Object, error) {
	pointers, err := listLFSPointers(objects, attempt, roots)
	if err != nil {
		return nil, err
	}
	return pointers.confirm(attempt.Options, confirm)
}

// lfsPointers are the LFS pointers that a push introduces.
type lfsPointers struct {
	// UnrecordedPaths has a path of each object without a record.
	UnrecordedPaths map[blobstore.Object]string
	// recordedPaths has a path of each other object.
	recordedPaths map[blobstore.ID]string
	// smallObjects are those that could consist of conflict markers.
	smallObjects []blobstore.ID
}

// listLFSPointers also refuses attempt if it has other content where a pointer belongs. roots are its NewObjects.ids.
func listLFSPointers(objects *evaluation.History, attempt *Attempt, roots []oid.ID) (lfsPointers, error) {
	pointers := lfsPointers{UnrecordedPaths: map[blobstore.Object]string{}, recordedPaths: map[blobstore.ID]string{}}
	check := newPointerCheck(objects, attempt, roots)
	err := objects.Git.ListIntroducedPaths(objects.Context, roots, func(file gitstore.File) (bool, error) {
		if check.addOtherPath(file) {
			return true, nil
		}
		class, err := objects.Git.ClassifyBlob(file.ID)
		if err != nil {
			return false, err
		}
		needsNextPath := !class.IsLFSOutput && check.addBlob(file)
		if class.Kind != gitstore.BlobLFSPointer || class.Pointer.Size == 0 {
			return needsNextPath, nil
		}
		id, err := blobstore.ParseID(class.Pointer.OID)
		// History may have a purged object, which needs no upload and gets no record. GuardAgainstPurge checks the tips.
		if _, isPurged := objects.Keys.FindTombstone(objects.View, id); isPurged {
			return needsNextPath, err
		}
		needed := blobstore.Object{ID: id, Size: class.Pointer.Size}
		if needed.Size <= lfspointer.MaxConflictSize {
			pointers.smallObjects = append(pointers.smallObjects, id)
		}
		if _, isListed := pointers.UnrecordedPaths[needed]; !isListed {
			if record, _ := objects.Keys.LFSObject(id).Get(objects.View); record.Size != needed.Size || objects.Keys.IsRestoring(objects.View, id) {
				pointers.UnrecordedPaths[needed] = file.Path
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

// confirm is the part of ConfirmLFSObjects that needs no view.
func (l lfsPointers) confirm(options Options, confirm lfsConfirmer) ([]blobstore.Object, error) {
	paths := l.UnrecordedPaths
	if len(paths) == 0 {
		return nil, nil
	}
	needed := slices.Collect(maps.Keys(paths))
	missing, err := confirm(needed)
	if err != nil || len(missing) == 0 {
		return needed, err
	}
	if options.AllowsMissingLFS {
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
func commitExcessAwaitedRecords(ctx context.Context, database *state.Database, keys state.RepositoryKeys, missing []blobstore.Object) error {
	for batch := range slices.Chunk(missing[min(len(missing), lfsRecordBatchSize):], lfsRecordBatchSize) {
		_, err := database.Update(ctx, func(txn *state.Txn) error {
			writeAwaitedLFSRecords(txn, keys, batch)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
