package artist

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/readonly"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

const (
	// readOnlyKey is true in a clone whose lockable files are read-only until they are locked.
	readOnlyKey = "causal.readonly"
	// lfsReadOnlyKey is kept off. The hooks of git-lfs would list the whole working copy, and make held and edited files read-only.
	lfsReadOnlyKey = "lfs.setlockablereadonly"
)

// fileModes applies package readonly to a working copy and its ledger.
type fileModes struct {
	workingCopy *workcopy.Copy
	store       *lockview.Store
	identity    api.WorkingCopy
	// pushedCommits are known to be on the server.
	pushedCommits []oid.ID
	// checkedHead is a HEAD whose pushed ancestors add no version to those of pushedCommits.
	checkedHead oid.ID
	// endedPaths are those of locks that git-lfs took, which may have ended since.
	endedPaths []string
}

func (m *fileModes) isEnabled() bool { return m.workingCopy.Config.Get(readOnlyKey) == "true" }

// readLFSLocks returns the paths of git-lfs's locks by id, if the clone has read-only files.
func (m *fileModes) readLFSLocks() map[string]string {
	if !m.isEnabled() {
		return nil
	}
	return readonly.ReadLFSLocks(m.workingCopy.GetLFSStore().Directory)
}

// adoptLFSLocks makes ledger.Held the authority on lfsLocks, which were read before the server listed the user's locks.
func (m *fileModes) adoptLFSLocks(ledger *lockview.Ledger, lfsLocks map[string]string) {
	isAdopted := map[string]bool{}
	for lockID, path := range lfsLocks {
		isAdopted[lockID] = true
		if !ledger.AdoptedLFSLocks[lockID] && !ledger.EndedLocks[lockID] {
			m.endedPaths = append(m.endedPaths, path)
		}
	}
	ledger.AdoptedLFSLocks, ledger.EndedLocks = isAdopted, nil
}

// readHeldLocks returns the path, by id, of each lock that the working copy holds in its branch's scope, as far as the clone knows.
func (m *fileModes) readHeldLocks() (map[string]string, error) {
	ledger, err := m.store.ReadLedger()
	paths, scope := map[string]string{}, ledger.Scopes[m.workingCopy.Branch]
	lfsLocks := m.readLFSLocks()
	for lockID, path := range lfsLocks {
		if !ledger.AdoptedLFSLocks[lockID] {
			paths[lockID] = path
		}
	}
	for lockID, lock := range ledger.Held {
		if !lock.WorkingCopy.IsOtherThan(m.identity) && (scope == "" || lock.Scope == scope) {
			paths[lockID] = lock.Path
		}
	}
	maps.DeleteFunc(paths, func(lockID, _ string) bool {
		_, isCached := lfsLocks[lockID]
		return ledger.EndedLocks[lockID] || (ledger.AdoptedLFSLocks[lockID] && !isCached)
	})
	return paths, err
}

// update makes the unlocked, unedited lockable files read-only.
func (m *fileModes) update(ctx context.Context) error {
	if !m.isEnabled() {
		return nil
	}
	held, err := m.readHeldLocks()
	if err := cmp.Or(err, m.workingCopy.RecordOverwrittenPlaceholders(ctx)); err != nil {
		return err
	}
	endedPaths := m.endedPaths
	m.endedPaths = nil
	return m.workingCopy.GetWorktree().Update(readonly.Policy{
		HeldPaths: slices.Collect(maps.Values(held)), EndedPaths: endedPaths,
		SelectPushed: func(versions []readonly.Version) ([]readonly.Version, error) { return m.selectPushed(ctx, versions) },
		HashFiles:    func(paths []string) ([]oid.ID, error) { return m.workingCopy.HashFiles(ctx, paths) },
	})
}

// selectPushed returns those of versions that are in pushedCommits, or in a newest pushed ancestor of HEAD.
func (m *fileModes) selectPushed(ctx context.Context, versions []readonly.Version) ([]readonly.Version, error) {
	if len(m.pushedCommits) == 0 {
		if err := m.addUpstreamTip(ctx); err != nil {
			return nil, err
		}
	}
	pushed, others, err := m.partitionVersions(versions, m.pushedCommits)
	head := m.workingCopy.Head
	if err != nil || len(others) == 0 || head == m.checkedHead {
		return pushed, err
	}
	// The search for the ancestors is not needed for staged edits.
	committed, _, err := m.partitionVersions(others, []oid.ID{head})
	if err != nil || len(committed) == 0 {
		return pushed, err
	}
	ancestors, err := m.workingCopy.ListPushedBoundary(ctx, head)
	if err != nil {
		return pushed, err
	}
	merged, _, err := m.partitionVersions(committed, ancestors)
	return append(pushed, merged...), err
}

// partitionVersions separates the versions that one of commits has from the others.
func (m *fileModes) partitionVersions(versions []readonly.Version, commits []oid.ID) (found, others []readonly.Version, err error) {
	for _, version := range versions {
		files, err := m.workingCopy.LookUpVersions(version.Path, commits...)
		if err != nil {
			return nil, nil, err
		}
		if slices.ContainsFunc(files, func(file workcopy.File) bool { return file.ID == version.ID }) {
			found = append(found, version)
		} else {
			others = append(others, version)
		}
	}
	return found, others, nil
}

// addUpstreamTip adds the tip of the branch's upstream to pushedCommits, since a reset writes files before it moves HEAD.
func (m *fileModes) addUpstreamTip(ctx context.Context) error {
	branch := m.workingCopy.GetOperationBranch()
	tip, err := m.workingCopy.ResolveCommit(ctx, m.workingCopy.GetTrackingRef(cmp.Or(m.workingCopy.GetUpstream(branch), branch)))
	// "git pull origin HEAD" updates no remote-tracking ref.
	m.pushedCommits = append(m.pushedCommits, tip, m.workingCopy.ReadFetchHead())
	return err
}

// installHooks reports whether Git now runs this program's hooks. It leaves a core.hooksPath alone, which other clones may share.
func (m *fileModes) installHooks() (bool, error) {
	program, err := findProgram()
	if err != nil || m.workingCopy.Config.Get("core.hookspath") != "" {
		return false, err
	}
	return readonly.InstallHooks(filepath.Join(m.workingCopy.CommonDirectory, "hooks"), program)
}

// RunFileModeHook serves the hooks that setup installs.
func RunFileModeHook(ctx context.Context) error {
	workingCopy, err := workcopy.Open(ctx, "")
	if err != nil {
		return err
	}
	defer workingCopy.Close()
	identity, err := workingCopy.GetIdentity()
	modes := fileModes{workingCopy: workingCopy, store: lockview.NewStore(workingCopy.CommonDirectory), identity: api.WorkingCopy(identity)}
	if err != nil || !modes.isEnabled() {
		return err
	}
	// "git lfs install --force" removes the addition to its hooks. Git runs post-index-change before any of them.
	if _, err := modes.installHooks(); err != nil {
		return err
	}
	return modes.update(ctx)
}

// updateModesForLFS runs before each request of git-lfs, which has no hook for "git lfs unlock". It
// notes the locks that the request may release, and protects the files that an earlier one released.
func updateModesForLFS(ctx context.Context, workingCopy *workcopy.Copy, identity api.WorkingCopy, base oid.ID) {
	if os.Getenv(readonly.SkipVariable) != "" {
		return
	}
	modes := fileModes{
		workingCopy: workingCopy, store: lockview.NewStore(workingCopy.CommonDirectory), identity: identity,
		pushedCommits: []oid.ID{base}, checkedHead: workingCopy.Head,
	}
	_ = modes.update(ctx) // The request does not depend on it, and the next update repeats it.
}

// UpdateFileModes ends a command. A failure does not change the command's result, and the next command repeats the work.
func (s *Session) UpdateFileModes(ctx context.Context) {
	s.modes.pushedCommits = append(s.modes.pushedCommits, s.base, s.workingCopy.SharedBase)
	if err := s.modes.update(ctx); err != nil && ctx.Err() == nil {
		s.notifyInfo("Unlocked files were not made read-only: " + err.Error())
	}
}

// configureFileModes turns read-only files on, unless the user has turned them off, and makes the next update examine every file.
func configureFileModes(ctx context.Context, workingCopy *workcopy.Copy, reporter Reporter) error {
	modes := fileModes{workingCopy: workingCopy}
	settings := map[string]string{lfsReadOnlyKey: "false"}
	if workingCopy.Config.Get(readOnlyKey) != "false" {
		hasHooks, err := modes.installHooks()
		if err != nil {
			return err
		}
		if !hasHooks {
			reporter.Notify(Notice{Kind: NoticeInfo, Message: "This clone has its own Git hooks, so files that Git writes " +
				"stay writable until your next git causal command.\nTo change that, add this line to post-checkout, post-merge " +
				"and post-index-change:  git causal " + readonly.HookSubcommand})
		}
		// A change of mode changes the ctime. Git would take the file for edited, and a rebase would stop.
		settings = map[string]string{readOnlyKey: "true", workcopy.TrustCtimeKey: "false", lfsReadOnlyKey: "false"}
		if workingCopy.Config.Get("core.splitindex") != "" {
			settings["core.splitindex"] = "false" // Package readonly reads only the index file itself.
		}
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		if workingCopy.Config.Get(key) == settings[key] {
			continue
		}
		if err := workingCopy.Git.WriteConfig(ctx, key, settings[key]); err != nil {
			return err
		}
	}
	return workingCopy.GetWorktree().Reset()
}

// EditResult is the result of Edit.
type EditResult struct {
	// Paths are the files that are now writable.
	Paths []string `json:"paths"`
	// UnlockedPaths are those of Paths whose lock the working copy does not hold, as far as the clone knows.
	UnlockedPaths []string `json:"unlocked_paths"`
}

// Edit makes files writable without locking them. It needs no server.
func (s *Session) Edit(ctx context.Context, arguments []string) (EditResult, error) {
	result := EditResult{Paths: []string{}}
	request, err := s.buildLockRequest(arguments)
	if err != nil {
		return result, err
	}
	// The update that ends the command then finds no change.
	s.UpdateFileModes(ctx)
	if err := s.workingCopy.MakeWritable(request.Paths); err != nil {
		return result, err
	}
	for _, path := range request.Paths {
		if s.workingCopy.IsOnDisk(path) {
			result.Paths = append(result.Paths, path)
		}
	}
	if len(result.Paths) == 0 {
		return result, refuse(CodeUsage, "This working copy has no file "+explain.QuotePaths(arguments...)+".",
			"If its directory is not checked out, add that while you are online:  git sparse-checkout add DIRECTORY")
	}
	held, err := s.modes.readHeldLocks()
	result.UnlockedPaths = slices.DeleteFunc(slices.Clone(result.Paths), workcopy.MatchFiles(slices.Collect(maps.Values(held))))
	return result, err
}

// followTransfer updates the file modes after a fetch or a push of stock Git.
func (s *Session) followTransfer(ctx context.Context, transfer remote.TransportResult) {
	if len(transfer.FetchedTips) > 0 {
		_ = s.workingCopy.RevealEdits(ctx) // A pull may overwrite them next, but the fetch has succeeded.
	}
	if !s.modes.isEnabled() {
		return
	}
	for _, revision := range transfer.PushedRevisions {
		commit, _ := s.workingCopy.ResolveCommit(ctx, revision) // The zero commit has no files.
		s.modes.pushedCommits = append(s.modes.pushedCommits, commit)
	}
	if len(transfer.PushedRevisions) == 0 || transfer.IsUnlocking {
		_ = s.recordEndedLocks(ctx) // The next fetch or command repeats it.
	}
	s.UpdateFileModes(ctx)
}

// recordEndedLocks asks which of the working copy's locks were released, if it has any. It
// reports no forced release, since nobody reads the output of an editor's periodic fetch.
func (s *Session) recordEndedLocks(ctx context.Context) error {
	ended, err := s.modes.readHeldLocks()
	if err != nil || len(ended) == 0 {
		return err
	}
	locks, isStale, err := s.server.ListLocks(ctx, client.LockFilter{Owner: s.credentials.GetAccountName()})
	if err := requireCurrent(isStale, err); err != nil {
		return err
	}
	for _, lock := range locks {
		delete(ended, lock.ID)
	}
	s.modes.endedPaths = slices.AppendSeq(s.modes.endedPaths, maps.Values(ended))
	return s.store.UpdateLedger(func(ledger *lockview.Ledger) {
		if ledger.EndedLocks == nil {
			ledger.EndedLocks = map[string]bool{}
		}
		for lockID := range ended {
			ledger.EndedLocks[lockID] = true
		}
	})
}
