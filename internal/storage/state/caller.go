package state

import (
	"slices"

	"causal.example/causal/api"
)

// GetUser returns the caller's account, or a refusal if the token has been
// revoked since it was presented. In a Txn the account joins the read set, so
// no write commits after a revocation.
func (c Caller) GetUser(reader Reader) (User, error) {
	user, exists := UserKey(c.Name).Get(reader)
	if !exists || !c.IsDeferred && !slices.ContainsFunc(user.Tokens, func(token Token) bool { return token.ID == c.TokenID }) {
		return User{}, api.Refusef(api.CodeUnauthenticated, "The token of %s has been revoked. Ask an admin for a new one.", c.Name)
	}
	return user, nil
}

// Authorize returns the caller's role in a repository, or a refusal if it is
// below minimum. A repository in which the caller has no role looks absent.
func (c Caller) Authorize(reader Reader, repository string, minimum Role) (Role, error) {
	user, err := c.GetUser(reader)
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
	return role, nil
}

// AuthorizeClusterAdmin returns a refusal unless the caller is a cluster admin.
func (c Caller) AuthorizeClusterAdmin(reader Reader) error {
	user, err := c.GetUser(reader)
	if err == nil && !user.IsAdmin {
		return api.Refusef(api.CodeForbidden, "This needs a cluster admin, and %s is not one.", c.Name)
	}
	return err
}
