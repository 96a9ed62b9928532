package workcopy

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
	commits, trees, drafts sync.Map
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

func (r *objectReader) read(git gitcli.Runner, id oid.ID, expectedType object.Type) (content []byte, err error) {
	err = r.stream(git, id, expectedType, func(reader io.Reader, size int64) error {
		content = make([]byte, size)
		_, err := io.ReadFull(reader, content)
		return err
	})
	return content, err
}

// stream passes an object to consume, which need not read all of it.
func (r *objectReader) stream(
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
func (c *Copy) ReadCommit(id oid.ID) (*object.Commit, error) {
	if cached, ok := c.objects.commits.Load(id); ok {
		return cached.(*object.Commit), nil
	}
	content, err := c.objects.read(c.Git, id, object.TypeCommit)
	if err != nil {
		return nil, err
	}
	commit, err := object.ParseCommit(content)
	if err == nil {
		c.objects.commits.Store(id, commit)
	}
	return commit, err
}

// writeObjects stores objects of one type with one process and returns their ids.
func (c *Copy) writeObjects(ctx context.Context, objectType object.Type, contents ...[]byte) ([]oid.ID, error) {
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
	return c.HashFiles(ctx, paths, "-w", "--no-filters", "-t", objectType.String())
}

var pathEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`, "\r", `\r`)

// quoteLine returns path as a line of input for Git, which unquotes it.
func quoteLine(path string) string { return `"` + pathEscaper.Replace(path) + "\"\n" }

// HashFiles returns the object id of each file on disk, after its clean filter.
// options are further options of "git hash-object".
func (c *Copy) HashFiles(ctx context.Context, paths []string, options ...string) ([]oid.ID, error) {
	var input strings.Builder
	for _, path := range paths {
		input.WriteString(quoteLine(path))
	}
	return readIDs(ctx, c.Git.WithInput(input.String()), append([]string{"hash-object", "--stdin-paths"}, options...)...)
}
