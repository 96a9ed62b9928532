package api

import "time"

// PushKind is the way in which a ref update reached the server.
type PushKind string

// Kinds of PushLogEntry.
const (
	PushKindPush   PushKind = "push"
	PushKindSubmit PushKind = "submit"
	PushKindReplay PushKind = "replay" // The replay of a provisional push.
	PushKindImport PushKind = "import"
)

// PushLogEntry is one committed update of one ref.
type PushLogEntry struct {
	// Cursor selects the entries after this one. It is valid at every replica.
	Cursor string    `json:"cursor"`
	Time   time.Time `json:"time"`
	// User is the authenticated pusher.
	User string   `json:"user"`
	Kind PushKind `json:"kind"`
	Ref  string   `json:"ref"`
	// Before is all zeros for a creation, and After for a deletion.
	Before string `json:"before"`
	After  string `json:"after"`
}

// PushLog is the reply to GET {repository}/pushes.
type PushLog struct {
	// Entries are in commit order.
	Entries []PushLogEntry `json:"entries"`
	// NextCursor continues after Entries, also if there are none yet.
	NextCursor string `json:"next_cursor"`
	HasMore    bool   `json:"has_more"`
	// HasGap reports that entries after the request's cursor have expired.
	HasGap bool `json:"has_gap,omitempty"`
	// IsRewound reports that a restore or a recovery has ended the epoch of the request's cursor,
	// and may have undone earlier entries.
	IsRewound bool `json:"is_rewound,omitempty"`
}
