package submission

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// The server refuses to put an unlanded edit on a trunk without api.PushOptionLand. That option covers the whole
// push, so a submit sends it only if a recorded fact shows that the user chose each edit that the server lists.

// SquashTrailer precedes the source tip in the message of a commit of "git causal merge --squash", which has no second parent.
const SquashTrailer = "Causal-Squash: "

// LandSubmission is landRecordedCommit, with api.PushOptionLand if the user chose each edit that needs it. Few
// submits need the option, so only a refused one asks the server for those edits.
func (p *Planner) LandSubmission(ctx context.Context, submitted Submission, request gittransfer.PushRequest, options commandline.SubmitOptions) (oid.ID, error) {
	branch := submitted.Local.Branch
	if !options.Land || len(options.Paths) > 0 {
		revision, result := p.landRecordedCommit(ctx, branch, request, options)
		tip := submitted.Local.Tip
		if IsRefusedEdit(result) && submitted.Commit != tip && isAcceptable(ctx, p.repo, p.server, branch.Scope, p.repo.SharedBase, tip) {
			return oid.Zero, submitted.RefuseInseparableCarry()
		}
		if api.GetCode(result) != api.CodeUnchosenEdit {
			return revision, result
		}
		query := positions.PositionQuery{Scope: branch.Scope, Commits: []oid.ID{submitted.Commit}}
		preview, err := PreviewLanding(ctx, p.repo, p.server, query, p.repo.SharedBase, options.Overwrite)
		if err != nil {
			return oid.Zero, err
		}
		if len(preview.Unchosen) == 0 {
			return oid.Zero, advice.Refuse(api.CodeRefMoved, "The edits that this submit would land have changed on the server.", options.NewRetryRemedy())
		}
		unchosen, err := omitChosenEdits(ctx, p.repo, p.store, submitted, options, preview.Unchosen)
		if err != nil || len(unchosen) > 0 {
			return oid.Zero, cmp.Or(err, refuseUnchosenEdits(p.repo, unchosen, options))
		}
	}
	request.Options = append(slices.Clip(request.Options), api.PushOptionLand)
	return p.landRecordedCommit(ctx, branch, request, options)
}

// PreviewLanding returns the server's check of a submit of the last commit of query, which builds on oldTip, with PositionsReply.Unchosen.
func PreviewLanding(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, query positions.PositionQuery, oldTip oid.ID, overwrites bool,
) (api.PositionsReply, error) {
	request, err := positions.BuildPositionsRequest(ctx, repo, query, oldTip)
	if err != nil {
		return api.PositionsReply{}, err
	}
	request.ListsUnchosen, request.Overwrite = true, overwrites
	reply, _, err := server.FindPositions(ctx, request)
	return reply, err
}

// omitChosenEdits returns those of edits, which are from PositionsReply.Unchosen, that are not named by
// options.Land, published as a carry of submitted, or brought by a "git causal merge".
func omitChosenEdits(
	ctx context.Context, repo *gitrepo.Repository, store *localstate.Store, submitted Submission, options commandline.SubmitOptions, edits []*api.Refusal,
) (unchosen []*api.Refusal, _ error) {
	selectors, err := pathspec.ParseSelectors(repo, options.Paths)
	if err != nil {
		return nil, err
	}
	merges, err := listChosenMerges(ctx, repo, store, submitted.Commit)
	if err != nil {
		return nil, err
	}
	matcher := pathspec.NewMatcher(selectors)
	for _, edit := range edits {
		path := api.DecodePath(edit.Path)
		key := filekey.FromPath(path)
		isChosen := options.Land && (matcher.Match(path) || lockset.SelectsLock(repo, matcher, filekey.GetGroupPath(path))) ||
			submitted.IsPublished[key] && connection.FormatID(submitted.Local.Files[key].ID) == edit.MissingLink.Content
		for index := 0; !isChosen && index < len(merges); index++ {
			if isChosen, err = isBroughtBy(repo, merges[index], path, edit.MissingLink); err != nil {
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

// RecordChosenMerge stores that the user has asked to merge or squash sourceTip, the tip of another branch, into the current one.
func RecordChosenMerge(repo *gitrepo.Repository, store *localstate.Store, sourceTip oid.ID) error {
	return store.UpdateLedger(func(ledger *localstate.Ledger) {
		ledger.AddMergedTip(localstate.MergedTip{Branch: repo.Branch, Tip: sourceTip.String()})
	})
}

// listChosenMerges returns the recorded source tips that tip descends from, and the unpushed merges and squashes of
// recorded source tips. A merge that was aborted or reset is in neither group.
func listChosenMerges(ctx context.Context, repo *gitrepo.Repository, store *localstate.Store, tip oid.ID) (merges []chosenMerge, _ error) {
	ledger, err := store.ReadLedger()
	if err != nil {
		return nil, err
	}
	var sourceTips []oid.ID
	for _, merged := range ledger.MergedTips {
		if sourceTip, err := oid.Parse(merged.Tip); err == nil && merged.Branch == repo.Branch {
			sourceTips = append(sourceTips, sourceTip)
		}
	}
	if len(sourceTips) == 0 {
		return nil, nil
	}
	missing := repo.Objects.ListMissing(sourceTips)
	unpushed, err := history.ListUnpushed(ctx, repo, tip)
	if err != nil {
		return nil, err
	}
	for _, id := range unpushed {
		commit, err := repo.Objects.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if len(commit.Parents) > 0 && slices.ContainsFunc(sourceTips, func(sourceTip oid.ID) bool {
			return slices.Contains(commit.Parents[1:], sourceTip) || strings.Contains(commit.Message, "\n"+SquashTrailer+sourceTip.String())
		}) {
			merges = append(merges, chosenMerge{id, commit.Parents[0], commit.Message})
		}
	}
	for _, sourceTip := range slices.DeleteFunc(sourceTips, func(sourceTip oid.ID) bool { return slices.Contains(missing, sourceTip) }) {
		isMerged, err := repo.Ancestry.IsAncestor(sourceTip, tip)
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
func isBroughtBy(repo *gitrepo.Repository, merge chosenMerge, path string, link *api.Link) (bool, error) {
	versions, err := repo.Trees.LookUpVersions(path, merge.commit, merge.firstParent)
	if err != nil || connection.FormatID(positions.GetBlob(versions[0])) != link.Content {
		return false, err
	}
	return merge.firstParent.IsZero() || !positions.HasSameContent(versions[0], versions[1]) ||
		strings.Contains(merge.message, gitrepo.CarryTrailer+link.Revision), nil
}

// refuseUnchosenEdits returns nil if edits is empty. Its first advice is the one that can be undone.
func refuseUnchosenEdits(repo *gitrepo.Repository, edits []*api.Refusal, options commandline.SubmitOptions) error {
	if len(edits) == 0 {
		return nil
	}
	sources := localcarry.SourcePaths{}
	var paths []string
	for _, edit := range edits {
		edit.Path = api.DecodePath(edit.Path)
		edit.Message, _, _ = strings.Cut(edit.Message, "\n")
		sources.Add(edit.MissingLink.Author, edit.MissingLink.Branch, localcarry.LabelDelete(edit.Path, edit.MissingLink.Content == ""))
		paths = append(paths, repo.GetRelativePath(edit.Path))
	}
	if !options.Land {
		options.Paths = nil // They selected what to commit, and chose nothing.
	}
	options.Land, options.Paths = true, slices.Concat(options.Paths, paths)
	refusal := advice.Refuse(refusal.CodeLocalEdits, append(
		advice.Message{sources.Describe("Nothing was pushed, because your commits include unlanded work that you have not edited:")},
		advice.NewRemedy("If you did not mean to land it, take it out of them, then try again", advice.Run("git causal rescue", paths...)),
		advice.NewRemedy("Or land it on purpose, which cannot be retracted", options.BuildCommand())))
	refusal.Path, refusal.MissingLink, refusal.MissingRevision, refusal.Files = edits[0].Path, edits[0].MissingLink, edits[0].MissingRevision, edits
	return refusal
}

// PreviewUnchosenEdits returns the edits for which a submit would be refused, if it commits the changes of the groups in isCommittedGroup.
func (p *Planner) PreviewUnchosenEdits(ctx context.Context, scope string, isCommittedGroup map[filekey.Key]bool) ([]*api.Refusal, error) {
	submitted, err := p.planPlainSubmission(ctx, scope)
	if err != nil {
		return nil, err
	}
	changes := changeset.LocalFiles{}
	if err := changes.AddUncommitted(ctx, p.repo); err != nil {
		return nil, err
	}
	maps.DeleteFunc(changes, func(key filekey.Key, _ changeset.LocalFile) bool {
		// A submit publishes the carry of a file that it commits, so such a file needs no choice.
		return !isCommittedGroup[filekey.GetGroupKey(key)] || submitted.IsOmitted(key)
	})
	working, err := snapshot.ReadWorkingFiles(ctx, p.repo, changes.ListPaths(), false)
	if err != nil {
		return nil, err
	}
	query := positions.PositionQuery{Scope: scope, Commits: []oid.ID{submitted.Commit}}
	query.AddVirtualCommit(working, submitted.Commit)
	// A discard is a refusal of its own, and the submit that overwrites is the one that gets this far.
	preview, err := PreviewLanding(ctx, p.repo, p.server, query, p.repo.SharedBase, true)
	if err != nil || len(preview.Unchosen) == 0 {
		return nil, err
	}
	return omitChosenEdits(ctx, p.repo, p.store, submitted, commandline.SubmitOptions{}, preview.Unchosen)
}
