package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// submission is the part of the current branch that a submit publishes. A carried file is
// published only with an edit that builds on it, or with SubmitOptions.Land.
type submission struct {
	local localCarries
	// commit is HEAD without the carried files that are not published.
	commit oid.ID
	// isPublished and isWithheld are disjoint sets of carried files. Those in neither are dropped.
	isPublished, isWithheld map[filekey.Key]bool
	// isInseparable reports that commit is HEAD, whose commits conflict without the omitted files.
	isInseparable bool
}

func (s *Session) planSubmission(ctx context.Context, local localCarries, options SubmitOptions) (submission, error) {
	result := submission{local: local, commit: local.Tip}
	if len(local.Files) == 0 {
		return result, nil
	}
	selectors, err := s.parseSelectors(options.Paths)
	if err != nil {
		return result, err
	}
	isNamed := pathspec.NewMatcher(selectors).Match
	moved, err := s.listMovedDeletes(ctx, local)
	if err != nil {
		return result, err
	}
	isMoved := pathspec.MatchFiles(moved)
	isSubmitted := func(key filekey.Key) bool {
		isSelected := isNamed(local.Files[key].Path) || (len(selectors) == 0 && local.isHeld[key])
		return local.IsEdited[key] || isMoved(string(key)) || (options.Land && isSelected)
	}
	result.isPublished = local.FindNeeded(isSubmitted)
	result.commit, err = local.Remove(ctx, result.isPublished, s.newCarryResolver(ctx, local, oid.Zero))
	if err != nil {
		return result, err
	}
	isRepeated, err := s.findRepeatedDeletes(ctx, result)
	if err != nil {
		return result, err
	}
	if len(isRepeated) > 0 {
		result.isPublished = local.FindNeeded(func(key filekey.Key) bool { return isSubmitted(key) || isRepeated[key] })
		result.commit, err = local.Remove(ctx, result.isPublished, s.newCarryResolver(ctx, local, oid.Zero))
		if err != nil {
			return result, err
		}
	}
	isPending := func(key filekey.Key) bool { return local.isInUse(key) && !result.isPublished[key] }
	result.isWithheld = local.FindNeeded(isPending)
	for key := range result.isPublished {
		delete(result.isWithheld, key)
	}
	return result, nil
}

// findRepeatedDeletes returns the omitted deletes that submitted.commit makes anyway, through a merge that lacks their
// links, as one of another scope does. Without its carry, the server refuses such a delete as not based on the head.
func (s *Session) findRepeatedDeletes(ctx context.Context, submitted submission) (map[filekey.Key]bool, error) {
	isRepeated := map[filekey.Key]bool{}
	for _, file := range submitted.local.ListFiles(submitted.isOmitted) {
		if !file.IsAbsent() || file.IsMergeable {
			continue
		}
		versions, err := s.repo.LookUpVersions(file.Path, s.base, submitted.commit)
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
		hasLink, err := s.repo.IsAncestor(ctx, revision, submitted.commit)
		if err != nil {
			return nil, err
		}
		if !hasLink {
			isRepeated[file.GetKey()] = true
		}
	}
	return isRepeated, nil
}

// listMovedDeletes returns the files that evidence connects to the user's own changes, if a carry has deleted any.
// A user who restores such a file and moves it leaves no edit at its old path.
func (s *Session) listMovedDeletes(ctx context.Context, local localCarries) ([]string, error) {
	isDeleted := func(key filekey.Key) bool { return local.Files[key].IsAbsent() && !local.IsEdited[key] }
	if len(local.ListFiles(isDeleted)) == 0 {
		return nil, nil
	}
	differences, err := s.repo.Diff(ctx, s.base, local.Tip)
	if err != nil {
		return nil, err
	}
	moves, err := snapshot.ListMoves(ctx, s.repo, differences)
	return moves.ListConnected(func(path string) bool { return local.Files[filekey.FromPath(path)].Path == "" }), err
}

// isOmitted reports a carried file that the submit does not publish.
func (u submission) isOmitted(key filekey.Key) bool {
	_, isCarried := u.local.Files[key]
	return isCarried && !u.isPublished[key]
}

// refuseInseparableCarry explains that the user's commits conflict once the omitted files are removed.
func (u submission) refuseInseparableCarry() error {
	paths := mapSlice(u.local.ListFiles(u.isOmitted), func(file carry.File) string { return file.Path })
	return refuse(CodeMergeConflict,
		"Nothing was pushed, because your commits depend on work taken from other branches: "+describePaths(paths)+".",
		"Publish that work too:  git causal submit --land "+explain.QuotePaths(paths...))
}

// refuseUncommittedReplacements refuses to publish a carry that replaces the user's own edit, if the version
// that follows the carry, such as a restore of that edit, is uncommitted.
func (s *Session) refuseUncommittedReplacements(ctx context.Context, local localCarries, options SubmitOptions) error {
	selectors, err := s.parseSelectors(options.Paths)
	if err != nil {
		return err
	}
	selected, filter := localFiles{}, newFilter(selectors)
	for key, file := range local.Files {
		isLanded := options.Land && filter.Match(file.Path)
		if local.ReplacesEdit[key] && local.changes[key].change == ChangeUncommitted && !isLanded {
			selected.add(file.Path)
		}
	}
	if len(selected) == 0 {
		return nil
	}
	paths := selected.listPaths()
	if err := s.addMoveHalves(ctx, selected); err != nil {
		return err
	}
	options.Message, options.Paths = "Describe the change", mapSlice(selected.listPaths(), s.repo.GetRelativePath)
	return refuse(CodeLocalEdits,
		"Nothing was pushed, because your change to "+describePaths(paths)+" is not committed.",
		"Without it, the version taken from another branch would replace your earlier edit.",
		"Commit and submit it:  "+options.formatCommitCommand())
}

// listPublishedFiles omits the versions that a merge replaces, which the server reports.
func (u submission) listPublishedFiles() []carry.File {
	return u.local.ListFiles(func(key filekey.Key) bool { return u.isPublished[key] && !u.local.IsOverwritten[key] })
}

// buildPushRequest leaves to the server only the report of work that came by a merge or a squash.
func (u submission) buildPushRequest(options []string) gittransfer.PushRequest {
	request := gittransfer.PushRequest{Commit: u.commit, Options: options}
	for _, source := range groupCarriedFiles(u.listPublishedFiles()).listSources() {
		prefix := api.FormatPublishedPrefix(source.author, source.branch)
		request.ReportedPrefixes = append(request.ReportedPrefixes, prefix)
	}
	return request
}

// describeCarries says whose work the submit has published, and whose it has dropped.
func (u submission) describeCarries() []string {
	published := u.listPublishedFiles()
	dropped := u.local.ListFiles(func(key filekey.Key) bool { return u.isOmitted(key) && !u.isWithheld[key] })
	return slices.Concat(groupCarriedFiles(published).describe("This submit also published work from other branches:"),
		describeDropped(dropped))
}

func describeWithheld(files []carry.File) []string {
	lines := groupCarriedFiles(files).describe("Not published, because you have not submitted an edit of it:")
	if len(lines) == 0 {
		return nil
	}
	return append(lines, "It stays in your working copy until you submit or unlock the file.")
}

// carryWithheldFiles returns revision, the result of the submit, with the withheld files carried on top.
func (s *Session) carryWithheldFiles(
	ctx context.Context, plan submission, revision oid.ID,
) (oid.ID, []carry.File, error) {
	files, err := s.planWithheldFiles(ctx, plan, revision)
	if err != nil || len(files) == 0 {
		return revision, nil, err
	}
	commit, err := carry.NewStore(s.repo).Create(ctx, revision, files)
	return commit, files, err
}

// planWithheldFiles plans the carry of the withheld files again, because what they need depends on its parent:
// revision may have part of that work, or a move that the carried version undoes.
func (s *Session) planWithheldFiles(ctx context.Context, submitted submission, revision oid.ID) ([]carry.File, error) {
	local := submitted.local
	withheld := local.ListFiles(func(key filekey.Key) bool { return submitted.isWithheld[key] })
	var paths []string
	for _, file := range withheld {
		if file.IsRequested || local.isInUse(file.GetKey()) {
			paths = append(paths, file.Path)
		}
	}
	if !slices.ContainsFunc(withheld, func(file carry.File) bool { return !file.IsMergeable }) {
		return s.rebaseCarriedFiles(ctx, local, withheld, revision)
	}
	// The plan keeps what the records of held files need, such as the related files that the user has chosen.
	// An edited file needs those as well, although its lock may have been released.
	local.isHeld = maps.Clone(local.isHeld)
	for _, file := range withheld {
		local.isHeld[file.GetKey()] = local.isInUse(file.GetKey())
	}
	plan, err := s.planReplacingCarry(ctx, local, revision, paths, RelatedOmitted)
	if isOffline(err) { // A cut-off replica accepts a submit of mergeable files, and plans no carry.
		return s.rebaseCarriedFiles(ctx, local, withheld, revision)
	}
	if err != nil {
		return nil, err
	}
	return s.loadCarriedFiles(ctx, plan)
}

// rebaseCarriedFiles returns the recorded versions of withheld as changes to revision.
func (s *Session) rebaseCarriedFiles(
	ctx context.Context, local localCarries, withheld []carry.File, revision oid.ID,
) ([]carry.File, error) {
	isSuperseded, err := s.findSupersededCarries(ctx, local, revision, withheld)
	if err != nil {
		return nil, err
	}
	var files []carry.File
	for _, file := range withheld {
		if owner, _ := filekey.GetSidecarOwner(file.GetKey()); isSuperseded[file.GetKey()] || isSuperseded[owner] {
			continue
		}
		current, err := s.repo.LookUpFile(revision, file.Path)
		if err == nil && file.IsMergeable {
			file.File, _, err = s.repo.MergeFile(ctx, file.PreviousID, current, file.File)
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
func (s *Session) findSupersededCarries(
	ctx context.Context, local localCarries, revision oid.ID, files []carry.File,
) (map[filekey.Key]bool, error) {
	files = slices.DeleteFunc(slices.Clone(files), func(file carry.File) bool { return file.IsMergeable })
	query := positionQuery{scope: local.branch.Scope, commits: []oid.ID{local.Tip, revision}}
	query.paths = mapSlice(files, func(file carry.File) string { return file.Path })
	chains, err := s.findPositions(ctx, query)
	isSuperseded := map[filekey.Key]bool{}
	for index, chain := range chains {
		versions, err := s.repo.LookUpVersions(files[index].Path, query.commits...)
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

// finishEmptySubmit drops the carries that a submit with nothing to push has found unused.
func (s *Session) finishEmptySubmit(ctx context.Context, plan submission) error {
	if !s.hasPrivateBranch(plan.local) {
		return nil
	}
	lines := describeWithheld(plan.local.ListFiles(func(key filekey.Key) bool { return plan.isWithheld[key] }))
	if len(lines) > 0 {
		s.notifyInfo(append(lines, "Only if that work is ready for this branch as it is:  git causal submit --land")...)
	}
	return s.dropUnusedCarries(ctx, plan.local.branch.Scope, nil)
}

// readAmendedCarries returns the history of HEAD, including the carries that an amend has given a new message.
func (s *Session) readAmendedCarries(ctx context.Context) (*carry.History, error) {
	store, err := carry.NewStore(s.repo).FollowAmends(ctx)
	if err != nil {
		return nil, err
	}
	return store.ReadHistory(ctx, s.repo.Head, s.repo.SharedBase)
}

// splitAmendedCarries gives each edit that was amended into a carry of local its own commit, and returns the new carries.
func (s *Session) splitAmendedCarries(ctx context.Context, local localCarries) (localCarries, error) {
	history, err := s.readAmendedCarries(ctx)
	if err != nil || !history.HasAmendedCarry() {
		return local, err
	}
	history, err = history.OmitAccepted(ctx, s.listRewritable)
	if isOffline(err) { // A cut-off replica accepts no edit of an unmergeable file.
		return local, nil
	}
	if err != nil {
		return local, err
	}
	tip, err := history.SplitAmended(ctx)
	if err != nil || tip == local.Tip {
		return local, err
	}
	if err := s.moveBranch(ctx, tip); err != nil {
		return local, err
	}
	s.base = s.repo.SharedBase
	return s.readLocalCarries(ctx, local.branch)
}

// markAmendedCarries corrects the reports of locked files whose edit lacks the head only until splitAmendedCarries runs.
func (s *Session) markAmendedCarries(ctx context.Context, reports []FileReport) error {
	isCandidate := func(report FileReport) bool {
		return report.needsRescue && report.Problem == "" && report.MissingLink != nil && s.isOwnLock(report.Lock)
	}
	if !slices.ContainsFunc(reports, isCandidate) {
		return nil
	}
	history, err := s.readAmendedCarries(ctx)
	if err != nil {
		return err
	}
	for index := range reports {
		if report := &reports[index]; isCandidate(*report) && history.IsAmended(report.Path, report.MissingLink.Revision) {
			report.State, report.MissingLink, report.needsRescue, report.IsSafeToEdit = StateLocked, nil, false, true
			report.Problem, report.NextCommand = "Your edit was amended into its carry, so git push cannot send it.", "git causal submit"
		}
	}
	return nil
}
