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
	next.isProvisional = true
	for previousTip := oid.Zero; ; {
		attempt, err := s.rebuildProvisionally(ctx, next, cause)
		if err != nil {
			return nil, err
		}
		submitted := api.SubmittedPrefix + next.rebuilt.revision.String()
		if attempt == nil {
			// An earlier attempt committed just before the majority was lost.
			return []string{submitted}, nil
		}
		var pushID string
		if command := attempt.commands[0]; command.New == command.Old {
			pushID, err = s.findRepeatedSubmit(ctx, next.request.Repository, command)
		} else {
			pushID, err = s.journalPush(ctx, next.request, attempt)
		}
		if api.GetCode(err) == api.CodeRefMoved && next.rebuilt.oldTip != previousTip {
			previousTip = next.rebuilt.oldTip
			continue // A concurrent push was journaled first.
		}
		messages, err := s.reportProvisionalPush(ctx, next.request, pushID, err, cause)
		if err != nil {
			return nil, err
		}
		return append(messages, submitted), nil
	}
}

// rebuildProvisionally sets next.rebuilt and returns its push, or nil if all its commits have landed on the committed tip.
func (s *Service) rebuildProvisionally(ctx context.Context, next *submit, cause error) (attempt *pushAttempt, err error) {
	entries := s.listOrderedEntries(next.request.Repository)
	err = s.readWithNeeds(ctx, next.request, func(current *session) error {
		rules, objects, err := current.openRules(next.incoming)
		if err != nil {
			return err
		}
		objects.journaledCopies = collectJournaledCopies(entries)
		committedTip, visibleTip, err := objects.findOfficeTips(next.refName, collectTips(entries)[next.refName])
		if err != nil || visibleTip.IsZero() {
			return cmp.Or(err, cause)
		}
		if revision, err := next.findCommittedRevision(objects, committedTip); err != nil || !revision.IsZero() {
			next.rebuilt = rebuiltSubmit{revision: revision}
			return err
		}
		if next.rebuilt, err = next.rebuild(objects, rules, visibleTip, next.incoming); err != nil {
			return err
		}
		attempt = next.newAttempt(next.incoming)
		attempt.startSequence, attempt.submittedCommits = current.view.GetSequence(), next.rebuilt.unlanded
		return nil
	})
	return attempt, err
}

// findCommittedRevision returns the revision that the submit became, or oid.Zero unless all its commits have landed on committedTip.
func (u *submit) findCommittedRevision(objects *history, committedTip oid.ID) (oid.ID, error) {
	if committedTip.IsZero() || !u.incoming.HasObject(u.tip) {
		return oid.Zero, nil
	}
	if err := objects.checkBranchTip(gitproto.Command{Ref: u.refName, New: u.tip}); err != nil {
		return oid.Zero, err
	}
	if partition, err := u.partitionCommits(objects, committedTip); err != nil || len(partition.unlanded) > 0 {
		return oid.Zero, err
	}
	return objects.findLandedRevision(u.refName, u.tip, committedTip)
}

// collectJournaledCopies maps each commit that entries have submitted to the tips that it became.
func collectJournaledCopies(entries []*pushjournal.Entry) map[oid.ID][]oid.ID {
	copies := map[oid.ID][]oid.ID{}
	for _, entry := range entries {
		for _, update := range entry.Updates {
			for _, commit := range update.SubmittedCommits {
				copies[commit] = append(copies[commit], update.NewTip)
			}
		}
	}
	return copies
}
