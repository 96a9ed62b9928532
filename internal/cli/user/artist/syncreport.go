package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// reportDroppedCarries names the carried versions of local that a sync has removed, unless plan has taken newer ones.
func (s *Session) reportDroppedCarries(local localCarries, plan carryPlan) error {
	isTaken := map[filekey.Key]bool{}
	for _, file := range plan.listNewFiles(local.Files) {
		isTaken[filekey.FromPath(file.Link.Path)] = true
	}
	var dropped []carry.File
	for _, file := range local.ListFiles(func(key filekey.Key) bool { return !isTaken[key] }) {
		versions, err := s.repo.LookUpVersions(file.Path, local.Tip, s.repo.Head)
		if err != nil {
			return err
		}
		if versions[0].ID == file.ID && versions[1].ID != file.ID {
			dropped = append(dropped, file)
		}
	}
	s.notifyInfo(describeDropped(dropped)...)
	return nil
}

// reportKeptVersions names the synced files whose heads the user's unpushed commits replace, as a rebased copy of a
// retracted edit does, and removes them from job.result.Synced.
func (s *Session) reportKeptVersions(ctx context.Context, job *lockJob) error {
	if len(job.result.Synced) == 0 || s.repo.Head == s.base {
		return nil
	}
	differences, err := s.repo.Diff(ctx, s.base, s.repo.Head)
	if err != nil {
		return err
	}
	isSynced := pathspec.MatchFiles(job.result.Synced)
	// The base revision has the head of each locked file.
	isLocked := matchLockedPaths(job.result.Locks)
	kept := localFiles{}
	for _, change := range differences {
		if path := change.New.Path; change.Old.ID != change.New.ID && isSynced(path) && isLocked(path) {
			kept[filekey.FromPath(path)] = localFile{path: path, change: ChangeUnpushed}
		}
	}
	if len(kept) == 0 {
		return nil
	}
	job.result.Synced = slices.DeleteFunc(job.result.Synced, kept.hasPath)
	s.notifyInfo("Your unpushed version of " + describePaths(kept.listPaths()) + " stays in the working copy. It differs from the latest edit.")
	// The locks are granted, so a failed request only omits the retracts from the notice.
	reports, _ := s.assessOnline(ctx, api.Branch{Name: job.request.Branch, Scope: job.carriedScope}, kept)
	republished, err := s.listRepublishedFiles(ctx, reports)
	if err != nil || len(republished) == 0 {
		return err
	}
	paths := mapSlice(republished, func(file TakenFile) string { return file.Path })
	s.notifyInfo(append(StatusResult{Taken: republished}.DescribeTaken(),
		"Save your version and take the latest edit:  git causal rescue "+explain.QuotePaths(paths...)+" && "+job.options.formatCommand())...)
	return nil
}

// reportNewPaths says where job has put the assets that were at replacedPaths, unless those paths are locked
// too. A user who saves an open file at its old path would have it twice.
func (s *Session) reportNewPaths(ctx context.Context, job *lockJob, replacedPaths []string) error {
	if job.previousTip.IsZero() {
		return nil
	}
	differences, err := s.repo.Diff(ctx, job.previousTip, s.repo.Head)
	if err != nil {
		return err
	}
	isReplaced := pathspec.MatchFiles(replacedPaths[:min(len(replacedPaths), maxListedLocks)])
	isLocked := pathspec.MatchFiles(job.request.Paths)
	// A move changes two paths, so most syncs need no request.
	if !slices.ContainsFunc(differences, func(change gitrepo.Difference) bool {
		return !change.New.IsAbsent() && !isLocked(change.New.Path)
	}) {
		return nil
	}
	reader := versionReader{session: s, scope: job.carriedScope, revision: job.previousTip}
	for _, change := range differences {
		if !isReplaced(change.New.Path) || !snapshot.HasAsset(ctx, s.repo, change.Old) {
			continue
		}
		newPath, err := reader.findCurrentPath(ctx, change.Old, differences)
		if isOffline(err) {
			continue // The locks are granted, so a missing notice must not fail the command.
		} else if err != nil {
			return err
		}
		file, err := s.repo.LookUpFile(s.repo.Head, newPath)
		if err != nil {
			return err
		}
		if newPath != change.Old.Path && !isLocked(newPath) && snapshot.HasAsset(ctx, s.repo, file) {
			s.notifyInfo("The file that you had at " + explain.FormatName(change.New.Path) + " is now at " +
				explain.FormatName(file.Path) + ". If it is open in your editor, close it without saving.")
		}
	}
	return nil
}

// findCurrentPath returns the path to which a sync has moved the asset of version, a file of r.revision.
// differences are those from r.revision to HEAD.
func (r versionReader) findCurrentPath(
	ctx context.Context, version gitrepo.File, differences []gitrepo.Difference,
) (string, error) {
	links, err := r.listLinks(ctx, version.Path)
	if err != nil || !slices.ContainsFunc(links, func(link api.Link) bool { return link.Move != nil || link.Void }) {
		return version.Path, err
	}
	origin, err := r.findOrigin(ctx, version)
	if err != nil {
		return "", err
	}
	route, err := r.followMoves(ctx, origin)
	if err != nil {
		return "", err
	}
	// A carry takes only the moves that it needs, so the asset can be at any path of route.
	candidates := slices.Clone(route.paths)
	slices.Reverse(candidates)
	if !route.isIntact {
		connected, err := r.listConnectedPaths(ctx, origin, route, version.Path)
		if err != nil {
			return "", err
		}
		candidates = append(candidates, connected...)
	}
	for _, candidate := range candidates {
		if slices.ContainsFunc(differences, func(change gitrepo.Difference) bool {
			return change.New.Path == candidate && snapshot.HasAsset(ctx, r.session.repo, change.New)
		}) {
			return candidate, nil
		}
	}
	return version.Path, nil
}
