package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"causal.example/causal/api"
)

const groupsPath = "/api/v1/groups"

// ListGroups returns all groups.
func (c *Client) ListGroups(ctx context.Context) (groups []api.Group, isStale bool, err error) {
	reply, isStale, err := read[api.GroupList](ctx, c, groupsPath)
	return reply.Groups, isStale, err
}

// EditGroup adds and removes members. It creates the group if it is new and request removes nobody.
func (c *Client) EditGroup(ctx context.Context, group string, request api.EditGroupRequest) (api.Group, error) {
	return write[api.Group](ctx, c, http.MethodPost, groupsPath+"/"+url.PathEscape(group)+"/members", request)
}

// ListRules returns the repository's rules, oldest first.
func (c *Client) ListRules(ctx context.Context) (rules []api.Rule, isStale bool, err error) {
	reply, isStale, err := read[api.RuleList](ctx, c, c.formatAPIPath("/rules"))
	return reply.Rules, isStale, err
}

// AddRule returns rule with its ID.
func (c *Client) AddRule(ctx context.Context, rule api.Rule) (api.Rule, error) {
	return write[api.Rule](ctx, c, http.MethodPost, c.formatAPIPath("/rules"), rule)
}

// RemoveRule returns the rule that it has removed.
func (c *Client) RemoveRule(ctx context.Context, id uint64) (api.Rule, error) {
	return write[api.Rule](ctx, c, http.MethodDelete, c.formatAPIPath("/rules/"+strconv.FormatUint(id, 10)), nil)
}

// ListStatuses returns the statuses of the commit with the full id revision, oldest first.
func (c *Client) ListStatuses(ctx context.Context, revision string) (statuses []api.CommitStatus, isStale bool, err error) {
	reply, isStale, err := read[api.CommitStatusList](ctx, c, c.formatAPIPath("/statuses/"+url.PathEscape(revision)))
	return reply.Statuses, isStale, err
}

// SetStatus replaces the user's status of revision in status.Context.
func (c *Client) SetStatus(ctx context.Context, revision string, status api.CommitStatus) (api.CommitStatus, error) {
	return write[api.CommitStatus](ctx, c, http.MethodPost, c.formatAPIPath("/statuses/"+url.PathEscape(revision)), status)
}

// PushLogQuery selects a page of the push log.
type PushLogQuery struct {
	// Cursor is empty for the oldest retained entry.
	Cursor string
	// Limit is the page's maximum entry count, or 0 for the server's default.
	Limit int
	// IsNewest selects the last entries of the log. It excludes Cursor.
	IsNewest bool
}

// ListPushes returns a page of the repository's push log.
func (c *Client) ListPushes(ctx context.Context, query PushLogQuery) (page api.PushLog, isStale bool, err error) {
	values := url.Values{"cursor": {query.Cursor}, "limit": {strconv.Itoa(query.Limit)}, "newest": {strconv.FormatBool(query.IsNewest)}}
	return read[api.PushLog](ctx, c, c.formatAPIPath("/pushes?"+values.Encode()))
}
