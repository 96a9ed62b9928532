package e2e_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestKnownIssueReplicaAtItsReserveRefusesAStockPushAndFailsTwoPages(t *testing.T) {
	t.Parallel()
	testcluster.BuildProgram(t, "git-causal")
	cluster := testcluster.Start(t, testcluster.Options{})
	sizePath := restartOnSmallDisk(t, cluster, "c")
	cluster.WaitForReplicas("a", "b", "c")
	w := startWorkload(t, cluster, "a")
	bob := w.Clone("bob", "c")
	bob.RunGit("causal", "setup", "--replica", cluster.GetReplica("a").URL)
	setFreeBytes(t, sizePath, 30<<20)
	w.pushEdit("on main while c is full")
	w.alice.RunGit("switch", "-c", "props")
	w.alice.CommitFile(mapPath, "while c is full")
	w.alice.RunGit("push", "origin", "props")
	waitForFailedGitRepair(t, cluster)
	getPage := func(page string) (int, string) {
		return sendGet(t, cluster.GetReplica("c").URL+"/ui/"+w.Name+"/"+page, "bob", cluster.Tokens["bob"])
	}
	pages := []string{"chain?scope=default&path=" + mapPath, "unlanded"}
	testcluster.WaitUntil(t, "bob has the edit of main", func() bool {
		waitUntilGitSucceeds(t, bob, "pull")
		return bob.GetRevision("HEAD") == w.revision
	})
	revision := bob.CommitFile("Notes.txt", "from c")

	output, err := bob.TryRun("git", "push")

	testcluster.FailIfFixed(t, err == nil, output)
	require.Contains(t, output, "The disk of replica c is full")
	for _, page := range pages {
		testcluster.WaitUntil(t, "the page "+page+" fails", func() bool {
			statusCode, body := getPage(page)
			testcluster.FailIfFixed(t, statusCode == http.StatusOK && strings.Contains(body, "props"), page)
			return statusCode == http.StatusInternalServerError
		})
	}
	bob.RunGit("causal", "submit")
	testcluster.WaitUntil(t, "replica a lists the submit", func() bool {
		listing, _ := w.listRefs(cluster, "a")
		return strings.Contains(listing, revision)
	})
	setFreeBytes(t, sizePath, 120<<20)
	for _, page := range pages {
		testcluster.WaitUntil(t, "the page "+page+" names the branch", func() bool {
			statusCode, body := getPage(page)
			return statusCode == http.StatusOK && strings.Contains(body, "props")
		})
	}
}
