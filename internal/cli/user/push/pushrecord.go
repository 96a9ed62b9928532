package push

import (
	"cmp"
	"context"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/git/oid"
)

// recordUpdates adds updates, the accepted refs of report, to the push record in store.
// The push has landed, so a failure is only reported.
func recordUpdates(store *localstate.Store, reporter notice.Reporter, report remote.PushReport, updates ...localstate.RefUpdate) {
	ledger, ledgerError := store.ReadLedger()
	acknowledgement, submitOldTip := api.ParseAcknowledgement(report.Messages)
	err := store.UpdatePushRecord(func(record *localstate.PushRecord) {
		for _, update := range updates {
			if branch, isSubmit := strings.CutPrefix(update.Ref, api.SubmitRefPrefix); isSubmit {
				update = resolveSubmit(branch, update.NewTip, submitOldTip, report)
			}
			if branch, isBranch := strings.CutPrefix(update.Ref, api.BranchRefPrefix); isBranch {
				scope, createsScope := report.GetScope(branch)
				update.Scope, update.CreatesScope = cmp.Or(report.FindNewBranchScope(branch), scope, ledger.Scopes[branch]), createsScope
			}
			update.Acknowledgement, update.Options, update.Time = acknowledgement, report.ListChoices(), time.Now()
			record.AddUpdate(update)
		}
	})
	ReportRecordFailure(reporter, cmp.Or(err, ledgerError))
}

// resolveSubmit returns the update of branch that the accepted submit of commit has made. oldTip is empty if the submit was a repetition.
func resolveSubmit(branch string, commit oid.ID, oldTip string, report remote.PushReport) localstate.RefUpdate {
	update := localstate.RefUpdate{Ref: api.BranchRefPrefix + branch, NewTip: cmp.Or(report.FindSubmittedRevision(), commit)}
	if update.NewTip != commit {
		update.Submitted = commit
	}
	if parsed, err := oid.Parse(oldTip); err == nil {
		update.OldTip, update.HasOldTip = parsed, true
	}
	return update
}

// ReportRecordFailure sends a notice if err, a failure to record an accepted push, is not nil.
func ReportRecordFailure(reporter notice.Reporter, err error) {
	if err != nil {
		reporter.Notify(notice.Notice{Kind: notice.KindInfo, Message: "The server accepted this, but the clone could not record it " +
			"for git causal resend: " + err.Error()})
	}
}

// recordAcceptedPush records request, which the server has accepted.
func (p *Pusher) recordAcceptedPush(request gittransfer.PushRequest, result gittransfer.PushResult) {
	report := remote.PushReport{Options: request.Options, Messages: result.Messages}
	privatePrefix := api.SubmitRefPrefix + api.FormatPrivateBranchPrefix(p.server.Credentials.GetAccountName(), p.server.Remote.WorkingCopy.ID)
	if !report.IsProvisional() && !strings.HasPrefix(request.Ref, privatePrefix) {
		accepted := remote.AcceptedRef{Source: request.Commit.String(), Ref: request.Ref, OldTip: request.ReplacedTip}
		if branch, isSubmit := strings.CutPrefix(request.Ref, api.SubmitRefPrefix); isSubmit && !result.OldTip.IsZero() {
			accepted.Ref, accepted.OldTip = api.BranchRefPrefix+branch, result.OldTip
		}
		update, err := resolveAcceptedRef(p.repo, accepted)
		if ReportRecordFailure(p.reporter, err); err == nil {
			recordUpdates(p.store, p.reporter, report, update)
		}
	}
}

// RecordStockPush records the refs that a majority has accepted in a push to the remote named remoteName.
func RecordStockPush(ctx context.Context, remoteName string, report remote.PushReport, reporter notice.Reporter) {
	if len(report.Accepted) == 0 {
		return
	}
	ctx = context.WithoutCancel(ctx) // The push has been accepted, so an interrupt must not skip its record.
	repo, err := gitrepo.Open(ctx, "")
	if err != nil {
		return // A bare repository cannot resend.
	}
	if repo.Remote != remoteName {
		return
	}
	recordStockSubmits(ctx, repo, report)
	if report.IsProvisional() {
		return
	}
	var updates []localstate.RefUpdate
	for _, accepted := range report.Accepted {
		update, err := resolveAcceptedRef(repo, accepted)
		if ReportRecordFailure(reporter, err); err == nil && !cmp.Or(update.NewTip, update.RemovedTip).IsZero() {
			updates = append(updates, update)
			ReportRecordFailure(reporter, trackUpdate(ctx, repo, update))
		}
	}
	recordUpdates(localstate.NewStore(repo.CommonDirectory), reporter, report, updates...)
}

// trackUpdate writes the remote-tracking ref that Git omits for a branch outside the remote's fetch refspecs.
func trackUpdate(ctx context.Context, repo *gitrepo.Repository, update localstate.RefUpdate) error {
	branch, isBranch := strings.CutPrefix(update.Ref, api.BranchRefPrefix)
	if !isBranch || remote.IsTrackingAll(repo.Config, repo.Remote) {
		return nil
	}
	return gittransfer.WriteTrackingRef(ctx, repo, branch, update.NewTip)
}

func resolveAcceptedRef(repo *gitrepo.Repository, accepted remote.AcceptedRef) (localstate.RefUpdate, error) {
	update := localstate.RefUpdate{Ref: accepted.Ref, OldTip: accepted.OldTip, HasOldTip: true, RemovedTip: accepted.OldTip}
	if accepted.Source == "" {
		return update, nil
	}
	var err error
	update.NewTip, err = oid.Parse(accepted.Source)
	if err != nil || accepted.OldTip.IsZero() || !update.IsBranch() {
		return update, err
	}
	isFastForward, err := repo.Ancestry.IsAncestor(accepted.OldTip, update.NewTip)
	if isFastForward {
		update.RemovedTip = oid.Zero
	}
	return update, err
}

// recordStockSubmits makes each commit of report the last one that its local branch has landed, if it is the
// tip of the local branch with the name of the server's. After a failure, the earlier record stays.
func recordStockSubmits(ctx context.Context, repo *gitrepo.Repository, report remote.PushReport) {
	store := localstate.NewStore(repo.CommonDirectory)
	for _, accepted := range report.Accepted {
		branch, isBranch := strings.CutPrefix(accepted.Ref, api.BranchRefPrefix)
		if !isBranch {
			branch, isBranch = strings.CutPrefix(accepted.Ref, api.SubmitRefPrefix)
		}
		if !isBranch || accepted.Source == "" {
			continue
		}
		if tip, _ := repo.ResolveCommit(ctx, api.BranchRefPrefix+branch); tip.String() == accepted.Source {
			_ = store.SetLandedCommit(branch, tip)
		}
	}
}
