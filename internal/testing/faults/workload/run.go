package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/faults/history"
)

// drainDuration keeps the watchers connected for longer than the last release may take to reach them.
const drainDuration = 6 * time.Second

// Run keeps the clients running while during does. It then waits until every
// replica is back, and records the audit of each, again after the restore if there is one.
func (w *Workload) Run(ctx context.Context, during func(ctx context.Context) error) error {
	artists, err := w.createArtists(ctx)
	if err != nil {
		return fmt.Errorf("create the artists: %w", err)
	}
	writers, err := w.createUsers(ctx, "writer", len(w.replicas))
	if err != nil {
		return fmt.Errorf("create the writers: %w", err)
	}
	waiters, err := w.createUsers(ctx, "waiter", waiterCount+1)
	if err != nil {
		return fmt.Errorf("create the waiters: %w", err)
	}
	stockUsers, err := w.createUsers(ctx, "stock", 2*len(w.replicas))
	if err != nil {
		return fmt.Errorf("create the stock users: %w", err)
	}
	clientsFinished := make(chan struct{})
	stopObservers, err := w.startObservers(ctx, clientsFinished)
	if err != nil {
		return err
	}
	defer stopObservers()

	w.start = time.Now()
	var isFinished atomic.Bool
	isStopped := func() bool { return isFinished.Load() || ctx.Err() != nil }
	var clients errgroup.Group
	for _, artist := range artists {
		clients.Go(func() error { artist.run(ctx, isStopped); return nil })
	}
	for index, writer := range writers {
		clients.Go(func() error { return w.newSession(writer, api.DefaultScope, index).writeNotes(ctx, isStopped) })
	}
	clients.Go(func() error { w.runQueueRounds(ctx, waiters, isStopped); return nil })
	unknownPaths := make([][]string, len(stockUsers))
	for index, user := range stockUsers {
		s := w.newSession(user, api.DefaultScope, firstSingleAttemptSessionNumber+index)
		clients.Go(func() error {
			unknownPaths[index] = s.lockWithSingleAttempts(ctx, index < len(w.replicas), isStopped)
			return nil
		})
	}
	adminContext, stopAdmin := context.WithCancel(ctx)
	clients.Go(func() error { w.newSession(w.admin, "", 0).collectGarbage(adminContext); return nil })
	var backups []*history.Operation
	if w.options.BackupDirectory != "" {
		clients.Go(func() error { backups = w.newSession(w.admin, "", 1).takeBackups(adminContext); return nil })
	}
	err = during(ctx)
	isFinished.Store(true)
	stopAdmin()
	if err := errors.Join(err, clients.Wait()); err != nil {
		return err
	}
	close(clientsFinished)
	drained := time.Now().Add(drainDuration)
	if err := w.auditReplicas(ctx); err != nil {
		return fmt.Errorf("audit the replicas: %w", err)
	}
	if err := w.verifyCluster(ctx); err != nil {
		return err
	}
	if err := w.readUntilUnlocked(ctx, slices.Concat(unknownPaths...)); err != nil {
		return fmt.Errorf("read the files of unknown lock requests: %w", err)
	}
	if err := load.Sleep(ctx, time.Until(drained)); err != nil || w.options.BackupDirectory == "" {
		return err
	}
	stopObservers()
	if err := w.auditRestore(ctx, backups); err != nil {
		return fmt.Errorf("audit the restore: %w", err)
	}
	return nil
}

// createArtists puts a quarter of the artists in the second scope.
func (w *Workload) createArtists(ctx context.Context) ([]*artist, error) {
	users, err := w.createUsers(ctx, "artist", w.options.ArtistCount)
	if err != nil {
		return nil, err
	}
	artists := make([]*artist, len(users))
	return artists, load.RunConcurrently(ctx, len(users), concurrency, func(ctx context.Context, index int) (err error) {
		scope := api.DefaultScope
		if index%4 == 3 {
			scope = secondScope
		}
		number := len(w.replicas) + 2*index
		artists[index] = &artist{session: w.newSession(users[index], scope, number), adminSession: w.newSession(w.admin, scope, number+1)}
		artists[index].branch, err = artists[index].createOwnBranch(ctx)
		return err
	})
}

func (s *session) createOwnBranch(ctx context.Context) (*branch, error) {
	created := &branch{name: "work/" + s.user.Name, tip: s.root}
	return created, s.createBranch(ctx, created.name, s.scope, new(repogen.Pack).Encode())
}

// startObservers starts a prober and a watcher at each replica, a watcher
// that roams, and one that is offline until clientsFinished is closed. The watchers'
// cursors precede every lock.
func (w *Workload) startObservers(ctx context.Context, clientsFinished <-chan struct{}) (stop func(), err error) {
	changes, err := w.readChanges(ctx, 0, "")
	if err != nil {
		return nil, fmt.Errorf("read the first cursor: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var observers sync.WaitGroup
	watchers := []*watcher{{Workload: w, name: "roaming", cursor: changes.Cursor, isRoaming: true}}
	for index, replica := range w.replicas {
		observers.Go(func() { w.probeReplica(ctx, index) })
		watchers = append(watchers, &watcher{Workload: w, name: "at-" + replica.name, cursor: changes.Cursor, replicaIndex: index})
	}
	for _, watcher := range watchers {
		observers.Go(func() { watcher.run(ctx) })
	}
	observers.Go(func() {
		select {
		case <-clientsFinished:
			(&watcher{Workload: w, name: "offline", cursor: changes.Cursor}).run(ctx)
		case <-ctx.Done():
		}
	})
	return func() { cancel(); observers.Wait() }, nil
}
