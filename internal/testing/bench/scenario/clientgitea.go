package scenario

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"

	"causal.example/causal/internal/testing/bench/protocol"
)

const (
	comparedCycleCount = 5
	causalCycleName    = "whole cycle without load, large working copy"
	giteaCycleName     = "whole cycle with stock clients on Gitea, large working copy"
)

// compareWithGitea alternates the main job in the large working copy with the same job on Gitea, in a stock clone of the same files.
// Each cycle takes a teammate's edit, locks the file, publishes another edit and releases the lock.
func (c *clientBenchmark) compareWithGitea(ctx context.Context) error {
	return c.runWithGitea(ctx, func(address string, users []*protocol.User, directory string) error {
		artist, teammate := *c.large, *c.teammate
		for index, clone := range []*workingCopy{&artist, &teammate} {
			clone.directory, clone.gitURL = filepath.Join(directory, users[index].Name), formatGiteaURL(address, users[index])
		}
		if err := c.copyToGitea(ctx, &artist, &teammate); err != nil {
			return err
		}
		giteaFile := c.teamFile
		for range comparedCycleCount {
			if err := c.editUntimed(ctx, c.teammate, &c.teamFile, smallAssetSize); err != nil {
				return err
			}
			if err := c.timeStep(causalCycleName, func() error { return c.editUntimed(ctx, c.large, &c.teamFile, smallAssetSize) }); err != nil {
				return err
			}
			if err := c.editOnGitea(ctx, &teammate, &giteaFile); err != nil {
				return err
			}
			if err := c.timeStep(giteaCycleName, func() error { return c.editOnGitea(ctx, &artist, &giteaFile) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// copyToGitea pushes the files of c.large as one commit from the new clone artist, and gives teammate a sparse clone of it.
func (c *clientBenchmark) copyToGitea(ctx context.Context, artist, teammate *workingCopy) error {
	if err := c.editUntimed(ctx, c.large, &c.teamFile, smallAssetSize); err != nil {
		return err
	}
	err := os.CopyFS(artist.directory, os.DirFS(c.large.directory))
	if err := errors.Join(err, os.RemoveAll(filepath.Join(artist.directory, ".git")), os.Mkdir(teammate.directory, 0o700)); err != nil {
		return err
	}
	err = artist.runGit(ctx, []string{"init", "--initial-branch", "main"}, []string{"remote", "add", "origin", artist.gitURL},
		[]string{"lfs", "install", "--local"}, []string{"config", "lfs.locksverify", "true"},
		[]string{"add", "."}, []string{"commit", "--quiet", "-m", "Add the files"}, []string{"gc", "--quiet"},
		[]string{"push", "--set-upstream", "origin", "main"}, []string{"status"})
	if err != nil {
		return err
	}
	return teammate.runGit(ctx, []string{"clone", "--sparse", "--branch", "main", teammate.gitURL, "."},
		[]string{"sparse-checkout", "set", path.Dir(c.teamFile.path)})
}

// editOnGitea is editUntimed with stock commands.
func (c *clientBenchmark) editOnGitea(ctx context.Context, clone *workingCopy, file *sharedFile) error {
	if err := clone.runGit(ctx, []string{"pull", "--ff-only"}, []string{"lfs", "lock", file.path}); err != nil {
		return err
	}
	if err := errors.Join(clone.checkFile(file.path, file.headOID), c.writeEdit(clone, file, smallAssetSize)); err != nil {
		return err
	}
	return c.timePublish(ctx, "", clone, file, []string{"add", file.path}, []string{"commit", "-m", "Edit"}, []string{"push"}, []string{"lfs", "unlock", file.path})
}
