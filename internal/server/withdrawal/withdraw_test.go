package withdrawal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedSaveOfAbandonedGrantsIsRepeated(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "absent", abandonedGrantsName)
	grants, err := openAbandonedGrants(path)
	require.NoError(t, err)
	grants.addGrant(&Grant{Owner: lockOwner{"game", "alice"}, Locks: []ProposedLock{{ID: "lock"}}})
	require.Error(t, grants.saveChanges())
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))

	require.NoError(t, grants.saveChanges())

	reopened, err := openAbandonedGrants(path)
	require.NoError(t, err)
	require.Len(t, reopened.listGrants(), 1)
}
