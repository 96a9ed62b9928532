package artist_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

const nothingToResend = "Nothing to resend"

// startStudioWithTeamBranch returns a restorable studio whose backup has the branch team at main's tip.
func startStudioWithTeamBranch(t *testing.T) (_ *studio, restore func()) {
	return startRestorableStudioWith(t, func(admin artist) { admin.RunGit("push", "origin", "main:refs/heads/team") })
}

// runWithAndWithoutRecord runs test with a clone that records its stock pushes, and with one that has only Git's reflogs.
func runWithAndWithoutRecord(t *testing.T, test func(t *testing.T, s *studio, alice artist)) {
	t.Parallel()
	for name, join := range map[string]func(*studio, string, string) artist{"record": (*studio).joinWithClone, "reflog": (*studio).join} {
		t.Run(name, func(t *testing.T) {
			studio := startSingleReplicaStudio(t)
			test(t, studio, join(studio, "alice", "a"))
		})
	}
}

func (a artist) expectNothingToResend() {
	a.t.Helper()
	require.NotContains(a.t, a.runCausal("status"), resendAdvice)
	require.Contains(a.t, a.runCausal("resend"), nothingToResend)
}

func (a artist) amendPushedEdit(path, content string) {
	a.runCausal("lock", path)
	a.runCausal("retract", path)
	a.WriteFile(path, content)
	a.RunGit("commit", "--all", "--amend", "--no-edit")
	a.RunGit("push", "--force", "-o", "unlock")
}

func TestResendReplacesAnEditThatWasAmendedAfterTheBackup(t *testing.T) {
	runWithAndWithoutRecord(t, func(t *testing.T, studio *studio, alice artist) {
		alice.RunGit("switch", "-c", "props")
		alice.edit(harbor, "draft")
		restore := studio.createBackup()
		alice.amendPushedEdit(harbor, "final")
		amended := alice.GetRevision("HEAD")
		restore()

		alice.runCausal("resend")

		require.Equal(t, amended, studio.getTip("props"))
		studio.expectPushed("props", harbor, "final")
		alice.expectFile(harbor, "final")
		studio.expectLocks()
		alice.expectNothingToResend()
	})
}

func TestResendKeepsAnAmendedCommitWhoseOriginalAnotherUserHasBuiltOn(t *testing.T) {
	studio := startSingleReplicaStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.CommitFile(notes, "draft\n")
	alice.RunGit("push", "-u", "origin", "props")
	restore := studio.createBackup()
	alice.WriteFile(notes, "final\n")
	alice.RunGit("commit", "--all", "--amend", "--no-edit")
	alice.RunGit("push", "--force")
	restore()
	bob := studio.join("bob", "a")
	bob.RunGit("switch", "props")
	tip := bob.edit(docks, "docks v1")

	refusal := alice.expectRefusal(exitLocalEdits, "resend")

	testcluster.RequireContainsAll(t, refusal, "your forced push had removed", "another version of "+notes)
	require.Equal(t, tip, studio.getTip("props"))
	alice.expectFile(notes, "final\n")
}

func TestResendOmitsACommitThatAForcedPushRemoved(t *testing.T) {
	t.Parallel()
	for name, backedUpCount := range map[string]int{"both lost": 0, "only the removed one lost": 1, "only the removal lost": 2} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutRecord(t, func(t *testing.T, studio *studio, alice artist) {
				alice.RunGit("switch", "-c", "feature")
				var restore func()
				for index, path := range []string{"", "good.txt", "mistake.txt"} {
					if path != "" {
						alice.CommitFile(path, "text\n")
					}
					alice.RunGit("push", "-u", "origin", "feature")
					if index == backedUpCount {
						restore = studio.createBackup()
					}
				}
				alice.RunGit("reset", "--hard", "HEAD~1")
				alice.RunGit("push", "--force")
				expectedTip := alice.GetRevision("HEAD")
				restore()

				alice.runCure(alice.runCausal("status"))

				require.Equal(t, expectedTip, studio.getTip("feature"))
				require.Equal(t, expectedTip, alice.GetRevision("HEAD"))
				alice.expectNothingToResend()
			})
		})
	}
}

func TestResendRepeatsNothingThatTheBackupHas(t *testing.T) {
	runWithAndWithoutRecord(t, func(t *testing.T, studio *studio, alice artist) {
		admin := studio.join("admin", "a")
		alice.RunGit("switch", "-c", "deleted")
		alice.edit(harbor, "abandoned")
		alice.runCausal("retract", harbor)
		alice.RunGit("switch", "-c", "rewound", "main")
		alice.CommitFile(notes, "removed, and pushed again\n")
		alice.RunGit("tag", "v1")
		alice.RunGit("push", "-u", "origin", "rewound", "v1")
		admin.RunGit("fetch")
		alice.RunGit("reset", "--hard", "main")
		alice.RunGit("push", "--force")
		admin.RunGit("push", "origin", "origin/rewound:refs/heads/rewound", ":deleted", ":refs/tags/v1")
		refs := admin.RunGit("ls-remote")
		studio.createBackup()()

		alice.expectNothingToResend()
		require.Equal(t, refs, admin.RunGit("ls-remote"))
	})
}

func TestResendSendsAPushThatNoLocalBranchFollows(t *testing.T) {
	studio, restore := startStudioWithTeamBranch(t)
	alice, bob, carol := studio.joinWithClone("alice", "a"), studio.joinWithClone("bob", "a"), studio.joinWithClone("carol", "a")
	alice.RunGit("switch", "team")
	alice.edit(harbor, "harbor v1")
	alice.RunGit("switch", "main")
	alice.RunGit("branch", "-D", "team")
	bob.RunGit("switch", "team")
	tip := bob.edit(docks, "docks v1")
	alice.RunGit("fetch")
	carol.RunGit("fetch")
	restore()

	require.Contains(t, carol.runCausal("resend"), nothingToResend)
	require.Contains(t, carol.RunGit("for-each-ref", "--contains", tip), "refs/causal/archived/")
	carol.runCausal("prune")
	alice.runCausal("resend")
	bob.runCausal("resend")

	studio.expectPushed("team", harbor, "harbor v1")
	studio.expectPushed("team", docks, "docks v1")
}

func TestResendSendsAStockSubmitAndACommitWithAnotherAddress(t *testing.T) {
	studio, restore := startStudioWithTeamBranch(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "--detach")
	alice.CommitFile("submitted.txt", "submitted\n")
	alice.RunGit("push", "origin", "HEAD:refs/for/team")
	alice.CommitFile("private.txt", "never pushed\n")
	alice.RunGit("push", "--dry-run", "origin", "HEAD:refs/heads/private")
	alice.RunGit("switch", "main")
	alice.WriteFile(notes, "from home\n")
	alice.Run("env", "GIT_COMMITTER_EMAIL=alice@home.invalid", "git", "commit", "--all", "-m", "Work from home")
	alice.RunGit("push")
	restore()

	alice.runCure(alice.runCausal("status"))

	studio.expectPushed("team", "submitted.txt", "submitted\n")
	studio.expectPushed("main", notes, "from home\n")
	require.NotContains(t, alice.RunGit("ls-remote"), "private")
}

func TestResendRepeatsAFastForward(t *testing.T) {
	t.Parallel()
	for name, hasMoved := range map[string]bool{"unchanged branch": false, "moved branch": true} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutRecord(t, func(_ *testing.T, studio *studio, alice artist) {
				bob := studio.join("bob", "a")
				bob.RunGit("push", "origin", "main:refs/heads/staging")
				bob.RunGit("switch", "-c", "feature")
				bob.CommitFile("feature.txt", "feature\n")
				bob.edit(docks, "docks v1")
				restore := studio.createBackup()
				alice.RunGit("fetch")
				for _, branch := range []string{"main", "staging"} {
					alice.RunGit("switch", branch)
					alice.RunGit("merge", "--ff-only", "origin/feature")
					alice.RunGit("push")
				}
				restore()
				if hasMoved {
					bob.RunGit("switch", "staging")
					bob.edit(crate, "crate v1")
				}

				alice.runCure(alice.runCausal("status"))

				alice.RunGit("pull", "--rebase")
				alice.expectFile("feature.txt", "feature\n")
				require.Equal(alice.t, studio.getTip("staging"), alice.GetRevision("HEAD"))
				studio.expectPushed("staging", docks, "docks v1")
				studio.expectPushed("main", docks, "docks v1")
				alice.expectNothingToResend()
			})
		})
	}
}

func TestResendCreatesTagsAndScopesAgain(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "--detach")
	alice.CommitFile("version.txt", "1.0\n")
	alice.RunGit("tag", "-m", "Version 1.0", "v1.0")
	alice.RunGit("push", "origin", "v1.0")
	alice.RunGit("switch", "-c", "release", "main")
	alice.RunGit("push", "-u", "-o", "scope=stable", "origin", "release")
	alice.RunGit("push", "-o", "scope=stable", "origin", "release:refs/heads/hotfix")
	restore()
	alice.runCausal("lock", harbor)
	alice.WriteFile(harbor, "release fix")

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Fix the release only"))

	require.Contains(t, alice.RunGit("ls-remote"), alice.GetRevision("v1.0")+"\trefs/tags/v1.0")
	studio.expectPushed("v1.0", "version.txt", "1.0\n")
	server := studio.NewClient("admin", "a")
	scopes, _, err := server.ListScopes(t.Context())
	require.NoError(t, err)
	require.Contains(t, scopes.Scopes, api.Scope{Name: "stable", Trunk: "release"})
	hotfix, _, err := server.GetBranch(t.Context(), "hotfix")
	require.NoError(t, err)
	require.Equal(t, "stable", hotfix.Scope)
	alice.runCausal("lock", harbor)
	alice.runCausal("submit")
	studio.expectPushed("release", harbor, "release fix")
	studio.join("bob", "a").expectFile(harbor, "harbor v0")
}

func TestResendNamesWhatACloneWithoutARecordMayHavePushed(t *testing.T) {
	studio, restore := startStudioWithTeamBranch(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("tag", "v1.0")
	alice.RunGit("push", "origin", "v1.0")
	alice.RunGit("switch", "team")
	alice.CommitFile(notes, "submitted\n")
	alice.RunGit("push", "origin", "HEAD:refs/for/team")
	alice.RunGit("switch", "-c", "release", "main")
	alice.RunGit("push", "-u", "-o", "scope=stable", "origin", "release")
	alice.runCausal("status")
	require.NoError(t, os.RemoveAll(alice.GetPath(".git/causal/pushes.json")))
	restore()

	output := alice.runCure(alice.runCausal("status"))

	require.Len(t, listCures(output), 2)
	for _, command := range listCures(output) {
		alice.Run("sh", "-c", command)
	}
	studio.expectPushed("team", notes, "submitted\n")
	release, _, err := studio.NewClient("admin", "a").GetBranch(t.Context(), "release")
	require.NoError(t, err)
	require.Equal(t, "stable", release.Scope)
	alice.RunGit("fetch")
	alice.expectNothingToResend()
}

func TestResendCreatesNoDeletedBranchAndNamesALostDeletion(t *testing.T) {
	studio, restore := startStudioWithTeamBranch(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "--detach")
	alice.CommitFile("mistake.txt", "text\n")
	alice.RunGit("push", "origin", "HEAD:refs/heads/mistake")
	alice.RunGit("switch", "main")
	alice.RunGit("push", "origin", "--delete", "mistake", "team")
	restore()

	alice.runCure(alice.runCure(alice.RunGit("fetch")))

	require.NotRegexp(t, "mistake|team", alice.RunGit("ls-remote", "--quiet"))
	alice.expectNothingToResend()
}

func TestResendLeavesARetractedEditVoidInEitherOrder(t *testing.T) {
	t.Parallel()
	for name, order := range map[string][]string{"author first": {"alice", "bob"}, "fix first": {"bob", "alice"}} {
		t.Run(name, func(t *testing.T) {
			studio, restore := startStudioWithTeamBranch(t)
			users := map[string]artist{"alice": studio.joinWithClone("alice", "a"), "bob": studio.joinWithClone("bob", "a")}
			alice := users["alice"]
			alice.RunGit("switch", "team")
			alice.edit(harbor, "abandoned")
			alice.runCausal("retract", "--branch", "team")
			alice.edit(docks, "docks v1")
			users["bob"].edit(harbor, "hotfix")
			restore()

			for _, user := range order {
				users[user].runCausal("resend")
			}

			studio.expectPushed("main", harbor, "hotfix")
			studio.expectPushed("team", docks, "docks v1")
			studio.expectLocks()
			studio.join("carol", "a").runCausal("lock", harbor)
			alice.expectNothingToResend()
		})
	}
}

func TestResendSendsTheLastVersionAfterAPrune(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.edit(harbor, "harbor v1")
	alice.edit(harbor, "harbor v2")
	alice.CommitFile(notes, "new\n")
	alice.RunGit("push")
	alice.runCausal("prune")
	restore()

	require.Contains(t, alice.runCausal("resend"), "Earlier versions of "+harbor)

	studio.expectPushed("main", harbor, "harbor v2")
	studio.expectPushed("main", notes, "new\n")
	studio.join("bob", "a").RunGit("lfs", "fetch", "--all")
	studio.expectLocks()
	alice.expectFile(harbor, "harbor v2")
	alice.expectNothingToResend()
}

func TestResendKeepsTheEarlierVersionOfAMovedAssetWhoseEditIsAbsent(t *testing.T) {
	studio, restore := startRestorableStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.edit(harbor, "harbor v1")
	alice.runCausal("lock", harbor)
	alice.RunGit("mv", harbor, bay)
	alice.runCausal("submit", "-m", "Move the harbor")
	alice.RunGit("sparse-checkout", "set", "Other")
	alice.runCausal("prune")
	restore()

	require.Contains(t, alice.runCausal("resend"), "The last version of "+bay)

	studio.expectPushed("main", bay, "harbor v0")
}

func TestResendOfAnAmendedEditAsksForARetractThatWasNotRecorded(t *testing.T) {
	studio := startSingleReplicaStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "draft")
	restore := studio.createBackup()
	alice.amendPushedEdit(harbor, "final")
	require.NoError(t, os.RemoveAll(alice.GetPath(".git/causal/pushes.json")))
	restore()

	cures := listCures(alice.expectRefusal(exitBehind, "resend"))

	alice.expectFile(harbor, "final")
	index := slices.IndexFunc(cures, func(command string) bool { return strings.HasPrefix(command, "git causal retract") })
	require.GreaterOrEqual(t, index, 0, cures)
	alice.Run("sh", "-c", cures[index])
	alice.runCausal("resend")
	studio.expectPushed("props", harbor, "final")
}

func TestResendRepeatsARebaseOfPushedEdits(t *testing.T) {
	studio := startSingleReplicaStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "harbor v1")
	studio.join("bob", "a").edit(docks, "docks v1")
	restore := studio.createBackup()
	alice.edit(harbor, "harbor v2")
	alice.RunGit("pull", "--rebase", "origin", "main")
	alice.RunGit("push", "--force")
	rebased := alice.GetRevision("HEAD")
	restore()

	alice.runCausal("resend")

	require.Equal(t, rebased, studio.getTip("props"))
	studio.expectPushed("props", harbor, "harbor v2")
	alice.expectNothingToResend()
}
