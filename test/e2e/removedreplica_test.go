package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestRemovedReplicaReportsItsProvisionalPushes(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"move the entries", "push again"} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})
			w, removed := startWorkload(t, cluster, "a"), cluster.GetReplica("c")
			runVerify(t, cluster)
			bob, admin := w.Clone("bob", "c"), newAdminShell(t, cluster, "a")
			cluster.Partition("c")
			cluster.WaitForQuorumLoss("c")
			cluster.WaitForReplicas("a", "b")
			admin.Run("causald", "member", "remove", "c")
			revision := bob.CommitFile("Notes.txt", "from c\n")
			require.Contains(t, bob.RunGit("push"), "provisional")

			cluster.Heal()

			requireReport := func(logOffset int) {
				waitForUnreadyReason(t, removed.URL+"/healthz", "has provisional pushes")
				testcluster.WaitUntil(t, "the log names the push", func() bool {
					_, line, _ := strings.Cut(removed.ReadLog()[logOffset:], "cannot replay a provisional push")
					return strings.Contains(line, "user=bob") && strings.Contains(line, revision)
				})
				// While the replica erases its log, it gives the refusal of an unready one.
				testcluster.WaitUntil(t, "a fetch is refused with the advice", func() bool {
					output, err := bob.TryRun("git", "fetch")
					require.Error(t, err)
					return strings.Contains(output, "push it again through another replica")
				})
			}
			requireReport(0)
			require.NoError(t, removed.Stop())
			logOffset := len(removed.ReadLog())
			require.NoError(t, removed.Start())
			requireReport(logOffset)

			if remedy == "push again" {
				bob.RunGit("remote", "set-url", "origin", w.GetURL("a"))
				bob.RunGit("push")
			} else {
				require.NoError(t, removed.Stop())
				require.NoError(t, cluster.GetReplica("b").Stop())
				journal := os.DirFS(filepath.Join(removed.DataDirectory, "provisional"))
				require.NoError(t, os.CopyFS(filepath.Join(cluster.GetReplica("b").DataDirectory, "provisional"), journal))
				cluster.Restart("b")
			}
			testcluster.WaitUntil(t, "main has the push", func() bool {
				listing, _ := w.alice.TryRun("git", "ls-remote", "origin", "main")
				return strings.Contains(listing, revision)
			})
			require.Equal(t, "from c\n", w.Clone("carol", "a").ReadFile("Notes.txt"))
		})
	}
}
