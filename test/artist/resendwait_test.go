package artist_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// resendUntilDone has users resend in turns, until a whole turn repeats no push.
func resendUntilDone(users []artist) {
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, user := range users {
			output, _ := user.TryRun("git", "causal", "resend") // A push that builds on a missing edit is a refusal.
			hasProgress = hasProgress || strings.Contains(output, "Pushed ")
		}
	}
}

// endWait runs the last command of output, that of a resend in which a push waits for another user.
func (a artist) endWait(output string) string {
	a.t.Helper()
	require.Contains(a.t, output, "not repeated yet")
	commands := listCures(output)
	return a.Run("sh", "-c", commands[len(commands)-1])
}

func TestResendsInAnyOrderRestoreARandomHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, random := startSingleReplicaStudio(t), rand.New(rand.NewPCG(seed, 0))
			users := []artist{s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a"), s.joinWithClone("carol", "a")}
			users[0].RunGit("switch", "-c", "props")
			users[0].edit(crate, "crate on props")
			users[0].RunGit("switch", "main")
			users[1].runCausal("lock", harbor) // The backup has this lock, which the next submit releases.
			restore := s.createBackup()
			users[1].edit(harbor, "first harbor")
			const stepCount = 7
			mergeStep := random.IntN(stepCount)
			for step := range stepCount {
				user, content := users[random.IntN(len(users))], fmt.Sprintln("step", step)
				user.RunGit("pull", "--ff-only")
				switch kind := random.IntN(4); {
				case step == mergeStep:
					user.runCausal("merge", "props")
					user.runCausal("submit")
				case kind < 2:
					user.edit([]string{harbor, docks}[kind], content)
				case kind == 2:
					user.CommitFile(notes, content)
					user.RunGit("push")
				default:
					user.WriteFile(fmt.Sprintf("Maps/New%d.umap", step), content)
					user.runCausal("submit", "-m", content)
				}
			}
			users[2].edit(harbor, "last harbor")
			tip := s.getTip("main")
			restore()

			random.Shuffle(len(users), func(left, right int) { users[left], users[right] = users[right], users[left] })
			resendUntilDone(users)

			require.Equal(t, tip, s.getTip("main"))
			s.expectLocks()
			for _, user := range users {
				user.expectNothingToResend()
			}
			s.join("admin", "a").RunGit("lfs", "fetch", "--all")
		})
	}
}

func TestResendWaitsForAnEarlierPushAndForALock(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	carol := s.joinWithClone("carol", "a")
	carol.runCausal("lock", docks)
	restore := s.createBackup()
	carol.runCausal("unlock", docks)
	alice.edit(harbor, "harbor v1")
	bob.edit(docks, "docks v1")
	tip := alice.edit(crate, "crate v1")
	restore()

	waiting := alice.runCausal("resend")
	testcluster.RequireContainsAll(t, waiting, "an earlier push", "Commits of bob")
	require.Equal(t, tip, alice.GetRevision("HEAD"))
	testcluster.RequireContainsAll(t, bob.runCausal("resend"), "not repeated yet", "carol")
	carol.runCausal("unlock", docks)
	bob.runCausal("resend")
	alice.runCure(waiting)

	require.Equal(t, tip, s.getTip("main"))
	s.expectLocks()
}

func TestResendKeepsARevivedLockOfAnEditThatWasNeverPushed(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice := s.joinWithClone("alice", "a")
	paths := []string{harbor, docks, crate}
	lock := append([]string{"lock"}, paths...)
	alice.runCausal(lock...)
	restore := s.createBackup()
	for _, path := range paths {
		alice.WriteFile(path, "first edit of "+path)
	}
	alice.runCausal("submit", "-m", "Edit three assets")
	alice.runCausal(lock...)
	alice.CommitFile(harbor, "committed")
	alice.WriteFile(docks, "stashed")
	alice.RunGit("stash")
	alice.WriteFile(crate, "uncommitted")
	restore()

	alice.runCausal("resend")

	s.expectPushed("main", harbor, "first edit of "+harbor)
	s.expectLocks(docks+":alice", harbor+":alice", crate+":alice")
}

func TestResendsAroundAReleaseCutNeedNoOrder(t *testing.T) {
	s, restore := startRestorableStudio(t)
	alice, bob, carol := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a"), s.joinWithClone("carol", "a")
	mainTip := alice.edit(harbor, "harbor v1")
	carol.RunGit("pull")
	carol.runCausal("scope", "create", "release")
	carol.RunGit("fetch")
	carol.RunGit("switch", "release")
	carol.edit(crate, "crate for the release")
	bob.RunGit("fetch")
	bob.RunGit("switch", "-c", "hotfix", "--no-track", "origin/release")
	hotfixTip := bob.edit(docks, "docks v1")
	restore()

	require.Contains(t, bob.runCausal("resend"), "its scope is missing")
	resendUntilDone([]artist{carol, alice, bob})

	require.Equal(t, []string{mainTip, hotfixTip}, []string{s.getTip("main"), s.getTip("hotfix")})
	s.expectLocks()
}

func TestResendKeepsTheMergeOfASubmitWithoutARecordedOldTip(t *testing.T) {
	s := startSingleReplicaStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.RunGit("switch", "-c", "props")
	alice.edit(crate, "crate v1")
	bob.edit(docks, "docks v1")
	restore := s.createBackup()
	bob.runCausal("merge", "props")
	bob.runCausal("submit")
	tip := s.getTip("main")
	// Release 665398b9 and earlier ones recorded no old tip of such a submit.
	const recordPath = ".git/causal/pushes.json"
	var record map[string]any
	require.NoError(t, json.Unmarshal([]byte(bob.ReadFile(recordPath)), &record))
	for _, update := range record["updates"].([]any) {
		delete(update.(map[string]any), "old_tip")
		delete(update.(map[string]any), "has_old_tip")
	}
	content, err := json.Marshal(record)
	require.NoError(t, err)
	bob.WriteFile(recordPath, string(content))
	restore()

	bob.runCure(bob.runCausal("resend"))

	require.Equal(t, tip, s.getTip("main"))
}

func TestResendUploadsNoObjectWhosePurgeWasRepeatedAfterTheRestore(t *testing.T) {
	t.Parallel()
	for _, hasColleague := range []bool{false, true} {
		t.Run(fmt.Sprint("colleague ", hasColleague), func(t *testing.T) { testResendOfPurgedVersion(t, hasColleague) })
	}
}

// testResendOfPurgedVersion has a colleague push between the purged version and its replacement, if hasColleague is set.
func testResendOfPurgedVersion(t *testing.T, hasColleague bool) {
	s, restore := startRestorableStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.edit(harbor, "leaked")
	if hasColleague {
		bob := s.joinWithClone("bob", "a")
		bob.CommitFile(notes, "bob\n")
		bob.RunGit("push")
	}
	tip := alice.edit(harbor, "replacement")
	restore()
	leaked := client.HashObject([]byte("leaked"))
	admin := testcluster.NewShell(t)
	admin.Environment = append(admin.Environment, "CAUSAL_SERVER="+s.cluster.GetReplica("a").URL, "CAUSAL_TOKEN="+s.cluster.Tokens["admin"])
	require.Contains(t, admin.Run("causald", "purge", s.Name, leaked.OID, "--reason", "leak"), "has never had")

	if output := alice.runCausal("resend"); hasColleague {
		alice.runCure(output)
	}

	require.Equal(t, tip, s.getTip("main"))
	require.ErrorContains(t, s.NewClient("bob", "a").DownloadObject(t.Context(), leaked, new(strings.Builder)), "purged")
	alice.expectNothingToResend()
	s.expectLocks()
}
