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

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/provision"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// ErrLostObjects reports a restore that has stopped because of Summary.LostLFSObjects.
var ErrLostObjects = errors.New("the backup lacks these LFS objects, and everything else is copied; " +
	"repeat the command once it is repaired, or with --skip-lost to restore without them")

// RestoreOptions are the choices of Restore.
type RestoreOptions struct {
	// Snapshot is the name of a snapshot, or empty for the newest.
	Snapshot string
	// SkipsLost completes the restore despite Summary.LostLFSObjects.
	SkipsLost bool
	// KeepsTokens leaves the snapshot's tokens valid, even those that were revoked since.
	KeepsTokens bool
}

// Restore creates a new cluster of members from a snapshot in the backup directory
// root, with every token suspended. It fills the data directory of
// the voter that settings describe, and the other members join with empty ones.
// The Summary lists the LFS objects that are absent or corrupt in the backup. Unless SkipsLost is set,
// they cause ErrLostObjects once all else is copied, and the restore can be repeated.
//
// The epoch becomes at least the current Unix time, so it is above that of every
// earlier restore, and no cursor or lock id issued after the snapshot is believed.
func Restore(
	ctx context.Context, root string, settings *config.Config, members []consensus.Member, options RestoreOptions,
) (Summary, error) {
	snapshot := options.Snapshot
	names, err := listSnapshots(root)
	switch {
	case len(names) == 0:
		return Summary{}, errors.Join(fmt.Errorf("%s holds no complete backup", root), err)
	case snapshot == "":
		snapshot = names[len(names)-1]
	case !slices.Contains(names, snapshot):
		return Summary{}, fmt.Errorf("%s has no snapshot %q; its newest is %s", root, snapshot, names[len(names)-1])
	}
	if !slices.ContainsFunc(members, func(member consensus.Member) bool { return member.Name == settings.Name }) {
		return Summary{}, fmt.Errorf("replica %s is not among the voters of the new cluster", settings.Name)
	}
	summary := Summary{Snapshot: snapshot}
	err = useDirectory(root, func(backup stores) error {
		snapshotPath := filepath.Join(root, snapshotsName, snapshot)
		return fillDataDirectory(ctx, snapshotPath, backup, settings, options.KeepsTokens, &summary)
	})
	if err != nil {
		return summary, err
	}
	if len(summary.LostLFSObjects) > 0 && !options.SkipsLost {
		return summary, ErrLostObjects
	}
	// The log comes last: without one, a partly restored replica cannot start a cluster.
	return summary, provision.Bootstrap(settings, members)
}

func fillDataDirectory(
	ctx context.Context, snapshotPath string, backup stores, settings *config.Config, keepsTokens bool, summary *Summary,
) (err error) {
	directory, err := datadir.Open(settings.DataDirectory, settings.LogDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if entries, _ := os.ReadDir(directory.GetPath(datadir.PartLog)); len(entries) > 0 {
		return fmt.Errorf("the data directory %s belongs to a cluster, which a restore never overwrites: stop all replicas and empty their data directories first",
			settings.DataDirectory)
	}
	store, err := state.Open(directory.GetPath(datadir.PartState), state.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	file, err := os.Open(snapshotPath)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := store.Restore(file, uint64(time.Now().Unix())); err != nil {
		return fmt.Errorf("restore %s: %w", snapshotPath, err)
	}

	var replica stores
	if replica.lfs, err = directory.OpenLFSStore(settings.S3); err != nil {
		return err
	}
	if replica.git, err = gitstore.Open(gitstore.Config{Directory: directory.GetPath(datadir.PartGit)}); err != nil {
		return err
	}
	openSource := func(name string) (source, error) {
		repository, err := backup.git.OpenRepository(name)
		return directorySource{name, repository, backup.lfs}, err
	}
	err = errors.Join(copyObjects(ctx, store, openSource, replica, summary), replica.git.Close())
	if err != nil || keepsTokens {
		return err
	}
	return accounts.SuspendTokens(store)
}

// directorySource reads objects from a backup directory.
type directorySource struct {
	name string
	git  *gitstore.Repository
	lfs  blobstore.Store
}

func (s directorySource) writePack(ctx context.Context, wants, haves []oid.ID, output io.Writer) error {
	return s.git.WritePack(ctx, wants, haves, output)
}

func (s directorySource) writeLFSObject(ctx context.Context, object blobstore.Object, output io.Writer) error {
	content, _, err := s.lfs.Open(ctx, s.name, object.ID)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.Copy(output, content)
	return err
}

func (directorySource) isPermanentLoss(err error) bool {
	return errors.Is(err, blobstore.ErrNotFound) || errors.Is(err, blobstore.ErrInvalidContent)
}
