package artist

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// pushMissingCommits lands sent on branch, whose tip or fork point is tip, and returns the new tip.
func (r *resender) pushMissingCommits(
	ctx context.Context, branch api.Branch, tip oid.ID, work missingWork,
	sent, omitted []workcopy.CommitSummary, retractedVersions []workcopy.File,
) (oid.ID, error) {
	isOmitted := findUnsentCommits(slices.Concat(work.commits, work.rebuilt), sent)
	// The server recognizes only the originals of the commits that it has rebuilt.
	sendsOriginals := len(isOmitted) == 0 || len(isOmitted) == len(work.rebuilt) && len(work.absentDrafts) == 0
	commit := work.Commit
	if len(work.absentDrafts) > 0 {
		copies, err := r.workingCopy.CopyWithoutLostVersions(ctx, commit, work.absentDrafts)
		if err != nil {
			return tip, err
		}
		for original, copied := range copies {
			if isOmitted[original] {
				isOmitted[copied] = true
			}
		}
		commit = cmp.Or(copies[commit], commit)
	}
	// The original commits are preferred. The server records which ones it
	// rebuilds, so the later replay of a provisional push adds nothing.
	if sendsOriginals {
		revision, err := r.pushAvailableVersions(ctx, branch, work, commit, retractedVersions)
		if api.GetCode(err) != api.CodeRefMoved {
			return revision, err
		}
	}
	rebuilt, err := r.transplantCommits(ctx, branch, commit, tip, isOmitted, omitted)
	if err == nil && branch.Tip != "" {
		// Commits that another branch has are not copied, so they may need a merge.
		rebuilt, err = r.integrate(ctx, branch.Scope, rebuilt, tip)
	}
	if err != nil || (rebuilt == tip && branch.Tip != "") {
		return tip, err
	}
	return r.pushAvailableVersions(ctx, branch, work, rebuilt, retractedVersions)
}

// findUnsentCommits returns the set of commits that are neither merges nor in sent.
func findUnsentCommits(commits, sent []workcopy.CommitSummary) map[oid.ID]bool {
	isOmitted := map[oid.ID]bool{}
	for _, commit := range commits {
		if len(commit.Parents) < 2 {
			isOmitted[commit.ID] = true
		}
	}
	for _, commit := range sent {
		delete(isOmitted, commit.ID)
	}
	return isOmitted
}

func isCopyConflict(err error) bool {
	_, isDependent := errors.AsType[*workcopy.DependencyError](err)
	_, isConflict := errors.AsType[*workcopy.ConflictError](err)
	return isDependent || isConflict
}

// pushIndependentPrefix pushes the longest prefix of sent that applies to tip and precedes a commit of omitted, whose
// author may need it. It pushes nothing if work has a retract, or if the prefix has a lost LFS object.
func (r *resender) pushIndependentPrefix(
	ctx context.Context, branch api.Branch, tip oid.ID, work missingWork, sent, omitted []workcopy.CommitSummary,
) error {
	if len(r.listRetractsIn(work.commits)) > 0 {
		return nil
	}
	isUnsent, isMissing := findUnsentCommits(slices.Concat(work.commits, work.rebuilt), sent), findUnsentCommits(omitted, nil)
	var prefixTips []oid.ID
	lastSentIndex := -1
	for index, commit := range slices.Backward(work.commits) {
		if !isUnsent[commit.ID] && len(commit.Parents) < 2 {
			lastSentIndex = index
		} else if isMissing[commit.ID] && lastSentIndex >= 0 {
			prefixTips, lastSentIndex = append(prefixTips, work.commits[lastSentIndex].ID), -1
		}
	}
	// Without merges, each prefix contains the earlier ones, and fails if they do. In any case the result is valid.
	// The caller reports the conflict of the whole.
	validCount := sort.Search(len(prefixTips), func(index int) bool {
		return !r.canPushCopy(ctx, branch, prefixTips[index], tip, isUnsent, omitted)
	})
	if validCount == 0 {
		return nil
	}
	// work.commits keeps the later, omitted commits, so that the prefix is copied here. An original that
	// the server has rebuilt would be absent from the next work.commits, and would be copied a second time.
	work.Commit = prefixTips[validCount-1]
	revision, err := r.pushMissingCommits(ctx, branch, tip, work, sent, omitted, nil)
	if err == nil && revision != tip {
		r.notifyInfo("Your earliest missing commits were sent to " + explain.FormatName(branch.Name) + ".")
	}
	return err
}

// canPushCopy reports whether commit can be transplanted without the commits after it, and all LFS objects of the copy are available.
func (r *resender) canPushCopy(
	ctx context.Context, branch api.Branch, commit, tip oid.ID, isOmitted map[oid.ID]bool, missing []workcopy.CommitSummary,
) bool {
	rewriting := r.buildTransplant(ctx, branch, tip, isOmitted, missing)
	rewriting.IsPrefix = true
	copied, err := r.workingCopy.Rewrite(ctx, commit, rewriting)
	if err != nil {
		return false
	}
	files, err := r.workingCopy.ListIntroducedPointerFiles(ctx, copied)
	if err != nil {
		return false
	}
	lostVersions, err := r.getCache().SelectLostVersions(ctx, files, true)
	return err == nil && len(lostVersions) == 0
}

// pushAvailableVersions pushes commit, which is work or a copy of it, without
// retractedVersions and the versions whose LFS objects neither the clone nor the server has.
func (r *resender) pushAvailableVersions(
	ctx context.Context, branch api.Branch, work missingWork, commit oid.ID, retractedVersions []workcopy.File,
) (oid.ID, error) {
	files, err := r.workingCopy.ListIntroducedPointerFiles(ctx, commit)
	if err != nil {
		return oid.Zero, err
	}
	lostVersions, err := r.getCache().SelectLostVersions(ctx, files, true)
	if err != nil {
		return oid.Zero, err
	}
	lastPaths, olderPaths, err := r.splitVersions(commit, slices.Concat(lostVersions, work.absentDrafts))
	if err == nil && len(retractedVersions) > 0 {
		commit, err = r.workingCopy.OmitVersions(ctx, commit, retractedVersions)
	}
	if err == nil && len(lostVersions) > 0 {
		var copies map[oid.ID]oid.ID
		copies, err = r.workingCopy.CopyWithoutLostVersions(ctx, commit, lostVersions)
		commit = cmp.Or(copies[commit], commit)
	}
	if err != nil {
		return oid.Zero, err
	}
	revision, err := r.pushInSteps(ctx, branch, work, commit)
	if api.GetCode(err) == api.CodeBehind {
		revision, err = r.pushWithoutDrafts(ctx, branch, work, commit, err)
	}
	if err != nil {
		return oid.Zero, err
	}
	name := explain.FormatName(branch.Name)
	if len(lastPaths) > 0 {
		r.addRemaining("The last version of %s on %s was not sent, because neither this clone nor the server has its content. "+
			"Whoever has that file must lock it and submit it again.", summarizePaths(lastPaths), name)
	}
	if len(olderPaths) > 0 {
		r.addRemaining("Earlier versions of %s on %s were not sent, because neither this clone nor the server has their content.",
			summarizePaths(olderPaths), name)
	}
	if len(retractedVersions) > 0 {
		r.addRemaining("The edits on %s that you had retracted were not sent. This clone keeps them in %.12s.", name, work.Commit)
	}
	return revision, nil
}

// splitVersions returns the sorted paths of the versions that commit has, and of the others.
func (r *resender) splitVersions(commit oid.ID, versions []workcopy.File) (lastPaths, olderPaths []string, _ error) {
	for _, version := range versions {
		last, err := r.workingCopy.LookUpFile(commit, version.Path)
		if err != nil {
			return nil, nil, err
		}
		if last == version {
			lastPaths = append(lastPaths, version.Path)
		} else {
			olderPaths = append(olderPaths, version.Path)
		}
	}
	slices.Sort(lastPaths)
	slices.Sort(olderPaths)
	return slices.Compact(lastPaths), slices.Compact(olderPaths), nil
}

// transplantCommits copies the unpushed ancestors of commit onto tip, by the chains of branch. A branch
// that the server has lost has no edit to conflict with, so any scope tells its unmergeable files.
// missing are the omitted commits that their authors may still resend.
func (s *Session) transplantCommits(
	ctx context.Context, branch api.Branch, commit, tip oid.ID, isOmitted map[oid.ID]bool, missing []workcopy.CommitSummary,
) (oid.ID, error) {
	return s.workingCopy.Rewrite(ctx, commit, s.buildTransplant(ctx, branch, tip, isOmitted, missing))
}

func (s *Session) buildTransplant(
	ctx context.Context, branch api.Branch, tip oid.ID, isOmitted map[oid.ID]bool, missing []workcopy.CommitSummary,
) workcopy.Rewriting {
	resolve := s.newResolver(ctx, cmp.Or(branch.Scope, api.DefaultScope))
	return workcopy.Rewriting{
		Onto: tip, IsOmitted: isOmitted, Resolve: resolve, KeepsSharedChanges: true,
		MissingCommits: mapSlice(missing, func(commit workcopy.CommitSummary) oid.ID { return commit.ID }),
	}
}

// pushInSteps lands the unpushed ancestors of commit on branch, in as few pushes as their locks allow.
// A push ends at each retracted edit of work, so that no later edit builds on it before it is void again.
func (r *resender) pushInSteps(ctx context.Context, branch api.Branch, work missingWork, commit oid.ID) (oid.ID, error) {
	base, err := r.workingCopy.FindForkPoint(ctx, commit)
	if err != nil {
		return oid.Zero, err
	}
	line, err := r.workingCopy.ListUnpushed(ctx, commit, "--first-parent")
	if err != nil {
		return oid.Zero, err
	}
	if len(line) == 0 {
		line = []oid.ID{commit}
	}
	retractsByCommit, err := r.groupRetracts(ctx, r.listRetractsIn(work.commits), base, commit)
	if err != nil {
		return oid.Zero, err
	}
	for {
		lastIndex := slices.IndexFunc(line, func(id oid.ID) bool { return len(retractsByCommit[id]) > 0 || id == commit })
		revision, err := r.pushLine(ctx, branch, base, line[:lastIndex+1])
		if err == nil {
			err = r.repeatRetractsOn(ctx, retractsByCommit[line[lastIndex]], revision, base)
		}
		if base, line = revision, line[lastIndex+1:]; err != nil || len(line) == 0 {
			return revision, err
		}
		if branch, _, err = r.server.GetBranch(ctx, branch.Name); err != nil {
			return oid.Zero, err
		}
	}
}

// pushLine pushes line, a first-parent history that follows base. A file can be locked only once the branch
// has its head, which an earlier commit of line may bring. So a line that lacks a lock is pushed in halves.
func (r *resender) pushLine(ctx context.Context, branch api.Branch, base oid.ID, line []oid.ID) (oid.ID, error) {
	revision, err := r.pushUnderLocks(ctx, branch, base, line[len(line)-1])
	if api.GetCode(err) != api.CodeNoLock || len(line) == 1 {
		return revision, err
	}
	atomicCount, countError := r.countAtomicCommits(ctx, branch.Name, line)
	if countError != nil || atomicCount == len(line) {
		return oid.Zero, cmp.Or(countError, err)
	}
	middle := max(len(line)/2, atomicCount)
	base, err = r.pushLine(ctx, branch, base, line[:middle])
	if err != nil {
		return oid.Zero, err
	}
	branch, _, err = r.server.GetBranch(ctx, branch.Name)
	if err != nil {
		return oid.Zero, err
	}
	return r.pushLine(ctx, branch, base, line[middle:])
}

// pushUnderLocks takes the free locks that commit needs, pushes it, and releases those locks only.
// base is the pushed revision that the locks are requested for.
func (r *resender) pushUnderLocks(
	ctx context.Context, branch api.Branch, base, commit oid.ID,
) (revision oid.ID, err error) {
	pending := r.replacements[api.BranchRefPrefix+branch.Name]
	isReplaced, err := r.isReplacedBy(ctx, pending, commit)
	if err != nil {
		return oid.Zero, err
	}
	if isReplaced {
		isRewound, err := r.rewindIfLocksRequire(ctx, branch, pending, commit)
		if err != nil {
			return oid.Zero, err
		}
		if isReplaced = !isRewound; isReplaced {
			base = pending.oldTip
		}
	}
	request := workcopy.PushRequest{Commit: commit}
	if branch.Scope == "" {
		if branch, request.Options, err = r.restoreBranch(ctx, branch.Name, base); err != nil {
			return oid.Zero, err
		}
	}
	if branch.Scope != "" {
		locks, lockError := r.lockChangedFiles(ctx, branch, base, commit)
		defer func() {
			releaseError := r.releaseOwnLocks(context.WithoutCancel(ctx), locks)
			err = cmp.Or(err, releaseError)
		}()
		if lockError != nil {
			return oid.Zero, lockError
		}
	}
	if isReplaced {
		return commit, r.replaceTip(ctx, branch.Name, pending.oldTip, commit)
	}
	return r.pushToBranch(ctx, branch, request)
}

// restoreBranch registers a branch that the server has lost in the scope that the clone
// remembers. If that scope is lost too, it returns the push option that creates it.
func (s *Session) restoreBranch(
	ctx context.Context,
	name string,
	base oid.ID,
) (_ api.Branch, pushOptions []string, _ error) {
	ledger, err := s.store.ReadLedger()
	if err != nil || base.IsZero() {
		return api.Branch{Name: name}, nil, err
	}
	record, err := s.store.ReadPushRecord()
	if err != nil {
		return api.Branch{}, nil, err
	}
	list, _, err := s.server.ListScopes(ctx)
	if err != nil {
		return api.Branch{}, nil, err
	}
	request := api.RegisterBranchRequest{Name: name, BaseRevision: base.String()}
	if scopeName := cmp.Or(record.FindLastUpdate(api.BranchRefPrefix+name).Scope, ledger.Scopes[name]); scopeName != "" {
		index := slices.IndexFunc(list.Scopes, func(scope api.Scope) bool { return scope.Name == scopeName })
		if index < 0 {
			return api.Branch{Name: name}, []string{api.PushOptionScope + "=" + scopeName}, nil
		}
		request.Parent = list.Scopes[index].Trunk
	}
	branch, err := s.server.RegisterBranch(ctx, request)
	if api.GetCode(err) == api.CodeUnknownBranch {
		return api.Branch{Name: name}, nil, nil // The name's pattern gives a scope that only a push creates.
	}
	return branch, nil, err
}

// lockChangedFiles locks the unmergeable files that the unpushed ancestors of commit change.
// It leaves out those that are held or behind: a carry needs no lock, and the refusal of the push explains an edit.
func (s *Session) lockChangedFiles(ctx context.Context, branch api.Branch, base, commit oid.ID) ([]api.Lock, error) {
	changedPaths, err := s.workingCopy.ListPathsChangedByUnpushed(ctx, commit)
	if err != nil {
		return nil, err
	}
	request := api.LockRequest{Branch: branch.Name, BaseRevision: formatID(base), SkipMergeable: true}
	statuses, _, err := s.checkFiles(ctx, branch, request.BaseRevision, changedPaths)
	if err != nil {
		return nil, err
	}
	var freePaths []string
	for _, status := range statuses {
		if !status.IsMergeable && status.Lock == nil && !status.IsBranchBehind && !status.IsBaseBehind {
			freePaths = append(freePaths, status.Path)
		}
	}
	var locks []api.Lock
	for request.Paths = range slices.Chunk(freePaths, api.MaxBatchSize) {
		granted, err := s.sendLockRequest(ctx, request)
		if err != nil {
			return locks, err
		}
		locks = append(locks, granted...)
	}
	return locks, nil
}
