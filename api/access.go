package api

import "time"

// Group is a named set of users. Groups and users share one namespace.
type Group struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
	// Roles is keyed by repository name.
	Roles map[string]Role `json:"roles"`
}

// GroupList is the reply to GET /api/v1/groups.
type GroupList struct {
	Groups []Group `json:"groups"`
}

// EditGroupRequest is the body of POST /api/v1/groups/{group}/members.
type EditGroupRequest struct {
	Add    []string `json:"add,omitempty"`
	Remove []string `json:"remove,omitempty"`
}

// RefAction is a kind of ref update.
type RefAction string

// Kinds of ref update.
const (
	RefActionCreate RefAction = "create"
	RefActionPush   RefAction = "push"  // Any update of an existing ref, forced or not.
	RefActionForce  RefAction = "force" // An update that is not a fast-forward, or any update of a tag.
	RefActionDelete RefAction = "delete"
)

// Rule limits the updates of matching refs or, with Path, the locks and changes of matching files on those refs.
// A request must satisfy every rule that matches it.
type Rule struct {
	// ID is assigned by the server, and never reused in its repository.
	ID uint64 `json:"id"`
	// Ref is a full ref name in which "*" matches any text, including "/".
	Ref string `json:"ref"`
	// Path has the syntax of a line of .gitignore.
	Path string `json:"path,omitempty"`
	// Actions are the updates that a rule without Path limits. Empty means all.
	Actions []RefAction `json:"actions,omitempty"`
	// Allow has users and groups. Empty means nobody, or every writer if the rule has RequiredStatuses.
	Allow []string `json:"allow,omitempty"`
	// RequiredStatuses are the contexts that must have StatusSuccess on the pushed revision.
	RequiredStatuses []string `json:"required_statuses,omitempty"`
	// StatusAuthors has the users and groups whose statuses count. Empty means every writer.
	StatusAuthors []string `json:"status_authors,omitempty"`
	// ExcludesPusher ignores the statuses of the user who pushes, and of those who pushed a commit or an edit that the ref gains.
	ExcludesPusher bool `json:"excludes_pusher,omitempty"`
}

// RuleList is the reply to GET {repository}/rules.
type RuleList struct {
	Rules []Rule `json:"rules"`
}

// StatusState is the result that a CommitStatus reports.
type StatusState string

// States of a CommitStatus.
const (
	StatusPending StatusState = "pending"
	StatusSuccess StatusState = "success"
	StatusFailure StatusState = "failure"
)

// CommitStatus is one user's latest result of one check of a commit.
type CommitStatus struct {
	// Context names the check. The server stores it in lower case.
	Context     string      `json:"context"`
	State       StatusState `json:"state"`
	Description string      `json:"description,omitempty"`
	// Author and Time are assigned by the server.
	Author string    `json:"author"`
	Time   time.Time `json:"time,omitzero"`
}

// CommitStatusList is the reply to GET {repository}/statuses/{revision}, oldest first.
type CommitStatusList struct {
	Statuses []CommitStatus `json:"statuses"`
}
