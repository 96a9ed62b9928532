// Package connection is the API client of one command, with its credentials, its failover between replicas and
// its early reads.
package connection

import (
	"context"
	"errors"
	"io"
	"time"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

const (
	// MaxAttempts bounds the repetitions of a step that lost a race with other users.
	MaxAttempts = 5
	// MaxListedLocks bounds the files that one message names.
	MaxListedLocks = 20
	// ViewRefreshGrace is how long a finished lock request waits for the view's
	// refresh. A view that needs longer resumes at the next command.
	ViewRefreshGrace = 20 * time.Millisecond
)

// FormatIDs applies FormatID to each of ids.
func FormatIDs(ids []oid.ID) []string { return sliceutil.MapSlice(ids, FormatID) }

// Connection is the API client of one command, with the replica that Git uses beside it.
type Connection struct {
	*client.Client
	Remote      *remote.Remote
	Credentials remote.Credentials
	Early       earlyReads
	// LocalGit is the repository's runner without the settings of one replica.
	LocalGit gitcli.Runner
	// HasCheckedMissingWork reports that the command has told the user of missing work itself.
	HasCheckedMissingWork bool

	repo *gitrepo.Repository
	// gitReplicaURL is the replica that repo.Git uses.
	gitReplicaURL string
}

// NewConnection points repo.Git at the first replica. It sends no request.
func NewConnection(ctx context.Context, repo *gitrepo.Repository, origin *remote.Remote, credentials remote.Credentials) (*Connection, error) {
	apiClient, err := origin.NewClient(ctx, credentials)
	if err != nil {
		return nil, err
	}
	c := &Connection{Client: apiClient, Remote: origin, Credentials: credentials, LocalGit: repo.Git, repo: repo}
	c.Early.server = apiClient
	c.FollowReplica()
	return c, nil
}

// FollowReplica points git at the replica that last answered the API client.
// No other goroutine may use the working copy meanwhile.
func (c *Connection) FollowReplica() { c.UseReplica(c.GetReplicaURL()) }

// RunWithFailover repeats download if git fails and another replica answers now.
func (c *Connection) RunWithFailover(ctx context.Context, download func() error) error {
	err := download()
	if _, isGitError := errors.AsType[*gitcli.Error](err); !isGitError {
		return err
	}
	if _, _, probeError := c.ListScopes(ctx); probeError != nil || c.GetReplicaURL() == c.gitReplicaURL {
		return err
	}
	c.FollowReplica()
	return download()
}

// FetchCommits fetches branches and revisions, from another replica if the first one fails.
func (c *Connection) FetchCommits(ctx context.Context, branches []string, revisions []oid.ID) error {
	return c.RunWithFailover(ctx, func() error { return gittransfer.Fetch(ctx, c.repo, branches, revisions) })
}

// StartEarlyFetch downloads the new commits of branches into memory, beside the lock request whose refusal would ask for them.
func (c *Connection) StartEarlyFetch(ctx context.Context, branches ...string) {
	if fetch := gittransfer.PrepareSpeculativeFetch(ctx, c.repo, branches); fetch != nil {
		c.Early.pack.start(c.gitReplicaURL, func() (gittransfer.SpeculativePack, bool, error) {
			pack, err := fetch()
			return pack, false, err
		})
	}
}

// StoreEarlyFetch adds those commits to the clone. It does not wait for a replica that the API client has left.
// After any failure the commits are still missing, so the caller's own fetch gets them.
func (c *Connection) StoreEarlyFetch(ctx context.Context) {
	if reply := c.Early.pack.takeReply(func(url string) bool { return url == c.GetReplicaURL() }); reply != nil && reply.err == nil {
		_ = reply.value.Store(ctx, c.repo)
	}
}

// UseReplica points git at replicaURL.
func (c *Connection) UseReplica(replicaURL string) {
	c.gitReplicaURL = replicaURL
	c.repo.Git = c.Remote.ConfigureGit(c.LocalGit, c.repo.Remote, replicaURL, c.Credentials)
	if c.Remote.HasPushURL(c.repo.Remote) {
		c.repo.PushURL = c.Remote.GetGitURL(replicaURL)
	}
	// Without the credential helper, the server judges "git lfs lock" by the user's last listing of refs.
	if c.Remote.HasOwnHelper() {
		c.repo.Post = NewPostFunc(c.Client, replicaURL)
	}
}

// NewPostFunc returns the function that sends Git requests to replicaURL through server.
func NewPostFunc(server *client.Client, replicaURL string) gitrepo.PostFunc {
	return func(ctx context.Context, service string, body io.Reader, consume func(io.Reader) error) error {
		return server.PostGit(ctx, replicaURL, service, body, consume)
	}
}

// GetBaseRevision returns repo.BaseRevision in the API's form.
func GetBaseRevision(repo *gitrepo.Repository) string { return FormatID(repo.BaseRevision) }

// FormatID returns the API's form of a revision or content, which is empty for zero.
func FormatID(id oid.ID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}
