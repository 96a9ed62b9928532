// Package testcluster runs tests against real causald processes with the git
// and git-lfs on PATH.
//
// A package that uses it declares
//
//	func TestMain(m *testing.M) { testcluster.Main(m) }
//
// A test that injects faults calls Start. Others call GetShared and stay within
// a repository of their own, from NewRepository. Helpers fail the test on any
// unexpected error, and a failed test prints the end of each replica's log.
package testcluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
)

const (
	// Timeout bounds each wait and each command. It allows for a slow, busy machine.
	Timeout = 2 * time.Minute

	pollInterval = 25 * time.Millisecond
	// raceOptions stops a race-enabled program from sleeping for 1 s at exit.
	raceOptions = "GORACE=atexit_sleep_ms=0"
)

// Options configure Start, which sets Executable and defaults Directory.
type Options = devcluster.Options

// Cluster is one test's handle on a cluster. The embedded type has the faults:
// Partition, Heal and GetLink, and each replica's Kill, Stop, Pause and Wipe.
type Cluster struct {
	*devcluster.Cluster
	// ShellEnvironment is added to the environment of each user's shell.
	ShellEnvironment []string

	t testing.TB
}

// Start starts a cluster that is killed when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	options.Executable = BuildProgram(t, "causald")
	started, err := startCluster(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := killCluster(started); err != nil {
			t.Error(err)
		}
	})
	return newHandle(t, started)
}

// ReservePorts returns ports that the kernel gives to no other socket, also while the test does not listen on them.
func ReservePorts(t testing.TB) devcluster.PortRange {
	t.Helper()
	ports, guard, err := devcluster.ReservePorts(0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { guard.Close() })
	return ports
}

var shared struct {
	once    sync.Once
	cluster *devcluster.Cluster
	err     error
}

// GetShared returns the three-voter cluster that the package's tests share.
func GetShared(t testing.TB) *Cluster {
	t.Helper()
	options := Options{Executable: BuildProgram(t, "causald"), Directory: filepath.Join(scratchDirectory, "cluster")}
	shared.once.Do(func() { shared.cluster, shared.err = startCluster(options) })
	if shared.err != nil {
		t.Fatal(shared.err)
	}
	return newHandle(t, shared.cluster)
}

func stopShared() error {
	if shared.cluster == nil {
		return nil
	}
	return killCluster(shared.cluster)
}

func startCluster(options Options) (*devcluster.Cluster, error) {
	getEnvironment := options.GetEnvironment
	options.GetEnvironment = func(name string) []string {
		if getEnvironment == nil {
			return []string{raceOptions}
		}
		return append([]string{raceOptions}, getEnvironment(name)...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	return devcluster.Start(ctx, options)
}

// killCluster ends the cluster, and returns any data race or panic in its logs.
func killCluster(cluster *devcluster.Cluster) error {
	const excerptBytes = 8 << 10
	var problems []error
	for _, replica := range cluster.Replicas {
		replica.KillAndWaitForGit()
		log := replica.ReadLog()
		for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "panic serving", "fatal error: "} {
			if index := strings.Index(log, marker); index >= 0 {
				problems = append(problems, fmt.Errorf("replica %s logged:\n%s", replica.Name, log[index:min(len(log), index+excerptBytes)]))
				break
			}
		}
	}
	return errors.Join(append(problems, cluster.Stop())...)
}

func newHandle(t testing.TB, cluster *devcluster.Cluster) *Cluster {
	t.Cleanup(func() {
		if t.Failed() {
			for _, replica := range cluster.Replicas {
				t.Logf("end of the log of replica %s:\n%s", replica.Name, replica.ReadLogTail())
			}
		}
	})
	return &Cluster{Cluster: cluster, t: t}
}

// Restart kills the named replicas if they run, starts them, and waits until
// they are ready, which needs a majority.
func (c *Cluster) Restart(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.GetReplica(name).Kill()
	}
	for _, name := range names {
		if err := c.GetReplica(name).Start(); err != nil {
			c.t.Fatal(err)
		}
	}
	c.WaitForReplicas(names...)
}

// WaitForReplicas waits until the named replicas have caught up and reach a majority.
func (c *Cluster) WaitForReplicas(names ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	for _, name := range names {
		if err := c.WaitUntilReady(ctx, c.GetReplica(name)); err != nil {
			c.t.Fatal(err)
		}
	}
}

// NewClient returns a client that makes one attempt at one replica.
func (c *Cluster) NewClient(user, replicaName, repository string) *client.Client {
	c.t.Helper()
	created, err := client.New(c.NewClientConfig(replicaName, repository, user))
	if err != nil {
		c.t.Fatal(err)
	}
	return created
}

// WaitForLeader returns the name of the leader once replicaName follows a running one.
func (c *Cluster) WaitForLeader(replicaName string) string {
	c.t.Helper()
	admin := c.NewClient(devcluster.AdminName, replicaName, "")
	var leader string
	WaitUntil(c.t, "replica "+replicaName+" knows a running leader", func() bool {
		status, err := admin.GetStatus(c.t.Context())
		leader = status.Leader
		return err == nil && status.HasQuorum && leader != "" && c.GetReplica(leader).IsRunning()
	})
	return leader
}

// WaitForQuorumLoss waits until replicaName reports that it has no majority.
func (c *Cluster) WaitForQuorumLoss(replicaName string) {
	c.t.Helper()
	admin := c.NewClient(devcluster.AdminName, replicaName, "")
	WaitUntil(c.t, "replica "+replicaName+" reports no majority", func() bool {
		status, err := admin.GetStatus(c.t.Context())
		return err == nil && !status.HasQuorum
	})
}

// WaitUntil polls condition, and fails the test if it is still false after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", Timeout, description)
		}
	}
}
