// Package relay runs emulated links in a child process.
//
// In the driver's own process, its garbage collection and its queues of
// runnable goroutines would delay the replicas' messages, and an overloaded
// driver would cause elections.
package relay

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"time"

	"causal.example/causal/internal/netem"
)

// childVariable is set in the environment of the child.
const childVariable = "CAUSAL_BENCH_RELAY"

// pipes joins the two directions of the control connection.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// ServeIfChild never returns in a process that Start started. A program that calls Start must call this first.
func ServeIfChild() {
	if os.Getenv(childVariable) == "" {
		return
	}
	server := rpc.NewServer()
	if err := server.RegisterName("relay", &service{links: map[[2]string]*netem.Link{}}); err != nil {
		panic(err) // The service's methods have the required form.
	}
	server.ServeConn(pipes{os.Stdin, os.Stdout})
	os.Exit(0)
}

// Route describes the connections that the office From opens to Target in the office To.
type Route struct {
	From, To, Target string
	RoundTrip        time.Duration
}

type service struct {
	mutex sync.Mutex
	links map[[2]string]*netem.Link
}

func (s *service) Listen(route Route, address *string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	forward, backward := [2]string{route.From, route.To}, [2]string{route.To, route.From}
	for _, pair := range [][2]string{forward, backward} {
		if s.links[pair] == nil {
			s.links[pair] = &netem.Link{}
		}
		s.links[pair].Update(func(conditions *netem.Conditions) { conditions.Delay = route.RoundTrip / 2 })
	}
	proxy, err := netem.Listen("127.0.0.1:0", route.Target, s.links[forward], s.links[backward])
	if err == nil {
		*address = proxy.GetAddress()
	}
	return err
}

func (s *service) SetBandwidth(bytesPerSecond int64, _ *struct{}) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, link := range s.links {
		link.Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = bytesPerSecond })
	}
	return nil
}

// Relay is the child process. It ends when this process does.
type Relay struct {
	command *exec.Cmd
	client  *rpc.Client
}

// Start runs this program again as the relay.
func Start() (*Relay, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(self)
	command.Env, command.Stderr = append(os.Environ(), childVariable+"=1"), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, fmt.Errorf("start the link relay: %w", err)
	}
	return &Relay{command, rpc.NewClient(pipes{output, input})}, nil
}

// GetPID returns the child's process id.
func (r *Relay) GetPID() int { return r.command.Process.Pid }

// Listen returns a loopback address that leads to the route's target across its link.
func (r *Relay) Listen(route Route) (address string, err error) {
	err = r.client.Call("relay.Listen", route, &address)
	return address, err
}

// SetBandwidth limits each direction of every link. 0 removes the limit.
func (r *Relay) SetBandwidth(bytesPerSecond int64) error {
	return r.client.Call("relay.SetBandwidth", bytesPerSecond, &struct{}{})
}

// Stop ends the child.
func (r *Relay) Stop() {
	_ = r.client.Close()
	_ = r.command.Wait() // An interrupt from the terminal may have ended it already.
}
