package main

import (
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/machine"
	"causal.example/causal/internal/testing/bench/relay"
)

const startTimeout = time.Minute

// server is a child process.
type server struct {
	name    string
	command *exec.Cmd
}

// newCommand returns a command that runs on cores and dies with this process.
func newCommand(cores machine.Cores, commandLine ...string) *exec.Cmd {
	commandLine = cores.WrapCommand(commandLine...)
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func startServer(name string, command *exec.Cmd) (*server, error) {
	command.Stderr = os.Stderr
	return &server{name, command}, command.Start()
}

// kill is idempotent.
func (s *server) kill() {
	_ = s.command.Process.Kill()
	_ = s.command.Wait()
}

func listProcesses(servers ...*server) []machine.Process {
	var processes []machine.Process
	for _, server := range servers {
		processes = append(processes, machine.Process{Name: server.name, GetPID: func() int { return server.command.Process.Pid }})
	}
	return append(processes, machine.Process{Name: "driver", GetPID: os.Getpid})
}

// findFreeAddress returns a loopback address that nothing listens on.
func findFreeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// listenAcrossLink returns an address that leads to target with the delay between two offices.
func (c *comparison) listenAcrossLink(from, to int, target string) (string, error) {
	return c.links.Listen(relay.Route{From: officeNames[from], To: officeNames[to], Target: target, RoundTrip: load.OfficeRoundTrips[from][to]})
}
