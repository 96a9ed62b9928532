package provisional_test

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

// checkCase is a commit that bob can push to main until restrict has run.
type checkCase struct {
	name, expectedRefusal string
	build                 func(fixture) (commit oid.ID, restrict func())
}

// storeCommit gives the server a child of f.base that no branch has.
func (f fixture) storeCommit() oid.ID {
	commit := f.BuildCommit(f.base, repotest.ContentsByPath{"carol.txt": "stored\n"})
	require.NoError(f.t, f.pushRef("carol", "refs/tags/"+commit.String(), oid.Zero, commit))
	return commit
}

// uploadObject returns an LFS object with content, and its pointer.
func (f fixture) uploadObject(content string) (blobstore.Object, string) {
	object := blobstore.Object{ID: sha256.Sum256([]byte(content)), Size: int64(len(content))}
	require.NoError(f.t, f.Objects.LFS.UploadLFS(f.t.Context(), repotest.Repository, "bob", object, strings.NewReader(content)))
	return object, fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", object.ID, object.Size)
}

func (f fixture) markDiverged(commit oid.ID) {
	require.NoError(f.t, f.Objects.Git.EnsureObjects(f.t.Context(), repotest.Repository, commit))
	f.updateAs("carol", func(objects *evaluation.History) error { return push.MarkDivergedCommits(objects, []oid.ID{commit}) })
}

var checkCases = []checkCase{
	{"rule", "Engine/core.txt", func(f fixture) (oid.ID, func()) {
		return f.BuildCommit(f.base, repotest.ContentsByPath{"Engine/core.txt": "bob\n"}), func() { f.protectEngine() }
	}},
	{"purge", "A purged version", func(f fixture) (oid.ID, func()) {
		object, pointer := f.uploadObject("secret\n")
		return f.BuildCommit(f.base, repotest.ContentsByPath{"table.csv": pointer}), func() {
			f.updateAs("alice", func(objects *evaluation.History) error {
				objects.Keys.WriteTombstone(objects.Txn, state.Tombstone{OID: object.ID, Size: object.Size})
				objects.Keys.PurgeEpoch().Put(objects.Txn, state.Marker{})
				return nil
			})
		}
	}},
	{"diverged commit", "would publish commit", func(f fixture) (oid.ID, func()) {
		diverged := f.storeCommit()
		return diverged, func() { f.markDiverged(diverged) }
	}},
	{"copy of a diverged commit", "would publish commit", func(f fixture) (oid.ID, func()) {
		diverged := f.storeCommit()
		parent := f.BuildCommit(f.base, repotest.ContentsByPath{"bob.txt": "bob\n"})
		return f.BuildCommit(parent, repotest.ContentsByPath{"carol.txt": "stored\n"}), func() { f.markDiverged(diverged) }
	}},
	{"diverged merge", "would publish commit", func(f fixture) (oid.ID, func()) {
		files := repotest.ContentsByPath{"art.txt": "art\n"}
		merge := f.buildMerge(f.base, f.PushFiles("art", f.base, files), files)
		require.NoError(f.t, f.pushRef("carol", "refs/tags/merge", oid.Zero, merge))
		return merge, func() { f.markDiverged(merge) }
	}},
	{"unauthorized commit", "without valid access", func(f fixture) (oid.ID, func()) {
		commit := f.storeCommit()
		return commit, func() {
			f.updateAs("carol", func(objects *evaluation.History) error {
				diverged := api.DivergedRef{Ref: "refs/tags/" + commit.String(), Author: "carol", Branch: "main"}
				objects.Keys.UnauthorizedCommit(commit.String()).Put(objects.Txn, state.UnauthorizedCommit{Commit: commit, Diverged: diverged})
				objects.Keys.UnauthorizedCommitMarker().Put(objects.Txn, state.Marker{})
				return nil
			})
		}
	}},
	{"copy with its original", "the copy of it", func(f fixture) (oid.ID, func()) {
		files := repotest.ContentsByPath{"bob.txt": "bob\n"}
		original := f.BuildCommit(f.base, files)
		copied := f.PushFiles("art", f.PushFiles("art", f.base, repotest.ContentsByPath{"art.txt": "art\n"}), files)
		return f.buildMerge(copied, original, nil), func() {
			f.updateAs("alice", func(objects *evaluation.History) error {
				ancestry.RecordCopy(objects.Session, original, copied)
				return nil
			})
		}
	}},
}

func (f fixture) protectEngine() {
	f.updateAs("alice", func(objects *evaluation.History) error {
		objects.Keys.Rule(1).Put(objects.Txn, api.Rule{ID: 1, Ref: mainRef, Path: "/Engine", Allow: []string{"alice"}})
		objects.Keys.Settings().Put(objects.Txn, state.Repository{Name: repotest.Repository, RuleCount: 1, LastRuleID: 1})
		return nil
	})
}

// pushPath is one way in which a commit reaches main.
type pushPath struct {
	name, refName               string
	isCutOff, isReplay, isLarge bool
}

var pushPaths = []pushPath{
	{name: "push", refName: mainRef},
	{name: "submit", refName: "refs/for/main"},
	{name: "staged submit", refName: "refs/for/main", isLarge: true},
	{name: "provisional push", refName: mainRef, isCutOff: true},
	{name: "provisional submit", refName: "refs/for/main", isCutOff: true},
	{name: "replay", refName: mainRef, isCutOff: true, isReplay: true},
}

// pushAndGetRefusal returns the refusal of commit, or the cause of its divergence, or "".
func (f fixture) pushAndGetRefusal(path pushPath, commit oid.ID, restrict func()) string {
	if path.isLarge {
		files := repotest.ContentsByPath{}
		for index := range 500 {
			files["generated/"+strconv.Itoa(index)] = "text\n"
		}
		commit = f.BuildCommit(commit, files)
	}
	if !path.isReplay {
		restrict()
	}
	f.IsCutOff.Store(path.isCutOff)
	// The option "land" chooses only edits of unmergeable files.
	if err := f.pushRef("bob", path.refName, f.GetTip(mainRef), commit, api.PushOptionLand); err != nil {
		require.False(f.t, path.isReplay, err)
		require.Zero(f.t, f.Provisional.CountProvisionalPushes())
		return err.Error()
	}
	if path.isReplay {
		f.reconnectBeforeReplay()
		restrict()
	}
	f.replayJournal()
	if diverged := f.listDivergedRefs("bob"); len(diverged) > 0 {
		require.True(f.t, path.isReplay, "the provisional push was accepted, and diverged: %s", diverged[0].Cause)
		return diverged[0].Cause
	}
	return ""
}

func TestEveryPathPassesEveryCheckOfAPush(t *testing.T) {
	t.Parallel()
	for _, check := range checkCases {
		for _, path := range pushPaths {
			t.Run(check.name+"/"+path.name, func(t *testing.T) {
				t.Parallel()
				f := newFixture(t)
				commit, restrict := check.build(f)
				require.Contains(t, f.pushAndGetRefusal(path, commit, restrict), check.expectedRefusal)
				require.False(t, f.hasCommit(mainRef, commit))
			})
		}
		t.Run(check.name+"/control", func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			commit, _ := check.build(f)
			require.Empty(t, f.pushAndGetRefusal(pushPath{refName: mainRef, isCutOff: true, isReplay: true}, commit, func() {}))
			require.True(t, f.hasCommit(mainRef, commit))
		})
	}
}

func TestProvisionalBranchesCountAgainstTheRefQuota(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.updateAs("bob", func(objects *evaluation.History) error {
		user, _ := state.UserKey("bob").Get(objects.Txn)
		user.Quota.RefCount = 2
		state.UserKey("bob").Put(objects.Txn, user)
		return nil
	})
	require.NoError(t, f.pushRef("bob", "refs/heads/first", oid.Zero, f.base))
	f.IsCutOff.Store(true)
	require.NoError(t, f.pushRef("bob", "refs/heads/second", oid.Zero, f.base))

	require.ErrorContains(t, f.pushRef("bob", "refs/heads/third", oid.Zero, f.base), "quota of 2 refs")

	require.NoError(t, f.pushRef("bob", "refs/heads/second", f.base, f.BuildCommit(f.base, repotest.ContentsByPath{"bob.txt": "bob\n"})))
	require.NoError(t, f.pushRef("carol", "refs/heads/third", oid.Zero, f.base))
	f.replayJournal()
	require.Empty(t, f.listDivergedRefs("bob"))
}

func TestProvisionalPushIsNotJudgedByTheCommitsThatItsReplicaServes(t *testing.T) {
	t.Parallel()
	for _, check := range checkCases {
		t.Run(check.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			servedTip, restrict := check.build(f)
			f.IsCutOff.Store(true)
			require.NoError(t, f.pushRef("bob", mainRef, f.GetTip(mainRef), servedTip))
			f.reconnectBeforeReplay()
			restrict()
			f.IsCutOff.Store(true)

			next := f.BuildCommit(servedTip, repotest.ContentsByPath{"next.txt": "next\n"})
			require.NoError(t, f.pushRef("bob", mainRef, servedTip, next))

			f.replayJournal()
			require.False(t, f.hasCommit(mainRef, servedTip))
		})
	}
}

func TestDivergedCommitInAnotherUsersReplayNeedsAChoiceByName(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	diverged := f.BuildCommit(f.base, repotest.ContentsByPath{"config.txt": "carol\n"})
	topicTip := f.BuildCommit(diverged, repotest.ContentsByPath{"bob.txt": "bob\n"})
	f.IsCutOff.Store(true)
	require.NoError(t, f.pushRef("carol", mainRef, f.base, diverged))
	require.NoError(t, f.pushRef("bob", topicRef, oid.Zero, topicTip))
	f.reconnectBeforeReplay()
	f.PushFiles("main", f.base, repotest.ContentsByPath{"config.txt": "alice\n"})
	f.replayJournal()
	require.Len(t, f.listDivergedRefs("bob"), 1)
	require.Equal(t, []string{"git push origin :" + f.listDivergedRefs("bob")[0].Ref}, repotest.ListAdvisedCommands(f.listDivergedRefs("bob")[0]))
	choice := api.PushOptionLand + "=" + diverged.String()

	err := f.pushRef("bob", topicRef, oid.Zero, topicTip)
	require.ErrorContains(t, err, fmt.Sprintf("would publish commit %.12s of carol", diverged))
	require.ErrorContains(t, err, "git push -o "+choice+" origin HEAD:"+topicRef)
	require.Equal(t, api.CodeInvalid, api.GetCode(f.pushRef("bob", topicRef, oid.Zero, topicTip, choice[:20])))
	require.Error(t, f.pushRef("bob", topicRef, oid.Zero, topicTip, api.PushOptionLand+"="+f.base.String()))

	f.IsCutOff.Store(true)
	require.NoError(t, f.pushRef("bob", topicRef, oid.Zero, topicTip, choice))
	f.replayJournal()
	require.Equal(t, topicTip, f.GetTip(topicRef))
}

func TestAnyoneCanCherryPickADivergedCommitThatItsPusherHasLanded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.markDiverged(f.storeCommit())
	files := repotest.ContentsByPath{"carol.txt": "stored\n"}
	mainTip := f.PushFiles("main", f.base, repotest.ContentsByPath{"main.txt": "main\n"})
	topicTip := f.PushFiles("topic", f.base, repotest.ContentsByPath{"topic.txt": "topic\n"})

	require.NoError(t, f.pushRef("carol", mainRef, mainTip, f.BuildCommit(mainTip, files)))

	require.NoError(t, f.pushRef("bob", topicRef, topicTip, f.BuildCommit(topicTip, files)))
}

func TestReplayWaitsForTheSuspendedPushThatItWouldPublish(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	setTokens := func(tokens ...state.Token) {
		f.updateAs("alice", func(objects *evaluation.History) error {
			user, _ := state.UserKey("carol").Get(objects.Txn)
			user.Tokens = tokens
			state.UserKey("carol").Put(objects.Txn, user)
			return nil
		})
	}
	suspended := f.BuildCommit(f.base, repotest.ContentsByPath{"config.txt": "carol\n"})
	f.IsCutOff.Store(true)
	require.NoError(t, f.pushRef("carol", mainRef, f.base, suspended))
	require.NoError(t, f.pushRef("bob", topicRef, oid.Zero, suspended))
	require.NoError(t, f.pushRef("alice", "refs/heads/last", oid.Zero, f.base))
	f.reconnectBeforeReplay()
	setTokens(state.Token{ID: "token", IsSuspended: true})

	f.IsCatchingUp.Store(false)
	testcluster.WaitUntil(t, "the last push is replayed", func() bool { return !f.GetTip("refs/heads/last").IsZero() })

	require.Zero(t, f.GetTip(topicRef))
	setTokens()
	f.replayJournal()
	require.Equal(t, suspended, f.GetTip(topicRef))
}

func TestReplayMergesTextIntoABranchWithARetractedEdit(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"Hero.png": "\x00 0", "config.txt": "base\n"})
	f := fixture{replica, t, base}
	require.NoError(t, f.pushRef("alice", topicRef, oid.Zero, base))
	commit := f.BuildCommit(base, repotest.ContentsByPath{"config.txt": "bob\n"})
	f.IsCutOff.Store(true)
	require.NoError(t, f.pushRef("bob", topicRef, base, commit))
	f.reconnectBeforeReplay()
	require.NoError(t, f.LockOnMain("alice", "Hero.png"))
	f.PushFiles("topic", base, repotest.ContentsByPath{"Hero.png": "\x00 1"})
	_, err := f.Retracts.Retract(t.Context(), repotest.NewRequest("alice"), api.RetractRequest{Branch: "topic", Path: "Hero.png"})
	require.NoError(t, err)

	f.replayJournal()

	require.Empty(t, f.listDivergedRefs("bob"))
	require.True(t, f.hasCommit(topicRef, commit))
}
