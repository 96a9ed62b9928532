// Package locking takes locks: at once, after a carry of the files' heads, or after a wait in their queues.
package locking

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/guard"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/catchup"
	"causal.example/causal/internal/cli/user/plan/lockrequest"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/restoreplan"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// Locker takes the locks of one request, all of them or none.
type Locker struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	tracker    *branches.Tracker
	checker    *filestate.Checker
	guard      *guard.Guard
	reconciler *lockledger.Reconciler
	manager    *privatebranch.Manager
	sources    *restoreplan.Sources
}

// NewLocker does no I/O.
func NewLocker(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *Locker {
	return &Locker{
		repo: repo, server: server, store: store, reporter: reporter,
		tracker:    branches.NewTracker(repo, server, reporter),
		checker:    filestate.NewChecker(repo, server, store, reporter),
		guard:      guard.NewGuard(repo, server, store, reporter),
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
		manager:    privatebranch.NewManager(repo, server, store, reporter),
		sources:    restoreplan.NewSources(repo, server, reporter),
	}
}

// LockResult is the result of Lock.
type LockResult struct {
	Locks []api.Lock `json:"locks"`
	// Synced lists the files whose heads were brought in, and that no unpushed commit replaces.
	Synced []string `json:"synced"`
	// SkippedCount is the number of mergeable files in directories and globs.
	SkippedCount int `json:"skipped_count"`
}

// Lock locks all the files that options select, or none.
func (l *Locker) Lock(ctx context.Context, options commandline.LockOptions) (LockResult, error) {
	result := LockResult{Synced: []string{}}
	options.Wait = options.Wait || options.Timeout > 0
	options.Take = options.Take || options.KeepBoth
	options.Sync = options.Sync || options.Wait || options.Take || options.Related != ""
	// A plain lock is what resolving a conflict by hand needs, so it works during a merge.
	if options.Sync || l.repo.Branch == "" {
		if err := branches.RequireBranch(ctx, l.repo, options.BuildCommand()); err != nil {
			return result, err
		}
	}
	if options.Sync {
		l.repo.Index.Preload()
		l.server.StartEarlyFetch(ctx, l.repo.Branch)
	}
	request, err := BuildLockRequest(l.repo, options.Paths)
	if err != nil {
		return result, err
	}
	hasOnlyFiles := !request.SkipMergeable
	if len(options.Paths) > 1 && !options.IsForRestore {
		request = lockrequest.SkipNewTextFiles(request, func(path string) bool { return l.repo.IsOnDisk(path) && !snapshot.IsBinaryOnDisk(l.repo, path) })
	}
	request.Move, l.repo.RequestedPaths = options.Move, request.Paths
	defer func() { l.repo.RequestedPaths = nil }()
	ledger, err := l.store.ReadLedger()
	if err != nil {
		return result, err
	}
	defer l.server.Early.Discard()
	result.Locks, err = l.lockAndReconcile(ctx, request, ledger)
	job := &lockJob{Request: catchup.Request{Options: options, HasOnlyFiles: hasOnlyFiles}, request: request, result: &result}
	if options.Sync {
		err = l.syncAndLock(ctx, job, err)
	} else if advanceBase(ctx, l.repo, l.server, err) {
		result.Locks, err = l.RequestLocks(ctx, request)
	}
	if options.Wait {
		turnLock := newTurnLock(l.repo)
		defer turnLock.Close()
		err = l.waitAndLock(ctx, job, turnLock, err)
	}
	if err != nil {
		return result, l.finishRefusedLock(ctx, job, err)
	}
	result.SkippedCount = len(slices.DeleteFunc(slices.Clone(job.request.Paths), lockset.MatchLockedPaths(result.Locks)))
	grantedTip, replacedPaths := l.repo.Head, result.Synced
	if err := l.manager.DropRetractedCarries(ctx, result.Locks); err != nil {
		return result, err
	}
	if l.repo.Head != grantedTip && len(result.Locks) > 0 {
		job.previousTip, job.carriedScope = cmp.Or(job.previousTip, grantedTip), result.Locks[0].Scope
		replacedPaths = job.request.Paths
	}
	if err := l.checker.ReportEditsOnOtherBranches(ctx, result.Locks, ledger.Held); err != nil {
		return result, err
	}
	if options.IsForRestore {
		return result, nil
	}
	if err := l.reportNewPaths(ctx, job, replacedPaths); err != nil {
		return result, err
	}
	if err := l.reportKeptVersions(ctx, job); err != nil {
		return result, err
	}
	return result, l.prepareEditing(ctx, result, job.newPaths)
}

// advanceBase fetches the branch if HEAD has every revision that refusal reports as missing, because the branch may
// have gained them since the last fetch. It reports whether the base revision has changed. After an error it has not.
func advanceBase(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, result error) bool {
	if repo.Head == repo.BaseRevision || !refusal.IsRefusedOnlyAs(result, api.CodeBehind) {
		return false
	}
	revisions := sliceutil.MapSlice(refusal.ListRefusedFiles(result), func(file *api.Refusal) string { return file.MissingRevision })
	for _, revision := range sliceutil.ListDistinct(revisions) {
		if isInHead, _ := positions.ContainsRevision(repo, repo.Head, revision); !isInHead {
			return false
		}
	}
	branch, _, err := branches.FindBranch(ctx, repo, server)
	if err != nil || branch.Name != repo.Branch {
		return false
	}
	if _, err := branches.FetchTip(ctx, repo, server, branch.Name, branch.Tip); err != nil {
		return false
	}
	base, err := history.FindBaseRevision(ctx, repo)
	if err != nil || base == repo.BaseRevision {
		return false
	}
	repo.BaseRevision = base
	return true
}

// BuildLockRequest returns the request for the path arguments on the current branch.
func BuildLockRequest(repo *gitrepo.Repository, arguments []string) (api.LockRequest, error) {
	return expandLockRequest(repo, arguments, api.LockRequest{Branch: repo.Branch})
}

// expandLockRequest is lockrequest.AddArguments for the path arguments texts, in the base revision.
func expandLockRequest(repo *gitrepo.Repository, texts []string, request api.LockRequest) (api.LockRequest, error) {
	selectors, err := pathspec.ParseLockSelectors(repo, texts)
	if err != nil {
		return request, err
	}
	arguments := make([]lockrequest.Argument, len(selectors))
	for index, selector := range selectors {
		pushed, err := repo.Trees.LookUpFile(repo.BaseRevision, selector.Path)
		if err != nil {
			return request, err
		}
		arguments[index] = lockrequest.Argument{Text: texts[index], IsPushed: !pushed.IsAbsent(), VisitPushedFiles: func(visit func(string) error) error {
			// A directory may have replaced the file pushed.
			if pushed.Mode.IsBlob() {
				if err := visit(pushed.Path); err != nil {
					return err
				}
			}
			return pathspec.ExpandSelector(repo, repo.BaseRevision, selector, func(file trees.File) error { return visit(file.Path) })
		}}
		if selector.IsSingleFile() {
			arguments[index].FilePath = selector.Path
		}
	}
	return lockrequest.AddArguments(request, arguments)
}

// lockAndReconcile makes the first lock request. The ledger and the view are
// updated beside it, so that they add no round trip.
func (l *Locker) lockAndReconcile(
	ctx context.Context, request api.LockRequest, ledger localstate.Ledger,
) ([]api.Lock, error) {
	// The server cannot tell two branches of one name apart if they have the same base revision.
	isTracking := !l.repo.TrackingTip.IsZero() && l.repo.GetUpstream(request.Branch) == request.Branch
	if !isTracking && !l.repo.BaseRevision.IsZero() {
		if _, err := l.tracker.RegisterBranch(ctx); err != nil {
			return nil, err
		}
	}
	// A queued release must not arrive after the new grant, which may have the same id.
	// Nor may a list from before a move restore the lock that the move replaced.
	if ledger.WasOffline || len(ledger.Releasing) > 0 || request.Move {
		if err := l.reconciler.KeepRequestedLocks(ctx, ledger, request.Paths); err != nil {
			return nil, err
		}
		if _, err := l.reconciler.Connect(ctx); err != nil {
			return nil, err
		}
		return l.RequestLocks(ctx, request)
	}
	var own lockledger.Contact
	var background errgroup.Group
	background.Go(func() (err error) { own, err = l.reconciler.Reconcile(ctx); return err })
	l.server.Early.StartCatchUp(ctx, request)
	waitForView := l.startViewRefresh(ctx, ledger.Scopes[l.repo.Branch])
	locks, err := l.RequestLocks(ctx, request)
	waitForView()
	// The lock's own outcome is the answer. A failed reconciliation is repeated by the next command.
	if background.Wait() == nil && own.IsReconnected {
		_ = l.reconciler.ReportConflicts(ctx)
	}
	return locks, err
}

// startViewRefresh refreshes the view in a goroutine. The first refresh of a
// branch, whose scope is unknown, takes two requests and has no timeout.
func (l *Locker) startViewRefresh(ctx context.Context, scope string) (wait func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		// A view that fails to refresh keeps its age, which offline commands show.
		if scope == "" {
			_, _ = l.reconciler.RefreshBranchView(ctx, l.reconciler.RefreshViewQuickly)
		} else {
			_ = l.reconciler.RefreshViewQuickly(ctx, scope)
		}
	}()
	return func() {
		defer cancel()
		if scope != "" {
			defer time.AfterFunc(connection.ViewRefreshGrace, cancel).Stop()
		}
		<-done
	}
}

// RequestLocks sends one lock request, and registers the branch if it must.
func (l *Locker) RequestLocks(ctx context.Context, request api.LockRequest) ([]api.Lock, error) {
	defer l.reporter.StartSpinner("Locking", len(request.Paths))()
	request.BaseRevision = cmp.Or(request.BaseRevision, connection.GetBaseRevision(l.repo))
	locks, err := lockledger.SendLockRequest(ctx, l.server, l.store, request)
	// A restore from a backup can drop the carry that the clone takes for its base revision.
	isOnCarry := l.repo.BaseRevision != l.repo.SharedBase && request.BaseRevision == connection.GetBaseRevision(l.repo)
	if api.GetCode(err) == api.CodeInvalid && isOnCarry {
		l.repo.BaseRevision = l.repo.SharedBase
		request.BaseRevision = connection.GetBaseRevision(l.repo)
		locks, err = lockledger.SendLockRequest(ctx, l.server, l.store, request)
	}
	if api.GetCode(err) == api.CodeUnknownBranch && !l.repo.BaseRevision.IsZero() {
		if _, err = l.tracker.RegisterBranch(ctx); err == nil {
			l.server.Early.Discard()
			locks, err = lockledger.SendLockRequest(ctx, l.server, l.store, request)
		}
	}
	if err != nil || len(locks) == 0 {
		return locks, err
	}
	return locks, l.store.UpdateLedger(func(ledger *localstate.Ledger) {
		for _, lock := range locks {
			delete(ledger.Releasing, lock.ID) // Another worktree may have queued its release.
		}
		lockledger.AddLocks(ledger, locks)
		ledger.Scopes[request.Branch] = locks[0].Scope
	})
}

// prepareEditing makes locked files writable, and reports those that are not on disk.
func (l *Locker) prepareEditing(ctx context.Context, result LockResult, newPaths map[filekey.Key]string) error {
	if err := l.guard.ReplaceLockedPlaceholders(ctx, result.Locks); err != nil {
		return err
	}
	paths := sliceutil.MapSlice(result.Locks, lockset.GetLockPath)
	if err := checkout.MakeWritable(ctx, l.repo, sliceutil.MapSlice(lockset.ExpandLocks(result.Locks), lockset.GetLockPath)); err != nil {
		return err
	}
	absentPaths := slices.DeleteFunc(paths, l.repo.IsOnDisk)
	reportRedirectors(l.repo, l.reporter, result.Locks[:min(len(result.Locks), connection.MaxListedLocks)], newPaths)
	return reportAbsentFiles(l.repo, l.reporter, absentPaths[:min(len(absentPaths), connection.MaxListedLocks)], result.Synced)
}

// reportRedirectors warns of a locked file that only points to its asset. A save there would make a second copy.
// It omits a redirector whose target is not the path in newPaths, to which the asset has moved since.
func reportRedirectors(repo *gitrepo.Repository, reporter notice.Reporter, locks []api.Lock, newPaths map[filekey.Key]string) {
	for _, lock := range locks {
		if !evidence.CanBeRedirector(lock.Path) {
			continue
		}
		content := snapshot.ReadSmallWorkingFile(repo, lock.Path, evidence.MaxRedirectorSize)
		newPath := newPaths[filekey.FromPath(lock.Path)]
		if target, isRedirector := evidence.ParseRedirector(content); isRedirector && (newPath == "" || evidence.NamesPath(target, lock.Path, newPath)) {
			notice.NotifyInfo(reporter, explain.FormatName(lock.Path)+" is only a redirector to "+explain.FormatName(target)+
				". If it is open in your editor, close it without saving, and edit the asset there.")
			return
		}
	}
}

// reportAbsentFiles tells a mistyped or new path from one that the sync removed, or one outside a sparse checkout.
func reportAbsentFiles(repo *gitrepo.Repository, reporter notice.Reporter, paths, synced []string) error {
	var omitted []string
	for _, absentPath := range paths {
		versions, err := repo.Trees.LookUpVersions(absentPath, repo.BaseRevision, repo.Head)
		if err != nil {
			return err
		}
		switch pushed, committed := versions[0], versions[1]; {
		case committed.Mode == 0 && slices.Contains(synced, absentPath):
			notice.NotifyInfo(reporter, "The latest edit moved or deleted "+explain.FormatName(absentPath)+".")
		case pushed.Mode == 0 && committed.Mode == 0:
			notice.NotifyInfo(reporter, explain.FormatName(absentPath)+" does not exist, so the lock only reserves its name.",
				advice.NewRemedy("If you meant another file", advice.Run("git causal unlock", absentPath)))
		case strings.Contains(committed.Path, "/") && committed.Mode != 0:
			omitted = append(omitted, committed.Path)
		}
	}
	if len(omitted) == 0 {
		return nil
	}
	cone, err := pathspec.ReadCone(repo)
	if err != nil && !errors.Is(err, pathspec.ErrSparsePatterns) {
		return err
	}
	omitted = slices.DeleteFunc(omitted, func(filePath string) bool { return cone.HasDirectory(path.Dir(filePath)) })
	if len(omitted) > 0 {
		notice.NotifyInfo(reporter, explain.FormatName(omitted[0])+" is outside the directories that you checked out.",
			advice.NewRemedy("Get it", advice.Run("git causal download", repo.GetRelativePath(path.Dir(omitted[0])))))
	}
	return nil
}
