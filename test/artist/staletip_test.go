package artist_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/testing/testcluster"
)

const uncopiedMap = "Maps/Uncopied.umap"

// slowOffice is a studio whose follower receives too slowly to copy the LFS object of uncopiedMap.
type slowOffice struct {
	*studio
	follower string
	// alice is at the leader. bob and carol are at the follower, and carol has run setup.
	alice, bob, carol artist
	content           string
}

func startSlowOffice(t *testing.T) *slowOffice {
	t.Helper()
	t.Parallel()
	office := &slowOffice{studio: seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true})), follower: "c"}
	leader := office.cluster.WaitForLeader("a")
	if leader == "c" {
		office.follower = "b"
	}
	office.alice, office.bob, office.carol = office.join("alice", leader), office.join("bob", office.follower), office.join("carol", office.follower)
	office.carol.runCausal("setup")
	office.carol.limitToReplica(office.studio, office.follower)
	office.setRate(256 << 10)
	content := make([]byte, 32<<20)
	_, _ = rand.Read(content) // It never fails.
	office.content = string(content)
	return office
}

func (o *slowOffice) setRate(bytesPerSecond int64) {
	for _, other := range o.cluster.Replicas {
		if other.Name != o.follower {
			o.cluster.GetLink(other.Name, o.follower).Update(func(conditions *netem.Conditions) { conditions.BytesPerSecond = bytesPerSecond })
		}
	}
}

// pushFile returns alice's commit of path once the follower has applied its push.
func (o *slowOffice) pushFile(path, content string) string {
	revision := o.alice.CommitFile(path, content)
	o.alice.RunGit("push")
	testcluster.WaitUntil(o.t, "the push at the follower", func() bool {
		branch, _, _ := o.NewClient("bob", o.follower).GetBranch(o.t.Context(), "main")
		return branch.Tip == revision
	})
	return revision
}

func (o *slowOffice) cutOff() {
	o.cluster.Partition(o.follower)
	o.cluster.WaitForQuorumLoss(o.follower)
}

func (o *slowOffice) reconnect() {
	o.setRate(0)
	o.cluster.Heal()
	o.cluster.WaitForReplicas("a", "b", "c")
}

func TestCutOffReplicaServesTheNewestTipWhoseLFSObjectsItHas(t *testing.T) {
	office := startSlowOffice(t)
	complete := office.pushFile("before.txt", "before\n")
	office.pushFile(uncopiedMap, office.content)
	office.pushFile("after.txt", "after\n")
	office.cutOff()

	for _, user := range []artist{office.bob, office.carol} {
		user.RunGit("pull")
		require.Equal(t, complete, user.GetRevision("HEAD"))
	}

	office.bob.CommitFile("bob.txt", "bob\n")
	require.Contains(t, office.bob.RunGit("push"), "provisional")
	office.carol.CommitFile("carol.txt", "carol\n")
	require.Contains(t, office.carol.runCausal("submit"), "provisional")
	office.bob.RunGit("pull")
	office.bob.expectFile("carol.txt", "carol\n")
	office.reconnect()
	testcluster.WaitUntil(t, "the replay", func() bool {
		office.alice.RunGit("pull")
		return office.alice.isTracked("carol.txt")
	})
	office.bob.RunGit("pull", "--ff-only")
	require.True(t, office.bob.ReadFile(uncopiedMap) == office.content)
}

func TestCutOffReplicaKeepsAServedTipAndThePullEndsWithAPlaceholder(t *testing.T) {
	office := startSlowOffice(t)
	served := office.pushFile(uncopiedMap, office.content)
	office.bob.RunGit("fetch")
	office.cutOff()

	office.carol.RunGit("pull")

	require.Equal(t, served, office.carol.GetRevision("HEAD"))
	require.True(t, strings.HasPrefix(office.carol.ReadFile(uncopiedMap), "version https://git-lfs"))
	require.Empty(t, office.carol.RunGit("status", "--short"))
	office.bob.RunExpectingFailure("cannot reach a majority", "git", "pull")
	office.reconnect()
	office.carol.runCausal("download")
	require.True(t, office.carol.ReadFile(uncopiedMap) == office.content)
}

func TestCutOffReplicaKeepsACommitThatItHasAcknowledged(t *testing.T) {
	office := startSlowOffice(t)
	office.pushFile(uncopiedMap, office.content)
	office.bob.CommitFile("bob.txt", "bob\n")
	office.bob.RunGit("push", "origin", "HEAD:refs/for/main")
	office.alice.RunGit("pull")
	landed := office.alice.GetRevision("HEAD")
	office.pushFile("Maps/Later.umap", "later"+office.content)
	office.cutOff()

	office.bob.RunGit("fetch")

	require.Equal(t, landed, office.bob.GetRevision("origin/main"))
}

func TestCutOffReplicaCallsAnObjectThatItLacksUnavailable(t *testing.T) {
	const content = "pushed during the partition"
	s, _ := startStudioWithCutOffClone(t)
	alice := s.join("alice", "a")
	alice.CommitFile(uncopiedMap, content)
	alice.RunGit("push")
	object := client.Object{OID: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), Size: int64(len(content))}

	err := s.NewClient("bob", "c").DownloadObject(t.Context(), object, new(strings.Builder))

	require.Equal(t, api.CodeUnavailable, api.GetCode(err), err)
	require.ErrorContains(t, err, "cannot reach a majority")
}

// failOverToAStaleReplica returns alice's clone, which reaches only the cut-off replica c, after she has pushed main and a new branch through replica a.
func failOverToAStaleReplica(t *testing.T) (_ *studio, alice, bob artist) {
	t.Helper()
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	alice, bob = s.join("alice", "c"), s.join("bob", "c")
	alice.RunGit("config", "protocol.version", "0")
	alice.runCausal("setup")
	s.cutOffOfficeC()
	alice.CommitFile("alice.txt", "alice\n")
	require.NotContains(t, alice.RunGit("push", "origin", "main", "main:topic"), "provisional")
	alice.limitToReplica(s, "c")
	return s, alice, bob
}

func TestStaleFetchKeepsAcknowledgedCommitsInTheTrackingRefs(t *testing.T) {
	_, alice, bob := failOverToAStaleReplica(t)
	pushed := alice.GetRevision("HEAD")
	bob.RunGit("push", "origin", "HEAD:refs/heads/office")

	require.Contains(t, alice.RunGit("pull", "--rebase", "--prune"), "these branches were not fetched: main")

	for _, revision := range []string{"HEAD", "origin/main", "origin/topic"} {
		require.Equal(t, pushed, alice.GetRevision(revision), revision)
	}
	// A stale tip that has the commits of its remote-tracking ref is fetched.
	later := bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("push", "origin", "HEAD:office")
	alice.RunGit("fetch")
	require.Equal(t, later, alice.GetRevision("origin/office"))
}

func TestProvisionalTipThatLacksAnAcknowledgedCommitIsMergedOnlyByChoice(t *testing.T) {
	s, alice, bob := failOverToAStaleReplica(t)
	pushed := alice.GetRevision("HEAD")
	bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("push")

	output := alice.RunGit("pull", "--rebase")
	_, _ = alice.TryRun("git", "causal", "merge", "main") // It fetches without the remote helper.

	require.Equal(t, pushed, alice.GetRevision("origin/main"))
	alice.expectFile("alice.txt", "alice\n")
	_, advice, _ := strings.Cut(output, "all the same:  ")
	advice, _, _ = strings.Cut(advice, "\n")
	alice.Run("sh", "-c", "GIT_MERGE_AUTOEDIT=no "+advice)
	require.Contains(t, alice.RunGit("push"), "provisional")
	s.reconnectOfficeC()
	s.expectPushed("main", "alice.txt", "alice\n")
	s.expectPushed("main", "bob.txt", "bob\n")
}

func TestSubmitAtAStaleReplicaKeepsAcknowledgedCommitsInTheTrackingRef(t *testing.T) {
	s, alice, bob := failOverToAStaleReplica(t)
	bob.CommitFile("bob.txt", "bob\n")
	bob.RunGit("push")
	alice.CommitFile("later.txt", "later\n")

	require.Contains(t, alice.runCausal("submit"), "provisional")

	alice.RunGit("pull", "--rebase")
	s.reconnectOfficeC()
	for _, name := range []string{"alice", "bob", "later"} {
		alice.expectFile(name+".txt", name+"\n")
		s.expectPushed("main", name+".txt", name+"\n")
	}
}
