package admin

import (
	"time"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
)

func newStatusCommand(remote *connection) *cobra.Command {
	var description string
	set := remote.newCommand("set REPO REVISION CONTEXT STATE", "Set your status of a commit: pending, success or failure",
		func(command *cobra.Command, server *client.Client, arguments []string) error {
			status := api.CommitStatus{Context: arguments[2], State: api.StatusState(arguments[3]), Description: description}
			_, err := server.SetStatus(command.Context(), arguments[1], status)
			return err
		})
	set.Flags().StringVar(&description, "description", "", "one line of `TEXT`, such as the address of the build's log")
	return newGroupCommand("status", "Manage commit statuses", set,
		remote.newCommand("list REPO REVISION", "List the statuses of a commit, oldest first", listStatuses))
}

func listStatuses(command *cobra.Command, server *client.Client, arguments []string) error {
	statuses, isStale, err := server.ListStatuses(command.Context(), arguments[1])
	if err != nil {
		return err
	}
	var rows [][]string
	for _, status := range statuses {
		rows = append(rows, []string{
			explain.FormatName(status.Context), string(status.State), status.Author, status.Time.UTC().Format(time.RFC3339), explain.FormatName(status.Description),
		})
	}
	return printTable(command, isStale, []string{"CONTEXT", "STATE", "AUTHOR", "TIME", "DESCRIPTION"}, rows)
}
