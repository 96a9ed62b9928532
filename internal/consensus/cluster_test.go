package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/peer/peertest"
	"causal.example/causal/internal/testing/testcluster"
)

const testTimeout = 2 * time.Minute

// clusterSlots limits the clusters that share this process. If their TLS handshakes together need more CPU time than
// the process gets within a dial's timeout, all dials fail and are repeated for as long as the clusters run.
var clusterSlots = make(chan struct{}, 4)

type replica struct {
	config     consensus.Config
	peerConfig peer.Config
	ledger     *ledger
	// node is nil while the replica is down.
	node *consensus.Node
}

// cluster runs replicas in this process, connected through proxies that can be cut or delayed.
type cluster struct {
	t            testing.TB
	replicas     map[string]*replica
	links        map[[2]string]*netem.Link
	commandCount atomic.Int64
	// outcomes maps the checksum of each proposed command to its outcome.
	outcomes sync.Map
}

// newCluster prepares a replica for each name, and starts none.
func newCluster(t testing.TB, names ...string) *cluster {
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	c := &cluster{t: t, replicas: map[string]*replica{}, links: map[[2]string]*netem.Link{}}
	authority := peertest.NewCluster(t)
	var seeds []peer.Address
	ports := testcluster.ReservePorts(t)
	for index, name := range names {
		r := &replica{peerConfig: authority.NewConfig(name), ledger: &ledger{}}
		r.peerConfig.ListenAddress = ports.GetPeerAddress(index)
		r.peerConfig.AddressOverrides = map[string]string{}
		seeds = append(seeds, peer.Address{Name: name, HostPort: r.peerConfig.ListenAddress})
		c.replicas[name] = r
	}
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	for name, r := range c.replicas {
		r.config = consensus.Config{Name: name, Directory: filepath.Join(t.TempDir(), "log"), Seeds: seeds, Logger: logger.With("replica", name)}
		r.config.WitnessPath = filepath.Join(t.TempDir(), "witness")
		r.peerConfig.Logger = slog.New(slog.DiscardHandler)
		for _, seed := range seeds {
			proxy, err := netem.Listen("127.0.0.1:0", seed.HostPort, c.getLink(name, seed.Name), c.getLink(seed.Name, name))
			require.NoError(t, err)
			t.Cleanup(func() { proxy.Close() })
			r.peerConfig.AddressOverrides[seed.Name] = proxy.GetAddress()
		}
	}
	t.Cleanup(func() { c.crashReplicas(c.getRunningNames()...) })
	return c
}

// startCluster starts a complete cluster of voters.
func startCluster(t testing.TB, names ...string) *cluster {
	c := newCluster(t, names...)
	c.formCluster(names...)
	return c
}

func (c *cluster) formCluster(voterNames ...string) {
	var members []consensus.Member
	for _, name := range voterNames {
		members = append(members, c.getMember(name, consensus.RoleVoter))
	}
	founder := c.replicas[voterNames[0]]
	founder.config.StateMachine = founder.ledger
	require.NoError(c.t, consensus.Bootstrap(founder.config, members))
	c.startReplicas(voterNames...)
	c.waitUntilReady(voterNames...)
}

func (c *cluster) getMember(name string, role consensus.Role) consensus.Member {
	return consensus.Member{Name: name, Address: c.replicas[name].peerConfig.ListenAddress, Role: role}
}

func (c *cluster) getLink(from, to string) *netem.Link {
	key := [2]string{from, to}
	if c.links[key] == nil {
		c.links[key] = &netem.Link{}
	}
	return c.links[key]
}

func (c *cluster) setRoundTrip(first, second string, roundTrip time.Duration) {
	for _, link := range []*netem.Link{c.getLink(first, second), c.getLink(second, first)} {
		link.Update(func(conditions *netem.Conditions) { conditions.Delay = roundTrip / 2 })
	}
}

// setCuts cuts or heals the links from and to a replica.
func (c *cluster) setCuts(name string, isOutgoingCut, isIncomingCut bool) {
	for other := range c.replicas {
		c.getLink(name, other).SetCut(isOutgoingCut)
		c.getLink(other, name).SetCut(isIncomingCut)
	}
}

func (c *cluster) getNode(name string) *consensus.Node { return c.replicas[name].node }

func (c *cluster) getRunningNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.replicas)), func(name string) bool { return c.getNode(name) == nil })
}

func (c *cluster) getOtherNames(excluded string) []string {
	return slices.DeleteFunc(c.getRunningNames(), func(name string) bool { return name == excluded })
}

func (c *cluster) tryStartReplica(name string) error {
	r := c.replicas[name]
	network, err := peer.Listen(r.peerConfig)
	if err != nil {
		return err
	}
	r.config.Network, r.config.StateMachine = network, r.ledger
	if r.node, err = consensus.Start(r.config); err != nil {
		return errors.Join(err, network.Close())
	}
	return nil
}

func (c *cluster) startReplicas(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.tryStartReplica(name))
	}
}

func (c *cluster) stopReplica(ctx context.Context, name string) {
	r := c.replicas[name]
	require.NoError(c.t, errors.Join(r.node.Stop(ctx), r.config.Network.Close()))
	r.node, r.ledger = nil, r.ledger.cloneDurable()
}

// crashReplicas stops replicas without a handover and drops their unflushed state.
func (c *cluster) crashReplicas(names ...string) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for _, name := range names {
		c.stopReplica(ctx, name)
	}
}

func (c *cluster) waitUntil(description string, isTrue func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, name := range c.getRunningNames() {
				c.t.Logf("%+v", c.getNode(name).GetStatus())
			}
			c.t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// waitUntilReady waits until the replicas serve under one leader among them, and returns its name.
func (c *cluster) waitUntilReady(names ...string) (leader string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint(names, " are ready"), func() bool {
		leader = c.getNode(names[0]).GetStatus().Leader
		return slices.Contains(names, leader) && !slices.ContainsFunc(names, func(name string) bool {
			status := c.getNode(name).GetStatus()
			return !status.IsCaughtUp || !status.HasQuorum || status.Leader != leader
		})
	})
	return leader
}

func (c *cluster) newCommand() []byte {
	return fmt.Appendf(nil, "command %0300d", c.commandCount.Add(1))
}

func (c *cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

// outcome is what Propose returned.
type outcome struct {
	result uint64
	err    error
}

// proposeCommand records the outcome for requireEqualLedgers and reports whether it is a success. A
// starved machine can lose its quorum at any time, so the simulation tests availability instead.
func (c *cluster) proposeCommand(ctx context.Context, node *consensus.Node, command []byte) bool {
	result, err := node.Propose(ctx, command)
	c.outcomes.Store(crc32.ChecksumIEEE(command), outcome{result, err})
	return err == nil
}

// commitCommands commits count new commands through one replica, one after another.
func (c *cluster) commitCommands(name string, count int) {
	c.t.Helper()
	ctx := c.newContext()
	for range count {
		c.waitUntil("a command commits at "+name, func() bool { return c.proposeCommand(ctx, c.getNode(name), c.newCommand()) })
	}
}

// retryRequest repeats request until its outcome is definite.
func (c *cluster) retryRequest(request func(context.Context) error) (err error) {
	c.t.Helper()
	ctx := c.newContext()
	c.waitUntil("a request finds a quorum", func() bool {
		err = request(ctx)
		return !errors.Is(err, consensus.ErrNoQuorum) && !errors.Is(err, consensus.ErrOutcomeUnknown)
	})
	return err
}

func (c *cluster) addMember(callerName string, member consensus.Member) error {
	return c.retryRequest(func(ctx context.Context) error { return c.getNode(callerName).AddMember(ctx, member) })
}

func (c *cluster) removeMember(callerName, name string) error {
	return c.retryRequest(func(ctx context.Context) error { return c.getNode(callerName).RemoveMember(ctx, name) })
}

// requireLedger checks that after a barrier a replica holds each acknowledged command at the position
// that its result names, no refused command, and no command twice.
func (c *cluster) requireLedger(name string) []uint32 {
	c.t.Helper()
	require.NoError(c.t, c.retryRequest(c.getNode(name).ReadBarrier))
	checksums, positions := c.replicas[name].ledger.getState().Checksums, map[uint32]uint64{}
	for i, checksum := range checksums {
		if positions[checksum] != 0 {
			c.t.Fatalf("replica %s applied a command at positions %d and %d", name, positions[checksum], i+1)
		}
		positions[checksum] = uint64(i + 1)
	}
	for checksum, value := range c.outcomes.Range {
		if o, position := value.(outcome), positions[checksum.(uint32)]; o.result != position && !errors.Is(o.err, consensus.ErrOutcomeUnknown) {
			c.t.Fatalf("replica %s holds a command with result %d and error %v at position %d", name, o.result, o.err, position)
		}
	}
	return checksums
}

// requireEqualLedgers checks every running replica's ledger, and that they agree.
func (c *cluster) requireEqualLedgers() {
	c.t.Helper()
	names := c.getRunningNames()
	c.waitUntilReady(names...)
	first := c.requireLedger(names[0])
	for _, name := range names[1:] {
		// A command with an unknown outcome may commit between two barriers.
		if checksums := c.requireLedger(name); len(checksums) < len(first) || !slices.Equal(checksums[:len(first)], first) {
			c.t.Fatalf("replicas %s and %s hold different commands", names[0], name)
		}
	}
}
