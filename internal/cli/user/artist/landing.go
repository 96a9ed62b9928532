package artist

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// The server refuses to put an unlanded edit on a trunk without api.PushOptionLand. That option covers the whole
// push, so a submit sends it only if a recorded fact shows that the user chose each edit that the server lists.

// squashTrailer precedes the source tip in the message of a commit of "git causal merge --squash", which has no second parent.
const squashTrailer = "Causal-Squash: "

// landSubmission is landRecordedCommit, with api.PushOptionLand if the user chose each edit that needs it. Few
// submits need the option, so only a refused one asks the server for those edits.
func (s *Session) landSubmission(ctx context.Context, submitted submission, request gittransfer.PushRequest, options SubmitOptions) (oid.ID, error) {
	branch := submitted.local.branch
	if !options.Land || len(options.Paths) > 0 {
		revision, refusal := s.landRecordedCommit(ctx, branch, request, options)
		tip := submitted.local.Tip
		if isRefusedEdit(refusal) && submitted.commit != tip && s.isAcceptable(ctx, branch.Scope, s.repo.SharedBase, tip) {
			return oid.Zero, submitted.refuseInseparableCarry()
		}
		if api.GetCode(refusal) != api.CodeUnchosenEdit {
			return revision, refusal
		}
		query := positionQuery{scope: branch.Scope, commits: []oid.ID{submitted.commit}}
		preview, err := s.previewLanding(ctx, query, s.repo.SharedBase, options.Overwrite)
		if err != nil {
			return oid.Zero, err
		}
		if len(preview.Unchosen) == 0 {
			return oid.Zero, refuse(api.CodeRefMoved, "The edits that this submit would land have changed on the server.", retryCure+options.formatCommand())
		}
		unchosen, err := s.omitChosenEdits(ctx, submitted, options, preview.Unchosen)
		if err != nil || len(unchosen) > 0 {
			return oid.Zero, cmp.Or(err, s.refuseUnchosenEdits(unchosen, options))
		}
	}
	request.Options = append(slices.Clip(request.Options), api.PushOptionLand)
	return s.landRecordedCommit(ctx, branch, request, options)
}

// previewLanding returns the server's check of a submit of the last commit of query, which builds on oldTip, with PositionsReply.Unchosen.
func (s *Session) previewLanding(ctx context.Context, query positionQuery, oldTip oid.ID, overwrites bool) (api.PositionsReply, error) {
	request, err := s.buildPositionsRequest(ctx, query, oldTip)
	if err != nil {
		return api.PositionsReply{}, err
	}
	request.ListsUnchosen, request.Overwrite = true, overwrites
	reply, _, err := s.server.FindPositions(ctx, request)
	return reply, err
}

// omitChosenEdits returns those of edits, which are from PositionsReply.Unchosen, that are not named by
// options.Land, published as a carry of submitted, or brought by a "git causal merge".
func (s *Session) omitChosenEdits(ctx context.Context, submitted submission, options SubmitOptions, edits []*api.Refusal) (unchosen []*api.Refusal, _ error) {
	selectors, err := s.parseSelectors(options.Paths)
	if err != nil {
		return nil, err
	}
	merges, err := s.listChosenMerges(ctx, submitted.commit)
	if err != nil {
		return nil, err
	}
	matcher := pathspec.NewMatcher(selectors)
	for _, edit := range edits {
		path := api.DecodePath(edit.Path)
		key := filekey.FromPath(path)
		isChosen := options.Land && (matcher.Match(path) || s.selectsLock(matcher, filekey.GetGroupPath(path))) ||
			submitted.isPublished[key] && formatID(submitted.local.Files[key].ID) == edit.MissingLink.Content
		for index := 0; !isChosen && index < len(merges); index++ {
			if isChosen, err = s.isBroughtBy(merges[index], path, edit.MissingLink); err != nil {
				return nil, err
			}
		}
		if !isChosen {
			unchosen = append(unchosen, edit)
		}
	}
	return unchosen, nil
}

// chosenMerge is a commit whose files a "git causal merge" has brought to the current branch.
type chosenMerge struct {
	commit oid.ID
	// firstParent and message are set if the command made commit, and empty if commit is its source.
	firstParent oid.ID
	message     string
}

// recordChosenMerge stores that the user has asked to merge or squash sourceTip, the tip of another branch, into the current one.
func (s *Session) recordChosenMerge(sourceTip oid.ID) error {
	return s.store.UpdateLedger(func(ledger *localstate.Ledger) {
		ledger.AddMergedTip(localstate.MergedTip{Branch: s.repo.Branch, Tip: sourceTip.String()})
	})
}

// listChosenMerges returns the recorded source tips that tip descends from, and the unpushed merges and squashes of
// recorded source tips. A merge that was aborted or reset is in neither group.
func (s *Session) listChosenMerges(ctx context.Context, tip oid.ID) (merges []chosenMerge, _ error) {
	ledger, err := s.store.ReadLedger()
	if err != nil {
		return nil, err
	}
	var sourceTips []oid.ID
	for _, merged := range ledger.MergedTips {
		if sourceTip, err := oid.Parse(merged.Tip); err == nil && merged.Branch == s.repo.Branch {
			sourceTips = append(sourceTips, sourceTip)
		}
	}
	if len(sourceTips) == 0 {
		return nil, nil
	}
	missing, missingError := s.repo.ListMissingCommits(ctx, sourceTips...)
	unpushed, err := history.ListUnpushed(ctx, s.repo, tip)
	if err := cmp.Or(missingError, err); err != nil {
		return nil, err
	}
	for _, id := range unpushed {
		commit, err := s.repo.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if len(commit.Parents) > 0 && slices.ContainsFunc(sourceTips, func(sourceTip oid.ID) bool {
			return slices.Contains(commit.Parents[1:], sourceTip) || strings.Contains(commit.Message, "\n"+squashTrailer+sourceTip.String())
		}) {
			merges = append(merges, chosenMerge{id, commit.Parents[0], commit.Message})
		}
	}
	for _, sourceTip := range slices.DeleteFunc(sourceTips, func(sourceTip oid.ID) bool { return slices.Contains(missing, sourceTip) }) {
		isMerged, err := s.repo.IsAncestor(ctx, sourceTip, tip)
		if err != nil {
			return nil, err
		}
		if isMerged {
			merges = append(merges, chosenMerge{commit: sourceTip})
		}
	}
	return merges, nil
}

// isBroughtBy reports whether merge gives path the version of link. A version that its first parent had already is no
// choice of that merge, unless a trailer names link.
func (s *Session) isBroughtBy(merge chosenMerge, path string, link *api.Link) (bool, error) {
	versions, err := s.repo.LookUpVersions(path, merge.commit, merge.firstParent)
	if err != nil || formatID(getBlob(versions[0])) != link.Content {
		return false, err
	}
	return merge.firstParent.IsZero() || !hasSameContent(versions[0], versions[1]) ||
		strings.Contains(merge.message, gitrepo.CarryTrailer+link.Revision), nil
}

// refuseUnchosenEdits returns nil if edits is empty. Its first advice is the one that can be undone.
func (s *Session) refuseUnchosenEdits(edits []*api.Refusal, options SubmitOptions) error {
	if len(edits) == 0 {
		return nil
	}
	sources := sourcePaths{}
	var paths []string
	for _, edit := range edits {
		edit.Path = api.DecodePath(edit.Path)
		edit.Message, _, _ = strings.Cut(edit.Message, "\n")
		sources.add(edit.MissingLink.Author, edit.MissingLink.Branch, labelDelete(edit.Path, edit.MissingLink.Content == ""))
		paths = append(paths, s.repo.GetRelativePath(edit.Path))
	}
	if !options.Land {
		options.Paths = nil // They selected what to commit, and chose nothing.
	}
	options.Land, options.Paths = true, slices.Concat(options.Paths, paths)
	refusal := refuse(CodeLocalEdits, append(
		sources.describe("Nothing was pushed, because your commits include unlanded work that you have not edited:"),
		"If you did not mean to land it, take it out of them, then try again:  git causal rescue "+explain.QuotePaths(paths...),
		"Or land it on purpose, which cannot be retracted:  "+options.formatCommand())...)
	refusal.Path, refusal.MissingLink, refusal.MissingRevision, refusal.Files = edits[0].Path, edits[0].MissingLink, edits[0].MissingRevision, edits
	return refusal
}

// markUnchosenEdits corrects status by the check that a submit of all local changes would get.
func (s *Session) markUnchosenEdits(ctx context.Context, status *StatusResult) error {
	isCarriedGroup := map[filekey.Key]bool{}
	for _, report := range status.Files {
		if report.Change != ChangeNone && cmp.Or(report.takenLink, report.MissingLink) != nil {
			isCarriedGroup[filekey.GetGroupKey(filekey.FromPath(report.Path))] = true
		}
	}
	if len(isCarriedGroup) == 0 || status.IsOffline || s.repo.GetOperationInProgress() != "" {
		return nil
	}
	unchosen, err := s.previewUnchosenEdits(ctx, status.Scope, isCarriedGroup)
	isUnchosen := pathspec.MatchFiles(mapSlice(unchosen, func(edit *api.Refusal) string { return api.DecodePath(edit.Path) }))
	status.Taken = slices.DeleteFunc(status.Taken, func(file TakenFile) bool { return isUnchosen(file.Path) })
	for _, edit := range unchosen {
		file := newPublishedFile(api.DecodePath(edit.Path), *edit.MissingLink)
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

// previewUnchosenEdits returns the edits for which a submit would be refused, if it commits the changes of the groups in isCommittedGroup.
func (s *Session) previewUnchosenEdits(ctx context.Context, scope string, isCommittedGroup map[filekey.Key]bool) ([]*api.Refusal, error) {
	submitted, err := s.planPlainSubmission(ctx, scope)
	if err != nil {
		return nil, err
	}
	changes := localFiles{}
	if err := changes.addUncommitted(ctx, s.repo); err != nil {
		return nil, err
	}
	maps.DeleteFunc(changes, func(key filekey.Key, _ localFile) bool {
		// A submit publishes the carry of a file that it commits, so such a file needs no choice.
		return !isCommittedGroup[filekey.GetGroupKey(key)] || submitted.isOmitted(key)
	})
	working, err := snapshot.ReadWorkingFiles(ctx, s.repo, changes.listPaths(), false)
	if err != nil {
		return nil, err
	}
	query := positionQuery{scope: scope, commits: []oid.ID{submitted.commit}}
	query.addVirtualCommit(working, submitted.commit)
	// A discard is a refusal of its own, and the submit that overwrites is the one that gets this far.
	preview, err := s.previewLanding(ctx, query, s.repo.SharedBase, true)
	if err != nil || len(preview.Unchosen) == 0 {
		return nil, err
	}
	return s.omitChosenEdits(ctx, submitted, SubmitOptions{}, preview.Unchosen)
}
