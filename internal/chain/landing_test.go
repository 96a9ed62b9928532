package chain_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/retraction"
	"causal.example/causal/internal/git/filekey"
)

// A retract must conflict with each push that lands one of its links, and with few others.
func TestEveryLandingIsVisibleToAConcurrentRetract(t *testing.T) {
	const revert = "edit alice A f v0; "
	for _, test := range []struct {
		name, setup, push            string
		landsEdits, canLandUnchanged bool
	}{
		{name: "merge", push: "merge main A", landsEdits: true},
		{name: "squash", push: "squash main A", landsEdits: true},
		{name: "fast-forward", push: "branch main A", landsEdits: true},
		{name: "delete", setup: "edit alice A f -; ", push: "squash main A", landsEdits: true},
		{name: "merged revert", setup: revert, push: "merge main A", canLandUnchanged: true},
		{name: "trailer of a revert", setup: revert, push: "commit main --carry=A", canLandUnchanged: true},
		{name: "text", push: "commit main notes.txt=t1"},
		{name: "edit of another asset", push: "lock bob main g; commit main g=v1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			script := "start g=v0; fork A; edit alice A f v1; " + test.setup
			before := runScript(t, strings.ReplaceAll(script, ";", "\n"))
			updates, _, err := retraction.EvaluateUnlandedRetract(before.rules, retraction.UnlandedRetract{
				Scope: chain.DefaultScope, Keys: []filekey.Key{"f"}, IsAdmin: true,
			})
			require.NoError(t, err)
			canLandUnchanged, err := retraction.CanLandUnchanged(before.rules, updates[0], before.localTips["main"])
			require.NoError(t, err)
			require.Equal(t, test.canLandUnchanged, canLandUnchanged)

			after := runScript(t, strings.ReplaceAll(script+test.push+"; push bob --land main", ";", "\n"))
			require.Equal(t, test.landsEdits, slices.Contains(after.lastPlan.TrunkChanges, updates[0].File))
			position, err := after.rules.GetPosition(updates[0].File, after.localTips["main"])
			require.NoError(t, err)
			require.Equal(t, test.landsEdits || test.canLandUnchanged, position > 0, "whether the push landed an edit")
		})
	}
}
