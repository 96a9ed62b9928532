package lfsfiles

import (
	"context"
	"os"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// ListLFSURLs returns the Git LFS URLs in the .lfsconfig of the working tree and of every branch.
func ListLFSURLs(ctx context.Context, repo *gitrepo.Repository) ([]string, error) {
	tips, err := repo.Refs.ListIDs(ctx, refdb.BranchPrefix)
	// In a treeless clone, each branch would take a fetch.
	if err == nil && !isTreeless(repo) {
		var pushedTips []oid.ID
		pushedTips, err = repo.ListPushedTips(ctx)
		tips = append(tips, pushedTips...)
	}
	if err != nil {
		return nil, err
	}
	return readLFSURLs(repo, append(tips, repo.Head))
}

// ListNewLFSURLs is ListLFSURLs for the working tree, and for the ancestors of tips that no remote-tracking ref has.
func ListNewLFSURLs(ctx context.Context, repo *gitrepo.Repository, tips []oid.ID) ([]string, error) {
	if len(tips) == 0 || isTreeless(repo) {
		return readLFSURLs(repo, nil)
	}
	// The options that tolerate a tip which was only listed must precede --stdin.
	commits, err := gitrepo.ReadIDs(ctx, repo.Git.WithInput(gitrepo.FormatIDLines(tips)), "rev-list", "--missing=allow-any", "--ignore-missing",
		"--full-history", "--stdin", "--not", "--remotes="+repo.Remote, "--", object.LFSConfigName)
	if err != nil {
		return nil, err
	}
	return readLFSURLs(repo, commits)
}

func isTreeless(repo *gitrepo.Repository) bool {
	return strings.HasPrefix(repo.Config.Get("remote."+repo.Remote+".partialclonefilter"), "tree:")
}

// readLFSURLs reads the .lfsconfig of the working tree and of each of commits.
func readLFSURLs(repo *gitrepo.Repository, commits []oid.ID) ([]string, error) {
	var blobs []oid.ID
	var urls []string
	for _, commit := range commits {
		root, err := repo.Trees.GetRoot(commit)
		if err != nil {
			return nil, err
		}
		file, err := repo.Trees.LookUpExact(root, object.LFSConfigName)
		if err != nil {
			return nil, err
		}
		if file.Mode.IsBlob() && !file.Mode.IsRegular() {
			urls = append(urls, object.UnknownLFSURL) // Git LFS follows a symbolic link.
		} else if file.Mode.IsBlob() && !slices.Contains(blobs, file.ID) {
			blobs = append(blobs, file.ID)
		}
	}
	// A file that cannot be read gives Git LFS no URL either.
	content, _ := os.ReadFile(repo.GetAbsolutePath(object.LFSConfigName))
	urls = append(urls, object.ListLFSEndpointURLs(content, repo.Remote)...)
	_ = repo.Objects.Prefetch(blobs)
	for _, blob := range blobs {
		content, _ := repo.Objects.ReadBlob(blob)
		urls = append(urls, object.ListLFSEndpointURLs(content, repo.Remote)...)
	}
	return urls, nil
}
