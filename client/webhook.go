package client

import (
	"context"
	"net/http"
	"strconv"

	"causal.example/causal/api"
)

// ListWebhooks returns the repository's webhooks, oldest first.
func (c *Client) ListWebhooks(ctx context.Context) (webhooks []api.Webhook, isStale bool, err error) {
	reply, isStale, err := read[api.WebhookList](ctx, c, c.formatAPIPath("/webhooks"))
	return reply.Webhooks, isStale, err
}

// AddWebhook returns the new webhook's id and its signing secret.
func (c *Client) AddWebhook(ctx context.Context, request api.AddWebhookRequest) (api.AddedWebhook, error) {
	return write[api.AddedWebhook](ctx, c, http.MethodPost, c.formatAPIPath("/webhooks"), request)
}

// RemoveWebhook returns the webhook that it has removed.
func (c *Client) RemoveWebhook(ctx context.Context, id uint64) (api.Webhook, error) {
	return write[api.Webhook](ctx, c, http.MethodDelete, c.formatAPIPath("/webhooks/"+strconv.FormatUint(id, 10)), nil)
}
