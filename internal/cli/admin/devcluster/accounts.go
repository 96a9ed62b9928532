package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/timing"
)

const (
	// RepositoryName is the repository that a new cluster has.
	RepositoryName = "game"
	// AdminName is the cluster admin.
	AdminName = "admin"

	pollInterval = 20 * time.Millisecond
	probeTimeout = 5 * time.Second
	// setupRetryTimeout lets account creation outlast a change of leader.
	setupRetryTimeout = 30 * time.Second
)

// WriterNames are the users who have the write role in RepositoryName.
var WriterNames = []string{"alice", "bob", "carol"}

// NewClientConfig returns the configuration of a client that makes one attempt
// at one replica. user is a key of Tokens.
func (c *Cluster) NewClientConfig(replicaName, repository, user string) client.Config {
	return client.Config{
		ReplicaURLs: []string{c.GetReplica(replicaName).URL},
		Repository:  repository,
		User:        user,
		Token:       c.Tokens[user],
		HTTPClient:  c.options.HTTPClient,
	}
}

// newAdminClient returns a client that tries every replica and retries.
func (c *Cluster) newAdminClient(repository string) (*client.Client, error) {
	settings := c.NewClientConfig(c.Replicas[0].Name, repository, AdminName)
	settings.RetryTimeout = setupRetryTimeout
	for _, replica := range c.Replicas[1:] {
		settings.ReplicaURLs = append(settings.ReplicaURLs, replica.URL)
	}
	return client.New(settings)
}

// CreateRepository creates a repository in which WriterNames have the write
// role. If the repository exists, it only sets the roles.
func (c *Cluster) CreateRepository(ctx context.Context, name string) error {
	admin, err := c.newAdminClient(name)
	if err != nil {
		return err
	}
	if _, err := admin.CreateRepository(ctx, api.RepositorySettings{RequiresBase: c.options.RequiresBase}); err != nil && api.GetCode(err) != api.CodeConflict {
		return err
	}
	for _, user := range WriterNames {
		if err := admin.SetRole(ctx, user, api.RoleWrite); err != nil {
			return err
		}
	}
	return nil
}

// createAccounts fills Tokens. It can be repeated after an interruption.
func (c *Cluster) createAccounts(ctx context.Context) error {
	adminToken, err := c.requestAdminToken(ctx)
	if err != nil {
		return err
	}
	c.Tokens = map[string]string{AdminName: adminToken}
	admin, err := c.newAdminClient(RepositoryName)
	if err != nil {
		return err
	}
	for _, user := range WriterNames {
		if _, err := admin.CreateUser(ctx, api.CreateUserRequest{Name: user}); err != nil && api.GetCode(err) != api.CodeConflict {
			return err
		}
		token, err := admin.CreateToken(ctx, user, api.CreateTokenRequest{Label: "dev"})
		if err != nil {
			return err
		}
		c.Tokens[user] = token.Secret
	}
	if err := c.CreateRepository(ctx, RepositoryName); err != nil {
		return err
	}
	// The probe's read barrier brings the accounts to every replica.
	return c.WaitUntilReady(ctx, c.Replicas...)
}

// WaitUntilReady returns when each of replicas has caught up and passed a read
// barrier. It fails as soon as one of them is down.
func (c *Cluster) WaitUntilReady(ctx context.Context, replicas ...*Replica) error {
	for _, replica := range replicas {
		for !c.isReady(ctx, replica) {
			for _, other := range replicas {
				if !other.IsRunning() {
					return fmt.Errorf("replica %s exited; %s ends with:\n%s", other.Name, other.LogPath, other.ReadLogTail())
				}
			}
			if !timing.Sleep(ctx, pollInterval) {
				return fmt.Errorf("replica %s is not ready: %w; %s ends with:\n%s", replica.Name, ctx.Err(), replica.LogPath, replica.ReadLogTail())
			}
		}
	}
	return nil
}

func (c *Cluster) isReady(ctx context.Context, replica *Replica) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, replica.URL+"/readyz?quorum", nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := cmp.Or(c.options.HTTPClient, http.DefaultClient).Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
