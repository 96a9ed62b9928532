package artist

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/oid"
)

// A rescue gives a file the version of the commits that HEAD builds on. If HEAD lacks this clone's last push, as during
// or after a rebase of a pushed branch, that is not the pushed version, and the forced push that ends a rebase would
// drop the pushed version from the server's branch. So the user must first bring that push back, with a merge.

// findMissingPush returns the commit of this clone's last push of the current or rebased branch,
// if the remote-tracking ref has it and HEAD lacks it. Otherwise it returns zero.
func (s *Session) findMissingPush(ctx context.Context) (oid.ID, error) {
	repo, branch := s.repo, s.repo.GetOperationBranch()
	if branch == "" {
		return oid.Zero, nil
	}
	trackingTip, err := repo.ResolveCommit(ctx, repo.GetTrackingRef(branch))
	if err != nil || trackingTip.IsZero() {
		return oid.Zero, err
	}
	record, err := s.store.ReadPushRecord()
	if err != nil {
		return oid.Zero, err
	}
	update := record.FindLastUpdate(api.BranchRefPrefix + branch)
	pushed := cmp.Or(update.Submitted, update.NewTip)
	if update.Ref == "" {
		// Only Git has recorded a push from before setup.
		reflogs, err := history.ListTrackingUpdates(ctx, repo, []string{branch})
		if err != nil {
			return oid.Zero, err
		}
		if index := slices.IndexFunc(reflogs[branch], func(entry history.TrackingUpdate) bool { return entry.IsPush }); index >= 0 {
			pushed = reflogs[branch][index].Tip
		}
	}
	if pushed.IsZero() || pushed == repo.Head || update.IsLost {
		return oid.Zero, nil
	}
	if isOnServer, err := repo.IsAncestor(ctx, pushed, trackingTip); err != nil || !isOnServer {
		return oid.Zero, err
	}
	if isInHead, err := repo.IsAncestor(ctx, pushed, repo.Head); err != nil || isInHead {
		return oid.Zero, err
	}
	return pushed, nil
}

// refuseRescueOfRewrittenBranch refuses to rescue the files of rescued while HEAD lacks the last push. It allows a rescue
// that the advised merge would itself ask for: of an unpushed edit that conflicts or whose lock it cannot take,
// or of a file of uncommitted that is in its way.
func (s *Session) refuseRescueOfRewrittenBranch(ctx context.Context, rescued, uncommitted localFiles) error {
	pushed, err := s.findMissingPush(ctx)
	if err != nil || pushed.IsZero() {
		return err
	}
	job, err := s.prepareMerge(ctx, s.repo.Branch, MergeOptions{})
	if err != nil || job.theirs.IsZero() {
		return err
	}
	if isOnServer, err := s.repo.IsAncestor(ctx, pushed, job.theirs); err != nil || !isOnServer {
		return err
	}
	if err := s.buildMerge(ctx, &job); err != nil || len(job.plan.stalePaths) > 0 {
		return err
	}
	needsLock := pathspec.MatchFiles(mapSlice(job.plan.locks, func(lock api.PlannedLock) string { return api.DecodePath(lock.Path) }))
	reports, err := s.assessChanges(ctx)
	if err != nil || slices.ContainsFunc(reports, func(report FileReport) bool { return report.isUnpushableEdit() && needsLock(report.Path) }) {
		return err
	}
	changedPaths, err := s.repo.ListDifferentPaths(ctx, s.repo.Head, job.merged)
	if err != nil || slices.ContainsFunc(changedPaths, uncommitted.hasPath) {
		return err
	}
	return refuse(CodeLocalEdits, s.describeMissingPush(pushed),
		"Merge the pushed commits, and then rescue:  git causal merge && git causal rescue "+
			explain.QuotePaths(mapSlice(rescued.listPaths(), s.repo.GetRelativePath)...))
}

// findRebaseRefusal returns the refusal of a rescue in an unfinished rebase whose HEAD lacks the last push, or nil.
func (s *Session) findRebaseRefusal(ctx context.Context) (*api.Refusal, error) {
	pushed, cure, err := s.findRebaseCure(ctx)
	if err != nil || pushed.IsZero() {
		return nil, err
	}
	return refuse(CodeLocalEdits, s.describeMissingPush(pushed), "Cancel the rebase, and keep the pushed commits:  "+cure), nil
}

// findRebaseCure returns the last push if HEAD of an unfinished rebase lacks it, and the command that replaces that rebase by a merge.
func (s *Session) findRebaseCure(ctx context.Context) (pushed oid.ID, command string, err error) {
	onto, originalHead := checkout.ReadRebase(s.repo)
	if onto.IsZero() {
		return oid.Zero, "", nil
	}
	if pushed, err = s.findMissingPush(ctx); err != nil || pushed.IsZero() {
		return oid.Zero, "", err
	}
	if command, err = s.formatAbortCommand(ctx); err != nil {
		return oid.Zero, "", err
	}
	if isMerged, err := s.repo.IsAncestor(ctx, onto, originalHead); err != nil || isMerged {
		return pushed, command, err
	}
	source, err := s.repo.FindBranchOf(ctx, onto, chain.RescuePrefix, chain.ReservedRescuePrefix)
	if source != "" {
		command += " && git causal merge " + explain.QuotePaths(source)
	}
	return pushed, command, err
}

func (s *Session) describeMissingPush(pushed oid.ID) string {
	return fmt.Sprintf("HEAD lacks your last push of %s, %.12s, so a rescue could drop a pushed version. Nothing was changed.",
		explain.FormatName(s.repo.GetOperationBranch()), pushed)
}
