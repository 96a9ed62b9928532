package artist

import (
	"context"
	"fmt"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// rescuePrefix starts the names of rescue branches and their scopes.
const rescuePrefix = "rescue/"

// RescueResult is the result of Rescue. Files is empty if nothing needed saving.
type RescueResult struct {
	// Branch and Revision hold the user's versions. The branch is the trunk of a
	// scope with the same name.
	Branch   string        `json:"branch,omitempty"`
	Revision string        `json:"revision,omitempty"`
	Files    []RescuedFile `json:"files"`
}

// RescuedFile is a file whose local edit was moved to the rescue branch.
type RescuedFile struct {
	Path string `json:"path"`
	// Head is the scope's version of the file.
	Head *api.Link `json:"head,omitempty"`
}

// Rescue moves local edits to a new branch in a scope of its own, and removes
// them from the current branch. It takes the files that arguments name, and the
// edits that cannot land among those that they match.
//
// The edits are committed first and pushed second. Only then are they removed.
func (s *Session) Rescue(ctx context.Context, arguments []string) (RescueResult, error) {
	result := RescueResult{Files: []RescuedFile{}}
	if err := s.requireBranch(strings.TrimSpace("git causal rescue " + explain.QuotePaths(arguments...))); err != nil {
		return result, err
	}
	if _, err := s.reconcile(ctx); err != nil {
		return result, err
	}
	paths, err := s.selectRescuedPaths(ctx, arguments)
	if err != nil || len(paths) == 0 {
		return result, err
	}
	branch, _, err := s.findBranch(ctx)
	if err != nil {
		return result, err
	}
	statuses, _, err := s.checkFiles(ctx, branch, s.getBaseRevision(), paths)
	if err != nil {
		return result, err
	}
	if result.Branch, result.Revision, err = s.saveEdits(ctx, paths); err != nil {
		return result, err
	}
	for index, path := range paths {
		result.Files = append(result.Files, RescuedFile{Path: path, Head: statuses[index].Head})
	}
	if err := s.removeEdits(ctx, branch, paths); err != nil {
		return result, fmt.Errorf("your versions are saved on branch %s, but the working copy was not updated: %w", result.Branch, err)
	}
	return result, nil
}

func (s *Session) selectRescuedPaths(ctx context.Context, arguments []string) ([]string, error) {
	selectors, err := s.parseSelectors(arguments)
	if err != nil {
		return nil, err
	}
	reports, err := s.assessChanges(ctx)
	if err != nil {
		return nil, err
	}
	selected, matcher := localFiles{}, newFilter(selectors)
	isChanged, err := s.findUnpushedFiles(ctx, s.workingCopy.Branch)
	for _, report := range reports {
		isChanged[filekey.FromPath(report.Path)] = true
		if report.isUnpushableEdit() && matcher.Match(report.Path) {
			selected.add(report.Path)
		}
	}
	for _, selector := range selectors {
		if selector.IsSingleFile() && isChanged[filekey.FromPath(selector.Path)] {
			selected.add(selector.Path)
		}
	}
	return selected.listPaths(), err
}

// saveEdits commits the uncommitted changes to paths, and pushes a copy of HEAD
// as the trunk of a new scope, which the server checks against no chain. The
// result depends only on HEAD, so a repeated attempt reuses the branch.
func (s *Session) saveEdits(ctx context.Context, paths []string) (branch, revision string, err error) {
	if err := s.workingCopy.CommitFiles(ctx, "Save edits that could not land", workcopy.MatchFiles(paths), "--no-verify"); err != nil {
		return "", "", explainObstruction(err)
	}
	// The commits that stay on the working branch must not become another scope's,
	// or the server would take their later push for a cross-scope merge.
	saved, err := s.workingCopy.AnnotateUnpushed(ctx, s.workingCopy.Head, "Rescued from branch "+s.workingCopy.Branch+".")
	if err != nil {
		return "", "", err
	}
	commit, err := s.workingCopy.ReadCommit(saved)
	if err != nil {
		return "", "", err
	}
	branch = fmt.Sprintf("%s%s/%s-%.8s", rescuePrefix, s.credentials.GetAccountName(), commit.Committer.Time.Format(time.DateOnly), saved)
	if _, err := s.push(ctx, workcopy.PushRequest{Commit: saved, Ref: api.BranchRefPrefix + branch, Options: []string{api.PushOptionScope + "=" + branch}}); err != nil {
		return "", "", err
	}
	return branch, saved.String(), s.workingCopy.Git.Run(ctx, "update-ref", api.BranchRefPrefix+branch, saved.String())
}

// removeEdits rewrites the unpushed commits without paths, and brings the result
// up to date with the branch if it can, so that a plain push works.
func (s *Session) removeEdits(ctx context.Context, branch api.Branch, paths []string) error {
	cleaned, err := s.workingCopy.RemoveEdits(ctx, s.workingCopy.Head, paths)
	if err != nil {
		return err
	}
	// A merge that lost its edit may now keep the older of its parents' versions.
	if cleaned, _, err = s.repairMerges(ctx, cleaned, mergeContext{branch: branch}); err != nil {
		return err
	}
	tip := oid.Zero
	if branch.Name == s.workingCopy.Branch {
		if tip, err = s.fetchBranch(ctx, branch); err != nil {
			return err
		}
	}
	if err := s.moveBranch(ctx, cleaned); err != nil {
		return err
	}
	if err = s.updateWorkingCopy(ctx, branch.Scope, tip); isObstructed(err) {
		s.notifyInfo("The branch has newer changes to other files that you changed, so it was not pulled.")
		return nil
	}
	return err
}
