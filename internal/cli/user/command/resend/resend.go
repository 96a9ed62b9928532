// Package resend is "git causal resend".
package resend

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/plan/resend"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/push"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/oid"
)

// codeLostScope is the refusal of a branch whose scope another branch must create again. It never leaves this package.
const codeLostScope api.Code = "lost_scope"

// sender repeats lost pushes.
type sender struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	tracker    *branches.Tracker
	reconciler *lockledger.Reconciler
	detector   *lostwork.Detector
	manager    *privatebranch.Manager
	pusher     *push.Pusher
}

func newSender(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *sender {
	return &sender{
		repo: repo, server: server, store: store, reporter: reporter,
		tracker:    branches.NewTracker(repo, server, reporter),
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
		detector:   lostwork.NewDetector(repo, server, store, reporter),
		manager:    privatebranch.NewManager(repo, server, store, reporter),
		pusher:     push.NewPusher(repo, server, store, reporter),
	}
}

// Options are the arguments of Resend.
type Options struct {
	// IncludesOthers treats the missing commits of other users as the user's own.
	IncludesOthers bool
	// Discards sends nothing, and only removes the missing commits from the local branches.
	Discards bool
	// SkipsWait makes a push unpushed work although another user's resend or unlock could make it repeatable.
	SkipsWait bool
}

// Result is the result of Resend.
type Result struct {
	Repeated []RepeatedPush `json:"repeated"`
	// Remaining describes what the server lacks, or has again, and was left to the user.
	Remaining []string `json:"remaining"`
	// Remedies are the commands that Remaining names.
	Remedies []api.Remedy `json:"remedies,omitempty"`
}

// RepeatedPush is a lost push that the server has accepted again.
type RepeatedPush struct {
	Branch   string `json:"branch"`
	Revision string `json:"revision"`
}

// resender is the state of one Resend.
type resender struct {
	*sender
	options Options
	result  Result
	// serverTips caches the fetched tips by branch. It has zero for an absent branch.
	serverTips map[string]oid.ID
	// obstacles has, by branch, why its last push was not repeated, if that is not another tip.
	obstacles map[string]string
	// isWaiting has the branches whose obstacle another user can remove.
	isWaiting map[string]bool
	// isForeign has the missing commits that are not the user's.
	isForeign map[oid.ID]bool
	// purgedUpdates has, by branch, the last push that was refused for a purged version. The next one includes it.
	purgedUpdates map[string]localstate.RefUpdate
	// manualTips has, by branch, the tip that a listed command pushes.
	manualTips map[string]oid.ID
}

// addRemaining adds parts, as in an advice.Message, to the result.
func (r *resender) addRemaining(parts ...any) {
	lines, remedies := advice.Message(parts).Render()
	r.result.Remaining, r.result.Remedies = append(r.result.Remaining, lines...), append(r.result.Remedies, remedies...)
}

// Resend repeats the clone's lost fast-forwards exactly, each only on the tip that it replaced the first time. It publishes
// nothing else: the user's other missing commits become unpushed work, and the other lost writes are listed. It can be repeated.
func (s *sender) Resend(ctx context.Context, options Options) (Result, error) {
	r := &resender{
		sender: s, options: options, result: Result{Repeated: []RepeatedPush{}, Remaining: []string{}},
		serverTips: map[string]oid.ID{}, obstacles: map[string]string{}, manualTips: map[string]oid.ID{},
		isWaiting: map[string]bool{}, isForeign: map[oid.ID]bool{}, purgedUpdates: map[string]localstate.RefUpdate{},
	}
	s.server.HasCheckedMissingWork = true
	err := r.run(ctx)
	if err != nil {
		// A refusal replaces the result, and a repetition would not report these again.
		notice.NotifyInfo(s.reporter, r.result.Describe())
	}
	return r.result, err
}

// Describe returns the lines for the user.
func (r Result) Describe() []string {
	return append(sliceutil.MapSlice(r.Repeated, func(push RepeatedPush) string {
		return fmt.Sprintf("Pushed %.12s to %s again.", push.Revision, explain.FormatName(push.Branch))
	}), r.Remaining...)
}

func (r *resender) run(ctx context.Context) error {
	if err := branches.RequireBranch(ctx, r.repo, advice.Run("git causal resend")); err != nil {
		return err
	}
	_, isStale, err := r.server.ListScopes(ctx)
	if err := connection.RequireCurrent(isStale, err); err != nil {
		return err
	}
	missing, _, err := r.detector.FindMissingWork(ctx)
	if err == nil && len(missing) > 0 && !r.options.Discards {
		if err = r.repeatPushes(ctx, missing); err == nil {
			missing, _, err = r.detector.FindMissingWork(ctx)
		}
	}
	if err == nil {
		err = r.listManualSteps(ctx)
	}
	if err != nil {
		return err
	}
	// A refusal for one branch does not stop the others.
	for _, work := range missing {
		err = cmp.Or(err, r.keepLocally(ctx, work))
	}
	if err = cmp.Or(err, r.followRepeatedPushes(ctx)); err != nil {
		return err
	}
	return r.listUnrecordedRefs(ctx, missing)
}

// fetchServerTip returns the tip of the branch called name, or zero if the server has none.
func (r *resender) fetchServerTip(ctx context.Context, name string) (oid.ID, error) {
	if tip, isFetched := r.serverTips[name]; isFetched {
		return tip, nil
	}
	tip := oid.Zero
	branch, isStale, err := r.server.GetBranch(ctx, name)
	if branches.IsUnpushedBranch(branch, err) {
		err = nil
	} else if err = connection.RequireCurrent(isStale, err); err == nil {
		tip, err = branches.FetchBranch(ctx, r.repo, r.server, branch)
	}
	if err == nil {
		r.serverTips[name] = tip
	}
	return tip, err
}

// repeatPushes repeats the lost pushes in their original order, so that a branch precedes its merge and a trunk its scope's branches.
func (r *resender) repeatPushes(ctx context.Context, missing []lostwork.MissingWork) error {
	record, err := r.store.ReadPushRecord()
	if err != nil {
		return err
	}
	// A push may start from another branch's commits, which their authors may have sent again.
	r.server.FollowReplica()
	if err := lfsfiles.FetchTrackedBranches(ctx, r.repo); err != nil {
		return err
	}
	if err := r.releaseRevivedLocks(ctx, record.RevivedLockIDs, missing); err != nil {
		return err
	}
	tips := make([]resend.MissingTip, len(missing))
	for index, work := range missing {
		tips[index] = resend.MissingTip{Branch: work.Branch, Commit: work.Commit, IsProvisional: work.Kind == history.KeptProvisional}
		for _, commit := range work.Commits {
			if !work.IsOwn[commit.ID] {
				tips[index].ForeignCommits = append(tips[index].ForeignCommits, commit.ID)
				r.isForeign[commit.ID] = true
			}
		}
	}
	graph := lostwork.NewCommitGraph(r.repo)
	for _, update := range resend.ListCandidates(record.Updates, tips, r.options.IncludesOthers) {
		branch := update.GetBranch()
		tip, err := r.fetchServerTip(ctx, branch)
		if err != nil {
			return err
		}
		if purged, isPurged := r.purgedUpdates[branch]; isPurged && update.HasOldTip && update.OldTip == purged.NewTip {
			update.OldTip, update.Options = tip, slices.Concat(purged.Options, update.Options)
			delete(r.obstacles, branch)
		}
		action, mayBeRemoved := resend.PlanRepetition(update, tip, tips, r.options.IncludesOthers, graph)
		if mayBeRemoved {
			r.setObstacle(branch, "the branch has also had a tip without it, so a forced push may have removed it", false)
		} else if action == resend.ActionKeepLocal && resend.AwaitsEarlierPush(update, tip, graph) {
			if err := r.noteEarlierPush(ctx, update); err != nil {
				return err
			}
		}
		if graph.Err != nil {
			return graph.Err
		}
		if action == resend.ActionRepeat {
			if err := r.repeatPush(ctx, update, tip); err != nil {
				return err
			}
		}
	}
	return nil
}

// repeatPush moves the branch of update from oldTip to update.NewTip. A refusal that an immediate repetition would not cure goes to r.obstacles.
func (r *resender) repeatPush(ctx context.Context, update localstate.RefUpdate, oldTip oid.ID) error {
	branch := update.GetBranch()
	hasForeignCommits, err := r.hasForeignCommits(ctx, update.NewTip)
	if err != nil {
		return err
	}
	absentPaths, err := r.listAbsentContents(ctx, update.NewTip)
	if err != nil || len(absentPaths) > 0 {
		r.setObstacle(branch, "neither this clone nor the server has a version of "+refusal.SummarizePaths(absentPaths), hasForeignCommits)
		return err
	}
	paths, err := history.ListPathsChangedByUnpushed(ctx, r.repo, update.NewTip)
	if err != nil {
		return err
	}
	err = r.pushUnderLocks(ctx, update, oldTip, paths)
	if api.GetCode(err) == api.CodeNoLock && !oldTip.IsZero() {
		// A commit that only another scope has again is still an edit in this one.
		if paths, err = r.listCommitPaths([]oid.ID{update.NewTip}, []oid.ID{oldTip}); err == nil {
			err = r.pushUnderLocks(ctx, update, oldTip, paths)
		}
	}
	switch code := api.GetCode(err); code {
	case api.CodeRefMoved:
		delete(r.serverTips, branch)
	case api.CodePurged:
		r.purgedUpdates[branch] = update
		r.setObstacle(branch, "an admin has purged a version that it has", true)
	case codeLostScope:
		r.setObstacle(branch, "its scope is missing too, and another branch was the trunk", true)
	case api.CodeNoLock, api.CodeHeld, api.CodeQueued, api.CodeBehind, api.CodeDiscardsEdit, api.CodeUnchosenEdit,
		api.CodeKeyClash, api.CodeNotLFSPointer, api.CodeAmbiguousScope, api.CodeConflict, api.CodeInvalid, api.CodeForbidden,
		api.CodeStatusPending, api.CodeStatusFailed:
		cause, _, _ := strings.Cut(err.Error(), "\n")
		r.setObstacle(branch, "the server refuses it now: "+strings.TrimSuffix(cause, "."), hasForeignCommits || isTemporaryRefusal(code))
	default:
		if err != nil {
			return err
		}
		r.serverTips[branch] = update.NewTip
		delete(r.obstacles, branch)
		delete(r.isWaiting, branch)
		delete(r.purgedUpdates, branch)
		r.result.Repeated = append(r.result.Repeated, RepeatedPush{Branch: branch, Revision: update.NewTip.String()})
	}
	return nil
}

// listAbsentContents returns the paths of the blobs and LFS objects that a push of commit needs, and that neither the clone nor the server has.
func (s *sender) listAbsentContents(ctx context.Context, commit oid.ID) ([]string, error) {
	absent, err := lfsfiles.ListAbsentVersions(ctx, s.repo, commit)
	if err == nil && len(absent) > 0 {
		_ = lfsfiles.FetchFiles(ctx, s.repo, absent) // The next listing shows what the server lacks.
		absent, err = lfsfiles.ListAbsentVersions(ctx, s.repo, commit)
	}
	if err == nil && len(absent) == 0 {
		var files []lfsfiles.PointerFile
		if files, err = lfsfiles.ListIntroducedPointerFiles(ctx, s.repo, commit); err == nil {
			absent, err = lfscache.New(s.repo, s.server).SelectLostVersions(ctx, files, true)
		}
	}
	return sliceutil.ListDistinct(snapshot.ListFilePaths(absent)), err
}

// pushUnderLocks takes the free locks of changedPaths, pushes update with a lease on oldTip, and releases those locks only.
func (r *resender) pushUnderLocks(ctx context.Context, update localstate.RefUpdate, oldTip oid.ID, changedPaths []string) (err error) {
	request := gittransfer.PushRequest{Commit: update.NewTip, Ref: update.Ref, ReplacedTip: oldTip, Options: update.Options}
	base, branch := oldTip, api.Branch{}
	if oldTip.IsZero() {
		var scopeOptions []string
		if base, err = history.FindForkPoint(ctx, r.repo, update.NewTip); err == nil {
			branch, scopeOptions, err = restoreBranch(ctx, r.server, r.store, update.GetBranch(), base)
		}
		request.Options = slices.Concat(request.Options, scopeOptions)
	} else {
		branch, _, err = r.server.GetBranch(ctx, update.GetBranch())
	}
	if err == nil && branch.Scope != "" {
		var carryCommit oid.ID
		if carryCommit, err = r.repeatCarry(ctx, branch.Scope, update.NewTip); err != nil {
			return err
		}
		if !carryCommit.IsZero() {
			defer func() {
				err = cmp.Or(err, privatebranch.DropPrivateBranch(context.WithoutCancel(ctx), r.repo, r.server))
			}()
		}
		var locks []api.Lock
		locks, err = r.lockFreeFiles(ctx, branch, cmp.Or(carryCommit, base), changedPaths)
		defer func() { err = cmp.Or(err, r.reconciler.ReleaseOwnLocks(context.WithoutCancel(ctx), locks)) }()
	}
	if err == nil {
		_, err = r.pusher.Push(ctx, request)
	}
	if err != nil {
		return err
	}
	return gittransfer.WriteTrackingRef(ctx, r.repo, update.GetBranch(), update.NewTip)
}

// repeatCarry makes the last carry among the unpushed ancestors of tip the private branch, as "lock --sync" had: only
// that base revision can lock the carried files. It returns zero if there is none, or if the server refuses it.
// It replaces an earlier private branch, which the next sync pushes again.
func (r *resender) repeatCarry(ctx context.Context, scope string, tip oid.ID) (oid.ID, error) {
	commits, err := history.ListUnpushed(ctx, r.repo, tip)
	for _, id := range slices.Backward(commits) {
		commit, err := r.repo.Objects.ReadCommit(id)
		if err != nil {
			return oid.Zero, err
		}
		if !carry.IsCarryCommit(commit) {
			continue
		}
		base := r.repo.BaseRevision
		err = r.manager.PushPrivateBranch(ctx, scope, id, commit.Parents[0])
		if r.repo.BaseRevision = base; submission.IsRefusedEdit(err) {
			return oid.Zero, nil
		}
		return id, err
	}
	return oid.Zero, err
}

// restoreBranch registers a branch that the server has lost in the scope that the clone
// remembers. If that scope is lost too, it returns the push option that creates it, unless the record shows that another branch was its trunk.
func restoreBranch(
	ctx context.Context, server *connection.Connection, store *localstate.Store,
	name string,
	base oid.ID,
) (_ api.Branch, pushOptions []string, _ error) {
	ledger, err := store.ReadLedger()
	if err != nil || base.IsZero() {
		return api.Branch{Name: name}, nil, err
	}
	record, err := store.ReadPushRecord()
	if err != nil {
		return api.Branch{}, nil, err
	}
	list, _, err := server.ListScopes(ctx)
	if err != nil {
		return api.Branch{}, nil, err
	}
	request := api.RegisterBranchRequest{Name: name, BaseRevision: base.String()}
	last := record.FindLastUpdate(api.BranchRefPrefix + name)
	if scopeName := cmp.Or(last.Scope, ledger.Scopes[name]); scopeName != "" {
		index := slices.IndexFunc(list.Scopes, func(scope api.Scope) bool { return scope.Name == scopeName })
		if index < 0 && last.Scope != "" && !last.CreatesScope && scopeName != name {
			return api.Branch{}, nil, api.Refusef(codeLostScope, "Scope %s is missing.", scopeName)
		}
		if index < 0 {
			return api.Branch{Name: name}, []string{api.PushOptionScope + "=" + scopeName}, nil
		}
		request.Parent = list.Scopes[index].Trunk
	}
	branch, err := server.RegisterBranch(ctx, request)
	if api.GetCode(err) == api.CodeUnknownBranch {
		return api.Branch{Name: name}, nil, nil // The name's pattern gives a scope that only a push creates.
	}
	return branch, nil, err
}

// listFreePaths returns the unmergeable files among paths that branch can lock at base.
// It leaves out those that are held or behind: a carry needs no lock, and the refusal of the push explains an edit.
func (s *sender) listFreePaths(ctx context.Context, branch api.Branch, base oid.ID, paths []string) (freePaths []string, _ error) {
	statuses, _, err := filestate.CheckFiles(ctx, s.server, s.reporter, branch, connection.FormatID(base), paths)
	for _, status := range statuses {
		if !status.IsMergeable && status.Lock == nil && !status.IsBranchBehind && !status.IsBaseBehind {
			freePaths = append(freePaths, status.Path)
		}
	}
	return freePaths, err
}

// lockFreeFiles locks the result of listFreePaths.
func (s *sender) lockFreeFiles(ctx context.Context, branch api.Branch, base oid.ID, paths []string) ([]api.Lock, error) {
	freePaths, err := s.listFreePaths(ctx, branch, base, paths)
	if err != nil {
		return nil, err
	}
	request := api.LockRequest{Branch: branch.Name, BaseRevision: connection.FormatID(base), SkipMergeable: true}
	var locks []api.Lock
	for request.Paths = range slices.Chunk(freePaths, api.MaxBatchSize) {
		granted, err := lockledger.SendLockRequest(ctx, s.server, s.store, request)
		if err != nil {
			return locks, err
		}
		locks = append(locks, granted...)
	}
	return locks, nil
}
