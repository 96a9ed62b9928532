package artist

import (
	"errors"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
)

// isObstructed reports an update that local changes prevent.
func isObstructed(err error) bool {
	_, isBlocked := errors.AsType[*workcopy.BlockedError](err)
	_, isConflict := errors.AsType[*workcopy.ConflictError](err)
	return isBlocked || isConflict
}

// explainObstruction returns any other error unchanged.
func explainObstruction(err error) error {
	if blocked, ok := errors.AsType[*workcopy.BlockedError](err); ok {
		paths := explain.QuotePaths(blocked.Paths...)
		return refuse(CodeLocalEdits, "Updating the working copy would overwrite your uncommitted changes to "+paths+".",
			"Save them to a branch of their own, then try again:  git causal rescue "+paths)
	}
	if conflict, ok := errors.AsType[*workcopy.ConflictError](err); ok {
		return refuse(CodeMergeConflict, "Your commits conflict with newer ones on the branch in "+explain.QuotePaths(conflict.Paths...)+".",
			"Merge them, which shows how to resolve each conflict:  git causal merge")
	}
	if unmerged, ok := errors.AsType[*workcopy.UnmergedError](err); ok {
		return refuse(CodeLocalEdits, "Nothing was committed, because of unresolved conflicts in "+explain.QuotePaths(unmerged.Paths...)+".",
			"Resolve them, mark them as resolved, and try again:  git add -- "+explain.QuotePathspecs(unmerged.Paths...))
	}
	return err
}
