package objectsync

import (
	"causal.example/causal/internal/server/lfssync"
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
	// Cache is zero unless this is a cache replica.
	Cache blobcache.Usage
}

// GetStatistics returns the current values.
func (s *Service) GetStatistics() Statistics {
	var usage blobcache.Usage
	if s.cache != nil {
		usage = s.cache.GetUsage()
	}
	return Statistics{
		Backlog:         s.LFS.GetBacklog(),
		Cache:           usage,
		UploadedBytes:   s.LFS.UploadedBytes.Load(),
		RepairedBytes:   s.LFS.Fetcher.FetchedBytes.Load(),
		CorruptCount:    s.LFS.CorruptLFSCount.Load() + s.Git.CorruptPackCount.Load(),
		FailedJobCount:  s.jobs.FailedJobCount.Load(),
		IsLFSIncomplete: s.LFS.IsSweepFailing.Load(),
	}
}
