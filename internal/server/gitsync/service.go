// Package gitsync keeps the Git objects that the replicated state refers to present on every replica.
//
// Invariants:
//
//  1. Bytes before refs. ReplicateGit returns only once a majority has the objects durably. A small push does not
//     need it: its pack rides in the log, and stays in the state's outbox until the Git store has flushed it.
//  2. A replica advertises to a fetch only refs whose objects it has (ListServableRefs).
//  3. Bytes from a peer are verified like bytes from a client.
package gitsync

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/objectdir"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// failedReadCheckInterval is how soon a failed read of a pack starts a scrub.
const failedReadCheckInterval = time.Second

// Config configures a Service.
type Config struct {
	// Name is this replica's name.
	Name string
	// Directory is on the disk whose free space decides whether a large push fits.
	Directory   string
	State       *state.Store
	Git         *gitstore.Store
	StatLFS     StatLFS
	Directories *objectdir.Monitor
	Peers       *peerset.Set
	Network     *peer.Network
	Jobs        *background.Runner
	Logger      *slog.Logger
}

// Service is the wiring of a replica's Git components. Their methods are safe for concurrent use.
type Service struct {
	*Repositories
	*Ingester
	*Replicator
	*RefServer
}

// New returns a service that answers peers. Call it before the consensus node starts, so that it sees every snapshot.
func New(config Config) *Service {
	store, directories, peers, jobs, logger := config.State, config.Directories, config.Peers, config.Jobs, config.Logger
	catalog := &Repositories{state: store, git: config.Git}
	ingester := &Ingester{state: store, catalog: catalog, directories: directories, peers: peers, jobs: jobs, logger: logger, outbox: newOutbox()}
	replicator := &Replicator{
		name: config.Name, directory: config.Directory, state: store, catalog: catalog, ingester: ingester,
		directories: directories, peers: peers, jobs: jobs, logger: logger,
	}
	replicator.refs = &RefServer{
		state: store, catalog: catalog, ingester: ingester, replicator: replicator,
		directories: directories, peers: peers, jobs: jobs, logger: logger, statLFS: config.StatLFS,
	}
	network := config.Network
	peer.HandleCall(network, pathFindGit, replicator.handleFindGit)
	peer.HandleCall(network, pathReplicateGit, replicator.handleReplicateGit)
	peer.HandleCall(network, pathConfirmGit, replicator.handleConfirmGit)
	peer.HandleCall(network, pathListPacks, replicator.handleListPacks)
	network.Handle("GET "+pathPackFile+"{repository}/{file}", http.HandlerFunc(replicator.handlePackFile))
	network.Handle("GET "+pathGitObject+"{repository}/{id}", http.HandlerFunc(replicator.handleGitObject))
	network.Handle("POST "+pathPack, http.HandlerFunc(replicator.handlePack))
	store.SetSnapshotHook(replicator.awaitSnapshotObjects)
	return &Service{Repositories: catalog, Ingester: ingester, Replicator: replicator, RefServer: replicator.refs}
}

// StartGitJobs begins the background work. Call it once.
func (s *Service) StartGitJobs(jobs *background.Runner) {
	jobs.StartJob("ingest outbox", outboxFlushInterval, s.outbox.arrivals, func(context.Context) error {
		_, err := s.queueArrivals()
		return err
	})
	jobs.StartJob("trim outbox", outboxFlushInterval, nil, s.TrimOutbox)
	jobs.StartJob("repair Git objects", gitRepairInterval, nil, s.repairGitRepositories)
	jobs.StartJob("drop packs that do not fit", packDropInterval, nil, s.dropUnstorablePacks)
	jobs.StartJob("write ref mirrors", refMirrorInterval, nil, s.syncRefMirrors)
	jobs.StartJob("load histories", refMirrorInterval, nil, s.loadHistories)
	jobs.StartJob("scrub after failed reads", failedReadCheckInterval, nil, s.scrubAfterFailedReads)
}
