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
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

const (
	// epochKey is the configuration key of the epoch in which the remote-tracking refs were last verified.
	epochKey = "causal.epoch"
	// maxListedCommits and maxListedBranches bound a notice of missing work.
	maxListedCommits, maxListedBranches = 3, 5
)

// missingWork is a kept ref whose commit a majority does not have.
type missingWork struct {
	workcopy.KeptRef
	// commits are its ancestors that a majority does not have either. There are none if
	// another branch has the commit, so that only the creation or a fast-forward of Branch is missing.
	commits []workcopy.CommitSummary
	// own and foreign are the user's and others' commits, except merges, of which the branch has no copy.
	own, foreign []workcopy.CommitSummary
	// lacksOwnMerge reports a merge of the user's of which the branch has no copy.
	lacksOwnMerge bool
	isOwn         func(workcopy.CommitSummary) bool
	// branchCommits are the branch's commits that Commit lacks, and that are no copy of one of commits.
	branchCommits []workcopy.CommitSummary
	// rebuilt are the ancestors of Commit that the server has rebuilt on Branch, so that no remote-tracking ref has them.
	rebuilt []workcopy.CommitSummary
	// absentDrafts are the older versions in the commits to send whose blobs the clone lacks.
	absentDrafts []workcopy.File
}

// classifyCommits sets w.own, w.foreign, w.lacksOwnMerge and w.branchCommits, given the branch's tip on the server, which may be zero.
func (w *missingWork) classifyCommits(ctx context.Context, workingCopy *workcopy.Copy, tip oid.ID) error {
	candidates := map[string][]oid.ID{}
	var laterCommits []workcopy.CommitSummary
	if !tip.IsZero() {
		var err error
		if laterCommits, err = workingCopy.SummarizeCommits(ctx, []oid.ID{tip}, []oid.ID{w.Commit}, -1); err != nil {
			return err
		}
		for _, commit := range slices.Backward(laterCommits) {
			candidates[commit.CopyKey] = append(candidates[commit.CopyKey], commit.ID)
		}
	}
	w.own, w.foreign, w.lacksOwnMerge = nil, nil, false
	for _, commit := range slices.Backward(w.commits) {
		switch index, err := w.findCopy(ctx, workingCopy, commit.ID, tip, candidates[commit.CopyKey]); {
		case err != nil:
			return err
		case index >= 0:
			candidates[commit.CopyKey] = slices.Delete(candidates[commit.CopyKey], index, index+1)
		case len(commit.Parents) > 1:
			w.lacksOwnMerge = w.lacksOwnMerge || w.isOwn(commit)
		case w.isOwn(commit):
			w.own = append(w.own, commit)
		default:
			w.foreign = append(w.foreign, commit)
		}
	}
	w.branchCommits = slices.DeleteFunc(laterCommits, func(commit workcopy.CommitSummary) bool {
		return !slices.Contains(candidates[commit.CopyKey], commit.ID)
	})
	return nil
}

// findCopy returns the index of the first of candidates, ancestors of tip, that makes the changes of original, or -1.
// An amended commit has the same author, time and subject too. A copy may omit an older version of a file
// whose last version is on the branch.
func (w *missingWork) findCopy(ctx context.Context, workingCopy *workcopy.Copy, original, tip oid.ID, candidates []oid.ID) (int, error) {
	hasLastVersion := func(path string) bool {
		versions, err := workingCopy.LookUpVersions(path, w.Commit, tip)
		return err == nil && versions[0] == versions[1]
	}
	for index, candidate := range candidates {
		if isCopy, err := workingCopy.IsCopyOf(ctx, candidate, original, hasLastVersion); err != nil || isCopy {
			return index, err
		}
	}
	return -1, nil
}

// keepProvisionalPush protects revision, whose push to refName was accepted as provisional.
func keepProvisionalPush(ctx context.Context, git gitcli.Runner, revision, refName string) error {
	branch, isSubmit := strings.CutPrefix(refName, api.SubmitRefPrefix)
	if !isSubmit {
		branch = strings.TrimPrefix(refName, api.BranchRefPrefix)
	}
	// The push has been accepted, so an interrupt must not skip its record.
	return workcopy.KeepProvisionalPush(context.WithoutCancel(ctx), git, revision, branch)
}

// keepIfProvisional protects the commit of an accepted push that only one replica has stored.
func (s *Session) keepIfProvisional(
	ctx context.Context,
	request workcopy.PushRequest,
	result workcopy.PushResult,
) error {
	if !(remote.PushReport{Messages: result.Messages}).IsProvisional() {
		return nil
	}
	return keepProvisionalPush(ctx, s.localGit, request.Commit.String(), request.Ref)
}

// ReportMissingWork tells the user of commits that the server reported as saved and a
// majority does not have. Call it after a command. It sends a request only if the command
// reached a majority, and the clone has a kept ref or the cluster was restored.
func (s *Session) ReportMissingWork(ctx context.Context) {
	if s.hasCheckedMissingWork {
		return
	}
	missing, _, err := s.findMissingWork(ctx)
	if err != nil && !isOffline(err) && ctx.Err() == nil {
		s.notifyInfo("Cannot verify that the server still has your earlier pushes: " + err.Error())
	}
	s.notifyMissingWork(missing)
}

// notifyMissingWork reports missing, or else the lost entries of the push record.
func (s *Session) notifyMissingWork(missing []missingWork) {
	if len(missing) > 0 {
		s.reporter.Notify(Notice{Kind: NoticeMissing, Message: describeMissingWork(missing)})
		return
	}
	if epoch := s.remote.GetEpoch(); epoch == "" || epoch == api.FirstEpoch {
		return
	}
	if record, _ := s.store.ReadPushRecord(); record.CountLost() > 0 { // Resend reports a corrupt record.
		s.reporter.Notify(Notice{Kind: NoticeMissing, Message: fmt.Sprintf("The server was restored to an earlier state. "+
			"Your tags, forced pushes, deletions and retracts that it lost: %d\nRepeat them:  git causal resend", record.CountLost())})
	}
}

// refuseLostScope refuses to create a branch that a restore has lost in another scope than it had.
func (s *Session) refuseLostScope(ctx context.Context, branch api.Branch) error {
	if s.hasCheckedMissingWork || s.remote.GetEpoch() == api.FirstEpoch {
		return nil
	}
	record, _ := s.store.ReadPushRecord() // Resend reports a corrupt record.
	if scope := record.FindLastUpdate(api.BranchRefPrefix + branch.Name).Scope; scope == "" || scope == branch.Scope {
		return nil
	}
	return s.RefuseMissingWork(ctx)
}

// RecoverFromRestore reports whether a command that failed with err should be repeated: the server refused
// a base revision that a restore has dropped, and the remote-tracking refs have now been corrected.
func (s *Session) RecoverFromRestore(ctx context.Context, err error) bool {
	if api.GetCode(err) != api.CodeInvalid {
		return false
	}
	_, isRewound, _ := s.findMissingWork(ctx) // ReportMissingWork reports a failure.
	return isRewound
}

// RefuseMissingWork returns a refusal if a majority lacks commits that the user pushed to the current branch.
func (s *Session) RefuseMissingWork(ctx context.Context) error {
	missing, _, _ := s.findMissingWork(ctx) // ReportMissingWork reports a failure.
	isOwnOnBranch := func(work missingWork) bool {
		return work.Branch == s.workingCopy.Branch && (len(work.own) > 0 || len(work.commits) == 0)
	}
	if !slices.ContainsFunc(missing, isOwnOnBranch) {
		return nil
	}
	s.hasCheckedMissingWork = true
	return refuse(CodeLocalEdits, describeMissingWork(missing))
}

func isEpochNew(config gitcli.Config, epoch string) bool {
	return epoch != cmp.Or(config.Get(epochKey), api.FirstEpoch)
}

// reportLocksLostInRestore tells of the locks that the clone knew of and a restored cluster does not have.
func (s *Session) reportLocksLostInRestore(lost map[string]api.Lock) {
	if epoch := s.remote.GetEpoch(); len(lost) == 0 || epoch == "" || !isEpochNew(s.workingCopy.Config, epoch) {
		return
	}
	var paths []string
	for _, lock := range lost {
		paths = append(paths, s.workingCopy.GetRelativePath(lock.Path))
	}
	slices.Sort(paths)
	lines := []string{
		fmt.Sprintf("The server was restored to an earlier state. Locks of yours that it does not have: %d", len(paths)),
	}
	if len(paths) <= maxListedLocks {
		lines = append(lines, "Take them again:  git causal lock "+explain.QuotePaths(paths...))
	} else {
		lines = append(lines, "See which of your changes need a lock again:  git causal status")
	}
	s.reporter.Notify(Notice{Kind: NoticeMissing, Message: strings.Join(lines, "\n")})
}

// findMissingWork compares the kept refs, and after a restore the remote-tracking refs, with
// the server. isRewound reports that the remote-tracking refs or their reflogs had missing commits.
func (s *Session) findMissingWork(ctx context.Context) (missing []missingWork, isRewound bool, err error) {
	epoch := s.remote.GetEpoch()
	isRestored := isEpochNew(s.workingCopy.Config, epoch)
	if epoch == "" || (!isRestored && !s.workingCopy.MayHaveKeptRefs()) {
		return nil, false, nil
	}
	kept, err := workcopy.ListKeptRefs(ctx, s.workingCopy.Git)
	if err != nil || (len(kept) == 0 && !isRestored) {
		return nil, false, err
	}
	record, err := s.store.ReadPushRecord()
	if err != nil {
		return nil, false, err
	}
	if isRestored {
		// The stored epoch changes below, after which a lost lock would look like a released one.
		if _, err := s.reconcile(ctx); err != nil {
			return nil, false, err
		}
		if err := s.markLostRetracts(ctx, record.Retracts); err != nil {
			return nil, false, err
		}
	}
	check := &refCheck{workingCopy: s.workingCopy, server: s.server, store: s.store, record: record}
	if missing, err = check.run(ctx, kept, isRestored); err != nil {
		return nil, false, err
	}
	if isRestored {
		err = s.workingCopy.Git.WriteConfig(ctx, epochKey, epoch)
	}
	// Only a branch that has a kept ref is asked about by name, which reveals the commits that the server has rebuilt on it.
	if err == nil && slices.ContainsFunc(missing, func(work missingWork) bool { return !check.isUsed(work.Branch) }) {
		missing, err = s.recheckKeptRefs(ctx, check.record)
	}
	if err == nil && check.isRewound {
		s.base, err = s.workingCopy.FindBaseRevision(ctx)
	}
	return missing, check.isRewound, err
}

func (s *Session) recheckKeptRefs(ctx context.Context, record lockview.PushRecord) ([]missingWork, error) {
	kept, err := workcopy.ListKeptRefs(ctx, s.workingCopy.Git)
	if err != nil {
		return nil, err
	}
	check := &refCheck{workingCopy: s.workingCopy, server: s.server, store: s.store, record: record}
	return check.run(ctx, kept, false)
}

// archiveKeptRef ends the reports of kept, and leaves its commits in the clone.
func archiveKeptRef(ctx context.Context, git gitcli.Runner, kept workcopy.KeptRef) (archivedName string, err error) {
	oldName := kept.GetName()
	kept.Kind = workcopy.KeptArchived
	return kept.GetName(), workcopy.WriteRefs(ctx, git, map[string]oid.ID{oldName: oid.Zero, kept.GetName(): kept.Commit})
}

// archiveRescuedWork archives the missing work that a rescue has rewritten by moving the current branch from oldTip
// to newTip. The rescue branch has all of it, and the next submit sends the part that newTip has.
func (s *Session) archiveRescuedWork(ctx context.Context, oldTip, newTip oid.ID) error {
	missing, _, err := s.findMissingWork(ctx)
	for _, work := range missing {
		if work.Branch != s.workingCopy.Branch && work.Branch != s.workingCopy.GetUpstream(s.workingCopy.Branch) {
			continue
		}
		wasContained, oldError := work.isContainedIn(ctx, s.workingCopy, oldTip)
		isContained, newError := work.isContainedIn(ctx, s.workingCopy, newTip)
		if err = cmp.Or(oldError, newError); err == nil && wasContained && !isContained {
			_, err = archiveKeptRef(ctx, s.workingCopy.Git, work.KeptRef)
		}
		if err != nil {
			break
		}
	}
	return err
}

// isContainedIn reports whether tip has each of the user's commits in w, or a copy. It classifies the commits again.
func (w *missingWork) isContainedIn(ctx context.Context, workingCopy *workcopy.Copy, tip oid.ID) (bool, error) {
	if isAncestor, err := workingCopy.IsAncestor(ctx, w.Commit, tip); err != nil || isAncestor {
		return isAncestor, err
	}
	err := w.classifyCommits(ctx, workingCopy, tip)
	return len(w.own) == 0 && !w.lacksOwnMerge, err
}

func describeMissingWork(missing []missingWork) string {
	var lines []string
	if slices.ContainsFunc(missing, func(work missingWork) bool { return work.Kind == workcopy.KeptLost }) {
		lines = append(lines, "The server was restored to an earlier state, and lost the commits that were pushed after it.")
	}
	if slices.ContainsFunc(missing, func(work missingWork) bool { return work.Kind == workcopy.KeptProvisional }) {
		lines = append(lines, "A provisional push has not reached the other offices.",
			"It arrives by itself only if its replica reconnects with its disk.")
	}
	for _, work := range missing[:min(len(missing), maxListedBranches)] {
		lines = append(lines, work.describe()...)
	}
	if len(missing) > maxListedBranches {
		lines = append(lines, fmt.Sprintf("Other branches with missing commits: %d", len(missing)-maxListedBranches))
	}
	return strings.Join(
		append(lines, "This clone keeps them. Send yours again and update your branches:  git causal resend"),
		"\n",
	)
}

func (w *missingWork) describe() []string {
	branch := explain.FormatName(w.Branch)
	var lines []string
	if len(w.own) > 0 {
		lines = append(lines, fmt.Sprintf("Your commits that are missing from %s: %d", branch, len(w.own)))
	}
	for _, commit := range w.own[:min(len(w.own), maxListedCommits)] {
		lines = append(lines, fmt.Sprintf("  %.12s %s", commit.ID, explain.FormatName(commit.Subject)))
	}
	if len(w.foreign) > 0 {
		lines = append(
			lines,
			fmt.Sprintf("Commits of %s that are missing from %s: %d", formatAuthors(w.foreign), branch, len(w.foreign)),
		)
	}
	if len(lines) == 0 && (len(w.commits) == 0 || w.lacksOwnMerge) {
		lines = append(lines, fmt.Sprintf("The push of %.12s to %s is missing.", w.Commit, branch))
	}
	if len(lines) == 0 {
		lines = append(lines, "Your copy of "+branch+" has commits that the server has replaced.")
	}
	return lines
}

func formatAuthors(commits []workcopy.CommitSummary) string {
	isAuthor := map[string]bool{}
	for _, commit := range commits {
		isAuthor[explain.FormatName(commit.AuthorName)] = true
	}
	names := slices.Sorted(maps.Keys(isAuthor))
	if len(names) > maxListedCommits {
		return strings.Join(names[:maxListedCommits], ", ") + " and others"
	}
	return strings.Join(names, ", ")
}
