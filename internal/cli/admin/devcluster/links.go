package devcluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/netem"
)

// getReplicaName returns a to z, and then aa, ab and so on.
func getReplicaName(index int) string {
	const letterCount = 26
	return strings.Repeat("a", index/letterCount) + string(rune('a'+index%letterCount))
}

// GetLink returns the link that carries bytes from one replica to another, or
// nil if that pair has no proxy.
func (c *Cluster) GetLink(from, to string) *netem.Link { return c.links[[2]string{from, to}] }

// UpdateLinks edits the conditions of every link that GetLink returns.
func (c *Cluster) UpdateLinks(edit func(*netem.Conditions)) {
	for _, link := range c.links {
		link.Update(edit)
	}
}

// Partition cuts the links between the named replicas and all others, in both
// directions, and heals the rest. It needs Options.ProxyAllLinks. Clients still
// reach every replica.
func (c *Cluster) Partition(names ...string) {
	if !c.options.ProxyAllLinks {
		panic("devcluster: Partition and Heal need Options.ProxyAllLinks")
	}
	for pair, link := range c.links {
		link.SetCut(slices.Contains(names, pair[0]) != slices.Contains(names, pair[1]))
	}
}

// Heal ends all cuts.
func (c *Cluster) Heal() { c.Partition() }

// createLinks fills c.links for a cluster that starts with replicaCount replicas.
func (c *Cluster) createLinks(replicaCount int) error {
	c.links = make(map[[2]string]*netem.Link)
	if c.options.ProxyAllLinks && replicaCount > MaxProxiedReplicaCount {
		return fmt.Errorf("link cuts support at most %d replicas, not %d", MaxProxiedReplicaCount, replicaCount)
	}
	var names []string
	for index := range min(replicaCount, MaxProxiedReplicaCount) {
		names = append(names, getReplicaName(index))
	}
	for from := range MaxProxiedReplicaCount {
		for to := range MaxProxiedReplicaCount {
			if c.options.ProxyAllLinks && from != to {
				c.links[[2]string{getReplicaName(from), getReplicaName(to)}] = new(netem.Link)
			}
		}
	}
	for _, roundTrip := range c.options.RoundTrips {
		if !slices.Contains(names, roundTrip.First) || !slices.Contains(names, roundTrip.Second) {
			return fmt.Errorf("round trip %s-%s names an unknown replica, or one without a proxy; choose among %v", roundTrip.First, roundTrip.Second, names)
		}
		for _, pair := range [][2]string{{roundTrip.First, roundTrip.Second}, {roundTrip.Second, roundTrip.First}} {
			c.links[pair] = new(netem.Link)
			c.links[pair].Update(func(conditions *netem.Conditions) { conditions.Delay = roundTrip.Duration / 2 })
		}
	}
	return nil
}

// startProxies starts a proxy, or adds a route, for each link.
func (c *Cluster) startProxies() (err error) {
	c.linkAddresses = make(map[[2]string]string)
	for pair, forward := range c.links {
		from, to := int(pair[0][0]-'a'), int(pair[1][0]-'a')
		target, backward := c.ports.GetPeerAddress(to), c.GetLink(pair[1], pair[0])
		if c.options.Router != nil {
			if c.linkAddresses[pair], err = c.options.Router.AddRoute(target, forward, backward); err != nil {
				return err
			}
			continue
		}
		c.linkAddresses[pair] = c.ports.getProxyAddress(from, to)
		proxy, err := netem.Listen(c.linkAddresses[pair], target, forward, backward)
		if err != nil {
			return err
		}
		c.closers = append(c.closers, proxy)
	}
	return nil
}

// getAddressOverrides returns where replica from dials each other replica. It
// covers the direct links too, so that a cluster can restart on other ports
// than those in its member table.
func (c *Cluster) getAddressOverrides(from int) map[string]string {
	overrides := make(map[string]string)
	for to := range MaxReplicaCount {
		name := getReplicaName(to)
		overrides[name] = cmp.Or(c.linkAddresses[[2]string{getReplicaName(from), name}], c.ports.GetPeerAddress(to))
	}
	return overrides
}

// Router carries links as IP packets.
type Router interface {
	// AddRoute returns a HOST:PORT that leads to targetAddress across forward. Replies cross backward.
	AddRoute(targetAddress string, forward, backward *netem.Link) (string, error)
}
