package repo

import (
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
)

const (
	// maxReplacements bounds the record of one user. The audit log has every overwrite.
	maxReplacements = 20
	// replacementRetention ends the reports of a replacement, which each new clone would otherwise repeat.
	replacementRetention = 30 * 24 * time.Hour
)

// recordReplacements appends each of replacements to the record of its author, whose next command reads it.
func (s *session) recordReplacements(replacements []chain.Replacement) {
	for _, replacement := range replacements {
		key := s.keys.Replacements(replacement.Author)
		key.Require(s.txn)
		recorded, _ := key.Get(s.txn)
		recorded = append(slices.Clip(recorded), api.Replacement{
			Revision: replacement.Revision.String(), ReplacedBy: s.request.Caller.Name, Branch: replacement.TargetBranch, Time: time.Now().UTC(),
			SourceBranch: replacement.Branch, Path: api.EncodePath(replacement.Paths[0]), FileCount: len(replacement.Paths),
		})
		key.Put(s.txn, recorded[max(0, len(recorded)-maxReplacements):])
	}
}

// ListReplacements returns the recent replacements of the caller's edits, oldest first.
func (l LockListing) ListReplacements() []api.Replacement {
	recorded, _ := l.current.keys.Replacements(l.current.request.Caller.Name).Get(l.current.reader)
	return slices.DeleteFunc(slices.Clone(recorded), func(replacement api.Replacement) bool {
		return time.Since(replacement.Time) > replacementRetention
	})
}
