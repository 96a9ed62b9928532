package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/provision"
	"causal.example/causal/internal/server/recovery"
	"causal.example/causal/internal/server/repo"
	"causal.example/causal/internal/storage/blobcache"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/storage/diskfault"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// handoverTimeout is how long a stopping leader waits for its successor.
const handoverTimeout = 3 * time.Second

// replica holds the running parts.
type replica struct {
	settings  *config.Config
	directory *datadir.Directory
	logger    *slog.Logger
	// resumeDelay is the least time between a write that finds the disk full and the restart.
	resumeDelay time.Duration

	metrics     *metrics
	storeProbes []*storeProbe
	// certificates is nil without TLS.
	certificates *certificateSource

	budget   *budget.Budget
	store    *state.Store
	git      *gitstore.Store
	lfs      blobstore.Store
	network  *peer.Network
	objects  *objectsync.Service
	node     *consensus.Node
	database *state.Database
	accounts *accounts.Service
	repo     *repo.Services

	// startedNode is node for the peer port, which opens before node is set.
	startedNode atomic.Pointer[consensus.Node]
	// started is closed when all parts run, and so have registered their handlers on the peer port.
	started chan struct{}

	// failures holds the first error that ends the replica.
	failures chan error
	// stops has one function per started part, in starting order.
	stops []func() error
}

// runReplica starts all parts, waits for ctx or a failure, and stops them.
func runReplica(ctx context.Context, settings *config.Config, directory *datadir.Directory, logger *slog.Logger, resumeDelay time.Duration) (err error) {
	r := &replica{
		settings: settings, directory: directory, logger: logger, resumeDelay: resumeDelay, metrics: newMetrics(),
		started: make(chan struct{}), failures: make(chan error, 1),
	}
	defer func() {
		for _, stop := range slices.Backward(r.stops) {
			err = errors.Join(err, stop())
		}
	}()
	for _, start := range []func() error{
		r.openState, r.openObjectStores, r.listenToPeers, r.joinCluster, r.watchRole, r.startServices,
		r.startStoreProbes, r.watchFullDisk, r.listenToClients,
	} {
		if err := start(); err != nil {
			return err
		}
	}
	close(r.started)
	select {
	case <-ctx.Done():
		logger.Info("stopping")
		return nil
	case err := <-r.failures:
		return err
	}
}

func (r *replica) fail(err error) {
	select {
	case r.failures <- err:
	default:
	}
}

func (r *replica) addStop(stop func() error) { r.stops = append(r.stops, stop) }

// newPartContext returns a context that ends when the part that is being started stops.
func (r *replica) newPartContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	r.addStop(func() error { cancel(); return nil })
	return ctx
}

func (r *replica) openState() (err error) {
	memory := divideMemory(r.settings.GetMemoryLimit())
	r.store, err = state.Open(r.directory.GetPath(datadir.PartState), state.Options{
		FS: diskfault.GetFS(), CacheSize: memory.stateCache, MemTableSize: uint64(memory.stateMemTable), Logger: r.logger, OnCorruption: r.fail,
	})
	if err != nil {
		return err
	}
	r.addStop(func() error {
		_, err := r.store.Flush() // It spares the next start a replay of the log.
		return errors.Join(err, r.store.Close())
	})
	return nil
}

// storeCheckTimeout bounds the delay of a start by an unresponsive bucket.
const storeCheckTimeout = 2 * time.Second

func (r *replica) openObjectStores() (err error) {
	r.lfs, err = r.directory.OpenLFSStore(r.settings.S3)
	if err != nil {
		return err
	}
	if directory, isDirectory := r.lfs.(*blobstore.Directory); isDirectory && r.settings.CacheSize != 0 {
		if r.lfs, err = blobcache.Open(context.Background(), directory, "cache-"+r.settings.Name, int64(r.settings.CacheSize)); err != nil {
			return err
		}
	}
	// Any other failure may be an outage of the bucket, during which a replica must start.
	ctx, cancel := context.WithTimeout(context.Background(), storeCheckTimeout)
	defer cancel()
	if _, err := r.lfs.GetID(ctx); errors.Is(err, blobstore.ErrNoConditionalPut) {
		return err
	}
	r.git, err = gitstore.Open(gitstore.Config{
		Directory: r.directory.GetPath(datadir.PartGit), CacheBytes: divideMemory(r.settings.GetMemoryLimit()).gitCache, Logger: r.logger,
	})
	if err != nil {
		return err
	}
	r.addStop(r.git.Close)
	return nil
}

func (r *replica) listenToPeers() error {
	credentials, err := r.settings.Peer.ReadCredentials()
	if err != nil {
		return err
	}
	r.network, err = peer.Listen(peer.Config{
		ListenAddress: r.settings.Peer.Listen, Credentials: credentials, AddressOverrides: r.settings.Peer.AddressOverrides,
		IsTCPOnly: r.settings.Peer.IsTCPOnly, IsMember: r.isMember, WasRemoved: r.wasRemoved, Started: r.started, Logger: r.logger,
	})
	if err != nil {
		return err
	}
	r.addStop(r.network.Close)
	if name := r.network.GetName(); name != r.settings.Name {
		return fmt.Errorf("name is %q, but peer.certificate_file %s belongs to replica %q", r.settings.Name, r.settings.Peer.CertificateFile, name)
	}
	return nil
}

// isMember reports whether name is in the newest member table that this replica knows.
func (r *replica) isMember(name string) bool {
	node := r.startedNode.Load()
	return node != nil && slices.ContainsFunc(node.GetStatus().Members, func(member consensus.MemberStatus) bool { return member.Name == name })
}

func (r *replica) wasRemoved(name string) bool {
	node := r.startedNode.Load()
	return node != nil && slices.Contains(node.GetStatus().RemovedNames, name)
}

// joinCluster starts object replication and consensus, each of which needs the other.
func (r *replica) joinCluster() (err error) {
	previousLFS, err := r.directory.OpenPreviousLFSStore(r.settings.S3)
	if err != nil {
		r.logger.Warn("cannot copy LFS objects from the data directory to the bucket", "error", err)
		previousLFS = nil
	}
	objectDirectories := []string{r.directory.GetPath(datadir.PartGit)}
	if r.settings.S3 == nil && r.settings.CacheSize == 0 {
		objectDirectories = append(objectDirectories, r.directory.GetPath(datadir.PartLFS))
	}
	r.objects, err = objectsync.New(objectsync.Config{
		Name: r.settings.Name, Directory: r.directory.GetPath(datadir.PartObjectSync),
		State: r.store, Git: r.git, LFS: r.lfs, Network: r.network, Logger: r.logger,
		PreviousLFS: previousLFS, ObjectDirectories: objectDirectories, UploadQuota: int64(r.settings.UploadQuota),
		CodecMemoryBytes: divideMemory(r.settings.GetMemoryLimit()).codec,
		ScrubPeriod:      time.Duration(r.settings.ScrubPeriodDays) * 24 * time.Hour,
	})
	if err != nil {
		return err
	}
	r.addStop(r.objects.Close)
	witnessPath, err := r.settings.PrepareWitnessPath()
	if err != nil {
		return err
	}
	r.node, err = consensus.Start(consensus.Config{
		Name: r.settings.Name, Directory: r.directory.GetPath(datadir.PartLog), WitnessPath: witnessPath, StateMachine: r.store,
		Network: r.network, Seeds: r.settings.Peer.GetSeeds(), CatchUp: r.objects.CatchUp, Logger: r.logger, FS: diskfault.GetFS(),
		ObserveSync:      r.metrics.newDelayObserver("causal_log_sync_duration_seconds", "Duration of each write to the log, with its sync."),
		ObserveLoopDelay: r.metrics.newDelayObserver("causal_raft_loop_delay_seconds", "Delay of each tick of the consensus loop."),
	})
	if err != nil {
		return err
	}
	recovery.ServeLogStatus(r.network, r.node.GetStatus)
	r.startedNode.Store(r.node)
	r.addStop(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
		defer cancel()
		return r.node.Stop(ctx)
	})
	return nil
}

func (r *replica) startServices() (err error) {
	r.database = state.NewDatabase(r.store, r.node)
	// The other half of the cores is for locks, consensus, the feed and the garbage collector.
	r.budget = budget.New(max(2, budget.CountCores()/2), divideMemory(r.settings.GetMemoryLimit()).requests)
	r.accounts = accounts.New(r.database, r.logger)
	provision.ServeAdminTokens(r.network, r.accounts)
	r.repo, err = repo.New(repo.Config{
		Database: r.database, Objects: r.objects, GetStatus: r.node.GetStatus, Network: r.network, Budget: r.budget,
		JournalDirectory: r.directory.GetPath(datadir.PartProvisional), Logger: r.logger,
	})
	if err != nil {
		return err
	}
	r.addStop(func() error {
		r.repo.Close()
		return nil
	})
	// Garbage collection must not run before the provisional pushes are among its roots.
	r.objects.Start(r.node)
	return nil
}
