// Package lfssync keeps the LFS objects that the replicated state refers to on a majority, and then on every replica.
//
// Invariants:
//
//  1. Bytes before refs. ConfirmLFS returns only once a majority has the objects durably.
//  2. Bytes from a peer are verified like bytes from a client.
//
// A replica that lacks an object reads it from a peer on demand, and repairs its own store in the background.
package lfssync

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/lfsfetch"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfspeer"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/server/objectdir"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	// maxCachedObjectCount bounds each in-memory table of recent objects.
	maxCachedObjectCount = 200_000
	storeIDInterval      = 30 * time.Second
)

// Config configures a Service.
type Config struct {
	// Name is this replica's name.
	Name  string
	State *state.Store
	Git   *gitstore.Store
	Blobs blobstore.Store
	// IsCache is lfslocal.Config.IsCache.
	IsCache bool
	// Previous is lfslocal.Config.Previous.
	Previous blobstore.Store
	// UploadQuota is the number of bytes of unreferenced objects that Quota allows each user.
	UploadQuota int64
	// CodecMemoryBytes bounds the encoders and decoders of transfers. Zero selects lfswire.MaxCodecMemory.
	CodecMemoryBytes int64
	Directories      *objectdir.Monitor
	Notes            *objectnotes.File
	Peers            *peerset.Set
	Network          *peer.Network
	Jobs             *background.Runner
	Logger           *slog.Logger
}

// Service is the wiring of a replica's LFS components. Their methods are safe for concurrent use.
type Service struct {
	*lfslocal.Store
	*lfslocal.Registry
	*lfsrecord.Reader
	*Locator
	*Repairer
	*Sweeper
	*Confirmer
	*Uploader
	*Downloader
	*Quota
	Codec   *lfswire.Codec
	Fetcher *lfsfetch.Fetcher
	notes   *objectnotes.File
}

// New returns a service that answers peers.
func New(config Config) *Service {
	name, peers, jobs, logger := config.Name, config.Peers, config.Jobs, config.Logger
	records, stores, bulk := lfsrecord.NewReader(config.State), lfslocal.NewRegistry(name, config.Notes, peers), newBulkUploads()
	repairer := new(Repairer) // The store and the locator call it, and it calls them.
	local := lfslocal.NewStore(jobs.GetContext(), lfslocal.Config{
		Name: name, Blobs: config.Blobs, IsCache: config.IsCache, Previous: config.Previous, Records: records, Stores: stores, Directories: config.Directories,
		Notes: config.Notes, Peers: peers, Jobs: jobs, AwaitPending: bulk.waitUntilStored, ReportCorruption: repairer.startScrub,
	})
	blobs := local.GetBlobs()
	codec := lfswire.NewCodec(local.OpenUntilPurged, cmp.Or(config.CodecMemoryBytes, lfswire.MaxCodecMemory))
	endpoint := lfspeer.NewEndpoint(lfspeer.Config{
		State: config.State, Git: config.Git, Local: local, Stores: stores, Peers: peers, Network: config.Network, Logger: logger,
		Codec: codec, MaxPartialSize: config.UploadQuota,
	})
	locator := &Locator{name: name, blobs: blobs, local: local, stores: stores, records: records, repairer: repairer, peers: peers, jobs: jobs, logger: logger}
	fetcher := lfsfetch.New(lfsfetch.Config{Local: local, Endpoint: endpoint, Peers: peers, Jobs: jobs, Logger: logger})
	*repairer = Repairer{local: local, fetcher: fetcher, locator: locator, jobs: jobs, logger: logger, sweeps: background.NewSignal()}
	sweeper := &Sweeper{
		state: config.State, local: local, stores: stores, tips: tipScanner{state: config.State, git: config.Git, records: records},
		locator: locator, repairer: repairer, fetcher: fetcher, peers: peers, logger: logger,
		sweeps: repairer.sweeps, queue: repairQueue{arrivals: background.NewSignal()},
	}
	confirmer := &Confirmer{
		name: name, state: config.State, blobs: blobs, local: local, stores: stores, records: records, locator: locator, peers: peers, bulk: bulk,
		confirmations: otter.Must(&otter.Options[lfsrecord.Key, confirmation]{MaximumSize: maxCachedObjectCount}),
		leases:        otter.Must(&otter.Options[lfsrecord.Key, time.Time]{MaximumSize: maxCachedObjectCount}),
	}
	uploader := &Uploader{
		name: name, blobs: blobs, local: local, stores: stores, records: records, endpoint: endpoint, locator: locator, confirmer: confirmer,
		peers: peers, jobs: jobs, logger: logger, bulk: bulk,
		lateForwardSlots: semaphore.NewWeighted(maxLateForwardCount), groupPutSlots: semaphore.NewWeighted(parallelGroupPutCount),
	}
	peer.HandleCall(config.Network, pathFindLFS, locator.handleFindLFS)
	peer.HandleCall(config.Network, pathRestoreLFS, locator.handleRestoreLFS)
	peer.HandleCall(config.Network, pathRejoin, confirmer.handleRejoin)
	config.Network.Handle("PUT "+pathLFSGroup+"{repository}", http.HandlerFunc(uploader.handlePutGroup))
	return &Service{
		Store: local, Registry: stores, Reader: records, Locator: locator, Repairer: repairer, Confirmer: confirmer, Uploader: uploader,
		Downloader: &Downloader{name: name, local: local, records: records, locator: locator, fetcher: fetcher, peers: peers},
		Sweeper:    sweeper, Fetcher: fetcher, Codec: codec, notes: config.Notes,
		Quota: &Quota{
			local: local, records: records, locator: locator, peers: peers, quota: newUploadQuota(config.UploadQuota), partials: codec.Partials,
		},
	}
}

// StartLFSJobs begins the background work. Call it once.
func (s *Service) StartLFSJobs(jobs *background.Runner) {
	jobs.StartJob("learn store ids", storeIDInterval, nil, s.RefreshStoreIDs)
	jobs.StartJob("save the notes", storeIDInterval, nil, func(context.Context) error { return s.notes.SaveIfPending() })
	jobs.StartJob("mark the LFS store as used", storeIDInterval, nil, s.MarkStoreUsed)
	jobs.StartJob("repair LFS objects", sweepInterval, s.queue.arrivals, s.repairRecent)
	jobs.StartJob("sweep LFS objects", sweepInterval, s.Sweeper.sweeps, s.SweepLFS)
	jobs.StartJob("measure the rate of repair", backlogSampleInterval, nil, s.sampleRate)
	jobs.StartJob("record awaited LFS objects", sweepInterval, nil, s.RecordAwaitedLFS)
}

// ObserveLFSEvent runs on the goroutine that applies the log, so it never blocks.
func (s *Service) ObserveLFSEvent(event *state.Event) {
	if event.IsReset {
		s.RequestSweep()
	}
	for _, change := range event.LFSObjects {
		s.quota.release(lfsrecord.Key{Repository: change.Repository, ID: change.OID})
		s.enqueueRecent(change.Repository, blobstore.Object{ID: change.OID, Size: change.Size})
	}
}
