package admin

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

func newWebhookCommand(remote *connection) *cobra.Command {
	return newGroupCommand("webhook", "Manage the receivers of pushes, locks and retracts",
		newAddWebhookCommand(remote),
		remote.newCommand("list REPO", "List a repository's webhooks and the state of their delivery", listWebhooks),
		remote.newCommand("remove REPO ID", "Remove a webhook, and drop its undelivered events", removeWebhook),
	)
}

func newAddWebhookCommand(remote *connection) *cobra.Command {
	var events []string
	command := remote.newCommand("add REPO URL", "Add a webhook and print its signing secret, which is shown only once",
		func(command *cobra.Command, server *client.Client, arguments []string) error {
			request := api.AddWebhookRequest{URL: arguments[1]}
			for _, event := range events {
				request.Events = append(request.Events, api.WebhookEvent(event))
			}
			added, err := server.AddWebhook(command.Context(), request)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), added.Secret)
			return err
		})
	command.Flags().StringSliceVar(&events, "event", nil, "send only this `EVENT`: push, lock or retract (repeatable; default all)")
	return command
}

func listWebhooks(command *cobra.Command, server *client.Client, _ []string) error {
	webhooks, isStale, err := server.ListWebhooks(command.Context())
	if err != nil {
		return err
	}
	formatTime := func(moment time.Time) string {
		if moment.IsZero() {
			return "-"
		}
		return moment.Format(time.RFC3339)
	}
	var rows [][]string
	for _, hook := range webhooks {
		var events []string
		for _, event := range hook.Events {
			events = append(events, string(event))
		}
		status, gap := "ok", formatTime(hook.GapReportedAt)
		if hook.LastError != "" {
			status = "failing since " + formatTime(hook.FailingSince)
		}
		if hook.HasGap {
			gap = "now"
		}
		rows = append(rows, []string{
			strconv.FormatUint(hook.ID, 10), hook.URL, formatCell(events), status,
			formatTime(hook.DeliveredAt), formatTime(hook.PendingSince), gap, cmp.Or(hook.LastError, "-"),
		})
	}
	return printTable(command, isStale, []string{"ID", "URL", "EVENTS", "STATE", "LAST DELIVERY", "OLDEST PENDING", "LOST EVENTS", "ERROR"}, rows)
}

func removeWebhook(command *cobra.Command, server *client.Client, arguments []string) error {
	id, err := strconv.ParseUint(arguments[1], 10, 64)
	if err != nil {
		return fmt.Errorf("ID %q is not a number from \"causald repo webhook list\"", arguments[1])
	}
	_, err = server.RemoveWebhook(command.Context(), id)
	return err
}
