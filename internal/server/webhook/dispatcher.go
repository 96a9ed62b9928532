package webhook

import (
	"context"
	"errors"
	"maps"
	"math"
	"time"

	"causal.example/causal/internal/storage/state"
)

const (
	// checkpointInterval is the time between two commits of the cursors, and so about what a failover repeats.
	checkpointInterval = time.Second
	// expiryInterval is long, because each run counts up to MaxPendingCount keys of a log.
	expiryInterval = time.Minute

	// MaxPendingCount is the number of lock changes, and separately of retracts, that a repository keeps for its slowest receiver.
	MaxPendingCount = 1_000_000
)

// Start runs the delivery and the expiry in s.Background.
func (s *Service) Start() {
	ctx, senders := s.Background.GetContext(), &dispatcher{service: s, senders: map[senderID]*runningSender{}}
	s.Background.Spawn(func() {
		s.Background.RunPeriodically(checkpointInterval, "save the progress of webhooks", func() error { return senders.update(ctx) })
	})
	s.Background.Spawn(func() {
		s.Background.RunPeriodically(expiryInterval, "expire the events of webhooks", func() error {
			if !s.isLeading() {
				return nil
			}
			return s.Evaluator.Database.ForEachRepository(func(name string) error {
				return Expire(ctx, s.Evaluator.Database, state.RepositoryKeys(name), MaxPendingCount)
			})
		})
	})
}

func (s *Service) isLeading() bool {
	status := s.Evaluator.GetStatus()
	return status.Leader == status.Name && s.Evaluator.CanCommit()
}

type senderID struct {
	keys state.RepositoryKeys
	id   uint64
}

type runningSender struct {
	*sender
	cancel context.CancelFunc
	// saved is the last value of sender.progress that was loaded or committed.
	saved *state.WebhookProgress
}

// dispatcher has one sender per webhook while its replica leads. One goroutine uses it.
type dispatcher struct {
	service *Service
	senders map[senderID]*runningSender
}

// update starts and stops senders, and commits their progress. A replica that has just lost the
// lead still commits that of its stopped senders, so that the next leader repeats less.
func (d *dispatcher) update(ctx context.Context) error {
	running, isNeeded := maps.Clone(d.senders), map[senderID]bool{}
	if d.service.isLeading() {
		err := d.service.Evaluator.Database.Read(func(view *state.View) error {
			for keys, hook := range scanWebhooks(view) {
				id := senderID{keys, hook.ID}
				if progress, exists := keys.WebhookProgress(hook.ID).Get(view); exists && d.senders[id] == nil {
					d.senders[id] = d.startSender(ctx, keys, hook, &progress)
				}
				isNeeded[id] = true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for id, candidate := range running {
		if !isNeeded[id] {
			candidate.cancel()
			delete(d.senders, id)
		}
	}
	return d.saveProgress(ctx, running)
}

func (d *dispatcher) startSender(ctx context.Context, keys state.RepositoryKeys, hook state.Webhook, progress *state.WebhookProgress) *runningSender {
	logger := d.service.Logger.With("repository", string(keys), "webhook", hook.ID)
	started := &runningSender{sender: &sender{store: d.service.Evaluator.Database.Store, keys: keys, hook: hook, logger: logger}, saved: progress}
	started.progress.Store(progress)
	ctx, started.cancel = context.WithCancel(ctx)
	d.service.Background.Spawn(func() { started.run(ctx) })
	return started
}

// saveProgress commits the changed progress of all senders in one command, which reads no key that a client's request writes.
func (d *dispatcher) saveProgress(ctx context.Context, senders map[senderID]*runningSender) error {
	changes := map[senderID]*state.WebhookProgress{}
	for id, candidate := range senders {
		if progress := candidate.progress.Load(); progress != candidate.saved {
			changes[id] = progress
		}
	}
	if len(changes) == 0 || !d.service.Evaluator.CanCommit() {
		return nil
	}
	_, err := d.service.Evaluator.Database.Update(ctx, func(txn *state.Txn) error {
		for id, progress := range changes {
			key := id.keys.WebhookProgress(id.id)
			if stored, exists := key.Get(txn); exists {
				key.Put(txn, mergeProgress(stored, *progress))
			}
		}
		return nil
	})
	if err == nil {
		for id, progress := range changes {
			senders[id].saved = progress
		}
	}
	return err
}

// mergeProgress returns reached, with any cursor of stored that another leader has moved further.
func mergeProgress(stored, reached state.WebhookProgress) state.WebhookProgress {
	reached.Epoch = max(reached.Epoch, stored.Epoch)
	for index, cursor := range stored.Cursors {
		reached.Cursors[index] = getLaterPosition(reached.Cursors[index], cursor)
	}
	return reached
}

// Expire deletes the lock changes and retracts that no webhook of a repository needs, and all but the last keptCount of each.
// The push log has its own retention.
func Expire(ctx context.Context, database *state.Database, keys state.RepositoryKeys, keptCount int) error {
	var limits [3]state.LogPosition
	err := database.Read(func(view *state.View) error {
		for index := range limits {
			// A webhook that this view lacks needs only later events.
			limits[index] = state.LogPosition{Sequence: view.GetSequence(), Index: math.MaxUint64}
		}
		for hook := range keys.Webhooks().Scan(view) {
			progress, _ := keys.WebhookProgress(hook.ID).Get(view)
			for _, next := range listSources(view, keys, hook, progress) {
				if next.cursor.Compare(limits[next.index]) < 0 {
					limits[next.index] = next.cursor
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return errors.Join(
		expireLog(ctx, database, keys.LockLog(), keptCount, limits[lockIndex]),
		expireLog(ctx, database, keys.RetractLog(), keptCount, limits[retractIndex]))
}

func expireLog[T any](ctx context.Context, database *state.Database, log state.EventLog[T], keptCount int, limit state.LogPosition) error {
	return log.Expire(ctx, database, keptCount, func(position state.LogPosition, _ T) bool { return position.Compare(limit) <= 0 })
}
