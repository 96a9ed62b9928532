package artist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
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

// explainRefusedLock replaces a refusal whose command would not cure it.
func (s *Session) explainRefusedLock(ctx context.Context, request api.LockRequest, arguments []string, err error) error {
	if isOffline(err) && api.GetCode(err) != api.CodeOutcomeUnknown {
		return s.refuseOfflineLock(ctx, request.Paths, s.recordOffline(err))
	}
	if isRefusedOnlyAs(err, api.CodeBehind) {
		branch, _, findError := s.findBranch(ctx)
		if findError == nil {
			if _, conflict := s.checkSyncable(ctx, branch, listRefusedPaths(err)); api.GetCode(conflict) == CodeLocalEdits {
				return conflict
			}
		}
		return addCommonCure(err, "Take them all:  git causal lock --sync "+explain.QuotePaths(arguments...))
	}
	if s.isRefusedAsHeldElsewhere(err) {
		return addCommonCure(err, formatMoveRemedy(arguments))
	}
	if isRefusedOnlyAs(err, api.CodeHeld, api.CodeQueued, api.CodeBehind) {
		return addCommonCure(err, "Wait for them all:  git causal lock --wait "+explain.QuotePaths(arguments...))
	}
	return err
}

func (s *Session) refuseOfflineLock(ctx context.Context, paths []string, cause error) error {
	view, err := s.readLocalView(ctx, "")
	if err != nil {
		return err
	}
	lines := []string{"Nothing was locked: only the server grants locks.", "  " + cause.Error(), newFreshness(view.UpdatedAt, true).Describe()}
	for _, path := range paths {
		if lock, isLocked := view.locks[filekey.FromPath(path)]; isLocked && len(lines) < maxListedLocks {
			lines = append(lines, fmt.Sprintf("  %s was locked by %s.", explain.FormatName(lock.Path), lock.Owner.Name))
		}
	}
	return refuse(cmp.Or(api.GetCode(cause), api.CodeUnavailable), append(lines, "Run the command again once you are connected.")...)
}
