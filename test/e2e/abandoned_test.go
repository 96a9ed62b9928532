package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func TestOffboardingIsAuditedAndNamesTheEditsThatBlockOthers(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	cluster := addUser(t, testcluster.GetShared(t), "uma")
	fixture, admin := seedHTTPFixture(t, cluster), newAdminShell(t, cluster, "c")
	admin.Run("causald", "repo", "grant", fixture.Name, "uma", "write")
	uma := fixture.Clone("uma", "a")
	uma.RunGit("lfs", "lock", mapPath)
	uma.CommitFile(mapPath, "harbor 1")
	uma.RunGit("push", "-o", "unlock", "origin", "HEAD:refs/heads/props")

	output := admin.Run("causald", "user", "offboard", "Uma")

	testcluster.RequireContainsAll(t, output, "Locks released: 0", mapPath, "props", fixture.Name)
	entry := readAuditLog(t, fixture.Repository)[0]
	require.Equal(t, []string{"admin", "offboard", "uma"}, []string{entry.Actor, entry.Action, entry.Subject})
	bob := fixture.Clone("bob", "b")
	bob.RunExpectingFailure("Ask an admin (admin", "git", "causal", "retract", mapPath)
	_, command, _ := strings.Cut(output, "in a clone:")
	fixture.Clone("admin", "a").Run("sh", "-c", command)
	bob.RunGit("lfs", "lock", mapPath)
}

func TestOffboardingDeletesOnlyThatUsersPrivateBranches(t *testing.T) {
	t.Parallel()
	cluster := addUser(t, addUser(t, testcluster.GetShared(t), "vic"), "vicky")
	fixture, admin := seedHTTPFixture(t, cluster), newAdminShell(t, cluster, "c")
	branches := map[string]string{}
	for _, user := range []string{"vic", "vicky"} {
		admin.Run("causald", "repo", "grant", fixture.Name, user, "write")
		clone := fixture.Clone(user, "a")
		branches[user] = api.FormatPrivateBranchPrefix(user, "0123456789ab") + clone.GetRevision("HEAD")
		clone.RunGit("push", "origin", "HEAD:refs/heads/"+branches[user])
	}

	admin.Run("causald", "user", "offboard", "vic")

	server := fixture.NewClient("admin", "c")
	_, _, err := server.GetBranch(t.Context(), branches["vic"])
	require.Equal(t, api.CodeUnknownBranch, api.GetCode(err))
	_, _, err = server.GetBranch(t.Context(), branches["vicky"])
	require.NoError(t, err)
}

func TestRetractOfALargeCommitIsOneAuditEntry(t *testing.T) {
	const fileCount = 3000
	fixture := newHTTPFixture(t)
	alice := fixture.Clone("alice", "a")
	var stream strings.Builder
	stream.WriteString("commit refs/heads/props\ncommitter A <a@example.com> 1 +0000\ndata 0\n")
	fmt.Fprintf(&stream, "from %s\n", fixture.seed)
	for index := range fileCount {
		fmt.Fprintf(&stream, "M 100644 inline Props/%d/Rock%d.bin\ndata 8\n\x00%07d\n", index/500, index, index)
	}
	alice.WriteFile(".git/stream", stream.String())
	alice.Run("sh", "-c", "git fast-import --quiet < .git/stream")
	alice.RunGit("push", "--no-verify", "origin", "props")
	require.Contains(t, alice.RunGit("push", "origin", ":props"), "3,000 files")

	request := api.RetractUnlandedRequest{Branch: "props", Reason: "cut"}
	report, err := fixture.NewClient("admin", "b").RetractUnlanded(t.Context(), request)

	require.NoError(t, err)
	require.Len(t, report.Voided[0].Paths, fileCount)
	entries := readAuditLog(t, fixture.Repository)
	require.Regexp(t, `^revision [0-9a-f]{40} \(3,000 files\) cut$`, entries[0].Detail)
	require.Equal(t, "delete_ref", entries[1].Action)
	report, err = fixture.NewClient("admin", "c").RetractUnlanded(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, report.Voided)
}
