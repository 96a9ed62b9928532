package lfsfiles

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// lfsConfigName is the file in which a repository can set the URL of its Git LFS server.
const lfsConfigName = ".lfsconfig"

// ListLFSURLs returns the Git LFS URLs in the .lfsconfig of the working tree and of every branch.
func ListLFSURLs(ctx context.Context, repo *gitrepo.Repository) ([]string, error) {
	patterns := []string{"refs/heads/", repo.GetTrackingRef("")}
	if isTreeless(repo) {
		patterns = patterns[:1] // Each branch would take a fetch.
	}
	tips, err := repo.Git.Read(ctx, append([]string{"for-each-ref", "--format=%(objectname)"}, patterns...)...)
	if err != nil {
		return nil, err
	}
	return readLFSURLs(ctx, repo, append(strings.Fields(tips), "HEAD"))
}

// ListNewLFSURLs is ListLFSURLs for the working tree, and for the ancestors of tips that no remote-tracking ref has.
func ListNewLFSURLs(ctx context.Context, repo *gitrepo.Repository, tips []oid.ID) ([]string, error) {
	if len(tips) == 0 || isTreeless(repo) {
		return readLFSURLs(ctx, repo, nil)
	}
	// The options that tolerate a tip which was only listed must precede --stdin.
	commits, err := repo.Git.WithInput(gitrepo.FormatIDLines(tips)).Read(ctx, "rev-list", "--missing=allow-any", "--ignore-missing",
		"--full-history", "--stdin", "--not", "--remotes="+repo.Remote, "--", lfsConfigName)
	if err != nil {
		return nil, err
	}
	return readLFSURLs(ctx, repo, strings.Fields(commits))
}

func isTreeless(repo *gitrepo.Repository) bool {
	return strings.HasPrefix(repo.Config.Get("remote."+repo.Remote+".partialclonefilter"), "tree:")
}

// readLFSURLs reads the .lfsconfig of the working tree and of each of revisions.
func readLFSURLs(ctx context.Context, repo *gitrepo.Repository, revisions []string) ([]string, error) {
	blobs, err := listLFSConfigBlobs(ctx, repo, revisions)
	if err != nil {
		return nil, err
	}
	var sources []string
	if repo.IsOnDisk(lfsConfigName) {
		sources = append(sources, "--file="+repo.GetAbsolutePath(lfsConfigName))
	}
	for _, blob := range blobs {
		sources = append(sources, "--blob="+blob)
	}
	var settings gitcli.Config
	for _, source := range sources {
		// A file that is absent or malformed gives Git LFS no URL either.
		output, _ := repo.Git.Read(ctx, "config", "--null", "--list", source)
		settings = append(settings, gitcli.ParseConfig(output)...)
	}
	keys := []string{"lfs.url", "lfs.pushurl", "remote." + repo.Remote + ".lfsurl", "remote." + repo.Remote + ".lfspushurl"}
	var urls []string
	for _, setting := range settings {
		if slices.Contains(keys, setting.Key) {
			urls = append(urls, setting.Value)
		}
	}
	return urls, nil
}

// listLFSConfigBlobs returns the ids of the distinct versions of .lfsconfig in revisions.
func listLFSConfigBlobs(ctx context.Context, repo *gitrepo.Repository, revisions []string) ([]string, error) {
	if len(revisions) == 0 {
		return nil, nil
	}
	const suffix = ":" + lfsConfigName + "\n"
	input := strings.Join(revisions, suffix) + suffix
	output, err := repo.Git.WithInput(input).Read(ctx, "cat-file", "--buffer", "--batch-check=%(objectname)")
	blobs := slices.DeleteFunc(strings.Split(output, "\n"), func(line string) bool {
		_, parseError := oid.Parse(line)
		return parseError != nil // The line says that the commit has no such file.
	})
	slices.Sort(blobs)
	return slices.Compact(blobs), err
}
