package workcopy

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// lfsConfigName is the file in which a repository can set the URL of its Git LFS server.
const lfsConfigName = ".lfsconfig"

// ListLFSURLs returns the Git LFS URLs in the .lfsconfig of the working tree and of every branch.
func (c *Copy) ListLFSURLs(ctx context.Context) ([]string, error) {
	patterns := []string{"refs/heads/", c.GetTrackingRef("")}
	if c.isTreeless() {
		patterns = patterns[:1] // Each branch would take a fetch.
	}
	tips, err := c.Git.Read(ctx, append([]string{"for-each-ref", "--format=%(objectname)"}, patterns...)...)
	if err != nil {
		return nil, err
	}
	return c.readLFSURLs(ctx, append(strings.Fields(tips), "HEAD"))
}

// ListNewLFSURLs is ListLFSURLs for the working tree, and for the ancestors of tips that no remote-tracking ref has.
func (c *Copy) ListNewLFSURLs(ctx context.Context, tips []oid.ID) ([]string, error) {
	if len(tips) == 0 || c.isTreeless() {
		return c.readLFSURLs(ctx, nil)
	}
	// The options that tolerate a tip which was only listed must precede --stdin.
	commits, err := c.Git.WithInput(formatIDLines(tips)).Read(ctx, "rev-list", "--missing=allow-any", "--ignore-missing",
		"--full-history", "--stdin", "--not", "--remotes="+c.Remote, "--", lfsConfigName)
	if err != nil {
		return nil, err
	}
	return c.readLFSURLs(ctx, strings.Fields(commits))
}

func (c *Copy) isTreeless() bool {
	return strings.HasPrefix(c.Config.Get("remote."+c.Remote+".partialclonefilter"), "tree:")
}

// readLFSURLs reads the .lfsconfig of the working tree and of each of revisions.
func (c *Copy) readLFSURLs(ctx context.Context, revisions []string) ([]string, error) {
	blobs, err := c.listLFSConfigBlobs(ctx, revisions)
	if err != nil {
		return nil, err
	}
	var sources []string
	if c.IsOnDisk(lfsConfigName) {
		sources = append(sources, "--file="+c.GetAbsolutePath(lfsConfigName))
	}
	for _, blob := range blobs {
		sources = append(sources, "--blob="+blob)
	}
	var settings gitcli.Config
	for _, source := range sources {
		// A file that is absent or malformed gives Git LFS no URL either.
		output, _ := c.Git.Read(ctx, "config", "--null", "--list", source)
		settings = append(settings, gitcli.ParseConfig(output)...)
	}
	keys := []string{"lfs.url", "lfs.pushurl", "remote." + c.Remote + ".lfsurl", "remote." + c.Remote + ".lfspushurl"}
	var urls []string
	for _, setting := range settings {
		if slices.Contains(keys, setting.Key) {
			urls = append(urls, setting.Value)
		}
	}
	return urls, nil
}

// listLFSConfigBlobs returns the ids of the distinct versions of .lfsconfig in revisions.
func (c *Copy) listLFSConfigBlobs(ctx context.Context, revisions []string) ([]string, error) {
	if len(revisions) == 0 {
		return nil, nil
	}
	const suffix = ":" + lfsConfigName + "\n"
	input := strings.Join(revisions, suffix) + suffix
	output, err := c.Git.WithInput(input).Read(ctx, "cat-file", "--buffer", "--batch-check=%(objectname)")
	blobs := slices.DeleteFunc(strings.Split(output, "\n"), func(line string) bool {
		_, parseError := oid.Parse(line)
		return parseError != nil // The line says that the commit has no such file.
	})
	slices.Sort(blobs)
	return slices.Compact(blobs), err
}
