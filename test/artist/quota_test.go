package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/testcluster"
)

// Git LFS asks for 100 objects at a time, so the refused submit has already filled most of the quota.
func TestSubmitOverTheUploadQuotaCanBePushedInParts(t *testing.T) {
	t.Parallel()
	const commitCount, fileCount, fileSize = 3, 100, 8 << 10
	studio := seedStudio(t, testcluster.Start(t, testcluster.Options{
		VoterCount: 1, EditConfig: func(settings *config.Config) { settings.UploadQuota = 1 << 20 },
	}))
	alice := studio.join("alice", "a")
	var commits []string
	for commitIndex := range commitCount {
		for fileIndex := range fileCount {
			path := fmt.Sprintf("Bulk/%d/%d.uasset", commitIndex, fileIndex)
			alice.WriteFile(path, path+strings.Repeat("x", fileSize))
		}
		alice.RunGit("add", "--all")
		alice.RunGit("commit", "--quiet", "--message", "Add assets")
		commits = append(commits, alice.GetRevision("HEAD"))
	}

	refusal := alice.expectRefusal(5, "submit")
	require.Contains(t, refusal, "git push origin COMMIT:refs/heads/BRANCH")
	require.NotContains(t, refusal, "again")
	for _, commit := range commits {
		alice.RunGit("push", "origin", commit+":refs/heads/main")
	}
}
