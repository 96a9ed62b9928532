package workcopy

import (
	"bufio"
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
	"causal.example/causal/internal/git/lfspointer"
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

func (r *objectReader) read(git gitcli.Runner, id oid.ID, expectedType object.Type) ([]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.command == nil {
		if err := r.start(git); err != nil {
			return nil, err
		}
	}
	if _, err := fmt.Fprintln(r.requests, id); err != nil {
		return nil, fmt.Errorf("request %s %s: %w", expectedType, id, err)
	}
	header, err := r.responses.ReadString('\n')
	if err != nil {
		return nil, fmt.Errorf("read %s %s: %w", expectedType, id, err)
	}
	var name, actualType string
	var size int
	if _, err := fmt.Sscan(header, &name, &actualType, &size); err != nil {
		return nil, fmt.Errorf("%s %s is not in the clone", expectedType, id)
	}
	content := make([]byte, size+len("\n"))
	if _, err := io.ReadFull(r.responses, content); err != nil {
		return nil, fmt.Errorf("read %s %s: %w", expectedType, id, err)
	}
	if actualType != expectedType.String() {
		return nil, fmt.Errorf("object %s is a %s; expected a %s", id, actualType, expectedType)
	}
	return content[:size], nil
}

func (r *objectReader) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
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

// ReadSmallFile returns the content that a checkout of file would write, or nil
// if that has more than maxSize bytes.
func (c *Copy) ReadSmallFile(ctx context.Context, file File, maxSize int64) ([]byte, error) {
	sizeText, err := c.Git.Read(ctx, "cat-file", "-s", file.ID.String())
	if size, _ := strconv.ParseInt(sizeText, 10, 64); err != nil || size > maxSize {
		return nil, err
	}
	content, err := c.objects.read(c.Git, file.ID, object.TypeBlob)
	if err != nil {
		return nil, err
	}
	pointer, isPointer := lfspointer.Parse(content)
	if !isPointer {
		return content, nil
	}
	if pointer.Size > maxSize {
		return nil, nil
	}
	smudged, _, err := c.Git.Capture(ctx, "cat-file", "--filters", "--path="+file.Path, file.ID.String())
	return []byte(smudged), err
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
