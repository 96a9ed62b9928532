// Package status is "git causal status".
package status

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/merging"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/filekey"
)

// inspector collects the status.
type inspector struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	checker    *filestate.Checker
	reconciler *lockledger.Reconciler
	planner    *submission.Planner
}

func newInspector(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *inspector {
	return &inspector{
		repo: repo, server: server, store: store, reporter: reporter,
		checker:    filestate.NewChecker(repo, server, store, reporter),
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
		planner:    submission.NewPlanner(repo, server, store, reporter),
	}
}

// Result is the result of Status.
type Result struct {
	Branch string `json:"branch"`
	Scope  string `json:"scope"`
	filestate.Freshness
	Files []filestate.FileReport `json:"files"`
	// Taken are the files with work from other branches that this branch does not have on the server.
	Taken []filestate.TakenFile `json:"taken"`
	// Waiters are the queues of the user's locks in Files.
	Waiters         lockledger.Waiters      `json:"waiters"`
	OtherScopeLocks lockset.OtherScopeLocks `json:"other_scope_locks"`
}

// state is what Status reads first: one scan of the working tree, beside one round trip.
type state struct {
	// changes are all uncommitted changes, and files also has those of the unpushed commits.
	changes []snapshot.Change
	files   changeset.LocalFiles
	branch  api.Branch
	own     lockledger.Contact
	// networkError is that of the requests, after which branch and own may be incomplete.
	networkError error
}

func (i *inspector) readState(ctx context.Context) (read state, err error) {
	var network errgroup.Group
	network.Go(func() (err error) { read.own, err = i.reconciler.Reconcile(ctx); return err })
	network.Go(func() (err error) { read.branch, err = branches.FindOperationBranch(ctx, i.repo, i.server); return err })
	network.Go(func() error { return i.reportDiverged(ctx) })
	read.changes, err = snapshot.ListChanges(ctx, i.repo)
	if read.networkError = network.Wait(); err != nil {
		return read, err
	}
	if read.files, err = changeset.ListUnpushedFiles(ctx, i.repo); err != nil {
		return read, err
	}
	read.files.AddChanges(read.changes)
	if err := read.files.AddSubmoduleUpdates(ctx, i.repo); err != nil {
		return read, err
	}
	if read.networkError == nil && read.branch.Name != i.repo.Branch && !i.repo.TrackingTip.IsZero() {
		read.files, read.networkError = branches.RescanNewBranch(ctx, i.repo, read.files)
	}
	return read, nil
}

// Status reports on the changed files and the user's locks that arguments
// select, and on each file that they name.
func (i *inspector) Status(ctx context.Context, arguments []string) (Result, error) {
	read, err := i.readState(ctx)
	if err != nil {
		return Result{}, err
	}
	result, err := i.getOnlineStatus(ctx, read, arguments)
	// An empty repository has no branch to ask about, and the empty view is exact.
	if isEmpty := api.GetCode(err) == api.CodeUnknownBranch; isEmpty || connection.IsOffline(err) {
		result, err = i.getOfflineStatus(ctx, read.files, arguments)
		result.IsOffline = !isEmpty
	}
	if err != nil {
		return result, err
	}
	var shownLocks []api.Lock
	for _, file := range result.Files {
		if file.Lock != nil {
			shownLocks = append(shownLocks, *file.Lock)
		}
	}
	result.Waiters = read.own.Waiters.SelectLocks(shownLocks)
	if result.OtherScopeLocks, err = lockset.ListOtherScopeLocks(i.repo, i.server, i.store, result.Scope, arguments); err != nil {
		return result, err
	}
	return result, i.correctReports(ctx, &result, read.changes, arguments)
}

// getOnlineStatus asks the server about the selected files, and refreshes the view meanwhile.
func (i *inspector) getOnlineStatus(ctx context.Context, read state, arguments []string) (result Result, err error) {
	result = Result{Branch: i.repo.GetOperationBranch(), Scope: read.branch.Scope, Freshness: filestate.NewFreshness(time.Now(), false)}
	var refresh errgroup.Group
	defer func() { err = cmp.Or(refresh.Wait(), err) }()
	if read.branch.Scope != "" {
		// A replica without a majority still has newer records than the view.
		refresh.Go(func() error {
			return cmp.Or(lockledger.RememberScope(i.repo, i.store, read.branch), i.reconciler.RefreshViewQuickly(ctx, read.branch.Scope))
		})
	}
	if read.networkError != nil {
		return result, read.networkError
	}
	refusedPaths, err := i.planner.AddRefusedCarries(ctx, read.branch.Scope, read.files)
	if err != nil {
		return result, err
	}
	files, err := selectFiles(i.repo, i.server, read.files, read.own.Locks, read.branch.Scope, arguments)
	if err != nil {
		return result, err
	}
	result.Files, err = i.checker.CheckOnline(ctx, read.branch, files)
	submission.MarkInseparableCarries(result.Files, refusedPaths)
	return result, err
}

// correctReports adds to result what only the clone knows. A later correction of a file replaces an earlier one.
func (i *inspector) correctReports(ctx context.Context, result *Result, changes []snapshot.Change, arguments []string) error {
	for _, correct := range []func() error{
		func() error { return i.checker.MarkEditsOnOtherBranches(ctx, result.Files) },
		func() error { return mergeplan.MarkConfirmedDiscards(ctx, i.repo, i.store, result.Files) },
		func() error { return submission.MarkAmendedCarries(ctx, i.repo, i.server, result.Files) },
		func() error { return guard.MarkUnchosenChanges(ctx, i.repo, i.reporter, changes, result.Files) },
		func() error { return guard.MarkCorruptions(ctx, i.repo, i.reporter, changes, result.Files) },
		func() (err error) { result.Taken, err = i.listTakenFiles(ctx, *result, changes, arguments); return err },
		func() error { return i.markUnchosenEdits(ctx, result) },
		func() error { return guard.MarkIdentityChanges(ctx, i.repo, i.reporter, result.Files) },
		func() error { return guard.MarkIgnoredSidecars(ctx, i.repo, i.reporter, changes, result.Files) },
		func() error { return guard.MarkPlaceholders(ctx, i.repo, result.Files) },
		func() error {
			if len(arguments) > 0 {
				return nil
			}
			return lfscache.ReportPlaceholders(ctx, i.repo, i.reporter)
		},
		func() error { return i.markLostContents(ctx, *result) },
		func() error { return i.adviseDuringOperation(ctx, *result, changes) },
	} {
		if err := correct(); err != nil {
			return err
		}
	}
	markReadOnlyFiles(i.repo, result.Files)
	return nil
}

// markReadOnlyFiles corrects the reports of files that only their mode keeps from being edited, such as a copy of an asset.
func markReadOnlyFiles(repo *gitrepo.Repository, reports []filestate.FileReport) {
	for index := range reports {
		report := &reports[index]
		isCorrected := report.State == filestate.StateLocked && checkout.UsesReadOnlyFiles(repo) // The command ends by making it writable.
		if report.IsSafeToEdit && report.NextCommand == nil && !isCorrected && snapshot.IsReadOnly(repo, report.Path) {
			report.IsSafeToEdit, report.Problem = false, cmp.Or(report.Problem, "The file is read-only.")
			report.NextCommand = advice.Run("git causal edit", report.Path)
		}
	}
}

// adviseDuringOperation replaces the commands in result that an unfinished Git operation would make fail.
func (i *inspector) adviseDuringOperation(ctx context.Context, result Result, changes []snapshot.Change) error {
	operation := i.repo.GetOperationInProgress()
	if operation == "" {
		return nil
	}
	isResolved := !slices.ContainsFunc(changes, snapshot.Change.IsUnmerged)
	abortCommand, err := branches.BuildAbortCommand(ctx, i.repo)
	if err != nil {
		return err
	}
	_, rebaseRemedy, err := merging.FindRebaseRemedy(ctx, i.repo, i.store)
	if err != nil {
		return err
	}
	for index := range result.Files {
		file := &result.Files[index]
		isPlainLock := file.State == filestate.StateUnlocked && file.Change != changeset.ChangeNone && i.repo.Branch != ""
		switch {
		case file.NeedsRescue && rebaseRemedy != nil:
			file.NextCommand = rebaseRemedy
		case file.NeedsRescue && (file.HasStaleCommit || file.Change != changeset.ChangeUncommitted):
			file.NextCommand = abortCommand.Then(file.NextCommand)
		case file.State != filestate.StateConflict && !isPlainLock:
			file.NextCommand = nil
		}
		isResolved = isResolved && file.State != filestate.StateConflict
	}
	lines := advice.Message{branches.DescribeUnfinished(operation)}
	switch {
	case isResolved:
		command, err := branches.GetContinueCommand(ctx, i.repo)
		if err != nil {
			return err
		}
		lines = append(lines, advice.NewRemedy("Finish it", command))
	case result.IsOffline:
		lines = append(lines, advice.NewRemedy("To keep working offline, cancel it, which discards what you have resolved", abortCommand))
	}
	notice.NotifyInfo(i.reporter, lines)
	return nil
}

// reportDiverged tells of the user's pushes to a cut-off office that could not be replayed.
func (i *inspector) reportDiverged(ctx context.Context) error {
	refs, _, err := i.server.ListDiverged(ctx, i.server.Credentials.GetAccountName())
	for _, ref := range refs {
		notice.NotifyInfo(i.reporter, explain.DescribeDiverged(ref, i.repo.Remote))
	}
	return err
}

// selectFiles adds the user's locks in scope to the changed files, and applies arguments.
func selectFiles(
	repo *gitrepo.Repository, server *connection.Connection, files changeset.LocalFiles, locks []api.Lock, scope string, arguments []string,
) (changeset.LocalFiles, error) {
	for _, lock := range locks {
		if lock.Scope == scope && lockset.IsUsersLock(server, &lock) {
			files.Add(lock.Path)
		}
	}
	if len(arguments) == 0 {
		return files, nil
	}
	selectors, err := pathspec.ParseLockSelectors(repo, arguments)
	for _, selector := range selectors {
		if selector.IsSingleFile() {
			files.Add(selector.Path)
		}
	}
	matcher := pathspec.NewMatcher(selectors)
	maps.DeleteFunc(files, func(_ filekey.Key, file changeset.LocalFile) bool { return !matcher.Match(file.Path) })
	return files, err
}

func (i *inspector) getOfflineStatus(ctx context.Context, files changeset.LocalFiles, arguments []string) (Result, error) {
	view, err := i.checker.ReadLocalView(ctx, "")
	result := Result{Branch: i.repo.Branch, Scope: view.Scope, Freshness: filestate.NewFreshness(view.UpdatedAt, true)}
	if err != nil {
		return result, err
	}
	if files, err = selectFiles(i.repo, i.server, files, slices.Collect(maps.Values(view.Locks)), view.Scope, arguments); err != nil {
		return result, err
	}
	result.Files, err = filestate.CheckOffline(ctx, i.repo, i.server, view, files)
	return result, err
}

// markLostContents corrects the reports of files that cannot be pushed, because an LFS object of theirs is gone.
func (i *inspector) markLostContents(ctx context.Context, result Result) error {
	if !slices.ContainsFunc(result.Files, func(file filestate.FileReport) bool { return file.Change != changeset.ChangeNone }) {
		return nil
	}
	isLost, err := lfscache.New(i.repo, i.server).ListLostPaths(ctx, i.repo.BaseRevision, !result.IsOffline)
	for index := range result.Files {
		// The server has a carried version, even if it cannot be asked.
		if file := &result.Files[index]; isLost[file.Path] && file.State != filestate.StateCarried {
			file.IsSafeToEdit, file.IsSafeToPush = false, false
			file.Problem = "The content of a staged or committed version is no longer in this clone, " +
				"so it cannot be pushed. Stage the file again, or amend that commit."
		}
	}
	return err
}
