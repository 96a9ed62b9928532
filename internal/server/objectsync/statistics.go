package objectsync

import (
	"context"
	"slices"
	"time"

	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/objectnotes"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobcache"
)

// Statistics describes a Service's work since it was created.
type Statistics struct {
	// UploadedBytes counts the valid LFS bytes that clients sent to this replica.
	UploadedBytes uint64
	// RepairedBytes counts the LFS bytes that this replica fetched because it lacked them.
	RepairedBytes uint64
	// CorruptCount counts the LFS objects and Git packs that failed a scrub.
	CorruptCount uint64
	// FailedJobCount counts the failed runs of background jobs.
	FailedJobCount uint64
	// IsLFSIncomplete reports that the last sweep could not fetch every recorded object.
	IsLFSIncomplete bool
	Backlog         lfssync.Backlog
	// IsRestorePending reports that the cluster still needs the backup that it was restored from.
	IsRestorePending bool
	// LastBackupAt is when a backup through this replica last completed, or zero.
	LastBackupAt time.Time
	// Cache is zero unless this is a cache replica.
	Cache blobcache.Usage
}

// GetStatistics returns the current values.
func (s *Service) GetStatistics() Statistics {
	var usage blobcache.Usage
	if s.cache != nil {
		usage = s.cache.GetUsage()
	}
	pending, err := s.LFS.ReadPendingRestore()
	return Statistics{
		IsRestorePending: err != nil || pending.Replica != "",
		LastBackupAt:     s.notes.Get().LastBackupAt,
		Backlog:          s.LFS.GetBacklog(),
		Cache:            usage,
		UploadedBytes:    s.LFS.UploadedBytes.Load(),
		RepairedBytes:    s.LFS.Fetcher.FetchedBytes.Load(),
		CorruptCount:     s.LFS.CorruptLFSCount.Load() + s.Git.CorruptPackCount.Load(),
		FailedJobCount:   s.jobs.FailedJobCount.Load(),
		IsLFSIncomplete:  s.LFS.IsSweepFailing.Load(),
	}
}

// RecordBackup notes that a backup through this replica has completed now.
func (s *Service) RecordBackup() {
	s.notes.Update(func(next *objectnotes.Notes) { next.LastBackupAt = time.Now() })
}

const (
	pathBacklog    = "/objects/v1/lfs/backlog"
	backlogTimeout = time.Second
)

func (s *Service) handleBacklog(context.Context, string, struct{}) (lfssync.Backlog, error) {
	return s.LFS.GetBacklog(), nil
}

// ListBacklogs returns the backlog of this replica, and of each reachable member that answers promptly, by name.
func (s *Service) ListBacklogs(ctx context.Context) map[string]lfssync.Backlog {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	current, backlogs := s.Peers.GetCluster(), map[string]lfssync.Backlog{s.name: s.LFS.GetBacklog()}
	reachable := slices.DeleteFunc(current.Peers, func(address peer.Address) bool { return !peerset.FindMember(current.Members, address.Name).IsReachable })
	for answer := range peerset.Broadcast(s.Peers, reachable, func(address peer.Address) (lfssync.Backlog, error) {
		return peerset.Call[lfssync.Backlog](ctx, s.Peers, address, pathBacklog, struct{}{})
	}) {
		if answer.Err == nil {
			backlogs[answer.Address.Name] = answer.Output
		}
	}
	return backlogs
}
