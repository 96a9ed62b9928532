// Package objectgc deletes the Git and LFS objects that nothing refers to.
//
// A collection invalidates the confirmations of pushes in flight by raising the repository's GC epoch before it deletes anything.
package objectgc

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/api"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// Config configures a Collector.
type Config struct {
	// Name is this replica's name.
	Name    string
	State   *state.Store
	Git     *gitsync.Service
	LFS     *lfssync.Service
	Notes   *objectnotes.File
	Peers   *peerset.Set
	Network *peer.Network
	Jobs    *background.Runner
	Logger  *slog.Logger
}

// Collector deletes a replica's unreferenced objects.
type Collector struct {
	name       string
	state      *state.Store
	catalog    *gitsync.Repositories
	replicator *gitsync.Replicator
	blobs      blobstore.Store
	local      *lfslocal.Store
	stores     *lfslocal.Registry
	confirmer  *lfssync.Confirmer
	quotas     *lfssync.Quota
	sweeper    *lfssync.Sweeper
	notes      *objectnotes.File
	peers      *peerset.Set
	jobs       *background.Runner
	logger     *slog.Logger

	// collectionGate is held by PostponeCollections, and passed by each collection of a repository.
	collectionGate *semaphore.Weighted
}

// New returns a collector that answers peers.
func New(config Config) *Collector {
	git, lfs := config.Git, config.LFS
	c := &Collector{
		name: config.Name, state: config.State, catalog: git.Repositories, replicator: git.Replicator, blobs: lfs.GetBlobs(), local: lfs.Store,
		stores: lfs.Registry, confirmer: lfs.Confirmer, quotas: lfs.Quota, sweeper: lfs.Sweeper,
		notes: config.Notes, peers: config.Peers, jobs: config.Jobs, logger: config.Logger, collectionGate: semaphore.NewWeighted(1),
	}
	peer.HandleCall(config.Network, pathFindPinned, c.handleFindPinned)
	return c
}

// StartSchedule begins the periodic collections. Call it once.
func (c *Collector) StartSchedule() {
	c.jobs.StartJob("collect garbage", scheduleCheckInterval, nil, c.CollectGarbageIfDue)
}

const (
	// DefaultGracePeriod is how long an unreferenced object is kept, so that an
	// interrupted push need not upload it again. Safety does not depend on it.
	DefaultGracePeriod = 24 * time.Hour

	collectionInterval    = 7 * 24 * time.Hour
	scheduleCheckInterval = 10 * time.Minute
	// minAbandonedAge keeps a short grace period from aborting running uploads.
	minAbandonedAge = 24 * time.Hour
)

// CollectGarbageIfDue runs the periodic collection once its time has come.
func (c *Collector) CollectGarbageIfDue(ctx context.Context) error {
	status := c.peers.GetStatus()
	if time.Now().Before(c.notes.Get().NextCollection) || !status.HasQuorum || !status.IsCaughtUp || status.IsRecoveryPending {
		return nil
	}
	c.notes.Update(func(next *objectnotes.Notes) { next.NextCollection = time.Now().Add(collectionInterval) })
	// A repository without refs may be receiving an import, whose uploads can take weeks.
	report, err := c.collectRepositories(ctx, DefaultGracePeriod, c.hasRefs)
	c.logger.Info("collected garbage", "git_objects", report.GitObjectCount, "lfs_objects", report.LFSObjectCount, "lfs_bytes", report.LFSByteCount)
	return err
}

// CollectGarbage deletes this replica's objects that are older than gracePeriod
// and that neither the state nor a provisional push refers to. It needs a
// majority. After an error, the report counts what was deleted nevertheless.
func (c *Collector) CollectGarbage(ctx context.Context, gracePeriod time.Duration) (api.ReplicaCollection, error) {
	ctx, cancel := c.jobs.CancelOnClose(ctx)
	defer cancel()
	return c.collectRepositories(ctx, gracePeriod, func(string) bool { return true })
}

func (c *Collector) hasRefs(repository string) (hasRefs bool) {
	err := c.state.Read(func(view *state.View) error {
		hasRefs = !state.RepositoryKeys(repository).Refs("").IsEmpty(view)
		return nil
	})
	return hasRefs && err == nil
}

func (c *Collector) collectRepositories(ctx context.Context, gracePeriod time.Duration, isSelected func(repository string) bool) (report api.ReplicaCollection, err error) {
	c.local.TrashMutex.Lock()
	defer func() {
		c.local.TrashMutex.Unlock()
		if err != nil {
			c.sweeper.RequestSweep() // It restores the trash.
		}
	}()
	report = api.ReplicaCollection{Name: c.name}
	database, err := c.peers.WaitForDatabase(ctx)
	if err != nil {
		return report, err
	}
	if err := database.ReadBarrier(ctx); err != nil {
		return report, err
	}
	report.AbandonedUploadCount, err = c.blobs.DeleteAbandonedUploads(ctx, time.Now().Add(-max(gracePeriod, minAbandonedAge)))
	err = errors.Join(err, c.state.ForEachRepository(func(name string) error {
		if !isSelected(name) {
			return nil
		}
		resume, err := c.PostponeCollections(ctx)
		if err != nil {
			return err
		}
		resume()
		collection := collection{collector: c, database: database, repository: name, gracePeriod: gracePeriod, report: &report}
		return errors.Join(collection.collectLFS(ctx), collection.collectGit(ctx))
	}))
	return report, err
}

// PostponeCollections keeps this replica from starting to collect a repository until resume is called. Work that
// restarts after each new GC epoch calls it in order to finish. Callers and collections take turns, and it never waits
// for a running collection. "causald gc" waits for every replica, so this also delays the next run on the others.
func (c *Collector) PostponeCollections(ctx context.Context) (resume func(), err error) {
	if err := c.collectionGate.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { c.collectionGate.Release(1) }, nil
}

// collection is one garbage collection of one repository.
type collection struct {
	collector   *Collector
	database    *state.Database
	repository  string
	gracePeriod time.Duration
	report      *api.ReplicaCollection
}

// raiseEpoch makes every push that began before the call either part of local
// state or unable to commit without confirming its objects again.
func (c collection) raiseEpoch(ctx context.Context) error {
	_, err := c.database.Update(ctx, func(txn *state.Txn) error {
		state.RepositoryKeys(c.repository).GCEpoch().Put(txn, state.Marker{})
		return nil
	})
	return err
}

func (c collection) collectGit(ctx context.Context) error {
	prunedCount, err := c.collector.replicator.PruneGit(ctx, c.repository, c.gracePeriod, c.raiseEpoch)
	c.report.GitObjectCount += prunedCount
	return err
}
