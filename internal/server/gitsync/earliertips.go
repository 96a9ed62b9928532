package gitsync

import (
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/reflist"
	"causal.example/causal/internal/storage/state"
)

// A branch whose tip is absent is served at its newest earlier tip that is stored. The push log has those tips, so
// the result depends neither on when a client last fetched, nor on the age of the ref mirror after a restart.

// maxScannedPushCount bounds the records of the push log that one refresh reads.
const maxScannedPushCount = 100_000

// tipHistories has, by ref name, the absent tip of a branch, followed by its earlier tips up to one that was stored.
type tipHistories map[string][]oid.ID

// readTipHistories returns the histories of the branches in absent. It reads only the pushes that known lacks.
func (s *RefServer) readTipHistories(repository *gitRepository, absent []reflist.Ref, known tipHistories) (tipHistories, error) {
	if len(absent) == 0 {
		return nil, nil
	}
	histories, remainingCount := tipHistories{}, maxScannedPushCount
	err := s.state.Read(func(view *state.View) error {
		for _, ref := range absent {
			if !strings.HasPrefix(ref.Name, state.BranchPrefix) || api.IsPrivateBranch(state.GetBranchName(ref.Name)) {
				continue
			}
			history := repository.scanTipHistory(view, ref, known[ref.Name], &remainingCount)
			if history == nil {
				break
			}
			histories[ref.Name] = history
		}
		return nil
	})
	return histories, err
}

// scanTipHistory returns the history of ref, which continues with older if it reaches that. It subtracts each record
// that it reads from remainingCount, and returns nil if there are too many.
func (r *gitRepository) scanTipHistory(view *state.View, ref reflist.Ref, older []oid.ID, remainingCount *int) []oid.ID {
	keys, history := state.RepositoryKeys(r.name), []oid.ID{ref.ID}
	isKnown := func() bool { return len(older) > 0 && older[0] == history[len(history)-1] }
	if isKnown() {
		return older
	}
	for record := range keys.PushLog().ScanBackward(view, keys.Ref(ref.Name).GetVersion(view)) {
		*remainingCount--
		if *remainingCount < 0 {
			return nil
		}
		if record.Ref != ref.Name || record.After != history[len(history)-1] {
			continue
		}
		if record.Before.IsZero() {
			break
		}
		history = append(history, record.Before)
		if isKnown() {
			return append(history, older[1:]...)
		}
		if r.HasObject(record.Before) {
			break
		}
	}
	return history
}

// findEarlierTips returns, for the name of each of absent, its newest tip that the store or the outbox has, or oid.Zero.
// It requires refreshMutex.
func (s *RefServer) findEarlierTips(repository *gitRepository, absent []reflist.Ref) (tips map[string]oid.ID, err error) {
	histories, err := s.readTipHistories(repository, absent, repository.refs.histories)
	if err != nil {
		return nil, err
	}
	repository.refs.histories, tips = histories, make(map[string]oid.ID, len(absent))
	for _, ref := range absent {
		tips[ref.Name] = oid.Zero
		history := histories[ref.Name]
		if len(history) < 2 {
			continue
		}
		if _, err := s.ingester.listUnreceived(s.jobs.GetContext(), repository, history[1:], true); err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(history, repository.HasObject); index >= 0 {
			tips[ref.Name], histories[ref.Name] = history[index], history[:index+1]
		}
	}
	return tips, nil
}

// findNeededTip returns the newest tip of the absent ref that is not lost, or oid.Zero if there is none or it is stored.
func (r *gitRepository) findNeededTip(ref reflist.Ref, isLost map[oid.ID]bool) oid.ID {
	if !isLost[ref.ID] {
		return ref.ID
	}
	r.refs.refreshMutex.Lock()
	history := r.refs.histories[ref.Name]
	r.refs.refreshMutex.Unlock()
	index := slices.IndexFunc(history, func(tip oid.ID) bool { return !isLost[tip] })
	if index < 0 || r.HasObject(history[index]) {
		return oid.Zero
	}
	return history[index]
}
