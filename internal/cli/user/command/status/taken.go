package status

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// markUnchosenEdits corrects status by the check that a submit of all local changes would get.
func (i *inspector) markUnchosenEdits(ctx context.Context, status *Result) error {
	isCarriedGroup := map[filekey.Key]bool{}
	for _, report := range status.Files {
		if report.Change != changeset.ChangeNone && cmp.Or(report.TakenLink, report.MissingLink) != nil {
			isCarriedGroup[filekey.GetGroupKey(filekey.FromPath(report.Path))] = true
		}
	}
	if len(isCarriedGroup) == 0 || status.IsOffline || i.repo.GetOperationInProgress() != "" {
		return nil
	}
	unchosen, err := i.planner.PreviewUnchosenEdits(ctx, status.Scope, isCarriedGroup)
	isUnchosen := pathspec.MatchFiles(sliceutil.MapSlice(unchosen, func(edit *api.Refusal) string { return api.DecodePath(edit.Path) }))
	status.Taken = slices.DeleteFunc(status.Taken, func(file filestate.TakenFile) bool { return isUnchosen(file.Path) })
	for _, edit := range unchosen {
		file := filestate.NewPublishedFile(api.DecodePath(edit.Path), *edit.MissingLink)
		file.IsPublished, file.NeedsLand = false, true
		status.Taken = append(status.Taken, file)
	}
	for index := range status.Files {
		if report := &status.Files[index]; isUnchosen(report.Path) {
			report.IsSafeToPush = false
		}
	}
	return err
}

// listTakenFiles returns the carried files that arguments select, and the retracted edits and other users' unlanded
// edits that any other change in status brings.
func (i *inspector) listTakenFiles(ctx context.Context, status Result, changes []snapshot.Change, arguments []string) ([]filestate.TakenFile, error) {
	local, err := localcarry.ReadCarries(ctx, i.repo, i.server, i.store, api.Branch{Name: status.Branch, Scope: status.Scope}, i.repo.Head)
	if err != nil {
		return nil, err
	}
	if changes, err = privatebranch.SelectCommittableChanges(ctx, i.repo, i.server, i.store, changes, nil); err != nil {
		return nil, err
	}
	local.Changes = changeset.LocalFiles{}
	local.Changes.AddChanges(changes)
	isMoved, err := local.FindMovedDeletes(ctx, i.repo, i.repo.SharedBase, true)
	if err != nil {
		return nil, err
	}
	isPublished := local.FindNeeded(func(key filekey.Key) bool { return local.WillBeEdited(key) || isMoved[key] })
	filter, err := pathspec.ParseFilter(i.repo, arguments)
	taken := []filestate.TakenFile{}
	for _, file := range local.ListFiles(func(filekey.Key) bool { return true }) {
		if file.Revision != "" && !file.IsOnBranch && !local.IsOverwritten[file.GetKey()] && filter.Match(file.Path) {
			taken = append(taken, filestate.TakenFile{
				Path: file.Path, Revision: file.Revision, Author: file.Author, Branch: file.Branch,
				IsDeleted: file.IsAbsent(), IsPublished: isPublished[file.GetKey()],
			})
		}
	}
	for _, report := range status.Files {
		link := report.TakenLink
		_, isCarried := local.Files[filekey.FromPath(report.Path)]
		if link != nil && !isCarried && link.Branch != status.Branch && link.Author != i.server.Credentials.GetAccountName() {
			taken = append(taken, filestate.NewPublishedFile(report.Path, *link))
		}
	}
	republished, listError := filestate.ListRepublishedFiles(ctx, i.repo, status.Files)
	return append(taken, republished...), cmp.Or(err, listError)
}
