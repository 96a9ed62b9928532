package provisional

import (
	"errors"
	"slices"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// summarizeJournal describes the entries that the next provisional push of the caller follows.
func (s *Service) summarizeJournal(current *evaluation.Session) push.JournalSummary {
	entries := s.ListOrderedEntries(current.Request.Repository)
	summary := push.JournalSummary{Tips: CollectTips(entries)}
	for _, entry := range entries {
		for _, update := range entry.Updates {
			if entry.User != current.Request.Caller.Name || !update.OldTip.IsZero() {
				continue
			}
			if _, isCommitted := current.Keys.Ref(string(update.Ref)).Get(current.Reader); !isCommitted {
				summary.AddedUsage = summary.AddedUsage.Add(state.GetRefUsage(string(update.Ref)), 1)
			}
		}
	}
	return summary
}

// errEarlierPushPending postpones a replay that would publish another user's push, which may yet diverge.
var errEarlierPushPending = errors.New("it has the commits of another user's provisional push, whose replay comes first")

// requireEarlierReplays returns errEarlierPushPending if newCommits has a tip of another user's entry that precedes entry and
// is not replayed. The replay loop changes the journal's order only around a failure.
func (s *Service) requireEarlierReplays(current *evaluation.Session, entry *pushjournal.Entry, newCommits []oid.ID) error {
	if !s.replay.hasFailures() {
		return nil
	}
	isNew := sets.FromSlice(newCommits)
	for _, earlier := range s.Journal.List() {
		if earlier.Index >= entry.Index || earlier.Repository != entry.Repository || earlier.User == entry.User {
			continue
		}
		if !slices.ContainsFunc(earlier.Updates, func(update pushjournal.Update) bool { return isNew[update.NewTip] }) {
			continue
		}
		failure, _ := s.replay.getFailure(earlier)
		if _, isReplayed := current.Keys.ReplayedPush(earlier.ID).Get(current.Reader); !isReplayed && !failure.isDamaged {
			return errEarlierPushPending
		}
	}
	return nil
}
