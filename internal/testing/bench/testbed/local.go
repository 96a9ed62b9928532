package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/bench/machine"
	"causal.example/causal/internal/testing/bench/relay"
	"causal.example/causal/internal/testing/netrouter"
)

const relayCoreCount = 2

// LocalOptions configure a cluster on this machine.
type LocalOptions struct {
	// Directory, if set, is kept. Otherwise the cluster lives in a temporary directory.
	Directory string
	// Executable is the path of causald, or empty to search for it.
	Executable                          string
	VoterCount, CacheCount, ReaderCount int
	// Links is a list of round-trip times, as devcluster.ParseRoundTrips reads it.
	Links       string
	LinkOptions netrouter.Options
	// CoreCount is the cores per replica, 0 or machine.AutomaticCores.
	CoreCount int
	// MemoryLimit is each replica's memory_limit, or 0 for the default.
	MemoryLimit config.ByteSize
}

func (o LocalOptions) getReplicaCount() int { return o.VoterCount + o.CacheCount + o.ReaderCount }

// LocalCluster is a cluster of child processes.
type LocalCluster struct {
	*devcluster.Cluster
	Relay *relay.Relay
	// VoterCount is the number of leading Replicas that vote.
	VoterCount int
	hasLinks   bool
	cores      []machine.Cores
	// scratchDirectory is removed at the end.
	scratchDirectory string
}

// FindProgram returns the path of one of this project's programs: givenPath,
// or else the one beside this executable, or else one built into outputDirectory
// from the checkout around the working directory, or else the one on PATH.
func FindProgram(ctx context.Context, name, givenPath, outputDirectory string) (string, error) {
	if givenPath != "" {
		return filepath.Abs(givenPath)
	}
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

// startLocalCluster starts a new cluster, or a copy of the stopped one in templateDirectory if that is set.
func startLocalCluster(ctx context.Context, options LocalOptions, templateDirectory string) (_ *LocalCluster, err error) {
	roundTrips, err := parseLinks(options)
	if err != nil {
		return nil, err
	}
	cluster := &LocalCluster{VoterCount: options.VoterCount, hasLinks: len(roundTrips) > 0}
	defer func() {
		if err != nil {
			err = errors.Join(err, cluster.stop())
		}
	}()
	if cluster.scratchDirectory, err = os.MkdirTemp("", "causal-bench-"); err != nil {
		return nil, err
	}
	options.Directory = cmp.Or(options.Directory, filepath.Join(cluster.scratchDirectory, "cluster"))
	if templateDirectory != "" {
		if err := copyDirectory(ctx, templateDirectory, options.Directory); err != nil {
			return nil, err
		}
	}
	if options.Executable, err = FindProgram(ctx, "causald", options.Executable, cluster.scratchDirectory); err != nil {
		return nil, err
	}
	if cluster.Relay, err = relay.Start(options.LinkOptions); err != nil {
		return nil, err
	}
	var linkErr error
	if cluster.cores, err = machine.DivideCores(options.getReplicaCount(), options.CoreCount); err != nil {
		return nil, err
	}
	cluster.Cluster, err = devcluster.Start(ctx, devcluster.Options{
		Directory: options.Directory, Executable: options.Executable, VoterCount: options.VoterCount, ReaderCount: options.ReaderCount,
		CacheCount: options.CacheCount, MayBeOtherRelease: options.getReplicaCount() == options.VoterCount,
		WrapCommand: func(index int, command []string) []string { return cluster.cores[index].WrapCommand(command...) },
		EditConfig: func(settings *config.Config) {
			settings.MemoryLimit = cmp.Or(options.MemoryLimit, settings.MemoryLimit)
			linkErr = errors.Join(linkErr, cluster.routeLinks(settings, roundTrips))
		},
	})
	return cluster, errors.Join(err, linkErr)
}

func parseLinks(options LocalOptions) ([]devcluster.RoundTrip, error) {
	roundTrips, err := devcluster.ParseRoundTrips(options.Links)
	lastName := string(rune('a' + options.getReplicaCount() - 1))
	for _, link := range roundTrips {
		if len(link.First) != 1 || len(link.Second) != 1 || min(link.First, link.Second) < "a" || max(link.First, link.Second) > lastName {
			return nil, fmt.Errorf("the link %s-%s names a replica outside a to %s; choose other round-trip times", link.First, link.Second, lastName)
		}
	}
	return roundTrips, err
}

// routeLinks makes one replica reach its peers through the relay, where roundTrips has a link to them.
func (c *LocalCluster) routeLinks(settings *config.Config, roundTrips []devcluster.RoundTrip) (err error) {
	addresses := settings.Peer.AddressOverrides
	for _, link := range roundTrips {
		peer, isEnd := map[string]string{link.First: link.Second, link.Second: link.First}[settings.Name]
		if !isEnd {
			continue
		}
		route := relay.Route{From: settings.Name, To: peer, Target: addresses[peer], RoundTrip: link.Duration}
		if addresses[peer], err = c.Relay.Listen(route); err != nil {
			return err
		}
	}
	return nil
}

// confineDriver moves this process and the links off the replicas' cores.
func (c *LocalCluster) confineDriver(coreCount int) error {
	if _, err := machine.AllocateCores(len(c.Replicas), coreCount, c.Relay.GetPID()); err != nil {
		return err
	}
	if !c.hasLinks || len(c.cores[0]) == 0 {
		return nil
	}
	// A real link does not wait for the driver's threads.
	return machine.DedicateCores(c.Relay.GetPID(), relayCoreCount)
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

func (c *LocalCluster) stop() (err error) {
	if c.Cluster != nil {
		err = c.Stop()
	}
	if c.Relay != nil {
		c.Relay.Stop()
	}
	return errors.Join(err, os.RemoveAll(c.scratchDirectory))
}
