package webhook

import (
	"iter"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// describeWebhook reads only replicated records, so every replica gives the same answer.
func describeWebhook(view *state.View, keys state.RepositoryKeys, hook state.Webhook) api.Webhook {
	progress, _ := keys.WebhookProgress(hook.ID).Get(view)
	described := api.Webhook{
		ID: hook.ID, URL: redactURL(hook.URL).String(), Events: hook.Events, DeliveredAt: progress.DeliveredAt.UTC(),
		FailingSince: progress.FailingSince.UTC(), LastError: progress.LastError, GapReportedAt: progress.GapReportedAt.UTC(),
	}
	sources := listSources(view, keys, hook, progress)
	for _, next := range sources {
		described.HasGap = described.HasGap || next.hasGap()
	}
	for _, oldest := range mergeSources(sources) {
		described.PendingSince = oldest.Time
		break
	}
	return described
}

// scanWebhooks yields the webhooks of all repositories.
func scanWebhooks(view *state.View) iter.Seq2[state.RepositoryKeys, state.Webhook] {
	return func(yield func(state.RepositoryKeys, state.Webhook) bool) {
		for repository := range state.Repositories.Scan(view) {
			if repository.LastWebhookID == 0 {
				continue
			}
			keys := state.RepositoryKeys(repository.Name)
			for hook := range keys.Webhooks().Scan(view) {
				if !yield(keys, hook) {
					return
				}
			}
		}
	}
}

// Statistics summarizes the webhooks of all repositories.
type Statistics struct {
	WebhookCount, FailingCount int
	// GapCount is the number of webhooks with api.Webhook.HasGap, or whose receiver was told of a gap within gapVisibility.
	GapCount int
	// MaxDelay is the age of the oldest undelivered event.
	MaxDelay time.Duration
}

// gapVisibility lets a monitor see a gap that a slow but working receiver has acknowledged between two scrapes.
const gapVisibility = time.Hour

// ComputeStatistics returns the Statistics of view.
func ComputeStatistics(view *state.View) (statistics Statistics) {
	for keys, hook := range scanWebhooks(view) {
		described := describeWebhook(view, keys, hook)
		statistics.WebhookCount++
		if described.LastError != "" {
			statistics.FailingCount++
		}
		if described.HasGap || time.Since(described.GapReportedAt) < gapVisibility {
			statistics.GapCount++
		}
		if !described.PendingSince.IsZero() {
			statistics.MaxDelay = max(statistics.MaxDelay, time.Since(described.PendingSince))
		}
	}
	return statistics
}
