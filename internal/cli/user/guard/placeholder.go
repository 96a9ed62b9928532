package guard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

const (
	unmaterializedCause = "you saved over a placeholder, outside the directories that you checked out, or before a merge that conflicted there"
	// overwriteUnseenKey is the setting that does for "git push" what --overwrite-unseen does for a submit.
	overwriteUnseenKey = "causal.overwriteunseen"
)

// ReplaceLockedPlaceholders gives an editor the contents of locks' files. The locks are held even if it fails.
func (g *Guard) ReplaceLockedPlaceholders(ctx context.Context, locks []api.Lock) error {
	paths := sliceutil.MapSlice(locks, lockset.GetLockPath)
	files, err := g.repo.Trees.LookUpFiles(g.repo.Head, paths)
	if err != nil {
		return err
	}
	result, err := lfscache.New(g.repo, g.server).ReplacePlaceholders(ctx, files)
	if unfiltered, isUnfiltered := errors.AsType[*checkout.UnfilteredError](err); isUnfiltered {
		return checkout.RefuseUnfilteredFiles(unfiltered, " Your locks are held; do not edit it yet.")
	}
	if err == nil && result.PlaceholderCount > 0 {
		err = errors.New("the server lacks its LFS object")
	}
	if err != nil {
		return advice.AddRemedy(fmt.Errorf("a file is locked, but is still a placeholder: %w", err),
			advice.NewRemedy("Before you edit it, run", advice.Run("git causal download")))
	}
	return nil
}

// RefuseUnmaterializedEdits refuses an edit in changedPaths or up to the commit tip whose author never had the version that it replaces.
func RefuseUnmaterializedEdits(ctx context.Context, repo *gitrepo.Repository, options commandline.SubmitOptions, changedPaths []string, tip oid.ID) error {
	if options.OverwriteUnseen {
		return nil
	}
	paths, err := snapshot.ListUnmaterializedEdits(ctx, repo, changedPaths, tip)
	if len(paths) == 0 {
		return err
	}
	options.OverwriteUnseen = true
	return refuseUnmaterializedPaths(repo, paths, nil, options.BuildCommitCommand())
}

// RefuseUnmaterializedPush is RefuseUnmaterializedEdits for a "git push" of refspec.
func RefuseUnmaterializedPush(ctx context.Context, config gitcli.Config, remoteName, refspec string) error {
	source, refName, _ := strings.Cut(refspec, ":")
	isBranch := strings.HasPrefix(refName, api.BranchRefPrefix) || strings.HasPrefix(refName, api.SubmitRefPrefix)
	mayHaveUnmaterialized := config.Get("core.sparsecheckout") == "true" || snapshot.HasUnmaterializedVersions(os.Getenv("GIT_DIR"))
	if source == "" || !isBranch || !mayHaveUnmaterialized || os.Getenv(worktree.SkipVariable) != "" || config.Get(overwriteUnseenKey) == "true" {
		return nil
	}
	repo, err := gitrepo.Open(ctx, "")
	if err != nil {
		return err
	}
	commit, err := repo.ResolveCommit(ctx, source)
	if err != nil || repo.Remote != remoteName {
		return err
	}
	paths, err := snapshot.ListUnmaterializedEdits(ctx, repo, nil, commit)
	if len(paths) == 0 {
		return err
	}
	var rescuePrefix advice.Script
	if branch, isLocalBranch := strings.CutPrefix(source, api.BranchRefPrefix); isLocalBranch && branch != repo.Branch {
		rescuePrefix = advice.Run("git switch", branch)
	}
	return refuseUnmaterializedPaths(repo, paths, rescuePrefix,
		advice.Run("git -c", overwriteUnseenKey+"=true", "push", remoteName, refspec))
}

func refuseUnmaterializedPaths(repo *gitrepo.Repository, paths []string, rescuePrefix, overwriteCommand advice.Script) error {
	return advice.Refuse(refusal.CodeLocalEdits,
		"Your edit lacks the content of "+refusal.DescribePaths(paths)+": "+unmaterializedCause+". Nothing was pushed.",
		advice.NewRemedy("Save your version, and return to the branch's",
			rescuePrefix, advice.Run("git causal rescue", sliceutil.MapSlice(paths, repo.GetRelativePath)...)),
		advice.NewRemedy("Or, to replace that content on purpose", overwriteCommand))
}

// MarkPlaceholders corrects the reports of placeholders, and of the edits of a version that was never on disk.
func MarkPlaceholders(ctx context.Context, repo *gitrepo.Repository, reports []filestate.FileReport) error {
	var paths, editedPaths, placeholderPaths []string
	for _, report := range reports {
		paths = append(paths, report.Path)
		if report.Change == changeset.ChangeUncommitted {
			editedPaths = append(editedPaths, report.Path)
		}
	}
	files, err := repo.Trees.LookUpFiles(repo.Head, paths)
	if err != nil {
		return err
	}
	placeholders, err := snapshot.SelectPlaceholders(ctx, repo, files)
	if err != nil {
		return err
	}
	for _, file := range placeholders {
		placeholderPaths = append(placeholderPaths, file.Path)
	}
	overwrittenPaths, err := snapshot.ListUnmaterializedEdits(ctx, repo, editedPaths, repo.Head)
	isPlaceholder, isOverwritten := pathspec.MatchFiles(placeholderPaths), pathspec.MatchFiles(overwrittenPaths)
	for index := range reports {
		switch report := &reports[index]; {
		case isPlaceholder(report.Path):
			report.IsSafeToEdit = false
			report.Problem = cmp.Or(report.Problem, "The file is a placeholder: its content was not downloaded.")
			if report.NextCommand == nil {
				report.NextCommand = advice.Run("git causal download")
			}
		case isOverwritten(report.Path):
			report.IsSafeToEdit, report.IsSafeToPush = false, false
			report.Problem = "Your edit lacks the file's content: " + unmaterializedCause + "."
			report.NextCommand = advice.Run("git causal rescue", repo.GetRelativePath(report.Path))
		}
	}
	return err
}
