package webhook

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// These index api.WebhookEvents and state.WebhookProgress.Cursors.
const (
	pushIndex = iota
	lockIndex
	retractIndex
)

// eventScanner yields events, each as a message without ids.
type eventScanner = iter.Seq2[state.LogPosition, api.WebhookMessage]

// source is the part of one state.EventLog that a webhook has yet to get.
type source struct {
	// index is that of the log's event in api.WebhookEvents.
	index int
	// cursor is the last position that the webhook does not need, and lastExpired the last one that the log has lost.
	cursor, lastExpired state.LogPosition
	events              eventScanner
}

func (s source) hasGap() bool { return s.cursor.Compare(s.lastExpired) < 0 }

// listSources returns the source of each event that hook selects.
func listSources(view *state.View, keys state.RepositoryKeys, hook state.Webhook, progress state.WebhookProgress) []source {
	creation := state.LogPosition{Sequence: keys.Webhook(hook.ID).GetVersion(view), Index: math.MaxUint64}
	getCursor := func(index int) state.LogPosition { return getLaterPosition(progress.Cursors[index], creation) }
	return slices.DeleteFunc([]source{
		newSource(view, pushIndex, keys.PushLog(), getCursor(pushIndex), convertPush),
		newSource(view, lockIndex, keys.LockLog(), getCursor(lockIndex), convertLockChange),
		newSource(view, retractIndex, keys.RetractLog(), getCursor(retractIndex), convertRetract),
	}, func(candidate source) bool { return !slices.Contains(hook.Events, api.WebhookEvents[candidate.index]) })
}

func newSource[T any](view *state.View, index int, log state.EventLog[T], cursor state.LogPosition, convert func(T) api.WebhookMessage) source {
	lastExpired, _ := log.LastExpired().Get(view)
	return source{index: index, cursor: cursor, lastExpired: lastExpired, events: func(yield func(state.LogPosition, api.WebhookMessage) bool) {
		for position, record := range log.Scan(view, cursor) {
			if !yield(position, convert(record)) {
				return
			}
		}
	}}
}

func getLaterPosition(first, second state.LogPosition) state.LogPosition {
	if first.Compare(second) < 0 {
		return second
	}
	return first
}

func convertPush(record state.PushRecord) api.WebhookMessage {
	return api.WebhookMessage{
		Type: api.WebhookEventPush, Time: record.Time.UTC(), Ref: api.EncodePath(record.Ref), Before: record.Before.String(), After: record.After.String(),
		Pusher: api.Owner{Name: record.User}, Kind: record.Kind,
	}
}

func convertLockChange(record state.LockRecord) api.WebhookMessage {
	change := api.LockChange{Action: record.Action, Time: record.Time.UTC(), Actor: api.Owner{Name: record.Actor}, Lock: record.RenderLock()}
	return api.WebhookMessage{Type: api.WebhookEventLock, Time: change.Time, Changes: []api.LockChange{change}}
}

func convertRetract(record state.RetractRecord) api.WebhookMessage {
	record.Voided.Time = record.Voided.Time.UTC()
	return api.WebhookMessage{
		Type: api.WebhookEventRetract, Time: record.Time.UTC(), Actor: api.Owner{Name: record.Actor}, Reason: record.Reason, Voided: record.Voided,
	}
}

// mergeSources yields the events of sources in commit order.
func mergeSources(sources []source) eventScanner {
	type head struct {
		pull     func() (state.LogPosition, api.WebhookMessage, bool)
		position state.LogPosition
		event    api.WebhookMessage
		exists   bool
	}
	return func(yield func(state.LogPosition, api.WebhookMessage) bool) {
		var heads []*head
		for _, next := range sources {
			pull, stop := iter.Pull2(next.events)
			defer stop()
			first := &head{pull: pull}
			first.position, first.event, first.exists = pull()
			heads = append(heads, first)
		}
		for {
			if heads = slices.DeleteFunc(heads, func(candidate *head) bool { return !candidate.exists }); len(heads) == 0 {
				return
			}
			oldest := slices.MinFunc(heads, func(left, right *head) int { return left.position.Compare(right.position) })
			if !yield(oldest.position, oldest.event) {
				return
			}
			oldest.position, oldest.event, oldest.exists = oldest.pull()
		}
	}
}

// newIDFormatter returns a function that names the event at a position. A restore reuses sequence numbers, so
// the id has the epoch in which the event was committed: a repeated event keeps its id, and a new one gets a new id.
func newIDFormatter(view *state.View) func(state.LogPosition) string {
	endedEpochs := slices.Collect(state.EndedEpochs.Scan(view))
	return func(position state.LogPosition) string {
		epoch := view.GetEpoch()
		if index := slices.IndexFunc(endedEpochs, func(ended state.EndedEpoch) bool { return position.Sequence <= ended.LastSequence }); index >= 0 {
			epoch = endedEpochs[index].Epoch
		}
		return fmt.Sprintf("%d-%d-%d", epoch, position.Sequence, position.Index)
	}
}
