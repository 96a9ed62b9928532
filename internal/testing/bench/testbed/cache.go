package testbed

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// accounts is what a driver needs to use a cluster that an earlier run loaded.
type accounts struct {
	Suffix string
	// Tokens has the standing user's token, then those of the other users.
	Tokens []string
}

// cacheEntry is the directory with a copy of a freshly loaded cluster, or "" for no cache.
// For a cluster that the benchmark did not start, it has only the accounts.
type cacheEntry string

func getCacheEntry(options Options) cacheEntry {
	if options.CacheDirectory == "" {
		return ""
	}
	key := sha256.Sum256(fmt.Append(nil, options.Scale.Size, options.Scale.UserCount, options.Seed, options.Local.VoterCount, options.Local.ReaderCount))
	if options.Local.CacheCount > 0 {
		key = sha256.Sum256(fmt.Append(key[:], options.Local.CacheCount))
	}
	if options.ManifestPath != "" {
		key = sha256.Sum256(append(key[:], options.ManifestPath...))
	}
	return cacheEntry(filepath.Join(options.CacheDirectory, fmt.Sprintf("%s-%x", options.Scale.Name, key[:6])))
}

func (e cacheEntry) getClusterPath() string  { return filepath.Join(string(e), "cluster") }
func (e cacheEntry) getAccountsPath() string { return filepath.Join(string(e), "accounts.json") }

// readAccounts returns nil unless the entry is complete.
func (e cacheEntry) readAccounts() *accounts {
	if e == "" {
		return nil
	}
	saved := &accounts{}
	if content, err := os.ReadFile(e.getAccountsPath()); err != nil || json.Unmarshal(content, saved) != nil {
		return nil
	}
	return saved
}

// save writes the accounts. Unless cluster is nil, it first stops the replicas and copies the cluster, and then starts them again.
func (e cacheEntry) save(ctx context.Context, cluster *LocalCluster, created *accounts) error {
	content, err := json.Marshal(created)
	if err := errors.Join(err, os.RemoveAll(string(e)), os.MkdirAll(string(e), 0o700)); err != nil {
		return err
	}
	if cluster == nil {
		return os.WriteFile(e.getAccountsPath(), content, 0o600)
	}
	for _, replica := range cluster.Replicas {
		if err := replica.Stop(); err != nil {
			return err
		}
	}
	if err := copyDirectory(ctx, cluster.Directory, e.getClusterPath()); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(e.getAccountsPath(), content, 0o600), cluster.StartStoppedReplicas(ctx))
}

// copyDirectory keeps permissions and times, which os.CopyFS does not. target must not exist.
func copyDirectory(ctx context.Context, source, target string) error {
	if _, err := os.Stat(target); err == nil {
		return fmt.Errorf("cannot copy a cluster to %s, which exists", target)
	}
	if output, err := exec.CommandContext(ctx, "cp", "-a", "--", source, target).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s to %s: %w: %s", source, target, err, output)
	}
	syscall.Sync() // Otherwise the kernel writes the copy during the measurement.
	return nil
}
