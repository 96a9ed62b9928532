package provisional_test

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/testing/testcluster"
)

func TestPushOfACopyWithItsOriginalIsRefusedAndItsCureKeepsARevert(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"main", "refs/for/main", "refs/heads/topic"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			_, bob, _ := repotest.ReplayOnADivergedPush(t, func(bob *testcluster.Shell) {
				bob.RunGit("pull")
				bob.CommitFile("debug.txt", "debug\n")
				repotest.PushProvisionally(t, bob, "main")
			})
			original := bob.GetRevision("HEAD")
			bob.RunGit("revert", "--no-edit", original)
			bob.CommitFile("later.txt", "later\n")
			bob.RunGit("pull", "--no-rebase", "--no-edit", "--strategy-option=theirs")
			require.FileExists(t, bob.GetPath("debug.txt"))

			output, err := bob.TryRun("git", "push", "origin", "HEAD:"+target)

			require.Error(t, err, output)
			require.Contains(t, output, "has both commit "+original[:12])
			_, cure, _ := strings.Cut(output, "then push again:  ")
			cure, _, _ = strings.Cut(cure, "\n")
			bob.Run("sh", "-c", cure)
			bob.RunGit("push", "origin", "HEAD:"+target)
			require.NoFileExists(t, bob.GetPath("debug.txt"))
			repotest.RequireContent(t, bob, "later.txt", "later\n")
			repotest.RequireContent(t, bob, repotest.Script, "alice\n")
		})
	}
}

func TestCureOfACopyWithItsOriginalKeepsThePushersOwnDivergedCommit(t *testing.T) {
	t.Parallel()
	var original string
	repository, bob, carol := repotest.ReplayOnADivergedPush(t, func(bob *testcluster.Shell) {
		bob.RunGit("pull")
		original = bob.CommitFile("bob.txt", "bob\n")
		repotest.PushProvisionally(t, bob, "main")
	})
	diverged := carol.GetRevision("HEAD")
	carol.RunGit("pull", bob.GetPath("."), original)
	carol.RunGit("pull", "--no-rebase", "--no-edit", "--strategy-option=ours")

	carol.RunExpectingFailure("git reset --keep origin/main && git cherry-pick --keep-redundant-commits "+diverged[:12], "git", "push")

	repotest.RequireContent(t, repository.Clone("alice", "a"), repotest.Script, "alice\n")
}

// addSubmittedCommit makes the last journal entry of the stopped replica c that of a release which had rebased original.
func addSubmittedCommit(t *testing.T, cluster *testcluster.Cluster, original string) {
	t.Helper()
	entries := repotest.ListJournalEntries(t, cluster)
	path := filepath.Join(entries[len(entries)-1], "push.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var description struct{ Entry json.RawMessage }
	require.NoError(t, json.Unmarshal(content, &description))
	fields := fmt.Sprintf(`"submitted_commits":[%q],"authorships":["Ym9i"],"submitted_parents":[%[1]q],"branch_epoch"`, original)
	entry := strings.Replace(string(description.Entry), `"branch_epoch"`, fields, 1)
	content = fmt.Appendf(nil, `{"format":2,"checksum":%d,"entry":%s}`, crc32.ChecksumIEEE([]byte(entry)), entry)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestReplayOfASubmitThatAReleaseRebasedRecordsItsCopy(t *testing.T) {
	t.Parallel()
	cluster := repotest.StartPartitionableCluster(t)
	repository, _ := repotest.SeedRepository(cluster)
	alice, bob, carol := repository.Clone("alice", "a"), repository.Clone("bob", "c"), repository.Clone("carol", "c")
	repotest.CutOffReplicaC(cluster)
	alice.CommitFile("alice.txt", "alice\n")
	alice.RunGit("push")
	carol.CommitFile("carol.txt", "carol\n")
	repotest.PushProvisionally(t, carol, "main")
	original := bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("pull", "--rebase")
	repotest.PushProvisionally(t, bob, "main")
	cluster.GetReplica("c").KillAndWaitForGit()
	addSubmittedCommit(t, cluster, original)
	cluster.Heal()

	cluster.Restart("c")

	repotest.HealAndWaitForEmptyJournal(t, cluster)
	bob.RunGit("pull", "--ff-only")
	repotest.RequireContent(t, bob, "alice.txt", "alice\n")
	bob.RunGit("merge", "--no-edit", original)
	bob.RunExpectingFailure("has both commit "+original[:12], "git", "push")
}
