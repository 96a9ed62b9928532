package resend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	reflogs "causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/plan/resend"
	"causal.example/causal/internal/git/oid"
)

func TestOnlyTheServersAnswerShowsThatAFastForwardIsLost(t *testing.T) {
	epochs := api.EpochList{Current: 2, Ended: []api.EndedEpoch{{Epoch: 1, LastSequence: 100}}}
	for name, test := range map[string]struct {
		update                         localstate.RefUpdate
		sequence                       uint64
		isSettled, isMissing, expected bool
	}{
		"fast-forward that is back":     {buildFastForward(root, first), 101, false, false, false},
		"missing despite a kept number": {buildFastForward(root, first), 100, false, true, true},
		"undone forced update":          {buildReplacement(branchRef, second, sibling), 101, false, false, true},
		"kept forced update":            {buildReplacement(branchRef, second, sibling), 100, false, false, false},
		"settled":                       {buildReplacement(branchRef, second, sibling), 101, true, true, false},
	} {
		test.update.Acknowledgement, test.update.IsSettled = api.Acknowledgement{Epoch: 1, Sequence: test.sequence}, test.isSettled
		require.Equal(t, test.expected, resend.IsLost(epochs, test.update, test.isMissing), name)
	}
}

func TestPushesThatOnlyTheReflogHasAreAddedInItsOrder(t *testing.T) {
	recorded := buildFastForward(first, second)
	reflog := []reflogs.TrackingUpdate{{Tip: sibling, IsPush: true}, {Tip: third}, {Tip: second, IsPush: true}, {Tip: first, IsPush: true}, {Tip: root}}
	require.Equal(t, []localstate.RefUpdate{buildFastForward(root, first), recorded, buildReplacement(branchRef, third, sibling)},
		resend.AddReflogPushes([]localstate.RefUpdate{recorded}, "team", reflog, history, time.Time{}))
}

func TestUnrecordedTipIsACandidateOnlyIfItsBranchHasNoOther(t *testing.T) {
	lost, provisional := buildFastForward(root, first), resend.MissingTip{Branch: "team", Commit: second, IsProvisional: true}
	lost.IsLost = true
	recorded, fetched := []localstate.RefUpdate{buildFastForward(none, root), lost}, resend.MissingTip{Branch: "team", Commit: second}
	withTip := []localstate.RefUpdate{lost, {Ref: branchRef, NewTip: second}}
	require.Equal(t, withTip, resend.ListCandidates(recorded, []resend.MissingTip{provisional}, false))
	require.Equal(t, withTip, resend.ListCandidates(recorded, []resend.MissingTip{fetched}, true))
	require.Equal(t, withTip[:1], resend.ListCandidates(recorded, []resend.MissingTip{fetched}, false))
	require.Equal(t, withTip[:1], resend.ListCandidates(recorded, []resend.MissingTip{provisional, {Branch: "team", Commit: sibling}}, true))
}

func TestRepetitionPublishesNoForeignOrRemovedCommit(t *testing.T) {
	recorded, unrecorded := buildFastForward(root, second), localstate.RefUpdate{Ref: branchRef, NewTip: second}
	onForeign := resend.MissingTip{Branch: "team", Commit: third, ForeignCommits: []oid.ID{first}}
	for name, test := range map[string]struct {
		update                                   localstate.RefUpdate
		serverTip                                oid.ID
		tip                                      resend.MissingTip
		includesOthers, isRepeated, mayBeRemoved bool
	}{
		"on a foreign commit":          {unrecorded, root, onForeign, false, false, false},
		"with --all":                   {unrecorded, root, onForeign, true, true, false},
		"foreign commit is back":       {unrecorded, first, onForeign, false, true, false},
		"below a foreign commit":       {unrecorded, root, resend.MissingTip{Branch: "team", Commit: third, ForeignCommits: []oid.ID{third}}, false, true, false},
		"recorded with its old tip":    {recorded, root, onForeign, false, true, false},
		"branch has had a sibling":     {recorded, root, resend.MissingTip{Branch: "team", Commit: sibling}, true, false, true},
		"another branch has a sibling": {recorded, root, resend.MissingTip{Branch: "other", Commit: sibling}, false, true, false},
	} {
		action, mayBeRemoved := resend.PlanRepetition(test.update, test.serverTip, []resend.MissingTip{test.tip}, test.includesOthers, history)
		require.Equal(t, test.isRepeated, action == resend.ActionRepeat, name)
		require.Equal(t, test.mayBeRemoved, mayBeRemoved, name)
	}
}
