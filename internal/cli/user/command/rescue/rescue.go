// Package rescue is "git causal rescue".
package rescue

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/merging"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/merge"
	"causal.example/causal/internal/cli/user/plan/rescue"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// rescuer moves edits to a branch of their own.
type rescuer struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	tracker    *branches.Tracker
	checker    *filestate.Checker
	guard      *guard.Guard
	reconciler *lockledger.Reconciler
	detector   *lostwork.Detector
	pusher     *push.Pusher
}

func newRescuer(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *rescuer {
	return &rescuer{
		repo: repo, server: server, store: store, reporter: reporter,
		tracker:    branches.NewTracker(repo, server, reporter),
		checker:    filestate.NewChecker(repo, server, store, reporter),
		guard:      guard.NewGuard(repo, server, store, reporter),
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
		detector:   lostwork.NewDetector(repo, server, store, reporter),
		pusher:     push.NewPusher(repo, server, store, reporter),
	}
}

const rescueSubject = "Save edits that could not land"

// Result is the result of Rescue. Files is empty if nothing needed saving.
type Result struct {
	// Branch and Revision hold the user's versions. The branch is the trunk of a
	// scope with the same name.
	Branch   string        `json:"branch,omitempty"`
	Revision string        `json:"revision,omitempty"`
	Files    []RescuedFile `json:"files"`
	// SavedPaths can be restored from Branch, and KeptPaths can be locked. Both omit a sidecar that goes with a listed file.
	SavedPaths []string `json:"saved_paths,omitempty"`
	KeptPaths  []string `json:"kept_paths,omitempty"`
	// OriginalRevision, an ancestor of Revision, has the branch's commits from before an unfinished rebase.
	OriginalRevision string `json:"original_revision,omitempty"`
	// UnmergedBranches had a merge with a rescued file. It is now a squash, so a new merge offers that file again.
	UnmergedBranches []string `json:"unmerged_branches,omitempty"`
	// NextCommand continues with the user's other changes.
	NextCommand advice.Script `json:"next_command,omitempty"`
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
func (r *rescuer) Rescue(ctx context.Context, arguments []string) (Result, error) {
	result := Result{Files: []RescuedFile{}}
	unmerged, err := snapshot.ListUnmerged(r.repo)
	if err != nil {
		return result, err
	}
	// Git cannot commit or check out in these states.
	isInPlace := len(unmerged) > 0 || r.repo.GetOperationInProgress() != ""
	notOnBranch := branches.RequireBranch(ctx, r.repo, advice.Run("git causal rescue", arguments...))
	if notOnBranch != nil && !isInPlace {
		return result, notOnBranch
	}
	if _, err := r.reconciler.Reconcile(ctx); err != nil {
		return result, explainOfflineRescue(err)
	}
	branch, err := branches.FindOperationBranch(ctx, r.repo, r.server)
	if err != nil {
		return result, err
	}
	selectors, err := pathspec.ParseUniqueSelectors(r.repo, arguments)
	if err != nil {
		return result, err
	}
	selected, err := r.selectRescued(ctx, branch, selectors)
	if err != nil {
		return result, err
	}
	switch selected.ChooseMethod(!isInPlace, notOnBranch == nil) {
	case rescue.MethodNone:
	case rescue.MethodRewrite:
		err = r.rescueByRewriting(ctx, branch, selected, pathspec.NewFilter(selectors), &result)
	case rescue.MethodInPlace:
		err = r.rescueInPlace(ctx, branch, selected.Uncommitted, &result)
	case rescue.MethodAfterOperation:
		err = notOnBranch
	case rescue.MethodAfterResolution:
		err = checkout.ExplainError(checkout.RefuseUnmergedPaths(ctx, r.repo, slices.Sorted(maps.Keys(unmerged))))
	}
	if err != nil || len(result.Files) == 0 {
		return result, err
	}
	return result, r.describeRescued(ctx, branch, &result)
}

// describeRescued completes result.Files, which have only their paths.
func (r *rescuer) describeRescued(ctx context.Context, branch api.Branch, result *Result) error {
	saved, err := oid.Parse(result.Revision)
	if err != nil {
		return err
	}
	paths := sliceutil.MapSlice(result.Files, func(file RescuedFile) string { return file.Path })
	statuses, _, err := filestate.CheckFiles(ctx, r.server, r.reporter, branch, connection.GetBaseRevision(r.repo), sliceutil.MapSlice(paths, api.EncodePath))
	if err != nil {
		return err
	}
	for index, path := range paths {
		entries, err := r.repo.Trees.LookUpVersions(path, saved, r.repo.Head)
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

func (r *Result) addFiles(paths []string) {
	for _, path := range paths {
		r.Files = append(r.Files, RescuedFile{Path: path})
	}
}

func explainOfflineRescue(err error) error {
	if !connection.IsOffline(err) {
		return err
	}
	return advice.Refuse(
		api.GetCode(err),
		"You are offline, and a rescue saves your version on the server. Nothing was changed.", "  "+err.Error(),
		"Run the command again once you are connected.",
	)
}

func explainUnfinishedRescue(branch string, err error) error {
	return fmt.Errorf("your versions are saved on branch %s, but the working copy was not updated: %w", branch, err)
}

func (r *rescuer) selectRescued(ctx context.Context, branch api.Branch, selectors []pathspec.Selector) (_ rescue.Selection, err error) {
	var clone rescue.Clone
	if clone.Reports, err = r.checker.CheckChanges(ctx); err != nil {
		return rescue.Selection{}, err
	}
	if clone.IsUnpushed, err = filestate.FindUnpushedFiles(ctx, r.repo, r.repo.Branch); err != nil {
		return rescue.Selection{}, err
	}
	if clone.IgnoredPaths, err = r.guard.ListIgnoredObstacles(ctx, branch, selectors); err != nil {
		return rescue.Selection{}, err
	}
	var namedPaths []string
	for _, selector := range selectors {
		if selector.IsSingleFile() {
			namedPaths = append(namedPaths, selector.Path)
		}
	}
	clone.EditedConflicts, err = branches.ListEditsInConflicts(ctx, r.repo)
	return rescue.Select(clone, namedPaths, pathspec.NewFilter(selectors).Match), err
}

// commitRescuedFiles returns the uncommitted versions of rescued, and a copy of HEAD with them on top. It moves no
// branch, since a submit would publish that commit after an interrupted rescue.
func commitRescuedFiles(
	ctx context.Context, repo *gitrepo.Repository, rescued changeset.LocalFiles, ignoredPaths []string,
) (inventory snapshot.Inventory, saved oid.ID, err error) {
	changes, err := snapshot.ListChanges(ctx, repo)
	if err != nil {
		return inventory, saved, err
	}
	isRescued := pathspec.MatchFiles(rescued.ListPaths())
	// Git lists a nested repository as a directory.
	paths := slices.DeleteFunc(sliceutil.MapSlice(changes, guard.GetChangedPath), func(path string) bool { return !isRescued(path) || strings.HasSuffix(path, "/") })
	// Such a file has no uncommitted change, but is the only copy of its exact bytes.
	convertedPaths, err := snapshot.ListConvertedFiles(repo, rescued.ListPaths())
	if err != nil {
		return inventory, saved, err
	}
	paths = slices.Concat(paths, ignoredPaths, convertedPaths)
	if inventory, err = snapshot.ReadInventory(ctx, repo, sliceutil.ListDistinct(paths), true); err != nil {
		return inventory, saved, err
	}
	if saved, err = snapshot.CommitInventory(ctx, repo, inventory, rescueSubject+"\n"); err == nil {
		saved, err = annotateCommits(ctx, repo, saved)
	}
	return inventory, saved, err
}

// rescueByRewriting saves a copy of HEAD with the uncommitted changes that it takes, and then moves
// to the rebuilt branch. The copy depends only on those, so a repeated attempt reuses the rescue branch.
func (r *rescuer) rescueByRewriting(
	ctx context.Context, branch api.Branch, selected rescue.Selection, isSelected pathspec.Matcher, result *Result,
) error {
	planner, err := r.newRescuePlanner(ctx, branch, isSelected)
	if err != nil {
		return err
	}
	planner.dropped.AddPaths(selected.Committed.ListPaths())
	rebuilt, rescued, err := planner.planRescue(ctx, selected.Uncommitted)
	if err != nil || len(rescued) == 0 {
		return cmp.Or(err, merge.RefuseConflicts(rebuilt.StalePaths, rebuilt.UndecidedPaths, merge.Options{}, advice.Run("git causal merge")))
	}
	if err := merging.RefuseRescueOfRewrittenBranch(ctx, r.repo, r.server, r.store, r.reporter, rescued, selected.Uncommitted); err != nil {
		return err
	}
	if rebuilt.Tip, err = planner.restorePushedVersions(ctx, rebuilt.Tip); err != nil {
		return err
	}
	inventory, saved, err := commitRescuedFiles(ctx, r.repo, rescued, selected.IgnoredPaths)
	if err != nil {
		return err
	}
	if err := r.pushRescueBranch(ctx, saved, result); err != nil {
		return err
	}
	oldTip := r.repo.Head
	if err := r.moveToRebuiltBranch(ctx, rebuilt, inventory); err != nil {
		return explainUnfinishedRescue(result.Branch, err)
	}
	if err := r.detector.ArchiveRescuedWork(ctx, oldTip, rebuilt.Tip); err != nil {
		notice.NotifyInfo(r.reporter, "The rescued edits may still count as missing work, which git causal resend would send: "+err.Error())
	}
	if planner.isSquashed && rebuilt.Tip != r.repo.SharedBase {
		notice.NotifyInfo(r.reporter, "A merge had brought in what cannot land, so your other changes are now one commit.")
	}
	result.addFiles(rescued.ListPaths())
	result.NextCommand = advice.Run("git causal submit")
	if rebuilt.hasDiscard {
		result.NextCommand = advice.Run("git causal merge")
	}
	for _, source := range rebuilt.SquashedSources {
		name, err := r.repo.FindBranchOf(ctx, source, pushcheck.RescuePrefix, pushcheck.ReservedRescuePrefix)
		if err != nil {
			return err
		}
		if name == "" {
			continue
		}
		// A remote-tracking ref outlives its branch. The rescue is complete, so a failed request only omits the advice.
		if current, _, err := r.server.GetBranch(ctx, name); err == nil && current.Tip != "" {
			result.UnmergedBranches = append(result.UnmergedBranches, name)
		}
	}
	return nil
}

// listRescuedFiles returns the files whose local change rebuilt lacks, with the uncommitted changes that build on them.
func (r *rescuer) listRescuedFiles(
	ctx context.Context, dropped changeset.LocalFiles, rebuilt rebuiltBranch, uncommitted changeset.LocalFiles,
) (changeset.LocalFiles, error) {
	rescued := maps.Clone(uncommitted)
	if rebuilt.Tip != r.repo.Head {
		changedPaths, err := history.ListChangedPaths(ctx, r.repo, r.repo.SharedBase, r.repo.Head)
		if err != nil {
			return nil, err
		}
		isChanged := pathspec.MatchFiles(changedPaths)
		differentPaths, err := r.repo.Trees.ListDifferentPaths(r.repo.Head, rebuilt.Tip)
		if err != nil {
			return nil, err
		}
		for _, path := range slices.Concat(differentPaths, dropped.ListPaths()) {
			if isChanged(path) {
				rescued.Add(path)
			}
		}
	}
	if len(rescued) == 0 {
		return nil, nil
	}
	if err := r.addRecreatedFiles(ctx, rescued, dropped); err != nil {
		return nil, err
	}
	return rescued, filestate.AddMoveHalves(ctx, r.repo, rescued)
}

// addRecreatedFiles adds to rescued each uncommitted file that follows a carried delete, if that delete needs one of
// dropped. No commit changes the end of a move that was deleted since, so the planner's groups lack it.
func (r *rescuer) addRecreatedFiles(ctx context.Context, rescued, dropped changeset.LocalFiles) error {
	local, err := localcarry.ReadLocalCarries(ctx, r.repo, r.server, r.store, api.Branch{})
	if err != nil {
		return err
	}
	for key, file := range local.Files {
		if !file.IsAbsent() || local.Changes[key].Change != changeset.ChangeUncommitted {
			continue
		}
		for needed := range local.FindNeeded(func(other filekey.Key) bool { return other == key }) {
			if dropped.HasPath(string(needed)) {
				rescued.Add(file.Path)
			}
		}
	}
	return nil
}

// moveToRebuiltBranch also brings the branch up to date if it can, so that a plain push works.
func (r *rescuer) moveToRebuiltBranch(ctx context.Context, rebuilt rebuiltBranch, saved snapshot.Inventory) error {
	err := r.tracker.MoveBranchDiscarding(ctx, cmp.Or(rebuilt.integrated, rebuilt.Tip), saved)
	if checkout.IsObstructed(err) && !rebuilt.integrated.IsZero() {
		notice.NotifyInfo(r.reporter, "The branch has newer changes to other files that you changed, so it was not pulled.")
		err = r.tracker.MoveBranchDiscarding(ctx, rebuilt.Tip, saved)
	}
	return err
}

// annotateCommits returns a copy of tip that shares no unpushed commit with it. The commits that stay on the
// working branch must not become another scope's, or the server would take their push for a cross-scope merge.
func annotateCommits(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) (oid.ID, error) {
	return rewrite.Rewrite(ctx, repo, tip, rewrite.Rewriting{
		Note: "\nRescued from branch " + repo.GetOperationBranch() + ".\n",
	})
}

// pushRescueBranch pushes saved as the trunk of a new scope, which the server checks against no chain.
func (r *rescuer) pushRescueBranch(ctx context.Context, saved oid.ID, result *Result) error {
	commit, err := r.repo.Objects.ReadCommit(saved)
	if err != nil {
		return err
	}
	date := commit.Committer.Time.Format(time.DateOnly)
	var branch string
	var request gittransfer.PushRequest
	for _, prefix := range pushcheck.ListRescuePrefixes(r.server.Credentials.GetAccountName()) {
		branch = fmt.Sprintf("%s%s-%.8s", prefix, date, saved)
		request = gittransfer.PushRequest{
			Commit:  saved,
			Ref:     api.BranchRefPrefix + branch,
			Options: []string{api.PushOptionScope + "=" + branch},
		}
		if _, err = r.pusher.Push(ctx, request); api.GetCode(err) != api.CodeConflict {
			break
		}
	}
	if err != nil {
		return err
	}
	result.Branch, result.Revision = branch, saved.String()
	return r.repo.Git.Run(ctx, "update-ref", request.Ref, saved.String())
}
