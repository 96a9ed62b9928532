package repo

import (
	"context"
	"slices"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// A push has three steps. Preparation waits for the LFS stores and the peers, and holds no view
// meanwhile. Evaluation (pushattempt.go) reads one view and local objects, and is repeated after
// a conflict. The commit replicates a pack that is too large for the log, and proposes the command.

// parallelLFSReadCount is the number of small LFS objects that one push reads at a time.
const parallelLFSReadCount = 32

// preparedObjects is the result of a push's preparation. It also serves the
// merge of a submit, which introduces no other blob.
type preparedObjects struct {
	// gcEpoch is the epoch in which the peers confirmed their copies.
	gcEpoch  uint64
	pointers lfsPointers
	// err is reported only once the chain rule has accepted the push, whose refusals come first.
	err error

	// lfsObjects are durable on a majority and have no record yet.
	lfsObjects []blobstore.Object
	// missingLFSObjects are those that the push may lack, and does.
	missingLFSObjects []blobstore.Object
	// hasConflictMarkers has the small LFS objects that were read, by lfspointer.Pointer.OID.
	hasConflictMarkers map[string]bool
	// redirectorTargets has those objects too, and any that an evaluation has read as evidence of a move.
	redirectorTargets map[string]string

	// replicated holds Git objects that a majority stores. They are reachable from replicatedTips.
	replicated     gitstore.ObjectSet
	replicatedTips []oid.ID
	// newBlobs are those that the repository lacked until their replication.
	newBlobs map[oid.ID]bool
}

// preparePush prepares attempt. inspect, which may be nil, is called with the view that lists its
// objects. It returns nil if that view cannot tell what the push needs; the evaluation then finds the cause.
func (s *Service) preparePush(
	ctx context.Context, request Request, attempt *pushAttempt, inspect func(*history, chain.Rules) error,
) *preparedObjects {
	if !s.getStatus().HasQuorum {
		return nil
	}
	s.waitForMigration(ctx, request.Repository)
	tips := listNewTips(attempt.commands)
	// A client sends no commit that another replica has advertised.
	absentTips := slices.DeleteFunc(slices.Clone(tips), attempt.incoming.HasObject)
	if err := s.objects.EnsureObjects(ctx, request.Repository, absentTips...); err != nil {
		return nil
	}
	var prepared *preparedObjects
	var isFirstPush bool
	err := s.readWithNeeds(ctx, request, func(current *session) error {
		view := current.view
		rules, objects, err := current.openRules(attempt.incoming)
		if err != nil {
			return err
		}
		isFirstPush = current.keys.Scope(chain.DefaultScope).GetVersion(view) == 0
		return budget.Compute(ctx, func() error {
			prepared = objects.listPushedObjects(rules, attempt, current.keys.GCEpoch().GetVersion(view))
			if prepared.err != nil || inspect == nil {
				return prepared.err
			}
			return inspect(objects, rules)
		})
	})
	if err != nil {
		return nil
	}
	prepared.confirmLFSObjects(attempt.options, func(needed []blobstore.Object) ([]blobstore.Object, error) {
		knownMissing, unanswered := request.answers.splitObjects(prepared.gcEpoch, needed)
		missing, err := s.objects.ConfirmLFS(ctx, request.Repository, prepared.gcEpoch, unanswered)
		return append(missing, knownMissing...), err
	})
	if prepared.err == nil && !attempt.options.isImport {
		prepared.err = s.refuseLostLFS(ctx, request.Repository, prepared.pointers.recordedPaths)
	}
	// The first push and an import can have millions of objects, of which few are checked against a chain.
	if prepared.err == nil && !isFirstPush && !attempt.options.isImport {
		s.readSmallLFSObjects(ctx, request.Repository, prepared)
	}
	return prepared
}

// listPushedObjects is the part of a preparation that reads the view.
func (h *history) listPushedObjects(rules chain.Rules, attempt *pushAttempt, gcEpoch uint64) *preparedObjects {
	prepared := &preparedObjects{gcEpoch: gcEpoch, redirectorTargets: map[string]string{}}
	added, err := h.listNewObjects(rules, listNewTips(attempt.commands))
	if err == nil {
		prepared.pointers, err = h.listLFSPointers(attempt, added.ids)
	}
	prepared.err = err
	return prepared
}

// confirmLFSObjects sets lfsObjects and missingLFSObjects, or err.
func (p *preparedObjects) confirmLFSObjects(options pushOptions, confirm lfsConfirmer) {
	if p.err != nil {
		return
	}
	p.lfsObjects, p.err = p.pointers.confirm(options, func(needed []blobstore.Object) (_ []blobstore.Object, err error) {
		p.missingLFSObjects, err = confirm(needed)
		return p.missingLFSObjects, err
	})
}

// readSmallLFSObjects fills hasConflictMarkers and redirectorTargets. After an error they stay empty, and the
// evaluation reads those objects that it needs.
func (s *Service) readSmallLFSObjects(ctx context.Context, repository string, p *preparedObjects) {
	ids := p.pointers.smallObjects
	results, targets := make([]bool, len(ids)), make([]string, len(ids))
	needed := make([]lfsContent, len(ids))
	for index, id := range ids {
		needed[index] = lfsContent{id, lfspointer.MaxConflictSize}
	}
	err := s.fetchLFSContents(ctx, repository, needed, func(index int, text []byte) {
		results[index] = lfspointer.HasConflictMarkers(text)
		targets[index], _ = evidence.ParseRedirector(text)
	})
	if err != nil {
		return
	}
	p.hasConflictMarkers = make(map[string]bool, len(ids))
	for index, id := range ids {
		p.hasConflictMarkers[id.String()], p.redirectorTargets[id.String()] = results[index], targets[index]
	}
}

// commitExcessLFSRecords commits records ahead of the push until only the first batch of
// lfsObjects remains. If the push then fails, those objects are only kept needlessly.
func (s *Service) commitExcessLFSRecords(ctx context.Context, keys state.RepositoryKeys, p *preparedObjects) error {
	for len(p.lfsObjects) > lfsRecordBatchSize {
		start := max(lfsRecordBatchSize, len(p.lfsObjects)-lfsRecordBatchSize)
		_, err := s.database.Update(ctx, func(txn *state.Txn) error {
			// After a garbage collection the push fails its own comparison and starts again.
			if keys.GCEpoch().GetVersion(txn) == p.gcEpoch {
				writeLFSRecords(txn, keys, p.lfsObjects[start:])
			}
			return nil
		})
		if err != nil {
			return err
		}
		p.lfsObjects = p.lfsObjects[:start]
	}
	return nil
}
