package workcopy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/timing"
)

// indexLockTimeout outlasts the refresh of the index by an editor's "git status".
const indexLockTimeout = 10 * time.Second

// indexCopy is a temporary index, which can replace the worktree's.
type indexCopy struct {
	workingCopy *Copy
	path        string
	// originalContent is the worktree's index at the time of the copy.
	originalContent []byte
	isLocked        bool
}

func (c *Copy) getIndexPath() string { return filepath.Join(c.gitDirectory, "index") }

// copyIndex copies the index into directory. It keeps the modification time, by which Git finds racily clean entries.
func (c *Copy) copyIndex(directory string) (*indexCopy, error) {
	index := &indexCopy{workingCopy: c, path: filepath.Join(directory, "index")}
	err := copyFile(c.getIndexPath(), index.path)
	if err == nil {
		index.originalContent, err = os.ReadFile(index.path)
	}
	return index, ignoreAbsence(err)
}

// withTemporaryIndex calls use with a runner for a copy of the index, which it then discards.
func (c *Copy) withTemporaryIndex(use func(git gitcli.Runner) error) error {
	directory, err := os.MkdirTemp("", "git-causal-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	index, err := c.copyIndex(directory)
	if err != nil {
		return err
	}
	return use(c.Git.WithEnvironment("GIT_INDEX_FILE="+index.path, worktree.SkipVariable+"=1"))
}

// configureGit returns a runner that uses the copy, and neither hooks nor a file system monitor.
func (i *indexCopy) configureGit(git gitcli.Runner) gitcli.Runner {
	return git.WithEnvironment("GIT_INDEX_FILE="+i.path).WithSetting("core.hooksPath", i.path+"-hooks").WithSetting("core.fsmonitor", "false")
}

// lockOriginal takes Git's lock of the worktree's index. It fails if an entry has changed since the copy.
func (i *indexCopy) lockOriginal(ctx context.Context) error {
	originalPath := i.workingCopy.getIndexPath()
	for deadline := time.Now().Add(indexLockTimeout); ctx.Err() == nil; {
		lockFile, err := os.OpenFile(originalPath+".lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if errors.Is(err, fs.ErrExist) && time.Now().Before(deadline) {
			timing.Sleep(ctx, lockRetryInterval)
			continue
		}
		if err != nil {
			return fmt.Errorf("cannot lock the index; if no Git program is running, delete the lock file: %w", err)
		}
		i.isLocked = true
		content, err := os.ReadFile(originalPath)
		err = errors.Join(ignoreAbsence(err), lockFile.Close())
		if err == nil && bytes.Equal(content, i.originalContent) {
			return nil
		}
		// No process runs under the lock, so that a kill rarely leaves it.
		i.unlockOriginal()
		if err != nil {
			return err
		}
		if err := i.acceptRefresh(ctx, content); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// acceptRefresh makes content the original, if it has the same entries.
func (i *indexCopy) acceptRefresh(ctx context.Context, content []byte) error {
	var listings []string
	for _, version := range [][]byte{i.originalContent, content} {
		compared := indexCopy{path: i.path + "-compared"}
		if err := os.WriteFile(compared.path, version, 0o666); err != nil {
			return err
		}
		listing, err := compared.configureGit(i.workingCopy.Git).Read(ctx, "ls-files", "--stage", "--sparse", "-z")
		if err != nil {
			return err
		}
		listings = append(listings, listing)
	}
	if listings[0] != listings[1] {
		return errors.New("another program changed the index, so no file was changed; repeat the command")
	}
	i.originalContent = content
	return nil
}

// replaceOriginal requires the lock, and releases it.
func (i *indexCopy) replaceOriginal() error {
	err := atomicfile.Rename(i.path, i.workingCopy.getIndexPath())
	if err == nil {
		i.unlockOriginal()
	}
	return err
}

func (i *indexCopy) unlockOriginal() {
	if i.isLocked {
		_ = os.Remove(i.workingCopy.getIndexPath() + ".lock") // Git names a lock file that remains.
		i.isLocked = false
	}
}

// setIndexEntries stages files, and removes the absent ones. It reads no working file.
func setIndexEntries(ctx context.Context, git gitcli.Runner, files []File) error {
	records := make([]string, len(files))
	for index, file := range files {
		records[index] = fmt.Sprintf("%o %s\t%s", uint32(file.Mode), file.ID, file.Path)
	}
	return setIndexRecords(ctx, git, records)
}

// setIndexRecords takes the input records of "git update-index --index-info".
func setIndexRecords(ctx context.Context, git gitcli.Runner, records []string) error {
	if len(records) == 0 {
		return nil
	}
	return git.WithInput(gitcli.JoinFields(records)).Run(ctx, "update-index", "-z", "--index-info")
}
