package repo_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

const (
	assetPath   = "Hero.png"
	sidecarPath = "Hero.png.meta"
)

func formatVersion(path, version string) repotest.ContentsByPath {
	if path == sidecarPath {
		return repotest.ContentsByPath{path: "fileFormatVersion: 2\nguid: 0123456789abcdef0123456789abcdef\nsize: " + version + "\n"}
	}
	return repotest.ContentsByPath{path: "\x00" + version}
}

// groupFixture has an asset with a sidecar. The branches alice and bob are at tip, which is alice's unlanded edit of one of the two.
// The trunk of the scope release has another version of the asset.
type groupFixture struct {
	*repotest.Replica
	base, tip, releaseTip oid.ID
	// lockID is the lock of the asset before the writes under test, or "".
	lockID string
}

func newGroupFixture(t *testing.T, editedPath, holder string) *groupFixture {
	files := formatVersion(assetPath, "base")
	files[sidecarPath] = formatVersion(sidecarPath, "base")[sidecarPath]
	f := &groupFixture{}
	f.Replica, f.base = repotest.StartSeededReplica(t, files)
	_, err := f.Database.Update(t.Context(), func(txn *state.Txn) error {
		state.UserKey("admin").Put(txn, state.User{Name: "admin", IsAdmin: true})
		return nil
	})
	require.NoError(t, err)
	f.releaseTip = f.BuildCommit(f.base, formatVersion(assetPath, "release"))
	require.NoError(t, f.pushRef("admin", "refs/heads/release", oid.Zero, f.releaseTip, "scope=release"))
	require.NoError(t, f.LockOnMain("alice", editedPath))
	f.tip = f.PushFiles("alice", f.base, formatVersion(editedPath, "unlanded"))
	require.NoError(t, f.pushRef("bob", "refs/heads/bob", oid.Zero, f.tip))
	if holder != "" {
		f.lockID, err = f.lockPath(holder, assetPath)
		require.NoError(t, err)
	}
	return f
}

func (f *groupFixture) pushRef(user, refName string, oldTip, newTip oid.ID, options ...string) error {
	pack, err := f.Client.BuildThinPack(f.T.Context(), []oid.ID{newTip}, 1<<30)
	require.NoError(f.T, err)
	_, err = f.Receiver.Push(f.T.Context(), repotest.NewRequest(user), push.Input{
		Commands: []gitproto.Command{{Ref: refName, Old: oldTip, New: newTip}}, Options: options, Pack: bytes.NewReader(pack),
	})
	return err
}

func (f *groupFixture) lockPath(user, path string) (lockID string, err error) {
	reply, err := f.Locks.Lock(f.T.Context(), repotest.NewRequest(user), api.LockRequest{
		Branch: user, BaseRevision: f.tip.String(), Paths: []string{path},
	})
	if err != nil {
		return "", err
	}
	return reply.Locks[0].ID, nil
}

// describeState returns the tips, the holders and the links.
func (f *groupFixture) describeState() string {
	var text strings.Builder
	require.NoError(f.T, f.Store.Read(func(view *state.View) error {
		for ref := range state.RepositoryKeys(repotest.Repository).Refs("").Scan(view) {
			fmt.Fprintln(&text, ref.Name, ref.Tip)
		}
		for _, path := range []string{assetPath, sidecarPath} {
			id := state.FileID{Repository: repotest.Repository, Scope: api.DefaultScope, Key: filekey.FromPath(path)}
			file, _ := id.Record().Get(view)
			fmt.Fprintln(&text, path, "has", file.LinkCount, "links, and head", file.Head.Index)
			if file.Lock != nil {
				fmt.Fprintln(&text, path, "is held by", file.Lock.Holder)
			}
		}
		return nil
	}))
	return text.String()
}

// groupWrite is one request, or a user's consecutive requests if isCompound is set.
type groupWrite struct {
	name       string
	isCompound bool
	run        func(*groupFixture) error
}

func listGroupWrites() []groupWrite {
	writes := []groupWrite{
		{name: "release", run: func(f *groupFixture) error {
			request := api.ReleaseRequest{LockIDs: []string{f.lockID + "0", f.lockID}, Force: true, Reason: "test"}
			_, err := f.Locks.Release(f.T.Context(), repotest.NewRequest("admin"), request)
			return err
		}},
		{name: "retract branch", run: func(f *groupFixture) error {
			_, err := f.Retracts.RetractUnlanded(f.T.Context(), repotest.NewRequest("alice"), api.RetractUnlandedRequest{Branch: "alice"})
			return err
		}},
		{name: "land", run: func(f *groupFixture) error { return f.pushRef("alice", "refs/for/main", oid.Zero, f.tip) }},
		{name: "cherry-pick release", run: func(f *groupFixture) error {
			return f.pushRef("alice", "refs/heads/alice", f.tip, f.BuildCommit(f.tip, formatVersion(assetPath, "release")))
		}},
		{name: "drop release in a merge", run: func(f *groupFixture) error {
			commit, err := f.Client.ReadCommit(f.tip)
			require.NoError(f.T, err)
			merge := *commit
			merge.Parents = []oid.ID{f.tip, f.releaseTip}
			id, err := f.Client.WriteCommit(&merge)
			require.NoError(f.T, err)
			return f.pushRef("bob", "refs/heads/bob", f.tip, id)
		}},
	}
	for _, path := range []string{assetPath, sidecarPath} {
		writes = append(writes, groupWrite{name: "retract " + path, run: func(f *groupFixture) error {
			_, err := f.Retracts.Retract(f.T.Context(), repotest.NewRequest("alice"), api.RetractRequest{Branch: "alice", Path: path})
			return err
		}})
		for _, user := range []string{"alice", "bob"} {
			lock := func(f *groupFixture) error {
				_, err := f.lockPath(user, path)
				return err
			}
			edit := func(f *groupFixture) error {
				return f.pushRef(user, "refs/heads/"+user, f.tip, f.BuildCommit(f.tip, formatVersion(path, user)), api.PushOptionUnlock)
			}
			writes = append(writes,
				groupWrite{name: user + " locks " + path, run: lock},
				groupWrite{name: user + " edits " + path, run: edit},
				groupWrite{name: user + " locks and edits " + path, isCompound: true, run: func(f *groupFixture) error {
					return errors.Join(lock(f), edit(f))
				}})
		}
	}
	return writes
}

// runOnOldView evaluates second on a view that lacks first, as a lagging replica does, and returns its error.
func (f *groupFixture) runOnOldView(first, second groupWrite) error {
	hasRun := false
	runFirst := func() {
		f.BeforePropose.Store(nil)
		f.BeforeBarrier.Store(nil)
		hasRun = true
		_ = first.run(f) // A refused write only makes the pair trivial.
	}
	f.BeforePropose.Store(&runFirst)
	f.BeforeBarrier.Store(&runFirst)
	err := second.run(f)
	require.True(f.T, hasRun, "the answer needed neither a command nor a barrier")
	return err
}

// selectEffectiveWrites returns those of writes that change a new fixture.
func selectEffectiveWrites(t *testing.T, editedPath, holder string, writes []groupWrite) (selected []groupWrite) {
	for _, write := range writes {
		f := newGroupFixture(t, editedPath, holder)
		if before := f.describeState(); write.run(f) == nil && f.describeState() != before {
			selected = append(selected, write)
		}
	}
	return selected
}

// A write that an old view refuses is evaluated again after a barrier, so only those that it accepts are compared.
func TestWriteOnAnOldViewGetsTheAnswerOfACurrentOne(t *testing.T) {
	t.Parallel()
	for _, editedPath := range []string{assetPath, sidecarPath} {
		for _, holder := range []string{"", "alice", "bob"} {
			t.Run(fmt.Sprintf("unlanded %s/holder %q", editedPath, holder), func(t *testing.T) {
				t.Parallel()
				writes := selectEffectiveWrites(t, editedPath, holder, listGroupWrites())
				require.Greater(t, len(writes), 4)
				for _, first := range writes {
					for _, second := range writes {
						if !second.isCompound && second.name != first.name {
							t.Run(first.name+"/"+second.name, func(t *testing.T) { compareViews(t, editedPath, holder, first, second) })
						}
					}
				}
			})
		}
	}
}

func compareViews(t *testing.T, editedPath, holder string, first, second groupWrite) {
	current, lagging := newGroupFixture(t, editedPath, holder), newGroupFixture(t, editedPath, holder)
	require.NoError(t, first.run(current))
	expectedError := second.run(current)

	err := lagging.runOnOldView(first, second)

	require.Equal(t, api.GetCode(expectedError), api.GetCode(err), "%v\n%v", expectedError, err)
	require.Equal(t, expectedError == nil, err == nil, "%v\n%v", expectedError, err)
	require.Equal(t, current.describeState(), lagging.describeState())
}
