package admin

import (
	"time"

	"github.com/spf13/cobra"

	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
)

func newPushLogCommand(remote *connection) *cobra.Command {
	var query client.PushLogQuery
	var startsAtOldest bool
	command := remote.newCommand("pushes REPO", "List the newest ref updates and their pushers, in commit order",
		func(command *cobra.Command, server *client.Client, _ []string) error {
			query.IsNewest = query.Cursor == "" && !startsAtOldest
			page, isStale, err := server.ListPushes(command.Context(), query)
			if err != nil {
				return err
			}
			var rows [][]string
			for _, entry := range page.Entries {
				rows = append(rows, []string{
					entry.Cursor, entry.Time.Format(time.RFC3339), entry.User, string(entry.Kind), explain.FormatName(entry.Ref), entry.Before, entry.After,
				})
			}
			if page.HasGap {
				command.PrintErrln("warning: some entries after the cursor have expired")
			}
			if page.IsRewound {
				command.PrintErrln("warning: the cluster was restored or recovered after the cursor, which may have undone earlier entries")
			}
			if page.HasMore {
				defer command.PrintErrln("more entries follow: pass --after " + page.NextCursor)
			}
			return printTable(command, isStale, []string{"CURSOR", "TIME", "USER", "KIND", "REF", "BEFORE", "AFTER"}, rows)
		})
	command.Flags().StringVar(&query.Cursor, "after", "", "list the entries after `CURSOR`")
	command.Flags().BoolVar(&startsAtOldest, "oldest", false, "start at the oldest retained entry")
	command.Flags().IntVar(&query.Limit, "limit", 100, "list at most `COUNT` entries, up to 1000")
	command.MarkFlagsMutuallyExclusive("after", "oldest")
	return command
}
