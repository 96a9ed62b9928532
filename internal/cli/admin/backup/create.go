package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"causal.example/causal/client"
	"causal.example/causal/internal/storage/durable"
	"causal.example/causal/internal/storage/state"
)

// ErrIncompleteSnapshot reports a snapshot that was written despite Summary.HasLosses or Summary.GitFailures.
var ErrIncompleteSnapshot = errors.New("the snapshot lacks the listed objects, and has everything else")

// CreateOptions are the choices of Create.
type CreateOptions struct {
	// VerifiesAll reads every LFS object of the snapshot that the directory has, not only those that are due.
	VerifiesAll bool
	// SkipsLost suppresses ErrIncompleteSnapshot, unless the transfer of a pack has failed.
	SkipsLost bool
	// ReplacesCluster makes the cluster the owner of a directory that belongs to another.
	ReplacesCluster bool
}

// Create adds a snapshot of a running cluster to the backup directory root, which
// it creates if necessary. server must log in as a cluster admin. The Summary lists
// the objects that the cluster did not supply; the snapshot has everything else.
//
// The state is taken first. A cluster deletes an object that it has
// accepted only in a purge, which a download reports, so the objects can follow at any later time.
func Create(ctx context.Context, server client.Config, root string, options CreateOptions) (Summary, error) {
	summary := Summary{Snapshot: time.Now().UTC().Format(snapshotTimeLayout) + snapshotSuffix}
	if err := prepareDirectory(root); err != nil {
		return summary, err
	}
	err := useDirectory(root, func(destination stores) error {
		destination.scrub = newScrubWindow(root, time.Now())
		if options.VerifiesAll {
			destination.scrub = scrubWindow{end: time.Now()}
		}
		scratch := filepath.Join(root, scratchName)
		if err := errors.Join(os.RemoveAll(scratch), os.Mkdir(scratch, 0o700)); err != nil {
			return err
		}
		defer os.RemoveAll(scratch)
		snapshotPath := filepath.Join(root, snapshotsName, summary.Snapshot)
		snapshot, err := renameio.NewPendingFile(snapshotPath, renameio.WithTempDir(scratch), renameio.WithPermissions(0o600))
		if err != nil {
			return err
		}
		defer func() { _ = snapshot.Cleanup() }()
		// Loading the snapshot both lists its objects and proves that it can be restored.
		store, err := state.Open(filepath.Join(scratch, "state"), state.Options{})
		if err != nil {
			return err
		}
		defer store.Close()
		cluster, err := downloadState(ctx, server, snapshot.File, store)
		if err != nil {
			return fmt.Errorf("copy the state: %w", err)
		}
		if err := cluster.claimDirectory(ctx, root, destination.lfs, options.ReplacesCluster); err != nil {
			return err
		}
		openSource := func(repository string) (source, error) {
			server.Repository = repository
			connection, err := client.New(server)
			return &clusterSource{server: connection}, err
		}
		// Purged objects go first, since the copy may take days or fail.
		if err := recordPurges(ctx, root, store, destination.lfs, &summary); err != nil {
			return err
		}
		if err := copyObjects(ctx, store, openSource, destination, &summary); err != nil {
			return err
		}
		if err := recordPurges(ctx, root, store, destination.lfs, &summary); err != nil {
			return err
		}
		// The names of the object stores must be durable before the snapshot's is.
		if err := durable.SyncPaths(root); err != nil {
			return err
		}
		if err := snapshot.CloseAtomicallyReplace(); err != nil {
			return err
		}
		return durable.SyncPaths(filepath.Dir(snapshotPath))
	})
	switch {
	case err != nil:
	case len(summary.GitFailures) > 0:
		err = fmt.Errorf("%w; a transfer of Git objects has failed, so repeat the backup, through any replica", ErrIncompleteSnapshot)
	case summary.HasLosses() && !options.SkipsLost:
		err = fmt.Errorf(`%w; repeat the backup once they are repaired and "causald verify" passes, `+
			"or with --skip-lost if they are lost for good", ErrIncompleteSnapshot)
	}
	return summary, err
}

// prepareDirectory refuses a directory that holds anything but a backup.
func prepareDirectory(root string) error {
	if !isBackupDirectory(root) && !isUnusedDirectory(root) {
		return fmt.Errorf("%s is neither empty nor a backup directory", root)
	}
	return durable.CreateDirectory(filepath.Join(root, snapshotsName), 0o700)
}

// isBackupDirectory reports whether root has a file that only a backup writes.
func isBackupDirectory(root string) bool {
	if _, err := os.Stat(filepath.Join(root, ownerName)); err == nil {
		return true
	}
	names, err := listSnapshots(root)
	if err != nil {
		return false
	}
	if _, err := os.Stat(filepath.Join(root, lfsName, "store.json")); err == nil {
		return true
	}
	return slices.ContainsFunc(names, func(name string) bool {
		_, isTime := parseSnapshotTime(name)
		return isTime
	})
}

// isUnusedDirectory reports whether root is absent, empty, or has only what a backup creates before its LFS store is complete.
func isUnusedDirectory(root string) bool {
	entries, _ := listDataEntries(root)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if len(names) == 0 {
		return true
	}
	if snapshots, err := listDataEntries(filepath.Join(root, snapshotsName)); err != nil || len(snapshots) > 0 {
		return false
	}
	return len(names) == 1 || slices.Equal(names, []string{lockName, snapshotsName}) ||
		slices.Equal(names, []string{lockName, lfsName, snapshotsName})
}

// listDataEntries is os.ReadDir without lost+found, which the root of a new file system has.
func listDataEntries(directory string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(directory)
	return slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == "lost+found" }), err
}

// downloadState writes the cluster's state to file, and loads it into store.
func downloadState(ctx context.Context, server client.Config, file *os.File, store *state.Store) (candidate, error) {
	connection, err := client.New(server)
	if err != nil {
		return candidate{}, err
	}
	body, err := connection.OpenBackupState(ctx)
	if err != nil {
		return candidate{}, err
	}
	defer body.Close()
	size, err := io.Copy(file, body)
	if err != nil {
		return candidate{}, err
	}
	position, err := state.ReadSnapshotPosition(io.NewSectionReader(file, 0, size))
	if err != nil {
		return candidate{}, err
	}
	host, err := os.Hostname()
	if err != nil {
		return candidate{}, err
	}
	cluster := candidate{clusterIDs: body.ClusterIDs, endpoint: endpoint{host, body.ReplicaURL}, position: position, store: store}
	return cluster, store.Restore(io.NewSectionReader(file, 0, size), 0)
}
