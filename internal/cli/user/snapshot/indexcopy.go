package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/timing"
)

// indexLockTimeout outlasts the refresh of the index by an editor's "git status".
const indexLockTimeout = 10 * time.Second

// IndexCopy is a temporary index, which can replace the worktree's.
type IndexCopy struct {
	repo *gitrepo.Repository
	path string
	// originalContent is the worktree's index at the time of the copy.
	originalContent []byte
	isLocked        bool
}

func GetIndexPath(repo *gitrepo.Repository) string { return filepath.Join(repo.GitDirectory, "index") }

// CopyIndex copies the index into directory. It keeps the modification time, by which Git finds racily clean entries.
func CopyIndex(repo *gitrepo.Repository, directory string) (*IndexCopy, error) {
	index := &IndexCopy{repo: repo, path: filepath.Join(directory, "index")}
	err := CopyFile(GetIndexPath(repo), index.path)
	if err == nil {
		index.originalContent, err = os.ReadFile(index.path)
	}
	return index, gitrepo.IgnoreAbsence(err)
}

// WithTemporaryIndex calls use with a runner for a copy of the index, which it then discards.
func WithTemporaryIndex(repo *gitrepo.Repository, use func(git gitcli.Runner) error) error {
	directory, err := os.MkdirTemp("", "git-causal-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	index, err := CopyIndex(repo, directory)
	if err != nil {
		return err
	}
	return use(repo.Git.WithEnvironment("GIT_INDEX_FILE="+index.path, worktree.SkipVariable+"=1"))
}

// ConfigureGit returns a runner that uses the copy, and neither hooks nor a file system monitor.
func (i *IndexCopy) ConfigureGit(git gitcli.Runner) gitcli.Runner {
	return git.WithEnvironment("GIT_INDEX_FILE="+i.path).WithSetting("core.hooksPath", i.path+"-hooks").WithSetting("core.fsmonitor", "false")
}

// LockOriginal takes Git's lock of the worktree's index. It fails if an entry has changed since the copy.
func (i *IndexCopy) LockOriginal(ctx context.Context) error {
	originalPath := GetIndexPath(i.repo)
	for deadline := time.Now().Add(indexLockTimeout); ctx.Err() == nil; {
		lockFile, err := os.OpenFile(originalPath+".lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if errors.Is(err, fs.ErrExist) && time.Now().Before(deadline) {
			timing.Sleep(ctx, LockRetryInterval)
			continue
		}
		if err != nil {
			return fmt.Errorf("cannot lock the index; if no Git program is running, delete the lock file: %w", err)
		}
		i.isLocked = true
		content, err := os.ReadFile(originalPath)
		err = errors.Join(gitrepo.IgnoreAbsence(err), lockFile.Close())
		if err == nil && bytes.Equal(content, i.originalContent) {
			return nil
		}
		// No process runs under the lock, so that a kill rarely leaves it.
		i.UnlockOriginal()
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
func (i *IndexCopy) acceptRefresh(ctx context.Context, content []byte) error {
	var listings []string
	for _, version := range [][]byte{i.originalContent, content} {
		compared := IndexCopy{path: i.path + "-compared"}
		if err := os.WriteFile(compared.path, version, 0o666); err != nil {
			return err
		}
		listing, err := compared.ConfigureGit(i.repo.Git).Read(ctx, "ls-files", "--stage", "--sparse", "-z")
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

// ReplaceOriginal requires the lock, and releases it.
func (i *IndexCopy) ReplaceOriginal() error {
	err := atomicfile.Rename(i.path, GetIndexPath(i.repo))
	if err == nil {
		i.UnlockOriginal()
	}
	return err
}

func (i *IndexCopy) UnlockOriginal() {
	if i.isLocked {
		_ = os.Remove(GetIndexPath(i.repo) + ".lock") // Git names a lock file that remains.
		i.isLocked = false
	}
}

// SetIndexEntries stages files, and removes the absent ones. It reads no working file.
func SetIndexEntries(ctx context.Context, git gitcli.Runner, files []gitrepo.File) error {
	records := make([]string, len(files))
	for index, file := range files {
		records[index] = fmt.Sprintf("%o %s\t%s", uint32(file.Mode), file.ID, file.Path)
	}
	return SetIndexRecords(ctx, git, records)
}

// SetIndexRecords takes the input records of "git update-index --index-info".
func SetIndexRecords(ctx context.Context, git gitcli.Runner, records []string) error {
	if len(records) == 0 {
		return nil
	}
	return git.WithInput(gitcli.JoinFields(records)).Run(ctx, "update-index", "-z", "--index-info")
}

// CopyFile copies a regular file with its mode and modification time, a symbolic link or an empty directory.
func CopyFile(source, destination string) error {
	if target, err := os.Readlink(source); err == nil {
		return os.Symlink(target, destination)
	}
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		return os.Mkdir(destination, 0o777)
	}
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close(), os.Chtimes(destination, time.Time{}, info.ModTime()))
}

const LockRetryInterval = 20 * time.Millisecond
