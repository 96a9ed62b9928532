// Package webhook sends a repository's pushes, lock changes and retracts to HTTP receivers.
//
// The command that causes an event appends it to a state.EventLog. The leader reads those logs, so no request waits for a receiver.
//
// Invariants:
//
//  1. A sender posts a message only after the receiver has acknowledged every earlier one. So the first
//     arrivals are in commit order, even while a deposed leader is still sending.
//  2. A stored cursor never passes an unacknowledged event, except after an acknowledged notice of a gap.
//  3. A sender holds one page of events, and a log at most MaxPendingCount plus one interval's records.
//  4. A secret, and the credentials and query of a URL, reach no list, log, audit entry or metric.
package webhook

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

const (
	// MaxWebhookCount is the limit on the webhooks of one repository.
	MaxWebhookCount = 20
	// MaxURLLength is in bytes.
	MaxURLLength = 2000

	secretPrefix = "whsec_"
	secretSize   = 32
)

// Actions in the audit log.
const (
	ActionAddWebhook    = "add_webhook"
	ActionRemoveWebhook = "remove_webhook"
)

// Service stores webhooks, and delivers their events while its replica leads.
type Service struct {
	Evaluator  *evaluation.Evaluator
	Background *background.Runner
	Logger     *slog.Logger
}

// List returns the repository's webhooks to its admins.
func (s *Service) List(ctx context.Context, request evaluation.Request) (list api.WebhookList, isStale bool, err error) {
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.WebhookList, error) {
		if _, err := evaluation.CheckRole(current.View, request, state.RoleAdmin); err != nil {
			return api.WebhookList{}, err
		}
		webhooks := []api.Webhook{}
		for hook := range current.Keys.Webhooks().Scan(current.View) {
			webhooks = append(webhooks, describeWebhook(current.View, current.Keys, hook))
		}
		return api.WebhookList{Webhooks: webhooks}, nil
	})
}

// Add stores a webhook that gets the events which commit after it.
func (s *Service) Add(ctx context.Context, request evaluation.Request, body api.AddWebhookRequest) (api.AddedWebhook, error) {
	hook, err := newWebhook(body)
	if err != nil {
		return api.AddedWebhook{}, err
	}
	return evaluation.UpdateOnce(ctx, s.Evaluator, request, state.RoleAdmin, body, func(current *evaluation.Session) (api.AddedWebhook, error) {
		hooks := slices.Collect(current.Keys.Webhooks().Scan(current.View))
		if len(hooks) >= MaxWebhookCount {
			return api.AddedWebhook{}, api.Refusef(api.CodeTooLarge, "Repository %s has reached the limit of %d webhooks.", request.Repository, MaxWebhookCount)
		}
		settings, _ := current.Keys.Settings().Get(current.Txn)
		hook.ID = settings.LastWebhookID + 1
		current.Keys.Webhook(hook.ID).Put(current.Txn, hook)
		current.Keys.WebhookProgress(hook.ID).Put(current.Txn, state.WebhookProgress{Epoch: current.View.GetEpoch()})
		recordChange(current, ActionAddWebhook, hook, append(hooks, hook))
		return api.AddedWebhook{ID: hook.ID, Secret: hook.Secret}, nil
	})
}

// Remove deletes the webhook with the decimal id idText, and returns it.
func (s *Service) Remove(ctx context.Context, request evaluation.Request, idText string) (api.Webhook, error) {
	id, err := strconv.ParseUint(idText, 10, 64)
	if err != nil {
		return api.Webhook{}, api.Refusef(api.CodeInvalid, "Webhook id %.100q is not a number.", idText)
	}
	// The type tells this request from the removal of a rule that has the same request id.
	type removal uint64
	return evaluation.UpdateOnce(ctx, s.Evaluator, request, state.RoleAdmin, removal(id), func(current *evaluation.Session) (api.Webhook, error) {
		hook, exists := current.Keys.Webhook(id).Get(current.Txn)
		if !exists {
			return api.Webhook{}, api.Refusef(api.CodeNotFound, "Repository %s has no webhook %d.", request.Repository, id)
		}
		current.Keys.Webhook(id).Delete(current.Txn)
		current.Keys.WebhookProgress(id).Delete(current.Txn)
		hooks := slices.Collect(current.Keys.Webhooks().Scan(current.View))
		recordChange(current, ActionRemoveWebhook, hook, slices.DeleteFunc(hooks, func(other state.Webhook) bool { return other.ID == id }))
		return describeWebhook(current.View, current.Keys, hook), nil
	})
}

// recordChange audits action on changed, and rewrites the settings for hooks, which are the webhooks after it.
// Every write reads the settings, so it either logs its events for a new webhook or commits before that one.
func recordChange(current *evaluation.Session, action string, changed state.Webhook, hooks []state.Webhook) {
	isSelected := func(event api.WebhookEvent) bool {
		return slices.ContainsFunc(hooks, func(hook state.Webhook) bool { return slices.Contains(hook.Events, event) })
	}
	settings, _ := current.Keys.Settings().Get(current.Txn)
	settings.LastWebhookID = max(settings.LastWebhookID, changed.ID)
	settings.LogsLocks, settings.LogsRetracts = isSelected(api.WebhookEventLock), isSelected(api.WebhookEventRetract)
	current.Keys.Settings().Put(current.Txn, settings)
	// Every reader sees the audit log, and a URL's path can be a credential.
	current.AppendAudit(api.AuditEntry{Action: action, Detail: fmt.Sprintf("webhook %d to %s", changed.ID, redactURL(changed.URL).Host)})
}

// newWebhook checks body, and returns its webhook with a new secret and without an id. No refusal repeats the URL.
func newWebhook(body api.AddWebhookRequest) (hook state.Webhook, _ error) {
	hook.URL = strings.TrimSpace(body.URL)
	parsed, err := url.Parse(hook.URL)
	if err != nil || len(hook.URL) > MaxURLLength || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
		return hook, api.Refusef(api.CodeInvalid, "A webhook's URL must be valid, start with http:// or https:// and a host, and have at most %d bytes.", MaxURLLength)
	}
	// url.Parse accepts both. A "#" cuts off the rest of a password or a query, and a space in a query splits the request line.
	if strings.Contains(hook.URL, "#") || strings.ContainsFunc(hook.URL, unicode.IsSpace) {
		return hook, api.Refusef(api.CodeInvalid, "A webhook's URL cannot contain white space or \"#\". Write a space as %%20, and \"#\" as %%23.")
	}
	if port, err := strconv.ParseUint(cmp.Or(parsed.Port(), "80"), 10, 16); err != nil || port == 0 {
		return hook, api.Refusef(api.CodeInvalid, "The port of a webhook's URL must be from 1 to 65535.")
	}
	if err := checkHost(parsed.Hostname()); err != nil {
		return hook, api.Refusef(api.CodeInvalid, "A webhook cannot have this URL: %v.", err)
	}
	isSelected := map[api.WebhookEvent]bool{}
	for _, typed := range body.Events {
		event := api.WebhookEvent(strings.ToLower(strings.TrimSpace(string(typed))))
		if !slices.Contains(api.WebhookEvents, event) {
			return hook, api.Refusef(api.CodeInvalid, "Event %.100q is not one of push, lock and retract.", typed)
		}
		isSelected[event] = true
	}
	hook.Events = slices.DeleteFunc(slices.Clone(api.WebhookEvents), func(event api.WebhookEvent) bool { return len(isSelected) > 0 && !isSelected[event] })
	key := make([]byte, secretSize)
	rand.Read(key)
	hook.Secret = secretPrefix + base64.StdEncoding.EncodeToString(key)
	return hook, nil
}

// redactURL returns the scheme, host and path of rawURL, which newWebhook has accepted.
func redactURL(rawURL string) *url.URL {
	parsed, _ := url.Parse(rawURL)
	return &url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path, RawPath: parsed.RawPath}
}
