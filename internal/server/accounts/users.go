package accounts

import (
	"context"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// GetUser describes a user, to that user or to a cluster admin.
func (s *Service) GetUser(ctx context.Context, caller state.Caller, userName string) (described api.User, isStale bool, err error) {
	isStale, err = s.database.ReadAvailable(ctx, func(view *state.View) error {
		if err := authorizeOwnerOrAdmin(view, caller, userName); err != nil {
			return err
		}
		user, err := getUser(view, userName)
		described = describeUser(user)
		return err
	})
	return described, isStale, err
}

// ListUsers returns all users in name order.
func (s *Service) ListUsers(ctx context.Context, caller state.Caller) (list api.UserList, isStale bool, err error) {
	isStale, err = s.database.ReadAvailable(ctx, func(view *state.View) error {
		if err := caller.AuthorizeClusterAdmin(view); err != nil {
			return err
		}
		for user := range state.Users.Scan(view) {
			list.Users = append(list.Users, describeUser(user))
		}
		return nil
	})
	return list, isStale, err
}

// CreateUser creates a user without tokens or roles.
func (s *Service) CreateUser(ctx context.Context, caller state.Caller, request api.CreateUserRequest) (api.User, error) {
	name, err := ParseAccountName("User", request.Name)
	if err != nil {
		return api.User{}, err
	}
	user := state.User{Name: name, IsAdmin: request.IsAdmin}
	if _, err := s.database.Update(ctx, func(txn *state.Txn) error {
		if err := caller.AuthorizeClusterAdmin(txn); err != nil {
			return err
		}
		if _, exists := state.UserKey(name).Get(txn); exists {
			return api.Refusef(api.CodeConflict, "User %s already exists.", name)
		}
		state.UserKey(name).Put(txn, user)
		return refuseGroupName(txn, name)
	}); err != nil {
		return api.User{}, err
	}
	s.logger.Info("user created", "actor", caller.Name, "user", name, "is_admin", user.IsAdmin)
	return describeUser(user), nil
}

// BootstrapAdmin makes userName a cluster admin, creating the user if needed,
// and returns a new token. Its caller must have proved control of a replica.
func (s *Service) BootstrapAdmin(ctx context.Context, userName string) (api.Token, error) {
	name, err := ParseAccountName("User", userName)
	if err != nil {
		return api.Token{}, err
	}
	token, described := generateToken(api.CreateTokenRequest{Label: "bootstrap"})
	if _, err := s.database.Update(ctx, func(txn *state.Txn) error {
		user, _ := state.UserKey(name).Get(txn)
		user.Name, user.IsAdmin = name, true
		if err := addToken(&user, token); err != nil {
			return err
		}
		state.UserKey(name).Put(txn, user)
		return refuseGroupName(txn, name)
	}); err != nil {
		return api.Token{}, err
	}
	s.logger.Warn("cluster admin bootstrapped with a peer key", "user", name, "token_id", token.ID)
	return described, nil
}

// SetAdmin makes another user a cluster admin, or ends that.
func (s *Service) SetAdmin(ctx context.Context, caller state.Caller, userName string, isAdmin bool) (api.User, error) {
	return s.editUser(ctx, caller, userName, "cluster admin right changed", caller.AuthorizeClusterAdmin, func(_ *state.Txn, user *state.User) error {
		user.IsAdmin = isAdmin
		return refuseOwnDemotion(caller, *user)
	})
}

// ActionOffboard is the action of DisableUser in the audit log.
const ActionOffboard = "offboard"

// DisableUser removes all tokens and rights of another user, and audits that in the same command.
// The account stays, so that its name in chains and audit entries is never reused by accident.
// Its identity stays linked, so that a sign-in creates no second account.
func (s *Service) DisableUser(ctx context.Context, caller state.Caller, userName string) (api.User, error) {
	return s.editUser(ctx, caller, userName, "user disabled", caller.AuthorizeClusterAdmin, func(txn *state.Txn, user *state.User) error {
		entry := api.AuditEntry{
			Time: getCurrentTime(), Actor: caller.Name, Action: ActionOffboard, Subject: user.Name,
			Detail: "tokens and roles removed",
		}
		for _, repository := range listAuditedRepositories(txn.GetView(), *user) {
			txn.AppendAudit(repository, entry)
		}
		*user = state.User{Name: user.Name, Identity: user.Identity, IsDisabled: true}
		return refuseOwnDemotion(caller, *user)
	})
}

// listAuditedRepositories returns the repositories in which user has a role. There is no log
// outside repositories, so for a user without any it returns all.
func listAuditedRepositories(view *state.View, user state.User) []string {
	var all, accessible []string
	for repository := range state.Repositories.Scan(view) {
		all = append(all, repository.Name)
		if user.GetRole(repository.Name) > state.RoleNone {
			accessible = append(accessible, repository.Name)
		}
	}
	if len(accessible) == 0 {
		return all
	}
	return accessible
}

// editUser commits edit to an existing user if authorize allows it, and logs event.
func (s *Service) editUser(ctx context.Context, caller state.Caller, userName, event string,
	authorize func(state.Reader) error, edit func(*state.Txn, *state.User) error,
) (api.User, error) {
	var user state.User
	if _, err := s.database.Update(ctx, func(txn *state.Txn) (err error) {
		if err := authorize(txn); err != nil {
			return err
		}
		if user, err = getUser(txn, userName); err != nil {
			return err
		}
		if err := edit(txn, &user); err != nil {
			return err
		}
		state.UserKey(user.Name).Put(txn, user)
		return nil
	}); err != nil {
		return api.User{}, err
	}
	// After a restore, the log may be the only record of which tokens were still valid.
	var tokenIDs []string
	for _, token := range user.Tokens {
		tokenIDs = append(tokenIDs, token.ID)
	}
	s.logger.Info(event, "actor", caller.Name, "user", user.Name, "is_admin", user.IsAdmin, "token_ids", tokenIDs)
	return describeUser(user), nil
}

func authorizeOwnerOrAdmin(reader state.Reader, caller state.Caller, userName string) error {
	if strings.ToLower(userName) != caller.Name {
		return caller.AuthorizeClusterAdmin(reader)
	}
	_, _, err := caller.GetUserAndToken(reader)
	return err
}

func getUser(reader state.Reader, userName string) (state.User, error) {
	user, exists := state.UserKey(strings.ToLower(userName)).Get(reader)
	if !exists {
		return state.User{}, api.Refusef(api.CodeNotFound, "User %.100q does not exist.", userName)
	}
	return user, nil
}

// refuseOwnDemotion keeps at least one cluster admin: the caller.
func refuseOwnDemotion(caller state.Caller, edited state.User) error {
	if edited.Name == caller.Name && !edited.IsAdmin {
		return api.Refusef(api.CodeConflict, "You cannot remove your own admin rights. Ask another cluster admin.")
	}
	return nil
}

// ParseAccountName returns the stored form of a name. It takes "User" or "Group" as noun.
func ParseAccountName(noun, text string) (string, error) {
	name := strings.ToLower(text)
	if !userNamePattern.MatchString(name) {
		return "", api.Refusef(api.CodeInvalid,
			"%s name %.100q must be 1 to %d ASCII letters, digits or the characters . _ @ - and start with a letter or digit.", noun, text, MaxNameLength)
	}
	return name, nil
}

func describeUser(user state.User) api.User {
	described := api.User{
		Name: user.Name, IsAdmin: user.IsAdmin, Roles: describeRoles(user.Roles, user.GroupRoles), Groups: user.Groups,
		Tokens: []api.Token{}, Quota: api.Quota(user.Quota), Identity: api.Identity(user.Identity), IsDisabled: user.IsDisabled,
	}
	for _, token := range user.Tokens {
		described.Tokens = append(described.Tokens, describeToken(token))
	}
	return described
}
