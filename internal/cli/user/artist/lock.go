package artist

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
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

const (
	// maxAttempts bounds the repetitions of a step that lost a race with other users.
	maxAttempts = 5
	// maxListedLocks bounds the files that one message names.
	maxListedLocks = 20
	// viewRefreshGrace is how long a finished lock request waits for the view's
	// refresh. A view that needs longer resumes at the next command.
	viewRefreshGrace = 20 * time.Millisecond
)

// LockOptions are the arguments of Lock.
type LockOptions struct {
	// Paths are files, directories and globs.
	Paths []string
	// Sync brings in the missing heads first.
	Sync bool
	// Take implies Sync, and confirms a carry of a delete, of work whose branch is gone, or of many files.
	Take bool
	// KeepBoth implies Take, and confirms a carry that duplicates an asset or separates it from its sidecar.
	KeepBoth bool
	// Related, if set, implies Sync.
	Related RelatedChoice
	// Move takes over the locks of the user's other working copies.
	Move bool
	// Wait queues for held files, and implies Sync.
	Wait bool
	// Timeout, if set, limits the wait in the queue, and implies Wait.
	Timeout time.Duration

	// isForRestore marks the lock of files whose versions the user has chosen to replace. They may be deleted.
	isForRestore bool
}

// formatCommand returns the command that repeats a sync with these options.
func (o LockOptions) formatCommand() string {
	if o.Wait {
		return o.formatWaitCommand()
	}
	command := "git causal lock --sync "
	if o.Take {
		command = "git causal lock --take "
	}
	if o.KeepBoth {
		command += "--keep-both "
	}
	if o.Move {
		command += "--move "
	}
	return command + o.Related.formatFlag() + explain.QuotePaths(o.Paths...)
}

// formatWaitCommand returns the command that queues for the files, with the choices that the user has made.
func (o LockOptions) formatWaitCommand() string {
	command := "git causal lock --wait "
	if o.Take {
		command += "--take "
	}
	if o.KeepBoth {
		command += "--keep-both "
	}
	if o.Move {
		command += "--move "
	}
	return command + o.Related.formatFlag() + explain.QuotePaths(o.Paths...)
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
func (s *Session) Lock(ctx context.Context, options LockOptions) (LockResult, error) {
	result := LockResult{Synced: []string{}}
	options.Wait = options.Wait || options.Timeout > 0
	options.Take = options.Take || options.KeepBoth
	options.Sync = options.Sync || options.Wait || options.Take || options.Related != ""
	// A plain lock is what resolving a conflict by hand needs, so it works during a merge.
	if options.Sync || s.repo.Branch == "" {
		if err := s.requireBranch(ctx, options.formatCommand()); err != nil {
			return result, err
		}
	}
	request, err := s.buildLockRequest(options.Paths)
	if err != nil {
		return result, err
	}
	hasOnlyFiles := !request.SkipMergeable
	if len(options.Paths) > 1 && !options.isForRestore {
		s.skipNewTextFiles(&request)
	}
	request.Move = options.Move
	ledger, err := s.store.ReadLedger()
	if err != nil {
		return result, err
	}
	defer s.early.discard()
	result.Locks, err = s.lockAndReconcile(ctx, request, ledger)
	job := &lockJob{options: options, request: request, result: &result, hasOnlyFiles: hasOnlyFiles}
	if options.Sync {
		err = s.syncAndLock(ctx, job, err)
	} else if s.advanceBase(ctx, err) {
		result.Locks, err = s.requestLocks(ctx, request)
	}
	if options.Wait {
		err = s.waitAndLock(ctx, job, err)
	}
	if err != nil {
		return result, s.finishRefusedLock(ctx, job, err)
	}
	result.SkippedCount = len(slices.DeleteFunc(slices.Clone(job.request.Paths), matchLockedPaths(result.Locks)))
	grantedTip, replacedPaths := s.repo.Head, result.Synced
	if err := s.dropRetractedCarries(ctx, result.Locks); err != nil {
		return result, err
	}
	if s.repo.Head != grantedTip && len(result.Locks) > 0 {
		job.previousTip, job.carriedScope = cmp.Or(job.previousTip, grantedTip), result.Locks[0].Scope
		replacedPaths = job.request.Paths
	}
	if err := s.reportEditsOnOtherBranches(ctx, result.Locks, ledger.Held); err != nil {
		return result, err
	}
	if options.isForRestore {
		return result, nil
	}
	if err := s.reportNewPaths(ctx, job, replacedPaths); err != nil {
		return result, err
	}
	if err := s.reportKeptVersions(ctx, job); err != nil {
		return result, err
	}
	return result, s.prepareEditing(ctx, result)
}

// advanceBase fetches the branch if HEAD has every revision that refusal reports as missing, because the branch may
// have gained them since the last fetch. It reports whether the base revision has changed. After an error it has not.
func (s *Session) advanceBase(ctx context.Context, refusal error) bool {
	if s.repo.Head == s.base || !isRefusedOnlyAs(refusal, api.CodeBehind) {
		return false
	}
	revisions := mapSlice(listRefusedFiles(refusal), func(file *api.Refusal) string { return file.MissingRevision })
	slices.Sort(revisions)
	for _, revision := range slices.Compact(revisions) {
		if isInHead, _ := s.containsRevision(ctx, s.repo.Head, revision); !isInHead {
			return false
		}
	}
	branch, _, err := s.findBranch(ctx)
	if err != nil || branch.Name != s.repo.Branch {
		return false
	}
	if _, err := s.fetchTip(ctx, branch.Name, branch.Tip); err != nil {
		return false
	}
	base, err := history.FindBaseRevision(ctx, s.repo)
	if err != nil || base == s.base {
		return false
	}
	s.base = base
	return true
}

// buildLockRequest expands directories and globs to the files of the base
// revision. A file that was never pushed needs no lock, and locking a new text
// file would make it unmergeable for good.
func (s *Session) buildLockRequest(arguments []string) (api.LockRequest, error) {
	return s.expandLockRequest(arguments, api.LockRequest{Branch: s.repo.Branch})
}

// expandLockRequest adds the files of arguments to request. If that has none yet, each argument must match a file.
func (s *Session) expandLockRequest(arguments []string, request api.LockRequest) (api.LockRequest, error) {
	isFirstExpansion := len(request.Paths) == 0
	selectors, err := s.parseLockSelectors(arguments)
	if err != nil {
		return request, err
	}
	isListed := map[filekey.Key]bool{}
	for _, listedPath := range request.Paths {
		isListed[filekey.FromPath(listedPath)] = true
	}
	for index, selector := range selectors {
		matchCount := 0
		addFile := func(file gitrepo.File) error {
			matchCount++
			if key := filekey.FromPath(file.Path); !isListed[key] {
				isListed[key], request.Paths = true, append(request.Paths, file.Path)
			}
			if len(request.Paths) > api.MaxBatchSize {
				return api.Refusef(api.CodeTooLarge, "That is more than %d files, the limit for one lock request. Name smaller directories.", api.MaxBatchSize)
			}
			return nil
		}
		if selector.IsSingleFile() {
			err = cmp.Or(addFile(gitrepo.File{Path: selector.Path}), s.reserveIfAbsent(&request, selector.Path))
		} else {
			request.SkipMergeable = true
			err = s.expandPushedFiles(selector, addFile)
		}
		if err != nil {
			return request, err
		}
		if matchCount == 0 && isFirstExpansion {
			return request, refuse(CodeUsage, explain.FormatName(arguments[index])+" matches no pushed file. A new file needs no lock.")
		}
	}
	return request, nil
}

// expandPushedFiles calls visit for the base revision's files that selector matches, including one that a directory has replaced.
func (s *Session) expandPushedFiles(selector pathspec.Selector, visit func(gitrepo.File) error) error {
	replaced, err := s.repo.LookUpFile(s.base, selector.Path)
	if err == nil && replaced.Mode.IsBlob() {
		err = visit(replaced)
	}
	if err != nil {
		return err
	}
	return pathspec.ExpandSelector(s.repo, s.base, selector, visit)
}

// reserveIfAbsent exempts a path that the user has named from request.SkipMergeable, if the base revision lacks it.
func (s *Session) reserveIfAbsent(request *api.LockRequest, namedPath string) error {
	pushed, err := s.repo.LookUpFile(s.base, namedPath)
	if pushed.IsAbsent() {
		request.ReservedPaths = append(request.ReservedPaths, namedPath)
	}
	return err
}

// skipNewTextFiles leaves it to the server's attributes whether the unpushed text files of request are
// locked. A shell's glob names them too, and a lock would make them unmergeable for good.
func (s *Session) skipNewTextFiles(request *api.LockRequest) {
	isText := func(path string) bool { return s.repo.IsOnDisk(path) && !snapshot.IsBinaryOnDisk(s.repo, path) }
	reservedCount := len(request.ReservedPaths)
	request.ReservedPaths = slices.DeleteFunc(request.ReservedPaths, isText)
	request.SkipMergeable = request.SkipMergeable || len(request.ReservedPaths) < reservedCount
}

// lockAndReconcile makes the first lock request. The ledger and the view are
// updated beside it, so that they add no round trip.
func (s *Session) lockAndReconcile(
	ctx context.Context, request api.LockRequest, ledger localstate.Ledger,
) ([]api.Lock, error) {
	// The server cannot tell two branches of one name apart if they have the same base revision.
	isTracking := !s.repo.TrackingTip.IsZero() && s.repo.GetUpstream(request.Branch) == request.Branch
	if !isTracking && !s.base.IsZero() {
		if _, err := s.registerBranch(ctx); err != nil {
			return nil, err
		}
	}
	// A queued release must not arrive after the new grant, which may have the same id.
	// Nor may a list from before a move restore the lock that the move replaced.
	if ledger.WasOffline || len(ledger.Releasing) > 0 || request.Move {
		if err := s.keepRequestedLocks(ctx, ledger, request.Paths); err != nil {
			return nil, err
		}
		if _, err := s.connect(ctx); err != nil {
			return nil, err
		}
		return s.requestLocks(ctx, request)
	}
	var own contact
	var background errgroup.Group
	background.Go(func() (err error) { own, err = s.reconcile(ctx); return err })
	s.early.startCatchUp(ctx, request)
	waitForView := s.startViewRefresh(ctx, ledger.Scopes[s.repo.Branch])
	locks, err := s.requestLocks(ctx, request)
	waitForView()
	// The lock's own outcome is the answer. A failed reconciliation is repeated by the next command.
	if background.Wait() == nil && own.isReconnected {
		_ = s.reportConflicts(ctx)
	}
	return locks, err
}

// startViewRefresh refreshes the view in a goroutine. The first refresh of a
// branch, whose scope is unknown, takes two requests and has no timeout.
func (s *Session) startViewRefresh(ctx context.Context, scope string) (wait func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		// A view that fails to refresh keeps its age, which offline commands show.
		if scope == "" {
			_, _ = s.refreshBranchView(ctx, s.refreshViewQuickly)
		} else {
			_ = s.refreshViewQuickly(ctx, scope)
		}
	}()
	return func() {
		defer cancel()
		if scope != "" {
			defer time.AfterFunc(viewRefreshGrace, cancel).Stop()
		}
		<-done
	}
}

// requestLocks sends one lock request, and registers the branch if it must.
func (s *Session) requestLocks(ctx context.Context, request api.LockRequest) ([]api.Lock, error) {
	defer s.reporter.StartSpinner("Locking", len(request.Paths))()
	request.BaseRevision = cmp.Or(request.BaseRevision, s.getBaseRevision())
	locks, err := s.sendLockRequest(ctx, request)
	// A restore from a backup can drop the carry that the clone takes for its base revision.
	isOnCarry := s.base != s.repo.SharedBase && request.BaseRevision == s.getBaseRevision()
	if api.GetCode(err) == api.CodeInvalid && isOnCarry {
		s.base = s.repo.SharedBase
		request.BaseRevision = s.getBaseRevision()
		locks, err = s.sendLockRequest(ctx, request)
	}
	if api.GetCode(err) == api.CodeUnknownBranch && !s.base.IsZero() {
		if _, err = s.registerBranch(ctx); err == nil {
			s.early.discard()
			locks, err = s.sendLockRequest(ctx, request)
		}
	}
	if err != nil || len(locks) == 0 {
		return locks, err
	}
	return locks, s.store.UpdateLedger(func(ledger *localstate.Ledger) {
		for _, lock := range locks {
			delete(ledger.Releasing, lock.ID) // Another worktree may have queued its release.
		}
		addLocks(ledger, locks)
		ledger.Scopes[request.Branch] = locks[0].Scope
	})
}

// prepareEditing makes locked files writable, and reports those that are not on disk.
func (s *Session) prepareEditing(ctx context.Context, result LockResult) error {
	if err := s.replaceLockedPlaceholders(ctx, result.Locks); err != nil {
		return err
	}
	paths := mapSlice(result.Locks, getLockPath)
	if err := checkout.MakeWritable(s.repo, mapSlice(expandLocks(result.Locks), getLockPath)); err != nil {
		return err
	}
	absentPaths := slices.DeleteFunc(paths, s.repo.IsOnDisk)
	s.reportRedirectors(result.Locks[:min(len(result.Locks), maxListedLocks)])
	return s.reportAbsentFiles(ctx, absentPaths[:min(len(absentPaths), maxListedLocks)], result.Synced)
}

// reportRedirectors warns of a locked file that only points to its asset. A save there would make a second copy.
func (s *Session) reportRedirectors(locks []api.Lock) {
	for _, lock := range locks {
		if !evidence.CanBeRedirector(lock.Path) {
			continue
		}
		content := snapshot.ReadSmallWorkingFile(s.repo, lock.Path, evidence.MaxRedirectorSize)
		if target, isRedirector := evidence.ParseRedirector(content); isRedirector {
			s.notifyInfo(explain.FormatName(lock.Path) + " is only a redirector to " + explain.FormatName(target) +
				". If it is open in your editor, close it without saving, and edit the asset there.")
			return
		}
	}
}

// reportAbsentFiles tells a mistyped or new path from one that the sync removed, or one outside a sparse checkout.
func (s *Session) reportAbsentFiles(ctx context.Context, paths, synced []string) error {
	var omitted []string
	for _, absentPath := range paths {
		versions, err := s.repo.LookUpVersions(absentPath, s.base, s.repo.Head)
		if err != nil {
			return err
		}
		switch pushed, committed := versions[0], versions[1]; {
		case committed.Mode == 0 && slices.Contains(synced, absentPath):
			s.notifyInfo("The latest edit moved or deleted " + explain.FormatName(absentPath) + ".")
		case pushed.Mode == 0 && committed.Mode == 0:
			s.notifyInfo(explain.FormatName(absentPath)+" does not exist, so the lock only reserves its name.",
				"If you meant another file:  git causal unlock "+explain.QuotePaths(absentPath))
		case strings.Contains(committed.Path, "/") && committed.Mode != 0:
			omitted = append(omitted, committed.Path)
		}
	}
	if len(omitted) == 0 {
		return nil
	}
	cone, err := pathspec.ReadCone(ctx, s.repo)
	if err != nil && !errors.Is(err, pathspec.ErrSparsePatterns) {
		return err
	}
	omitted = slices.DeleteFunc(omitted, func(filePath string) bool { return cone.HasDirectory(path.Dir(filePath)) })
	if len(omitted) > 0 {
		s.notifyInfo(explain.FormatName(omitted[0])+" is outside the directories that you checked out.",
			"Get it:  git causal download "+explain.QuotePaths(s.repo.GetRelativePath(path.Dir(omitted[0]))))
	}
	return nil
}
