package push

import (
	"context"
	"slices"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// A push has three steps. Preparation waits for the LFS stores and the peers, and holds no view
// meanwhile. Evaluation (pushattempt.go) reads one view and local objects, and is repeated after
// a conflict. The commit replicates a pack that is too large for the log, and proposes the command.

// PreparedObjects is the result of a push's preparation. It also serves the
// merge of a submit, which introduces no other blob.
type PreparedObjects struct {
	evaluation.PreparedContent
	// GCEpoch is the epoch in which the peers confirmed their copies.
	gcEpoch  uint64
	Pointers lfsPointers
	// Err is reported only once the chain rule has accepted the push, whose refusals come first.
	Err error

	// lfsObjects are durable on a majority and have no record yet.
	lfsObjects []blobstore.Object
	// MissingLFSObjects are those that the push may lack, and does.
	MissingLFSObjects []blobstore.Object

	// Replicated holds Git objects that a majority stores. They are reachable from ReplicatedTips.
	Replicated     gitstore.ObjectSet
	ReplicatedTips []oid.ID
}

// PreparePush prepares attempt. inspect, which may be nil, is called with the view that lists its
// objects. It returns nil if that view cannot tell what the push needs; the evaluation then finds the cause.
func (s *Service) PreparePush(
	ctx context.Context, request evaluation.Request, attempt *Attempt, inspect func(*evaluation.History, chain.Rules) error,
) *PreparedObjects {
	if !s.GetStatus().HasQuorum {
		return nil
	}
	s.Evaluator.WaitForMigration(ctx, request.Repository)
	tips := ListNewTips(attempt.Commands)
	// A client sends no commit that another replica has advertised.
	absentTips := slices.DeleteFunc(slices.Clone(tips), attempt.Incoming.HasObject)
	if err := s.Objects.Git.EnsureObjects(ctx, request.Repository, absentTips...); err != nil {
		return nil
	}
	var prepared *PreparedObjects
	var isFirstPush bool
	err := s.Evaluator.ReadWithNeeds(ctx, request, func(current *evaluation.Session) error {
		view := current.View
		rules, objects, err := current.OpenRules(attempt.Incoming)
		if err != nil {
			return err
		}
		isFirstPush = current.Keys.Scope(chain.DefaultScope).GetVersion(view) == 0
		return budget.Compute(ctx, func() error {
			prepared = listPushedObjects(objects, rules, attempt, current.Keys.GCEpoch().GetVersion(view))
			if prepared.Err != nil || inspect == nil {
				return prepared.Err
			}
			return inspect(objects, rules)
		})
	})
	if err != nil {
		return nil
	}
	prepared.confirmLFSObjects(attempt.Options, func(needed []blobstore.Object) ([]blobstore.Object, error) {
		knownMissing, unanswered := request.OpenAnswers().SplitObjects(prepared.gcEpoch, needed)
		missing, err := s.Objects.LFS.ConfirmLFS(ctx, request.Repository, prepared.gcEpoch, unanswered)
		return append(missing, knownMissing...), err
	})
	if prepared.Err == nil && !attempt.Options.IsImport {
		prepared.Err = s.refuseLostLFS(ctx, request.Repository, prepared.Pointers.recordedPaths)
	}
	// The first push and an import can have millions of objects, of which few are checked against a chain.
	if prepared.Err == nil && !isFirstPush && !attempt.Options.IsImport {
		s.readSmallLFSObjects(ctx, request.Repository, prepared)
	}
	return prepared
}

// listPushedObjects is the part of a preparation that reads the view.
func listPushedObjects(objects *evaluation.History, rules chain.Rules, attempt *Attempt, gcEpoch uint64) *PreparedObjects {
	prepared := &PreparedObjects{gcEpoch: gcEpoch, PreparedContent: evaluation.PreparedContent{RedirectorTargets: map[string]string{}}}
	added, err := ListNewObjects(objects, rules, ListNewTips(attempt.Commands))
	if err == nil {
		prepared.Pointers, err = listLFSPointers(objects, attempt, added.IDs)
	}
	prepared.Err = err
	return prepared
}

// ConfirmLFSObjects sets lfsObjects and MissingLFSObjects, or err.
func (p *PreparedObjects) confirmLFSObjects(options Options, confirm lfsConfirmer) {
	if p.Err != nil {
		return
	}
	p.lfsObjects, p.Err = p.Pointers.confirm(options, func(needed []blobstore.Object) (_ []blobstore.Object, err error) {
		p.MissingLFSObjects, err = confirm(needed)
		return p.MissingLFSObjects, err
	})
}

// readSmallLFSObjects fills HasConflictMarkers and RedirectorTargets. After an error they stay empty, and the
// evaluation reads those objects that it needs.
func (s *Service) readSmallLFSObjects(ctx context.Context, repository string, p *PreparedObjects) {
	ids := p.Pointers.smallObjects
	results, targets := make([]bool, len(ids)), make([]string, len(ids))
	needed := make([]evaluation.LFSContent, len(ids))
	for index, id := range ids {
		needed[index] = evaluation.LFSContent{ID: id, MaxSize: lfspointer.MaxConflictSize}
	}
	err := s.Evaluator.FetchLFSContents(ctx, repository, needed, func(index int, text []byte) {
		results[index] = lfspointer.HasConflictMarkers(text)
		targets[index], _ = evidence.ParseRedirector(text)
	})
	if err != nil {
		return
	}
	p.HasConflictMarkers = make(map[string]bool, len(ids))
	for index, id := range ids {
		p.HasConflictMarkers[id.String()], p.RedirectorTargets[id.String()] = results[index], targets[index]
	}
}

// CommitExcessLFSRecords commits records ahead of the push until only the first batch of
// lfsObjects remains. If the push then fails, those objects are only kept needlessly.
func CommitExcessLFSRecords(ctx context.Context, database *state.Database, keys state.RepositoryKeys, p *PreparedObjects) error {
	for len(p.lfsObjects) > lfsRecordBatchSize {
		start := max(lfsRecordBatchSize, len(p.lfsObjects)-lfsRecordBatchSize)
		_, err := database.Update(ctx, func(txn *state.Txn) error {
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
