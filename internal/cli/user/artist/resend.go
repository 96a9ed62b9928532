package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// ResendOptions are the arguments of Resend.
type ResendOptions struct {
	// IncludesOthers also sends the missing commits of other users.
	IncludesOthers bool
	// Discards sends nothing, and only removes the missing commits from the local branches.
	Discards bool
}

// ResendResult is the result of Resend.
type ResendResult struct {
	Branches []ResentBranch `json:"branches"`
}

// ResentBranch is the result for one kept ref.
type ResentBranch struct {
	Branch string `json:"branch"`
	// Revision is the branch's new tip. It is empty if nothing was sent.
	Revision  string `json:"revision,omitempty"`
	SentCount int    `json:"sent_count"`
	// OmittedCount counts the commits that are still missing, and OmittedAuthors names their authors.
	OmittedCount   int    `json:"omitted_count"`
	OmittedAuthors string `json:"omitted_authors,omitempty"`
	// ArchivedRef keeps all of the commits in the clone.
	ArchivedRef string `json:"archived_ref"`
}

// Resend pushes the user's commits that the server reported as saved and a majority does
// not have, with their LFS objects and under new locks. It then rebuilds the local branches
// on the result. It publishes no commit that was never pushed, and can be repeated.
func (s *Session) Resend(ctx context.Context, options ResendOptions) (ResendResult, error) {
	result := ResendResult{Branches: []ResentBranch{}}
	s.hasCheckedMissingWork = true
	if err := s.requireBranch(ctx, "git causal resend"); err != nil {
		return result, err
	}
	_, isStale, err := s.server.ListScopes(ctx)
	if err := requireCurrent(isStale, err); err != nil {
		return result, err
	}
	missing, _, err := s.findMissingWork(ctx)
	if err != nil {
		return result, err
	}
	// A refusal on one branch does not stop the others.
	var firstError error
	for _, work := range missing {
		resent, err := s.resendWork(ctx, work, options)
		if err == nil {
			result.Branches = append(result.Branches, resent)
		}
		firstError = cmp.Or(firstError, err)
	}
	return result, firstError
}

func (s *Session) resendWork(ctx context.Context, work missingWork, options ResendOptions) (ResentBranch, error) {
	result := ResentBranch{Branch: work.Branch}
	branch, _, err := s.server.GetBranch(ctx, work.Branch)
	if api.GetCode(err) == api.CodeUnknownBranch {
		branch, err = api.Branch{Name: work.Branch}, nil
	}
	if err != nil {
		return result, err
	}
	tip, err := s.fetchBranch(ctx, branch)
	if err != nil {
		return result, err
	}
	if tip.IsZero() {
		if tip, err = s.workingCopy.FindForkPoint(ctx, work.Commit); err != nil {
			return result, err
		}
	}
	sent, omitted, err := s.selectResentCommits(ctx, &work, tip, options)
	if err != nil {
		return result, err
	}
	result.SentCount, result.OmittedCount, result.OmittedAuthors = len(sent), len(omitted), formatAuthors(omitted)
	if len(sent) > 0 {
		if tip, err = s.pushMissingCommits(ctx, branch, tip, work, sent); err != nil {
			return result, explainResendConflict(err, work, omitted, options)
		}
		result.Revision = tip.String()
	}
	if err := s.rebuildFollowers(ctx, branch, work, tip); err != nil {
		return result, err
	}
	result.ArchivedRef, err = archiveKeptRef(ctx, s.workingCopy.Git, work.KeptRef)
	return result, err
}

// selectResentCommits divides the commits of which tip has no copy. A commit whose
// blobs this clone never downloaded is omitted: no replica could supply them.
func (s *Session) selectResentCommits(
	ctx context.Context, work *missingWork, tip oid.ID, options ResendOptions,
) (sent, omitted []workcopy.CommitSummary, err error) {
	ownEmail, err := s.workingCopy.GetCommitterEmail(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := work.classifyCommits(ctx, s.workingCopy, tip, ownEmail); err != nil {
		return nil, nil, err
	}
	isIncomplete, err := s.workingCopy.ListCommitsWithAbsentBlobs(ctx, work.Commit)
	for _, commit := range slices.Concat(work.own, work.foreign) {
		if options.Discards || isIncomplete[commit.ID] || (commit.CommitterEmail != ownEmail && !options.IncludesOthers) {
			omitted = append(omitted, commit)
		} else {
			sent = append(sent, commit)
		}
	}
	// A merge may be all that is missing, and then it is what lands another branch.
	if newest := work.commits[0]; len(newest.Parents) > 1 && newest.CommitterEmail == ownEmail && !options.Discards &&
		len(sent) == 0 {
		sent = append(sent, newest)
	}
	return sent, omitted, err
}

// pushMissingCommits lands sent on branch, whose tip or fork point is tip, and returns the new tip.
func (s *Session) pushMissingCommits(
	ctx context.Context, branch api.Branch, tip oid.ID, work missingWork, sent []workcopy.CommitSummary,
) (oid.ID, error) {
	isOmitted := map[oid.ID]bool{}
	for _, commit := range work.commits {
		if len(commit.Parents) < 2 {
			isOmitted[commit.ID] = true
		}
	}
	for _, commit := range sent {
		delete(isOmitted, commit.ID)
	}
	// The original commits are preferred. The server records which ones it
	// rebuilds, so the later replay of a provisional push adds nothing.
	if len(isOmitted) == 0 {
		revision, err := s.pushInSteps(ctx, branch, work.Commit)
		if api.GetCode(err) != api.CodeRefMoved {
			return revision, err
		}
	}
	rebuilt, err := s.transplantCommits(ctx, branch, work.Commit, tip, isOmitted)
	if err != nil || rebuilt == tip {
		return tip, err
	}
	return s.pushInSteps(ctx, branch, rebuilt)
}

// transplantCommits copies the unpushed ancestors of commit onto tip, by the chains of branch. A branch
// that the server has lost has no edit to conflict with, so any scope tells its unmergeable files.
func (s *Session) transplantCommits(
	ctx context.Context, branch api.Branch, commit, tip oid.ID, isOmitted map[oid.ID]bool,
) (oid.ID, error) {
	resolve := s.newResolver(ctx, cmp.Or(branch.Scope, api.DefaultScope))
	return s.workingCopy.Rewrite(ctx, commit, workcopy.Rewriting{Onto: tip, IsOmitted: isOmitted, Resolve: resolve})
}

// pushInSteps lands the unpushed ancestors of commit on branch, in as few pushes as their locks allow.
func (s *Session) pushInSteps(ctx context.Context, branch api.Branch, commit oid.ID) (oid.ID, error) {
	base, err := s.workingCopy.FindForkPoint(ctx, commit)
	if err != nil {
		return oid.Zero, err
	}
	line, err := s.workingCopy.ListUnpushed(ctx, commit, "--first-parent")
	if err != nil {
		return oid.Zero, err
	}
	if len(line) == 0 {
		line = []oid.ID{commit}
	}
	return s.pushLine(ctx, branch, base, line)
}

// pushLine pushes line, a first-parent history that follows base. A file can be locked only once the branch
// has its head, which an earlier commit of line may bring. So a line that lacks a lock is pushed in halves.
func (s *Session) pushLine(ctx context.Context, branch api.Branch, base oid.ID, line []oid.ID) (oid.ID, error) {
	revision, err := s.pushUnderLocks(ctx, branch, base, line[len(line)-1])
	if api.GetCode(err) != api.CodeNoLock || len(line) == 1 {
		return revision, err
	}
	middle := len(line) / 2
	base, err = s.pushLine(ctx, branch, base, line[:middle])
	if err != nil {
		return oid.Zero, err
	}
	branch, _, err = s.server.GetBranch(ctx, branch.Name)
	if err != nil {
		return oid.Zero, err
	}
	return s.pushLine(ctx, branch, base, line[middle:])
}

// pushUnderLocks takes the free locks that commit needs, pushes it, and releases those locks only.
// base is the pushed revision that the locks are requested for.
func (s *Session) pushUnderLocks(
	ctx context.Context, branch api.Branch, base, commit oid.ID,
) (revision oid.ID, err error) {
	request := workcopy.PushRequest{Commit: commit}
	if branch.Scope == "" {
		if branch, request.Options, err = s.restoreBranch(ctx, branch.Name, base); err != nil {
			return oid.Zero, err
		}
	}
	if branch.Scope != "" {
		locks, lockError := s.lockChangedFiles(ctx, branch, base, commit)
		defer func() {
			releaseError := s.releaseOwnLocks(context.WithoutCancel(ctx), locks)
			err = cmp.Or(err, releaseError)
		}()
		if lockError != nil {
			return oid.Zero, lockError
		}
	}
	return s.pushToBranch(ctx, branch, request)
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
	list, _, err := s.server.ListScopes(ctx)
	if err != nil {
		return api.Branch{}, nil, err
	}
	request := api.RegisterBranchRequest{Name: name, BaseRevision: base.String()}
	if scopeName := ledger.Scopes[name]; scopeName != "" {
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

func explainResendConflict(err error, work missingWork, omitted []workcopy.CommitSummary, options ResendOptions) error {
	conflict, isConflict := errors.AsType[*workcopy.ConflictError](err)
	if !isConflict {
		return err
	}
	lines := []string{
		fmt.Sprintf(
			"Your missing commits do not apply to %s, which has another version of %s. They are kept at %s",
			explain.FormatName(
				work.Branch,
			),
			explain.QuotePaths(conflict.Paths[:min(len(conflict.Paths), maxListedCommits)]...),
			work.GetName(),
		),
	}
	if len(omitted) > 0 && !options.IncludesOthers {
		lines = append(lines, "They may build on missing commits of "+formatAuthors(omitted)+
			". Repeat the command once those are back, or send them too:  git causal resend --all")
	} else {
		lines = append(lines, "On that branch, submit them and follow its advice:  git merge --no-edit "+
			explain.QuotePaths(work.GetName())+" && git causal submit")
	}
	return refuse(CodeMergeConflict, append(lines, "Or leave them in this clone only:  git causal resend --discard")...)
}

// rebuildFollowers replaces the missing commits in the local branches that follow work.Branch
// with tip, and keeps their other commits.
func (s *Session) rebuildFollowers(ctx context.Context, branch api.Branch, work missingWork, tip oid.ID) error {
	followers, err := s.workingCopy.ListFollowers(ctx)
	if err != nil || tip.IsZero() {
		return err
	}
	for _, follower := range followers[work.Branch] {
		err := s.rebuildFollower(ctx, branch, follower, work, tip)
		if isObstructed(err) {
			remedy := "Set those changes aside, and repeat the command:  git stash --include-untracked && git causal resend && git stash pop"
			if _, isConflict := errors.AsType[*workcopy.ConflictError](err); isConflict {
				remedy = fmt.Sprintf("Move your unpushed commits yourself, then repeat the command:  git rebase --onto %s %s %s",
					tip, work.Commit, explain.QuotePaths(follower))
			}
			return refuse(
				CodeLocalEdits,
				"Local branch "+explain.FormatName(follower)+" was not updated: "+err.Error()+".",
				remedy,
			)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) rebuildFollower(
	ctx context.Context, branch api.Branch, follower string, work missingWork, tip oid.ID,
) error {
	oldTip, err := s.workingCopy.ResolveCommit(ctx, api.BranchRefPrefix+follower)
	if err != nil {
		return err
	}
	isOmitted, err := s.findLocalCopies(ctx, work, oldTip, tip)
	if err != nil {
		return err
	}
	// Without missing commits, only a current branch that has no unpushed ones is moved.
	if len(isOmitted) == 0 {
		isBehind, err := s.workingCopy.IsAncestor(ctx, oldTip, tip)
		if err != nil || !isBehind || follower != s.workingCopy.Branch {
			return err
		}
	}
	newTip, err := s.transplantCommits(ctx, branch, oldTip, tip, isOmitted)
	if err != nil {
		return err
	}
	if follower == s.workingCopy.Branch {
		return s.moveBranch(ctx, newTip)
	}
	worktree, err := s.workingCopy.OpenWorktree(ctx, follower)
	if err != nil {
		return err
	}
	if worktree == nil {
		return s.workingCopy.Git.Run(
			ctx,
			"update-ref",
			"-m",
			"resend",
			api.BranchRefPrefix+follower,
			newTip.String(),
			oldTip.String(),
		)
	}
	defer worktree.Close()
	worktree.Git = s.workingCopy.Git
	worktree.Git.Directory = worktree.Root
	return worktree.MoveBranch(ctx, newTip)
}

// findLocalCopies returns the commits in tip..localTip that are in work, or are a rebase of one that is.
// A copy must make the same changes, so an amended commit is kept.
func (s *Session) findLocalCopies(
	ctx context.Context,
	work missingWork,
	localTip, tip oid.ID,
) (map[oid.ID]bool, error) {
	localCommits, err := s.workingCopy.SummarizeCommits(ctx, []oid.ID{localTip}, []oid.ID{tip}, -1)
	if err != nil {
		return nil, err
	}
	originals := map[string][]oid.ID{}
	for _, commit := range work.commits {
		originals[commit.CopyKey] = append(originals[commit.CopyKey], commit.ID)
	}
	isCopy := map[oid.ID]bool{}
	for _, local := range localCommits {
		for _, original := range originals[local.CopyKey] {
			isSame, err := s.workingCopy.HaveSameChanges(ctx, original, local.ID)
			if err != nil {
				return nil, err
			}
			if isSame {
				isCopy[local.ID] = true
				break
			}
		}
	}
	return isCopy, nil
}
