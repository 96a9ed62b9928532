// Package retract is "git causal retract".
package retract

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/retract"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/git/filekey"
)

// retractor voids unlanded edits.
type retractor struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	reconciler *lockledger.Reconciler
}

func newRetractor(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *retractor {
	return &retractor{
		repo: repo, server: server, store: store, reporter: reporter,
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
	}
}

// Result is the result of Retract.
type Result struct {
	// Chain is set by the retract of one file. The field below shadows its Voided.
	*api.Chain
	Voided   []api.VoidedEdits `json:"voided"`
	Kept     []api.KeptEdits   `json:"kept"`
	IsDryRun bool              `json:"is_dry_run"`
	filestate.Freshness
}

// Retract voids the trailing links of one file's chain, or all unlanded edits that any other selection matches.
func (r *retractor) Retract(ctx context.Context, options retract.Options) (Result, error) {
	result := Result{
		Voided: []api.VoidedEdits{}, Kept: []api.KeptEdits{}, IsDryRun: options.IsDryRun,
		Freshness: filestate.NewFreshness(time.Now(), false),
	}
	selectors, err := pathspec.ParseUniqueSelectors(r.repo, options.Paths)
	if err != nil {
		return result, err
	}
	paths, isOneFile, err := retract.SelectPaths(selectors, options)
	if err != nil {
		return result, err
	}
	if _, err := r.reconciler.Connect(ctx); err != nil {
		return result, err
	}
	if options.Scope == "" && options.Branch == "" && len(paths) > 0 {
		branch, _, err := branches.FindBranch(ctx, r.repo, r.server)
		if err != nil {
			return result, err
		}
		options.Scope = branch.Scope
	}
	var chain api.Chain
	if isOneFile {
		if chain, _, err = branches.FetchChain(ctx, r.repo, r.server, options.Scope, paths[0]); err != nil {
			return result, err
		}
	}
	// A path without edits can be a directory that only another branch has.
	if len(chain.Links) == 0 && options.Revision == "" {
		report, err := r.server.RetractUnlanded(ctx, api.RetractUnlandedRequest{
			Scope: options.Scope, Branch: options.Branch, Author: options.User, Paths: paths,
			Reason: options.Reason, DryRun: options.IsDryRun,
		})
		if err != nil || !isOneFile || len(report.Voided)+len(report.Kept) > 0 {
			result.Voided, result.Kept = report.Voided, report.Kept
			recordRetract(r.store, r.reporter, result.Voided, options)
			return result, err
		}
		return result, advice.Refuse(api.CodeNotFound, explain.FormatName(paths[0])+" has no edit to retract.")
	}
	addedNotice := describeAddedFiles(ctx, r.server, r.reporter, chain)
	chain, err = r.retractFile(ctx, chain, paths[0], options)
	result.Chain, result.Voided = &chain, append(result.Voided, chain.Voided...)
	if err == nil {
		recordRetract(r.store, r.reporter, result.Voided, options)
		notice.NotifyInfo(r.reporter, addedNotice)
	}
	return result, err
}

// describeAddedFiles offers the retract of the files that were added with the head of chain, if that is a delete
// and no move. The offer is optional, so a failure gives no lines.
func describeAddedFiles(ctx context.Context, server *connection.Connection, reporter notice.Reporter, chain api.Chain) advice.Message {
	var head api.Link
	for _, link := range chain.Links {
		if !link.Void {
			head = link
		}
	}
	if head.Revision == "" || head.Content != "" || head.Move != nil || chain.Base == nil {
		return nil
	}
	// The server describes a head to a base revision that lacks it.
	statuses, _, err := filestate.CheckFiles(ctx, server, reporter, api.Branch{Name: head.Branch}, chain.Base.Revision, []string{chain.Path})
	if err != nil || statuses[0].Head == nil || len(statuses[0].Head.Added) == 0 {
		return nil
	}
	added := statuses[0].Head.Added
	command := explain.BuildRetractCommand(explain.RetractCommand{Branch: head.Branch, Paths: added})
	return advice.Message{
		"The commit that deleted " + explain.FormatName(chain.Path) + " also added " + refusal.DescribePaths(added) +
			", which is not retracted.",
		advice.NewRemedy("If that was a rename, void the new file too", command),
	}
}

// retractFile voids the trailing links of chain. The ledger records the attempt,
// so that repeating it after an unknown outcome voids no further link.
func (r *retractor) retractFile(
	ctx context.Context, chain api.Chain, path string, options retract.Options,
) (api.Chain, error) {
	ledger, err := r.store.ReadLedger()
	if err != nil {
		return chain, err
	}
	ledgerKey := chain.Scope + ":" + string(filekey.FromPath(path))
	request, isDone, err := retract.PlanFile(chain, path, options, ledger.Retracting[ledgerKey])
	switch {
	case isDone:
		notice.NotifyInfo(r.reporter, "Your previous retract of "+explain.FormatName(path)+
			" took effect, so nothing more was retracted.")
	case err != nil:
		return chain, err
	case options.IsDryRun:
		return r.server.Retract(ctx, request)
	default:
		err = r.store.UpdateLedger(func(ledger *localstate.Ledger) {
			ledger.Retracting[ledgerKey] = request.ExpectedHead
		})
		if err != nil {
			return chain, err
		}
		chain, err = r.server.Retract(ctx, request)
		if client.IsRetryable(err) {
			return chain, err
		}
	}
	ledgerErr := r.store.UpdateLedger(func(ledger *localstate.Ledger) { delete(ledger.Retracting, ledgerKey) })
	return chain, cmp.Or(err, ledgerErr)
}

// recordRetract records the edits that a retract has voided.
func recordRetract(store *localstate.Store, reporter notice.Reporter, voided []api.VoidedEdits, options retract.Options) {
	if options.IsDryRun || len(voided) == 0 {
		return
	}
	push.ReportRecordFailure(reporter, store.UpdatePushRecord(func(record *localstate.PushRecord) {
		record.Retracts = append(record.Retracts, localstate.Retract{Voided: slices.Clone(voided), Reason: options.Reason, Time: time.Now()})
	}))
}
