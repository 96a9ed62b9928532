package merging

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/merge"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/oid"
)

// A rescue gives a file the version of the commits that HEAD builds on. If HEAD lacks this clone's last push, as during
// or after a rebase of a pushed branch, that is not the pushed version, and the forced push that ends a rebase would
// drop the pushed version from the server's branch. So the user must first bring that push back, with a merge.

// findMissingPush returns the commit of this clone's last push of the current or rebased branch,
// if the remote-tracking ref has it and HEAD lacks it. Otherwise it returns zero.
func findMissingPush(ctx context.Context, repo *gitrepo.Repository, store *localstate.Store) (oid.ID, error) {
	branch := repo.GetOperationBranch()
	if branch == "" {
		return oid.Zero, nil
	}
	trackingTip, err := repo.ResolveCommit(ctx, repo.GetTrackingRef(branch))
	if err != nil || trackingTip.IsZero() {
		return oid.Zero, err
	}
	record, err := store.ReadPushRecord()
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
	if isOnServer, err := repo.Ancestry.IsAncestor(pushed, trackingTip); err != nil || !isOnServer {
		return oid.Zero, err
	}
	if isInHead, err := repo.Ancestry.IsAncestor(pushed, repo.Head); err != nil || isInHead {
		return oid.Zero, err
	}
	return pushed, nil
}

// RefuseRescueOfRewrittenBranch refuses to rescue the files of rescued while HEAD lacks the last push. It allows a rescue
// that the advised merge would itself ask for: of an unpushed edit that conflicts or whose lock it cannot take,
// or of a file of uncommitted that is in its way.
func RefuseRescueOfRewrittenBranch(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter, rescued, uncommitted changeset.LocalFiles,
) error {
	pushed, err := findMissingPush(ctx, repo, store)
	if err != nil || pushed.IsZero() {
		return err
	}
	merger := NewMerger(repo, server, store, reporter)
	job, err := merger.PrepareMerge(ctx, repo.Branch, merge.Options{})
	if err != nil || job.Theirs.IsZero() {
		return err
	}
	if isOnServer, err := repo.Ancestry.IsAncestor(pushed, job.Theirs); err != nil || !isOnServer {
		return err
	}
	if err := merger.BuildMerge(ctx, &job); err != nil || len(job.Plan.StalePaths) > 0 {
		return err
	}
	needsLock := pathspec.MatchFiles(job.Plan.ListEditedPaths())
	reports, err := filestate.NewChecker(repo, server, store, reporter).CheckChanges(ctx)
	if err != nil || slices.ContainsFunc(reports, func(report filestate.FileReport) bool { return report.IsUnpushableEdit() && needsLock(report.Path) }) {
		return err
	}
	changedPaths, err := repo.Trees.ListDifferentPaths(repo.Head, job.Merged)
	if err != nil || slices.ContainsFunc(changedPaths, uncommitted.HasPath) {
		return err
	}
	return advice.Refuse(refusal.CodeLocalEdits, describeMissingPush(repo, pushed),
		advice.NewRemedy("Merge the pushed commits, and then rescue", advice.Run("git causal merge"),
			advice.Run("git causal rescue", sliceutil.MapSlice(rescued.ListPaths(), repo.GetRelativePath)...)))
}

// FindRebaseRefusal returns the refusal of a rescue in an unfinished rebase whose HEAD lacks the last push, or nil.
func FindRebaseRefusal(ctx context.Context, repo *gitrepo.Repository, store *localstate.Store) (*api.Refusal, error) {
	pushed, command, err := FindRebaseRemedy(ctx, repo, store)
	if err != nil || pushed.IsZero() {
		return nil, err
	}
	return advice.Refuse(refusal.CodeLocalEdits, describeMissingPush(repo, pushed), advice.NewRemedy("Cancel the rebase, and keep the pushed commits", command)), nil
}

// FindRebaseRemedy returns the last push if HEAD of an unfinished rebase lacks it, and the command that replaces that rebase by a merge.
func FindRebaseRemedy(ctx context.Context, repo *gitrepo.Repository, store *localstate.Store) (pushed oid.ID, command advice.Script, err error) {
	onto, originalHead := checkout.ReadRebase(repo)
	if onto.IsZero() {
		return oid.Zero, nil, nil
	}
	if pushed, err = findMissingPush(ctx, repo, store); err != nil || pushed.IsZero() {
		return oid.Zero, nil, err
	}
	if command, err = branches.BuildAbortCommand(ctx, repo); err != nil {
		return oid.Zero, nil, err
	}
	if isMerged, err := repo.Ancestry.IsAncestor(onto, originalHead); err != nil || isMerged {
		return pushed, command, err
	}
	source, err := repo.FindBranchOf(ctx, onto, pushcheck.RescuePrefix, pushcheck.ReservedRescuePrefix)
	if source != "" {
		command = command.Then(advice.Run("git causal merge", source))
	}
	return pushed, command, err
}

func describeMissingPush(repo *gitrepo.Repository, pushed oid.ID) string {
	return fmt.Sprintf("HEAD lacks your last push of %s, %.12s, so a rescue could drop a pushed version. Nothing was changed.",
		explain.FormatName(repo.GetOperationBranch()), pushed)
}
