package server

import "causal.example/causal/internal/server/webhook"

// writeWebhooks writes values of the replicated state, which are equal at all current replicas.
func (w sampleWriter) writeWebhooks(statistics webhook.Statistics) {
	w.writeGauge("causal_webhooks", "Webhooks in all repositories.", float64(statistics.WebhookCount))
	w.writeGauge("causal_webhooks_failing", "Webhooks whose last delivery attempt failed.", float64(statistics.FailingCount))
	w.writeGauge("causal_webhooks_losing_events", "Webhooks with expired undelivered events, until an hour after their receiver is told.",
		float64(statistics.GapCount))
	w.writeGauge("causal_webhook_delay_seconds", "Age of the oldest event that a receiver has not acknowledged.", statistics.MaxDelay.Seconds())
}
