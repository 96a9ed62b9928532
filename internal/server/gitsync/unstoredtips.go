package gitsync

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/internal/storage/durable"
)

// A replica without room for a tip serves it through a peer, or acknowledges its submit. It must then not fall back to
// an older tip when it is cut off. It records that until it has every tip, in a file that outlasts a restart.

// unstoredTipsFile is an empty file in the repository's directory.
const unstoredTipsFile = "served-unstored-tips"

func (r *gitRepository) getUnstoredTipsPath() string {
	return filepath.Join(r.GetDirectory(), unstoredTipsFile)
}

// RecordUnstoredTips records that a client may have any tip of the local state from this replica, whether or not it is stored.
func (s *RefServer) RecordUnstoredTips(ctx context.Context, name string) error {
	repository, err := s.catalog.openGitRepository(name)
	if err != nil {
		return err
	}
	if _, _, err := s.refreshRefs(ctx, repository); err != nil {
		return err
	}
	tracker := &repository.refs
	tracker.refreshMutex.Lock()
	defer tracker.refreshMutex.Unlock()
	if len(tracker.absent) == 0 || tracker.hasServedUnstoredTips.Swap(true) {
		return nil
	}
	path := repository.getUnstoredTipsPath()
	if err = os.WriteFile(path, nil, 0o600); err == nil {
		err = durable.SyncPaths(path, filepath.Dir(path))
	}
	if err != nil {
		s.logger.Warn("cannot record the tips that a peer has served; a restart while cut off would serve older ones", "repository", name, "error", err)
	}
	return nil
}

// HasServedUnstoredTips reports whether a client may have a newer tip of one of RefList.OutdatedRefs from this replica.
func (s *RefServer) HasServedUnstoredTips(name string) bool {
	repository, err := s.catalog.openGitRepository(name)
	return err != nil || repository.refs.hasServedUnstoredTips.Load()
}

func (r *gitRepository) loadUnstoredTipsRecord() {
	_, err := os.Stat(r.getUnstoredTipsPath())
	r.refs.hasServedUnstoredTips.Store(!errors.Is(err, fs.ErrNotExist))
}

// clearUnstoredTipsRecord requires refreshMutex, and a store with every tip.
func (r *gitRepository) clearUnstoredTipsRecord() {
	// After a failure the record stays, which only refuses more, and the next refresh tries again.
	if !r.refs.hasServedUnstoredTips.Load() || r.Flush() != nil {
		return
	}
	if err := os.Remove(r.getUnstoredTipsPath()); err == nil || errors.Is(err, fs.ErrNotExist) {
		r.refs.hasServedUnstoredTips.Store(false)
	}
}
