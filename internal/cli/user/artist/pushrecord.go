package artist

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// recordUpdates adds updates, the accepted refs of report, to the push record in store.
// The push has landed, so a failure is only reported.
func recordUpdates(store *lockview.Store, reporter Reporter, report remote.PushReport, updates ...lockview.RefUpdate) {
	ledger, ledgerError := store.ReadLedger()
	acknowledgement, submitOldTip := api.ParseAcknowledgement(report.Messages)
	err := store.UpdatePushRecord(func(record *lockview.PushRecord) {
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
	reportRecordFailure(reporter, cmp.Or(err, ledgerError))
}

// resolveSubmit returns the update of branch that the accepted submit of commit has made. oldTip is empty if the submit was a repetition.
func resolveSubmit(branch string, commit oid.ID, oldTip string, report remote.PushReport) lockview.RefUpdate {
	update := lockview.RefUpdate{Ref: api.BranchRefPrefix + branch, NewTip: cmp.Or(report.FindSubmittedRevision(), commit)}
	if update.NewTip != commit {
		update.Submitted = commit
	}
	if parsed, err := oid.Parse(oldTip); err == nil {
		update.OldTip, update.HasOldTip = parsed, true
	}
	return update
}

func reportRecordFailure(reporter Reporter, err error) {
	if err != nil {
		reporter.Notify(Notice{Kind: NoticeInfo, Message: "The server accepted this, but the clone could not record it " +
			"for git causal resend: " + err.Error()})
	}
}

// recordAcceptedPush records request, which the server has accepted.
func (s *Session) recordAcceptedPush(ctx context.Context, request workcopy.PushRequest, result workcopy.PushResult) {
	report := remote.PushReport{Options: request.Options, Messages: result.Messages}
	privatePrefix := api.SubmitRefPrefix + api.FormatPrivateBranchPrefix(s.credentials.GetAccountName(), s.remote.WorkingCopy.ID)
	if !report.IsProvisional() && !strings.HasPrefix(request.Ref, privatePrefix) {
		accepted := remote.AcceptedRef{Source: request.Commit.String(), Ref: request.Ref, OldTip: request.ReplacedTip}
		update, err := resolveAcceptedRef(context.WithoutCancel(ctx), s.workingCopy, accepted)
		if reportRecordFailure(s.reporter, err); err == nil {
			recordUpdates(s.store, s.reporter, report, update)
		}
	}
}

// recordStockPush records the refs that a majority has accepted in a push to the remote named remoteName.
func recordStockPush(ctx context.Context, remoteName string, report remote.PushReport, reporter Reporter) {
	if len(report.Accepted) == 0 {
		return
	}
	ctx = context.WithoutCancel(ctx) // The push has been accepted, so an interrupt must not skip its record.
	workingCopy, err := workcopy.Open(ctx, "")
	if err != nil {
		return // A bare repository cannot resend.
	}
	defer workingCopy.Close()
	if workingCopy.Remote != remoteName {
		return
	}
	recordStockSubmits(ctx, workingCopy, report)
	if report.IsProvisional() {
		return
	}
	var updates []lockview.RefUpdate
	for _, accepted := range report.Accepted {
		update, err := resolveAcceptedRef(ctx, workingCopy, accepted)
		if reportRecordFailure(reporter, err); err == nil && !cmp.Or(update.NewTip, update.RemovedTip).IsZero() {
			updates = append(updates, update)
			reportRecordFailure(reporter, trackUpdate(ctx, workingCopy, update))
		}
	}
	recordUpdates(lockview.NewStore(workingCopy.CommonDirectory), reporter, report, updates...)
}

// trackUpdate writes the remote-tracking ref that Git omits for a branch outside the remote's fetch refspecs.
func trackUpdate(ctx context.Context, workingCopy *workcopy.Copy, update lockview.RefUpdate) error {
	branch, isBranch := strings.CutPrefix(update.Ref, api.BranchRefPrefix)
	if !isBranch || remote.IsTrackingAll(workingCopy.Config, workingCopy.Remote) {
		return nil
	}
	return workingCopy.WriteTrackingRef(ctx, branch, update.NewTip)
}

func resolveAcceptedRef(ctx context.Context, workingCopy *workcopy.Copy, accepted remote.AcceptedRef) (lockview.RefUpdate, error) {
	update := lockview.RefUpdate{Ref: accepted.Ref, OldTip: accepted.OldTip, HasOldTip: true, RemovedTip: accepted.OldTip}
	if accepted.Source == "" {
		return update, nil
	}
	var err error
	update.NewTip, err = oid.Parse(accepted.Source)
	if err != nil || accepted.OldTip.IsZero() || !update.IsBranch() {
		return update, err
	}
	isFastForward, err := workingCopy.IsAncestor(ctx, accepted.OldTip, update.NewTip)
	if isFastForward {
		update.RemovedTip = oid.Zero
	}
	return update, err
}

// recordRetract records the edits that a retract has voided.
func (s *Session) recordRetract(voided []api.VoidedEdits, options RetractOptions) {
	if options.IsDryRun || len(voided) == 0 {
		return
	}
	reportRecordFailure(s.reporter, s.store.UpdatePushRecord(func(record *lockview.PushRecord) {
		record.Retracts = append(record.Retracts, lockview.Retract{Voided: slices.Clone(voided), Reason: options.Reason, Time: time.Now()})
	}))
}
