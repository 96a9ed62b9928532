package locking

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/catchup"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/restoreplan"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// reportDroppedCarries names the carried versions of local that a sync has removed, unless plan has taken newer ones.
func reportDroppedCarries(repo *gitrepo.Repository, reporter notice.Reporter, local localcarry.LocalCarries, plan catchup.Plan) error {
	isTaken := map[filekey.Key]bool{}
	for _, file := range plan.ListNewFiles(local.Files) {
		isTaken[filekey.FromPath(file.Link.Path)] = true
	}
	var dropped []carry.File
	for _, file := range local.ListFiles(func(key filekey.Key) bool { return !isTaken[key] }) {
		versions, err := repo.Trees.LookUpVersions(file.Path, local.Tip, repo.Head)
		if err != nil {
			return err
		}
		if versions[0].ID == file.ID && versions[1].ID != file.ID {
			dropped = append(dropped, file)
		}
	}
	notice.NotifyInfo(reporter, localcarry.DescribeDropped(dropped))
	return nil
}

// reportKeptVersions names the synced files whose heads the user's unpushed commits replace, as a rebased copy of a
// retracted edit does, and removes them from job.result.Synced.
func (l *Locker) reportKeptVersions(ctx context.Context, job *lockJob) error {
	if len(job.result.Synced) == 0 || l.repo.Head == l.repo.BaseRevision {
		return nil
	}
	differences, err := l.repo.Trees.Diff(l.repo.BaseRevision, l.repo.Head)
	if err != nil {
		return err
	}
	isSynced := pathspec.MatchFiles(job.result.Synced)
	// The base revision has the head of each locked file.
	isLocked := lockset.MatchLockedPaths(job.result.Locks)
	kept := changeset.LocalFiles{}
	for _, change := range differences {
		if path := change.New.Path; change.Old.ID != change.New.ID && isSynced(path) && isLocked(path) {
			kept[filekey.FromPath(path)] = changeset.LocalFile{Path: path, Change: changeset.ChangeUnpushed}
		}
	}
	if len(kept) == 0 {
		return nil
	}
	job.result.Synced = slices.DeleteFunc(job.result.Synced, kept.HasPath)
	notice.NotifyInfo(l.reporter, "Your unpushed version of "+refusal.DescribePaths(kept.ListPaths())+" stays in the working copy. It differs from the latest edit.")
	// The locks are granted, so a failed request only omits the retracts from the notice.
	reports, _ := l.checker.CheckOnline(ctx, api.Branch{Name: job.request.Branch, Scope: job.carriedScope}, kept)
	republished, err := filestate.ListRepublishedFiles(ctx, l.repo, reports)
	if err != nil || len(republished) == 0 {
		return err
	}
	paths := sliceutil.MapSlice(republished, func(file filestate.TakenFile) string { return file.Path })
	notice.NotifyInfo(l.reporter, append(advice.Message{filestate.DescribeTaken(republished)},
		advice.NewRemedy("Save your version and take the latest edit", advice.Run("git causal rescue", paths...), job.Options.BuildCommand())))
	return nil
}

// reportNewPaths says where job has put the assets that were at replacedPaths, unless those paths are locked
// too. A user who saves an open file at its old path would have it twice.
func (l *Locker) reportNewPaths(ctx context.Context, job *lockJob, replacedPaths []string) error {
	if job.previousTip.IsZero() {
		return nil
	}
	differences, err := l.repo.Trees.Diff(job.previousTip, l.repo.Head)
	if err != nil {
		return err
	}
	isReplaced := pathspec.MatchFiles(replacedPaths[:min(len(replacedPaths), connection.MaxListedLocks)])
	isLocked := pathspec.MatchFiles(job.request.Paths)
	// A move changes two paths, so most syncs need no request.
	if !slices.ContainsFunc(differences, func(change trees.Difference) bool {
		return !change.New.IsAbsent() && !isLocked(change.New.Path)
	}) {
		return nil
	}
	job.newPaths = map[filekey.Key]string{}
	reader := restoreplan.VersionReader{Sources: l.sources, Scope: job.carriedScope, Revision: job.previousTip}
	for _, change := range differences {
		if !isReplaced(change.New.Path) || !snapshot.HasAsset(ctx, l.repo, change.Old) {
			continue
		}
		newPath, err := reader.FindCurrentPath(ctx, change.Old, differences)
		if connection.IsOffline(err) {
			continue // The locks are granted, so a missing notice must not fail the command.
		} else if err != nil {
			return err
		}
		file, err := l.repo.Trees.LookUpFile(l.repo.Head, newPath)
		if err != nil {
			return err
		}
		if newPath != change.Old.Path && !isLocked(newPath) && snapshot.HasAsset(ctx, l.repo, file) {
			job.newPaths[filekey.FromPath(change.New.Path)] = file.Path
			notice.NotifyInfo(l.reporter, "The file that you had at "+explain.FormatName(change.New.Path)+" is now at "+
				explain.FormatName(file.Path)+". If it is open in your editor, close it without saving.")
		}
	}
	return nil
}
