package artist

import (
	"errors"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/rewrite"
)

// isObstructed reports an update that local changes prevent.
func isObstructed(err error) bool {
	_, isBlocked := errors.AsType[*checkout.BlockedError](err)
	_, isConflict := errors.AsType[*rewrite.ConflictError](err)
	return isBlocked || isConflict
}

// isUnmerged reports an update that unresolved conflicts prevent. A stash pop leaves them with no operation in progress.
func isUnmerged(err error) bool {
	_, hasConflicts := errors.AsType[*checkout.UnmergedError](err)
	return hasConflicts
}

// ExplainError turns a command's err into a refusal with advice, if local changes caused it.
func ExplainError(err error) error { return explainObstruction(err) }

// explainObstruction returns any other error unchanged.
func explainObstruction(err error) error {
	if blocked, ok := errors.AsType[*checkout.BlockedError](err); ok {
		paths := explain.QuotePaths(blocked.Paths...)
		return refuse(CodeLocalEdits, "Updating the working copy would overwrite your uncommitted changes to "+summarizePaths(blocked.Paths)+".",
			"Save them to a branch of their own, then try again:  git causal rescue "+paths)
	}
	if unfiltered, ok := errors.AsType[*checkout.UnfilteredError](err); ok {
		return refuseUnfilteredFiles(unfiltered, "")
	}
	if conflict, ok := errors.AsType[*rewrite.ConflictError](err); ok {
		if paths := conflict.StalePaths; len(paths) > 0 {
			return refuse(CodeMergeConflict, "Your unpushed change to "+summarizePaths(paths)+" cannot land.",
				"Save your version, then try again:  git causal rescue "+explain.QuotePaths(paths...))
		}
		return refuse(CodeMergeConflict, "Your commits conflict with newer ones on the branch in "+summarizePaths(conflict.Paths)+".",
			"Merge them, which shows how to resolve each conflict:  git causal merge")
	}
	if unmerged, ok := errors.AsType[*checkout.UnmergedError](err); ok {
		remedy := "Resolve them, mark them as resolved, and try again:  git add -- " +
			explain.QuotePathspecs(unmerged.Paths...)
		// Marking such a file as resolved would silently keep whichever version Git left.
		if paths := unmerged.UnmergeablePaths; len(paths) > 0 {
			remedy = "Save the version that cannot stay, and try again:  git causal rescue " + explain.QuotePaths(paths...)
		}
		return refuse(CodeLocalEdits,
			"Nothing was changed, because of unresolved conflicts in "+summarizePaths(unmerged.Paths)+".", remedy)
	}
	return err
}
