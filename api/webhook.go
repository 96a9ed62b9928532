package api

import "time"

// WebhookEvent is the type of a webhook's message.
type WebhookEvent string

// The events that a webhook can select.
const (
	WebhookEventPush    WebhookEvent = "push"
	WebhookEventLock    WebhookEvent = "lock"
	WebhookEventRetract WebhookEvent = "retract"
)

// The notices that every webhook gets.
const (
	// WebhookEventGap reports that events of the type WebhookMessage.LostEvent expired before their delivery.
	WebhookEventGap WebhookEvent = "gap"
	// WebhookEventRewind reports a restore or a recovery, which may have undone events that the receiver has.
	WebhookEventRewind WebhookEvent = "rewind"
)

// WebhookEvents lists the events that a webhook can select.
var WebhookEvents = []WebhookEvent{WebhookEventPush, WebhookEventLock, WebhookEventRetract}

// AddWebhookRequest is the body of POST {repository}/webhooks.
type AddWebhookRequest struct {
	URL string `json:"url"`
	// Events is empty for all of WebhookEvents.
	Events []WebhookEvent `json:"events,omitempty"`
}

// AddedWebhook is the reply to AddWebhookRequest. No other reply has Secret.
type AddedWebhook struct {
	ID     uint64 `json:"id"`
	Secret string `json:"secret"`
}

// Webhook is a receiver of a repository's events, and the state of their delivery as of about a second ago.
type Webhook struct {
	ID uint64 `json:"id"`
	// URL lacks the user, the password and the query, which may be credentials.
	URL    string         `json:"url"`
	Events []WebhookEvent `json:"events"`
	// DeliveredAt is the time of the last success.
	DeliveredAt time.Time `json:"delivered_at,omitzero"`
	// PendingSince is the time of the oldest retained event that the receiver has not acknowledged.
	PendingSince time.Time `json:"pending_since,omitzero"`
	// FailingSince and LastError are set while the last attempt has failed.
	FailingSince time.Time `json:"failing_since,omitzero"`
	LastError    string    `json:"last_error,omitempty"`
	// HasGap reports that undelivered events have expired. It ends when the receiver acknowledges the notice, at GapReportedAt.
	HasGap        bool      `json:"has_gap,omitempty"`
	GapReportedAt time.Time `json:"gap_reported_at,omitzero"`
}

// WebhookList is the reply to GET {repository}/webhooks, oldest first.
type WebhookList struct {
	Webhooks []Webhook `json:"webhooks"`
}

// WebhookMessage is the body of a request to a receiver. Type tells which other fields are set.
type WebhookMessage struct {
	Type WebhookEvent `json:"type"`
	// ID equals the header webhook-id. For a push or a retract, it is the same in every repetition.
	ID         string `json:"id"`
	Repository string `json:"repository"`
	// Time is that of the event, or of the last of Changes.
	Time time.Time `json:"timestamp"`

	// These describe a push, as in PushLogEntry.
	Ref    string   `json:"ref,omitempty"`
	Before string   `json:"before,omitempty"`
	After  string   `json:"after,omitempty"`
	Pusher Owner    `json:"pusher,omitzero"`
	Kind   PushKind `json:"kind,omitempty"`

	// Changes are consecutive grants and releases. A repetition may group them differently.
	Changes []LockChange `json:"changes,omitempty"`

	// These describe a retract. It takes several messages if it has many paths.
	Actor  Owner       `json:"actor,omitzero"`
	Reason string      `json:"reason,omitempty"`
	Voided VoidedEdits `json:"voided,omitzero"`

	LostEvent WebhookEvent `json:"lost_event,omitempty"`
}

// LockAction is what has happened to a lock.
type LockAction string

// Actions of a LockChange.
const (
	LockActionGrant   LockAction = "grant"
	LockActionRelease LockAction = "release"
)

// LockChange is one grant or release.
type LockChange struct {
	// ID is the same in every repetition.
	ID     string     `json:"id"`
	Action LockAction `json:"action"`
	Time   time.Time  `json:"timestamp"`
	// Actor differs from the lock's owner in a forced release, and is absent if the server has withdrawn an unreported grant.
	Actor Owner `json:"actor,omitzero"`
	Lock  Lock  `json:"lock"`
}
