package state

import (
	"time"

	"causal.example/causal/api"
)

// Role is a user's access to a repository. Each role includes the lower ones.
type Role uint8

// Roles, lowest first.
const (
	RoleNone Role = iota
	RoleRead
	RoleWrite
	RoleAdmin
)

// String returns the role's name.
func (r Role) String() string { return [...]string{"none", "read", "write", "admin"}[r] }

// User is an account.
type User struct {
	Name string `cbor:"1,keyasint"`
	// IsAdmin makes the user an admin of the cluster and of every repository.
	IsAdmin bool            `cbor:"2,keyasint,omitempty"`
	Roles   map[string]Role `cbor:"3,keyasint,omitempty"`
	Tokens  []Token         `cbor:"4,keyasint,omitempty"`
	Quota   Quota           `cbor:"5,keyasint,omitzero"`
	// Groups has the names of the user's groups, and GroupRoles their highest role in each repository.
	Groups     []string        `cbor:"6,keyasint,omitempty"`
	GroupRoles map[string]Role `cbor:"7,keyasint,omitempty"`
	// Identity is zero unless the user signs in at a provider. ProviderGroups are those of Groups that it last claimed.
	Identity       Identity `cbor:"8,keyasint,omitzero"`
	ProviderGroups []string `cbor:"9,keyasint,omitempty"`
	// IsDisabled is set by offboarding, and IsSignInSuspended by a restore. Each refuses a sign-in with Identity.
	IsDisabled        bool `cbor:"10,keyasint,omitempty"`
	IsSignInSuspended bool `cbor:"11,keyasint,omitempty"`
}

// Quota is the stored form of api.Quota.
type Quota struct {
	LockCount         int64 `cbor:"1,keyasint,omitempty"`
	LockPathBytes     int64 `cbor:"2,keyasint,omitempty"`
	WatchCount        int64 `cbor:"3,keyasint,omitempty"`
	RequestsPerSecond int64 `cbor:"4,keyasint,omitempty"`
	RefCount          int64 `cbor:"5,keyasint,omitempty"`
}

// GetQuota returns the user's quota, with the default for each limit that no admin has set.
func (u User) GetQuota() api.Quota { return api.Quota(u.Quota).FillDefaults() }

// GetRole returns the user's role in a repository.
func (u User) GetRole(repository string) Role {
	if u.IsAdmin {
		return RoleAdmin
	}
	return max(u.Roles[repository], u.GroupRoles[repository])
}

// Token is a credential, of which only the SHA-256 is stored.
type Token struct {
	ID        string    `cbor:"1,keyasint"`
	Hash      [32]byte  `cbor:"2,keyasint"`
	Label     string    `cbor:"3,keyasint,omitempty"`
	CreatedAt time.Time `cbor:"4,keyasint,omitzero"`
	// ExpiresAt is zero for a token that never expires.
	ExpiresAt time.Time `cbor:"5,keyasint,omitzero"`
	// IsSuspended marks a token from a backup, which may have been revoked since.
	IsSuspended bool `cbor:"6,keyasint,omitempty"`
	// IsReadOnly limits the token to RoleRead.
	IsReadOnly bool `cbor:"7,keyasint,omitempty"`
	// ParentID is the token, other than a session, with which the user created this one.
	ParentID string `cbor:"8,keyasint,omitempty"`
	// IsFromSignIn marks a session of User.Identity, and each token that descends from one.
	IsFromSignIn bool `cbor:"9,keyasint,omitempty"`
	// IsSession marks a browser's cookie, which is no Basic password. It creates tokens of up to MaxChildLifetime.
	IsSession        bool          `cbor:"10,keyasint,omitempty"`
	MaxChildLifetime time.Duration `cbor:"11,keyasint,omitempty"`
}

// Caller is an authenticated user and the token that they presented.
type Caller struct {
	Name    string
	TokenID string
	// IsDeferred marks the replay of a provisional push whose token was
	// not recorded. It needs the user's role, but no live token.
	IsDeferred bool
}

// Repository holds a repository's settings.
type Repository struct {
	Name string `cbor:"1,keyasint"`
	// RequiresBase refuses lock requests that carry no base revision.
	RequiresBase bool `cbor:"2,keyasint,omitempty"`
	// RuleCount is the number of RepositoryKeys.Rules, and LastRuleID the highest id that one has ever had.
	RuleCount  int    `cbor:"10,keyasint,omitempty"`
	LastRuleID uint64 `cbor:"11,keyasint,omitempty"`
	// LastWebhookID is the highest id that a webhook has ever had. LogsLocks and LogsRetracts report that one selects those events.
	LastWebhookID uint64 `cbor:"12,keyasint,omitempty"`
	LogsLocks     bool   `cbor:"13,keyasint,omitempty"`
	LogsRetracts  bool   `cbor:"14,keyasint,omitempty"`
}
