package submit

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/provisional"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// submitProvisionally handles a submit without a majority as a push to the tip
// that this office sees.
func (s *Service) submitProvisionally(ctx context.Context, next *submit, cause error) ([]string, error) {
	for previousTip := oid.Zero; ; {
		attempt, err := s.planProvisionalLanding(ctx, next, cause)
		if err != nil {
			return nil, err
		}
		submitted := api.SubmittedPrefix + next.landing.revision.String()
		if attempt == nil {
			// An earlier attempt committed just before the majority was lost.
			return []string{submitted}, nil
		}
		var pushID string
		if command := attempt.Commands[0]; command.New == command.Old {
			pushID, err = s.Provisional.FindRepeatedSubmit(ctx, next.request.Repository, command)
		} else {
			pushID, err = s.Provisional.JournalPush(ctx, next.request, attempt)
		}
		if api.GetCode(err) == api.CodeRefMoved && next.landing.oldTip != previousTip {
			previousTip = next.landing.oldTip
			continue // A concurrent push was journaled first.
		}
		messages, err := s.Provisional.ReportProvisionalPush(ctx, next.request, pushID, err, cause)
		if err != nil {
			return nil, err
		}
		return append(messages, submitted), nil
	}
}

// planProvisionalLanding sets next.landing and returns its push, or nil if all its commits have landed on the committed tip.
func (s *Service) planProvisionalLanding(ctx context.Context, next *submit, cause error) (attempt *push.Attempt, err error) {
	entries := s.Provisional.ListOrderedEntries(next.request.Repository)
	err = s.Evaluator.ReadWithNeeds(ctx, next.request, func(current *evaluation.Session) error {
		rules, objects, err := current.OpenRules(next.incoming)
		if err != nil {
			return err
		}
		provisionalTip := provisional.CollectTips(entries)[next.refName]
		committedTip, visibleTip, err := provisional.FindOfficeTips(objects, next.refName, provisionalTip)
		if err != nil || visibleTip.IsZero() {
			return cmp.Or(err, cause)
		}
		revision, err := next.findCommittedRevision(objects, committedTip)
		if err != nil {
			return err
		}
		if !revision.IsZero() {
			if next.needsRelease(current) {
				return cause
			}
			if isHidden, err := provisional.IsHiddenByProvisionalTip(objects, next.tip, committedTip, provisionalTip); err != nil || !isHidden {
				next.landing = submitLanding{revision: revision}
				return err
			}
		}
		if next.landing, err = next.planLanding(objects, rules, visibleTip, next.incoming); err != nil {
			return err
		}
		if visibleTip != committedTip {
			if err := next.checkOmittedCommits(objects, entries, committedTip, visibleTip); err != nil {
				return err
			}
		}
		if next.landing.newTip == visibleTip {
			if err := next.findJournaledRevision(objects, entries); err != nil {
				return err
			}
		}
		attempt = next.newAttempt(next.incoming)
		attempt.StartSequence, attempt.IsSubmit = current.View.GetSequence(), true
		return nil
	})
	return attempt, err
}

// needsRelease reports whether the option "unlock" of a submit that has landed may have locks to release, which takes a majority.
func (u *submit) needsRelease(current *evaluation.Session) bool {
	if _, hasKeptLocks := current.Keys.SubmitBase(u.refName, u.tip).Get(current.View); !hasKeptLocks || !u.options.Unlock {
		return false
	}
	for range current.FilterLocks(api.LockFilter{Owner: u.request.Caller.Name}, "") {
		return true
	}
	return false
}

// findJournaledRevision sets the revision of a repeated submit to the merge that one of entries has made of it, if any.
func (u *submit) findJournaledRevision(objects *evaluation.History, entries []*pushjournal.Entry) error {
	for _, update := range provisional.IterateUpdates(entries, u.refName) {
		if submitted, err := provisional.FindMergedSubmit(objects, update); submitted == u.tip || err != nil {
			u.landing.revision = update.NewTip
			return err
		}
	}
	return nil
}

// checkOmittedCommits refuses the submit if visibleTip has one of its commits only through another
// user's entry. If that entry diverged, nothing would land the commit or tell the submitter.
func (u *submit) checkOmittedCommits(objects *evaluation.History, entries []*pushjournal.Entry, committedTip, visibleTip oid.ID) error {
	commits, err := u.listUnpulledCommits(objects, entries, committedTip)
	if err != nil {
		return err
	}
	var ownUpdates []pushjournal.Update
	for entry, update := range provisional.IterateUpdates(entries, u.refName) {
		if entry.User == u.request.Caller.Name {
			ownUpdates = append(ownUpdates, update)
		}
	}
	for _, commit := range commits {
		isOmitted, err := objects.IsAncestor(commit, visibleTip)
		if err != nil {
			return err
		}
		if !isOmitted {
			continue
		}
		if isAdded, err := isAddedByUpdates(objects, commit, ownUpdates); !isAdded {
			return cmp.Or(err, explain.RefuseUnconfirmedCommit(commit.String(), state.GetBranchName(u.refName)))
		}
	}
	return nil
}

// listUnpulledCommits returns u.tip, and its ancestors that are in neither committedTip nor a provisional tip that it descends from.
func (u *submit) listUnpulledCommits(objects *evaluation.History, entries []*pushjournal.Entry, committedTip oid.ID) ([]oid.ID, error) {
	base, indexByTip := committedTip, map[oid.ID]int{}
	for _, update := range provisional.IterateUpdates(entries, u.refName) {
		base = cmp.Or(base, update.NewTip)
		indexByTip[update.NewTip] = len(indexByTip) + 1
	}
	commits, err := ancestry.ListExclusiveCommits(objects, u.incoming.Reader, u.tip, base)
	if err != nil || len(commits) == 0 {
		return []oid.ID{u.tip}, err
	}
	var pulledTip oid.ID
	for _, commit := range commits {
		if commit != u.tip && indexByTip[commit] > indexByTip[pulledTip] {
			pulledTip = commit
		}
	}
	if pulledTip.IsZero() {
		return commits, nil
	}
	return u.incoming.ListCommits(objects.Context, []oid.ID{u.tip}, func(commit oid.ID) (bool, error) {
		if isPulled, err := objects.IsAncestor(commit, pulledTip); isPulled || err != nil {
			return isPulled, err
		}
		return objects.IsAncestor(commit, base)
	})
}

// isAddedByUpdates reports whether commit is an ancestor of the NewTip of one of updates, and not of its OldTip.
func isAddedByUpdates(objects *evaluation.History, commit oid.ID, updates []pushjournal.Update) (bool, error) {
	for _, update := range slices.Backward(updates) {
		isAdded, err := objects.IsAncestor(commit, update.NewTip)
		if isAdded && !update.OldTip.IsZero() {
			var isInOldTip bool
			isInOldTip, err = objects.IsAncestor(commit, update.OldTip)
			isAdded = !isInOldTip
		}
		if isAdded || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// findCommittedRevision returns the revision that the submit became, or oid.Zero unless all its commits have landed on committedTip.
func (u *submit) findCommittedRevision(objects *evaluation.History, committedTip oid.ID) (oid.ID, error) {
	if committedTip.IsZero() || !u.incoming.HasObject(u.tip) {
		return oid.Zero, nil
	}
	if err := push.CheckBranchTip(objects, gitproto.Command{Ref: u.refName, New: u.tip}); err != nil {
		return oid.Zero, err
	}
	if partition, err := u.partitionCommits(objects, committedTip); err != nil || len(partition.Unlanded) > 0 {
		return oid.Zero, err
	}
	return ancestry.FindLandedRevision(objects, u.refName, u.tip, committedTip)
}
