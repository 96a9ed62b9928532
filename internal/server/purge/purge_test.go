package purge_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/lfswire"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

const (
	assetPath = "Harbor.umap"
	// mergeablePath has no chain, so only the trunk protects its version.
	mergeablePath = "notes.log"
	leaked        = "leaked content"
)

func describeContent(content string) blobstore.Object {
	return blobstore.Object{ID: sha256.Sum256([]byte(content)), Size: int64(len(content))}
}

// fixture is a replica on whose main assetPath had the content leaked, and has another now. carol is an admin.
type fixture struct {
	*repotest.Replica
	leakedCommit, tip oid.ID
	leakedPointer     string
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Replica: repotest.StartReplica(t)}
	_, err := f.Database.Update(t.Context(), func(txn *state.Txn) error {
		state.UserKey("carol").Put(txn, state.User{Name: "carol", Roles: map[string]state.Role{repotest.Repository: state.RoleAdmin}})
		return nil
	})
	require.NoError(t, err)
	f.leakedPointer = f.uploadContent(leaked)
	f.leakedCommit = f.PushFiles("main", oid.Zero, repotest.ContentsByPath{
		".gitattributes": "*.umap filter=lfs -text lockable\n*.log filter=lfs -lockable\n", assetPath: f.leakedPointer,
	})
	f.tip = f.editAsset("main", f.leakedCommit, f.uploadContent("replacement"))
	return f
}

// uploadContent returns the pointer to content.
func (f *fixture) uploadContent(content string) string {
	object := describeContent(content)
	require.NoError(f.T, f.Objects.LFS.UploadLFS(f.T.Context(), repotest.Repository, "alice", object, strings.NewReader(content)))
	return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", object.ID, object.Size)
}

func (f *fixture) lockAsset(branch string, base oid.ID) {
	_, err := f.Locks.Lock(f.T.Context(), repotest.NewRequest("alice"), api.LockRequest{Branch: branch, BaseRevision: base.String(), Paths: []string{assetPath}})
	require.NoError(f.T, err)
}

func (f *fixture) editAsset(branch string, parent oid.ID, pointer string) oid.ID {
	f.lockAsset(branch, parent)
	return f.PushFiles(branch, parent, repotest.ContentsByPath{assetPath: pointer})
}

func (f *fixture) purgeContents(contents ...string) (api.PurgeReport, error) {
	request := api.PurgeRequest{Reason: "under embargo"}
	for _, content := range contents {
		request.ObjectIDs = append(request.ObjectIDs, describeContent(content).ID.String())
	}
	return f.Purges.Purge(f.T.Context(), repotest.NewRequest("carol"), request)
}

func (f *fixture) readContent(content string) error {
	stream, _, err := f.Objects.LFS.OpenLFS(f.T.Context(), repotest.Repository, describeContent(content).ID)
	if err != nil {
		return err
	}
	defer stream.Close()
	return blobstore.VerifyContent(describeContent(content), stream)
}

// runBeforeCommand calls action before the command with the 1-based index commandNumber is applied.
func (f *fixture) runBeforeCommand(commandNumber int, action func()) {
	if commandNumber > 1 {
		f.BeforePropose.Store(new(func() { f.runBeforeCommand(commandNumber-1, action) }))
	} else {
		f.BeforePropose.Store(&action)
	}
}

func (f *fixture) sendPush(refName string, old, tip oid.ID, options ...string) error {
	return f.sendPushAs("alice", refName, old, tip, options...)
}

func (f *fixture) sendPushAs(user, refName string, old, tip oid.ID, options ...string) error {
	pack, err := f.Client.BuildThinPack(f.T.Context(), []oid.ID{tip}, 1<<30)
	require.NoError(f.T, err)
	_, err = f.Receiver.Push(f.T.Context(), repotest.NewRequest(user), push.Input{
		Commands: []gitproto.Command{{Ref: refName, Old: old, New: tip}}, Options: options, Pack: bytes.NewReader(pack),
	})
	return err
}

// prepareRevivals each return a request that makes the content leaked a head or a trunk's version in one command.
var prepareRevivals = map[string]func(*fixture) func() error{
	"edit on a branch": func(f *fixture) func() error {
		f.PushRefs("refs/heads/feature", f.tip)
		f.lockAsset("feature", f.tip)
		return func() error {
			return f.sendPush("refs/heads/feature", f.tip, f.BuildCommit(f.tip, repotest.ContentsByPath{assetPath: f.leakedPointer}))
		}
	},
	"mergeable file on the trunk": func(f *fixture) func() error {
		return func() error {
			return f.sendPush(refname.DefaultBranch, f.tip, f.BuildCommit(f.tip, repotest.ContentsByPath{mergeablePath: f.leakedPointer}))
		}
	},
	"submit": func(f *fixture) func() error {
		return func() error {
			return f.sendPush("refs/for/main", oid.Zero, f.BuildCommit(f.tip, repotest.ContentsByPath{mergeablePath: f.leakedPointer}))
		}
	},
	"import": func(f *fixture) func() error {
		return func() error {
			return f.sendPushAs("carol", refname.DefaultBranch, f.tip, f.BuildCommit(f.tip, repotest.ContentsByPath{assetPath: f.leakedPointer}), api.PushOptionImport)
		}
	},
	"staged submit": func(f *fixture) func() error {
		files := repotest.ContentsByPath{mergeablePath: f.leakedPointer}
		for index := range 600 {
			files[fmt.Sprintf("docs/%d.txt", index)] = fmt.Sprint(index)
		}
		return func() error { return f.sendPush("refs/for/main", oid.Zero, f.BuildCommit(f.tip, files)) }
	},
	"new scope at an old commit": func(f *fixture) func() error {
		return func() error { return f.sendPush("refs/heads/old", oid.Zero, f.leakedCommit, "scope=old") }
	},
	"retract": func(f *fixture) func() error {
		f.PushRefs("refs/heads/feature", f.tip)
		last := f.editAsset("feature", f.editAsset("feature", f.tip, f.leakedPointer), f.uploadContent("unlanded"))
		return func() error {
			_, err := f.Retracts.Retract(f.T.Context(), repotest.NewRequest("alice"), api.RetractRequest{Branch: "feature", Path: assetPath, Revision: last.String()})
			return err
		}
	},
}

func TestARevivalThatCommitsDuringAPurgeRefusesIt(t *testing.T) {
	for name, prepare := range prepareRevivals {
		// The purge's commands write the intents and the tombstones.
		for commandNumber := 1; commandNumber <= 2; commandNumber++ {
			t.Run(fmt.Sprint(name, " before command ", commandNumber), func(t *testing.T) {
				f := startFixture(t)
				revive := prepare(f)
				f.runBeforeCommand(commandNumber, func() { require.NoError(t, revive()) })
				_, err := f.purgeContents(leaked)
				testcluster.RequireCode(t, err, api.CodeConflict)
				require.ErrorContains(t, err, "Nothing was purged")
				require.NoError(t, f.readContent(leaked))
			})
		}
	}
}

func TestAPurgeThatCommitsDuringARevivalRefusesIt(t *testing.T) {
	for name, prepare := range prepareRevivals {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			revive, purgeErr := prepare(f), io.ErrNoProgress
			f.runBeforeCommand(1, func() { _, purgeErr = f.purgeContents(leaked) })
			testcluster.RequireCode(t, revive(), api.CodePurged)
			require.NoError(t, purgeErr)
			testcluster.RequireCode(t, revive(), api.CodePurged)
		})
	}
}

func TestAnUnrelatedPushDoesNotRepeatAPurge(t *testing.T) {
	f := startFixture(t)
	f.runBeforeCommand(2, func() { f.PushFiles("main", f.tip, repotest.ContentsByPath{"a.txt": "a"}) })
	countBefore := f.CommandCount.Load()
	_, err := f.purgeContents(leaked)
	require.NoError(t, err)
	require.EqualValues(t, 3, f.CommandCount.Load()-countBefore)
}

func TestARefusedPurgeDeletesNothing(t *testing.T) {
	f := startFixture(t)
	_, err := f.purgeContents(leaked, "replacement")
	testcluster.RequireCode(t, err, api.CodeConflict)
	_, err = f.purgeContents(leaked, "never uploaded")
	testcluster.RequireCode(t, err, api.CodeNotFound)
	ids := []string{describeContent(leaked).ID.String()}
	for _, request := range []api.PurgeRequest{{Reason: "r"}, {ObjectIDs: ids, Reason: " \t"}, {ObjectIDs: []string{ids[0], "abc"}, Reason: "r"}} {
		_, err = f.Purges.Purge(t.Context(), repotest.NewRequest("carol"), request)
		testcluster.RequireCode(t, err, api.CodeInvalid)
	}
	for _, isDryRun := range []bool{false, true} {
		_, err = f.Purges.Purge(t.Context(), repotest.NewRequest("alice"), api.PurgeRequest{ObjectIDs: ids, Reason: "r", DryRun: isDryRun})
		testcluster.RequireCode(t, err, api.CodeForbidden)
	}
	require.NoError(t, f.readContent(leaked))
}

func TestHistoryWithAPurgedObjectIsAcceptedWithoutARecord(t *testing.T) {
	f := startFixture(t)
	_, err := f.purgeContents(leaked)
	require.NoError(t, err)
	f.PushFiles("feature", f.tip, repotest.ContentsByPath{mergeablePath: f.leakedPointer})

	report, err := f.purgeContents(leaked)
	require.NoError(t, err)
	require.True(t, report.Objects[0].WasPurged)
	require.Equal(t, []api.ObjectUse{{Kind: api.UseTip, Path: mergeablePath, Ref: "refs/heads/feature"}}, report.Objects[0].Uses)
	isReferenced, err := f.Objects.LFS.IsReferenced(repotest.Repository, describeContent(leaked).ID)
	require.NoError(t, err)
	require.False(t, isReferenced)
	sizes, err := f.Objects.LFS.StatForCheckout(t.Context(), repotest.Repository, []blobstore.Object{describeContent(leaked)})
	require.NoError(t, err)
	require.Equal(t, []int64{int64(len(leaked))}, sizes, "a cut-off replica must serve that tip")
}

// callbackReader is empty, and calls the function when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestAPurgeStopsRunningTransfers(t *testing.T) {
	f := startFixture(t)
	object := describeContent(leaked)
	download, _, err := f.Objects.LFS.OpenLFS(t.Context(), repotest.Repository, object.ID)
	require.NoError(t, err)
	defer download.Close()

	var purgeErr error
	body := io.MultiReader(strings.NewReader(leaked[:5]), callbackReader(func() { _, purgeErr = f.purgeContents(leaked) }), strings.NewReader(leaked[5:]))
	err = f.Objects.LFS.UploadLFS(t.Context(), repotest.Repository, "alice", object, iotest.OneByteReader(body))

	require.NoError(t, purgeErr)
	testcluster.RequireCode(t, err, api.CodePurged)
	_, err = io.ReadAll(download)
	testcluster.RequireCode(t, err, api.CodePurged)
	require.NoError(t, f.Objects.LFS.GetBlobs().PutGroup(t.Context(), repotest.Repository, [][]byte{[]byte(leaked), []byte("other")}))
	var stored []blobstore.Object
	for info, err := range f.Objects.LFS.GetBlobs().List(t.Context(), repotest.Repository) {
		require.NoError(t, err)
		stored = append(stored, info.Object)
	}
	require.ElementsMatch(t, []blobstore.Object{describeContent("replacement"), describeContent("other")}, stored)
}

func TestAPurgeDropsAPartialUpload(t *testing.T) {
	f := startFixture(t)
	content := strings.Repeat("leaked", 1<<20)
	f.uploadContent(content)
	lfs, key := f.Objects.LFS, blobstore.PartialKey{Namespace: repotest.Repository, Owner: "bob", Object: describeContent(content)}
	body := io.MultiReader(strings.NewReader(content[:len(content)-1]), iotest.ErrReader(io.ErrUnexpectedEOF))
	require.Error(t, lfs.Codec.Receive(t.Context(), key, lfswire.Format{IsResumable: true}, body, func(ctx context.Context, decoded io.Reader) error {
		return lfs.UploadLFS(ctx, repotest.Repository, "bob", key.Object, decoded)
	}))
	require.Positive(t, lfs.Codec.Partials.GetOffset(key))

	_, err := f.purgeContents(content)

	require.NoError(t, err)
	require.Zero(t, lfs.Codec.Partials.GetOffset(key))
}
