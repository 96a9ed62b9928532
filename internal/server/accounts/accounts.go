// Package accounts manages users, tokens, roles and repositories in the
// replicated state.
//
// A token is 130 random bits, so a fast hash protects it: only its SHA-256 is
// stored. Every change checks the caller's rights in the transaction that makes
// it. User and repository names are lower-case, and a user name in another
// letter case means the same user.
package accounts

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// Limits.
const (
	MaxNameLength    = 64
	MaxLabelLength   = 200
	MaxTokensPerUser = 100
)

// BarrierReuseInterval saves a clone one round trip to the leader per LFS object. A purge waits that long.
const BarrierReuseInterval = time.Second

var (
	userNamePattern       = regexp.MustCompile(fmt.Sprintf(`^[a-z0-9][a-z0-9._@-]{0,%d}$`, MaxNameLength-1))
	repositoryNamePattern = regexp.MustCompile(fmt.Sprintf(`^[a-z0-9][a-z0-9._-]{0,%d}$`, MaxNameLength-1))
)

// Service is the accounts of one replica. Its methods are safe for concurrent
// use, and their refusals are of type *api.Refusal.
type Service struct {
	database *state.Database
	logger   *slog.Logger
	// lastBarrierTime is the start of the last successful barrier of AuthorizeCurrent.
	lastBarrierTime atomic.Pointer[time.Time]
}

// New returns a Service that logs each change to logger.
func New(database *state.Database, logger *slog.Logger) *Service {
	return &Service{database: database, logger: logger}
}

// Authenticate checks Basic credentials. password is a token, optionally with
// a base revision (see api.SplitPassword), which is returned unchecked.
//
// A token that this replica knows costs no round trip. An unknown one may have
// just been created elsewhere, so it is refused only after a read barrier.
// Without a majority the refusal has api.CodeNoQuorum, since a 401 would make
// Git erase a stored credential that may be valid.
func (s *Service) Authenticate(ctx context.Context, userName, password string) (caller state.Caller, baseRevision string, err error) {
	secret, baseRevision := api.SplitPassword(password)
	if caller, err = s.authenticateSecret(ctx, userName, secret, false); err != nil {
		return state.Caller{}, "", err
	}
	return caller, baseRevision, nil
}

// AuthenticateSession is Authenticate for a secret of SignIn.
func (s *Service) AuthenticateSession(ctx context.Context, userName, secret string) (state.Caller, error) {
	return s.authenticateSecret(ctx, userName, secret, true)
}

func (s *Service) authenticateSecret(ctx context.Context, userName, secret string, expectsSession bool) (_ state.Caller, err error) {
	userName = strings.ToLower(userName)
	hash := hashSecret(secret)

	var token state.Token
	var isKnown, isAdmin bool
	findToken := func(view *state.View) error {
		user, _ := state.UserKey(userName).Get(view)
		isKnown, isAdmin = false, user.IsAdmin
		for index := range user.Tokens {
			if subtle.ConstantTimeCompare(user.Tokens[index].Hash[:], hash[:]) == 1 && user.Tokens[index].IsSession == expectsSession {
				token, isKnown = user.Tokens[index], true
			}
		}
		return nil
	}
	if err = s.database.Read(findToken); err == nil && (!isKnown || token.IsSuspended) && secret != "" {
		err = s.database.ReadCurrent(ctx, findToken)
	}
	switch {
	case err != nil:
		return state.Caller{}, err
	case expectsSession && (!isKnown || isExpired(token)):
		return state.Caller{}, api.Refusef(api.CodeUnauthenticated, "Your session has ended. Sign in again.")
	case !isKnown:
		return state.Caller{}, api.Refusef(api.CodeUnauthenticated, "The user name or the token is wrong, or the token has been revoked.")
	case isExpired(token):
		advice := "Ask an admin for a new one."
		if token.IsFromSignIn {
			advice = "Get a new one with:  git causal login"
		}
		return state.Caller{}, api.Refusef(api.CodeUnauthenticated,
			"The token of %s expired at %s. %s", userName, token.ExpiresAt.UTC().Format(time.RFC3339), advice)
	case token.IsSuspended:
		advice := "An admin makes it work again with:  causald user resume " + userName
		if isAdmin {
			advice = "Get a new admin token on a replica's machine:  causald user bootstrap " + userName +
				" --config FILE\nWith that token, make this one work again:  causald user resume " + userName
		}
		// A 401 would make Git erase the token.
		return state.Caller{}, api.Refusef(api.CodeForbidden,
			"The server was restored to an earlier state, which suspended all tokens. Keep yours.\n%s", advice)
	}
	return state.Caller{Name: userName, TokenID: token.ID}, nil
}

// Authorize returns the caller's role in a repository, or a refusal if it is
// below minimum. Like Authenticate, it takes a read barrier only to refuse;
// without a majority it refuses from local state, but calls no repository absent.
func (s *Service) Authorize(ctx context.Context, caller state.Caller, repository string, minimum state.Role) (state.Role, error) {
	var role state.Role
	err := s.database.CheckAccess(ctx, func(view *state.View) (err error) {
		role, err = caller.Authorize(view, repository, minimum)
		return err
	})
	return role, err
}

// AuthorizeCurrent requires the read role after a read barrier, for a read that takes none of its own.
// Without a majority it decides from local state.
func (s *Service) AuthorizeCurrent(ctx context.Context, caller state.Caller, repository string) error {
	_, err := s.authorizeAfterBarrier(ctx, caller, repository)
	return err
}

func (s *Service) authorizeAfterBarrier(ctx context.Context, caller state.Caller, repository string) (isStale bool, err error) {
	startTime := time.Now()
	isStale, err = s.database.ReadAvailable(ctx, func(view *state.View) error {
		_, err := caller.Authorize(view, repository, state.RoleRead)
		return err
	})
	if !isStale {
		s.lastBarrierTime.Store(&startTime)
	}
	// A client that closes its half of the connection cancels the barrier, and can still read the reply.
	return isStale, cmp.Or(err, ctx.Err())
}

// AuthorizeDownload is AuthorizeCurrent for an LFS object. Within BarrierReuseInterval of a barrier it takes none
// if the local state has the object's record, which then precedes any revocation that the local state lacks.
// isStale means that the local state may lack an acknowledged purge.
func (s *Service) AuthorizeDownload(ctx context.Context, caller state.Caller, repository string, id [sha256.Size]byte) (isStale bool, err error) {
	canReuseBarrier := false
	err = s.database.Read(func(view *state.View) error {
		if barrierTime := s.lastBarrierTime.Load(); barrierTime != nil && time.Since(*barrierTime) < BarrierReuseInterval {
			_, canReuseBarrier = state.RepositoryKeys(repository).LFSObject(id).Get(view)
		}
		_, err := caller.Authorize(view, repository, state.RoleRead)
		return err
	})
	if err == nil && canReuseBarrier {
		return false, nil
	}
	return s.authorizeAfterBarrier(ctx, caller, repository)
}

// AuthorizeClusterAdmin is Authorize for the cluster as a whole.
func (s *Service) AuthorizeClusterAdmin(ctx context.Context, caller state.Caller) error {
	return s.database.CheckAccess(ctx, func(view *state.View) error { return caller.AuthorizeClusterAdmin(view) })
}

func hashSecret(secret string) [sha256.Size]byte { return sha256.Sum256([]byte(secret)) }

func isExpired(token state.Token) bool {
	return !token.ExpiresAt.IsZero() && !time.Now().Before(token.ExpiresAt)
}

// getCurrentTime returns the time at the precision that the state stores.
func getCurrentTime() time.Time { return time.Now().UTC().Truncate(time.Second) }
