package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/accounts"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/provision"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/datadir"
	"causal.example/causal/internal/storage/durable"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// ErrLostObjects reports a restore that has stopped because of Summary.HasLosses.
var ErrLostObjects = errors.New("the backup lacks these objects; repeat the command once it is repaired, " +
	"with an older --snapshot, or with --skip-lost to restore without them\n" +
	"If the original cluster still runs, this repairs the backup:  causald backup --verify-all DIR")

// stagingName is the subdirectory of a data directory in which a restore works.
const stagingName = "restoring"

// RestoreOptions are the choices of Restore.
type RestoreOptions struct {
	// Snapshot is the name of a snapshot, or empty for the newest.
	Snapshot string
	// SkipsLost completes the restore despite Summary.HasLosses.
	SkipsLost bool
	// KeepsTokens leaves the snapshot's tokens valid, even those that were revoked since.
	KeepsTokens bool
	// DefersLFS only checks that the backup has the LFS objects, and leaves their copying to the running cluster. That
	// serves days sooner at studio scale. It is off by default, because the backup must then stay mounted, and a corrupt
	// object is found too late to choose another snapshot. See journal/restore-order.md.
	DefersLFS bool
}

// Restore creates a new cluster of members from a snapshot in the backup directory
// root, with every token suspended. It fills the data directory of
// the voter that settings describe, and the other members join with empty ones.
// The Summary lists the objects that are absent or corrupt in the backup. Unless SkipsLost is set,
// they cause ErrLostObjects once all else is copied, and the restore can be repeated.
//
// The epoch becomes at least the current Unix time, so it is above that of every
// earlier restore, and no cursor or lock id issued after the snapshot is believed.
func Restore(
	ctx context.Context, root string, settings *config.Config, members []consensus.Member, options RestoreOptions,
) (Summary, error) {
	snapshot, unverified, err := selectSnapshot(root, options.Snapshot)
	if err != nil {
		return Summary{}, err
	}
	if !slices.ContainsFunc(members, func(member consensus.Member) bool { return member.Name == settings.Name }) {
		return Summary{}, fmt.Errorf("replica %s is not among the voters of the new cluster", settings.Name)
	}
	summary := Summary{Snapshot: snapshot}
	job := restoreJob{root, settings, options, &summary, unverified}
	err = readDirectory(root, func() error { return job.fillDataDirectory(ctx) })
	if err != nil {
		return summary, err
	}
	// The log comes last: without one, a partly restored replica cannot start a cluster.
	return summary, provision.Bootstrap(settings, members)
}

// restoreJob is the restore of summary.Snapshot from the backup directory root.
type restoreJob struct {
	root     string
	settings *config.Config
	options  RestoreOptions
	summary  *Summary
	// unverified is the result of selectSnapshot.
	unverified []snapshotFile
}

// fillDataDirectory stages the state, and moves it into place only if the restore is complete.
// Of an unfinished restore it reuses only the LFS objects, which were verified.
func (j restoreJob) fillDataDirectory(ctx context.Context) (err error) {
	settings := j.settings
	directory, err := datadir.Open(settings.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if entries, _ := os.ReadDir(directory.GetPath(datadir.PartLog)); len(entries) > 0 {
		return fmt.Errorf("the data directory %s belongs to a cluster, which a restore never overwrites: stop all replicas and empty their data directories first",
			settings.DataDirectory)
	}
	if hasServedState(directory) {
		return fmt.Errorf("the data directory %s belongs to a cluster, and has lost only its log: start the replica, or run "+
			`"causald recover" if no other has a log. To restore the backup instead, empty the data directory first`, settings.DataDirectory)
	}
	lfs, err := directory.OpenLFSStore(settings.S3)
	if err != nil {
		return err
	}
	for _, part := range []datadir.Part{datadir.PartState, datadir.PartGit} {
		if err := vacatePart(directory, part); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(j.getStagingPath("")); err != nil {
		return err
	}
	defer os.RemoveAll(j.getStagingPath(""))
	gitDirectory, stagedState := directory.GetPath(datadir.PartGit), j.getStagingPath("state")
	if err := j.copySnapshot(ctx, stagedState, gitDirectory, lfs); err != nil {
		return errors.Join(err, removeDataEntries(gitDirectory))
	}
	if err := os.Rename(stagedState, directory.GetPath(datadir.PartState)); err != nil {
		return err
	}
	return durable.SyncPaths(settings.DataDirectory)
}

// vacatePart sets part aside if it exists. An empty Git directory stays, because it may be a mount point or a link to one.
func vacatePart(directory *datadir.Directory, part datadir.Part) error {
	path := directory.GetPath(part)
	info, err := os.Lstat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if part == datadir.PartGit {
		if entries, err := listDataEntries(path); err != nil || len(entries) == 0 {
			return err
		}
		if info.Mode()&os.ModeSymlink != 0 {
			return fmt.Errorf("%s links to a directory that is not empty: move its contents elsewhere, and repeat the command", path)
		}
	}
	if _, err := directory.SetAsideKeepingEarlier(part); err != nil {
		return fmt.Errorf("%w\nIf the git directory is a mount point, move its contents elsewhere, and repeat the command", err)
	}
	return nil
}

func removeDataEntries(directory string) error {
	entries, err := listDataEntries(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// hasServedState reports whether directory has a state that a replica has run on. No restore creates PartObjectSync.
func hasServedState(directory *datadir.Directory) bool {
	_, stateErr := os.Stat(directory.GetPath(datadir.PartState))
	_, notesErr := os.Stat(directory.GetPath(datadir.PartObjectSync))
	return stateErr == nil && notesErr == nil
}

func (j restoreJob) getStagingPath(name string) string {
	return filepath.Join(j.settings.DataDirectory, stagingName, name)
}

// copySnapshot creates stateDirectory and gitDirectory, and adds the LFS objects to lfs.
func (j restoreJob) copySnapshot(ctx context.Context, stateDirectory, gitDirectory string, lfs blobstore.Store) (err error) {
	store, err := state.Open(stateDirectory, state.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if err := loadSnapshot(j.root, j.summary.Snapshot, store, uint64(time.Now().Unix())); err != nil {
		return err
	}
	if err := checkAncestors(store, j.summary.Snapshot, j.unverified); err != nil {
		return err
	}
	if err := j.restoreObjects(ctx, store, gitDirectory, lfs); err != nil {
		return err
	}
	if j.summary.HasLosses() && !j.options.SkipsLost {
		return ErrLostObjects
	}
	if err := j.recordPendingRestore(store); err != nil {
		return err
	}
	if err := markLostObjects(store, j.summary.LostLFSObjects); err != nil || j.options.KeepsTokens {
		return err
	}
	return accounts.SuspendTokens(store)
}

// recordPendingRestore makes every LFS record restoring until it is written again. A snapshot that was taken
// during another restore has that one's record.
func (j restoreJob) recordPendingRestore(store *state.Store) error {
	directory, err := filepath.Abs(filepath.Join(j.root, lfsName))
	if err != nil {
		return err
	}
	return store.EditInitialState(func(txn *state.Txn) {
		if j.options.DefersLFS {
			state.PendingRestoreKey.Put(txn, state.PendingRestore{Replica: j.settings.Name, Directory: directory})
		} else if state.PendingRestoreKey.GetVersion(txn) != 0 {
			state.PendingRestoreKey.Delete(txn)
		}
	})
}

func (j restoreJob) restoreObjects(ctx context.Context, store *state.Store, gitDirectory string, lfs blobstore.Store) (err error) {
	tombstones, err := restoreTombstones(j.root, store)
	if err != nil {
		return err
	}
	backupLFS, err := blobstore.OpenDirectoryReader(filepath.Join(j.root, lfsName))
	if err != nil {
		return err
	}
	// Its log would name the links, not the backup's files.
	backupGit, err := gitstore.Open(gitstore.Config{Directory: j.getStagingPath("git"), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, backupGit.Close()) }()
	git, err := gitstore.Open(gitstore.Config{Directory: gitDirectory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, git.Close()) }()
	var sources []directorySource
	openSource := func(name string) (source, error) {
		repository, err := backupGit.OpenLinkedRepository(filepath.Join(j.root, gitName), name)
		opened := directorySource{name, repository, backupLFS}
		sources = append(sources, opened)
		return opened, err
	}
	destination := stores{git: git, lfs: lfs}
	if j.options.DefersLFS {
		destination.deferredLFS = backupLFS
	}
	if err := copyObjects(ctx, store, openSource, destination, j.summary); err != nil {
		return err
	}
	j.summary.PurgedHeads, err = listPurgedHeads(ctx, store, git, tombstones)
	if err != nil || len(j.summary.LostRefs) == 0 {
		return err
	}
	for _, opened := range sources {
		isInRepository := func(ref LostRef) bool { return ref.Repository == opened.name }
		if j.options.SkipsLost && slices.ContainsFunc(j.summary.LostRefs, isInRepository) {
			if err := restoreIntactHistory(ctx, store, opened, git, j.summary); err != nil {
				return fmt.Errorf("repository %s: %w", opened.name, err)
			}
		}
		paths, err := opened.git.ListCorruptPacks()
		if err != nil {
			return err
		}
		for _, path := range paths {
			j.summary.GitFailures = append(j.summary.GitFailures, fmt.Errorf("pack %s is corrupt", path))
		}
	}
	return nil
}

// markLostObjects writes the records of lost again, so that a pending restore does not wait for their files. It sets
// state.LFSObject.WasCorruptInBackup for those whose file exists.
func markLostObjects(store *state.Store, lost []LostObject) error {
	const batchSize = 10_000
	for batch := range slices.Chunk(lost, batchSize) {
		err := store.EditInitialState(func(txn *state.Txn) {
			for _, object := range batch {
				record := state.LFSObject{OID: object.ID, Size: object.Size, WasCorruptInBackup: isCorruption(object.Cause)}
				state.RepositoryKeys(object.Repository).LFSObject(object.ID).Put(txn, record)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
