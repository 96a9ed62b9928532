// Package objectsync wires the packages that keep a replica's Git and LFS objects, and copies the objects of both
// kinds that a majority needs when a replica joins, leaves or loses a store.
package objectsync

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/objectdir"
	"causal.example/causal/internal/server/objectgc"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/objectscrub"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobcache"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// storeCheckInterval is the time between checks for a replaced store or directory.
const storeCheckInterval = time.Second

// Config configures a Service.
type Config struct {
	// Name is this replica's name.
	Name string
	// Directory holds a few small files. It is created if it is missing.
	Directory string
	State     *state.Store
	Git       *gitstore.Store
	// LFS is a *blobcache.Cache at a cache replica.
	LFS     blobstore.Store
	Network *peer.Network
	// PreviousLFS is the directory that held the LFS objects before LFS became a bucket, or nil. It is only read.
	PreviousLFS blobstore.Store
	// ObjectDirectories are the directories of Git and then, unless it is a bucket, of LFS.
	ObjectDirectories []string
	// UploadQuota is the number of bytes of unreferenced LFS objects that each user may have.
	UploadQuota int64
	// CodecMemoryBytes is lfssync.Config.CodecMemoryBytes.
	CodecMemoryBytes int64
	// ScrubPeriod is the time within which a scrub must hash every LFS object. Only Start needs it.
	ScrubPeriod time.Duration
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Service has the components that replicate, repair and collect one replica's objects.
type Service struct {
	Git         *gitsync.Service
	LFS         *lfssync.Service
	Peers       *peerset.Set
	Directories *objectdir.Monitor
	Collector   *objectgc.Collector
	Scrubber    *objectscrub.Scrubber

	name        string
	state       *state.Store
	blobs       blobstore.Store
	notes       *objectnotes.File
	jobs        *background.Runner
	cache       *blobcache.Cache // nil unless this is a cache replica
	logger      *slog.Logger
	unsubscribe func()
}

// New returns a service that answers peers. Call it before the consensus node
// starts, so that it sees every applied command and snapshot, and then call Start.
func New(config Config) (*Service, error) {
	name, logger := config.Name, cmp.Or(config.Logger, slog.Default())
	notes, err := objectnotes.Load(config.Directory, logger)
	if err != nil {
		return nil, err
	}
	jobs := background.NewRunner(consensus.WithBackground(context.Background()), logger)
	peers := peerset.New(name, config.State, config.Network, jobs, logger)
	directories := objectdir.NewMonitor(name, config.ObjectDirectories, config.State, notes, logger)
	cache, isCache := config.LFS.(*blobcache.Cache)
	lfs := lfssync.New(lfssync.Config{
		Name: name, State: config.State, Git: config.Git, Blobs: config.LFS, Previous: config.PreviousLFS, UploadQuota: config.UploadQuota,
		CodecMemoryBytes: config.CodecMemoryBytes,
		IsCache:          isCache, Directories: directories, Notes: notes, Peers: peers, Network: config.Network, Jobs: jobs, Logger: logger,
	})
	git := gitsync.New(gitsync.Config{
		Name: name, Directory: config.Directory, State: config.State, Git: config.Git, StatLFS: lfs.StatForCheckout,
		Directories: directories, Peers: peers, Network: config.Network, Jobs: jobs, Logger: logger,
	})
	s := &Service{
		Git: git, LFS: lfs, Peers: peers, Directories: directories, Scrubber: objectscrub.New(config.State, git, lfs, config.ScrubPeriod, notes, jobs, logger),
		Collector: objectgc.New(objectgc.Config{
			Name: name, State: config.State, Git: git, LFS: lfs, Notes: notes, Peers: peers, Network: config.Network, Jobs: jobs, Logger: logger,
		}),
		name: name, state: config.State, blobs: lfs.GetBlobs(), notes: notes, jobs: jobs, cache: cache, logger: logger,
	}
	peer.HandleCall(config.Network, pathPrepareRemoval, s.handlePrepareRemoval)
	peer.HandleCall(config.Network, pathBacklog, s.handleBacklog)
	s.unsubscribe = config.State.Subscribe(func(event *state.Event) {
		git.ObserveGitEvent(event)
		lfs.ObserveLFSEvent(event)
	})
	return s, nil
}

// GitAndLFS has the methods of both services, for an interface that selects some of each.
type GitAndLFS struct {
	*gitsync.Service
	lfsMethods
}

type lfsMethods struct{ *lfssync.Service }

// GetGitAndLFS returns Git and LFS as one value.
func (s *Service) GetGitAndLFS() GitAndLFS { return GitAndLFS{s.Git, lfsMethods{s.LFS}} }

// Start begins the background work. Call it once.
func (s *Service) Start(node state.Log) {
	s.Peers.Start(node)
	s.Git.StartGitJobs(s.jobs)
	s.LFS.StartLFSJobs(s.jobs)
	s.Collector.StartSchedule()
	s.Scrubber.StartSchedule()
	if s.cache != nil {
		s.jobs.StartJob("trim the LFS cache", storeCheckInterval, nil, s.trimCache)
	}
	s.jobs.StartJob("finish a restore", storeCheckInterval, nil, s.finishRestore)
	s.jobs.StartJob("fill a new LFS store", storeCheckInterval, nil, s.fillNewStore)
	s.jobs.StartJob("refresh object directories", storeCheckInterval, nil, s.refreshObjectDirectories)
}

// Close stops the background work. The caller closes the stores afterwards.
func (s *Service) Close() error {
	s.unsubscribe()
	s.jobs.Close()
	if s.Peers.IsStarted() {
		s.Directories.AdvanceGeneration()
	}
	return nil
}
