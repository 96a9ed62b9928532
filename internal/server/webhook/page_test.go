package webhook

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/evaluation/evaluationtest"
	"causal.example/causal/internal/storage/state"
)

// A receiver reads the refs at a rewind. A push that a recovery has undone must not arrive after that.
func TestARewindFollowsThePendingEventsOfAllEndedEpochs(t *testing.T) {
	const keys = state.RepositoryKeys("game")
	store, hook := evaluationtest.OpenStore(t), state.Webhook{ID: 1, Events: api.WebhookEvents}
	commitWrites := func(write func(*state.Txn)) {
		require.True(t, store.ApplyCommand(store.EvaluateWrites(func(current *evaluation.Session) { write(current.Txn) })))
	}
	logPush := func(ref string) {
		commitWrites(func(txn *state.Txn) { keys.PushLog().Append(txn, state.PushRecord{Ref: ref}) })
	}
	commitWrites(func(txn *state.Txn) { keys.Webhook(hook.ID).Put(txn, hook) })
	initial := state.WebhookProgress{Epoch: store.GetEpoch()}
	for _, ref := range []string{"first", "second"} {
		logPush(ref)
		require.NoError(t, store.RaiseEpoch(0))
	}
	logPush("current")

	// Each page's first message is acknowledged, as if a failover followed it.
	for _, maxEventCount := range []int{1, maxPageEventCount} {
		var received []string
		require.NoError(t, store.Read(func(view *state.View) error {
			for progress := initial; ; {
				page, _ := readPage(view, keys, hook, progress, maxEventCount)
				if len(page) == 0 {
					return nil
				}
				received = append(received, string(page[0].message.Type)+" "+page[0].message.Ref)
				progress = state.WebhookProgress{Epoch: page[0].epoch, Cursors: page[0].cursors}
			}
		}))
		require.Equal(t, []string{"push first", "push second", "rewind ", "push current"}, received)
	}
}
