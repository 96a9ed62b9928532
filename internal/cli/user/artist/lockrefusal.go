package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// listRefusedFiles returns one refusal per file in err.
func listRefusedFiles(err error) []*api.Refusal {
	refusal, ok := errors.AsType[*api.Refusal](err)
	switch {
	case !ok || refusal.Path == "":
		return nil
	case len(refusal.Files) == 0:
		return []*api.Refusal{refusal}
	}
	return refusal.Files
}

// isRefusedOnlyAs reports whether err refuses files, all for one of codes.
func isRefusedOnlyAs(err error, codes ...api.Code) bool {
	files := listRefusedFiles(err)
	return len(files) > 0 && !slices.ContainsFunc(files, func(file *api.Refusal) bool { return !slices.Contains(codes, file.Code) })
}

func listRefusedPaths(err error) []string {
	var paths []string
	for _, file := range listRefusedFiles(err) {
		paths = append(paths, file.Path)
	}
	return paths
}

// finishRefusedLock drops the carry of a sync that ended without the lock, and explains err.
func (s *Session) finishRefusedLock(ctx context.Context, job *lockJob, err error) error {
	if job.carriedScope != "" && len(listRefusedFiles(err)) > 0 {
		// The refusal is the answer. After a failure, the next sync, submit or unlock drops the carry.
		_ = s.dropUnusedCarries(ctx, job.carriedScope, nil)
	}
	err = s.explainRefusedLock(ctx, job, err)
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal && refusal.Path != "" {
		refusal.Message = job.options.addChoicesToAdvice(refusal.Message)
	}
	return err
}

// lockAdvicePattern matches a line that advises a lock command, up to its first path.
var lockAdvicePattern = regexp.MustCompile(`(?m)^[^:\n]*:  git causal lock (--[\w-]+ )*`)

// addChoicesToAdvice adds Take, Move and Related to each lock command that message advises. The server
// writes those without the user's options, so each would ask for the choice that it lacks.
func (o LockOptions) addChoicesToAdvice(message string) string {
	return lockAdvicePattern.ReplaceAllStringFunc(message, func(advice string) string {
		if o.Take && !strings.Contains(advice, "--take ") {
			advice = strings.Replace(advice, "--sync ", "", 1) + "--take "
		}
		if o.Move && !strings.Contains(advice, "--move ") {
			advice += "--move "
		}
		if !strings.Contains(advice, "-related ") {
			advice += o.Related.formatFlag()
		}
		return advice
	})
}

// explainRefusedLock replaces a refusal whose command would not cure it.
func (s *Session) explainRefusedLock(ctx context.Context, job *lockJob, err error) error {
	arguments := job.options.Paths
	if isOffline(err) && api.GetCode(err) != api.CodeOutcomeUnknown && !api.IsDiskFull(err) {
		return s.refuseOfflineLock(ctx, job, s.recordOffline(err))
	}
	if isRefusedOnlyAs(err, api.CodeBehind) {
		if job.options.Sync {
			return err // The sync has explained it, or has lost every race.
		}
		job.behind = listRefusedFiles(err)
		if refusal := s.explainBehind(ctx, job); refusal != nil {
			return refusal
		}
		return addCommonCure(err, "Take them all:  "+job.options.formatCommand())
	}
	if s.isRefusedAsHeldElsewhere(err) {
		return addCommonCure(err, formatMoveRemedy(arguments))
	}
	if isRefusedOnlyAs(err, api.CodeHeld, api.CodeQueued, api.CodeBehind) {
		shortenRefusal(err)
		return addCommonCure(err, "Wait for them all:  "+job.options.formatWaitCommand())
	}
	return err
}

// shortenRefusal leaves the first line of the first few files in the message of a refusal of many.
func shortenRefusal(err error) {
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || len(refusal.Files) <= maxListedSources {
		return
	}
	lines := []string{fmt.Sprintf("%d files were refused. Nothing was locked.", len(refusal.Files))}
	// A sync cures the files that are behind, so the ones that need another user come first.
	isBehind := func(file *api.Refusal) bool { return file.Code == api.CodeBehind }
	held := slices.DeleteFunc(slices.Clone(refusal.Files), isBehind)
	behind := slices.DeleteFunc(slices.Clone(refusal.Files), func(file *api.Refusal) bool { return !isBehind(file) })
	for _, file := range slices.Concat(held, behind)[:maxListedSources] {
		firstLine, _, _ := strings.Cut(file.Message, "\n")
		lines = append(lines, "  "+firstLine)
	}
	lines = append(lines, fmt.Sprintf("  and %d more", len(refusal.Files)-maxListedSources))
	refusal.Message = strings.Join(lines, "\n")
}

// explainBehind says what a sync of job.behind would run into or take. It returns
// nil if it cannot find that out, which leaves the server's refusal.
func (s *Session) explainBehind(ctx context.Context, job *lockJob) error {
	branch, _, err := s.findBranch(ctx)
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	local, err := s.readLocalCarries(ctx, branch)
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	if conflict := s.refuseStrandedEdits(ctx, local, job.behind); api.GetCode(conflict) == CodeLocalEdits {
		return conflict
	}
	// The server plans for its own tip, which an unpushed branch lacks.
	parent := oid.Zero
	if branch.Tip == "" {
		parent = s.repo.SharedBase
	}
	plan, err := s.planCarry(ctx, branch, parent, local.listRetakenPaths(job), local.listKeptVersions()...)
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	if refusal := s.requireConfirmation(ctx, job, plan, local.Files); api.GetCode(refusal) == api.CodeBehind {
		return refusal
	}
	first := job.behind[0]
	firstLine, _, _ := strings.Cut(first.Message, "\n")
	if len(job.behind) > 1 {
		firstLine = fmt.Sprintf("%d files have newer edits. Nothing was locked. %s", len(job.behind), firstLine)
	}
	return refuseBehind(job.behind, plan.listNewFiles(local.Files), firstLine, first.MissingLink, job.options)
}

func (s *Session) refuseOfflineLock(ctx context.Context, job *lockJob, cause error) error {
	view, err := s.readLocalView(ctx, "")
	if err != nil {
		return err
	}
	lines := []string{"Nothing was locked: only the server grants locks.", "  " + cause.Error(), newFreshness(view.UpdatedAt, true).Describe()}
	for _, path := range job.request.Paths {
		if lock, isLocked := view.locks[filekey.FromPath(path)]; isLocked && len(lines) < 3+explain.MaxListedFiles {
			lines = append(lines, fmt.Sprintf("  %s was locked by %s.", explain.FormatName(lock.Path), lock.Owner.Name))
		}
	}
	lines = append(lines, "Run the command again once you are connected.")
	if slices.ContainsFunc(job.request.Paths, func(path string) bool { return snapshot.IsReadOnly(s.repo, path) }) {
		lines = append(lines, "Or edit without a lock, and risk a conflict:  git causal edit "+explain.QuotePaths(job.options.Paths...))
	}
	return refuse(cmp.Or(api.GetCode(cause), api.CodeUnavailable), lines...)
}
