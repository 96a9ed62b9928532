package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/server/provision"
)

const bootstrapTimeout = 30 * time.Second

func newUserCommand() *cobra.Command {
	var remote connection
	command := newGroupCommand("user", "Manage users and their tokens",
		newUserAddCommand(&remote),
		remote.newCommand("list", "List users with their roles", listUsers),
		remote.newCommand("promote NAME", "Make a user a cluster admin", newSetAdminAction(true)),
		remote.newCommand("demote NAME", "End a user's cluster admin rights", newSetAdminAction(false)),
		remote.newCommand("offboard NAME", "Remove a user's tokens and roles, and release all their locks", offboardUser),
		newUserQuotaCommand(&remote),
		remote.newCommand("usage", "List how much of their quotas the users take, the highest first", listQuotaUsages),
		newUserResumeCommand(&remote),
		newUserLinkCommand(&remote),
		remote.newCommand("unlink NAME", "End a user's sign-in at the identity provider, with its tokens and groups", unlinkUser),
		newUserBootstrapCommand(),
		newGroupCommand("token", "Manage a user's tokens",
			newTokenCreateCommand(&remote),
			remote.newCommand("list NAME", "List a user's tokens", listTokens),
			remote.newCommand("revoke NAME TOKEN_ID", "Revoke a token", revokeToken),
		),
	)
	remote.addFlags(command)
	return command
}

// tokenOptions holds the flags of a new token.
type tokenOptions struct {
	label      string
	lifetime   time.Duration
	isReadOnly bool
}

func (o *tokenOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.label, "label", "", "`TEXT` that tells the user's tokens apart")
	command.Flags().DurationVar(&o.lifetime, "expires-in", 0, "lifetime of the token, such as 720h (default: the longest allowed, which for an admin has no expiry)")
	command.Flags().BoolVar(&o.isReadOnly, "read-only", false, "limit the token to the read role")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("expires-in") && o.lifetime < time.Second {
			return errors.New("--expires-in must be at least 1s")
		}
		return nil
	}
}

// createToken prints the secret of a new token for the user arguments[0].
func (o *tokenOptions) createToken(command *cobra.Command, server *client.Client, arguments []string) error {
	request := api.CreateTokenRequest{Label: o.label, IsReadOnly: o.isReadOnly}
	if o.lifetime != 0 {
		request.ExpiresAt = time.Now().Add(o.lifetime)
	}
	token, err := server.CreateToken(command.Context(), arguments[0], request)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), token.Secret)
	return err
}

func newUserAddCommand(remote *connection) *cobra.Command {
	var options tokenOptions
	var isAdmin bool
	command := remote.newCommand("add NAME", "Create a user and print their first token",
		func(command *cobra.Command, server *client.Client, arguments []string) error {
			if _, err := server.CreateUser(command.Context(), api.CreateUserRequest{Name: arguments[0], IsAdmin: isAdmin}); err != nil {
				return err
			}
			if err := options.createToken(command, server, arguments); err != nil {
				return fmt.Errorf("the user exists now, but their token needs \"causald user token create %s\": %w", arguments[0], err)
			}
			return nil
		})
	options.addFlags(command)
	command.Flags().BoolVar(&isAdmin, "admin", false, "make the user a cluster admin")
	return command
}

func newTokenCreateCommand(remote *connection) *cobra.Command {
	var options tokenOptions
	command := remote.newCommand("create NAME", "Create a token for a user and print it", options.createToken)
	options.addFlags(command)
	return command
}

func newUserResumeCommand(remote *connection) *cobra.Command {
	command := remote.newCommand("resume NAME...", "Make users' tokens work again after a restore", resumeUsers)
	command.Args = cobra.MinimumNArgs(1)
	return command
}

// resumeUsers continues after a name that the backup lacks, such as that of a new employee.
func resumeUsers(command *cobra.Command, server *client.Client, names []string) error {
	var unknownErrors []error
	for _, name := range names {
		_, err := server.ResumeTokens(command.Context(), strings.TrimSpace(strings.TrimPrefix(name, "\ufeff")))
		if api.GetCode(err) == api.CodeNotFound {
			unknownErrors = append(unknownErrors, err)
		} else if err != nil {
			return fmt.Errorf("resume %s: %w", name, err)
		}
	}
	command.PrintErrf("Users resumed: %d\n", len(names)-len(unknownErrors))
	return errors.Join(unknownErrors...)
}

func newUserBootstrapCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "bootstrap NAME",
		Short: "Make NAME a cluster admin and print a token, using a running replica's peer key",
		Long: "Make NAME a cluster admin and print a new token for it.\n\n" +
			"Run it on the machine of a running replica. It needs that replica's peer key\n" +
			"and no token, so it creates the first admin and replaces a lost admin token.\n" +
			"It waits up to " + bootstrapTimeout.String() + " for the replica to start and to reach a majority.",
		Args: requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), bootstrapTimeout)
			defer cancel()
			token, err := provision.RequestAdminToken(ctx, settings, arguments[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), token.Secret)
			return err
		},
	}
	addConfigFlag(command, &configPath)
	return command
}

func newSetAdminAction(isAdmin bool) clientAction {
	return func(command *cobra.Command, server *client.Client, arguments []string) error {
		_, err := server.SetAdmin(command.Context(), arguments[0], isAdmin)
		return err
	}
}

func listUsers(command *cobra.Command, server *client.Client, _ []string) error {
	users, isStale, err := server.ListUsers(command.Context())
	if err != nil {
		return err
	}
	var rows [][]string
	for _, user := range users {
		var roles []string
		for _, repository := range slices.Sorted(maps.Keys(user.Roles)) {
			roles = append(roles, repository+"="+string(user.Roles[repository]))
		}
		rows = append(rows, []string{user.Name, strconv.FormatBool(user.IsAdmin), strconv.Itoa(len(user.Tokens)), strings.Join(roles, ",")})
	}
	return printTable(command, isStale, []string{"NAME", "ADMIN", "TOKENS", "ROLES"}, rows)
}

func offboardUser(command *cobra.Command, server *client.Client, arguments []string) error {
	reply, err := server.OffboardUser(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	command.PrintErrf("Removed the tokens and roles of %s. Locks released: %d\n", arguments[0], reply.ReleasedLockCount)
	for _, edits := range reply.Blocking {
		retract := explain.RetractCommand{User: strings.ToLower(arguments[0]), Scope: edits.Scope}
		command.PrintErrf("Their unlanded edits of %s block other branches in scope %s of repository %s:\n  %s\n"+
			"Land their branches (%s), or void the edits in a clone:  %s\n",
			explain.FormatFileCount(len(edits.Paths)), edits.Scope, edits.Repository, explain.FormatList(edits.Paths),
			explain.FormatList(edits.Branches), explain.BuildRetractCommand(retract))
	}
	return nil
}

func listTokens(command *cobra.Command, server *client.Client, arguments []string) error {
	user, isStale, err := server.GetUserAccount(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	var rows [][]string
	for _, token := range user.Tokens {
		expiry := "never"
		if !token.ExpiresAt.IsZero() {
			expiry = token.ExpiresAt.Format(time.RFC3339)
		}
		if token.IsSuspended {
			expiry = "suspended"
		}
		access := "write"
		if token.IsSession {
			access = "pages"
		} else if token.IsReadOnly {
			access = "read"
		}
		rows = append(rows, []string{token.ID, token.CreatedAt.Format(time.RFC3339), expiry, access, token.Label})
	}
	return printTable(command, isStale, []string{"ID", "CREATED", "EXPIRES", "ACCESS", "LABEL"}, rows)
}

func revokeToken(command *cobra.Command, server *client.Client, arguments []string) error {
	_, err := server.RevokeToken(command.Context(), arguments[0], arguments[1])
	return err
}
