package repo

import (
	"cmp"
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/gitproto"
	"causal.example/causal/internal/oid"
	"causal.example/causal/internal/pushjournal"
	"causal.example/causal/internal/state"
)

// submitProvisionally handles a submit without a majority as a push to the tip
// that this office sees.
func (s *Service) submitProvisionally(ctx context.Context, next *submit, cause error) ([]string, error) {
	command := gitproto.Command{Ref: next.refName}
	command.Old, next.isJournaled = s.listJournaledSubmits(next.request.Repository, next.refName)
	attempt := &pushAttempt{options: next.options, incoming: next.incoming}
	var isCommitted bool
	err := s.database.Read(func(view *state.View) error {
		current := s.newSession(ctx, next.request, view)
		committed, _ := current.keys.Ref(next.refName).Get(view)
		if command.Old = cmp.Or(command.Old, committed.Tip); command.Old.IsZero() {
			return cause
		}
		_, objects, err := current.openRules(next.incoming)
		if err == nil {
			command.New, err = next.rebuild(objects, command.Old, next.incoming)
		}
		if err == nil {
			attempt.submittedCommits, err = next.listUnlandedCommits(objects, command.Old)
		}
		isCommitted = command.New == committed.Tip
		return next.explainRebuildError(err)
	})
	if err != nil {
		return nil, err
	}
	if isCommitted {
		// An earlier attempt committed just before the majority was lost.
		return []string{api.SubmittedPrefix + command.New.String()}, nil
	}
	attempt.commands = []gitproto.Command{command}
	messages, err := s.pushProvisionally(ctx, next.request, attempt, cause)
	if err != nil {
		return nil, err
	}
	return append(messages, api.SubmittedPrefix+command.New.String()), nil
}

// listJournaledSubmits returns a branch's provisional tip, or oid.Zero, and the submitted commits that it has.
func (s *Service) listJournaledSubmits(repository, refName string) (tip oid.ID, commits map[oid.ID]bool) {
	commits = map[oid.ID]bool{}
	for _, entry := range s.listServableEntries(repository) {
		for _, update := range entry.Updates {
			if string(update.Ref) != refName {
				continue
			}
			tip = update.NewTip
			for _, commit := range update.SubmittedCommits {
				commits[commit] = true
			}
		}
	}
	return tip, commits
}

// recordReplayedSubmit makes a later repetition of a provisional submit add nothing. It refuses
// the replay if a repetition has landed on tip first, as other commits than those of update.
func (h *history) recordReplayedSubmit(update pushjournal.Update, tip oid.ID) error {
	refName := string(update.Ref)
	for _, commit := range update.SubmittedCommits {
		hasLanded, err := h.hasLanded(refName, commit, tip)
		if err != nil {
			return err
		}
		if !hasLanded {
			h.keys.SubmittedCommit(refName, commit).Put(h.txn, update.NewTip)
			continue
		}
		isShared, err := h.IsAncestor(commit, update.NewTip)
		if isShared {
			isShared, err = h.IsAncestor(commit, tip)
		}
		if !isShared {
			return cmp.Or(err, error(api.Refusef(api.CodeRefMoved, "Its commit %s has already landed through another replica.", commit)))
		}
	}
	return nil
}
