package gitrepo

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// objectReader reads objects from one "git cat-file" process, started on demand.
type objectReader struct {
	mutex     sync.Mutex
	command   *exec.Cmd
	requests  io.WriteCloser
	responses *bufio.Reader

	// commits, trees and drafts cache decoded objects by id.
	commits, trees, Drafts sync.Map
}

func (r *objectReader) start(git gitcli.Runner) error {
	command := git.NewCommand("cat-file", "--batch")
	requests, err := command.StdinPipe()
	if err != nil {
		return err
	}
	responses, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	r.command, r.requests, r.responses = command, requests, bufio.NewReaderSize(responses, 64<<10)
	return nil
}

func (r *objectReader) Read(git gitcli.Runner, id oid.ID, expectedType object.Type) (content []byte, err error) {
	err = r.Stream(git, id, expectedType, func(reader io.Reader, size int64) error {
		content = make([]byte, size)
		_, err := io.ReadFull(reader, content)
		return err
	})
	return content, err
}

// Stream passes an object to consume, which need not read all of it.
func (r *objectReader) Stream(
	git gitcli.Runner, id oid.ID, expectedType object.Type, consume func(content io.Reader, size int64) error,
) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.sendRequest(git, id); err != nil {
		return fmt.Errorf("request %s %s: %w", expectedType, id, err)
	}
	header, err := r.responses.ReadString('\n')
	if err != nil {
		// A failed download ends the process in a partial clone.
		return fmt.Errorf("read %s %s: %w", expectedType, id, r.stopAfterError(err))
	}
	var name, actualType string
	var size int64
	if _, err := fmt.Sscan(header, &name, &actualType, &size); err != nil {
		return fmt.Errorf("%s %s is not in the clone", expectedType, id)
	}
	content := &io.LimitedReader{R: r.responses, N: size}
	if actualType == expectedType.String() {
		err = consume(content, size)
	} else {
		err = fmt.Errorf("the object is a %s", actualType)
	}
	// A corrupt object ends the process after the header.
	if _, discardError := r.responses.Discard(int(content.N) + len("\n")); discardError != nil {
		err = r.stopAfterError(cmp.Or(err, discardError))
	}
	if err != nil {
		return fmt.Errorf("read %s %s: %w", expectedType, id, err)
	}
	return nil
}

// sendRequest starts a process if there is none, or if it has exited since its last reply. The caller holds mutex.
func (r *objectReader) sendRequest(git gitcli.Runner, id oid.ID) error {
	if r.command != nil {
		if _, err := fmt.Fprintln(r.requests, id); err == nil {
			return nil
		}
		r.stop()
	}
	if err := r.start(git); err != nil {
		return err
	}
	if _, err := fmt.Fprintln(r.requests, id); err != nil {
		return r.stopAfterError(err)
	}
	return nil
}

// stopAfterError returns cause, an error of a pipe, with the exit status of the process. The caller holds mutex.
func (r *objectReader) stopAfterError(cause error) error {
	command := r.command
	r.stop()
	return fmt.Errorf("%w (git cat-file: %s)", cause, command.ProcessState)
}

func (r *objectReader) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stop()
}

// stop ends the process, if there is one. The caller holds mutex.
func (r *objectReader) stop() {
	if r.command != nil {
		// Every reply was checked when it was read, so the exit status adds nothing.
		_ = r.requests.Close()
		_ = r.command.Wait()
		r.command = nil
	}
}

// ReadCommit returns a commit, which the caller must not modify.
func (repo *Repository) ReadCommit(id oid.ID) (*object.Commit, error) {
	if cached, ok := repo.Objects.commits.Load(id); ok {
		return cached.(*object.Commit), nil
	}
	content, err := repo.Objects.Read(repo.Git, id, object.TypeCommit)
	if err != nil {
		return nil, err
	}
	commit, err := object.ParseCommit(content)
	if err == nil {
		repo.Objects.commits.Store(id, commit)
	}
	return commit, err
}

// WriteObjects stores objects of one type with one process and returns their ids.
func (repo *Repository) WriteObjects(ctx context.Context, objectType object.Type, contents ...[]byte) ([]oid.ID, error) {
	directory, err := os.MkdirTemp("", "git-causal-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	paths := make([]string, len(contents))
	for index, content := range contents {
		paths[index] = filepath.Join(directory, strconv.Itoa(index))
		if err := os.WriteFile(paths[index], content, 0o600); err != nil {
			return nil, err
		}
	}
	return repo.HashFiles(ctx, paths, "-w", "--no-filters", "-t", objectType.String())
}

var pathEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`, "\r", `\r`)

// QuoteLine returns path as a line of input for Git, which unquotes it.
func QuoteLine(path string) string { return `"` + pathEscaper.Replace(path) + "\"\n" }

// HashFiles returns the object id of each file on disk, after its clean filter.
// options are further options of "git hash-object".
func (repo *Repository) HashFiles(ctx context.Context, paths []string, options ...string) ([]oid.ID, error) {
	var input strings.Builder
	for _, path := range paths {
		input.WriteString(QuoteLine(path))
	}
	return ReadIDs(ctx, repo.Git.WithInput(input.String()), append([]string{"hash-object", "--stdin-paths"}, options...)...)
}

// FindSmallBlobs returns the blobs of regular files that are in the clone and have at most maxSize bytes.
func (repo *Repository) FindSmallBlobs(ctx context.Context, files []File, maxSize int) (map[oid.ID]bool, error) {
	var blobs []oid.ID
	for _, file := range files {
		if file.Mode.IsRegular() {
			blobs = append(blobs, file.ID)
		}
	}
	filter := "--filter=blob:limit=" + strconv.Itoa(maxSize+1)
	return repo.FindLocalObjects(ctx, blobs, "--objects", filter, "--filter-provided-objects")
}

// FindLocalObjects returns those of ids that are in the clone and that rev-list prints with options. It fetches none.
func (repo *Repository) FindLocalObjects(ctx context.Context, ids []oid.ID, options ...string) (map[oid.ID]bool, error) {
	isLocal := map[oid.ID]bool{}
	if len(ids) == 0 {
		return isLocal, nil
	}
	arguments := []string{"rev-list", "--no-object-names", "--missing=allow-any", "--ignore-missing"}
	arguments = append(append(arguments, options...), "--stdin")
	found, err := ReadIDs(ctx, repo.Git.WithInput(FormatIDLines(ids)), arguments...)
	for _, id := range found {
		isLocal[id] = true
	}
	return isLocal, err
}

func FormatIDLines(ids []oid.ID) string {
	var lines strings.Builder
	for _, id := range ids {
		lines.WriteString(id.String() + "\n")
	}
	return lines.String()
}

// ListCommittedFiles returns the versions that the commits of revisions add, with the oldest commit's first.
func ListCommittedFiles(ctx context.Context, git gitcli.Runner, revisions ...string) ([]File, error) {
	arguments := append([]string{"log", "--format=", "--topo-order", "--reverse", "--no-show-signature",
		"--diff-merges=first-parent"}, RawDiffOptions...)
	return ListNewFiles(ctx, git.WithSetting("log.showRoot", "true"), append(append(arguments, revisions...), "--"))
}

var RawDiffOptions = []string{"--raw", "-z", "--no-abbrev", "--no-renames"}

// ListNewFiles runs a command that prints a raw diff, and returns its new side.
func ListNewFiles(ctx context.Context, git gitcli.Runner, arguments []string) ([]File, error) {
	output, err := git.Read(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	differences, err := ParseRawDiff(output)
	files := make([]File, len(differences))
	for index, difference := range differences {
		files[index] = difference.New
	}
	return files, err
}
