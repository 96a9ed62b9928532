package e2e_test

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"causal.example/causal/internal/testcluster"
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
	requireEqual(t, "branch", clone.RunGit("branch", "--show-current"), "main")
	requireEqual(t, "refs in protocol 0", clone.RunGit("-c", "protocol.version=0", "ls-remote", "origin"), "")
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
		requireEqual(t, "fetched tag", reader.GetRevision("v1^{commit}"), tip)
		requireContains(t, reader.RunGit("ls-remote", "--symref", "origin"), "ref: refs/heads/main\tHEAD", tip+"\trefs/tags/v1^{}")
		for _, replicaName := range replicaNames {
			clone := fixture.Clone("carol", replicaName, cloneFlag)
			requireEqual(t, "tip", clone.GetRevision("HEAD"), tip)
			requireEqual(t, "tags", clone.RunGit("tag"), "light\nv1")
			requireEqual(t, "LFS content", clone.ReadFile(mapPath), "harbor 0")
			requireEqual(t, "fsck output", clone.RunGit("fsck", "--strict", "--full"), "")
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
			requireEqual(t, "commit count", clone.RunGit("rev-list", "--count", "HEAD"), expected)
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
		requireContains(t, clone.RunGit("rev-list", "--objects", "--missing=print", "HEAD"), "?")
		clone.RunGit("sparse-checkout", "set", "Maps")
		requireEqual(t, "old content", clone.RunGit("show", "HEAD~1:README.md"), "readme 1")

		clone.RunGit("lfs", "lock", mapPath)
		clone.CommitFile(mapPath, "harbor 1")
		clone.RunGit("push")
		requireEqual(t, "pushed content", fixture.Clone("carol", "b").ReadFile(mapPath), "harbor 1")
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
	requireEqual(t, "fetch processes", strings.Count(clone.RunGit("fetch"), "built-in: git fetch"), 1)
}

func TestAnAbandonedCommitCanBeFetchedByID(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, cloneFlag string) {
		fixture := newHTTPFixture(t)
		reader, writer := fixture.Clone("bob", "c", cloneFlag), fixture.Clone("alice", "a")
		revision := writer.CommitFile("notes.txt", "abandoned\n")
		writer.RunGit("push", "origin", "HEAD:refs/heads/draft")
		writer.RunGit("push", "origin", "--delete", "draft")

		reader.RunGit("fetch", "origin", revision)
		requireEqual(t, "content", reader.RunGit("show", revision+":notes.txt"), "abandoned")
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
	requireContains(t, writer.RunGit("push", "--thin", "--progress"), "(delta ")

	for _, replicaName := range replicaNames {
		clone := fixture.Clone("bob", replicaName)
		requireEqual(t, "has the content", clone.ReadFile("table.txt") == text+"one more line\n", true)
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
	requireContains(t, bob.RunGit("ls-remote", "origin", "draft"), alice.GetRevision("HEAD"))
	bob.RunGit("push", "origin", ":refs/heads/draft")
	requireEqual(t, "deleted ref", alice.RunGit("ls-remote", "origin", "draft"), "")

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
		requireContains(t, output, "remote: "+mapPath)
	}
	requireEqual(t, "refs", clone.RunGit("ls-remote", "origin"), refsBefore)
}

func TestPushOptions(t *testing.T) {
	fixture := newHTTPFixture(t)
	clone := fixture.Clone("alice", "b")
	requireContains(t, clone.RunGit("push", "-o", "scope=release", "origin", "HEAD:refs/heads/stable"), "scope release")
	clone.RunGit("lfs", "lock", mapPath)
	clone.CommitFile(mapPath, "harbor 1")
	clone.RunExpectingFailure(`"unlcok" is unknown`, "git", "push", "-o", "unlcok")
	clone.RunGit("push", "-o", "unlock")
	requireEqual(t, "locks", clone.RunGit("lfs", "locks"), "")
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
		requireEqual(t, "refs", mirror.RunGit("for-each-ref"), writer.RunGit("for-each-ref", "refs/heads"))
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
		requireEqual(t, "tip", clone.GetRevision("HEAD"), writer.GetRevision("main"))
		requireEqual(t, "tags", clone.RunGit("tag"), writer.RunGit("tag"))
		requireEqual(t, "fsck output", clone.RunGit("fsck", "--strict", "--unreachable"), "")
	}
	requireExactClone("--single-branch")

	pushHistory(writer, 2)
	writer.RunGit("revert", "--no-edit", "HEAD~2..HEAD")
	writer.RunGit("tag", "--annotate", "--message=Second", "v2")
	writer.RunGit("push", "origin", "main", "v2")
	requireExactClone("--single-branch")
	requireExactClone()
	writer.RunGit("push", "origin", "--delete", "v2")
	writer.RunGit("tag", "--delete", "v2")
	requireExactClone("--single-branch")

	writer.RunGit("tag", "--delete", "v1")
	writer.RunGit("push", "origin", "--delete", "v1")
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
		requireContains(t, reader.RunGit("-c", "fetch.unpackLimit=1", "fetch", "--progress"), "Receiving objects: 100% (3/3)")
		requireEqual(t, "fetched tip", reader.GetRevision("origin/main"), tip)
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
			requireEqual(t, "fsck output", clone.RunGit("fsck", "--strict", "--unreachable"), "")
			return strings.Join(strings.Fields(clone.RunGit("tag")), " ")
		}
		pushTag("v1")
		requireEqual(t, "tags at depth 1", listTags("--depth=1"), "v1")
		pushHistory(writer, 1)
		pushTag("v2")
		writer.RunGit("switch", "--create", "side")
		writer.CommitFile("README.md", "side\n")
		pushTag("unmerged")
		requireEqual(t, "tags at depth 1", listTags("--depth=1"), "v2")
		requireEqual(t, "tags of main", listTags("--single-branch"), "v1 v2")
	})
}

func TestASparseFilterReadsItsPatternsFromTheNewestTip(t *testing.T) {
	fixture := newHTTPFixture(t)
	writer := fixture.Clone("alice", "a")
	writer.CommitFile("patterns", "/README.md\n")
	writer.RunGit("push")
	clone := fixture.Clone("bob", "b", "--no-checkout", "--no-tags", "--filter=sparse:oid=main:patterns")
	objects := clone.RunGit("rev-list", "--objects", "--missing=print", "HEAD")
	requireContains(t, objects, " README.md", "?"+writer.GetRevision("HEAD:patterns"))
}
