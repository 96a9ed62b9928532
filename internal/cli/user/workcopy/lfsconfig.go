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

// ListLFSURLs returns the Git LFS URLs that can replace the remote's: those in Git's
// configuration, and in the .lfsconfig of the working tree or of any branch.
func (c *Copy) ListLFSURLs(ctx context.Context) ([]string, error) {
	blobs, err := c.listLFSConfigBlobs(ctx)
	if err != nil {
		return nil, err
	}
	sources := []string{"--file=" + c.GetAbsolutePath(lfsConfigName)}
	for _, blob := range blobs {
		sources = append(sources, "--blob="+blob)
	}
	settings := slices.Clone(c.Config)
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

// listLFSConfigBlobs returns the ids of the distinct versions of .lfsconfig.
func (c *Copy) listLFSConfigBlobs(ctx context.Context) ([]string, error) {
	patterns := []string{"refs/heads/", c.GetTrackingRef("")}
	if strings.HasPrefix(c.Config.Get("remote."+c.Remote+".partialclonefilter"), "tree:") {
		patterns = patterns[:1] // Each branch would take a fetch.
	}
	arguments := append([]string{"for-each-ref", "--format=%(objectname):" + lfsConfigName}, patterns...)
	names, err := c.Git.Read(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	input := "HEAD:" + lfsConfigName + "\n" + names + "\n"
	output, err := c.Git.WithInput(input).Read(ctx, "cat-file", "--buffer", "--batch-check=%(objectname)")
	blobs := slices.DeleteFunc(strings.Split(output, "\n"), func(line string) bool {
		_, parseError := oid.Parse(line)
		return parseError != nil // The line says that the commit has no such file.
	})
	slices.Sort(blobs)
	return slices.Compact(blobs), err
}
