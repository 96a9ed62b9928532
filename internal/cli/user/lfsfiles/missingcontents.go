package lfsfiles

import (
	"context"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/oid"
)

// FetchTrackedBranches updates the remote-tracking refs of the remote's own refspecs.
func FetchTrackedBranches(ctx context.Context, repo *gitrepo.Repository) error {
	return gittransfer.WithProgress(repo).Run(ctx, "fetch", gittransfer.GetProgressOption(repo), "--no-tags", "--no-prune", "--no-write-fetch-head",
		"--no-recurse-submodules", "--no-auto-maintenance", "--", repo.Remote)
}

// ListIntroducedPointerFiles returns the versions that the unpushed ancestors of tip add.
func ListIntroducedPointerFiles(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) ([]PointerFile, error) {
	files, err := gitrepo.ListCommittedFiles(ctx, repo.Git, tip.String(), "--not", "--remotes="+repo.Remote)
	if err != nil {
		return nil, err
	}
	return SelectPointerFiles(ctx, repo, files)
}

// ListAbsentVersions returns the versions that the unpushed ancestors of tip
// add and whose blobs this partial clone has not downloaded. It downloads nothing.
func ListAbsentVersions(ctx context.Context, repo *gitrepo.Repository, tip oid.ID) (versions []trees.File, _ error) {
	output, err := repo.Git.Read(ctx, "rev-list", "--objects", "--quiet", "--missing=print", tip.String(), "--not", "--remotes="+repo.Remote)
	if err != nil || output == "" {
		return nil, err
	}
	isAbsent := map[string]bool{}
	for field := range strings.FieldsSeq(output) {
		isAbsent[strings.TrimPrefix(field, "?")] = true
	}
	commits, err := history.ListUnpushed(ctx, repo, tip)
	for _, commit := range commits {
		differences, err := history.DiffWithParent(repo, commit)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			if isAbsent[difference.New.ID.String()] {
				versions = append(versions, difference.New)
			}
		}
	}
	return versions, err
}
