package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/remote"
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
	history.KeptRef
	// commits are its ancestors that a majority does not have either. There are none if
	// another branch has the commit, so that only the creation or a fast-forward of Branch is missing.
	commits []history.CommitSummary
	// isOwn has those of commits that the user has committed, or that a push of this clone brought to Branch.
	isOwn map[oid.ID]bool
	// lostTip is the tip of the newest lost push of this clone that Commit contains, or zero.
	lostTip oid.ID
}

// ListCommits returns the user's or the others' missing commits, except merges.
func (w *missingWork) listCommits(isOwn bool) []history.CommitSummary {
	return slices.DeleteFunc(selectNonMerges(w.commits), func(commit history.CommitSummary) bool { return w.isOwn[commit.ID] != isOwn })
}

func selectNonMerges(commits []history.CommitSummary) []history.CommitSummary {
	return slices.DeleteFunc(slices.Clone(commits), func(commit history.CommitSummary) bool { return len(commit.Parents) > 1 })
}

// keepProvisionalPush protects revision, whose push to refName was accepted as provisional.
func keepProvisionalPush(ctx context.Context, git gitcli.Runner, revision, refName string) error {
	branch, isSubmit := strings.CutPrefix(refName, api.SubmitRefPrefix)
	if !isSubmit {
		branch = strings.TrimPrefix(refName, api.BranchRefPrefix)
	}
	// The push has been accepted, so an interrupt must not skip its record.
	return history.KeepProvisionalPush(context.WithoutCancel(ctx), git, revision, branch)
}

// keepIfProvisional protects the commit of an accepted push that only one replica has stored.
func (s *Session) keepIfProvisional(
	ctx context.Context,
	request gittransfer.PushRequest,
	result gittransfer.PushResult,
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
	if record, _ := s.store.ReadPushRecord(); record.CountLostManualSteps() > 0 { // Resend reports a corrupt record.
		s.reporter.Notify(Notice{Kind: NoticeMissing, Message: fmt.Sprintf("The server was restored to an earlier state. "+
			"Your tags, forced pushes, deletions and retracts that it lost: %d\nList their commands:  git causal resend", record.CountLostManualSteps())})
	}
}

// refuseLostScope refuses to create a branch that a restore has lost in another scope than it had.
func (s *Session) refuseLostScope(ctx context.Context, branch api.Branch) error {
	if s.hasCheckedMissingWork || s.remote.GetEpoch() == api.FirstEpoch {
		return nil
	}
	record, _ := s.store.ReadPushRecord() // Resend reports a corrupt record.
	last := record.FindLastUpdate(api.BranchRefPrefix + branch.Name)
	if last.Scope == "" || last.Scope == branch.Scope {
		return nil
	}
	if err := s.RefuseMissingWork(ctx); err != nil || !last.IsSettled || last.NewTip.IsZero() {
		return err
	}
	return refuse(api.CodeAmbiguousScope,
		"Branch "+explain.FormatName(branch.Name)+" was in scope "+explain.FormatName(last.Scope)+" before the server lost it. Nothing was pushed.",
		"Create it there again:  "+shellescape.QuoteCommand([]string{"git", "push", "-u", "-o", "scope=" + last.Scope, s.repo.Remote, branch.Name}))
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
		return work.Branch == s.repo.Branch && (len(work.listCommits(true)) > 0 || len(work.commits) == 0)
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
	if epoch := s.remote.GetEpoch(); len(lost) == 0 || epoch == "" || !isEpochNew(s.repo.Config, epoch) {
		return
	}
	var paths []string
	for _, lock := range lost {
		paths = append(paths, s.repo.GetRelativePath(lock.Path))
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
	isRestored := isEpochNew(s.repo.Config, epoch)
	if epoch == "" || (!isRestored && !history.MayHaveKeptRefs(s.repo)) {
		return nil, false, nil
	}
	kept, err := history.ListKeptRefs(ctx, s.repo.Git)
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
	check := &refCheck{repo: s.repo, server: s.server, store: s.store, record: record, kept: kept, isRestored: isRestored}
	if missing, err = check.run(ctx); errors.Is(err, errStale) && !isRestored {
		missing, err = check.runPerBranch(ctx)
	}
	if err != nil {
		return nil, false, err
	}
	if isRestored {
		err = s.repo.Git.WriteConfig(ctx, epochKey, epoch)
	}
	if err == nil && check.isRewound {
		s.base, err = history.FindBaseRevision(ctx, s.repo)
	}
	return missing, check.isRewound, err
}

// runPerBranch is run for the branches of c.kept that are not stale. While a replay keeps failing, the replica's
// reply is stale only if it concerns a branch whose provisional tip is still served. A fetch rewinds the others.
func (c *refCheck) runPerBranch(ctx context.Context) (missing []missingWork, _ error) {
	keptByBranch := map[string][]history.KeptRef{}
	for _, ref := range c.kept {
		keptByBranch[ref.Branch] = append(keptByBranch[ref.Branch], ref)
	}
	if len(keptByBranch) < 2 {
		return nil, errStale
	}
	for _, branch := range slices.Sorted(maps.Keys(keptByBranch)) {
		c.kept = keptByBranch[branch]
		branchMissing, err := c.run(ctx)
		if err != nil && !errors.Is(err, errStale) {
			return nil, err
		}
		missing = append(missing, branchMissing...)
	}
	return missing, nil
}

// archiveWork ends the reports of work and of its lost pushes, and leaves its commits in the clone.
func (s *Session) archiveWork(ctx context.Context, work missingWork) (archivedName string, _ error) {
	graph := newCommitGraph(ctx, s.repo)
	err := s.store.UpdatePushRecord(func(record *localstate.PushRecord) {
		record.SettleUpdates(func(update localstate.RefUpdate) bool {
			pushed := cmp.Or(update.Submitted, update.NewTip)
			return update.IsFastForward() && update.GetBranch() == work.Branch && graph.FindMergeBase(pushed, work.Commit) == pushed
		})
	})
	if err = cmp.Or(err, graph.err); err != nil {
		return "", err
	}
	oldName := work.GetName()
	work.Kind = history.KeptArchived
	return work.GetName(), gitrepo.WriteRefs(ctx, s.repo.Git, map[string]oid.ID{oldName: oid.Zero, work.GetName(): work.Commit})
}

// archiveRescuedWork archives the missing work that a rescue has rewritten by moving the current branch from oldTip
// to newTip. The rescue branch has all of it, and the next submit sends the part that newTip has.
func (s *Session) archiveRescuedWork(ctx context.Context, oldTip, newTip oid.ID) error {
	missing, _, err := s.findMissingWork(ctx)
	for _, work := range missing {
		if work.Branch != s.repo.Branch && work.Branch != s.repo.GetUpstream(s.repo.Branch) {
			continue
		}
		wasContained, oldError := s.repo.IsAncestor(ctx, work.Commit, oldTip)
		isContained, newError := s.repo.IsAncestor(ctx, work.Commit, newTip)
		if err = cmp.Or(oldError, newError); err == nil && wasContained && !isContained {
			_, err = s.archiveWork(ctx, work)
		}
		if err != nil {
			break
		}
	}
	return err
}

func describeMissingWork(missing []missingWork) string {
	var lines []string
	if slices.ContainsFunc(missing, func(work missingWork) bool { return work.Kind == history.KeptLost }) {
		lines = append(lines, "The server was restored to an earlier state, and lost the commits that were pushed after it.")
	}
	if slices.ContainsFunc(missing, func(work missingWork) bool { return work.Kind == history.KeptProvisional }) {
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
	branch, own, foreign := explain.FormatName(w.Branch), w.listCommits(true), w.listCommits(false)
	var lines []string
	if len(own) > 0 {
		lines = append(lines, fmt.Sprintf("Your commits that are missing from %s: %d", branch, len(own)))
	}
	for _, commit := range own[:min(len(own), maxListedCommits)] {
		lines = append(lines, fmt.Sprintf("  %.12s %s", commit.ID, explain.FormatName(commit.Subject)))
	}
	if len(foreign) > 0 {
		lines = append(lines, fmt.Sprintf("Commits of %s that are missing from %s: %d", formatAuthors(foreign), branch, len(foreign)))
	}
	if len(lines) == 0 {
		lines = append(lines, fmt.Sprintf("The push of %.12s to %s is missing.", w.Commit, branch))
	}
	return lines
}

func formatAuthors(commits []history.CommitSummary) string {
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
