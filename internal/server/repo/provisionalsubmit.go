package repo

import (
	"cmp"
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/pushjournal"
)

// submitProvisionally handles a submit without a majority as a push to the tip
// that this office sees.
func (s *Service) submitProvisionally(ctx context.Context, next *submit, cause error) ([]string, error) {
	for previousTip := oid.Zero; ; {
		attempt, isCommitted, err := s.rebuildProvisionally(ctx, next, cause)
		if err != nil {
			return nil, err
		}
		command := attempt.commands[0]
		submitted := api.SubmittedPrefix + next.revision.String()
		if isCommitted {
			// An earlier attempt committed just before the majority was lost.
			return []string{submitted}, nil
		}
		pushID, err := s.journalPush(ctx, next.request, attempt)
		if api.GetCode(err) == api.CodeRefMoved && command.Old != previousTip {
			previousTip = command.Old
			continue // A concurrent push was journaled first.
		}
		messages, err := s.reportProvisionalPush(ctx, next.request, pushID, err, cause)
		if err != nil {
			return nil, err
		}
		return append(messages, submitted), nil
	}
}

// rebuildProvisionally turns a submit into a push. isCommitted reports that its new tip is the committed one.
func (s *Service) rebuildProvisionally(ctx context.Context, next *submit, cause error) (attempt *pushAttempt, isCommitted bool, err error) {
	var provisionalTip oid.ID
	provisionalTip, next.isJournaled = s.listJournaledSubmits(next.request.Repository, next.refName)
	command := gitproto.Command{Ref: next.refName}
	next.rebasedCommits = nil
	err = s.readWithNeeds(ctx, next.request, func(current *session) error {
		rules, objects, err := current.openRules(next.incoming)
		if err != nil {
			return err
		}
		committedTip, visibleTip, err := objects.findOfficeTips(next.refName, provisionalTip)
		if err != nil || visibleTip.IsZero() {
			return cmp.Or(err, cause)
		}
		command.Old = visibleTip
		if command.New, err = next.rebuild(objects, rules, command.Old, next.incoming); err != nil {
			return next.explainRebuildError(err)
		}
		if attempt, err = next.newAttempt(command, next.incoming); err != nil {
			return err
		}
		attempt.startSequence, isCommitted = current.view.GetSequence(), command.New == committedTip
		if attempt.submittedCommits, err = next.listUnlandedCommits(objects, command.Old); err != nil {
			return err
		}
		next.revision, err = next.findRevision(objects, command.Old, command.New)
		return err
	})
	return attempt, isCommitted, err
}

// listJournaledSubmits returns a branch's provisional tip, or oid.Zero, and the submitted commits that it has.
func (s *Service) listJournaledSubmits(repository, refName string) (tip oid.ID, commits map[oid.ID]bool) {
	commits = map[oid.ID]bool{}
	for _, entry := range s.listOrderedEntries(repository) {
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
// newTip equals tip if the branch has update already, because someone pushed it at another replica.
func (h *history) recordReplayedSubmit(update pushjournal.Update, tip, newTip oid.ID) error {
	refName := string(update.Ref)
	for _, commit := range update.SubmittedCommits {
		hasLanded, err := h.hasLanded(refName, commit, tip)
		if err != nil {
			return err
		}
		if !hasLanded || newTip == tip {
			h.keys.SubmittedCommit(refName, commit).Put(h.txn, newTip)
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
