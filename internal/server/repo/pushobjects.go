package repo

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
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
	lfsRecordBatchSize = 10_000
)

// securedObjects is what a command needs so that its objects are durable.
type securedObjects struct {
	// gcEpoch is the epoch in which the peers confirmed their copies.
	gcEpoch uint64
	// inlinePack is nil if a majority already stores the Git objects.
	inlinePack []byte
	// lfsObjects are durable on a majority and have no record yet.
	lfsObjects []blobstore.Object
	// missingLFSObjects are those that the push may lack, and does.
	missingLFSObjects []blobstore.Object
}

// newObjects are the roots of what a push adds to the accepted history.
type newObjects struct {
	// ids lists commits, parents first, and ref targets that are not commits.
	ids []oid.ID
	// boundary lists the accepted parents of those commits.
	boundary []oid.ID
}

// secureObjects makes the push's Git and LFS objects durable on a majority, or
// attaches them to the command. The set of accepted commits only grows, so the
// work of an earlier evaluation stays valid until a garbage collection begins.
func (p *pushAttempt) secureObjects(objects *history, rules chain.Rules) error {
	gcEpoch := objects.keys.GCEpoch().GetVersion(objects.txn)
	if p.secured == nil || p.secured.gcEpoch != gcEpoch {
		secured, err := p.replicateObjects(objects, rules, gcEpoch)
		if err != nil {
			return err
		}
		p.secured = secured
	}
	if p.secured.inlinePack != nil {
		objects.txn.AttachPack(objects.request.Repository, p.secured.inlinePack)
	}
	writeLFSRecords(objects.txn, objects.keys, p.secured.lfsObjects)
	for _, missing := range p.secured.missingLFSObjects {
		objects.keys.AwaitedLFSObject(missing.ID).Put(objects.txn, state.LFSObject{OID: missing.ID, Size: missing.Size})
	}
	return nil
}

func (p *pushAttempt) replicateObjects(objects *history, rules chain.Rules, gcEpoch uint64) (*securedObjects, error) {
	tips := listNewTips(p.commands)
	added, err := objects.listNewObjects(rules, tips)
	if err != nil {
		return nil, err
	}
	secured := &securedObjects{gcEpoch: gcEpoch}
	lfsObjects, err := objects.confirmLFSObjects(added.ids, p.options, func(needed []blobstore.Object) (_ []blobstore.Object, err error) {
		secured.missingLFSObjects, err = objects.newLFSConfirmer(gcEpoch)(needed)
		return secured.missingLFSObjects, err
	})
	if err != nil {
		return nil, err
	}
	secured.inlinePack, err = objects.git.BuildThinPack(objects.ctx, added.ids, inlinePackSize)
	if errors.Is(err, gitstore.ErrPackTooLarge) {
		if err = p.storeObjects(); err == nil {
			err = objects.objects.ReplicateGit(objects.ctx, objects.request.Repository, tips, added.boundary)
		}
	}
	if err != nil {
		return nil, err
	}
	secured.lfsObjects, err = objects.commitExcessLFSRecords(lfsObjects, gcEpoch)
	return secured, err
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

func (s *session) newLFSConfirmer(gcEpoch uint64) lfsConfirmer {
	return func(objects []blobstore.Object) ([]blobstore.Object, error) {
		return s.objects.ConfirmLFS(s.ctx, s.request.Repository, gcEpoch, objects)
	}
}

// confirmLFSObjects returns the LFS objects without a record that roots
// introduce. It refuses the push if confirm reports any of them missing.
func (h *history) confirmLFSObjects(roots []oid.ID, options pushOptions, confirm lfsConfirmer) ([]blobstore.Object, error) {
	paths := map[blobstore.Object]string{}
	err := h.git.ListIntroduced(h.ctx, roots, func(file gitstore.File) error {
		class, err := h.git.ClassifyBlob(file.ID)
		if err != nil || class.Kind != gitstore.BlobLFSPointer || class.Pointer.Size == 0 {
			return err
		}
		id, err := blobstore.ParseID(class.Pointer.OID)
		needed := blobstore.Object{ID: id, Size: class.Pointer.Size}
		if _, isListed := paths[needed]; !isListed {
			if record, _ := h.keys.LFSObject(id).Get(h.view); record.Size != needed.Size {
				paths[needed] = file.Path
			}
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return nil, err
	}
	needed := slices.Collect(maps.Keys(paths))
	missing, err := confirm(needed)
	if err != nil || len(missing) == 0 {
		return needed, err
	}
	if options.allowsMissingLFS {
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

// commitExcessLFSRecords commits records ahead of the push until one batch
// remains, which it returns. If the push then fails, those objects are only kept
// needlessly.
func (s *session) commitExcessLFSRecords(objects []blobstore.Object, gcEpoch uint64) ([]blobstore.Object, error) {
	for ; len(objects) > lfsRecordBatchSize; objects = objects[lfsRecordBatchSize:] {
		_, err := s.database.Update(s.ctx, func(txn *state.Txn) error {
			// After a garbage collection the push fails its own comparison and starts again.
			if s.keys.GCEpoch().GetVersion(txn) == gcEpoch {
				writeLFSRecords(txn, s.keys, objects[:lfsRecordBatchSize])
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return objects, nil
}

func writeLFSRecords(txn *state.Txn, keys state.RepositoryKeys, objects []blobstore.Object) {
	for _, referenced := range objects {
		keys.LFSObject(referenced.ID).Put(txn, state.LFSObject{OID: referenced.ID, Size: referenced.Size})
	}
}
