package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/bench/load"
	"causal.example/causal/internal/bench/machine"
	"causal.example/causal/internal/devcluster"
)

// LocalOptions configure a cluster on this machine.
type LocalOptions struct {
	// Directory, if set, is kept. Otherwise the cluster lives in a temporary directory.
	Directory string
	// Executable is causald. If it is empty, FindProgram supplies it.
	Executable              string
	VoterCount, ReaderCount int
	// Links is a list of round-trip times, as devcluster.ParseRoundTrips reads it.
	Links string
	// CoreCount is the cores per replica, 0 or machine.AutomaticCores.
	CoreCount int
}

// LocalCluster is a cluster of child processes.
type LocalCluster struct {
	*devcluster.Cluster
	// VoterCount is the number of leading Replicas that vote.
	VoterCount int
	cores      []machine.Cores
	// scratchDirectory is removed at the end.
	scratchDirectory string
}

// FindProgram returns the path of one of this project's programs: the one
// beside this executable, or else one built into outputDirectory from the
// checkout around the working directory, or else the one on PATH.
func FindProgram(ctx context.Context, name, outputDirectory string) (string, error) {
	if self, err := os.Executable(); err == nil {
		if sibling, err := exec.LookPath(filepath.Join(filepath.Dir(self), name)); err == nil {
			return sibling, nil
		}
	}
	built := filepath.Join(outputDirectory, name)
	output, buildErr := exec.CommandContext(ctx, "go", "build", "-o", built, "causal.example/causal/cmd/"+name).CombinedOutput()
	if buildErr == nil {
		return built, nil
	}
	installed, err := exec.LookPath(name)
	if err != nil {
		return "", fmt.Errorf("%s is neither beside this program nor on PATH, and go build failed: %w: %s", name, buildErr, output)
	}
	return installed, nil
}

func startLocalCluster(ctx context.Context, options LocalOptions) (_ *LocalCluster, err error) {
	roundTrips, err := devcluster.ParseRoundTrips(options.Links)
	if err != nil {
		return nil, err
	}
	if options.Links == load.OfficeLinks && options.VoterCount+options.ReaderCount < devcluster.DefaultVoterCount {
		return nil, fmt.Errorf("the office links need %d replicas; choose other links for %d", devcluster.DefaultVoterCount, options.VoterCount)
	}
	cluster := &LocalCluster{VoterCount: options.VoterCount}
	if cluster.scratchDirectory, err = os.MkdirTemp("", "causal-bench-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(cluster.scratchDirectory))
		}
	}()
	if options.Directory == "" {
		options.Directory = filepath.Join(cluster.scratchDirectory, "cluster")
	}
	if options.Executable == "" {
		options.Executable, err = FindProgram(ctx, "causald", cluster.scratchDirectory)
	} else {
		options.Executable, err = filepath.Abs(options.Executable)
	}
	if err != nil {
		return nil, err
	}
	coreCount := machine.ResolveCoreCount(options.VoterCount+options.ReaderCount, options.CoreCount)
	cluster.Cluster, err = devcluster.Start(ctx, devcluster.Options{
		Directory: options.Directory, Executable: options.Executable,
		VoterCount: options.VoterCount, ReaderCount: options.ReaderCount,
		RoundTrips:     roundTrips,
		GetEnvironment: func(string) []string { return make(machine.Cores, coreCount).GetEnvironment() },
	})
	if err != nil {
		return nil, err
	}
	return cluster, nil
}

// confineReplicas gives each replica its own cores, now and after restarts.
func (c *LocalCluster) confineReplicas(coreCount int) (err error) {
	if c.cores, err = machine.AllocateCores(len(c.Replicas), coreCount); err != nil {
		return err
	}
	for index, replica := range c.Replicas {
		replica.Command = c.cores[index].WrapCommand(replica.Command...)
		if err := c.cores[index].Confine(replica.GetPID()); err != nil {
			return err
		}
	}
	return nil
}

// StartStoppedReplicas starts every replica that is down and waits until all are ready.
func (c *LocalCluster) StartStoppedReplicas(ctx context.Context) error {
	for _, replica := range slices.DeleteFunc(slices.Clone(c.Replicas), (*devcluster.Replica).IsRunning) {
		if err := replica.Start(); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx, c.Replicas...)
}

func (c *LocalCluster) stop() error { return errors.Join(c.Stop(), os.RemoveAll(c.scratchDirectory)) }
