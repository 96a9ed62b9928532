package api

import (
	"strings"
	"time"
)

// The routes in this file are for cluster admins unless they say otherwise.
// They ignore RequestIDHeader: a repeated creation is refused with
// CodeConflict, and a repeated CreateTokenRequest creates another token.

// Role is a user's access to a repository. Each role includes the lower ones.
type Role string

// Roles, lowest first.
const (
	RoleNone  Role = "none"
	RoleRead  Role = "read"  // fetch, download, list and watch
	RoleWrite Role = "write" // lock, push and retract one's own links
	RoleAdmin Role = "admin" // force releases, and change scopes, settings and roles
)

// User is the reply to GET /api/v1/users/{user}, which users may request for
// themselves, and to the requests that change a user.
type User struct {
	Name string `json:"name"`
	// IsAdmin makes the user an admin of the cluster and of every repository.
	IsAdmin bool `json:"is_admin"`
	// Roles is keyed by repository name. It includes the roles of Groups.
	Roles  map[string]Role `json:"roles"`
	Groups []string        `json:"groups,omitempty"`
	Tokens []Token         `json:"tokens"`
	// Quota has the limits that an admin has set. The others are those of DefaultQuota.
	Quota Quota `json:"quota,omitzero"`
	// Identity is the provider's account with which the user signs in. IsDisabled refuses that sign-in.
	Identity   Identity `json:"identity,omitzero"`
	IsDisabled bool     `json:"is_disabled,omitempty"`
}

// UserList is the reply to GET /api/v1/users.
type UserList struct {
	Users []User `json:"users"`
}

// CreateUserRequest is the body of POST /api/v1/users.
type CreateUserRequest struct {
	Name    string `json:"name"`
	IsAdmin bool   `json:"is_admin,omitempty"`
}

// SetAdminRequest is the body of PUT /api/v1/users/{user}/admin.
type SetAdminRequest struct {
	IsAdmin bool `json:"is_admin"`
}

// Token describes a credential. DELETE /api/v1/users/{user}/tokens/{id} revokes
// one, which users may do to their own.
type Token struct {
	ID        string    `json:"id"`
	Label     string    `json:"label,omitempty"`
	CreatedAt time.Time `json:"created_at"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// IsSuspended marks a token from a backup. It is refused until POST /api/v1/users/{user}/resume.
	IsSuspended bool `json:"is_suspended,omitempty"`
	// IsReadOnly limits the token to the read role.
	IsReadOnly bool `json:"is_read_only,omitempty"`
	// IsSession marks a browser's sign-in, which only the pages accept.
	IsSession bool `json:"is_session,omitempty"`
	// ParentID is the token with which its user created this one. Revoking that revokes this.
	ParentID string `json:"parent_id,omitempty"`
	// Secret is the Basic password. Only the reply to CreateTokenRequest has it.
	Secret string `json:"secret,omitempty"`
}

// CreateTokenRequest is the body of POST /api/v1/users/{user}/tokens, which users may send for themselves.
type CreateTokenRequest struct {
	Label string `json:"label,omitempty"`
	// A zero ExpiresAt selects the latest that the caller may ask for. For a cluster admin that is never.
	ExpiresAt  time.Time `json:"expires_at,omitzero"`
	IsReadOnly bool      `json:"is_read_only,omitempty"`
}

// OffboardReply is the reply to POST /api/v1/users/{user}/offboard, which
// removes the user's tokens and roles and then releases their locks.
type OffboardReply struct {
	ReleasedLockCount int `json:"released_lock_count"`
	// Blocking lists the user's unlanded edits, which stay until they land or are retracted.
	Blocking []BlockingEdits `json:"blocking,omitempty"`
}

// CreateRepositoryRequest is the body of POST /api/v1/repos.
type CreateRepositoryRequest struct {
	Name string `json:"name"`
	// RequiresBase is RepositorySettings.RequiresBase. Nil means true.
	RequiresBase *bool `json:"requires_base"`
}

// Repository is the reply to CreateRepositoryRequest and to GET {R}.
type Repository struct {
	Name string `json:"name"`
	RepositorySettings
}

// ParseRepositoryName returns the name that the last path segment of a Git URL spells, in any
// letter case and with or without ".git". Git LFS adds a second suffix to one in upper case.
func ParseRepositoryName(segment string) string {
	name := strings.ToLower(segment)
	for strings.HasSuffix(name, ".git") {
		name = strings.TrimSuffix(name, ".git")
	}
	return name
}

// RepositorySettings is the body of PUT {R}/settings, for the repository's admins.
type RepositorySettings struct {
	// RequiresBase refuses lock requests that carry no base revision.
	RequiresBase bool `json:"requires_base"`
}

// RepositoryList is the reply to GET /api/v1/repos, which lists the
// repositories that the caller can read.
type RepositoryList struct {
	Repositories []Repository `json:"repositories"`
}

// SetRoleRequest is the body and the reply of PUT {R}/roles/{user}, for the
// repository's admins.
type SetRoleRequest struct {
	Role Role `json:"role"`
}

// RoleList is the reply to GET {R}/roles, for the repository's admins.
type RoleList struct {
	// Roles is keyed by user name. It includes the cluster admins, and the members of GroupRoles.
	Roles map[string]Role `json:"roles"`
	// GroupRoles is keyed by group name.
	GroupRoles map[string]Role `json:"group_roles,omitempty"`
}

// Member is the body of POST /api/v1/members. DELETE /api/v1/members/{name}
// removes one.
type Member struct {
	Name string `json:"name"`
	// Address is the HOST:PORT of the replica's peer listener.
	Address string `json:"address"`
	// Role is "voter", "reader" or "cache".
	Role string `json:"role"`
}

// MemberStatus is the answering replica's view of a member.
type MemberStatus struct {
	Member
	IsLeader bool `json:"is_leader"`
	// IsLearner is true until the member has joined and caught up.
	IsLearner   bool `json:"is_learner"`
	IsReachable bool `json:"is_reachable"`
	// Lag is the number of committed log entries that the member has not applied.
	Lag              uint64  `json:"lag"`
	RoundTripSeconds float64 `json:"round_trip_seconds"`
}

// MemberList is the reply to GET /api/v1/members and to a membership change.
type MemberList struct {
	Members []MemberStatus `json:"members"`
}
