package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// losePushes stops the sole voter after push, with a Git store that lacks those
// commits, and with servedTip as the tip of main in its ref mirror.
func losePushes(t *testing.T, cluster *testcluster.Cluster, w *workload, servedTip string, push func()) {
	t.Helper()
	loseBranchPushes(t, cluster, w, "main", servedTip, push)
}

// loseBranchPushes is losePushes with servedTip as the tip of branch.
func loseBranchPushes(t *testing.T, cluster *testcluster.Cluster, w *workload, branch, servedTip string, push func()) {
	t.Helper()
	a := cluster.GetReplica("a")
	gitPath, olderCopy := filepath.Join(a.DataDirectory, "git"), filepath.Join(t.TempDir(), "git")
	w.Clone("bob", "a") // The fetch waits until the store has each push.
	require.NoError(t, a.Stop())
	require.NoError(t, os.CopyFS(olderCopy, os.DirFS(gitPath)))
	mirror := testcluster.NewShell(t)
	mirror.RunGit("--git-dir", filepath.Join(olderCopy, w.Name+".git"), "update-ref", "refs/heads/"+branch, servedTip)
	mirror.RunGit("--git-dir", filepath.Join(olderCopy, w.Name+".git"), "pack-refs", "--all")
	cluster.Restart("a")
	// This pack is too large to ride in the log.
	w.alice.CommitFile("Large.txt", generateText(1<<20))
	push()
	require.NoError(t, a.Stop())
	require.NoError(t, os.RemoveAll(gitPath))
	require.NoError(t, os.CopyFS(gitPath, os.DirFS(olderCopy)))
}

func TestTrunkWithALostTipTakesPushesAfterARecoveryDiscardsIt(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	const newPath = "Content/Maps/New.umap"
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, admin := startWorkload(t, cluster, "a"), newAdminShell(t, cluster, "a")
	carol := w.Clone("carol", "a")
	submitted := carol.CommitFile("Submitted.txt", "rebuilt by the server\n")
	losePushes(t, cluster, w, w.revision, func() {
		w.alice.CommitFile(mapPath, "lost draft")
		w.alice.CommitFile(newPath, "lost map")
		w.alice.RunGit("push")
		w.alice.CommitFile(mapPath, w.content)
		w.alice.CommitFile(mapPath, "last lost draft")
		w.alice.RunGit("tag", "-a", "-m", "Lost", "lost")
		w.alice.RunGit("push", "origin", "main", "main:feature", "main:deleted", "lost")
		w.alice.RunGit("push", "origin", ":deleted")
		w.alice.RunGit("lfs", "lock", "Content/Maps/Planned.umap")
		carol.RunGit("push", "origin", "HEAD:refs/for/main")
	})
	require.Contains(t, runRecover(t, cluster, "a"), "--discard-absent")
	cluster.Restart("a")
	bob := w.Clone("bob", "a")
	bob.CommitFile("Notes.txt", "after the recovery\n")
	bob.RunExpectingFailure("is missing", "git", "push")

	output := runRecover(t, cluster, "a", "--discard-absent")
	cluster.Restart("a")

	require.Contains(t, output, "refs/heads/main is back at "+w.revision)
	require.Contains(t, output, "refs/heads/feature is deleted")
	require.NotContains(t, output, "Absent:")
	w.requireIntact("a")
	bob.RunExpectingFailure("alice", "git", "lfs", "lock", "Content/Maps/Planned.umap")
	queries := []api.BranchRevision{
		{Branch: "main", Revision: submitted}, {Ref: "refs/heads/deleted", Revision: w.revision},
	}
	missing, _, err := w.NewClient("carol", "a").ListMissingRevisions(t.Context(), queries)
	require.NoError(t, err)
	require.Equal(t, queries, missing)
	bob.RunGit("push")
	carol.RunGit("push", "origin", "HEAD:refs/for/main")
	bob.RunGit("lfs", "lock", newPath)
	bob.RunGit("lfs", "unlock", newPath)
	admin.Run("causald", "verify")
	admin.Run("causald", "backup", "backup")

	// The clone that has the commits turns up late.
	require.Contains(t, w.alice.RunGit("causal", "resend"), "unpushed work on main")
	w.alice.RunGit("causal", "submit")
	bob.RunGit("pull")
	require.Equal(t, "last lost draft", bob.ReadFile(mapPath))
	require.Equal(t, "rebuilt by the server\n", bob.ReadFile("Submitted.txt"))
	require.Equal(t, "lost map", bob.ReadFile(newPath))
	require.Equal(t, "after the recovery\n", bob.ReadFile("Notes.txt"))
	admin.Run("causald", "verify")
}

func TestDiscardedCommitIsCheckedAgainWhenItReturns(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	losePushes(t, cluster, w, w.revision, func() {
		w.alice.CommitFile(mapPath, "lost draft")
		w.alice.RunGit("push")
		w.alice.RunGit("lfs", "unlock", mapPath)
	})
	runRecover(t, cluster, "a", "--discard-absent")
	cluster.Restart("a")
	bob := w.Clone("bob", "a")
	bob.RunGit("lfs", "lock", mapPath)

	w.alice.RunExpectingFailure("bob", "git", "push", "--no-verify", "origin", "main")

	require.Equal(t, w.revision, w.Clone("bob", "a").GetRevision("HEAD"))
}

func TestDiscardKeepsTheStoredCommitsAfterTheLastServedTip(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w, admin := startWorkload(t, cluster, "a"), newAdminShell(t, cluster, "a")
	servedTip := w.revision
	w.pushEdit("stored draft")
	w.alice.RunGit("switch", "-c", "feature")
	featureTip := w.alice.CommitFile("Feature.txt", "not for main\n")
	w.alice.RunGit("push", "origin", "feature")
	losePushes(t, cluster, w, servedTip, func() {
		w.alice.RunGit("push", "origin", "feature")
		w.alice.RunGit("switch", "main")
		w.alice.CommitFile("OtherLarge.txt", generateText(1<<21))
		w.alice.CommitFile(mapPath, "lost draft")
		w.alice.RunGit("push")
		w.alice.RunGit("lfs", "unlock", mapPath)
	})
	// The ref mirror predates the branch feature. The replica is stopped.
	gitDirectory := filepath.Join(cluster.GetReplica("a").DataDirectory, "git", w.Name+".git")
	testcluster.NewShell(t).RunGit("--git-dir", gitDirectory, "update-ref", "-d", "refs/heads/feature")

	output := runRecover(t, cluster, "a", "--discard-absent")
	cluster.Restart("a")

	// The push log has the newest stored tips, whatever the age of the mirror.
	testcluster.RequireContainsAll(t, output, "refs/heads/main is back at "+w.revision, "refs/heads/feature is back at "+featureTip,
		"It may also have had commits up to "+featureTip)
	require.NotContains(t, output, "Kept:")
	admin.Run("causald", "gc")
	bob := w.Clone("bob", "a")
	require.Equal(t, w.revision, bob.GetRevision("origin/main"))
	require.Equal(t, featureTip, bob.GetRevision("origin/feature"))
	w.requireReadable("a")
	bob.RunGit("lfs", "lock", mapPath)
	edit := bob.CommitFile(mapPath, "next draft")
	bob.RunGit("push")
	chain, _, err := w.NewClient("bob", "a").GetChain(t.Context(), client.ChainQuery{Path: mapPath})
	require.NoError(t, err)
	require.Equal(t, w.revision, chain.Links[len(chain.Links)-2].Revision)
	require.Equal(t, edit, chain.Links[len(chain.Links)-1].Revision)
	admin.Run("causald", "verify")
}

func TestDiscardIsRefusedIfAScopeBeginsAtALostCommit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	losePushes(t, cluster, w, w.revision, func() {
		w.alice.RunGit("push")
		w.alice.RunGit("push", "-o", "scope=release", "origin", "main:refs/heads/release")
	})

	testcluster.NewShell(t).RunExpectingFailure("Nothing was discarded", "causald", getRecoverArguments(cluster, "a", "--discard-absent")...)

	require.Contains(t, runRecover(t, cluster, "a"), w.alice.GetRevision("HEAD")+", the tip of refs/heads/main")
}

func TestResendListsADiscardedForcedUpdate(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	w.alice.RunGit("switch", "-c", "feature")
	w.alice.CommitFile("Removed.txt", "removed before the loss\n")
	w.alice.RunGit("push", "--set-upstream", "origin", "feature")
	w.alice.RunGit("reset", "--hard", w.revision)
	servedTip := w.alice.CommitFile("Secret.txt", "secret\n")
	w.alice.RunGit("push", "--force")
	w.alice.RunGit("reset", "--hard", w.revision)
	loseBranchPushes(t, cluster, w, "feature", servedTip, func() { w.alice.RunGit("push", "--force") })
	require.Contains(t, runRecover(t, cluster, "a", "--discard-absent"), "refs/heads/feature is back at "+servedTip)
	cluster.Restart("a")
	epochs, _, err := w.NewClient("alice", "a").ListEpochs(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"refs/heads/feature"}, epochs.Ended[0].RewoundRefs)

	w.alice.Run("sh", "-c", findPushAdvice(w.alice.RunGit("causal", "resend")))

	require.Equal(t, "Large.txt", w.Clone("bob", "a").RunGit("diff", "--name-only", "main", "origin/feature"))
}

// findPushAdvice returns the first advised command in output that is a push.
func findPushAdvice(output string) string {
	_, advice, _ := strings.Cut(output, "  git push")
	advice, _, _ = strings.Cut(advice, "\n")
	return "git push" + advice
}

func TestDiscardReportsADeletedBranchThatALostCommitHadMerged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	tipsByBranch := map[string]string{}
	for _, branch := range []string{"abandoned", "feature"} {
		w.alice.RunGit("switch", "-c", branch, "main")
		tipsByBranch[branch] = w.alice.CommitFile(branch+".txt", "stored\n")
		w.alice.RunGit("push", "origin", branch)
	}
	w.alice.RunGit("switch", "main")
	// A branch that descends from the served tip could have been fast-forwarded into main.
	servedTip := w.alice.CommitFile("Served.txt", "not on the other branches\n")
	w.alice.RunGit("push", "origin", "main", ":abandoned", "main:refs/heads/landed")
	losePushes(t, cluster, w, servedTip, func() {
		w.alice.RunGit("merge", "--no-edit", "feature")
		w.alice.RunGit("push", "origin", "main")
		w.alice.RunGit("push", "origin", ":feature", ":landed")
	})

	output := runRecover(t, cluster, "a", "--discard-absent")
	cluster.Restart("a")

	require.Equal(t, 1, strings.Count(output, "Kept:"), output)
	require.Contains(t, output, "Kept: commit "+tipsByBranch["feature"])
	w.Clone("bob", "a").Run("sh", "-c", findFetchAdvice(output))
	require.FileExists(t, w.Clone("carol", "a").GetPath("feature.txt"))
}

// findFetchAdvice returns the first advised command in output that begins with a fetch.
func findFetchAdvice(output string) string {
	_, advice, _ := strings.Cut(output, "\n  git fetch")
	advice, _, _ = strings.Cut(advice, "\n")
	return "git fetch" + advice
}

func TestDiscardKeepsTheFastForwardOfABranchThatWasDeletedBeforeTheLostPush(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	servedTip := w.revision
	w.alice.RunGit("switch", "-c", "feature")
	w.alice.CommitFile(mapPath, "a draft whose blob a partial clone lacks")
	featureTip := w.alice.CommitFile(mapPath, "stored draft")
	w.alice.RunGit("push", "origin", "feature")
	w.alice.RunGit("switch", "main")
	w.alice.RunGit("merge", "--ff-only", "feature")
	w.alice.RunGit("push", "origin", "main")
	w.alice.RunGit("push", "origin", ":feature")
	losePushes(t, cluster, w, servedTip, func() { w.alice.RunGit("push", "-o", "unlock") })

	output := runRecover(t, cluster, "a", "--discard-absent")
	cluster.Restart("a")

	require.Contains(t, output, "refs/heads/main is back at "+featureTip)
	require.NotContains(t, output, "Kept:")
	require.Equal(t, "stored draft", w.Clone("carol", "a").ReadFile(mapPath))
}

func TestDiscardDoesNotAdviseMergingACommitThatAForcedUpdateRemoved(t *testing.T) {
	t.Parallel()
	for name, isMainRewound := range map[string]bool{"no rewind": false, "rewind of main": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
			w := startWorkload(t, cluster, "a")
			w.alice.RunGit("switch", "-c", "feature")
			removed := w.alice.CommitFile("Secret.txt", "secret\n")
			w.alice.RunGit("push", "--set-upstream", "origin", "feature")
			losePushes(t, cluster, w, w.revision, func() {
				w.alice.RunGit("push")
				w.alice.RunGit("reset", "--hard", w.revision)
				w.alice.RunGit("push", "--force")
				if isMainRewound {
					w.alice.CommitFile("OtherLarge.txt", generateText(1<<21))
					w.alice.RunGit("push", "origin", "HEAD:main")
				}
			})

			output := runRecover(t, cluster, "a", "--discard-absent")

			if isMainRewound {
				testcluster.RequireContainsAll(t, output, "Kept: commit "+removed, "removed from refs/heads/feature")
			} else {
				require.NotContains(t, output, "git merge")
			}
		})
	}
}

func TestResendListsNoForcedUpdateThatPrecedesTheServedTip(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	w.alice.RunGit("switch", "-c", "feature")
	servedTip := w.alice.CommitFile("Work.txt", "removed and pushed again\n")
	w.alice.RunGit("push", "--set-upstream", "origin", "feature")
	w.alice.RunGit("push", "--force", "origin", w.revision+":refs/heads/feature")
	w.alice.RunGit("push")
	loseBranchPushes(t, cluster, w, "feature", servedTip, func() { w.alice.RunGit("push") })

	require.Contains(t, runRecover(t, cluster, "a", "--discard-absent"), "refs/heads/feature is back at "+servedTip)

	cluster.Restart("a")
	require.NotContains(t, w.alice.RunGit("causal", "resend"), "forced push")
	require.Equal(t, w.alice.GetRevision("HEAD"), w.Clone("bob", "a").GetRevision("origin/feature"))
}

func TestResendListsADeletionThatADiscardUndid(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
	w := startWorkload(t, cluster, "a")
	w.alice.RunGit("causal", "setup")
	w.alice.RunGit("switch", "-c", "feature")
	servedTip := w.alice.CommitFile("Removed.txt", "deleted with its branch\n")
	w.alice.RunGit("push", "--set-upstream", "origin", "feature")
	w.alice.RunGit("reset", "--hard", w.revision)
	loseBranchPushes(t, cluster, w, "feature", servedTip, func() {
		w.alice.RunGit("push", "origin", ":feature")
		w.alice.RunGit("push", "origin", "feature")
	})
	require.Contains(t, runRecover(t, cluster, "a", "--discard-absent"), "refs/heads/feature is back at "+servedTip)
	cluster.Restart("a")

	output := w.alice.RunGit("causal", "resend")

	require.Contains(t, output, "lost your deletion of refs/heads/feature")
	require.Equal(t, servedTip, w.Clone("bob", "a").GetRevision("origin/feature"))
	w.alice.Run("sh", "-c", findPushAdvice(output))
	w.alice.RunGit("causal", "submit")
	require.Equal(t, "Large.txt", w.Clone("bob", "a").RunGit("diff", "--name-only", "main", "origin/feature"))
}

func TestDiscardRewindsNoStoredCommitThatAnotherBranchHasOrHad(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	for _, name := range []string{"existing branch", "forced push"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{VoterCount: 1})
			w := startWorkload(t, cluster, "a")
			storedTip := w.alice.CommitFile("Stored.txt", "stored\n")
			w.alice.RunGit("push", "origin", "main:refs/heads/feature")
			w.alice.RunGit("push", "origin", "main")
			if name == "forced push" {
				w.alice.RunGit("push", "--force", "origin", w.revision+":refs/heads/feature")
			}
			losePushes(t, cluster, w, w.revision, func() { w.alice.RunGit("push") })

			output := runRecover(t, cluster, "a", "--discard-absent")
			cluster.Restart("a")

			require.Contains(t, output, "refs/heads/main is back at "+storedTip)
			require.Equal(t, "stored\n", w.Clone("bob", "a").ReadFile("Stored.txt"))
			w.alice.RunGit("causal", "resend")
			require.Equal(t, w.alice.GetRevision("HEAD"), w.Clone("bob", "a").GetRevision("HEAD"))
		})
	}
}
