package gitrepo

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/git/gitcli"
)

func getIdentityAt(t *testing.T, directory string) Identity {
	t.Helper()
	repo, err := Open(t.Context(), directory)
	require.NoError(t, err)
	identity, err := repo.GetIdentity()
	require.NoError(t, err)
	return identity
}

func TestIdentitySurvivesRenameAndDiffersForCopyAndWorktree(t *testing.T) {
	parent := t.TempDir()
	original := filepath.Join(parent, "original")
	require.NoError(t, gitcli.Runner{Directory: parent}.Run(t.Context(), "init", "--quiet", original))
	git := gitcli.Runner{Directory: original}.WithSetting("user.name", "a").WithSetting("user.email", "a@b.invalid").
		WithSetting("maintenance.auto", "false") // Its lock file would come and go during the copy.
	require.NoError(t, git.Run(t.Context(), "commit", "--allow-empty", "--message=first"))
	identity := getIdentityAt(t, original)
	require.Regexp(t, "^[0-9a-f]{12}$", identity.ID)
	require.Contains(t, identity.Description, "original")
	require.Equal(t, identity, getIdentityAt(t, original))

	copied := filepath.Join(parent, "copied")
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	worktree := filepath.Join(parent, "worktree")
	require.NoError(t, git.Run(t.Context(), "worktree", "add", "--detach", worktree))
	require.NotEqual(t, identity.ID, getIdentityAt(t, worktree).ID)

	renamed := filepath.Join(parent, "renamed")
	require.NoError(t, os.Rename(original, renamed))
	require.NotEqual(t, identity.ID, getIdentityAt(t, copied).ID)
	require.Equal(t, identity.ID, getIdentityAt(t, renamed).ID)
}

func TestIdentityChangesOnlyWithHostFileIDAndChangeTime(t *testing.T) {
	record := identityRecord{Host: "desk", GitDirectory: t.TempDir(), FileID: 1}
	resolveID := func() string {
		id, err := resolveIdentity(record)
		require.NoError(t, err)
		return id
	}
	first := resolveID()
	record.Host = "desk.local"
	require.Equal(t, first, resolveID())
	replaceLockFile := func() {
		path := filepath.Join(record.GitDirectory, identityLockName)
		for changeTime := getChangeTime(path); getChangeTime(path) == changeTime && changeTime != 0; {
			require.NoError(t, os.Remove(path))
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
	}
	replaceLockFile()
	record.FileID = 2
	require.Equal(t, first, resolveID(), "a directory that was restored in place")
	record.Host, record.FileID = "container", 3
	require.Equal(t, first, resolveID(), "a mount that renumbers files")
	replaceLockFile()
	record.Host, record.FileID = "laptop", 4
	require.NotEqual(t, first, resolveID(), "a copy")
	record.Host, record.FileID = "desk", 2
	require.Equal(t, first, resolveID(), "the original, after another mount was taken for a copy")
}

func TestConcurrentFirstUsesAgreeOnIdentity(t *testing.T) {
	record := identityRecord{Host: "desk", GitDirectory: t.TempDir(), FileID: 1}
	ids := make([]string, 8)
	var uses errgroup.Group
	for index := range ids {
		uses.Go(func() (err error) { ids[index], err = resolveIdentity(record); return err })
	}
	require.NoError(t, uses.Wait())
	for _, id := range ids {
		require.Equal(t, ids[0], id)
	}
}

// A cloned disk image has the same path, file id and change time under another host name.
func TestKnownIssueClonedDiskImageKeepsTheIdentity(t *testing.T) {
	record := identityRecord{Host: "desk", GitDirectory: t.TempDir(), FileID: 1}
	originalID, err := resolveIdentity(record)
	require.NoError(t, err)
	record.Host = "clone-of-desk"

	clonedID, err := resolveIdentity(record)

	require.NoError(t, err)
	require.Equal(t, originalID, clonedID, "the known issue is fixed: make this an ordinary test, and update the README")
}
