package artist

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// carryTrailer names the revision of a link that a commit takes over.
const carryTrailer = "Causal-Carry: "

// syncFiles gives the branch and the working copy the heads of paths.
//
// The server tests the branch's pushed tip and the base revision, so both must
// be pushed commits that contain the heads. Carries are therefore built on pushed
// commits only, and the user's unpushed commits are then replayed on top of them.
func (s *Session) syncFiles(ctx context.Context, paths []string) error {
	branch, err := s.registerBranch(ctx)
	if err != nil {
		return err
	}
	statuses, err := s.checkSyncable(ctx, branch, paths)
	if err != nil {
		return err
	}
	tip, err := s.fetchBranch(ctx, branch)
	if err != nil {
		return err
	}
	if branchHeads := listHeads(statuses, func(status api.FileStatus) bool { return status.IsBranchBehind }); len(branchHeads) > 0 {
		carry, err := s.createCarry(ctx, cmp.Or(tip, s.base), branchHeads)
		if err != nil {
			return err
		}
		if tip, err = s.publishCarry(ctx, branch, carry); err != nil || tip.IsZero() {
			return err
		}
	}
	err = s.updateWorkingCopy(ctx, branch.Scope, tip)
	if isObstructed(err) {
		err = s.syncWithoutUpdate(ctx, branch, tip, listHeads(statuses, func(status api.FileStatus) bool { return status.IsBaseBehind }))
	}
	return explainObstruction(err)
}

// checkSyncable returns the standing of paths, or refuses if a sync would
// replace a local edit.
func (s *Session) checkSyncable(ctx context.Context, branch api.Branch, paths []string) ([]api.FileStatus, error) {
	statuses, isStale, err := s.checkFiles(ctx, branch, s.getBaseRevision(), paths)
	if err := requireCurrent(isStale, err); err != nil {
		return nil, err
	}
	files, err := s.scanChanges(ctx)
	if err != nil {
		return nil, err
	}
	reports, err := s.assessStatuses(ctx, branch.Scope, files, statuses)
	if err != nil {
		return nil, err
	}
	reports = slices.DeleteFunc(reports, func(report FileReport) bool { return report.State != StateConflict })
	return statuses, refuseUnpushableEdits(reports, "Nothing was changed.")
}

// refuseUnpushableEdits returns nil if no report is of a stranded edit.
func refuseUnpushableEdits(reports []FileReport, consequence string) error {
	var refusals []*api.Refusal
	for _, report := range reports {
		if report.isUnpushableEdit() {
			refusals = append(refusals, report.refuseUnpushableEdit())
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	return addCommonCure(explain.CombineFiles(refusals, consequence), "Save them all:  git causal rescue")
}

func listHeads(statuses []api.FileStatus, isSelected func(api.FileStatus) bool) []api.Link {
	var heads []api.Link
	for _, status := range statuses {
		if status.Head != nil && isSelected(status) {
			heads = append(heads, *status.Head)
		}
	}
	return heads
}

// createCarry returns a child of parent that takes over heads and nothing else.
func (s *Session) createCarry(ctx context.Context, parent oid.ID, heads []api.Link) (oid.ID, error) {
	revisions, err := s.fetchRevisions(ctx, heads)
	if err != nil {
		return oid.Zero, err
	}
	files := make([]workcopy.File, len(heads))
	for index, head := range heads {
		if files[index], err = s.workingCopy.LookUpFile(revisions[head.Revision], head.Path); err != nil {
			return oid.Zero, err
		}
	}
	tree, err := s.workingCopy.GetTreeID(parent)
	if err == nil {
		tree, err = s.workingCopy.ReplaceFiles(ctx, tree, files)
	}
	if err != nil {
		return oid.Zero, err
	}
	subject := "Take the latest " + explain.FormatName(files[0].Path)
	if len(files) > 1 {
		subject = fmt.Sprintf("Take the latest edits of %d files", len(files))
	}
	return s.workingCopy.CreateCommit(ctx, tree, formatCarryMessage(subject, slices.Collect(maps.Keys(revisions))), parent)
}

func formatCarryMessage(subject string, revisions []string) string {
	var message strings.Builder
	message.WriteString(subject + "\n")
	for index, revision := range slices.Compact(slices.Sorted(slices.Values(revisions))) {
		if index == 0 {
			message.WriteString("\n")
		}
		message.WriteString(carryTrailer + revision + "\n")
	}
	return message.String()
}

// fetchRevisions downloads the links' commits, and returns their ids by revision.
func (s *Session) fetchRevisions(ctx context.Context, links []api.Link) (map[string]oid.ID, error) {
	revisions := map[string]oid.ID{}
	for _, link := range links {
		var err error
		if revisions[link.Revision], err = oid.Parse(link.Revision); err != nil {
			return nil, err
		}
	}
	missing, err := s.workingCopy.ListMissingCommits(ctx, slices.Collect(maps.Values(revisions))...)
	if err != nil {
		return nil, err
	}
	return revisions, s.fetchCommits(ctx, nil, missing)
}

// publishCarry submits a commit whose LFS objects the server has, and returns the
// revision that it became. The result is zero if the branch has moved, in which
// case the next lock request finds out what is still missing.
func (s *Session) publishCarry(ctx context.Context, branch api.Branch, carry oid.ID) (oid.ID, error) {
	revision, err := s.pushToBranch(ctx, branch, workcopy.PushRequest{Commit: carry, IsCarry: true})
	if api.GetCode(err) == api.CodeRefMoved {
		return oid.Zero, nil
	}
	return revision, err
}

// updateWorkingCopy puts the unpushed commits on top of target, a pushed commit.
func (s *Session) updateWorkingCopy(ctx context.Context, scope string, target oid.ID) error {
	if target.IsZero() {
		return nil
	}
	integrated, err := s.integrate(ctx, scope, s.workingCopy.Head, target)
	if err != nil {
		return err
	}
	return s.moveBranch(ctx, integrated)
}

// syncWithoutUpdate serves a working copy whose other changes conflict with its
// branch's tip. It carries heads onto the base revision, and makes that carry a
// pushed ancestor of the branch through a merge that changes nothing.
func (s *Session) syncWithoutUpdate(ctx context.Context, branch api.Branch, tip oid.ID, heads []api.Link) error {
	if len(heads) == 0 {
		return nil
	}
	carry, err := s.createCarry(ctx, s.base, heads)
	if err != nil {
		return err
	}
	integrated, err := s.integrate(ctx, branch.Scope, s.workingCopy.Head, carry)
	if err == nil {
		err = s.workingCopy.PrepareUpdate(ctx, integrated)
	}
	if err != nil {
		return err
	}
	tree, err := s.workingCopy.GetTreeID(tip)
	if err != nil {
		return err
	}
	merge, err := s.workingCopy.CreateCommit(ctx, tree, "Record a working copy's catch-up\n", tip, carry)
	if err != nil {
		return err
	}
	branch.Tip = tip.String()
	if revision, err := s.publishCarry(ctx, branch, merge); err != nil || revision.IsZero() {
		return err
	}
	return s.moveBranch(ctx, integrated)
}
