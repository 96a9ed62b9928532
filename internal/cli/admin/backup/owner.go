package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/durable"
	"causal.example/causal/internal/storage/state"
)

// A directory belongs to one cluster, since a backup decides which snapshot a restore takes, and its purges delete the
// objects of every snapshot. It passes to a cluster that has replaced that one. See journal/backup-directory-owner.md.

const (
	ownerName   = "causal-backup.json"
	ownerFormat = 1
	// maxEndpointCount bounds ownerRecord.Endpoints if every backup runs on a host with a new name.
	maxEndpointCount = 64
	replaceAdvice    = "Back up a trial restore or another cluster to its own directory. " +
		"If this cluster has replaced that one for good, repeat the command once with --replace-cluster"
)

// ownerRecord is the content of the file ownerName.
type ownerRecord struct {
	Format int `json:"format"`
	// ClusterID is empty in a directory of an earlier release.
	ClusterID string `json:"cluster_id"`
	Epoch     uint64 `json:"epoch"`
	// Endpoints are those at which the cluster has answered a backup, oldest first.
	Endpoints []endpoint `json:"endpoints"`
	// ForeignSequences are those of the snapshots that a replaced cluster has left in Epoch. Unrelated clusters share epoch 1.
	ForeignSequences []uint64 `json:"foreign_sequences,omitempty"`
	// IsUnconfirmed marks a restored cluster that has adopted a directory without a record. It may be a trial.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

// endpoint is a replica's URL as one host resolves it. Two clusters cannot answer at one endpoint.
type endpoint struct {
	Host string `json:"host"`
	URL  string `json:"url"`
}

// candidate is the cluster that is being backed up.
type candidate struct {
	// clusterIDs are those of api.ClusterIDsHeader, which a server of an earlier release does not send.
	clusterIDs []string
	endpoint   endpoint
	position   state.Position
	// store has its state, in which position ends the last epoch.
	store *state.Store
}

func readOwner(root string) (owner ownerRecord, _ error) {
	path := filepath.Join(root, ownerName)
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return owner, nil
	}
	if err != nil {
		return owner, err
	}
	if err := json.Unmarshal(text, &owner); err != nil {
		return owner, fmt.Errorf("parse %s: %w\nIf it is damaged, delete it. The next backup writes it again", path, err)
	}
	if owner.Format > ownerFormat {
		return owner, fmt.Errorf("%s has format %d, and this causald reads %d", path, owner.Format, ownerFormat)
	}
	return owner, nil
}

func writeOwner(root string, owner ownerRecord) error {
	text, err := json.MarshalIndent(owner, "", "\t")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(root, ownerName), append(text, '\n'), 0o600); err != nil {
		return err
	}
	return durable.SyncPaths(root)
}

// claimDirectory records c as the owner of root. Unless replacesCluster is set, it fails if root belongs to another cluster.
func (c candidate) claimDirectory(ctx context.Context, root string, lfs blobstore.Store, replacesCluster bool) error {
	owner, err := readOwner(root)
	switch {
	case err != nil:
	case replacesCluster && slices.Contains(c.clusterIDs, owner.ClusterID):
		owner.IsUnconfirmed = false
	case replacesCluster:
		owner, err = c.buildReplacement(root)
	case owner.ClusterID == "" || len(c.clusterIDs) == 0:
		owner.IsUnconfirmed, err = c.compareWithSnapshots(root)
	default:
		err = c.checkSuccession(root, owner)
	}
	if err == nil && owner.IsUnconfirmed {
		err = c.store.Read(func(view *state.View) error { return refuseDeletions(ctx, view, lfs) })
	}
	if err != nil || len(c.clusterIDs) == 0 {
		return err
	}
	owner.ForeignSequences = slices.DeleteFunc(owner.ForeignSequences, func(sequence uint64) bool {
		return owner.Epoch != c.position.Epoch || sequence == c.position.Sequence
	})
	owner.Format, owner.ClusterID, owner.Epoch = ownerFormat, c.clusterIDs[len(c.clusterIDs)-1], c.position.Epoch
	owner.Endpoints = slices.DeleteFunc(owner.Endpoints, func(known endpoint) bool { return known == c.endpoint })
	owner.Endpoints = append(owner.Endpoints[max(0, len(owner.Endpoints)+1-maxEndpointCount):], c.endpoint)
	return writeOwner(root, owner)
}

// buildReplacement returns a record that has nothing of the earlier owner of root, and disowns its snapshots.
func (c candidate) buildReplacement(root string) (ownerRecord, error) {
	owner := ownerRecord{Epoch: c.position.Epoch}
	files, err := readSnapshotFiles(root)
	for _, file := range files {
		if file.Epoch == owner.Epoch {
			owner.ForeignSequences = append(owner.ForeignSequences, file.Sequence)
		}
	}
	return owner, err
}

// checkSuccession accepts owner itself, a cluster that was recovered from it, and a restore of it that answers in its place.
func (c candidate) checkSuccession(root string, owner ownerRecord) error {
	if slices.Contains(c.clusterIDs, owner.ClusterID) {
		return nil
	}
	return c.store.Read(func(view *state.View) error {
		_, isEnded := state.EndedEpochKey(owner.Epoch).Get(view)
		if isEnded && c.position.Epoch > owner.Epoch && slices.Contains(owner.Endpoints, c.endpoint) {
			return nil
		}
		return fmt.Errorf("%s belongs to another cluster (id %s, epoch %d), and nothing was backed up. %s",
			root, owner.ClusterID, owner.Epoch, replaceAdvice)
	})
}

// compareWithSnapshots fails unless c descends from the latest snapshot of root. isRestored reports a restore since then.
func (c candidate) compareWithSnapshots(root string) (isRestored bool, _ error) {
	files, err := readSnapshotFiles(root)
	if err != nil || len(files) == 0 {
		return false, err
	}
	latest := files[len(files)-1]
	earlier, err := state.Open(filepath.Join(root, scratchName, "earlier"), state.Options{})
	if err != nil {
		return false, err
	}
	defer earlier.Close()
	if err := loadSnapshot(root, latest.name, earlier, 0); errors.Is(err, state.ErrNewerFormat) {
		return false, err
	} else if err != nil {
		return true, nil // A damaged snapshot must not stop the backups.
	}
	err = c.store.Read(func(view *state.View) error {
		return earlier.Read(func(earlierView *state.View) error {
			ended, isEnded := state.EndedEpochKey(latest.Epoch).Get(view)
			isRestored = countEpochsAfter(view, latest.Epoch) > max(0, len(c.clusterIDs)-1)
			isRecovered := c.position.Epoch > latest.Epoch && !isRestored
			if isEnded && (isRecovered || ended.LastSequence >= latest.Sequence) && hasRepositoriesOf(view, earlierView) {
				return nil
			}
			return fmt.Errorf("this cluster lacks changes that snapshot %s has, so %s belongs to another, and nothing was backed up. %s",
				latest.name, root, replaceAdvice)
		})
	})
	return isRestored, err
}

func countEpochsAfter(view *state.View, epoch uint64) (count int) {
	for ended := range state.EndedEpochs.Scan(view) {
		if ended.Epoch > epoch {
			count++
		}
	}
	return count
}

// hasRepositoriesOf reports whether view has each repository of earlier, with one of its commits. The first epochs of
// unrelated clusters have the same number.
func hasRepositoriesOf(view, earlier *state.View) bool {
	for repository := range state.Repositories.Scan(earlier) {
		if state.RepositoryKeys(repository.Name).Settings().GetVersion(view) == 0 {
			return false
		}
		commits := slices.Collect(earlier.ScanMemberCommits(repository.Name))
		if len(commits) > 0 && !slices.Contains(slices.Collect(view.ScanMemberCommits(repository.Name)), commits[0]) {
			return false
		}
	}
	return true
}

// refuseDeletions fails if lfs has an object that view has purged.
func refuseDeletions(ctx context.Context, view *state.View, lfs blobstore.Store) error {
	for repository := range state.Repositories.Scan(view) {
		for tombstone := range state.RepositoryKeys(repository.Name).Tombstones().Scan(view) {
			info, err := lfs.Stat(ctx, repository.Name, tombstone.OID)
			if err == nil {
				return fmt.Errorf("this restored cluster has purged LFS object %s, which the cluster that created the directory "+
					"may need, so nothing was backed up. %s", info.ID, replaceAdvice)
			}
			if !errors.Is(err, blobstore.ErrNotFound) {
				return err
			}
		}
	}
	return nil
}
