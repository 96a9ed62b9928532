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

// ErrIncompleteSnapshot reports a snapshot that was written despite Summary.HasLosses.
var ErrIncompleteSnapshot = errors.New("the snapshot lacks the listed objects, which no replica supplied, and has everything else; " +
	`repeat the backup once "causald verify" passes, or with --skip-lost if they are lost for good`)

// CreateOptions are the choices of Create.
type CreateOptions struct {
	// VerifiesAll reads every LFS object of the snapshot that the directory has, not only those that are due.
	VerifiesAll bool
	// SkipsLost suppresses ErrIncompleteSnapshot.
	SkipsLost bool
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
		scratch := filepath.Join(root, "scratch")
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
		if err := downloadState(ctx, server, snapshot.File, store); err != nil {
			return fmt.Errorf("copy the state: %w", err)
		}
		openSource := func(repository string) (source, error) {
			server.Repository = repository
			connection, err := client.New(server)
			return clusterSource{connection}, err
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
	if err == nil && summary.HasLosses() && !options.SkipsLost {
		err = ErrIncompleteSnapshot
	}
	return summary, err
}

// prepareDirectory refuses a directory that holds anything but a backup.
func prepareDirectory(root string) error {
	if _, err := listSnapshots(root); err == nil {
		return nil
	}
	if entries, _ := listDataEntries(root); len(entries) > 0 {
		return fmt.Errorf("%s is neither empty nor a backup directory", root)
	}
	return durable.CreateDirectory(filepath.Join(root, snapshotsName), 0o700)
}

// listDataEntries is os.ReadDir without lost+found, which the root of a new file system has.
func listDataEntries(directory string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(directory)
	return slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == "lost+found" }), err
}

func downloadState(ctx context.Context, server client.Config, file *os.File, store *state.Store) error {
	connection, err := client.New(server)
	if err != nil {
		return err
	}
	body, err := connection.OpenBackupState(ctx)
	if err != nil {
		return err
	}
	defer body.Close()
	size, err := io.Copy(file, body)
	if err != nil {
		return err
	}
	return store.Restore(io.NewSectionReader(file, 0, size), 0)
}
