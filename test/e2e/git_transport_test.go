package e2e_test

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

// forEachProtocol runs test with Git's protocol versions 0 and 2. cloneFlag selects the version.
func forEachProtocol(t *testing.T, test func(t *testing.T, cloneFlag string)) {
	t.Parallel()
	for _, version := range []string{"0", "2"} {
		t.Run("protocol "+version, func(t *testing.T) { test(t, "--config=protocol.version="+version) })
	}
}

// pushHistory pushes commitCount edits of README.md to main, and returns them oldest first.
func pushHistory(clone *testcluster.Shell, commitCount int) (revisions []string) {
	for index := range commitCount {
		revisions = append(revisions, clone.CommitFile("README.md", fmt.Sprintf("readme %d\n", index+1)))
	}
	clone.RunGit("push", "origin", "main")
	return revisions
}

func TestCloneOfAnEmptyRepositoryIsOnMain(t *testing.T) {
	t.Parallel()
	repository := testcluster.GetShared(t).NewRepository()
	clone := repository.Clone("alice", "b", "--config=init.defaultBranch=other")
	require.Equal(t, "main", clone.RunGit("branch", "--show-current"), "branch")
	require.Equal(t, "", clone.RunGit("-c", "protocol.version=0", "ls-remote", "origin"), "refs in protocol 0")
}

func TestEveryReplicaServesAPushAtOnce(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, cloneFlag string) {
		fixture := newHTTPFixture(t)
		reader := fixture.Clone("bob", "c", cloneFlag)
		writer := fixture.Clone("alice", "b")
		tip := pushHistory(writer, 3)[2]
		writer.RunGit("tag", "--annotate", "--message=First", "v1")
		writer.RunGit("tag", "light", "HEAD~1")
		writer.RunGit("push", "origin", "--tags")

		reader.RunGit("pull", "--ff-only")
		require.Equal(t, tip, reader.GetRevision("v1^{commit}"), "fetched tag")
		testcluster.RequireContainsAll(t, reader.RunGit("ls-remote", "--symref", "origin"), "ref: refs/heads/main\tHEAD", tip+"\trefs/tags/v1^{}")
		for _, replicaName := range replicaNames {
			clone := fixture.Clone("carol", replicaName, cloneFlag)
			require.Equal(t, tip, clone.GetRevision("HEAD"), "tip")
			require.Equal(t, "light\nv1", clone.RunGit("tag"), "tags")
			require.Equal(t, "harbor 0", clone.ReadFile(mapPath), "LFS content")
			require.Equal(t, "", clone.RunGit("fsck", "--strict", "--full"), "fsck output")
		}
	})
}

func TestShallowClonesDeepenPushAndUnshallow(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, cloneFlag string) {
		fixture := newHTTPFixture(t)
		writer := fixture.Clone("alice", "a")
		revisions := pushHistory(writer, 6)
		writer.RunGit("push", "origin", revisions[0]+":refs/tags/old")

		clone := fixture.Clone("bob", "b", cloneFlag, "--depth=1", "--no-tags")
		requireCommitCount := func(expected string) {
			t.Helper()
			require.Equal(t, expected, clone.RunGit("rev-list", "--count", "HEAD"), "commit count")
		}
		requireCommitCount("1")
		clone.RunGit("fetch", "--deepen=2")
		requireCommitCount("3")
		clone.RunGit("fetch", "--shallow-exclude=old")
		requireCommitCount("5")
		clone.CommitFile("shallow.txt", "from a shallow clone\n")
		clone.RunGit("push")
		clone.RunGit("fetch", "--unshallow")
		requireCommitCount("8")
		clone.RunGit("fsck", "--strict")
	})
}

func TestAPartialSparseCloneFetchesBlobsOnDemandAndPushes(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, cloneFlag string) {
		fixture := newHTTPFixture(t)
		pushHistory(fixture.Clone("alice", "a"), 2)
		clone := fixture.Clone("bob", "c", cloneFlag, "--filter=blob:none", "--sparse")
		require.Contains(t, clone.RunGit("rev-list", "--objects", "--missing=print", "HEAD"), "?")
		clone.RunGit("sparse-checkout", "set", "Maps")
		require.Equal(t, "readme 1", clone.RunGit("show", "HEAD~1:README.md"), "old content")

		clone.RunGit("lfs", "lock", mapPath)
		clone.CommitFile(mapPath, "harbor 1")
		clone.RunGit("push")
		require.Equal(t, "harbor 1", fixture.Clone("carol", "b").ReadFile(mapPath), "pushed content")
	})
}

func TestAPartialCloneFetchesSeveralCommitsWithoutFetchingDeltaBases(t *testing.T) {
	fixture := newHTTPFixture(t)
	writer := fixture.Clone("alice", "a")
	// The root tree needs enough entries for its versions to be sent as deltas.
	for index := range 20 {
		writer.WriteFile(fmt.Sprintf("notes%d.txt", index), "notes\n")
	}
	writer.RunGit("add", ".")
	pushHistory(writer, 1)
	clone := fixture.Clone("bob", "c", "--filter=blob:none", "--no-checkout")
	for index := range 3 {
		writer.CommitFile("notes0.txt", fmt.Sprintln(index))
	}
	writer.RunGit("push")

	clone.Environment = append(clone.Environment, "GIT_TRACE=1")
	require.Equal(t, 1, strings.Count(clone.RunGit("fetch"), "built-in: git fetch"), "fetch processes")
}

func TestAnAbandonedCommitCanBeFetchedByID(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, cloneFlag string) {
		fixture := newHTTPFixture(t)
		reader, writer := fixture.Clone("bob", "c", cloneFlag), fixture.Clone("alice", "a")
		revision := writer.CommitFile("notes.txt", "abandoned\n")
		writer.RunGit("push", "origin", "HEAD:refs/heads/draft")
		writer.RunGit("push", "origin", "--delete", "draft")

		reader.RunGit("fetch", "origin", revision)
		require.Equal(t, "abandoned", reader.RunGit("show", revision+":notes.txt"), "content")
		absent := strings.Repeat("12", 20)
		reader.RunExpectingFailure("has no object "+absent, "git", "fetch", "origin", absent)
	})
}

func TestALargePushAndThenAThinPushReachEveryReplica(t *testing.T) {
	fixture := newHTTPFixture(t)
	writer := fixture.Clone("alice", "c")
	// Above http.postBuffer, Git posts a probe and then a chunked body.
	// The first lines make it a text file. The race detector is far slower on compressible data.
	text := strings.Repeat("row\n", 4096) + generateBytes(1, 5<<20)
	writer.CommitFile("table.txt", text)
	writer.RunGit("push")
	writer.CommitFile("table.txt", text+"one more line\n")
	require.Contains(t, writer.RunGit("push", "--thin", "--progress"), "(delta ")

	for _, replicaName := range replicaNames {
		clone := fixture.Clone("bob", replicaName)
		require.True(t, clone.ReadFile("table.txt") == text+"one more line\n", "has the content")
		clone.RunGit("fsck", "--strict")
	}
}

func TestForcedUpdatesLeasesAndDeletions(t *testing.T) {
	fixture := newHTTPFixture(t)
	alice, bob := fixture.Clone("alice", "a"), fixture.Clone("bob", "b")
	alice.RunGit("switch", "--create", "draft")
	first := alice.CommitFile("notes.txt", "first\n")
	alice.RunGit("push", "origin", "draft")
	alice.RunGit("commit", "--amend", "--message=Amended")
	alice.RunGit("push", "--force-with-lease", "origin", "draft")

	bob.RunExpectingFailure("stale info", "git", "push", "--force-with-lease=draft:"+first, "origin", "HEAD:draft")
	require.Contains(t, bob.RunGit("ls-remote", "origin", "draft"), alice.GetRevision("HEAD"))
	bob.RunGit("push", "origin", ":refs/heads/draft")
	require.Equal(t, "", alice.RunGit("ls-remote", "origin", "draft"), "deleted ref")

	bob.RunGit("commit", "--amend", "--message=Rewrite the trunk")
	bob.RunExpectingFailure("remote rejected", "git", "push", "--force", "origin", "main")
}

func TestOneRefusedRefRefusesTheWholePush(t *testing.T) {
	fixture := newHTTPFixture(t)
	clone := fixture.Clone("alice", "b")
	refsBefore := clone.RunGit("ls-remote", "origin")
	clone.RunGit("branch", "harmless")
	clone.CommitFile(mapPath, "edited without the lock")
	for _, flag := range []string{"--atomic", "--no-atomic"} {
		output := clone.RunExpectingFailure("(no_lock: ", "git", "push", flag, "origin", "harmless", "main")
		require.Contains(t, output, "remote: "+mapPath)
	}
	require.Equal(t, refsBefore, clone.RunGit("ls-remote", "origin"), "refs")
}

func TestPushOptions(t *testing.T) {
	fixture := newHTTPFixture(t)
	clone := fixture.Clone("alice", "b")
	require.Contains(t, clone.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/stable"), "scope release")
	clone.RunGit("lfs", "lock", mapPath)
	clone.CommitFile(mapPath, "harbor 1")
	clone.RunExpectingFailure(`"unlcok" is unknown`, "git", "push", "-o", "unlcok")
	clone.RunGit("push", "-o", "unlock")
	require.Equal(t, "", clone.RunGit("lfs", "locks"), "locks")
}

func TestManyRefsArePushedAdvertisedAndFetched(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, cloneFlag string) {
		const branchCount = 300
		fixture := newHTTPFixture(t)
		writer := fixture.Clone("alice", "a")
		var stream strings.Builder
		for index := range branchCount {
			fmt.Fprintf(&stream, "commit refs/heads/topic/%d\ncommitter A <a@example.com> %d +0000\ndata 0\nfrom %s\n\n", index, index, fixture.seed)
		}
		writer.WriteFile(".git/stream", stream.String())
		writer.Run("sh", "-c", "git fast-import --quiet < .git/stream")
		writer.RunGit("push", "--no-verify", "--all")

		// Git compresses a request with this many want lines.
		mirror := fixture.Clone("bob", "c", cloneFlag, "--mirror")
		require.Equal(t, writer.RunGit("for-each-ref", "refs/heads"), mirror.RunGit("for-each-ref"), "refs")
	})
}

func TestLargeClonesFollowTheRefsAlthoughTheirPackIsCached(t *testing.T) {
	fixture := newHTTPFixture(t)
	writer := fixture.Clone("alice", "a")
	// The text exceeds the size of a pack that is built in memory.
	writer.CommitFile("table.txt", hex.EncodeToString([]byte(generateBytes(2, 9<<20))))
	writer.RunGit("tag", "--annotate", "--message=First", "v1")
	writer.RunGit("push", "origin", "main", "v1")
	requireExactClone := func(cloneFlags ...string) {
		t.Helper()
		clone := fixture.Clone("bob", "a", cloneFlags...)
		require.Equal(t, writer.GetRevision("main"), clone.GetRevision("HEAD"), "tip")
		require.Equal(t, writer.RunGit("tag"), clone.RunGit("tag"), "tags")
		require.Equal(t, "", clone.RunGit("fsck", "--strict", "--unreachable"), "fsck output")
	}
	requireExactClone("--single-branch")

	pushHistory(writer, 2)
	writer.RunGit("revert", "--no-edit", "HEAD~2..HEAD")
	writer.RunGit("tag", "--annotate", "--message=Second", "v2")
	writer.RunGit("push", "origin", "main", "v2")
	requireExactClone("--single-branch")
	requireExactClone()
	admin := fixture.Clone("admin", "a", "--no-checkout", "--depth=1", "--filter=blob:none")
	admin.RunGit("push", "origin", ":refs/tags/v2")
	writer.RunGit("tag", "--delete", "v2")
	requireExactClone("--single-branch")

	writer.RunGit("tag", "--delete", "v1")
	admin.RunGit("push", "origin", ":refs/tags/v1")
	requireExactClone()
}

func TestAFetchNegotiatesPastManyUnpushedCommits(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, cloneFlag string) {
		fixture := newHTTPFixture(t)
		reader, writer := fixture.Clone("bob", "c", cloneFlag), fixture.Clone("alice", "a")
		for range 40 {
			reader.RunGit("commit", "--allow-empty", "--message=Unpushed")
		}
		tip := pushHistory(writer, 1)[0]
		require.Contains(t, reader.RunGit("-c", "fetch.unpackLimit=1", "fetch", "--progress"), "Receiving objects: 100% (3/3)")
		require.Equal(t, tip, reader.GetRevision("origin/main"), "fetched tip")
	})
}

func TestASingleBranchCloneGetsTheTagsOfItsHistoryAtOnce(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, cloneFlag string) {
		fixture := newHTTPFixture(t)
		writer := fixture.Clone("alice", "a")
		pushTag := func(name string) {
			writer.RunGit("tag", "--annotate", "--message=Release", name)
			writer.RunGit("push", "origin", "HEAD", name)
		}
		listTags := func(depthFlag string) string {
			clone := fixture.Clone("bob", "b", cloneFlag, depthFlag)
			require.Equal(t, "", clone.RunGit("fsck", "--strict", "--unreachable"), "fsck output")
			return strings.Join(strings.Fields(clone.RunGit("tag")), " ")
		}
		pushTag("v1")
		require.Equal(t, "v1", listTags("--depth=1"), "tags at depth 1")
		pushHistory(writer, 1)
		pushTag("v2")
		writer.RunGit("switch", "--create", "side")
		writer.CommitFile("README.md", "side\n")
		pushTag("unmerged")
		require.Equal(t, "v2", listTags("--depth=1"), "tags at depth 1")
		require.Equal(t, "v1 v2", listTags("--single-branch"), "tags of main")
	})
}

func TestASparseFilterReadsItsPatternsFromTheNewestTip(t *testing.T) {
	fixture := newHTTPFixture(t)
	writer := fixture.Clone("alice", "a")
	writer.CommitFile("patterns", "/README.md\n")
	writer.RunGit("push")
	clone := fixture.Clone("bob", "b", "--no-checkout", "--no-tags", "--filter=sparse:oid=main:patterns")
	objects := clone.RunGit("rev-list", "--objects", "--missing=print", "HEAD")
	testcluster.RequireContainsAll(t, objects, " README.md", "?"+writer.GetRevision("HEAD:patterns"))
}
