// Package devcluster runs a cluster of causald processes on loopback, for
// "causald dev", tests and benchmarks.
//
// The cluster's directory holds:
//
//	cluster.json   the Manifest, written when the cluster is ready
//	urls.sh        shell variables with each user's clone URL
//	a/, b/, ...    the data directories
//	config/        the authority, and each replica's configuration and credentials
//	logs/          each replica's log
//
// Replicas are ordinary servers. Delays and cuts come from proxies that run in
// the calling process.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/provision"
)

// Cluster is a running local cluster.
type Cluster struct {
	// Directory is the absolute form of Options.Directory.
	Directory string
	// Replicas is in name order.
	Replicas []*Replica
	// Tokens maps AdminName and each of WriterNames to a token.
	Tokens map[string]string

	options       Options
	counts        roleCounts
	ports         PortRange
	links         map[[2]string]*netem.Link // by the names of sender and receiver
	linkAddresses map[[2]string]string      // where the sender dials the receiver
	provision     *provision.Directory
	closers       []io.Closer
}

// Start creates or restarts the cluster in options.Directory, and returns when
// every replica is ready and the accounts exist. ctx limits only that wait.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Directory: directory, options: options}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.lockDirectory(); err != nil {
		return err
	}
	saved, err := c.prepareReplicas(ctx)
	if err != nil {
		return err
	}
	for _, replica := range c.Replicas {
		if err := replica.Start(); err != nil {
			return err
		}
	}
	if err := c.WaitUntilReady(ctx, c.Replicas...); err != nil {
		return err
	}
	if c.Tokens = saved.Tokens; c.Tokens == nil {
		if err := c.createAccounts(ctx); err != nil {
			return fmt.Errorf("create the accounts: %w", err)
		}
		saved.Tokens = c.Tokens
		if err := writeJSON(c.getSavedPath(), saved); err != nil {
			return err
		}
	}
	return c.writeManifest()
}

// lockDirectory takes the directory, and removes the manifest of an earlier run.
func (c *Cluster) lockDirectory() error {
	if err := os.MkdirAll(filepath.Join(c.Directory, "logs"), 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(c.Directory, "LOCK"))
	if isLocked, err := lock.TryLock(); !isLocked {
		return errors.Join(fmt.Errorf("a cluster is already running in %s", c.Directory), err)
	}
	c.closers = append(c.closers, lock)
	return os.RemoveAll(filepath.Join(c.Directory, ManifestName))
}

// prepareReplicas starts the proxies, writes each replica's configuration, and
// bootstraps a new cluster.
func (c *Cluster) prepareReplicas(ctx context.Context) (*savedCluster, error) {
	saved, err := c.readSaved()
	if err != nil {
		return nil, err
	}
	if c.counts, err = c.options.resolveCounts(saved); err != nil {
		return nil, err
	}
	replicaCount := c.counts.getTotal()
	if err := c.startNetwork(replicaCount); err != nil {
		return nil, err
	}
	if c.provision, err = provision.Open(c.GetConfigDirectory()); errors.Is(err, fs.ErrNotExist) {
		c.provision, err = provision.Create(c.GetConfigDirectory())
	}
	if err != nil {
		return nil, err
	}
	var members []consensus.Member
	for index := range replicaCount {
		replica, err := c.configureReplica(index, replicaCount)
		if err != nil {
			return nil, err
		}
		member := consensus.Member{Name: replica.Name, Address: replica.PeerAddress, Role: c.counts.getRole(index)}
		members, c.Replicas = append(members, member), append(c.Replicas, replica)
	}
	if saved != nil {
		if !slices.ContainsFunc(c.Replicas, (*Replica).hasData) {
			return nil, fmt.Errorf("every data directory in %s is empty: delete %[1]s to create a new cluster", c.Directory)
		}
		return saved, nil
	}
	if err := c.bootstrap(ctx, members); err != nil {
		return nil, err
	}
	saved = &savedCluster{roleCounts: c.counts}
	return saved, writeJSON(c.getSavedPath(), saved)
}

func (c *Cluster) startNetwork(replicaCount int) error {
	if err := c.createLinks(replicaCount); err != nil {
		return err
	}
	ports, guard, err := ReservePorts(c.options.BasePort)
	if err != nil {
		return err
	}
	c.ports, c.closers = ports, append(c.closers, guard)
	return c.startProxies()
}

// memoryLimit is each replica's. The default would assume that the replica has the machine to itself.
const memoryLimit = 1536 << 20

// configureReplica writes the files of the replica with this index. Its seeds
// are the first seedCount replicas.
func (c *Cluster) configureReplica(index, seedCount int) (*Replica, error) {
	name := getReplicaName(index)
	settings := config.NewDefault()
	settings.Name, settings.MemoryLimit = name, memoryLimit
	settings.DataDirectory = filepath.Join(c.Directory, name)
	if !c.options.MayBeOtherRelease {
		// The default would leave files behind when the cluster's directory is deleted.
		settings.RuntimeDirectory = filepath.Join(c.Directory, "run", name)
	}
	if c.counts.getRole(index) == consensus.RoleCache {
		settings.CacheSize = cmp.Or(c.options.CacheSize, DefaultCacheSize)
	}
	settings.HTTP.Listen = c.ports.GetHTTPAddress(index)
	settings.Peer.Listen = c.ports.GetPeerAddress(index)
	settings.Peer.AddressOverrides = c.getAddressOverrides(index)
	settings.Peer.Seeds = make(map[string]string)
	for seed := range seedCount {
		settings.Peer.Seeds[getReplicaName(seed)] = c.ports.GetPeerAddress(seed)
	}
	if c.options.EditConfig != nil {
		c.options.EditConfig(settings)
	}
	settings.HTTP.PublicURL = "http://" + settings.HTTP.Listen
	if settings.HTTP.IsTLSEnabled() {
		settings.HTTP.PublicURL = "https://" + settings.HTTP.Listen
	}
	configPath := c.provision.GetConfigPath(name)
	replica := &Replica{
		Name:          name,
		URL:           settings.HTTP.PublicURL,
		PeerAddress:   settings.Peer.Listen,
		DataDirectory: settings.DataDirectory,
		ConfigPath:    configPath,
		LogPath:       filepath.Join(c.Directory, "logs", name+".log"),
		Command:       []string{c.options.Executable, "serve", "--config", configPath},
	}
	if c.options.WrapCommand != nil {
		replica.Command = c.options.WrapCommand(index, replica.Command)
	}
	if c.options.GetEnvironment != nil {
		replica.Environment = c.options.GetEnvironment(name)
	}
	if err := c.provision.WriteReplica(settings); err != nil || !c.options.MayBeOtherRelease {
		return replica, err
	}
	return replica, removeDefaultKeys(configPath)
}

// ConfigureReplica appends the next replica to Replicas, without starting it or
// making it a member. It must not run concurrently with other methods.
func (c *Cluster) ConfigureReplica() (*Replica, error) {
	index := len(c.Replicas)
	if index == MaxReplicaCount || c.options.ProxyAllLinks && index == MaxProxiedReplicaCount {
		return nil, fmt.Errorf("the cluster has no ports for more than %d replicas", index)
	}
	replica, err := c.configureReplica(index, index)
	if err != nil {
		return nil, err
	}
	c.Replicas = append(c.Replicas, replica)
	return replica, nil
}

// GetConfigDirectory returns the directory that package provision manages.
func (c *Cluster) GetConfigDirectory() string { return filepath.Join(c.Directory, "config") }

// GetReplica returns the replica called name, or nil.
func (c *Cluster) GetReplica(name string) *Replica {
	if index := slices.IndexFunc(c.Replicas, func(replica *Replica) bool { return replica.Name == name }); index >= 0 {
		return c.Replicas[index]
	}
	return nil
}

// Stop gracefully stops the replicas that this value started, then the proxies.
func (c *Cluster) Stop() error {
	var group errgroup.Group
	for _, replica := range c.Replicas {
		group.Go(replica.Stop)
	}
	err := group.Wait()
	for _, closer := range slices.Backward(c.closers) {
		err = errors.Join(err, closer.Close())
	}
	c.closers = nil
	return err
}
