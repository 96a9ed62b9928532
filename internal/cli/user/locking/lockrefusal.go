package locking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/plan/catchup"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// finishRefusedLock drops the carry of a sync that ended without the lock, and explains err.
func (l *Locker) finishRefusedLock(ctx context.Context, job *lockJob, err error) error {
	if job.carriedScope != "" && len(refusal.ListRefusedFiles(err)) > 0 {
		// The refusal is the answer. After a failure, the next sync, submit or unlock drops the carry.
		_ = l.manager.DropUnusedCarries(ctx, job.carriedScope, nil)
	}
	err = l.explainRefusedLock(ctx, job, err)
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal && refusal.Path != "" {
		advice.ReplaceCommands(refusal, job.Options.AddChoices)
	}
	return err
}

// explainRefusedLock replaces a refusal whose command would not cure it.
func (l *Locker) explainRefusedLock(ctx context.Context, job *lockJob, err error) error {
	arguments := job.Options.Paths
	if connection.IsOffline(err) && api.GetCode(err) != api.CodeOutcomeUnknown && !api.IsDiskFull(err) {
		return l.refuseOfflineLock(ctx, job, lockledger.RecordOffline(l.store, err))
	}
	if refusal.IsRefusedOnlyAs(err, api.CodeBehind) {
		if job.Options.Sync {
			return err // The sync has explained it, or has lost every race.
		}
		job.Behind = refusal.ListRefusedFiles(err)
		if refusal := l.explainBehind(ctx, job); refusal != nil {
			return refusal
		}
		return refusal.AddCommonRemedy(err, advice.NewRemedy("Take them all", job.Options.BuildCommand()))
	}
	if lockset.IsRefusedAsHeldElsewhere(l.server, err) {
		return refusal.AddCommonRemedy(err, lockset.NewMoveRemedy(arguments))
	}
	if refusal.IsRefusedOnlyAs(err, api.CodeHeld, api.CodeQueued, api.CodeBehind) {
		shortenRefusal(err)
		return refusal.AddCommonRemedy(err, advice.NewRemedy("Wait for them all", job.Options.BuildWaitCommand()))
	}
	return err
}

// shortenRefusal leaves the first line of the first few files in the message of a refusal of many.
func shortenRefusal(err error) {
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || len(refusal.Files) <= localcarry.MaxListedSources {
		return
	}
	lines := []string{fmt.Sprintf("%d files were refused. Nothing was locked.", len(refusal.Files))}
	// A sync cures the files that are behind, so the ones that need another user come first.
	isBehind := func(file *api.Refusal) bool { return file.Code == api.CodeBehind }
	held := slices.DeleteFunc(slices.Clone(refusal.Files), isBehind)
	behind := slices.DeleteFunc(slices.Clone(refusal.Files), func(file *api.Refusal) bool { return !isBehind(file) })
	for _, file := range slices.Concat(held, behind)[:localcarry.MaxListedSources] {
		firstLine, _, _ := strings.Cut(file.Message, "\n")
		lines = append(lines, "  "+firstLine)
	}
	lines = append(lines, fmt.Sprintf("  and %d more", len(refusal.Files)-localcarry.MaxListedSources))
	advice.SetMessage(refusal, lines)
}

// explainBehind says what a sync of job.Behind would run into or take. It returns
// nil if it cannot find that out, which leaves the server's refusal.
func (l *Locker) explainBehind(ctx context.Context, job *lockJob) error {
	branch, _, err := branches.FindBranch(ctx, l.repo, l.server)
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	local, err := l.readLocalWork(ctx, branch, job.Behind)
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	if conflict := l.RefuseReplacedLocalEdits(ctx, local, job.Behind); api.GetCode(conflict) == refusal.CodeLocalEdits {
		return conflict
	}
	// The server plans for its own tip, which an unpushed branch lacks.
	parent := oid.Zero
	if branch.Tip == "" {
		parent = l.repo.SharedBase
	}
	plan, err := planCarry(ctx, l.server, l.reporter, branch, parent, catchup.ListRetakenPaths(local, job.Behind, job.request.Paths), catchup.ListKeptVersions(local)...)
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	if refusal := plan.Confirm(job.Request, local.Files, readFacts(l.repo, plan, job.Request)); refusal != nil {
		return refusal
	}
	first := job.Behind[0]
	firstLine, _, _ := strings.Cut(first.Message, "\n")
	if len(job.Behind) > 1 {
		firstLine = fmt.Sprintf("%d files have newer edits. Nothing was locked. %s", len(job.Behind), firstLine)
	}
	return catchup.RefuseBehind(job.Behind, plan.ListNewFiles(local.Files), firstLine, first.MissingLink, job.Options)
}

func (l *Locker) refuseOfflineLock(ctx context.Context, job *lockJob, cause error) error {
	view, err := l.checker.ReadLocalView(ctx, "")
	if err != nil {
		return err
	}
	lines := advice.Message{"Nothing was locked: only the server grants locks.", "  " + cause.Error(), filestate.NewFreshness(view.UpdatedAt, true).Describe()}
	for _, path := range job.request.Paths {
		if lock, isLocked := view.Locks[filekey.FromPath(path)]; isLocked && len(lines) < 3+explain.MaxListedFiles {
			lines = append(lines, fmt.Sprintf("  %s was locked by %s.", explain.FormatName(lock.Path), lock.Owner.Name))
		}
	}
	lines = append(lines, "Run the command again once you are connected.")
	if slices.ContainsFunc(job.request.Paths, func(path string) bool { return snapshot.IsReadOnly(l.repo, path) }) {
		lines = append(lines, advice.NewRemedy("Or edit without a lock, and risk a conflict", advice.Run("git causal edit", job.Options.Paths...)))
	}
	return advice.Refuse(cmp.Or(api.GetCode(cause), api.CodeUnavailable), lines)
}
