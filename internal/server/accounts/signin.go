package accounts

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

const (
	// SessionLifetime is that of a browser's session.
	SessionLifetime = 12 * time.Hour
	// MaxSessionsPerUser is the number of sessions above which a sign-in ends the oldest.
	MaxSessionsPerUser = 10
	// maxSubjectLength is the limit of OpenID Connect Core, section 2.
	maxSubjectLength = 255
)

// Actions in the audit log.
const (
	ActionSignIn       = "sign_in"
	ActionLinkIdentity = "link_identity"
)

// Claims is what the provider has asserted in one sign-in.
type Claims struct {
	// Identity alone selects the account.
	Identity state.Identity
	// UserName is used only to name a new account.
	UserName string
	// Memberships has each group that the provider manages, and whether the user is in it.
	Memberships map[string]bool
	// TokenLifetime limits the tokens that the session creates.
	TokenLifetime time.Duration
}

// SignIn updates the account of claims.Identity, or creates it, and returns its name and the secret of a new session.
func (s *Service) SignIn(ctx context.Context, claims Claims) (userName, secret string, err error) {
	if err := validateSubject(claims.Identity.Subject); err != nil {
		return "", "", err
	}
	session, described := generateToken(api.CreateTokenRequest{Label: "browser session", ExpiresAt: getCurrentTime().Add(SessionLifetime)})
	session.IsSession, session.IsFromSignIn, session.MaxChildLifetime = true, true, claims.TokenLifetime
	var changes []string
	if _, err := s.database.Update(ctx, func(txn *state.Txn) error {
		previous, err := findOrCreateUser(txn, claims)
		if err != nil {
			return err
		}
		user := previous
		if changes, err = applyMemberships(txn, &user, claims.Memberships); err != nil {
			return err
		}
		addSession(&user, session)
		userName = user.Name
		entry := api.AuditEntry{Actor: user.Name, Action: ActionSignIn}
		if len(changes) > 0 {
			entry.Detail = "groups: " + strings.Join(changes, " ")
		}
		auditAccount(txn, entry, previous, writeMember(txn, user))
		return nil
	}); err != nil {
		s.logger.Info("sign-in failed", "subject", claims.Identity.Subject, "claimed_name", claims.UserName, "code", api.GetCode(err))
		return "", "", err
	}
	s.logger.Info("user signed in", "user", userName, "subject", claims.Identity.Subject, "token_id", session.ID, "group_changes", changes)
	return userName, described.Secret, nil
}

// findOrCreateUser never selects an account by its name, which users may be able to change at the provider.
func findOrCreateUser(txn *state.Txn, claims Claims) (state.User, error) {
	if name, isLinked := claims.Identity.UserName().Get(txn); isLinked {
		user, err := getUser(txn, name)
		switch {
		case user.IsDisabled:
			err = api.Refusef(api.CodeForbidden, "User %s is disabled.", name)
		case user.IsSignInSuspended:
			err = api.Refusef(api.CodeForbidden,
				"The server was restored to an earlier state, which suspended all sign-ins.\nAn admin allows yours again with:  causald user resume %s", name)
		}
		return user, err
	}
	name, nameErr := ParseAccountName("User", claims.UserName)
	_, isUser := state.UserKey(name).Get(txn)
	_, isManagedGroup := claims.Memberships[name]
	var cause string
	switch {
	case nameErr != nil:
		cause = "The identity provider sent no valid user name for a new account."
	case isUser || isManagedGroup || refuseGroupName(txn, name) != nil:
		cause = "The name " + name + " belongs to an account that is not linked to your identity."
	case !slices.Contains(slices.Collect(maps.Values(claims.Memberships)), true):
		cause = "You have no account, and none of your groups gives you one."
	default:
		claims.Identity.UserName().Put(txn, name)
		return state.User{Name: name, Identity: claims.Identity}, nil
	}
	return state.User{}, api.Refusef(api.CodeForbidden, "%s\nAsk an admin to link subject %q to an account with \"causald user link\".", cause, claims.Identity.Subject)
}

// applyMemberships sets the memberships that the provider manages, and ends those that it gave under an earlier configuration.
func applyMemberships(txn *state.Txn, user *state.User, memberships map[string]bool) (changes []string, err error) {
	names := slices.Concat(slices.Collect(maps.Keys(memberships)), user.ProviderGroups)
	slices.Sort(names)
	user.ProviderGroups = nil
	for _, name := range slices.Compact(names) {
		isClaimed := memberships[name]
		if isClaimed {
			user.ProviderGroups = append(user.ProviderGroups, name)
		}
		if isClaimed == slices.Contains(user.Groups, name) {
			continue
		}
		if _, err := openGroup(txn, name, true); err != nil {
			return nil, err
		}
		if isClaimed {
			user.Groups, changes = append(slices.Clip(user.Groups), name), append(changes, "+"+name)
		} else {
			user.Groups, changes = omitName(user.Groups, name), append(changes, "-"+name)
		}
	}
	if len(user.Groups) > MaxGroupsPerUser {
		return nil, api.Refusef(api.CodeTooLarge, "User %s would have %d groups, and the limit is %d.", user.Name, len(user.Groups), MaxGroupsPerUser)
	}
	return changes, nil
}

// addSession also drops expired sessions: unlike a token, a session has no provisional pushes.
func addSession(user *state.User, session state.Token) {
	user.Tokens = slices.DeleteFunc(slices.Clone(user.Tokens), func(token state.Token) bool { return token.IsSession && isExpired(token) })
	if countSessions(*user) >= MaxSessionsPerUser {
		oldestIndex := slices.IndexFunc(user.Tokens, isSession)
		user.Tokens = slices.Delete(user.Tokens, oldestIndex, oldestIndex+1)
	}
	user.Tokens = append(user.Tokens, session)
}

func isSession(token state.Token) bool { return token.IsSession }

func countSessions(user state.User) (count int) {
	for _, token := range user.Tokens {
		if token.IsSession {
			count++
		}
	}
	return count
}

// LinkIdentity makes request.Subject at issuer the one identity that signs in as userName. The sessions, tokens and
// memberships that an earlier identity obtained end.
func (s *Service) LinkIdentity(ctx context.Context, caller state.Caller, userName, issuer string, request api.LinkRequest) (api.User, error) {
	var identity state.Identity
	detail := "unlinked"
	if request.Subject != "" {
		if err := validateSubject(request.Subject); err != nil {
			return api.User{}, err
		}
		identity, detail = state.Identity{Issuer: issuer, Subject: request.Subject}, "linked to "+issuer
	}
	return s.editUser(ctx, caller, userName, "identity link changed", caller.AuthorizeClusterAdmin, func(txn *state.Txn, user *state.User) error {
		if user.IsDisabled && !request.Enables {
			return api.Refusef(api.CodeConflict, "User %s was offboarded. To let them sign in again, link them with --enable.", user.Name)
		}
		if owner, isLinked := identity.UserName().Get(txn); isLinked && owner != user.Name {
			return api.Refusef(api.CodeConflict, "Subject %q is linked to user %s.", identity.Subject, owner)
		}
		if request.KeepsLink && user.Identity.Issuer == issuer && user.Identity != identity {
			return api.Refusef(api.CodeConflict,
				"User %s is linked to subject %q, which may be another person's. To replace it, run \"causald user link NAME SUBJECT\".", user.Name, user.Identity.Subject)
		}
		if user.IsDisabled || user.Identity != identity {
			auditAccount(txn, api.AuditEntry{Actor: caller.Name, Action: ActionLinkIdentity, Subject: user.Name, Detail: detail}, *user)
		}
		if user.IsDisabled = false; user.Identity == identity {
			return nil
		}
		if user.Identity.Subject != "" {
			user.Identity.UserName().Delete(txn)
		}
		if user.Identity = identity; identity.Subject != "" {
			identity.UserName().Put(txn, user.Name)
		}
		user.Tokens = slices.DeleteFunc(slices.Clone(user.Tokens), func(token state.Token) bool { return token.IsFromSignIn })
		_, err := applyMemberships(txn, user, nil)
		*user = writeMember(txn, *user)
		return err
	})
}

func validateSubject(subject string) error {
	if subject == "" || len(subject) > maxSubjectLength || strings.ContainsFunc(subject, unicode.IsControl) {
		return api.Refusef(api.CodeInvalid, "Subject %.300q must have 1 to %d bytes and no control characters.", subject, maxSubjectLength)
	}
	return nil
}

// auditAccount appends entry to the log of each repository in which one of versions of an account has a role.
func auditAccount(txn *state.Txn, entry api.AuditEntry, versions ...state.User) {
	entry.Time = getCurrentTime()
	for repository := range state.Repositories.Scan(txn.GetView()) {
		if slices.ContainsFunc(versions, func(user state.User) bool { return user.GetRole(repository.Name) > state.RoleNone }) {
			txn.AppendAudit(repository.Name, entry)
		}
	}
}
