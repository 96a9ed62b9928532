package admin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

const (
	requireBaseFlag  = "require-base"
	requireBaseUsage = "refuse lock requests that do not name the working copy's revision, as those of a clone without git causal setup"
)

func newRepoCommand() *cobra.Command {
	var remote connection
	var settings api.RepositorySettings
	create := remote.newCommand("create REPO", "Create an empty repository and print its URL",
		func(command *cobra.Command, server *client.Client, _ []string) error {
			if _, err := server.CreateRepository(command.Context(), settings); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), server.GetGitURL())
			return err
		})
	set := remote.newCommand("set REPO", "Change a repository's settings",
		func(command *cobra.Command, server *client.Client, _ []string) error {
			if !command.Flags().Changed(requireBaseFlag) {
				return errors.New("nothing to set: pass --require-base=true or --require-base=false")
			}
			_, err := server.SetSettings(command.Context(), settings)
			return err
		})
	for _, command := range []*cobra.Command{create, set} {
		command.Flags().BoolVar(&settings.RequiresBase, requireBaseFlag, true, requireBaseUsage)
	}
	command := newGroupCommand("repo", "Manage repositories, with their roles and rules", create, set,
		remote.newCommand("list", "List the repositories that you can read", listRepositories),
		remote.newCommand("grant REPO USER_OR_GROUP ROLE", "Set a role: none, read, write or admin", grantRole),
		remote.newCommand("roles REPO", "List the users and groups that have access", listRoles),
		newRuleCommand(&remote), newStatusCommand(&remote), newPushLogCommand(&remote), newWebhookCommand(&remote),
	)
	remote.addFlags(command)
	return command
}

func listRepositories(command *cobra.Command, server *client.Client, _ []string) error {
	repositories, isStale, err := server.ListRepositories(command.Context())
	if err != nil {
		return err
	}
	var rows [][]string
	for _, repository := range repositories {
		rows = append(rows, []string{repository.Name, strconv.FormatBool(repository.RequiresBase)})
	}
	return printTable(command, isStale, []string{"NAME", "REQUIRES BASE"}, rows)
}

func grantRole(command *cobra.Command, server *client.Client, arguments []string) error {
	return server.SetRole(command.Context(), arguments[1], api.Role(arguments[2]))
}

func listRoles(command *cobra.Command, server *client.Client, _ []string) error {
	list, isStale, err := server.ListRoles(command.Context())
	if err != nil {
		return err
	}
	var rows [][]string
	for _, user := range slices.Sorted(maps.Keys(list.Roles)) {
		rows = append(rows, []string{user, string(list.Roles[user])})
	}
	for _, group := range slices.Sorted(maps.Keys(list.GroupRoles)) {
		rows = append(rows, []string{group + " (group)", string(list.GroupRoles[group])})
	}
	return printTable(command, isStale, []string{"USER", "ROLE"}, rows)
}
