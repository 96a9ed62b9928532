// Package api defines the JSON types of the HTTP API, which the server and
// the client package share. Each request type names its route; {R} stands for
// /api/v1/repos/{repo}.
//
// Every request has one of three outcomes: accepted, refused (a *Refusal), or
// unknown (a *Refusal with CodeOutcomeUnknown). Only the last may have changed
// state without saying so. Repeating a request with the same RequestIDHeader
// returns its first accepted outcome.
package api

import "strings"

const (
	// RequestIDHeader carries a client-chosen id that makes a write idempotent.
	RequestIDHeader = "Causal-Request-Id"
	// RepeatHeader is "true" on an attempt that follows one of unknown outcome. If it
	// is refused, the server also refuses every other attempt with that request id.
	RepeatHeader = "Causal-Repeat"
	// FallbackHeader is "true" on a request whose client has another replica to try. A degraded replica refuses it.
	FallbackHeader = "Causal-Has-Fallback"
	// DegradedHeader is "true" on a degraded replica's replies, that of /healthz too.
	DegradedHeader = "Causal-Degraded"
	// StaleHeader is "true" on a reply that a replica without a majority gave
	// from its local state.
	StaleHeader = "Causal-Stale"

	// DefaultBranch supplies the attributes and is the trunk of DefaultScope.
	DefaultBranch = "main"
	// DefaultScope is the scope that the first push of DefaultBranch creates.
	DefaultScope = "default"

	// MaxBatchSize is the limit on paths or locks in one request.
	MaxBatchSize = 200_000
)

// JoinPassword returns the Basic password that supplies a working copy's base
// revision along with the token.
func JoinPassword(token, baseRevision string) string {
	if baseRevision == "" {
		return token
	}
	return token + ":" + baseRevision
}

// SplitPassword is the inverse of JoinPassword. Tokens contain no colon.
func SplitPassword(password string) (token, baseRevision string) {
	token, rest, _ := strings.Cut(password, ":")
	baseRevision, _, _ = strings.Cut(rest, ":")
	return token, baseRevision
}

// Status is the reply to GET /api/v1/status.
type Status struct {
	Name string `json:"name"`
	// Leader is a replica name, or empty when none is known.
	Leader       string `json:"leader"`
	HasQuorum    bool   `json:"has_quorum"`
	AppliedIndex uint64 `json:"applied_index"`
	// WaitReason is set while a lost or copied disk keeps the cluster from having a leader, and says what to do.
	WaitReason string `json:"wait_reason,omitempty"`
	// DegradedReason is set while the replica is much slower than a majority of the voters, and refuses locks.
	DegradedReason string `json:"degraded_reason,omitempty"`
	// UnixMicroseconds is the replica's time.
	UnixMicroseconds int64 `json:"unix_microseconds,omitempty"`
}
