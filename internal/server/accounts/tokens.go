package accounts

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

const (
	// MaxOwnTokenDays limits the lifetime of a token that users create for themselves.
	MaxOwnTokenDays = 365

	// secretPrefix lets secret scanners recognize a token.
	secretPrefix  = "causal_"
	tokenIDLength = 12
)

// Actions in the audit log, for the tokens that users create for themselves.
const (
	ActionCreateToken = "create_token"
	ActionRevokeToken = "revoke_token"
)

// CreateToken returns a new token with its secret. A cluster admin creates any token. For other users it is CreateOwnToken.
func (s *Service) CreateToken(ctx context.Context, caller state.Caller, userName string, request api.CreateTokenRequest) (api.Token, error) {
	if strings.ToLower(userName) == caller.Name && s.AuthorizeClusterAdmin(ctx, caller) != nil {
		return s.CreateOwnToken(ctx, caller, request)
	}
	if err := validateTokenRequest(request); err != nil {
		return api.Token{}, err
	}
	token, described := generateToken(request)
	if _, err := s.editUser(ctx, caller, userName, "token created", caller.AuthorizeClusterAdmin, func(_ *state.Txn, user *state.User) error {
		return addToken(user, token)
	}); err != nil {
		return api.Token{}, err
	}
	return described, nil
}

// CreateOwnToken returns a new token of the caller, within the limits of addOwnToken.
func (s *Service) CreateOwnToken(ctx context.Context, caller state.Caller, request api.CreateTokenRequest) (api.Token, error) {
	if err := validateTokenRequest(request); err != nil {
		return api.Token{}, err
	}
	token, described := generateToken(request)
	if _, err := s.database.Update(ctx, func(txn *state.Txn) error {
		added, err := addOwnToken(txn, caller, token)
		described.ExpiresAt, described.ParentID = added.ExpiresAt.UTC(), added.ParentID
		return err
	}); err != nil {
		return api.Token{}, err
	}
	s.logger.Info("token created", "actor", caller.Name, "user", caller.Name, "token_id", token.ID)
	return described, nil
}

// addOwnToken stores token as a child of the caller's. A child of a token expires no later than it and is revoked with it,
// so creating one extends no access. A child of a session outlives it. A zero token.ExpiresAt selects the latest allowed.
func addOwnToken(txn *state.Txn, caller state.Caller, token state.Token) (state.Token, error) {
	if err := caller.RefuseReadOnly(txn); err != nil {
		return token, err
	}
	user, parent, _ := caller.GetUserAndToken(txn) // RefuseReadOnly has returned its error.
	if parent.IsSuspended || isExpired(parent) {
		return token, api.Refusef(api.CodeForbidden, "The session or token of %s has expired or is suspended. Sign in again.", user.Name)
	}
	latestExpiry := time.Now().Add(MaxOwnTokenDays * 24 * time.Hour)
	if parent.IsSession {
		latestExpiry = time.Now().Add(parent.MaxChildLifetime)
	} else if token.ParentID = parent.ID; !parent.ExpiresAt.IsZero() && parent.ExpiresAt.Before(latestExpiry) {
		latestExpiry = parent.ExpiresAt
	}
	if token.ExpiresAt.IsZero() {
		token.ExpiresAt = latestExpiry
	}
	token.ExpiresAt, token.IsFromSignIn = token.ExpiresAt.Truncate(time.Second), parent.IsFromSignIn
	if token.ExpiresAt.After(latestExpiry) {
		return token, api.Refusef(api.CodeForbidden, "A token that you create with this session or token must expire by %s.", latestExpiry.UTC().Format(time.RFC3339))
	}
	if err := addToken(&user, token); err != nil {
		return token, err
	}
	state.UserKey(user.Name).Put(txn, user)
	detail := fmt.Sprintf("token %s until %s", token.ID, token.ExpiresAt.UTC().Format(time.RFC3339))
	if token.IsReadOnly {
		detail = "read-only " + detail
	}
	auditAccount(txn, api.AuditEntry{Actor: user.Name, Action: ActionCreateToken, Detail: detail}, user)
	return token, nil
}

// RevokeToken deletes a token with its descendants, and with the last unsuspended one the suspended ones.
// Users may revoke their own, and a read-only token only itself.
func (s *Service) RevokeToken(ctx context.Context, caller state.Caller, userName, tokenID string) (api.User, error) {
	tokenID = strings.ToLower(tokenID)
	authorize := func(reader state.Reader) error {
		if err := authorizeOwnerOrAdmin(reader, caller, userName); err != nil || tokenID == caller.TokenID {
			return err
		}
		return caller.RefuseReadOnly(reader)
	}
	return s.editUser(ctx, caller, userName, "token revoked", authorize, func(txn *state.Txn, user *state.User) error {
		var remaining []state.Token
		var revokedIDs []string
		isAudited := false
		for _, token := range user.Tokens { // A parent precedes its children.
			if token.ID != tokenID && !slices.Contains(revokedIDs, token.ParentID) {
				remaining = append(remaining, token)
				continue
			}
			revokedIDs = append(revokedIDs, token.ID)
			isAudited = isAudited || token.ParentID != "" || token.IsFromSignIn && !token.IsSession
		}
		if len(revokedIDs) == 0 {
			return api.Refusef(api.CodeNotFound, "User %s has no token with id %.100q.", user.Name, tokenID)
		}
		if isAudited {
			auditAccount(txn, api.AuditEntry{Actor: caller.Name, Action: ActionRevokeToken, Subject: user.Name, Detail: "token " + strings.Join(revokedIDs, ", ")}, *user)
		}
		// Without the token that replaced them, deleteReplacedTokens would keep the suspended ones.
		if slices.ContainsFunc(user.Tokens, isUnsuspended) && !slices.ContainsFunc(remaining, isUnsuspended) {
			remaining = slices.DeleteFunc(remaining, func(token state.Token) bool { return token.IsSuspended })
		}
		user.Tokens = remaining
		return nil
	})
}

func validateTokenRequest(request api.CreateTokenRequest) error {
	if isExpired(state.Token{ExpiresAt: request.ExpiresAt}) {
		return api.Refusef(api.CodeInvalid, "expires_at %v is in the past.", request.ExpiresAt)
	}
	return validateLabel(request.Label)
}

func validateLabel(label string) error {
	if len(label) > MaxLabelLength || strings.ContainsFunc(label, unicode.IsControl) {
		return api.Refusef(api.CodeInvalid, "A token's label has at most %d bytes and no control characters.", MaxLabelLength)
	}
	return nil
}

// generateToken returns a new token in its stored form and with its secret.
func generateToken(request api.CreateTokenRequest) (state.Token, api.Token) {
	secret := secretPrefix + rand.Text()
	token := state.Token{
		ID:         strings.ToLower(rand.Text()[:tokenIDLength]),
		Hash:       hashSecret(secret),
		Label:      request.Label,
		CreatedAt:  getCurrentTime(),
		ExpiresAt:  request.ExpiresAt,
		IsReadOnly: request.IsReadOnly,
	}
	described := describeToken(token)
	described.Secret = secret
	return token, described
}

// addToken appends token, and drops the user's oldest expired one only above MaxTokensPerUser:
// the replay of a provisional push takes an absent token for a revoked one. Sessions have their own limit.
func addToken(user *state.User, token state.Token) error {
	user.Tokens = append(slices.Clone(user.Tokens), token)
	if len(user.Tokens)-countSessions(*user) <= MaxTokensPerUser {
		return nil
	}
	index := slices.IndexFunc(user.Tokens, func(token state.Token) bool { return !token.IsSession && isExpired(token) })
	if index < 0 {
		return api.Refusef(api.CodeTooLarge, "User %s has reached the limit of %d tokens. Revoke one first.", user.Name, MaxTokensPerUser)
	}
	user.Tokens = slices.Delete(user.Tokens, index, index+1)
	return nil
}

func describeToken(token state.Token) api.Token {
	return api.Token{
		ID: token.ID, Label: token.Label, CreatedAt: token.CreatedAt.UTC(), ExpiresAt: token.ExpiresAt.UTC(),
		IsSuspended: token.IsSuspended, IsReadOnly: token.IsReadOnly, IsSession: token.IsSession, ParentID: token.ParentID,
	}
}
