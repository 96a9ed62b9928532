package gitstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/git/oid"
)

const (
	maxStderrLength = 4096
	// pipeCloseTimeout bounds the wait for a caller's stream after git has exited or was killed.
	pipeCloseTimeout = 10 * time.Second
	gitNiceness      = 10
)

// gitSettings apply to every git process. The repository's readers may read all
// its objects, so any ID may be wanted. Bitmaps slow down small fetches.
var gitSettings = []string{
	"uploadpack.allowAnySHA1InWant=true",
	"uploadpack.allowFilter=true",
	"pack.useBitmaps=false",
	"pack.writeReverseIndex=false",
	"pack.threads=2",
	"pack.windowMemory=64m",
	"pack.deltaCacheSize=32m",
}

// requestErrorPattern matches the messages with which git upload-pack rejects a client's arguments.
var requestErrorPattern = regexp.MustCompile(`(?im)^fatal: (.*(?:deepen|shallow|filter|unexpected line|protocol error).*)`)

// corruptionPattern matches git's messages about a damaged pack. A wrong ID in an index shows as a missing object.
var corruptionPattern = regexp.MustCompile(`corrupt|unable to read|(missing|bad) (blob |tree )?object`)

// gitCommand is one run of the git program in a repository.
type gitCommand struct {
	arguments   []string
	environment []string
	input       io.Reader
	output      io.Writer
}

// boundedBuffer keeps the first maxStderrLength bytes written to it.
type boundedBuffer struct{ data []byte }

func (b *boundedBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data[:min(len(data), maxStderrLength-len(b.data))]...)
	return len(data), nil
}

// runGit runs git with none of the system's or the user's configuration and environment.
func (r *Repository) runGit(ctx context.Context, command gitCommand) error {
	var arguments []string
	for _, setting := range gitSettings {
		arguments = append(arguments, "-c", setting)
	}
	process := exec.CommandContext(ctx, "git", append(arguments, command.arguments...)...)
	process.Dir = r.directory
	process.Env = append([]string{
		"PATH=" + os.Getenv("PATH"), "GIT_DIR=.", "LC_ALL=C",
		"GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + os.DevNull, "GIT_NO_REPLACE_OBJECTS=1",
	}, command.environment...)
	var stderr boundedBuffer
	process.Stdin, process.Stdout, process.Stderr = command.input, command.output, &stderr
	// upload-pack starts pack-objects, so cancellation kills the process group.
	process.SysProcAttr = newProcessAttributes()
	process.Cancel = func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGKILL) }
	process.WaitDelay = pipeCloseTimeout
	// The parent-death signal is sent when the starting thread ends, so that thread must outlive git.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := process.Start()
	if err == nil {
		// Requests keep their cores. If the priority cannot be lowered, git only competes with them.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, process.Process.Pid, gitNiceness)
		err = process.Wait()
	}
	if err != nil {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if cause := requestErrorPattern.FindSubmatch(stderr.data); cause != nil {
			return newInvalidError("%.200q", cause[1])
		}
		err = fmt.Errorf("git %s: %w: %q", command.arguments[0], err, strings.TrimSpace(string(stderr.data)))
		if corruptionPattern.Match(stderr.data) {
			return r.noteReadError(err)
		}
		return err
	}
	return nil
}

// acquireGitSlot waits for the turn of a git process that generates a pack, and flushes the buffer, which git cannot see.
func (r *Repository) acquireGitSlot(ctx context.Context, slots *semaphore.Weighted) (release func(), err error) {
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release = func() { slots.Release(1) }
	if err := r.Flush(); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// generatePack runs a git command that reads the repository for a client or a peer.
func (r *Repository) generatePack(ctx context.Context, slots *semaphore.Weighted, command gitCommand) error {
	release, err := r.acquireGitSlot(ctx, slots)
	if err != nil {
		return err
	}
	defer release()
	return r.runGit(ctx, command)
}

// WritePack writes a thin pack of what wants reach and haves do not. Haves that
// are not stored are ignored, and without haves the pack is self-contained. A
// missing want gives a *MissingObjectError before any byte is written.
func (r *Repository) WritePack(ctx context.Context, wants, haves []oid.ID, output io.Writer) error {
	var revisions bytes.Buffer
	for _, want := range wants {
		if !r.HasObject(want) {
			return &MissingObjectError{ID: want}
		}
		fmt.Fprintf(&revisions, "%s\n", want)
	}
	if haves = slices.DeleteFunc(slices.Clone(haves), func(have oid.ID) bool { return !r.HasObject(have) }); len(haves) > 0 {
		// For 20,000 scattered files, git takes ten times as long and sends most trees whole.
		reply, err := r.AnswerSmallFetch(ctx, Fetch{Wants: wants, Haves: haves, IsDone: true})
		if err == nil {
			defer reply.Pack.Close()
			return reply.Pack.Write(output)
		}
		if !errors.Is(err, ErrPackTooLarge) {
			return err
		}
	}
	for _, have := range haves {
		fmt.Fprintf(&revisions, "^%s\n", have)
	}
	return r.generatePack(ctx, r.store.replicationSlots, gitCommand{
		arguments: []string{"pack-objects", "--revs", "--thin", "--delta-base-offset", "--stdout", "--quiet"},
		input:     &revisions,
		output:    output,
	})
}

// ServeUploadPack answers one stateless fetch request of protocol version 0, 1 or 2 through the git program.
// It holds a slot until output has taken the reply, so a client's connection belongs behind SpoolOutput.
func (r *Repository) ServeUploadPack(ctx context.Context, protocolVersion int, request io.Reader, output io.Writer) error {
	return r.generatePack(ctx, r.store.gitSlots, gitCommand{
		arguments:   []string{"upload-pack", "--stateless-rpc", "--strict", "."},
		environment: []string{fmt.Sprintf("GIT_PROTOCOL=version=%d", protocolVersion)},
		input:       request,
		output:      output,
	})
}
