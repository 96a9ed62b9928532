package accounts

import (
	"context"
	"fmt"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// ListRepositories returns the repositories that the caller can read, in name order.
func (s *Service) ListRepositories(ctx context.Context, caller state.Caller) (list api.RepositoryList, isStale bool, err error) {
	list.Repositories = []api.Repository{}
	isStale, err = s.database.ReadAvailable(ctx, func(view *state.View) error {
		user, _, err := caller.GetUserAndToken(view)
		for repository := range state.Repositories.Scan(view) {
			if user.GetRole(repository.Name) >= state.RoleRead {
				list.Repositories = append(list.Repositories, describeRepository(repository))
			}
		}
		return err
	})
	return list, isStale, err
}

// GetRepository returns a repository's settings.
func (s *Service) GetRepository(ctx context.Context, caller state.Caller, name string) (described api.Repository, isStale bool, err error) {
	isStale, err = s.database.ReadAvailable(ctx, func(view *state.View) error {
		if _, err := caller.Authorize(view, name, state.RoleRead); err != nil {
			return err
		}
		repository, _ := state.RepositoryKeys(name).Settings().Get(view)
		described = describeRepository(repository)
		return nil
	})
	return described, isStale, err
}

// CreateRepository creates an empty repository in which only cluster admins have a role.
func (s *Service) CreateRepository(ctx context.Context, caller state.Caller, request api.Repository) (api.Repository, error) {
	if !repositoryNamePattern.MatchString(request.Name) || strings.HasSuffix(request.Name, ".git") {
		return api.Repository{}, api.Refusef(api.CodeInvalid,
			"Repository name %.100q must be 1 to %d lower-case ASCII letters, digits or the characters . _ -, start with a letter or digit, and not end in .git.",
			request.Name, MaxNameLength)
	}
	if _, err := s.database.Update(ctx, func(txn *state.Txn) error {
		if err := caller.AuthorizeClusterAdmin(txn); err != nil {
			return err
		}
		key := state.RepositoryKeys(request.Name).Settings()
		if _, exists := key.Get(txn); exists {
			return api.Refusef(api.CodeConflict, "Repository %s already exists.", request.Name)
		}
		key.Put(txn, state.Repository{Name: request.Name, RequiresBase: request.RequiresBase})
		return nil
	}); err != nil {
		return api.Repository{}, err
	}
	s.logger.Info("repository created", "actor", caller.Name, "repository", request.Name)
	return request, nil
}

// SetSettings replaces a repository's settings, and records that in its audit log.
func (s *Service) SetSettings(ctx context.Context, caller state.Caller, name string, settings api.RepositorySettings) (api.Repository, error) {
	_, err := s.database.Update(ctx, func(txn *state.Txn) error {
		if _, err := caller.Authorize(txn, name, state.RoleAdmin); err != nil {
			return err
		}
		key := state.RepositoryKeys(name).Settings()
		repository, _ := key.Get(txn)
		repository.RequiresBase = settings.RequiresBase
		key.Put(txn, repository)
		txn.AppendAudit(name, api.AuditEntry{
			Time: getCurrentTime(), Actor: caller.Name, Action: "set_settings", Detail: fmt.Sprintf("requires_base=%t", settings.RequiresBase),
		})
		return nil
	})
	return api.Repository{Name: name, RepositorySettings: settings}, err
}

// ListRoles returns the role of each user and group with access to a repository.
func (s *Service) ListRoles(ctx context.Context, caller state.Caller, repository string) (list api.RoleList, isStale bool, err error) {
	list.Roles, list.GroupRoles = map[string]api.Role{}, map[string]api.Role{}
	isStale, err = s.database.ReadAvailable(ctx, func(view *state.View) error {
		if _, err := caller.Authorize(view, repository, state.RoleAdmin); err != nil {
			return err
		}
		for user := range state.Users.Scan(view) {
			if role := user.GetRole(repository); role != state.RoleNone {
				list.Roles[user.Name] = api.Role(role.String())
			}
		}
		for group := range state.Groups.Scan(view) {
			if role := group.Roles[repository]; role != state.RoleNone {
				list.GroupRoles[group.Name] = api.Role(role.String())
			}
		}
		return nil
	})
	return list, isStale, err
}

// SetRole sets the role of a user or a group in a repository, and records that in its audit log.
func (s *Service) SetRole(ctx context.Context, caller state.Caller, repository, accountName string, roleName api.Role) error {
	role, err := parseRole(roleName)
	if err != nil {
		return err
	}
	_, err = s.database.Update(ctx, func(txn *state.Txn) error {
		if _, err := caller.Authorize(txn, repository, state.RoleAdmin); err != nil {
			return err
		}
		name := strings.ToLower(accountName)
		if group, isGroup := state.GroupKey(name).Get(txn); isGroup {
			setGroupRole(txn, group, repository, role)
		} else {
			user, err := getUser(txn, accountName)
			if err != nil {
				return err
			}
			user.Roles = replaceRole(user.Roles, repository, role)
			state.UserKey(name).Put(txn, user)
		}
		txn.AppendAudit(repository, api.AuditEntry{
			Time: getCurrentTime(), Actor: caller.Name, Action: "set_role", Subject: name, Detail: role.String(),
		})
		return nil
	})
	return err
}

func parseRole(name api.Role) (state.Role, error) {
	for role := state.RoleNone; role <= state.RoleAdmin; role++ {
		if strings.EqualFold(role.String(), string(name)) {
			return role, nil
		}
	}
	return state.RoleNone, api.Refusef(api.CodeInvalid, "Role %.100q is not one of none, read, write and admin.", name)
}

func describeRepository(repository state.Repository) api.Repository {
	return api.Repository{Name: repository.Name, RepositorySettings: api.RepositorySettings{RequiresBase: repository.RequiresBase}}
}
