// Package submission decides which commits and carries a submit publishes.
package submission

import (
	"context"
	"maps"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/locking"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Planner plans what a submit publishes.
type Planner struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	tracker *branches.Tracker
	locker  *locking.Locker
	manager *privatebranch.Manager
	// Pusher lands the submission.
	Pusher *push.Pusher

	// waitDeadline is zero until a submit with a timeout first waits for a status.
	waitDeadline time.Time
}

// NewPlanner does no I/O.
func NewPlanner(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *Planner {
	return &Planner{
		repo: repo, server: server, store: store, reporter: reporter,
		tracker: branches.NewTracker(repo, server, reporter),
		locker:  locking.NewLocker(repo, server, store, reporter),
		manager: privatebranch.NewManager(repo, server, store, reporter),
		Pusher:  push.NewPusher(repo, server, store, reporter),
	}
}

// Submission is the part of the current branch that a submit publishes. A carried file is
// published only with an edit that builds on it, or with SubmitOptions.Land.
type Submission struct {
	Local localcarry.LocalCarries
	// Commit is HEAD without the carried files that are not published.
	Commit oid.ID
	// IsPublished and isWithheld are disjoint sets of carried files. Those in neither are dropped.
	IsPublished, isWithheld map[filekey.Key]bool
	// isInseparable reports that commit is HEAD, whose commits conflict without the omitted files.
	isInseparable bool
}

// PlanSubmission decides which of the carries in local a submit with options publishes.
func PlanSubmission(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, local localcarry.LocalCarries, options commandline.SubmitOptions) (Submission, error) {
	result := Submission{Local: local, Commit: local.Tip}
	if len(local.Files) == 0 {
		return result, nil
	}
	selectors, err := pathspec.ParseSelectors(repo, options.Paths)
	if err != nil {
		return result, err
	}
	isNamed := pathspec.NewMatcher(selectors).Match
	isMoved, err := local.FindMovedDeletes(ctx, repo, repo.BaseRevision, false)
	if err != nil {
		return result, err
	}
	isSubmitted := func(key filekey.Key) bool {
		isSelected := isNamed(local.Files[key].Path) || (len(selectors) == 0 && local.IsHeld[key])
		return local.IsEdited[key] || isMoved[key] || (options.Land && isSelected)
	}
	result.IsPublished = local.FindNeeded(isSubmitted)
	result.Commit, err = local.Remove(ctx, result.IsPublished, privatebranch.NewCarryResolver(ctx, repo, server, local, oid.Zero))
	if err != nil {
		return result, err
	}
	isRepeated, err := findRepeatedDeletes(repo, result)
	if err != nil {
		return result, err
	}
	if len(isRepeated) > 0 {
		result.IsPublished = local.FindNeeded(func(key filekey.Key) bool { return isSubmitted(key) || isRepeated[key] })
		result.Commit, err = local.Remove(ctx, result.IsPublished, privatebranch.NewCarryResolver(ctx, repo, server, local, oid.Zero))
		if err != nil {
			return result, err
		}
	}
	isPending := func(key filekey.Key) bool { return local.IsInUse(key) && !result.IsPublished[key] }
	result.isWithheld = local.FindNeeded(isPending)
	for key := range result.IsPublished {
		delete(result.isWithheld, key)
	}
	return result, nil
}

// findRepeatedDeletes returns the omitted deletes that submitted.commit makes anyway, through a merge that lacks their
// links, as one of another scope does. Without its carry, the server refuses such a delete as not based on the head.
func findRepeatedDeletes(repo *gitrepo.Repository, submitted Submission) (map[filekey.Key]bool, error) {
	isRepeated := map[filekey.Key]bool{}
	for _, file := range submitted.Local.ListFiles(submitted.IsOmitted) {
		if !file.IsAbsent() || file.IsMergeable {
			continue
		}
		versions, err := repo.Trees.LookUpVersions(file.Path, repo.BaseRevision, submitted.Commit)
		if err != nil {
			return nil, err
		}
		if versions[0].IsAbsent() || !versions[1].IsAbsent() {
			continue
		}
		revision, err := oid.Parse(file.Revision)
		if err != nil {
			return nil, err
		}
		hasLink, err := repo.Ancestry.IsAncestor(revision, submitted.Commit)
		if err != nil {
			return nil, err
		}
		if !hasLink {
			isRepeated[file.GetKey()] = true
		}
	}
	return isRepeated, nil
}

// IsOmitted reports a carried file that the submit does not publish.
func (u Submission) IsOmitted(key filekey.Key) bool {
	_, isCarried := u.Local.Files[key]
	return isCarried && !u.IsPublished[key]
}

// RefuseInseparableCarry explains that the user's commits conflict once the omitted files are removed.
func (u Submission) RefuseInseparableCarry() error {
	paths := sliceutil.MapSlice(u.Local.ListFiles(u.IsOmitted), func(file carry.File) string { return file.Path })
	return advice.Refuse(refusal.CodeMergeConflict,
		"Nothing was pushed, because your commits depend on work taken from other branches: "+refusal.DescribePaths(paths)+".",
		advice.NewRemedy("Publish that work too", advice.Run("git causal submit --land", paths...)))
}

// RefuseUncommittedReplacements refuses to publish a carry that replaces the user's own edit, if the version
// that follows the carry, such as a restore of that edit, is uncommitted.
func RefuseUncommittedReplacements(ctx context.Context, repo *gitrepo.Repository, local localcarry.LocalCarries, options commandline.SubmitOptions) error {
	selectors, err := pathspec.ParseSelectors(repo, options.Paths)
	if err != nil {
		return err
	}
	selected, filter := changeset.LocalFiles{}, pathspec.NewFilter(selectors)
	for key, file := range local.Files {
		isLanded := options.Land && filter.Match(file.Path)
		if local.ReplacesEdit[key] && local.Changes[key].Change == changeset.ChangeUncommitted && !isLanded {
			selected.Add(file.Path)
		}
	}
	if len(selected) == 0 {
		return nil
	}
	paths := selected.ListPaths()
	if err := filestate.AddMoveHalves(ctx, repo, selected); err != nil {
		return err
	}
	options.Message, options.Paths = advice.ExampleMessage, sliceutil.MapSlice(selected.ListPaths(), repo.GetRelativePath)
	return advice.Refuse(refusal.CodeLocalEdits,
		"Nothing was pushed, because your change to "+refusal.DescribePaths(paths)+" is not committed.",
		"Without it, the version taken from another branch would replace your earlier edit.",
		advice.NewRemedy("Commit and submit it", options.BuildCommitCommand()))
}

// listPublishedFiles omits the versions that a merge replaces, which the server reports.
func (u Submission) listPublishedFiles() []carry.File {
	return u.Local.ListFiles(func(key filekey.Key) bool { return u.IsPublished[key] && !u.Local.IsOverwritten[key] })
}

// BuildPushRequest leaves to the server only the report of work that came by a merge or a squash.
func (u Submission) BuildPushRequest(options []string) gittransfer.PushRequest {
	request := gittransfer.PushRequest{Commit: u.Commit, Options: options}
	for _, source := range localcarry.GroupCarriedFiles(u.listPublishedFiles()).ListSources() {
		prefix := api.FormatPublishedPrefix(source.Author, source.Branch)
		request.ReportedPrefixes = append(request.ReportedPrefixes, prefix)
	}
	return request
}

// DescribeCarries says whose work the submit has published, and whose it has dropped.
func (u Submission) DescribeCarries() []string {
	published := u.listPublishedFiles()
	dropped := u.Local.ListFiles(func(key filekey.Key) bool { return u.IsOmitted(key) && !u.isWithheld[key] })
	return slices.Concat(localcarry.GroupCarriedFiles(published).Describe("This submit also published work from other branches:"),
		localcarry.DescribeDropped(dropped))
}

// DescribeWithheld returns the notice of carried files that a submit does not publish.
func DescribeWithheld(files []carry.File) []string {
	lines := localcarry.GroupCarriedFiles(files).Describe("Not published, because you have not submitted an edit of it:")
	if len(lines) == 0 {
		return nil
	}
	return append(lines, "It stays in your working copy until you submit or unlock the file.")
}

// CarryWithheldFiles returns revision, the result of the submit, with the withheld files carried on top.
func (p *Planner) CarryWithheldFiles(
	ctx context.Context, plan Submission, revision oid.ID,
) (oid.ID, []carry.File, error) {
	files, err := p.planWithheldFiles(ctx, plan, revision)
	if err != nil || len(files) == 0 {
		return revision, nil, err
	}
	commit, err := carry.NewStore(p.repo).Create(ctx, revision, files)
	return commit, files, err
}

// planWithheldFiles plans the carry of the withheld files again, because what they need depends on its parent:
// revision may have part of that work, or a move that the carried version undoes.
func (p *Planner) planWithheldFiles(ctx context.Context, submitted Submission, revision oid.ID) ([]carry.File, error) {
	local := submitted.Local
	withheld := local.ListFiles(func(key filekey.Key) bool { return submitted.isWithheld[key] })
	var paths []string
	for _, file := range withheld {
		if file.IsRequested || local.IsInUse(file.GetKey()) {
			paths = append(paths, file.Path)
		}
	}
	if !slices.ContainsFunc(withheld, func(file carry.File) bool { return !file.IsMergeable }) {
		return p.rebaseCarriedFiles(ctx, local, withheld, revision)
	}
	// The plan keeps what the records of held files need, such as the related files that the user has chosen.
	// An edited file needs those as well, although its lock may have been released.
	local.IsHeld = maps.Clone(local.IsHeld)
	for _, file := range withheld {
		local.IsHeld[file.GetKey()] = local.IsInUse(file.GetKey())
	}
	plan, err := p.locker.PlanReplacingCarry(ctx, local, revision, paths, commandline.RelatedOmitted)
	if connection.IsOffline(err) { // A cut-off replica accepts a submit of mergeable files, and plans no carry.
		return p.rebaseCarriedFiles(ctx, local, withheld, revision)
	}
	if err != nil {
		return nil, err
	}
	return locking.LoadCarriedFiles(ctx, p.repo, plan)
}

// rebaseCarriedFiles returns the recorded versions of withheld as changes to revision.
func (p *Planner) rebaseCarriedFiles(
	ctx context.Context, local localcarry.LocalCarries, withheld []carry.File, revision oid.ID,
) ([]carry.File, error) {
	isSuperseded, err := p.findSupersededCarries(ctx, local, revision, withheld)
	if err != nil {
		return nil, err
	}
	var files []carry.File
	for _, file := range withheld {
		if owner, _ := filekey.GetSidecarOwner(file.GetKey()); isSuperseded[file.GetKey()] || isSuperseded[owner] {
			continue
		}
		current, err := p.repo.Trees.LookUpFile(revision, file.Path)
		if err == nil && file.IsMergeable {
			file.File, _, err = p.repo.MergeFile(ctx, file.PreviousID, current, file.File)
		}
		if err != nil {
			return nil, err
		}
		file.PreviousID = current.ID
		if !file.IsMergeable || file.ID != current.ID {
			files = append(files, file)
		}
	}
	return files, nil
}

// findSupersededCarries returns the unmergeable ones of files that revision has at or past the carried link.
// Content cannot tell: a carried file that was moved on is as absent as it was before the carry.
func (p *Planner) findSupersededCarries(
	ctx context.Context, local localcarry.LocalCarries, revision oid.ID, files []carry.File,
) (map[filekey.Key]bool, error) {
	files = slices.DeleteFunc(slices.Clone(files), func(file carry.File) bool { return file.IsMergeable })
	query := positions.PositionQuery{Scope: local.Branch.Scope, Commits: []oid.ID{local.Tip, revision}}
	query.Paths = sliceutil.MapSlice(files, func(file carry.File) string { return file.Path })
	chains, err := positions.FindPositions(ctx, p.repo, p.server, p.reporter, query)
	isSuperseded := map[filekey.Key]bool{}
	for index, chain := range chains {
		versions, err := p.repo.Trees.LookUpVersions(files[index].Path, query.Commits...)
		if err != nil {
			return nil, err
		}
		isKept := versions[1].ID == files[index].PreviousID
		if !chain.IsMergeable && !chain.Positions[0].IsVoid {
			isKept = chain.Positions[1].Index < chain.Positions[0].Index
		}
		isSuperseded[files[index].GetKey()] = !isKept || versions[0].ID != files[index].ID
	}
	return isSuperseded, err
}

// FinishEmptySubmit drops the carries that a submit with nothing to push has found unused.
func (p *Planner) FinishEmptySubmit(ctx context.Context, plan Submission) error {
	if !privatebranch.HasPrivateBranch(p.repo, plan.Local) {
		return nil
	}
	lines := DescribeWithheld(plan.Local.ListFiles(func(key filekey.Key) bool { return plan.isWithheld[key] }))
	if len(lines) > 0 {
		notice.NotifyInfo(p.reporter, lines, advice.NewRemedy("Only if that work is ready for this branch as it is", advice.Run("git causal submit --land")))
	}
	return p.manager.DropUnusedCarries(ctx, plan.Local.Branch.Scope, nil)
}

// readAmendedCarries returns the history of HEAD, including the carries that an amend has given a new message.
func readAmendedCarries(ctx context.Context, repo *gitrepo.Repository) (*carry.History, error) {
	store, err := carry.NewStore(repo).FollowAmends(ctx)
	if err != nil {
		return nil, err
	}
	return store.ReadHistory(ctx, repo.Head, repo.SharedBase)
}

// SplitAmendedCarries gives each edit that was amended into a carry of local its own commit, and returns the new carries.
func (p *Planner) SplitAmendedCarries(ctx context.Context, local localcarry.LocalCarries) (localcarry.LocalCarries, error) {
	history, err := readAmendedCarries(ctx, p.repo)
	if err != nil || !history.HasAmendedCarry() {
		return local, err
	}
	history, err = history.OmitAccepted(ctx, func(ctx context.Context, tip oid.ID) ([]oid.ID, error) {
		return positions.ListRewritable(ctx, p.repo, p.server, tip)
	})
	if connection.IsOffline(err) { // A cut-off replica accepts no edit of an unmergeable file.
		return local, nil
	}
	if err != nil {
		return local, err
	}
	tip, err := history.SplitAmended(ctx)
	if err != nil || tip == local.Tip {
		return local, err
	}
	if err := p.tracker.MoveBranch(ctx, tip); err != nil {
		return local, err
	}
	p.repo.BaseRevision = p.repo.SharedBase
	return localcarry.ReadLocalCarries(ctx, p.repo, p.server, p.store, local.Branch)
}

// MarkAmendedCarries corrects the reports of locked files whose edit lacks the head only until SplitAmendedCarries runs.
func MarkAmendedCarries(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reports []filestate.FileReport) error {
	isCandidate := func(report filestate.FileReport) bool {
		return report.NeedsRescue && report.Problem == "" && report.MissingLink != nil && lockset.IsOwnLock(server, report.Lock)
	}
	if !slices.ContainsFunc(reports, isCandidate) {
		return nil
	}
	history, err := readAmendedCarries(ctx, repo)
	if err != nil {
		return err
	}
	for index := range reports {
		if report := &reports[index]; isCandidate(*report) && history.IsAmended(report.Path, report.MissingLink.Revision) {
			report.State, report.MissingLink, report.NeedsRescue, report.IsSafeToEdit = filestate.StateLocked, nil, false, true
			report.Problem, report.NextCommand = "Your edit was amended into its carry, so git push cannot send it.", advice.Run("git causal submit")
		}
	}
	return nil
}
