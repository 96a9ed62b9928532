package artist

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

const rescueSubject = "Save edits that could not land"

// RescueResult is the result of Rescue. Files is empty if nothing needed saving.
type RescueResult struct {
	// Branch and Revision hold the user's versions. The branch is the trunk of a
	// scope with the same name.
	Branch   string        `json:"branch,omitempty"`
	Revision string        `json:"revision,omitempty"`
	Files    []RescuedFile `json:"files"`
	// OriginalRevision, an ancestor of Revision, has the branch's commits from before an unfinished rebase.
	OriginalRevision string `json:"original_revision,omitempty"`
	// UnmergedBranches had a merge with a rescued file. It is now a squash, so a new merge offers that file again.
	UnmergedBranches []string `json:"unmerged_branches,omitempty"`
	// NextCommand continues with the user's other changes.
	NextCommand string `json:"next_command,omitempty"`
}

// RescuedFile is a file whose local change was moved to the rescue branch.
type RescuedFile struct {
	Path string `json:"path"`
	// Head is the scope's version of the file.
	Head *api.Link `json:"head,omitempty"`
	// IsSaved and IsKept report an unmergeable file that the rescue branch and the working branch have.
	IsSaved bool `json:"-"`
	IsKept  bool `json:"-"`
}

// Rescue saves the current branch whole to a new branch in a scope of its own, and rebuilds it without the
// changes that cannot land and those of the files that arguments name. It never decides between two pushed edits.
//
// The changes are committed first and pushed second. Only then are they removed.
func (s *Session) Rescue(ctx context.Context, arguments []string) (RescueResult, error) {
	result := RescueResult{Files: []RescuedFile{}}
	unmerged, err := snapshot.ListUnmerged(ctx, s.repo)
	if err != nil {
		return result, err
	}
	// Git cannot commit or check out in these states.
	isInPlace := len(unmerged) > 0 || s.repo.GetOperationInProgress() != ""
	notOnBranch := s.requireBranch(ctx, strings.TrimSpace("git causal rescue "+explain.QuotePaths(arguments...)))
	if notOnBranch != nil && !isInPlace {
		return result, notOnBranch
	}
	if _, err := s.reconcile(ctx); err != nil {
		return result, explainOfflineRescue(err)
	}
	branch, err := s.findOperationBranch(ctx)
	if err != nil {
		return result, err
	}
	selection, err := s.selectRescued(ctx, branch, arguments)
	switch {
	case err != nil:
	case !isInPlace:
		err = s.rescueByRewriting(ctx, branch, selection, &result)
	case notOnBranch != nil && (selection.needsAbort || len(selection.uncommitted) == 0):
		err = notOnBranch
	case len(selection.uncommitted) > 0:
		err = s.rescueInPlace(ctx, branch, selection.uncommitted, &result)
	case len(selection.committed) > 0:
		err = explainObstruction(checkout.RefuseUnmergedPaths(ctx, s.repo, slices.Sorted(maps.Keys(unmerged))))
	}
	if err != nil || len(result.Files) == 0 {
		return result, err
	}
	return result, s.describeRescued(ctx, branch, &result)
}

// describeRescued completes result.Files, which have only their paths.
func (s *Session) describeRescued(ctx context.Context, branch api.Branch, result *RescueResult) error {
	saved, err := oid.Parse(result.Revision)
	if err != nil {
		return err
	}
	paths := mapSlice(result.Files, func(file RescuedFile) string { return file.Path })
	statuses, _, err := s.checkFiles(ctx, branch, s.getBaseRevision(), mapSlice(paths, api.EncodePath))
	if err != nil {
		return err
	}
	for index, path := range paths {
		entries, err := s.repo.LookUpVersions(path, saved, s.repo.Head)
		if err != nil {
			return err
		}
		file := &result.Files[index]
		if status := statuses[index]; !status.IsMergeable {
			file.Head, file.IsSaved, file.IsKept = status.Head, !entries[0].IsAbsent(), !entries[1].IsAbsent()
		}
	}
	return nil
}

func (r *RescueResult) addFiles(paths []string) {
	for _, path := range paths {
		r.Files = append(r.Files, RescuedFile{Path: path})
	}
}

func explainOfflineRescue(err error) error {
	if !isOffline(err) {
		return err
	}
	return refuse(
		api.GetCode(err),
		"You are offline, and a rescue saves your version on the server. Nothing was changed.", "  "+err.Error(),
		"Run the command again once you are connected.",
	)
}

func explainUnfinishedRescue(branch string, err error) error {
	return fmt.Errorf("your versions are saved on branch %s, but the working copy was not updated: %w", branch, err)
}

// rescueSelection is what the user has named, and what status reports as unable to land.
type rescueSelection struct {
	matcher                pathspec.Matcher
	committed, uncommitted localFiles
	// ignoredPaths are those of uncommitted that Git ignores.
	ignoredPaths []string
	// needsAbort reports a committed change, which cannot be removed during an unfinished Git operation.
	needsAbort bool
}

func (s *Session) selectRescued(ctx context.Context, branch api.Branch, arguments []string) (rescueSelection, error) {
	selectors, err := s.parseUniqueSelectors(arguments)
	selection := rescueSelection{matcher: newFilter(selectors), committed: localFiles{}, uncommitted: localFiles{}}
	if err != nil {
		return selection, err
	}
	reports, err := s.assessChanges(ctx)
	if err != nil {
		return selection, err
	}
	isUnpushed, err := s.findUnpushedFiles(ctx, s.repo.Branch)
	if err != nil {
		return selection, err
	}
	named := localFiles{}
	for _, selector := range selectors {
		if selector.IsSingleFile() {
			named.add(selector.Path)
		}
	}
	for _, report := range reports {
		key := filekey.FromPath(report.Path)
		if _, isNamed := named[key]; !isNamed && (!report.isUnpushableEdit() || !selection.matcher.Match(report.Path)) {
			continue
		}
		isUncommitted := report.Change == ChangeUncommitted
		selection.needsAbort = selection.needsAbort || report.hasStaleCommit || !isUncommitted
		if isUncommitted {
			selection.uncommitted.add(report.Path)
		} else if isUnpushed[key] {
			selection.committed.add(report.Path)
		}
	}
	if selection.ignoredPaths, err = s.listIgnoredObstacles(ctx, branch, selectors); err != nil {
		return selection, err
	}
	// A file that an unpushed commit has untracked may have private content.
	selection.ignoredPaths = slices.DeleteFunc(selection.ignoredPaths, func(path string) bool { return isUnpushed[filekey.FromPath(path)] })
	for _, path := range selection.ignoredPaths {
		selection.uncommitted.add(path)
	}
	for key, file := range named {
		if _, isUncommitted := selection.uncommitted[key]; isUnpushed[key] || !isUncommitted {
			selection.committed.add(file.path)
		}
	}
	// A rewrite needs an abort first, and these edits must be saved before that.
	editedPaths, err := s.listEditsInConflicts(ctx)
	if slices.ContainsFunc(editedPaths, pathspec.MatchFiles(named.listPaths())) {
		selection.needsAbort = false
	}
	return selection, err
}

// commitRescuedFiles returns the uncommitted versions of rescued, and a copy of HEAD with them on top. It moves no
// branch, since a submit would publish that commit after an interrupted rescue.
func (s *Session) commitRescuedFiles(
	ctx context.Context, rescued localFiles, ignoredPaths []string,
) (inventory snapshot.Inventory, saved oid.ID, err error) {
	changes, err := snapshot.ListChanges(ctx, s.repo)
	if err != nil {
		return inventory, saved, err
	}
	isRescued := pathspec.MatchFiles(rescued.listPaths())
	// Git lists a nested repository as a directory.
	paths := slices.DeleteFunc(mapSlice(changes, getChangedPath), func(path string) bool { return !isRescued(path) || strings.HasSuffix(path, "/") })
	paths = append(paths, ignoredPaths...)
	if inventory, err = snapshot.ReadInventory(ctx, s.repo, slices.Compact(slices.Sorted(slices.Values(paths))), true); err != nil {
		return inventory, saved, err
	}
	if saved, err = snapshot.CommitInventory(ctx, s.repo, inventory, rescueSubject+"\n"); err == nil {
		saved, err = s.annotateCommits(ctx, saved)
	}
	return inventory, saved, err
}

// rescueByRewriting saves a copy of HEAD with the uncommitted changes that it takes, and then moves
// to the rebuilt branch. The copy depends only on those, so a repeated attempt reuses the rescue branch.
func (s *Session) rescueByRewriting(
	ctx context.Context, branch api.Branch, selection rescueSelection, result *RescueResult,
) error {
	planner, err := s.newRescuePlanner(ctx, branch, selection.matcher)
	if err != nil {
		return err
	}
	planner.dropFiles(selection.committed.listPaths())
	rebuilt, rescued, err := planner.planRescue(ctx, selection.uncommitted)
	if err != nil || len(rescued) == 0 {
		return cmp.Or(err, refuseConflicts(rebuilt.mergePlan, MergeOptions{}, "git causal merge"))
	}
	if err := s.refuseRescueOfRewrittenBranch(ctx, rescued, selection.uncommitted); err != nil {
		return err
	}
	if rebuilt.tip, err = planner.restorePushedVersions(ctx, rebuilt.tip); err != nil {
		return err
	}
	inventory, saved, err := s.commitRescuedFiles(ctx, rescued, selection.ignoredPaths)
	if err != nil {
		return err
	}
	if err := s.pushRescueBranch(ctx, saved, result); err != nil {
		return err
	}
	oldTip := s.repo.Head
	if err := s.moveToRebuiltBranch(ctx, rebuilt, inventory); err != nil {
		return explainUnfinishedRescue(result.Branch, err)
	}
	if err := s.archiveRescuedWork(ctx, oldTip, rebuilt.tip); err != nil {
		s.notifyInfo("The rescued edits may still count as missing work, which git causal resend would send: " + err.Error())
	}
	if planner.isSquashed && rebuilt.tip != s.repo.SharedBase {
		s.notifyInfo("A merge had brought in what cannot land, so your other changes are now one commit.")
	}
	result.addFiles(rescued.listPaths())
	result.NextCommand = "git causal submit"
	if rebuilt.hasDiscard {
		result.NextCommand = "git causal merge"
	}
	for _, source := range rebuilt.squashedSources {
		name, err := s.repo.FindBranchOf(ctx, source, chain.RescuePrefix, chain.ReservedRescuePrefix)
		if err != nil {
			return err
		}
		if name == "" {
			continue
		}
		// A remote-tracking ref outlives its branch. The rescue is complete, so a failed request only omits the advice.
		if current, _, err := s.server.GetBranch(ctx, name); err == nil && current.Tip != "" {
			result.UnmergedBranches = append(result.UnmergedBranches, name)
		}
	}
	return nil
}

// listRescuedFiles returns the files whose local change rebuilt lacks, with the uncommitted changes that build on them.
func (s *Session) listRescuedFiles(
	ctx context.Context, dropped localFiles, rebuilt rebuiltBranch, uncommitted localFiles,
) (localFiles, error) {
	rescued := maps.Clone(uncommitted)
	if rebuilt.tip != s.repo.Head {
		changedPaths, err := history.ListChangedPaths(ctx, s.repo, s.repo.SharedBase, s.repo.Head)
		if err != nil {
			return nil, err
		}
		isChanged := pathspec.MatchFiles(changedPaths)
		differentPaths, err := s.repo.ListDifferentPaths(ctx, s.repo.Head, rebuilt.tip)
		if err != nil {
			return nil, err
		}
		for _, path := range slices.Concat(differentPaths, dropped.listPaths()) {
			if isChanged(path) {
				rescued.add(path)
			}
		}
	}
	if len(rescued) == 0 {
		return nil, nil
	}
	if err := s.addRecreatedFiles(ctx, rescued, dropped); err != nil {
		return nil, err
	}
	return rescued, s.addMoveHalves(ctx, rescued)
}

// addRecreatedFiles adds to rescued each uncommitted file that follows a carried delete, if that delete needs one of
// dropped. No commit changes the end of a move that was deleted since, so the planner's groups lack it.
func (s *Session) addRecreatedFiles(ctx context.Context, rescued, dropped localFiles) error {
	local, err := s.readLocalCarries(ctx, api.Branch{})
	if err != nil {
		return err
	}
	for key, file := range local.Files {
		if !file.IsAbsent() || local.changes[key].change != ChangeUncommitted {
			continue
		}
		for needed := range local.FindNeeded(func(other filekey.Key) bool { return other == key }) {
			if dropped.hasPath(string(needed)) {
				rescued.add(file.Path)
			}
		}
	}
	return nil
}

// moveToRebuiltBranch also brings the branch up to date if it can, so that a plain push works.
func (s *Session) moveToRebuiltBranch(ctx context.Context, rebuilt rebuiltBranch, saved snapshot.Inventory) error {
	err := s.moveBranchDiscarding(ctx, cmp.Or(rebuilt.integrated, rebuilt.tip), saved)
	if isObstructed(err) && !rebuilt.integrated.IsZero() {
		s.notifyInfo("The branch has newer changes to other files that you changed, so it was not pulled.")
		err = s.moveBranchDiscarding(ctx, rebuilt.tip, saved)
	}
	return err
}

// annotateCommits returns a copy of tip that shares no unpushed commit with it. The commits that stay on the
// working branch must not become another scope's, or the server would take their push for a cross-scope merge.
func (s *Session) annotateCommits(ctx context.Context, tip oid.ID) (oid.ID, error) {
	return rewrite.Rewrite(ctx, s.repo, tip, rewrite.Rewriting{
		Note: "\nRescued from branch " + s.repo.GetOperationBranch() + ".\n",
	})
}

// pushRescueBranch pushes saved as the trunk of a new scope, which the server checks against no chain.
func (s *Session) pushRescueBranch(ctx context.Context, saved oid.ID, result *RescueResult) error {
	commit, err := s.repo.ReadCommit(saved)
	if err != nil {
		return err
	}
	date := commit.Committer.Time.Format(time.DateOnly)
	var branch string
	var request gittransfer.PushRequest
	for _, prefix := range chain.ListRescuePrefixes(s.credentials.GetAccountName()) {
		branch = fmt.Sprintf("%s%s-%.8s", prefix, date, saved)
		request = gittransfer.PushRequest{
			Commit:  saved,
			Ref:     api.BranchRefPrefix + branch,
			Options: []string{api.PushOptionScope + "=" + branch},
		}
		if _, err = s.push(ctx, request); api.GetCode(err) != api.CodeConflict {
			break
		}
	}
	if err != nil {
		return err
	}
	result.Branch, result.Revision = branch, saved.String()
	return s.repo.Git.Run(ctx, "update-ref", request.Ref, saved.String())
}
