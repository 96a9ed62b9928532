package model_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"causal.example/causal/internal/testing/testcluster"
)

// shell runs command lines in a directory, isolated from the machine's configuration.
type shell struct {
	directory   string
	environment []string
}

type result struct {
	exitCode int
	output   string
	// failedCommand is the Git command that ended the command line by failing, or "".
	failedCommand string
}

const (
	failureSeparator = "\x1e"
	// gitWrapper ends the output of a failed Git command with failureSeparator and that command.
	gitWrapper = `git() { command git "$@" || { code=$?; echo "` + failureSeparator + `git $*" >&2; return $code; }; }; `
)

var failurePattern = regexp.MustCompile(failureSeparator + `(.*)\n`)

// run returns the exit code -1 for a command that timed out.
func (s shell) run(commandLine string, environment ...string) result {
	return s.runCommandLine(commandLine, environment, false)
}

// runCommandLine is run. With separatesStreams, the output of a successful command is its standard output alone.
func (s shell) runCommandLine(commandLine string, environment []string, separatesStreams bool) result {
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-c", gitWrapper+commandLine)
	command.Dir, command.Env = s.directory, slices.Concat(s.environment, environment)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = 10 * time.Second
	captured, err := testcluster.CaptureOutput(command, separatesStreams)
	if command.ProcessState == nil {
		abortOnError(err)
	}
	output := captured.Combined
	if separatesStreams && err == nil {
		output = captured.Stdout
	}
	finished := result{
		exitCode: command.ProcessState.ExitCode(),
		output:   strings.TrimSpace(failurePattern.ReplaceAllString(output, "")),
	}
	if failures := failurePattern.FindAllStringSubmatch(output, -1); failures != nil && finished.exitCode != 0 {
		finished.failedCommand = failures[len(failures)-1][1]
	}
	return finished
}

// mustRun returns the standard output of a command line that must succeed.
func (s shell) mustRun(commandLine string, environment ...string) string {
	finished := s.runCommandLine(commandLine, environment, true)
	if finished.exitCode != 0 {
		abortOnError(fmt.Errorf("%s: exit code %d: %s", commandLine, finished.exitCode, finished.output))
	}
	return finished.output
}

// workingCopy is a clone, or a worktree of one.
type workingCopy struct {
	shell
	name string
	user string
	// gitDirectory has HEAD. commonDirectory has the refs, and differs in a linked worktree.
	gitDirectory, commonDirectory string
	// isStock means that "git causal setup" has not run.
	isStock   bool
	isOffline bool
	// deferredAdvice was printed while the working copy was offline.
	deferredAdvice []advice
	// resolvedPaths are the text files whose conflict markers the user has removed.
	resolvedPaths set
	// regainedEdits are those that commands with a rescue have added to the working tree during the unfinished merge.
	regainedEdits set
	// ownChanges has the digest of each uncommitted change that the user, a restore or stock Git made, by path.
	ownChanges map[string]string
	// accidentalDeletes are those of ownChanges that a failed checkout made. The user denies having made them on purpose.
	accidentalDeletes set
	state             localState
	// conflicts caches listConflicts for the index file whose content is conflictsIndex.
	conflicts      []string
	conflictsIndex string
}

// localState is everything in a working copy that can hold an edit.
type localState struct {
	// branch is empty if HEAD is detached.
	branch string
	head   string
	// tips are the commits of the local branches, by name.
	tips    map[string]string
	stashes []string
	// autostashes has the stash of an unfinished "git rebase --autostash". Git applies it when the rebase ends, and does not list it.
	autostashes []string
	files       snapshot
	// operation is the unfinished Git command, or "".
	operation string
}

func (c *workingCopy) getPath(path string) string { return filepath.Join(c.directory, path) }

// readOptionalFile returns "" for a file that does not exist.
func readOptionalFile(path string) string {
	content, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		abortOnError(err)
	}
	return string(content)
}

// writeFile replaces a file, even a read-only one.
func writeFile(path, content string) {
	abortOnError(os.MkdirAll(filepath.Dir(path), 0o700))
	abortOnError(os.RemoveAll(path))
	abortOnError(os.WriteFile(path, []byte(content), 0o600))
}

func (c *workingCopy) readFiles(contents contentStore) snapshot {
	files := snapshot{}
	abortOnError(fs.WalkDir(os.DirFS(c.directory), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case path == ".git" && entry.IsDir():
			return fs.SkipDir
		case path != ".git" && path != attributesPath && !entry.IsDir():
			files[path] = contents.parseContent(path, readOptionalFile(c.getPath(path)))
		}
		return nil
	}))
	return files
}

func (c *workingCopy) readState(contents contentStore) localState {
	state := localState{tips: c.readBranches(), files: c.readFiles(contents), operation: c.readOperation()}
	state.head = strings.TrimSpace(readOptionalFile(filepath.Join(c.gitDirectory, "HEAD")))
	if branch, isAttached := strings.CutPrefix(state.head, "ref: refs/heads/"); isAttached {
		state.branch, state.head = branch, state.tips[branch]
	}
	for line := range strings.Lines(readOptionalFile(filepath.Join(c.commonDirectory, "logs", "refs", "stash"))) {
		state.stashes = append(state.stashes, strings.Fields(line)[1])
	}
	state.autostashes = strings.Fields(readOptionalFile(filepath.Join(c.gitDirectory, "rebase-merge", "autostash")))
	return state
}

// readBranches reads the files of the local branches, which saves a process for each command.
func (c *workingCopy) readBranches() map[string]string {
	tips := map[string]string{}
	for line := range strings.Lines(readOptionalFile(filepath.Join(c.commonDirectory, "packed-refs"))) {
		if id, branch, isBranch := strings.Cut(strings.TrimSpace(line), " refs/heads/"); isBranch {
			tips[branch] = id
		}
	}
	directory := filepath.Join(c.commonDirectory, "refs", "heads")
	abortOnError(fs.WalkDir(os.DirFS(directory), ".", func(branch string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			tips[branch] = strings.TrimSpace(readOptionalFile(filepath.Join(directory, branch)))
		}
		return err
	}))
	return tips
}

func (c *workingCopy) readOperation() string {
	for _, marker := range [][2]string{
		{"rebase-merge", "rebase"}, {"MERGE_HEAD", "merge"},
		{"CHERRY_PICK_HEAD", "cherry-pick"}, {"REVERT_HEAD", "revert"},
	} {
		if _, err := os.Stat(filepath.Join(c.gitDirectory, marker[0])); err == nil {
			return marker[1]
		}
	}
	return ""
}

func (c *workingCopy) listConflicts() []string {
	index := readOptionalFile(filepath.Join(c.gitDirectory, "index"))
	if index == c.conflictsIndex {
		return c.conflicts
	}
	paths := set{}
	for line := range strings.Lines(c.mustRun("git ls-files --unmerged")) {
		_, path, _ := strings.Cut(strings.TrimSpace(line), "\t")
		paths[path] = true
	}
	c.conflicts, c.conflictsIndex = paths.listSorted(), index
	return c.conflicts
}

// resolveRevision returns "" for a revision that the working copy does not have.
func (c *workingCopy) resolveRevision(revision string) string {
	resolved := c.run("git rev-parse --quiet --verify '" + revision + "'")
	if resolved.exitCode != 0 {
		return ""
	}
	return resolved.output
}

// resolveTextConflicts edits the text files as a user would, without staging them.
func (c *workingCopy) resolveTextConflicts() {
	for _, path := range append(slices.Collect(maps.Keys(c.state.files)), attributesPath) {
		if content := readOptionalFile(c.getPath(path)); !isBinaryPath(path) && conflictPattern.MatchString(content) {
			writeFile(c.getPath(path), resolveConflicts(content))
			c.resolvedPaths[path] = true
		}
	}
}

// hasBinaryConflict reports a conflict that a text editor cannot resolve, because it has no markers.
func (c *workingCopy) hasBinaryConflict() bool {
	return slices.ContainsFunc(c.listConflicts(), func(path string) bool {
		hadMarkers := c.resolvedPaths[path] || conflictPattern.MatchString(readOptionalFile(c.getPath(path)))
		return isBinaryPath(path) || !hadMarkers
	})
}
