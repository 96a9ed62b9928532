package webhook

import (
	"fmt"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// A page ends at either limit: the number of its events, or the bytes of their paths and ref names.
// They keep a usual message below 1 MiB, which is the default limit of nginx.
const (
	maxPageEventCount = 1000
	maxPageTextSize   = 256 << 10
)

// delivery is a message, and what its acknowledgement changes.
type delivery struct {
	message api.WebhookMessage
	// epoch and cursors replace those of the webhook's progress.
	epoch   uint64
	cursors [3]state.LogPosition
}

// readPage returns the next messages for hook, whose delivery has reached progress. They have at most maxEventCount events.
func readPage(view *state.View, keys state.RepositoryKeys, hook state.Webhook, progress state.WebhookProgress, maxEventCount int) (page []delivery, hasMore bool) {
	sources, formatID := listSources(view, keys, hook, progress), newIDFormatter(view)
	next := delivery{epoch: progress.Epoch, cursors: progress.Cursors}
	now := time.Now().UTC().Truncate(time.Second)
	next.message = api.WebhookMessage{Repository: string(keys), Time: now}
	// A recovery can undo an event that is still pending. So the rewind follows every event up to
	// lastSequence, and a receiver that reads the state at the rewind gets no undone event afterwards.
	needsRewind, lastSequence := progress.Epoch != view.GetEpoch(), uint64(0)
	if needsRewind {
		for ended := range state.EndedEpochs.Scan(view) {
			lastSequence = ended.LastSequence
		}
	}
	if index := slices.IndexFunc(sources, source.hasGap); index >= 0 {
		lost := sources[index]
		next.message.Type, next.message.ID, next.message.LostEvent = api.WebhookEventGap, "gap_"+formatID(lost.lastExpired), api.WebhookEvents[lost.index]
		next.cursors[lost.index] = lost.lastExpired
		return []delivery{next}, true
	}
	eventCount, textSize := 0, 0
	for position, event := range mergeSources(sources) {
		if needsRewind && position.Sequence > lastSequence {
			break
		}
		if eventCount++; eventCount > maxEventCount || textSize > maxPageTextSize {
			return page, true
		}
		textSize += measureText(event)
		event.ID, event.Repository = formatID(position), string(keys)
		if event.Type == api.WebhookEventLock {
			event.Changes[0].ID = event.ID
			// One request per change could not keep up with a busy repository over any real round trip.
			if last := len(page) - 1; last >= 0 && page[last].message.Type == api.WebhookEventLock {
				changes := page[last].message.Changes
				changes = append(changes, event.Changes[0])
				event.ID, event.Changes, page = changes[0].ID+"_"+event.ID, changes, page[:last]
			}
		}
		next.message, next.cursors[slices.Index(api.WebhookEvents, event.Type)] = event, position
		page = append(page, next)
	}
	if needsRewind {
		next.epoch = view.GetEpoch()
		next.message = api.WebhookMessage{
			Type: api.WebhookEventRewind, ID: fmt.Sprintf("rewind_%s_%d_%d", keys, hook.ID, next.epoch), Repository: string(keys), Time: now,
		}
		page = append(page, next)
	}
	return page, needsRewind
}

// measureText returns the size of the fields of one event whose length users choose.
func measureText(event api.WebhookMessage) int {
	size := len(event.Ref) + len(event.Reason) + len(event.Voided.Branch)
	for _, change := range event.Changes {
		size += len(change.Lock.Path) + len(change.Lock.Branch)
	}
	for _, path := range event.Voided.Paths {
		size += len(path)
	}
	return size
}
