// Package peertest creates peer networks on loopback for tests.
package peertest

import (
	"testing"

	"causal.example/causal/internal/peer"
)

// Cluster issues the credentials of one test cluster.
type Cluster struct {
	t         testing.TB
	authority peer.Authority
}

// NewCluster generates a new authority.
func NewCluster(t testing.TB) *Cluster {
	t.Helper()
	authority, err := peer.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return &Cluster{t: t, authority: authority}
}

// NewConfig returns the configuration of the replica name on a free loopback port.
func (c *Cluster) NewConfig(name string) peer.Config {
	c.t.Helper()
	credentials, err := c.authority.IssueCredentials(name)
	if err != nil {
		c.t.Fatal(err)
	}
	return peer.Config{ListenAddress: "127.0.0.1:0", Credentials: credentials}
}

// Listen starts the network of the replica name and closes it when the test ends.
func (c *Cluster) Listen(name string) *peer.Network {
	c.t.Helper()
	return c.ListenWithConfig(c.NewConfig(name))
}

// ListenWithConfig is Listen for an edited result of NewConfig.
func (c *Cluster) ListenWithConfig(config peer.Config) *peer.Network {
	c.t.Helper()
	network, err := peer.Listen(config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { network.Close() })
	return network
}
