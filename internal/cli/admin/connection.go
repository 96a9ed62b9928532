package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/server/config"
)

// retryTimeout lets a command outlast a change of leader.
const retryTimeout = 3 * time.Second

// connection holds the flags that select a server and an account.
type connection struct {
	serverURL    string
	user         string
	tokenFile    string
	devDirectory string
}

// addFlags registers the flags on command and its subcommands. A token is never
// an argument, where other users of the machine could read it.
func (c *connection) addFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&c.serverURL, "server", "",
		fmt.Sprintf("`URL` of any replica (default $CAUSAL_SERVER, or http://127.0.0.1:%d)", config.DefaultHTTPPort))
	flags.StringVar(&c.user, "user", "", "`NAME` to log in with (default $CAUSAL_USER, or admin)")
	flags.StringVar(&c.tokenFile, "token-file", "", "`FILE` that holds the token (default: the value of $CAUSAL_TOKEN)")
	flags.StringVar(&c.devDirectory, "dev", "", "take the URL and token from the cluster that \"causald dev\" runs in `DIR`")
}

// getClientConfig resolves the flags and the environment. repository may be empty.
func (c *connection) getClientConfig(repository string) (client.Config, error) {
	serverURL := cmp.Or(os.Getenv("CAUSAL_SERVER"), fmt.Sprintf("http://127.0.0.1:%d", config.DefaultHTTPPort))
	user := cmp.Or(c.user, os.Getenv("CAUSAL_USER"), devcluster.AdminName)
	token := os.Getenv("CAUSAL_TOKEN")
	if c.devDirectory != "" {
		manifest, err := devcluster.ReadManifest(c.devDirectory)
		if err != nil || len(manifest.Replicas) == 0 {
			return client.Config{}, errors.Join(fmt.Errorf("no cluster is ready in %s", c.devDirectory), err)
		}
		serverURL, token = manifest.Replicas[0].URL, manifest.Users[user]
	}
	if c.tokenFile != "" {
		text, err := os.ReadFile(c.tokenFile)
		if err == nil {
			token, err = client.ReadToken(bytes.NewReader(text))
		}
		if err != nil {
			return client.Config{}, fmt.Errorf("read --token-file: %w", err)
		}
	}
	if token = strings.TrimSpace(token); token == "" {
		return client.Config{}, fmt.Errorf("no token for user %s: set CAUSAL_TOKEN, or pass --token-file or --dev", user)
	}
	return client.Config{
		ReplicaURLs:  []string{cmp.Or(c.serverURL, serverURL)},
		Repository:   repository,
		User:         user,
		Token:        token,
		RetryTimeout: retryTimeout,
	}, nil
}

// callServer calls run with the result of getClientConfig. The command's context ends if the replica stops answering.
func (c *connection) callServer(command *cobra.Command, repository string, run func(client.Config) error) error {
	settings, err := c.getClientConfig(repository)
	if err != nil {
		return err
	}
	probe := func(ctx context.Context) bool { return probeReplica(ctx, settings.ReplicaURLs[0]) }
	return runWithWatchdog(command.Context(), probe, func(ctx context.Context) error {
		command.SetContext(ctx)
		return run(settings)
	})
}

// clientAction is the body of a command that calls the server.
type clientAction func(command *cobra.Command, server *client.Client, arguments []string) error

// newCommand returns a command that calls action. usage is its name followed by
// one word per argument. An argument called REPO must be the first, and selects
// the client's repository.
func (c *connection) newCommand(usage, description string, action clientAction) *cobra.Command {
	argumentNames := strings.Fields(usage)[1:]
	return &cobra.Command{
		Use:   usage,
		Short: description,
		Args:  requireArguments(len(argumentNames)),
		RunE: func(command *cobra.Command, arguments []string) error {
			var repository string
			if len(arguments) > 0 && argumentNames[0] == "REPO" {
				repository = arguments[0]
			}
			return c.callServer(command, repository, func(settings client.Config) error {
				server, err := client.New(settings)
				if err != nil {
					return err
				}
				return action(command, server, arguments)
			})
		},
	}
}
