package api

import "time"

// Branch is the reply to GET {R}/branch?name= and to RegisterBranchRequest.
type Branch struct {
	Name  string `json:"name"`
	Scope string `json:"scope"`
	// Tip is empty for a branch that is registered but not pushed.
	Tip string `json:"tip"`
	// Parent and BaseRevision are those of the registration, if Tip is empty.
	Parent       string `json:"parent,omitempty"`
	BaseRevision string `json:"base_revision,omitempty"`
	// Namesake is the caller's diverged push to a branch of this name in another scope, if they have one.
	Namesake *DivergedRef `json:"namesake,omitempty"`
}

// RegisterBranchRequest is the body of POST {R}/branches. It lets the caller's unpushed
// branch take locks, and replaces their earlier registration of Name. A pushed branch is returned as it is.
type RegisterBranchRequest struct {
	Name string `json:"name"`
	// Parent is the branch's upstream, whose scope it joins unless its name gives another.
	// If it is empty or was never pushed, BaseRevision decides as it would in a push.
	Parent string `json:"parent,omitempty"`
	// BaseRevision is the branch's newest pushed ancestor.
	BaseRevision string `json:"base_revision"`
	// BranchesAtBase names, separated by spaces, all other branches that the clone has exactly at BaseRevision. It is
	// empty if a tag is there too. If one is of the parent scope and none of a release cut there, that release is no choice.
	BranchesAtBase string `json:"branches_at_base,omitempty"`
}

// Scope is a set of branches that share locks and chains. A scope is created
// by pushing its trunk with the option scope=NAME.
type Scope struct {
	Name     string `json:"name"`
	Trunk    string `json:"trunk"`
	Archived bool   `json:"archived"`
}

// ScopePattern assigns new branches to a scope by name.
type ScopePattern struct {
	// Pattern is a glob over branch names, such as "release/*".
	Pattern string `json:"pattern"`
	// Scope is the scope to join. If it is empty, each match of Pattern names
	// a scope of its own.
	Scope string `json:"scope,omitempty"`
}

// ScopeList is the reply to GET {R}/scopes, and to the two requests below.
type ScopeList struct {
	Scopes   []Scope        `json:"scopes"`
	Patterns []ScopePattern `json:"patterns"`
}

// SetPatternsRequest is the body of PUT {R}/scopes/patterns, for admins. The
// first pattern that matches a branch applies.
type SetPatternsRequest struct {
	Patterns []ScopePattern `json:"patterns"`
	// Expected, unless nil, must equal the current patterns.
	Expected []ScopePattern `json:"expected,omitzero"`
}

// ArchiveScopeRequest is the body of POST {R}/scopes/archive, for admins. An
// archived scope refuses locks and pushes.
type ArchiveScopeRequest struct {
	Scope    string `json:"scope"`
	Archived bool   `json:"archived"`
}

// DivergedRef holds a provisional push that could not be replayed.
type DivergedRef struct {
	Ref      string    `json:"ref"`
	Revision string    `json:"revision"`
	Branch   string    `json:"branch"`
	Author   string    `json:"author"`
	Cause    string    `json:"cause"`
	Time     time.Time `json:"time"`
	// IsRewritten reports that the branch was deleted, forced, or created in another scope before the replay.
	IsRewritten bool `json:"is_rewritten,omitempty"`
	// BaseRevision is the tip that the push built on. It is "" if the branch was deleted, created provisionally, or is now another scope's.
	BaseRevision string `json:"base_revision,omitempty"`
	// Scope is the one that the branch had in the pusher's office. It is "" if that is unknown.
	Scope string `json:"scope,omitempty"`
	// IsBranchAbsent reports that the branch does not exist at the time of the reply. It is not stored.
	IsBranchAbsent bool `json:"is_branch_absent,omitempty"`
}

// DivergedList is the reply to GET {R}/diverged?author=.
type DivergedList struct {
	Refs []DivergedRef `json:"refs"`
}
