package checkout

import (
	"errors"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
)

// IsObstructed reports an update that local changes prevent.
func IsObstructed(err error) bool {
	_, isBlocked := errors.AsType[*BlockedError](err)
	_, isConflict := errors.AsType[*rewrite.ConflictError](err)
	return isBlocked || isConflict
}

// IsUnmerged reports an update that unresolved conflicts prevent. A stash pop leaves them with no operation in progress.
func IsUnmerged(err error) bool {
	_, hasConflicts := errors.AsType[*UnmergedError](err)
	return hasConflicts
}

// ExplainError turns a command's err into a refusal with advice, if local changes caused it. It returns any other error unchanged.
func ExplainError(err error) error {
	if blocked, ok := errors.AsType[*BlockedError](err); ok && blocked.IsDirectory {
		return advice.Refuse(refusal.CodeLocalEdits, "Updating the working copy would replace the directory "+refusal.SummarizePaths(blocked.Paths)+" by a file.",
			"It has files that are untracked, ignored or in another repository. Move them out of it, then try again.")
	} else if ok && blocked.IsFiltered {
		return advice.Refuse(refusal.CodeLocalEdits, "Updating the working copy would overwrite your changes to "+refusal.SummarizePaths(blocked.Paths)+".",
			"No commit can save them, because the clean filter drops them. Copy what you need to another file.",
			advice.NewRemedy("Then discard them, and try again", advice.Run("git restore --").WithPathspecs(blocked.Paths...)))
	} else if ok {
		return advice.Refuse(refusal.CodeLocalEdits, "Updating the working copy would overwrite your uncommitted changes to "+refusal.SummarizePaths(blocked.Paths)+".",
			advice.NewRemedy("Save them to a branch of their own, then try again", advice.Run("git causal rescue", blocked.Paths...)))
	}
	if unfiltered, ok := errors.AsType[*UnfilteredError](err); ok {
		return RefuseUnfilteredFiles(unfiltered, "")
	}
	if conflict, ok := errors.AsType[*rewrite.ConflictError](err); ok {
		if paths := conflict.StalePaths; len(paths) > 0 {
			return advice.Refuse(refusal.CodeMergeConflict, "Your unpushed change to "+refusal.SummarizePaths(paths)+" cannot land.",
				advice.NewRemedy("Save your version, then try again", advice.Run("git causal rescue", paths...)))
		}
		return advice.Refuse(refusal.CodeMergeConflict, "Your commits conflict with newer ones on the branch in "+refusal.SummarizePaths(conflict.Paths)+".",
			advice.NewRemedy("Merge them, which shows how to resolve each conflict", advice.Run("git causal merge")))
	}
	if unmerged, ok := errors.AsType[*UnmergedError](err); ok {
		remedy := advice.NewRemedy("Resolve them, mark them as resolved, and try again", advice.Run("git add --").WithPathspecs(unmerged.Paths...))
		// Marking such a file as resolved would silently keep whichever version Git left.
		if paths := unmerged.UnmergeablePaths; len(paths) > 0 {
			remedy = advice.NewRemedy("Save the version that cannot stay, and try again", advice.Run("git causal rescue", paths...))
		}
		return advice.Refuse(refusal.CodeLocalEdits,
			"Nothing was changed, because of unresolved conflicts in "+refusal.SummarizePaths(unmerged.Paths)+".", remedy)
	}
	return err
}

// BuildStageCommand returns the commands that stage those of paths that are on disk, even if Git ignores or skips them.
// "git add" would fail for a path whose delete is already staged.
func BuildStageCommand(repo *gitrepo.Repository, paths []string) (command advice.Script, _ error) {
	index, err := snapshot.ReadIndex(repo)
	if paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !repo.IsOnDisk(path) }); err != nil || len(paths) == 0 {
		return nil, err
	}
	if skipped := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !index.Find(path).SkipWorktree }); len(skipped) > 0 {
		command = advice.Run("git update-index --no-skip-worktree --", sliceutil.MapSlice(skipped, repo.GetRelativePath)...)
	}
	return command.Then(advice.Run("git add --force").WithFlag("--sparse", snapshot.IsSparse(repo)).With("--").WithPathspecs(paths...)), nil
}

// RefuseUnfilteredFiles explains why placeholders remain. consequence is empty or starts with a space.
func RefuseUnfilteredFiles(cause *UnfilteredError, consequence string) error {
	paths := cause.PathsWithoutAttribute
	if len(paths) == 0 {
		return advice.Refuse(refusal.CodeLocalEdits,
			"A placeholder remains at "+refusal.SummarizePaths(cause.Paths)+", because this clone's filter.lfs settings skip it."+consequence,
			advice.NewRemedy("Reset them, and try again", advice.Run("git lfs install --local --skip-repo --force"), advice.Run("git causal download")))
	}
	lines := advice.Message{"A placeholder remains at " + refusal.SummarizePaths(paths) + ", because the attribute filter=lfs does not apply to it in this clone." +
		consequence, "A pattern matches another letter case only where core.ignorecase is set, as on Windows and macOS."}
	for _, path := range paths {
		lines = append(lines, refusal.FormatAttributesAdvice(refusal.GetOwnAttributesPath(path), lfsfiles.FormatAttributesPattern(path)+" "+lfsfiles.LFSAttributes))
	}
	return advice.Refuse(refusal.CodeLocalEdits, append(lines, advice.NewRemedy("Then try again",
		advice.Run("git add --").WithPathspecs(sliceutil.ListDistinct(sliceutil.MapSlice(paths, refusal.GetOwnAttributesPath))...), advice.Run("git causal download"))))
}
