package artist_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"

	"causal.example/causal/internal/testing/testcluster"
)

func TestSubmitPushesTheCommitThatAPostCommitHookAmended(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice := s.joinWithClone("alice", "a")
	const hook = "#!/bin/sh\ntest -e version.txt && exit\nprintf 2 >version.txt && git add version.txt && git commit --amend --no-edit\n"
	require.NoError(t, os.Remove(alice.GetPath(".git/hooks/post-commit")))
	testcluster.WriteProgram(t, alice.GetPath(".git/hooks/post-commit"), hook)
	alice.WriteFile(notes, "edited")

	alice.runCausal("submit", "-m", "Edit")

	s.expectPushed("main", "version.txt", "2")
}

func TestSubmitRestoresACorruptObjectFromItsWorkingFile(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.runCausal("lock", harbor)
	const content = "harbor v1"
	alice.CommitFile(harbor, content)
	id := client.HashObject([]byte(content)).OID
	objectPath := filepath.Join(".git/lfs/objects", id[:2], id[2:4], id)
	require.NoError(t, os.Remove(alice.GetPath(objectPath)))
	require.NoError(t, os.WriteFile(alice.GetPath(objectPath), make([]byte, len(content)), 0o666))
	require.NoError(t, os.Rename(alice.GetPath(harbor), alice.GetPath(".git/moved")))
	require.NoError(t, os.WriteFile(alice.GetPath(harbor), []byte("harbor version 2"), 0o666))
	alice.RunExpectingFailure("corrupt LFS object", "git", "causal", "submit")
	require.NoError(t, os.Rename(alice.GetPath(".git/moved"), alice.GetPath(harbor)))

	alice.runCausal("submit")

	s.expectPushed("main", harbor, content)
}

func TestAdviceOfABlockedMergeCommitsASkipWorktreeFile(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice := s.joinWithClone("alice", "a")
	const path, base = "Settings.txt", "1\n2\n3\n4\n5\n"
	alice.WriteFile(path, base)
	alice.runCausal("submit", "-m", "Add")
	bob := s.joinWithClone("bob", "a")
	alice.WriteFile(path, "alice\n"+base)
	alice.runCausal("submit", "-m", "Edit")
	bob.RunGit("update-index", "--skip-worktree", path)
	bob.WriteFile(path, base+"bob\n")

	_, command, _ := strings.Cut(bob.RunExpectingFailure("would overwrite", "git", "causal", "merge"), "merge again:")
	bob.Run("sh", "-c", command)

	bob.expectFile(path, "alice\n"+base+"bob\n")
}

func TestSharedCloneGetsGroupWritableLFSDirectories(t *testing.T) {
	alice := startSingleReplicaStudio(t).joinWithClone("alice", "a")
	alice.RunGit("config", "core.sharedRepository", "group")
	require.NoError(t, os.Chmod(alice.GetPath(".git/objects"), 0o775))
	require.NoError(t, os.RemoveAll(alice.GetPath(".git/lfs/objects")))

	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "harbor v1")
	alice.Run("sh", "-c", "umask 077 && git causal submit -m Edit")

	id := client.HashObject([]byte("harbor v1")).OID
	for path, expected := range map[string]fs.FileMode{id[:2]: 0o775, id[:2] + "/" + id[2:4] + "/" + id: 0o664} {
		info, err := os.Stat(alice.GetPath(".git/lfs/objects/" + path))
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm(), path)
	}
}

func TestRecordsOfASharedCloneAreGroupWritableWithAnyUmask(t *testing.T) {
	alice := startSingleReplicaStudio(t).join("alice", "a")
	alice.Run("sh", "-c", "git init --quiet --shared=group && chmod -R g+rwX .git && rm -rf .git/causal*")

	alice.Run("sh", "-c", "umask 077 && git causal lock "+harbor+" && echo v1 > "+harbor+" && git causal submit -m Edit && git causal status")

	require.FileExists(t, alice.GetPath(".git/causal/ledger.json.lock"))
	require.Empty(t, alice.Run("sh", "-c", "find .git/causal* ! -perm -g=rw -o -type d ! -perm -g=x"))
}
