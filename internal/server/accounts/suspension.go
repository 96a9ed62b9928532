package accounts

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// SuspendTokens durably suspends every token in store, which is the initial state of a restored or recovered
// cluster. That state cannot tell which of its tokens were revoked after it, or which
// users were disabled, so it also suspends sign-ins and ends sessions.
func SuspendTokens(store *state.Store) error {
	return store.EditInitialState(func(txn *state.Txn) {
		for user := range state.Users.Scan(txn.GetView()) {
			user.Tokens = slices.DeleteFunc(slices.Clone(user.Tokens), isSession)
			deleteReplacedTokens(&user)
			setSuspended(&user, true)
			state.UserKey(user.Name).Put(txn, user)
		}
	})
}

// ResumeTokens makes a user's suspended tokens and sign-in valid again.
func (s *Service) ResumeTokens(ctx context.Context, caller state.Caller, userName string) (api.User, error) {
	resume := func(_ *state.Txn, user *state.User) error {
		setSuspended(user, false)
		return nil
	}
	return s.editUser(ctx, caller, userName, "tokens resumed", caller.AuthorizeClusterAdmin, resume)
}

func setSuspended(user *state.User, isSuspended bool) {
	user.IsSignInSuspended = isSuspended && user.Identity.Subject != ""
	user.Tokens = slices.Clone(user.Tokens) // Views share the stored slice.
	for index := range user.Tokens {
		user.Tokens[index].IsSuspended = isSuspended
	}
}

func isUnsuspended(token state.Token) bool { return !token.IsSuspended && !token.IsSession }

// deleteReplacedTokens deletes the tokens that an earlier restore suspended, if user got a new
// one instead of being resumed. They may have leaked, and ResumeTokens could not tell them from it.
func deleteReplacedTokens(user *state.User) {
	current := slices.DeleteFunc(slices.Clone(user.Tokens), func(token state.Token) bool { return token.IsSuspended })
	if len(current) > 0 {
		user.Tokens = current
	}
}
