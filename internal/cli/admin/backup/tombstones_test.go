package backup

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

func TestAPurgeDuringABackupIsNoLossAndAppliesToItsSnapshot(t *testing.T) {
	root, keys := t.TempDir(), state.RepositoryKeys("game")
	object := blobstore.Object{ID: sha256.Sum256([]byte("leaked")), Size: 6}
	lfs, err := blobstore.OpenDirectory(filepath.Join(root, lfsName))
	require.NoError(t, err)
	require.NoError(t, blobstore.PutObject(t.Context(), lfs, "game", object, strings.NewReader("leaked")))
	snapshot, err := state.Open(t.TempDir(), state.Options{})
	require.NoError(t, err)
	defer snapshot.Close()
	require.NoError(t, snapshot.EditInitialState(func(txn *state.Txn) {
		keys.LFSObject(object.ID).Put(txn, state.LFSObject{OID: object.ID, Size: object.Size})
	}))
	summary := Summary{LostLFSObjects: []LostObject{{"game", object, sourceError{fmt.Errorf("download: %w", state.Tombstone{}.Refuse())}}}}

	require.NoError(t, recordPurges(t.Context(), root, snapshot, lfs, &summary))

	require.False(t, summary.HasLosses())
	require.NoFileExists(t, lfs.GetPath("game", object.ID))
	// A cluster that was restored from elsewhere has the record and no tombstone.
	require.NoError(t, recordPurges(t.Context(), root, snapshot, lfs, &summary))
	require.Len(t, summary.RevivedLFSObjects, 1)

	_, err = restoreTombstones(root, snapshot)
	require.NoError(t, err)
	require.NoError(t, snapshot.Read(func(view *state.View) error {
		_, isPurged := keys.FindTombstone(view, object.ID)
		require.True(t, isPurged)
		require.Zero(t, keys.LFSObject(object.ID).GetVersion(view))
		return nil
	}))
	require.NoError(t, os.WriteFile(filepath.Join(root, tombstonesName), []byte("[{"), 0o600))
	_, err = restoreTombstones(root, snapshot)
	require.ErrorContains(t, err, tombstonesName)
}
