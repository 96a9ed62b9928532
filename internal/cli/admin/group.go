package admin

import (
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

func newUserGroupCommand() *cobra.Command {
	var remote connection
	add := remote.newCommand("add GROUP USER...", "Add users to a group, which is created if it is new",
		func(command *cobra.Command, server *client.Client, arguments []string) error {
			_, err := server.EditGroup(command.Context(), arguments[0], api.EditGroupRequest{Add: arguments[1:]})
			return err
		})
	remove := remote.newCommand("remove GROUP USER...", "Remove users from a group",
		func(command *cobra.Command, server *client.Client, arguments []string) error {
			_, err := server.EditGroup(command.Context(), arguments[0], api.EditGroupRequest{Remove: arguments[1:]})
			return err
		})
	add.Args, remove.Args = cobra.MinimumNArgs(2), cobra.MinimumNArgs(2)
	command := newGroupCommand("group", "Manage groups of users", add, remove,
		remote.newCommand("list", "List the groups, with their roles and members", listGroups))
	remote.addFlags(command)
	return command
}

func listGroups(command *cobra.Command, server *client.Client, _ []string) error {
	groups, isStale, err := server.ListGroups(command.Context())
	if err != nil {
		return err
	}
	var rows [][]string
	for _, group := range groups {
		var roles []string
		for _, repository := range slices.Sorted(maps.Keys(group.Roles)) {
			roles = append(roles, repository+"="+string(group.Roles[repository]))
		}
		rows = append(rows, []string{group.Name, formatCell(roles), formatCell(group.Members)})
	}
	return printTable(command, isStale, []string{"GROUP", "ROLES", "MEMBERS"}, rows)
}

// formatCell returns values as one cell of a table.
func formatCell(values []string) string {
	if len(values) == 0 {
		return "-"
	}
	return strings.Join(values, ",")
}
