// Package subprocess runs a net/rpc service in a second copy of this program.
//
// Go schedules goroutines without priorities, so bursts of work in one part of
// a load driver would delay, and be measured in, another part. Separate
// processes also have separate limits on open files.
package subprocess

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"sync/atomic"
)

// serviceVariable names the service in the environment of a child.
const serviceVariable = "CAUSAL_BENCH_SERVICE"

// Service describes an RPC service.
type Service struct {
	Name string
	// New returns the receiver. It is closed when the caller disconnects.
	New func() io.Closer
	// HasLowPriority makes the service yield the cores that it shares with its parent.
	HasLowPriority bool
}

// canStartChildren reports that this program calls ServeIfChild.
var canStartChildren atomic.Bool

// pipes joins the two directions of the connection to a child.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// ServeIfChild never returns in a process that Start started. In a program
// that does not call it first, such as a test, services run in goroutines.
func ServeIfChild(services ...Service) {
	for _, service := range services {
		if service.Name == os.Getenv(serviceVariable) {
			service.serve(pipes{os.Stdin, os.Stdout})
			os.Exit(0)
		}
	}
	canStartChildren.Store(true)
}

func (s Service) serve(connection io.ReadWriteCloser) {
	receiver, server := s.New(), rpc.NewServer()
	defer receiver.Close()
	if err := server.RegisterName(s.Name, receiver); err != nil {
		panic(err) // The receiver's methods have the wrong form.
	}
	server.ServeConn(connection)
}

// Process is a running service. It ends when this process does.
type Process struct {
	name   string
	client *rpc.Client
	// command is nil for a service in a goroutine.
	command *exec.Cmd
}

// Start starts the service, with additional NAME=value entries in its environment.
func (s Service) Start(environment ...string) (*Process, error) {
	if !canStartChildren.Load() {
		near, far := net.Pipe()
		go s.serve(far)
		return &Process{name: s.Name, client: rpc.NewClient(near)}, nil
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(self)
	if s.HasLowPriority {
		command = exec.Command("nice", self)
	}
	command.Env, command.Stderr = append(append(os.Environ(), environment...), serviceVariable+"="+s.Name), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, fmt.Errorf("start the process for %s: %w", s.Name, err)
	}
	return &Process{s.Name, rpc.NewClient(pipes{output, input}), command}, nil
}

// Call calls a method of the service. reply may be nil.
func (p *Process) Call(method string, argument, reply any) error {
	return p.client.Call(p.name+"."+method, argument, reply)
}

// GetPID returns the id of the process that runs the service.
func (p *Process) GetPID() int {
	if p.command == nil {
		return os.Getpid()
	}
	return p.command.Process.Pid
}

// Stop ends the service.
func (p *Process) Stop() {
	_ = p.client.Close()
	if p.command != nil {
		_ = p.command.Wait() // An interrupt from the terminal may have ended it already.
	}
}
