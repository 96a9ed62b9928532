package withdrawal

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// The save fails for an absent directory here, as it does on a full disk.
// With a fix, the restarted replica still knows the grant, and withdraws its lock.
func TestKnownIssueRestartForgetsAnAbandonedGrantWhoseSaveFailed(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "absent", abandonedGrantsName)
	grants, err := openAbandonedGrants(path)
	require.NoError(t, err)
	service := &Service{Logger: slog.New(slog.DiscardHandler), abandoned: grants}
	grant := &Grant{Owner: lockOwner{"game", "alice"}, Locks: []ProposedLock{{ID: "lock"}}}
	err = service.AbandonUnreportedGrant(t.Context(), grant, api.Refusef(api.CodeOutcomeUnknown, "The replica has lost its majority."))
	testcluster.RequireCode(t, err, api.CodeOutcomeUnknown)
	require.Len(t, grants.listGrants(), 1)
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))

	reopened, err := openAbandonedGrants(path)

	require.NoError(t, err)
	testcluster.FailIfFixed(t, len(reopened.listGrants()) > 0, reopened.listGrants())
}
