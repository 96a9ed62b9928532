package artist

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// StatusResult is the result of Status.
type StatusResult struct {
	Branch string `json:"branch"`
	Scope  string `json:"scope"`
	Freshness
	Files []FileReport `json:"files"`
	// Taken are the files with work from other branches that this branch does not have on the server.
	Taken []TakenFile `json:"taken"`
	// Waiters are the queues of the user's locks in Files.
	Waiters         Waiters         `json:"waiters"`
	OtherScopeLocks OtherScopeLocks `json:"other_scope_locks"`
}

// Status reports on the changed files and the user's locks that arguments
// select, and on each file that they name.
func (s *Session) Status(ctx context.Context, arguments []string) (StatusResult, error) {
	var (
		files          localFiles
		branch         api.Branch
		own            contact
		local, network errgroup.Group
	)
	local.Go(func() (err error) { files, err = s.scanChanges(ctx); return err })
	network.Go(func() (err error) { own, err = s.reconcile(ctx); return err })
	network.Go(func() (err error) { branch, err = s.findOperationBranch(ctx); return err })
	network.Go(func() error { return s.reportDiverged(ctx) })
	networkError := network.Wait()
	if err := local.Wait(); err != nil {
		return StatusResult{}, err
	}
	if networkError == nil && branch.Name != s.repo.Branch && !s.repo.TrackingTip.IsZero() {
		files, networkError = s.rescanNewBranch(ctx, files)
	}
	result := StatusResult{Branch: s.repo.GetOperationBranch(), Scope: branch.Scope, Freshness: newFreshness(time.Now(), false)}
	if branch.Scope != "" {
		// A replica without a majority still has newer records than the view.
		network.Go(func() error { return cmp.Or(s.rememberScope(branch), s.refreshViewQuickly(ctx, branch.Scope)) })
	}
	var refusedPaths []string
	if networkError == nil {
		refusedPaths, networkError = s.addRefusedCarries(ctx, branch.Scope, files)
	}
	if networkError == nil {
		if files, networkError = s.selectFiles(files, own.locks, branch.Scope, arguments); networkError == nil {
			result.Files, networkError = s.assessOnline(ctx, branch, files)
			markInseparableCarries(result.Files, refusedPaths)
		}
	}
	err := cmp.Or(network.Wait(), networkError)
	// An empty repository has no branch to ask about, and the empty view is exact.
	if isEmpty := api.GetCode(err) == api.CodeUnknownBranch; isEmpty || isOffline(err) {
		result, err = s.getOfflineStatus(ctx, files, arguments)
		result.IsOffline = !isEmpty
	}
	if err != nil {
		return result, err
	}
	if result.OtherScopeLocks, err = s.listOtherScopeLocks(result.Scope, arguments); err != nil {
		return result, err
	}
	var shownLocks []api.Lock
	for _, file := range result.Files {
		if file.Lock != nil {
			shownLocks = append(shownLocks, *file.Lock)
		}
	}
	result.Waiters = own.waiters.selectLocks(shownLocks)
	if err := s.markEditsOnOtherBranches(ctx, result.Files); err != nil {
		return result, err
	}
	if err := s.markConfirmedDiscards(ctx, result.Files); err != nil {
		return result, err
	}
	if err := s.markAmendedCarries(ctx, result.Files); err != nil {
		return result, err
	}
	if err := s.markUnchosenChanges(ctx, result.Files); err != nil {
		return result, err
	}
	result.Taken, err = s.listTakenFiles(ctx, result, arguments)
	if err != nil {
		return result, err
	}
	if err := s.markUnchosenEdits(ctx, &result); err != nil {
		return result, err
	}
	if err := s.markPlaceholders(ctx, result.Files); err != nil {
		return result, err
	}
	if len(arguments) == 0 {
		if err := reportPlaceholders(ctx, s.repo, s.reporter); err != nil {
			return result, err
		}
	}
	if err := s.markLostContents(ctx, result); err != nil {
		return result, err
	}
	err = s.adviseDuringOperation(ctx, result)
	s.markReadOnlyFiles(result.Files)
	return result, err
}

// markReadOnlyFiles corrects the reports of files that only their mode keeps from being edited, such as a copy of an asset.
func (s *Session) markReadOnlyFiles(reports []FileReport) {
	for index := range reports {
		if report := &reports[index]; report.IsSafeToEdit && report.NextCommand == "" && snapshot.IsReadOnly(s.repo, report.Path) {
			report.IsSafeToEdit, report.Problem = false, cmp.Or(report.Problem, "The file is read-only.")
			report.NextCommand = "git causal edit " + explain.QuotePaths(report.Path)
		}
	}
}

// adviseDuringOperation replaces the commands in result that an unfinished Git operation would make fail.
func (s *Session) adviseDuringOperation(ctx context.Context, result StatusResult) error {
	operation := s.repo.GetOperationInProgress()
	if operation == "" {
		return nil
	}
	changes, err := snapshot.ListChanges(ctx, s.repo)
	if err != nil {
		return err
	}
	isResolved := !slices.ContainsFunc(changes, snapshot.Change.IsUnmerged)
	abortCommand, err := s.formatAbortCommand(ctx)
	if err != nil {
		return err
	}
	_, rebaseCure, err := s.findRebaseCure(ctx)
	if err != nil {
		return err
	}
	for index := range result.Files {
		file := &result.Files[index]
		isPlainLock := file.State == StateUnlocked && file.Change != ChangeNone && s.repo.Branch != ""
		switch {
		case file.needsRescue && rebaseCure != "":
			file.NextCommand = rebaseCure
		case file.needsRescue && (file.hasStaleCommit || file.Change != ChangeUncommitted):
			file.NextCommand = abortCommand + " && " + file.NextCommand
		case file.State != StateConflict && !isPlainLock:
			file.NextCommand = ""
		}
		isResolved = isResolved && file.State != StateConflict
	}
	lines := []string{describeUnfinished(operation)}
	switch {
	case isResolved:
		command, err := s.getContinueCommand(ctx)
		if err != nil {
			return err
		}
		lines = append(lines, "Finish it:  "+command)
	case result.IsOffline:
		lines = append(lines, "To keep working offline, cancel it, which discards what you have resolved:  "+abortCommand)
	}
	s.notifyInfo(lines...)
	return nil
}

// reportDiverged tells of the user's pushes to a cut-off office that could not be replayed.
func (s *Session) reportDiverged(ctx context.Context) error {
	refs, _, err := s.server.ListDiverged(ctx, s.credentials.GetAccountName())
	for _, ref := range refs {
		s.notifyInfo(explain.DescribeDiverged(ref, s.repo.Remote))
	}
	return err
}

// selectFiles adds the user's locks in scope to the changed files, and applies arguments.
func (s *Session) selectFiles(files localFiles, locks []api.Lock, scope string, arguments []string) (localFiles, error) {
	for _, lock := range locks {
		if lock.Scope == scope && s.isUsersLock(&lock) {
			files.add(lock.Path)
		}
	}
	if len(arguments) == 0 {
		return files, nil
	}
	selectors, err := s.parseLockSelectors(arguments)
	for _, selector := range selectors {
		if selector.IsSingleFile() {
			files.add(selector.Path)
		}
	}
	matcher := pathspec.NewMatcher(selectors)
	maps.DeleteFunc(files, func(_ filekey.Key, file localFile) bool { return !matcher.Match(file.path) })
	return files, err
}

func (s *Session) getOfflineStatus(ctx context.Context, files localFiles, arguments []string) (StatusResult, error) {
	view, err := s.readLocalView(ctx, "")
	result := StatusResult{Branch: s.repo.Branch, Scope: view.scope, Freshness: newFreshness(view.UpdatedAt, true)}
	if err != nil {
		return result, err
	}
	if files, err = s.selectFiles(files, slices.Collect(maps.Values(view.locks)), view.scope, arguments); err != nil {
		return result, err
	}
	statuses, err := s.checkFilesOffline(ctx, view, files.listPaths())
	if err == nil {
		result.Files, err = s.assessWith(ctx, files, statuses, func(changed []*assessedFile) error {
			return s.placeOffline(ctx, changed, files)
		})
	}
	return result, err
}
