package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func TestReplicaWithAnOlderLFSDirectoryReportsAQuorumOnlyWithItsObjects(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	w, a := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
	storePath, olderCopy := filepath.Join(a.DataDirectory, "lfs"), filepath.Join(t.TempDir(), "lfs")
	require.NoError(t, a.Stop())
	require.NoError(t, os.CopyFS(olderCopy, os.DirFS(storePath)))
	cluster.GetReplica("b").KillAndWaitForGit()
	cluster.Restart("a")
	cluster.WaitForReplicas("c")
	w.pushEdit("only at a and c")
	cluster.GetReplica("c").KillAndWaitForGit()
	require.NoError(t, a.Stop())
	require.NoError(t, os.RemoveAll(storePath))
	require.NoError(t, os.CopyFS(storePath, os.DirFS(olderCopy)))

	startReplicas(t, cluster, "a", "b")
	cluster.WaitForReplicas("b")
	testcluster.WaitUntil(t, "replica a reports its older directory", func() bool {
		status, body := sendGet(t, a.URL+"/readyz?quorum", "", "")
		require.NotEqual(t, http.StatusOK, status)
		return strings.Contains(body, "older than its log")
	})
	cluster.Restart("c")
	cluster.WaitForReplicas("a")
	// If b copies the object first, a majority has it, and a need not wait for its own copy.
	hasCopy := func(name string) bool { return hasContent(w.getObjectPath(cluster, name, w.content), w.content) }
	require.True(t, hasCopy("c") && (hasCopy("a") || hasCopy("b")), "copies on a majority")
	testcluster.WaitUntil(t, "replica a has its copy", func() bool { return hasCopy("a") })
}

func TestRestoreRefusesADataDirectoryThatHasLostOnlyItsLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, a, admin := startWorkload(t, cluster, "a"), cluster.GetReplica("a"), newAdminShell(t, cluster, "a")
	admin.Run("causald", "backup", "backup")
	w.pushEdit("after the backup")
	require.NoError(t, a.Stop())
	require.NoError(t, os.RemoveAll(filepath.Join(a.DataDirectory, "raft")))
	admin.RunExpectingFailure("causald recover", "causald", "restore", "backup", "--config", a.ConfigPath)
	runRecover(t, cluster, "a")
	cluster.Restart("a")
	w.requireIntact("a")
}

func TestRepositoryWithALostTrunkCanBeCopiedAfterARecovery(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, a, admin := startWorkload(t, cluster, "a"), cluster.GetReplica("a"), newAdminShell(t, cluster, "a")
	trunkTip := w.revision
	w.alice.RunGit("push", "-o", "scope=release/1", "origin", "main:refs/heads/release/1")
	w.alice.RunGit("switch", "-c", "feature")
	unlandedEdit := w.alice.CommitFile(mapPath, "unlanded draft")
	w.alice.RunGit("push", "-o", "scope=default", "origin", "feature")
	w.alice.RunGit("switch", "main")
	gitPath, olderCopy := filepath.Join(a.DataDirectory, "git"), filepath.Join(t.TempDir(), "git")
	testcluster.WaitUntil(t, "the ref mirror has the last push", func() bool {
		mirrorRefs, _ := admin.TryRun("git", "ls-remote", filepath.Join(gitPath, w.Name))
		return strings.Contains(mirrorRefs, unlandedEdit)
	})
	require.NoError(t, a.Stop())
	require.NoError(t, os.CopyFS(olderCopy, os.DirFS(gitPath)))
	cluster.Restart("a")
	// This pack is too large to ride in the log.
	w.alice.CommitFile("Large.txt", generateText(1<<20))
	w.alice.RunGit("push")
	require.NoError(t, a.Stop())
	require.NoError(t, os.RemoveAll(gitPath))
	require.NoError(t, os.CopyFS(gitPath, os.DirFS(olderCopy)))
	runRecover(t, cluster, "a")
	cluster.Restart("a")

	admin.Run("causald", "repo", "grant", w.Name, "bob", "read")
	mirror := w.Clone("admin", "a", "--mirror")
	mirror.RunGit("lfs", "fetch", "--all")
	successor := cluster.NewRepository()
	_, err := successor.NewClient("admin", "a").SetPatterns(t.Context(), api.SetPatternsRequest{Patterns: []api.ScopePattern{{Pattern: "release/*"}}})
	require.NoError(t, err)
	admin.Run("causald", "import", successor.Name, mirror.Directory)

	bob := successor.Clone("bob", "a")
	require.Equal(t, trunkTip, bob.GetRevision("HEAD"))
	require.Equal(t, w.content, bob.ReadFile(mapPath))
	bob.RunExpectingFailure(unlandedEdit[:7], "git", "lfs", "lock", mapPath)
	bob.RunGit("merge", "origin/feature")
	require.Equal(t, "unlanded draft", bob.ReadFile(mapPath))
	bob.RunGit("push")
	for _, branch := range []string{"main", "release/1"} {
		bob.RunGit("switch", branch)
		bob.RunGit("lfs", "lock", mapPath)
		bob.CommitFile(mapPath, "edited on "+branch)
		bob.RunGit("push")
	}
	admin.Run("causald", "backup", "--skip-lost", "backup")
}

func TestLostImportedTipWithALegacyEncodingCanBePushed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, a := startWorkload(t, cluster, "a"), cluster.GetReplica("a")
	gitPath, olderCopy := filepath.Join(a.DataDirectory, "git"), filepath.Join(t.TempDir(), "git")
	require.NoError(t, a.Stop())
	require.NoError(t, os.CopyFS(olderCopy, os.DirFS(gitPath)))
	cluster.Restart("a")
	commitLegacySignature := func() string {
		const signature = "Old <old@example.com> 1313584730 +051800"
		w.alice.WriteFile(".git/object", "tree "+w.alice.GetRevision("HEAD^{tree}")+"\nparent "+w.alice.GetRevision("HEAD")+
			"\nauthor "+signature+"\ncommitter "+signature+"\n\nOld\n")
		w.alice.RunGit("update-ref", "HEAD", w.alice.RunGit("hash-object", "-w", "--literally", "-t", "commit", ".git/object"))
		return w.alice.GetRevision("HEAD")
	}
	// The log has no copy of a pack of this size.
	w.alice.CommitFile("Large.txt", generateText(1<<20))
	tip := commitLegacySignature()
	newAdminShell(t, cluster, "a").Run("causald", "import", w.Name, w.alice.Directory)
	require.NoError(t, a.Stop())
	require.NoError(t, os.RemoveAll(gitPath))
	require.NoError(t, os.CopyFS(gitPath, os.DirFS(olderCopy)))
	require.Contains(t, runRecover(t, cluster, "a"), tip)
	cluster.Restart("a")

	newCommit := commitLegacySignature()
	w.alice.RunExpectingFailure("only an import accepts this", "git", "push", "origin", newCommit+":refs/restored/"+newCommit)
	w.alice.RunGit("push", "origin", tip+":refs/restored/"+tip)
	runVerify(t, cluster)
	require.Equal(t, w.alice.ReadFile("Large.txt"), w.Clone("bob", "a").ReadFile("Large.txt"))
}
