package repo

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

func TestFailedSaveOfAbandonedGrantsIsRepeated(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "absent", abandonedGrantsName)
	grants, err := openAbandonedGrants(path)
	require.NoError(t, err)
	grants.addGrant(&proposedGrant{Owner: lockOwner{singleRepository, "alice"}, Locks: []proposedLock{{ID: "lock"}}})
	require.Error(t, grants.saveChanges())
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))

	require.NoError(t, grants.saveChanges())

	reopened, err := openAbandonedGrants(path)
	require.NoError(t, err)
	require.Len(t, reopened.listGrants(), 1)
}

func TestLockInTheReplyOfARetractIsNotWithdrawn(t *testing.T) {
	t.Parallel()
	replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	replica.pushFiles("props", base, contentsByPath{"props.bin": "\x00props"})
	request := newSingleRequest("alice")
	body := api.LockRequest{Branch: "props", Paths: []string{"props.bin"}}
	_, grant, err := evaluateLock(request, body, "other", func(evaluate func(*session) error) error {
		return replica.update(t.Context(), request, state.RoleWrite, evaluate)
	})
	require.NoError(t, err)

	reply, err := replica.Retract(t.Context(), request, api.RetractRequest{Branch: "props", Path: "props.bin", DryRun: true})
	require.NoError(t, err)
	require.NotNil(t, reply.Lock)

	_, err = replica.database.Update(t.Context(), grant.withdrawLocks)
	require.ErrorIs(t, err, state.ErrAbandoned, "the withdrawal must release no lock")
}
