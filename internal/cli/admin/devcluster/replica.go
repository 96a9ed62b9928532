package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// stopTimeout is how long Stop waits after SIGTERM before it sends SIGKILL.
	stopTimeout = 30 * time.Second
	// logTailBytes is the length of the log excerpt in an error.
	logTailBytes = 4 << 10
)

// Replica is one causald process, which may be down. Its methods are safe for
// concurrent use.
type Replica struct {
	Name string
	// URL is the base URL for clients.
	URL string
	// PeerAddress is the HOST:PORT of the peer listener.
	PeerAddress   string
	DataDirectory string
	ConfigPath    string
	// LogPath is the file to which every run of the replica appends.
	LogPath string
	// Command starts the replica. It never bootstraps.
	Command []string
	// Environment is added to this process's environment at each Start.
	Environment []string

	mutex   sync.Mutex
	process *os.Process
	exited  chan struct{} // closed when process has ended
	// descendantsExited is closed when the processes that it started have ended too.
	descendantsExited chan struct{}
}

// Start runs Command, and does not wait for the replica to be ready. On Linux
// the process is killed if this one dies.
func (r *Replica) Start() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunningLocked() {
		return fmt.Errorf("replica %s is already running", r.Name)
	}
	logFile, err := os.OpenFile(r.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(r.Command[0], r.Command[1:]...)
	command.Env = append(os.Environ(), r.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	// Every descendant inherits the pipe, so it closes when the last one ends.
	pipeReader, pipeWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer pipeWriter.Close()
	command.ExtraFiles = []*os.File{pipeWriter}
	descendantsExited := make(chan struct{})
	go func() {
		defer close(descendantsExited)
		defer pipeReader.Close()
		_, _ = io.Copy(io.Discard, pipeReader) // Nothing is written, and reading a pipe does not fail.
	}()

	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		// The parent-death signal follows the starting thread, which must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // The log has the cause of an exit.
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start replica %s: %w", r.Name, err)
	}
	r.process, r.exited, r.descendantsExited = command.Process, exited, descendantsExited
	return nil
}

// IsRunning reports whether the last started process has not ended.
func (r *Replica) IsRunning() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isRunningLocked()
}

func (r *Replica) isRunningLocked() bool {
	select {
	case <-r.exited:
		return false
	default:
		return r.process != nil
	}
}

func (r *Replica) getProcess() (process *os.Process, exited <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.process, r.exited
}

// GetPID returns the id of the last started process, or 0.
func (r *Replica) GetPID() int {
	if process, _ := r.getProcess(); process != nil {
		return process.Pid
	}
	return 0
}

// Exited returns a channel that is closed when the last started process ends.
func (r *Replica) Exited() <-chan struct{} {
	_, exited := r.getProcess()
	return exited
}

// sendSignal does nothing if the replica is down.
func (r *Replica) sendSignal(signal os.Signal) {
	if process, _ := r.getProcess(); process != nil {
		_ = process.Signal(signal) // Signaling a child fails only after it has ended.
	}
}

// Pause freezes the process with SIGSTOP, and returns once it has stopped or ended.
func (r *Replica) Pause() {
	for r.IsRunning() {
		r.sendSignal(syscall.SIGSTOP) // Repeated, because a concurrent Resume discards a pending SIGSTOP.
		if isChildStopped(r.GetPID()) {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// Resume ends a Pause.
func (r *Replica) Resume() { r.sendSignal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the process to end.
func (r *Replica) Kill() {
	if process, exited := r.getProcess(); process != nil {
		r.sendSignal(syscall.SIGKILL)
		<-exited
	}
}

// KillAndWaitForGit is Kill that also waits for the replica's git processes,
// which may write to its data directory until they have handled their signal.
func (r *Replica) KillAndWaitForGit() {
	r.Kill()
	r.mutex.Lock()
	descendantsExited := r.descendantsExited
	r.mutex.Unlock()
	if descendantsExited != nil {
		<-descendantsExited
	}
}

// Stop sends SIGTERM and waits for the process to end. If that takes longer
// than stopTimeout, Stop kills it and returns an error.
func (r *Replica) Stop() error {
	process, exited := r.getProcess()
	if process == nil {
		return nil
	}
	r.sendSignal(syscall.SIGTERM)
	r.Resume()
	select {
	case <-exited:
		return nil
	case <-time.After(stopTimeout):
		r.Kill()
		return fmt.Errorf("replica %s did not stop within %v and was killed", r.Name, stopTimeout)
	}
}

// Wipe kills the replica and empties its data directory.
func (r *Replica) Wipe() error {
	r.KillAndWaitForGit()
	return errors.Join(os.RemoveAll(r.DataDirectory), os.Mkdir(r.DataDirectory, 0o700))
}

func (r *Replica) hasData() bool {
	entries, _ := os.ReadDir(r.DataDirectory) // A missing directory has no data.
	return len(entries) > 0
}

// ReadLog returns the replica's log, or the reason why it cannot be read.
func (r *Replica) ReadLog() string {
	text, err := os.ReadFile(r.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(text)
}

// ReadLogTail returns the end of ReadLog.
func (r *Replica) ReadLogTail() string {
	text := r.ReadLog()
	return text[max(0, len(text)-logTailBytes):]
}
