package artist_test

import (
	"fmt"
	"os"
	"testing"
	"time"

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

	require.Equal(t, tip, studio.getTip("team"))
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

	output := alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Fix the release only"))

	require.NotContains(t, alice.RunGit("ls-remote"), "v1.0")
	alice.runCure(output)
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

// startStudioWithLostBranch returns a studio in which alice has pushed two edits of harbor and one of notes to props since the backup.
func startStudioWithLostBranch(t *testing.T) (_ *studio, alice, bob artist, restore func()) {
	s, restore := startRestorableStudio(t)
	alice, bob = s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(harbor, "draft")
	alice.edit(harbor, "harbor v1")
	alice.WriteFile(notes, "alice\n")
	alice.runCausal("submit", "-m", "Edit the notes")
	return s, alice, bob, restore
}

func TestResendKeepsAnotherUsersRemovalAfterALostRemovalAndItsUndo(t *testing.T) {
	studio := startSingleReplicaStudio(t)
	alice := studio.joinWithClone("alice", "a")
	alice.RunGit("switch", "-c", "feature")
	alice.CommitFile("work.txt", "work\n")
	alice.RunGit("push", "-u", "origin", "feature")
	restore := studio.createBackup()
	alice.Run("sh", "-c", "git push origin +main:feature && git push origin feature")
	restore()
	studio.join("bob", "a").RunGit("push", "origin", "+main:feature")

	alice.runCausal("resend")

	require.Equal(t, studio.getTip("main"), studio.getTip("feature"))
}

func TestResendsInTheOriginalOrderRestoreTheSameCommits(t *testing.T) {
	s, alice, bob, restore := startStudioWithLostBranch(t)
	bob.runCausal("merge", "props")
	carol := s.joinWithClone("carol", "a")
	carol.edit(docks, "docks v1")
	bob.runCausal("submit")
	mainTip, propsTip := s.getTip("main"), s.getTip("props")
	restore()

	for _, user := range []artist{alice, carol, bob} {
		user.runCausal("resend")
		user.expectNothingToResend()
	}

	require.Equal(t, []string{mainTip, propsTip}, []string{s.getTip("main"), s.getTip("props")})
	s.expectLocks()
}

func TestResentBranchHasTheLostTrunkCommitThatItMergedOrStartedFrom(t *testing.T) {
	t.Parallel()
	for name, pushBranch := range map[string]func(bob artist){
		"team": func(bob artist) {
			bob.RunGit("switch", "team")
			bob.runCausal("merge", "main")
			bob.runCausal("submit")
		},
		"lighting": func(bob artist) {
			bob.Run("sh", "-c", "git pull && git switch -c lighting")
			bob.edit(docks, "docks v1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, restore := startStudioWithTeamBranch(t)
			alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
			mainTip := alice.edit(harbor, "harbor v1")
			pushBranch(bob)
			branchTip := s.getTip(name)
			restore()

			bob.runCausal("resend")
			s.expectPushed("main", harbor, "harbor v0")
			alice.runCausal("resend")

			require.Equal(t, []string{mainTip, branchTip}, []string{s.getTip("main"), s.getTip(name)})
			s.expectPushed(name, harbor, "harbor v1")
			s.expectLocks()
		})
	}
}

func TestResendRepeatsAnEditOfACarriedAssetAndItsSidecar(t *testing.T) {
	s, alice, bob, restore := startStudioWithLostBranch(t)
	bob.runCausal("lock", "--sync", harbor)
	bob.WriteFile(harbor, "harbor v2")
	bob.WriteFile(harbor+".meta", "guid: 0123456789abcdef0123456789abcdef\n")
	bob.runCausal("submit", "-m", "Edit the harbor")
	tip := s.getTip("main")
	restore()
	alice.runCausal("resend")

	bob.runCausal("resend")

	require.Equal(t, tip, s.getTip("main"))
	s.expectLocks()
}

func TestResendRepeatsABranchBeforeItsSquash(t *testing.T) {
	s, alice, _, restore := startStudioWithLostBranch(t)
	alice.RunGit("switch", "main")
	alice.runCausal("merge", "--squash", "props")
	alice.runCausal("submit")
	mainTip, propsTip := s.getTip("main"), s.getTip("props")
	restore()

	alice.runCausal("resend")

	require.Equal(t, []string{mainTip, propsTip}, []string{s.getTip("main"), s.getTip("props")})
}

func TestResendPublishesNoPartOfABranchWhoseSquashIsBackFirst(t *testing.T) {
	s, alice, bob, restore := startStudioWithLostBranch(t)
	tip := alice.GetRevision("HEAD")
	bob.runCausal("merge", "--squash", "props")
	bob.runCausal("submit")
	restore()
	bob.runCausal("resend")

	require.Contains(t, alice.endWait(alice.runCausal("resend")), "unpushed work on props")

	require.NotContains(t, alice.RunGit("ls-remote"), "props")
	require.Equal(t, tip, alice.GetRevision("props"))
	s.expectPushed("main", harbor, "harbor v1")
	s.expectLocks()
}

func TestResendRepeatsAPushThatUndidARemovalInTheBackup(t *testing.T) {
	t.Parallel()
	for name, refspec := range map[string]string{"forced push": "+main:feature", "deletion": ":feature"} {
		t.Run(name, func(t *testing.T) {
			s := startSingleReplicaStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.RunGit("switch", "-c", "feature")
			tip := alice.CommitFile("work.txt", "work\n")
			alice.RunGit("push", "-u", "origin", "feature")
			s.joinWithClone("alice", "a").RunGit("push", "origin", refspec)
			restore := s.createBackup()
			alice.RunGit("push", "origin", "feature")
			restore()

			alice.runCure(alice.runCausal("status"))

			require.Equal(t, tip, s.getTip("feature"))
			alice.expectNothingToResend()
		})
	}
}

func TestResendRepeatsThePushesOfAnEpochThatASecondRestoreAbandons(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.edit(harbor, "harbor v1")
	restore()
	alice.runCausal("resend")
	tip := alice.edit(harbor, "harbor v2")
	epochs, _, err := s.NewClient("admin", "a").ListEpochs(t.Context())
	require.NoError(t, err)
	// An epoch is the Unix time of its restore.
	testcluster.WaitUntil(t, "the next second", func() bool { return uint64(time.Now().Unix()) > epochs.Current })
	restore()

	alice.runCausal("resend")

	require.Equal(t, tip, s.getTip("main"))
}

func TestResendJudgesARecordOfAnEarlierReleaseByAncestry(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	aliceTip := alice.edit(harbor, "harbor v1")
	bobTip := bob.edit(docks, "docks v1")
	for tip, user := range map[string]artist{aliceTip: alice, bobTip: bob} {
		user.WriteFile(".git/causal/pushes.json", fmt.Sprintf(
			`{"version":1,"updates":[{"ref":"refs/heads/main","new_tip":%q,"scope":"default","time":%q}],"retracts":null}`,
			tip, time.Now().Format(time.RFC3339)))
	}
	restore()

	require.Contains(t, bob.endWait(bob.runCausal("resend")), "unpushed work on main")
	alice.runCausal("resend")

	require.Equal(t, aliceTip, s.getTip("main"))
	bob.expectFile(docks, "docks v1")
}
