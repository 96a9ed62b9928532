package guard

import (
	"context"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// RefuseIdentityChanges refuses to publish commit if it takes an asset's GUID away, or has one GUID at two paths.
func RefuseIdentityChanges(ctx context.Context, repo *gitrepo.Repository, commit oid.ID, options commandline.SubmitOptions) error {
	if options.OverwriteGUIDs || repo.BaseRevision.IsZero() {
		return nil
	}
	changes, err := snapshot.FindIdentityChanges(ctx, repo, repo.BaseRevision, commit)
	if err != nil || changes.IsEmpty() {
		return err
	}
	lines := advice.Message{"Your commits would break the references to an asset. Nothing was pushed."}
	if len(changes.Repeated) > 0 {
		lines = append(lines, "One GUID is in several of "+refusal.DescribePaths(changes.Repeated)+
			". Delete the copy, or give it a GUID of its own, and submit that too.")
	}
	if len(changes.Abandoned) > 0 {
		lines = append(lines, "An asset has moved without the GUID of "+refusal.DescribePaths(changes.Abandoned)+
			". Put that file beside the asset, under its name, and submit it too.")
	}
	if len(changes.Replaced) > 0 {
		lines = append(lines, "An asset loses the GUID that it has in "+refusal.DescribePaths(changes.Replaced)+".")
		// The commits keep the user's version of a sidecar, unless it has changed since.
		uncommitted, err := snapshot.ListChangesAt(ctx, repo, changes.Replaced)
		if err != nil {
			return err
		}
		if len(uncommitted) == 0 {
			lines = append(lines, advice.NewRemedy("Put the earlier sidecar back", buildSidecarRestore(repo, changes.Replaced, options)))
		}
	}
	options.OverwriteGUIDs = true
	return advice.Refuse(refusal.CodeLocalEdits, append(lines, advice.NewRemedy("Or publish this change of GUIDs", options.BuildCommand())))
}

// MarkIdentityChanges corrects the reports of the committed changes that RefuseIdentityChanges refuses.
func MarkIdentityChanges(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter, reports []filestate.FileReport) error {
	isUnpushed := func(report filestate.FileReport) bool { return report.Change == changeset.ChangeUnpushed }
	if repo.SharedBase.IsZero() || !slices.ContainsFunc(reports, isUnpushed) {
		return nil
	}
	changes, err := snapshot.FindIdentityChanges(ctx, repo, repo.SharedBase, repo.Head)
	if err != nil || changes.IsEmpty() {
		return err
	}
	paths := sliceutil.ListDistinct(slices.Concat(changes.Replaced, changes.Abandoned, changes.Repeated))
	isAffected := pathspec.MatchFiles(sliceutil.MapSlice(paths, filekey.GetGroupPath))
	for index, report := range reports {
		if isUnpushed(report) && isAffected(filekey.GetGroupPath(report.Path)) {
			reports[index].IsSafeToPush = false
		}
	}
	notice.NotifyInfo(reporter, "Your commits lose or repeat the GUID of "+refusal.DescribePaths(paths)+", so a submit will ask about it.")
	return nil
}

// buildSidecarRestore returns the commands that commit the base revision's version of paths, and repeat the submit of options.
func buildSidecarRestore(repo *gitrepo.Repository, paths []string, options commandline.SubmitOptions) advice.Script {
	restore := buildGitCommand(repo, "git restore --staged --worktree --source="+repo.BaseRevision.String(), paths)
	if options.Land {
		return slices.Concat(restore, buildGitCommand(repo, "git commit --message=Restore-GUIDs", paths), options.BuildCommand())
	}
	options.Message, options.Paths = "Restore GUIDs", sliceutil.MapSlice(paths, repo.GetRelativePath)
	return restore.Then(options.BuildCommitCommand())
}
