package push

import (
	"maps"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/quota"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/state"
)

// Check is the one list of checks of a push, a submit, a provisional push and a replay. These are all their exemptions:
//
//	Path              Exempt from                       Reason
//	Provisional push  Checks of the journal's commits   The replica serves them itself, and the replay checks them again
//	Provisional push  protectRefs, spellings            It has no rewrite and no unmergeable file
//	Replay            The ref quota, reserved names     The provisional push has passed them, and was acknowledged
//	Replay            The option "land"                 It has no unmergeable file
//	Import            The ref quota, copies, diverged   An admin has chosen its history
//	Staged submit     The rules, in its second merge    That merge has only changes that have passed them

// JournalSummary describes the provisional pushes that precede another one at its replica.
type JournalSummary struct {
	// Tips has the newest tip of each branch, by ref name.
	Tips map[string]oid.ID
	// AddedUsage counts the caller's refs that only the journal has.
	AddedUsage state.Usage
}

// Check refuses commands, or sets p.Plan. objects has no Txn in the check of a provisional push.
func (p *Attempt) Check(objects *evaluation.History, rules chain.Rules, commands []gitproto.Command) (err error) {
	if err := p.CheckRefs(objects.Session, commands); err != nil {
		return err
	}
	if p.Plan, err = p.PlanAllowedBranches(objects, rules, commands); err != nil {
		return err
	}
	if objects.Txn != nil {
		if err := protectRefs(objects, p.Plan, commands, p.Options); err != nil {
			return err
		}
	}
	if objects.Txn != nil && len(p.Plan.NewCommits) > 0 {
		objects.Keys.DivergenceEpoch().Require(objects.Txn)
	}
	addedCommits, err := p.omitJournaledCommits(objects, p.Plan.NewCommits)
	if err != nil {
		return err
	}
	if err := p.refuseUnauthorizedCommits(objects, rules, addedCommits); err != nil {
		return err
	}
	if err := p.RefuseCopiedOriginals(objects, addedCommits); err != nil {
		return err
	}
	return objects.GuardAgainstPurge(p.Plan.Files, p.Plan.Branches, p.Options.IsDryRun)
}

// CheckRefs is the part of Check that a concurrent provisional push can invalidate.
func (p *Attempt) CheckRefs(s *evaluation.Session, commands []gitproto.Command) error {
	if err := p.checkRefQuota(s, commands); err != nil {
		return err
	}
	return p.checkRefCreations(s, commands)
}

// checkRefQuota counts only creations, so a user above the quota can still update and delete refs.
func (p *Attempt) checkRefQuota(s *evaluation.Session, commands []gitproto.Command) error {
	var added state.Usage
	for _, command := range commands {
		if command.Old.IsZero() {
			added = added.Add(state.GetRefUsage(command.Ref), 1)
		}
	}
	if added.Count == 0 || p.IsServerMade || p.Options.IsImport {
		return nil
	}
	return quota.Check(s, state.ResourceRefs, added.Add(p.Journal.AddedUsage, 1))
}

// omitJournaledCommits returns those of newCommits that no tip of p.Journal has.
func (p *Attempt) omitJournaledCommits(objects *evaluation.History, newCommits []oid.ID) ([]oid.ID, error) {
	if len(p.Journal.Tips) == 0 {
		return newCommits, nil
	}
	var addedCommits []oid.ID
	isAdded := map[oid.ID]bool{}
	for _, commit := range newCommits {
		parents, err := objects.Git.GetParents(commit)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(parents, func(parent oid.ID) bool { return isAdded[parent] }) {
			isJournaled, err := p.Journal.hasCommit(objects, commit)
			if err != nil {
				return nil, err
			}
			if isJournaled {
				continue
			}
		}
		isAdded[commit] = true
		addedCommits = append(addedCommits, commit)
	}
	return addedCommits, nil
}

func (j JournalSummary) hasCommit(objects *evaluation.History, commit oid.ID) (bool, error) {
	return sets.ContainsMatch(slices.Collect(maps.Values(j.Tips)), func(tip oid.ID) (bool, error) {
		return objects.IsAncestor(commit, tip)
	})
}

// startAtJournaledTips makes each update of plan start at the tip that the replica serves. The chain rule
// starts at an earlier one after a restart or a new command, and the checks after it would then judge other users' pushes.
func (p *Attempt) startAtJournaledTips(objects *evaluation.History, plan *chain.Plan) error {
	for index := range plan.Branches {
		branch := &plan.Branches[index]
		journaledTip := p.Journal.Tips[state.BranchPrefix+branch.Branch]
		if journaledTip.IsZero() {
			continue
		}
		if !branch.OldTip.IsZero() {
			isCommitted, err := objects.IsAncestor(journaledTip, branch.OldTip)
			if err != nil {
				return err
			}
			if isCommitted {
				continue
			}
		}
		branch.OldTip = journaledTip
	}
	return nil
}
