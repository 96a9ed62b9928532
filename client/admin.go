package client

import (
	"context"
	"net/http"
	"net/url"

	"causal.example/causal/api"
)

const (
	usersPath        = "/api/v1/users"
	repositoriesPath = "/api/v1/repos"
	membersPath      = "/api/v1/members"
)

func formatUserPath(user, route string) string {
	return usersPath + "/" + url.PathEscape(user) + route
}

// GetUserAccount returns a user's roles and tokens. Users may read their own.
func (c *Client) GetUserAccount(ctx context.Context, user string) (account api.User, isStale bool, err error) {
	return read[api.User](ctx, c, formatUserPath(user, ""))
}

// ListUsers returns all users.
func (c *Client) ListUsers(ctx context.Context) (users []api.User, isStale bool, err error) {
	reply, isStale, err := read[api.UserList](ctx, c, usersPath)
	return reply.Users, isStale, err
}

// CreateUser creates a user without tokens or roles.
func (c *Client) CreateUser(ctx context.Context, request api.CreateUserRequest) (api.User, error) {
	return write[api.User](ctx, c, http.MethodPost, usersPath, request)
}

// SetAdmin makes user a cluster admin, or ends that.
func (c *Client) SetAdmin(ctx context.Context, user string, isAdmin bool) (api.User, error) {
	return write[api.User](ctx, c, http.MethodPut, formatUserPath(user, "/admin"), api.SetAdminRequest{IsAdmin: isAdmin})
}

// SetQuota replaces the quota of user.
func (c *Client) SetQuota(ctx context.Context, user string, quota api.Quota) (api.User, error) {
	return write[api.User](ctx, c, http.MethodPut, formatUserPath(user, "/quota"), quota)
}

// ListQuotas returns every user's quota and usage, with those nearest to a limit first.
func (c *Client) ListQuotas(ctx context.Context) (usages []api.QuotaUsage, isStale bool, err error) {
	reply, isStale, err := read[api.QuotaList](ctx, c, "/api/v1/quotas")
	return reply.Users, isStale, err
}

// CreateToken creates a token for user. No later call returns its Secret.
func (c *Client) CreateToken(ctx context.Context, user string, request api.CreateTokenRequest) (api.Token, error) {
	return write[api.Token](ctx, c, http.MethodPost, formatUserPath(user, "/tokens"), request)
}

// RevokeToken deletes one of user's tokens.
func (c *Client) RevokeToken(ctx context.Context, user, tokenID string) (api.User, error) {
	return write[api.User](ctx, c, http.MethodDelete, formatUserPath(user, "/tokens/"+url.PathEscape(tokenID)), nil)
}

// ResumeTokens ends the suspension that a restore has put on user's tokens.
func (c *Client) ResumeTokens(ctx context.Context, user string) (api.User, error) {
	return write[api.User](ctx, c, http.MethodPost, formatUserPath(user, "/resume"), nil)
}

// OffboardUser removes user's tokens and roles, and releases their locks in
// every repository.
func (c *Client) OffboardUser(ctx context.Context, user string) (api.OffboardReply, error) {
	return write[api.OffboardReply](ctx, c, http.MethodPost, formatUserPath(user, "/offboard"), nil)
}

// ListRepositories returns the repositories that the user can read.
func (c *Client) ListRepositories(ctx context.Context) (repositories []api.Repository, isStale bool, err error) {
	reply, isStale, err := read[api.RepositoryList](ctx, c, repositoriesPath)
	return reply.Repositories, isStale, err
}

// CreateRepository creates the empty repository that Config.Repository names.
func (c *Client) CreateRepository(ctx context.Context, settings api.RepositorySettings) (api.Repository, error) {
	request := api.CreateRepositoryRequest{Name: c.config.Repository, RequiresBase: &settings.RequiresBase}
	return write[api.Repository](ctx, c, http.MethodPost, repositoriesPath, request)
}

// GetRepository returns the repository's settings.
func (c *Client) GetRepository(ctx context.Context) (repository api.Repository, isStale bool, err error) {
	return read[api.Repository](ctx, c, c.formatAPIPath(""))
}

// SetSettings replaces the repository's settings.
func (c *Client) SetSettings(ctx context.Context, settings api.RepositorySettings) (api.Repository, error) {
	return write[api.Repository](ctx, c, http.MethodPut, c.formatAPIPath("/settings"), settings)
}

// ListRoles returns the role of each user and group with access to the repository.
func (c *Client) ListRoles(ctx context.Context) (list api.RoleList, isStale bool, err error) {
	return read[api.RoleList](ctx, c, c.formatAPIPath("/roles"))
}

// SetRole sets the role of user, which may name a group, in the repository.
func (c *Client) SetRole(ctx context.Context, user string, role api.Role) error {
	_, err := write[api.SetRoleRequest](ctx, c, http.MethodPut, c.formatAPIPath("/roles/"+url.PathEscape(user)), api.SetRoleRequest{Role: role})
	return err
}

// ListMembers returns the answering replica's view of the cluster's members.
func (c *Client) ListMembers(ctx context.Context) (members []api.MemberStatus, isStale bool, err error) {
	reply, isStale, err := read[api.MemberList](ctx, c, membersPath)
	return reply.Members, isStale, err
}

// AddMember lets a new replica join the cluster.
func (c *Client) AddMember(ctx context.Context, member api.Member) ([]api.MemberStatus, error) {
	reply, err := write[api.MemberList](ctx, c, http.MethodPost, membersPath, member)
	return reply.Members, err
}

// RemoveMember removes the replica name from the cluster, once a majority of the remaining voters has every
// object. That can take hours, so use a client without an AttemptTimeout.
func (c *Client) RemoveMember(ctx context.Context, name string) ([]api.MemberStatus, error) {
	return c.removeMember(ctx, name, "")
}

// RemoveMemberSkippingLost is RemoveMember that gives up the objects that only unreachable members can have.
func (c *Client) RemoveMemberSkippingLost(ctx context.Context, name string) ([]api.MemberStatus, error) {
	return c.removeMember(ctx, name, "?skip_lost=true")
}

func (c *Client) removeMember(ctx context.Context, name, query string) ([]api.MemberStatus, error) {
	reply, err := write[api.MemberList](ctx, c, http.MethodDelete, membersPath+"/"+url.PathEscape(name)+query, nil)
	return reply.Members, err
}
