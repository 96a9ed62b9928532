package repogen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"causal.example/causal/api"
)

// WriteBare writes the repository to a new bare Git repository, with its LFS
// objects where git-lfs keeps them.
func (r *Repository) WriteBare(ctx context.Context, gitDirectory string) error {
	if _, err := os.Stat(gitDirectory); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("output directory %q must not exist", gitDirectory)
	}
	if err := os.MkdirAll(gitDirectory, 0o777); err != nil {
		return err
	}
	runGit := func(input io.Reader, arguments ...string) error {
		command := exec.CommandContext(ctx, "git", append([]string{"--git-dir=" + gitDirectory}, arguments...)...)
		command.Stdin = input
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("git %s: %w: %s", arguments[0], err, output)
		}
		return nil
	}
	indexPack := func(batch *Batch) error {
		return runGit(new(net.Buffers(slices.Clone(batch.Pack))), "index-pack", "--stdin", "--fix-thin")
	}
	if err := runGit(nil, "init", "--bare", "--initial-branch="+api.DefaultBranch); err != nil {
		return err
	}
	if err := indexPack(r.Batches[0]); err != nil {
		return err
	}
	tasks := newTaskGroup()
	for _, batch := range r.Batches[1:] {
		tasks.Go(func() error { return indexPack(batch) })
	}
	tasks.Go(func() error { return r.writeLFSObjects(filepath.Join(gitDirectory, "lfs", "objects")) })
	if err := tasks.Wait(); err != nil {
		return err
	}
	var updates bytes.Buffer
	for _, branch := range r.Branches {
		fmt.Fprintf(&updates, "create refs/heads/%s %s\n", branch.Name, branch.Tip)
	}
	if err := runGit(&updates, "update-ref", "--stdin"); err != nil {
		return err
	}
	return runGit(nil, "pack-refs", "--all")
}

func (r *Repository) writeLFSObjects(objectsDirectory string) error {
	for number := range r.LFSObjectCount {
		object := NewLFSObject(r.Seed, uint64(number))
		name := object.Pointer.OID
		parent := filepath.Join(objectsDirectory, name[:2], name[2:4])
		if err := os.MkdirAll(parent, 0o777); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(parent, name), object.Content, 0o666); err != nil {
			return err
		}
	}
	return nil
}
