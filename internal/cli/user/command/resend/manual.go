package resend

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/plan/resend"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/oid"
)

// listManualSteps reports the lost retracts, forced updates, deletions and tags with their commands, and settles them.
// Retracts are first, because a forced update may replace a retracted edit.
func (r *resender) listManualSteps(ctx context.Context) error {
	record, err := r.store.ReadPushRecord()
	if err != nil || record.CountLostManualSteps() == 0 {
		return err
	}
	updatesByRef := map[string][]localstate.RefUpdate{}
	for _, update := range record.Updates {
		if update.IsLost && !update.IsFastForward() && !r.options.Discards {
			updatesByRef[update.Ref] = append(updatesByRef[update.Ref], update)
		}
	}
	for _, retract := range record.Retracts {
		for _, edits := range slices.Backward(retract.Voided) {
			if err == nil && retract.IsLost && !r.options.Discards {
				err = r.listLostRetract(ctx, edits)
			}
		}
	}
	for _, ref := range slices.Sorted(maps.Keys(updatesByRef)) {
		if err == nil {
			err = r.listLostUpdates(ctx, updatesByRef[ref])
		}
	}
	if err != nil {
		return err
	}
	return r.store.UpdatePushRecord(func(record *localstate.PushRecord) {
		record.SettleUpdates(func(update localstate.RefUpdate) bool { return !update.IsFastForward() })
		record.Retracts = slices.DeleteFunc(record.Retracts, func(retract localstate.Retract) bool { return retract.IsLost })
	})
}

func (r *resender) listLostRetract(ctx context.Context, edits api.VoidedEdits) error {
	link, err := lostwork.FindLink(ctx, r.repo, r.server, edits, edits.Paths[0])
	if err != nil || link.Void {
		return err
	}
	command := explain.BuildRetractCommand(explain.RetractCommand{Branch: edits.Branch, Paths: edits.Paths})
	if link.Revision == "" {
		r.addRemaining(fmt.Sprintf("The server has lost your retract of %s, and that edit by %s too. If the edit is pushed again, retract it again.",
			refusal.SummarizePaths(edits.Paths), explain.FormatName(edits.Author)))
	} else {
		r.addRemaining(advice.NewRemedy("The edit of "+refusal.SummarizePaths(edits.Paths)+" that you had retracted is live again. If it is still not needed", command))
	}
	return nil
}

// listLostUpdates reports the step that repeats updates, the lost forced updates, deletions or tags of one ref.
func (r *resender) listLostUpdates(ctx context.Context, updates []localstate.RefUpdate) (err error) {
	last := updates[len(updates)-1]
	var tip oid.ID
	if last.IsBranch() {
		tip, err = r.fetchServerTip(ctx, last.GetBranch())
	} else {
		r.server.FollowReplica()
		tip, err = gittransfer.ReadServerRef(ctx, r.repo, last.Ref)
	}
	if err != nil {
		return err
	}
	name, refspec := explain.FormatName(last.Ref), connection.FormatID(last.NewTip)+":"+last.Ref
	summary := "The server has lost your push of " + last.NewTip.Abbreviate() + " to " + name
	if last.NewTip.IsZero() {
		summary = "The server has lost your deletion of " + name
	} else if !last.RemovedTip.IsZero() {
		summary = "The server has lost your forced push of " + last.NewTip.Abbreviate() + " to " + name
	}
	graph := lostwork.NewCommitGraph(r.repo)
	step := resend.FindManualStep(updates, tip, graph)
	if step == resend.StepPush || step == resend.StepReplace {
		r.manualTips[last.GetBranch()] = last.NewTip
	}
	switch step {
	case resend.StepNone:
	case resend.StepPush:
		r.addRemaining(advice.NewRemedy(summary+". To repeat it", advice.Run("git push", r.repo.Remote, refspec)))
	case resend.StepReplace:
		buildCommand := func(newTip oid.ID) advice.Script {
			lease := "--force-with-lease=" + last.Ref + ":" + tip.String()
			return advice.Run("git push").WithArguments(lease, r.repo.Remote, connection.FormatID(newTip)+":"+last.Ref)
		}
		r.addRemaining(advice.NewRemedy(summary+", which is at "+tip.Abbreviate()+" again. Unless someone has put that back on purpose", buildCommand(last.NewTip)))
		// A branch that has a retracted version of a file cannot lock it.
		if base := graph.FindMergeBase(tip, last.NewTip); last.IsBranch() && !base.IsZero() && base != last.NewTip {
			r.addRemaining(advice.NewRemedy("If that needs a lock that you cannot get, only remove the old commits, and then lock and submit", buildCommand(base)))
		}
	case resend.StepReview:
		r.addRemaining(summary + ", which is at " + tip.Abbreviate() + " now. A repetition would remove newer work too, so check it and revert what is not needed.")
	}
	return graph.Err
}

// listUnrecordedRefs names, after a restore, the local tags and commits that the server lacks, apart from those of missing and of
// the push record. The clone cannot tell whether it has pushed them: stock Git keeps no record of a pushed tag or of a submit.
func (r *resender) listUnrecordedRefs(ctx context.Context, missing []lostwork.MissingWork) error {
	if r.server.Remote.GetEpoch() == api.FirstEpoch || r.options.Discards {
		return nil
	}
	record, err := r.store.ReadPushRecord()
	if err != nil {
		return err
	}
	tips, err := history.ListTags(ctx, r.repo)
	if err != nil {
		return err
	}
	maps.DeleteFunc(tips, func(ref string, tag oid.ID) bool { return record.FindLastUpdate(ref).NewTip == tag })
	branches, err := history.ListUnpushedBranches(ctx, r.repo)
	for _, branch := range branches {
		ref := api.BranchRefPrefix + branch
		if err == nil && !slices.ContainsFunc(missing, func(work lostwork.MissingWork) bool { return work.Branch == branch }) {
			if tips[ref], err = r.repo.ResolveCommit(ctx, ref); record.FindLastUpdate(ref).NewTip == tips[ref] {
				delete(tips, ref)
			}
		}
	}
	if err != nil {
		return err
	}
	queries := sliceutil.MapSlice(slices.Sorted(maps.Keys(tips)), func(ref string) api.BranchRevision {
		return api.BranchRevision{Ref: ref, Revision: tips[ref].String()}
	})
	isMissing, err := positions.FindMissingRevisions(ctx, r.server.Client, queries)
	for _, query := range queries {
		if branch, isBranch := strings.CutPrefix(query.Ref, api.BranchRefPrefix); isMissing[query] && isBranch {
			r.addRemaining(advice.NewRemedy("The server lacks commits of local branch "+explain.FormatName(branch)+", which count as unpushed work. To send them",
				advice.Run("git switch", branch), advice.Run("git causal submit")))
		} else if isMissing[query] {
			r.addRemaining(advice.NewRemedy("The server lacks this clone's "+explain.FormatName(query.Ref)+". If it had that tag before the restore",
				advice.Run("git push", r.repo.Remote, query.Ref)))
		}
	}
	return err
}
