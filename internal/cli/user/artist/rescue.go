package artist

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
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
	// NextCommand continues with the user's other changes.
	NextCommand string `json:"next_command,omitempty"`
}

// RescuedFile is a file whose local edit was moved to the rescue branch.
type RescuedFile struct {
	Path string `json:"path"`
	// Head is the scope's version of the file.
	Head *api.Link `json:"head,omitempty"`
	// IsRestorable is false for a path that both the rescue branch and the working branch lack. It is
	// false for all files if another user has moved one, because putting that back would fork it.
	IsRestorable bool `json:"-"`
}

// Rescue moves local edits to a new branch in a scope of its own, and removes
// them from the current branch. It takes the files that arguments name, and the
// edits that cannot land among those that they match.
//
// The edits are committed first and pushed second. Only then are they removed.
func (s *Session) Rescue(ctx context.Context, arguments []string) (RescueResult, error) {
	result := RescueResult{Files: []RescuedFile{}}
	unmerged, err := s.workingCopy.ListUnmerged(ctx)
	if err != nil {
		return result, err
	}
	// Git cannot commit or check out in these states.
	isInPlace := len(unmerged) > 0 || s.workingCopy.GetOperationInProgress() != ""
	notOnBranch := s.requireBranch(ctx, strings.TrimSpace("git causal rescue "+explain.QuotePaths(arguments...)))
	if notOnBranch != nil && !isInPlace {
		return result, notOnBranch
	}
	if _, err := s.reconcile(ctx); err != nil {
		return result, explainOfflineRescue(err)
	}
	selection, err := s.selectRescued(ctx, arguments, isInPlace)
	switch {
	case err != nil:
		return result, err
	case notOnBranch != nil && (selection.needsRewrite || len(selection.paths) == 0):
		return result, notOnBranch
	case selection.needsRewrite && len(selection.paths) == 0:
		return result, explainObstruction(&workcopy.UnmergedError{Paths: slices.Sorted(maps.Keys(unmerged))})
	case len(selection.paths) == 0:
		return result, nil
	}
	branch, err := s.findOperationBranch(ctx)
	if err != nil {
		return result, err
	}
	statuses, _, err := s.checkFiles(ctx, branch, s.getBaseRevision(), selection.paths)
	if err != nil {
		return result, err
	}
	for index, path := range selection.paths {
		result.Files = append(result.Files, RescuedFile{Path: path, Head: statuses[index].Head})
	}
	if isInPlace {
		err = s.rescueInPlace(ctx, branch, selection.paths, &result)
	} else {
		err = s.rescueByRewriting(ctx, branch, selection, &result)
	}
	if err != nil {
		return result, err
	}
	return result, s.markRestorable(result)
}

func (s *Session) markRestorable(result RescueResult) error {
	saved, err := oid.Parse(result.Revision)
	if err != nil {
		return err
	}
	isMoved := func(file RescuedFile) bool { return file.Head != nil && file.Head.MovedToCount > 0 }
	if slices.ContainsFunc(result.Files, isMoved) {
		return nil
	}
	for index, file := range result.Files {
		entries, err := s.workingCopy.LookUpVersions(file.Path, saved, s.workingCopy.Head)
		if err != nil {
			return err
		}
		result.Files[index].IsRestorable = !entries[0].IsAbsent() || !entries[1].IsAbsent()
	}
	return nil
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

// rescueSelection is what one rescue takes.
type rescueSelection struct {
	paths []string
	// needsRewrite reports a selected edit in an unpushed commit, which a rescue in place leaves there.
	needsRewrite bool
	// needsSquash reports a named file that only a merge or another branch's commit changes.
	needsSquash bool
}

func (s *Session) selectRescued(ctx context.Context, arguments []string, isInPlace bool) (rescueSelection, error) {
	var selection rescueSelection
	selectors, err := s.parseSelectors(arguments)
	if err != nil {
		return selection, err
	}
	reports, err := s.assessChanges(ctx)
	if err != nil {
		return selection, err
	}
	isUnpushed, err := s.findUnpushedFiles(ctx, s.workingCopy.Branch)
	if err != nil {
		return selection, err
	}
	selected, isNamed, matcher := localFiles{}, map[filekey.Key]bool{}, newFilter(selectors)
	for _, selector := range selectors {
		key := filekey.FromPath(selector.Path)
		isNamed[key] = selector.IsSingleFile()
		if isNamed[key] && isUnpushed[key] && !isInPlace {
			selected.add(selector.Path)
		}
	}
	for _, report := range reports {
		if !isNamed[filekey.FromPath(report.Path)] && (!report.isUnpushableEdit() || !matcher.Match(report.Path)) {
			continue
		}
		isUncommitted := report.Change == ChangeUncommitted
		selection.needsRewrite = selection.needsRewrite || report.hasStaleCommit || !isUncommitted
		if isUncommitted || !isInPlace {
			selected.add(report.Path)
		}
	}
	if !isInPlace {
		selection.needsSquash, err = s.addMergedFiles(ctx, selected, selectors)
	}
	if err == nil && len(selected) > 0 {
		err = s.addMoveHalves(ctx, selected, isInPlace)
	}
	selection.paths = selected.listPaths()
	if err != nil || !isInPlace {
		return selection, err
	}
	// A rewrite needs an abort first, and these edits must be saved before that.
	editedPaths, err := s.listEditsInConflicts(ctx)
	if slices.ContainsFunc(editedPaths, func(path string) bool { return isNamed[filekey.FromPath(path)] }) {
		selection.needsRewrite = false
	}
	return selection, err
}

// rescueByRewriting commits the uncommitted changes to paths, saves a copy of HEAD, and then removes
// the edits. The copy depends only on HEAD, so a repeated attempt reuses the rescue branch.
func (s *Session) rescueByRewriting(
	ctx context.Context, branch api.Branch, selection rescueSelection, result *RescueResult,
) error {
	err := s.workingCopy.CommitFiles(ctx, rescueSubject, workcopy.MatchFiles(selection.paths), "--no-verify")
	if err != nil {
		return explainObstruction(err)
	}
	saved, err := s.annotateHead(ctx)
	if err != nil {
		return err
	}
	if err := s.pushRescueBranch(ctx, saved, result); err != nil {
		return err
	}
	if err := s.removeEdits(ctx, branch, selection); err != nil {
		return explainUnfinishedRescue(result.Branch, err)
	}
	result.NextCommand = "git causal submit"
	return nil
}

// annotateHead returns a copy of HEAD that shares no unpushed commit with it. The commits that stay on the
// working branch must not become another scope's, or the server would take their push for a cross-scope merge.
func (s *Session) annotateHead(ctx context.Context) (oid.ID, error) {
	return s.workingCopy.AnnotateUnpushed(
		ctx, s.workingCopy.Head,
		"Rescued from branch "+s.workingCopy.GetOperationBranch()+".",
	)
}

// pushRescueBranch pushes saved as the trunk of a new scope, which the server checks against no chain.
func (s *Session) pushRescueBranch(ctx context.Context, saved oid.ID, result *RescueResult) error {
	commit, err := s.workingCopy.ReadCommit(saved)
	if err != nil {
		return err
	}
	date := commit.Committer.Time.Format(time.DateOnly)
	branch := fmt.Sprintf("%s%s/%s-%.8s", chain.RescuePrefix, s.credentials.GetAccountName(), date, saved)
	request := workcopy.PushRequest{
		Commit:  saved,
		Ref:     api.BranchRefPrefix + branch,
		Options: []string{api.PushOptionScope + "=" + branch},
	}
	if _, err := s.push(ctx, request); err != nil {
		return err
	}
	result.Branch, result.Revision = branch, saved.String()
	return s.workingCopy.Git.Run(ctx, "update-ref", request.Ref, saved.String())
}

// removeEdits rewrites the unpushed commits without paths, and brings the result
// up to date with the branch if it can, so that a plain push works.
func (s *Session) removeEdits(ctx context.Context, branch api.Branch, selection rescueSelection) error {
	// Git may have merged a rescued edit into another path. Only the original parents show that.
	cleaned, _, err := s.repairMerges(ctx, s.workingCopy.Head, mergeContext{branch: branch})
	if err != nil {
		return err
	}
	cleaned, err = s.workingCopy.RemoveEdits(ctx, cleaned, selection.paths)
	if err != nil {
		return err
	}
	// A merge that lost its edit may now keep the older of its parents' versions.
	shared := mergeContext{branch: branch, isRescued: workcopy.MatchFiles(selection.paths)}
	cleaned, plan, err := s.repairMerges(ctx, cleaned, shared)
	if err != nil {
		return err
	}
	// If the chain cannot order those versions, the merge would record an edit as merged and lack it.
	selection.needsSquash = selection.needsSquash || slices.ContainsFunc(plan.undecidedPaths, shared.isRescued)
	differences, err := s.workingCopy.Diff(ctx, s.workingCopy.Head, cleaned)
	if err != nil {
		return err
	}
	// If the repair has restored every version, a merge is what brings them in.
	selection.needsSquash = selection.needsSquash || len(differences) == 0
	tip := oid.Zero
	if branch.Name == s.workingCopy.Branch {
		if tip, err = s.fetchBranch(ctx, branch); err != nil {
			return err
		}
	}
	if err := s.moveBranch(ctx, cleaned); err != nil {
		return err
	}
	if err := s.squashIfNeeded(ctx, selection, branch.Scope, tip); err != nil {
		return err
	}
	if err = s.updateWorkingCopy(ctx, branch.Scope, tip); isObstructed(err) {
		s.notifyInfo("The branch has newer changes to other files that you changed, so it was not pulled.")
		return nil
	}
	return err
}
