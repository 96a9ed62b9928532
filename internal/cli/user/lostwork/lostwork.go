// Package lostwork finds the pushes and commits of this clone that the server has lost in a restore or a
// replay.
package lostwork

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// Detector compares the clone's records with the server.
type Detector struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	reconciler *lockledger.Reconciler
}

// NewDetector does no I/O.
func NewDetector(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *Detector {
	return &Detector{
		repo: repo, server: server, store: store, reporter: reporter,
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
	}
}

// MissingWork is a kept ref whose commit a majority does not have.
type MissingWork struct {
	history.KeptRef
	// Commits are its ancestors that a majority does not have either. There are none if
	// another branch has the commit, so that only the creation or a fast-forward of Branch is missing.
	Commits []history.CommitSummary
	// IsOwn has those of commits that the user has committed, or that a push of this clone brought to Branch.
	IsOwn map[oid.ID]bool
	// LostTip is the tip of the newest lost push of this clone that Commit contains, or zero.
	LostTip oid.ID
}

// ListCommits returns the user's or the others' missing commits, except merges.
func (w *MissingWork) ListCommits(isOwn bool) []history.CommitSummary {
	return slices.DeleteFunc(SelectNonMerges(w.Commits), func(commit history.CommitSummary) bool { return w.IsOwn[commit.ID] != isOwn })
}

// SelectNonMerges returns those of commits that have at most one parent.
func SelectNonMerges(commits []history.CommitSummary) []history.CommitSummary {
	return slices.DeleteFunc(slices.Clone(commits), func(commit history.CommitSummary) bool { return len(commit.Parents) > 1 })
}

// KeepProvisionalPush protects revision, whose push to refName was accepted as provisional.
func KeepProvisionalPush(ctx context.Context, git gitcli.Runner, revision, refName string) error {
	branch, isSubmit := strings.CutPrefix(refName, api.SubmitRefPrefix)
	if !isSubmit {
		branch = strings.TrimPrefix(refName, api.BranchRefPrefix)
	}
	// The push has been accepted, so an interrupt must not skip its record.
	return history.KeepProvisionalPush(context.WithoutCancel(ctx), git, revision, branch)
}

// KeepIfProvisional protects the commit of an accepted push that only one replica has stored.
func KeepIfProvisional(ctx context.Context, server *connection.Connection, request gittransfer.PushRequest, result gittransfer.PushResult) error {
	if !(remote.PushReport{Messages: result.Messages}).IsProvisional() {
		return nil
	}
	return KeepProvisionalPush(ctx, server.LocalGit, request.Commit.String(), request.Ref)
}

// ReportMissingWork tells the user of commits that the server reported as saved and a
// majority does not have. Call it after a command. It sends a request only if the command
// reached a majority, and the clone has a kept ref or the cluster was restored.
func (d *Detector) ReportMissingWork(ctx context.Context) {
	if d.server.HasCheckedMissingWork {
		return
	}
	missing, _, err := d.FindMissingWork(ctx)
	if err != nil && !connection.IsOffline(err) && ctx.Err() == nil {
		notice.NotifyInfo(d.reporter, "Cannot verify that the server still has your earlier pushes: "+err.Error())
	}
	d.NotifyMissingWork(missing)
}

// NotifyMissingWork reports missing, or else the lost entries of the push record.
func (d *Detector) NotifyMissingWork(missing []MissingWork) {
	if len(missing) > 0 {
		d.reporter.Notify(notice.New(notice.KindMissing, "", DescribeMissingWork(missing)))
		return
	}
	if epoch := d.server.Remote.GetEpoch(); epoch == "" || epoch == api.FirstEpoch {
		return
	}
	if record, _ := d.store.ReadPushRecord(); record.CountLostManualSteps() > 0 { // Resend reports a corrupt record.
		d.reporter.Notify(notice.New(notice.KindMissing, "",
			fmt.Sprintf("The server was restored to an earlier state. Your tags, forced pushes, deletions and retracts that it lost: %d", record.CountLostManualSteps()),
			advice.NewRemedy("List their commands", advice.Run("git causal resend"))))
	}
}

// RefuseLostScope refuses to create a branch that a restore has lost in another scope than it had.
func (d *Detector) RefuseLostScope(ctx context.Context, branch api.Branch) error {
	if d.server.HasCheckedMissingWork || d.server.Remote.GetEpoch() == api.FirstEpoch {
		return nil
	}
	record, _ := d.store.ReadPushRecord() // Resend reports a corrupt record.
	last := record.FindLastUpdate(api.BranchRefPrefix + branch.Name)
	if last.Scope == "" || last.Scope == branch.Scope {
		return nil
	}
	if err := d.RefuseMissingWork(ctx); err != nil || !last.IsSettled || last.NewTip.IsZero() {
		return err
	}
	return advice.Refuse(api.CodeAmbiguousScope,
		"Branch "+explain.FormatName(branch.Name)+" was in scope "+explain.FormatName(last.Scope)+" before the server lost it. Nothing was pushed.",
		advice.NewRemedy("Create it there again", advice.Run("git push -u -o", "scope="+last.Scope, d.repo.Remote, branch.Name)))
}

// RecoverFromRestore reports whether a command that failed with err should be repeated: the server refused
// a base revision that a restore has dropped, and the remote-tracking refs have now been corrected.
func (d *Detector) RecoverFromRestore(ctx context.Context, err error) bool {
	if api.GetCode(err) != api.CodeInvalid {
		return false
	}
	_, isRewound, _ := d.FindMissingWork(ctx) // ReportMissingWork reports a failure.
	return isRewound
}

// RefuseMissingWork returns a refusal if a majority lacks commits that the user pushed to the current branch.
func (d *Detector) RefuseMissingWork(ctx context.Context) error {
	missing, _, _ := d.FindMissingWork(ctx) // ReportMissingWork reports a failure.
	isOwnOnBranch := func(work MissingWork) bool {
		return work.Branch == d.repo.Branch && (len(work.ListCommits(true)) > 0 || len(work.Commits) == 0)
	}
	if !slices.ContainsFunc(missing, isOwnOnBranch) {
		return nil
	}
	d.server.HasCheckedMissingWork = true
	return advice.Refuse(refusal.CodeLocalEdits, DescribeMissingWork(missing))
}

// FindMissingWork compares the kept refs, and after a restore the remote-tracking refs, with
// the server. isRewound reports that the remote-tracking refs or their reflogs had missing commits.
func (d *Detector) FindMissingWork(ctx context.Context) (missing []MissingWork, isRewound bool, err error) {
	epoch := d.server.Remote.GetEpoch()
	isRestored := lockledger.IsEpochNew(d.repo.Config, epoch)
	if epoch == "" || (!isRestored && !history.MayHaveKeptRefs(d.repo)) {
		return nil, false, nil
	}
	kept, err := history.ListKeptRefs(ctx, d.repo.Git)
	if err != nil || (len(kept) == 0 && !isRestored) {
		return nil, false, err
	}
	record, err := d.store.ReadPushRecord()
	if err != nil {
		return nil, false, err
	}
	if isRestored {
		// The stored epoch changes below, after which a lost lock would look like a released one.
		if _, err := d.reconciler.Reconcile(ctx); err != nil {
			return nil, false, err
		}
		if err := d.markLostRetracts(ctx, record.Retracts); err != nil {
			return nil, false, err
		}
	}
	check := &refCheck{repo: d.repo, server: d.server.Client, store: d.store, record: record, kept: kept, isRestored: isRestored}
	if missing, err = check.run(ctx); errors.Is(err, connection.ErrStale) && !isRestored {
		missing, err = check.runPerBranch(ctx)
	}
	if err != nil {
		return nil, false, err
	}
	if isRestored {
		err = d.repo.Git.WriteConfig(ctx, lockledger.EpochKey, epoch)
	}
	if err == nil && check.isRewound {
		d.repo.BaseRevision, err = history.FindBaseRevision(ctx, d.repo)
	}
	return missing, check.isRewound, err
}

// runPerBranch is run for the branches of c.kept that are not stale. While a replay keeps failing, the replica's
// reply is stale only if it concerns a branch whose provisional tip is still served. A fetch rewinds the others.
func (c *refCheck) runPerBranch(ctx context.Context) (missing []MissingWork, _ error) {
	keptByBranch := map[string][]history.KeptRef{}
	for _, ref := range c.kept {
		keptByBranch[ref.Branch] = append(keptByBranch[ref.Branch], ref)
	}
	if len(keptByBranch) < 2 {
		return nil, connection.ErrStale
	}
	for _, branch := range slices.Sorted(maps.Keys(keptByBranch)) {
		c.kept = keptByBranch[branch]
		branchMissing, err := c.run(ctx)
		if err != nil && !errors.Is(err, connection.ErrStale) {
			return nil, err
		}
		missing = append(missing, branchMissing...)
	}
	return missing, nil
}

// ArchiveWork ends the reports of work and of its lost pushes, and leaves its commits in the clone.
func ArchiveWork(ctx context.Context, repo *gitrepo.Repository, store *localstate.Store, work MissingWork) (archivedName string, _ error) {
	graph := NewCommitGraph(repo)
	err := store.UpdatePushRecord(func(record *localstate.PushRecord) {
		record.SettleUpdates(func(update localstate.RefUpdate) bool {
			pushed := cmp.Or(update.Submitted, update.NewTip)
			return update.IsFastForward() && update.GetBranch() == work.Branch && graph.FindMergeBase(pushed, work.Commit) == pushed
		})
	})
	if err = cmp.Or(err, graph.Err); err != nil {
		return "", err
	}
	oldName := work.GetName()
	work.Kind = history.KeptArchived
	return work.GetName(), gitrepo.WriteRefs(ctx, repo.Git, map[string]oid.ID{oldName: oid.Zero, work.GetName(): work.Commit})
}

// ArchiveRescuedWork archives the missing work that a rescue has rewritten by moving the current branch from oldTip
// to newTip. The rescue branch has all of it, and the next submit sends the part that newTip has.
func (d *Detector) ArchiveRescuedWork(ctx context.Context, oldTip, newTip oid.ID) error {
	missing, _, err := d.FindMissingWork(ctx)
	for _, work := range missing {
		if work.Branch != d.repo.Branch && work.Branch != d.repo.GetUpstream(d.repo.Branch) {
			continue
		}
		wasContained, oldError := d.repo.Ancestry.IsAncestor(work.Commit, oldTip)
		isContained, newError := d.repo.Ancestry.IsAncestor(work.Commit, newTip)
		if err = cmp.Or(oldError, newError); err == nil && wasContained && !isContained {
			_, err = ArchiveWork(ctx, d.repo, d.store, work)
		}
		if err != nil {
			break
		}
	}
	return err
}

// DescribeMissingWork says why the server lacks missing, and how to send it again.
func DescribeMissingWork(missing []MissingWork) advice.Message {
	var lines advice.Message
	if slices.ContainsFunc(missing, func(work MissingWork) bool { return work.Kind == history.KeptLost }) {
		lines = append(lines, "The server was restored to an earlier state, and lost the commits that were pushed after it.")
	}
	if slices.ContainsFunc(missing, func(work MissingWork) bool { return work.Kind == history.KeptProvisional }) {
		lines = append(lines, "A provisional push has not reached the other offices.",
			"It arrives by itself only if its replica reconnects with its disk.")
	}
	for _, work := range missing[:min(len(missing), lockledger.MaxListedBranches)] {
		lines = append(lines, work.describe())
	}
	if len(missing) > lockledger.MaxListedBranches {
		lines = append(lines, fmt.Sprintf("Other branches with missing commits: %d", len(missing)-lockledger.MaxListedBranches))
	}
	return append(lines, advice.NewRemedy("This clone keeps them. Send yours again and update your branches", advice.Run("git causal resend")))
}

func (w *MissingWork) describe() []string {
	branch, own, foreign := explain.FormatName(w.Branch), w.ListCommits(true), w.ListCommits(false)
	var lines []string
	if len(own) > 0 {
		lines = append(lines, fmt.Sprintf("Your commits that are missing from %s: %d", branch, len(own)))
	}
	for _, commit := range own[:min(len(own), lockledger.MaxListedCommits)] {
		lines = append(lines, fmt.Sprintf("  %.12s %s", commit.ID, explain.FormatName(commit.Subject)))
	}
	if len(foreign) > 0 {
		lines = append(lines, fmt.Sprintf("Commits of %s that are missing from %s: %d", FormatAuthors(foreign), branch, len(foreign)))
	}
	if len(lines) == 0 {
		lines = append(lines, fmt.Sprintf("The push of %.12s to %s is missing.", w.Commit, branch))
	}
	return lines
}

// FormatAuthors lists the distinct authors of commits, up to a limit.
func FormatAuthors(commits []history.CommitSummary) string {
	isAuthor := map[string]bool{}
	for _, commit := range commits {
		isAuthor[explain.FormatName(commit.AuthorName)] = true
	}
	names := slices.Sorted(maps.Keys(isAuthor))
	if len(names) > lockledger.MaxListedCommits {
		return strings.Join(names[:lockledger.MaxListedCommits], ", ") + " and others"
	}
	return strings.Join(names, ", ")
}
