package provisional_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/testing/testcluster"
)

const (
	mainRef  = "refs/heads/main"
	topicRef = "refs/heads/topic"

	mergeableLFSAttribute = "*.csv filter=lfs diff=lfs merge=lfs -text -lockable\n"
)

// fixture is a replica in the test's process, whose main is at base.
type fixture struct {
	*repotest.Replica
	t    *testing.T
	base oid.ID
}

func newFixture(t *testing.T) fixture {
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"config.txt": "base\n", ".gitattributes": mergeableLFSAttribute})
	return fixture{replica, t, base}
}

// pushRef sends the whole history of newTip.
func (f fixture) pushRef(user, refName string, oldTip, newTip oid.ID, options ...string) error {
	commits, err := f.Client.ListCommits(f.t.Context(), []oid.ID{newTip}, func(oid.ID) (bool, error) { return false, nil })
	require.NoError(f.t, err)
	pack, err := f.Client.BuildThinPack(f.t.Context(), commits, 1<<30)
	require.NoError(f.t, err)
	_, err = f.Receiver.Push(f.t.Context(), repotest.NewRequest(user), push.Input{
		Commands: []gitproto.Command{{Ref: refName, Old: oldTip, New: newTip}}, Options: options, Pack: bytes.NewReader(pack),
	})
	return err
}

// updateAs commits the writes of write, in a session of user.
func (f fixture) updateAs(user string, write func(*evaluation.History) error) {
	require.NoError(f.t, f.Evaluator.Update(f.t.Context(), repotest.NewRequest(user), state.RoleWrite, func(current *evaluation.Session) error {
		_, objects, err := current.OpenRules(nil)
		if err != nil {
			return err
		}
		return write(objects)
	}))
}

// reconnectBeforeReplay restores the majority, so that the test can commit what other offices did meanwhile.
func (f fixture) reconnectBeforeReplay() {
	f.IsCatchingUp.Store(true)
	f.IsCutOff.Store(false)
}

func (f fixture) replayJournal() {
	f.IsCutOff.Store(false)
	f.IsCatchingUp.Store(false)
	testcluster.WaitUntil(f.t, "the journal is empty", func() bool { return f.Provisional.CountProvisionalPushes() == 0 })
}

func (f fixture) listDivergedRefs(user string) []api.DivergedRef {
	list, _, err := f.Provisional.ListDiverged(f.t.Context(), repotest.NewRequest(user), user)
	require.NoError(f.t, err)
	return list.Refs
}

// hasCommit reports whether the committed tip of refName has commit.
func (f fixture) hasCommit(refName string, commit oid.ID) bool {
	tip := f.GetTip(refName)
	if tip.IsZero() {
		return false
	}
	require.NoError(f.t, f.Objects.Git.EnsureObjects(f.t.Context(), repotest.Repository, tip))
	repository, _ := f.OpenMain()
	commits, err := repository.ListCommits(f.t.Context(), []oid.ID{tip}, func(oid.ID) (bool, error) { return false, nil })
	require.NoError(f.t, err)
	return slices.Contains(commits, commit)
}

// buildMerge returns a merge of second into first, which differs from first in files.
func (f fixture) buildMerge(first, second oid.ID, files repotest.ContentsByPath) oid.ID {
	commit, err := f.Client.ReadCommit(f.BuildCommit(first, files))
	require.NoError(f.t, err)
	merge := *commit
	merge.Parents = []oid.ID{first, second}
	id, err := f.Client.WriteCommit(&merge)
	require.NoError(f.t, err)
	return id
}
