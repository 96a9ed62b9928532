package resend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	reflogs "causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/plan/resend"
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
