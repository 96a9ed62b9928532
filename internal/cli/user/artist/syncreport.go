package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// reportDroppedCarries names the carried versions of local that a sync has removed, unless plan has taken newer ones.
func (s *Session) reportDroppedCarries(local localCarries, plan carryPlan) error {
	isTaken := map[filekey.Key]bool{}
	for _, file := range plan.listNewFiles(local.Files) {
		isTaken[filekey.FromPath(file.Link.Path)] = true
	}
	var dropped []carry.File
	for _, file := range local.ListFiles(func(key filekey.Key) bool { return !isTaken[key] }) {
		versions, err := s.workingCopy.LookUpVersions(file.Path, local.Tip, s.workingCopy.Head)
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
	if len(job.result.Synced) == 0 || s.workingCopy.Head == s.base {
		return nil
	}
	differences, err := s.workingCopy.Diff(ctx, s.base, s.workingCopy.Head)
	if err != nil {
		return err
	}
	isSynced := workcopy.MatchFiles(job.result.Synced)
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
	differences, err := s.workingCopy.Diff(ctx, job.previousTip, s.workingCopy.Head)
	if err != nil {
		return err
	}
	isReplaced := workcopy.MatchFiles(replacedPaths[:min(len(replacedPaths), maxListedLocks)])
	isLocked := workcopy.MatchFiles(job.request.Paths)
	// A move changes two paths, so most syncs need no request.
	if !slices.ContainsFunc(differences, func(change workcopy.Difference) bool {
		return !change.New.IsAbsent() && !isLocked(change.New.Path)
	}) {
		return nil
	}
	tracer := assetTracer{session: s, scope: job.carriedScope, revision: job.previousTip}
	for _, change := range differences {
		if !isReplaced(change.New.Path) || !s.workingCopy.HasAsset(ctx, change.Old) {
			continue
		}
		newPath, err := tracer.findCurrentPath(ctx, change.Old, differences)
		if isOffline(err) || api.GetCode(err) == api.CodeMergeable {
			continue // The locks are granted, so a missing notice must not fail the command.
		} else if err != nil {
			return err
		}
		file, err := s.workingCopy.LookUpFile(s.workingCopy.Head, newPath)
		if err != nil {
			return err
		}
		if !isLocked(newPath) && s.workingCopy.HasAsset(ctx, file) {
			s.notifyInfo("The file that you had at " + explain.FormatName(change.New.Path) + " is now at " +
				explain.FormatName(file.Path) + ". If it is open in your editor, close it without saving.")
		}
	}
	return nil
}

// findCurrentPath returns the path that live links give the asset of version, a file of t.revision.
// differences are those from t.revision to HEAD.
func (t assetTracer) findCurrentPath(
	ctx context.Context, version workcopy.File, differences []workcopy.Difference,
) (string, error) {
	chain, _, err := t.session.fetchChain(ctx, t.scope, version.Path)
	if err != nil || !slices.ContainsFunc(chain.Links, func(link api.Link) bool { return link.Move != nil || link.Void }) {
		return version.Path, err
	}
	trace := assetTrace{version: version, isAncestor: map[oid.ID]bool{}, isOwnContent: map[string]bool{}}
	if err := t.findOrigin(ctx, &trace); err != nil {
		return "", err
	}
	if err := t.followLinks(ctx, &trace, ""); err != nil {
		return "", err
	}
	file, err := t.session.workingCopy.LookUpFile(t.session.workingCopy.Head, trace.path)
	if err != nil || !file.IsAbsent() {
		return trace.path, err
	}
	// A carry takes only the moves that it needs, so the asset can be at an intermediate path.
	for _, change := range differences {
		if !trace.isOwnContent[formatID(change.New.ID)] {
			continue
		}
		links, err := t.listLiveLinks(ctx, change.New.Path)
		if err != nil || slices.ContainsFunc(links, func(link api.Link) bool {
			return link.Move != nil && len(link.Move.From) > 0 && trace.isOwnContent[link.Content]
		}) {
			return change.New.Path, err
		}
	}
	// A sync that undoes a retracted move takes none of the later moves.
	return trace.originPath, nil
}
