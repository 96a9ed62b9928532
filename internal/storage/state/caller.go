package state

import (
	"causal.example/causal/api"
)

// GetUserAndToken returns the caller's account and token, or a refusal if the token has been
// revoked since it was presented. In a Txn the account joins the read set, so
// no write commits after a revocation. The token is zero if IsDeferred is set.
func (c Caller) GetUserAndToken(reader Reader) (User, Token, error) {
	user, exists := UserKey(c.Name).Get(reader)
	if exists && c.IsDeferred {
		return user, Token{}, nil
	}
	for index := range user.Tokens {
		if user.Tokens[index].ID == c.TokenID {
			return user, user.Tokens[index], nil
		}
	}
	return User{}, Token{}, api.Refusef(api.CodeUnauthenticated, "The token of %s has been revoked. Ask an admin for a new one.", c.Name)
}

// RefuseReadOnly returns a refusal unless the caller's token may write. It is for writes that need no write role.
func (c Caller) RefuseReadOnly(reader Reader) error {
	_, token, err := c.GetUserAndToken(reader)
	if token.IsReadOnly {
		return c.explainReadOnly()
	}
	return err
}

func (c Caller) explainReadOnly() error {
	return api.Refusef(api.CodeForbidden, "This token of %s is read-only.", c.Name)
}

// Authorize returns the caller's role in a repository, or a refusal if it is
// below minimum. A repository in which the caller has no role looks absent.
// A read-only token has at most RoleRead.
func (c Caller) Authorize(reader Reader, repository string, minimum Role) (Role, error) {
	user, token, err := c.GetUserAndToken(reader)
	if err != nil {
		return RoleNone, err
	}
	role := user.GetRole(repository)
	if _, exists := RepositoryKeys(repository).Settings().Get(reader); !exists || role == RoleNone {
		return RoleNone, api.Refusef(api.CodeNotFound, "Repository %.100q does not exist, or %s has no access to it.", repository, c.Name)
	}
	if role < minimum {
		return role, api.Refusef(api.CodeForbidden, "This needs the %s role in repository %s, and %s has the %s role.", minimum, repository, c.Name, role)
	}
	if token.IsReadOnly {
		if role = RoleRead; role < minimum {
			return role, c.explainReadOnly()
		}
	}
	return role, nil
}

// AuthorizeClusterAdmin returns a refusal unless the caller is a cluster admin.
func (c Caller) AuthorizeClusterAdmin(reader Reader) error {
	user, token, err := c.GetUserAndToken(reader)
	if err == nil && !user.IsAdmin {
		return api.Refusef(api.CodeForbidden, "This needs a cluster admin, and %s is not one.", c.Name)
	}
	if token.IsReadOnly {
		return c.explainReadOnly()
	}
	return err
}
