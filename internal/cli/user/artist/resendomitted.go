package artist

import (
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// unarchiveOmittedWork creates the kept refs again whose commits an earlier resend has omitted since the last restore.
// It skips one whose archived ref the user has deleted.
func (r *resender) unarchiveOmittedWork(ctx context.Context) error {
	record, err := r.store.ReadPushRecord()
	if err != nil {
		return err
	}
	commitsByRef := map[string]oid.ID{}
	for _, omission := range record.Omissions {
		kept := workcopy.KeptRef{Kind: workcopy.KeptArchived, Branch: omission.Branch, Commit: omission.Tip}
		tip, err := r.workingCopy.ResolveCommit(ctx, kept.GetName())
		if err != nil {
			return err
		}
		if kept.Kind = workcopy.KeptLost; tip == omission.Tip && omission.Epoch == r.remote.GetEpoch() {
			commitsByRef[kept.GetName()] = tip
		}
	}
	return workcopy.WriteRefs(ctx, r.workingCopy.Git, commitsByRef)
}

// recordOmission replaces the record of work by one of commits, or deletes it if there are none.
func (r *resender) recordOmission(work missingWork, commits []workcopy.CommitSummary) error {
	if work.Kind != workcopy.KeptLost || len(commits)+len(r.record.Omissions) == 0 {
		return nil
	}
	added := lockview.Omission{
		Epoch: r.remote.GetEpoch(), Branch: work.Branch, Tip: work.Commit,
		Commits: mapSlice(commits, func(commit workcopy.CommitSummary) oid.ID { return commit.ID }),
	}
	return r.store.UpdatePushRecord(func(record *lockview.PushRecord) {
		record.Omissions = slices.DeleteFunc(record.Omissions, func(omission lockview.Omission) bool {
			return omission.Epoch != added.Epoch || r.isOmissionOf(omission, work)
		})
		if len(commits) > 0 {
			record.Omissions = append(record.Omissions, added)
		}
	})
}

func (r *resender) isOmissionOf(omission lockview.Omission, work missingWork) bool {
	return omission.Branch == work.Branch && omission.Tip == work.Commit && omission.Epoch == r.remote.GetEpoch()
}

// excludeResentCommits limits work to the commits that an earlier resend of it omitted.
// The user may since have removed the others from the branch on purpose.
func (r *resender) excludeResentCommits(work *missingWork) {
	index := slices.IndexFunc(r.record.Omissions, func(omission lockview.Omission) bool { return r.isOmissionOf(omission, *work) })
	if index < 0 {
		return
	}
	isOmitted := map[oid.ID]bool{}
	for _, commit := range r.record.Omissions[index].Commits {
		isOmitted[commit] = true
	}
	isResent := func(commit workcopy.CommitSummary) bool { return !isOmitted[commit.ID] }
	work.own, work.foreign, work.lacksOwnMerge = slices.DeleteFunc(work.own, isResent), slices.DeleteFunc(work.foreign, isResent), false
}
