package admin

import (
	"fmt"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

func newUserQuotaCommand(remote *connection) *cobra.Command {
	flags := []struct {
		name, usage string
		selectField func(*api.Quota) *int64
	}{
		{"locks", "live locks in all repositories, and as many queue entries", func(q *api.Quota) *int64 { return &q.LockCount }},
		{"lock-path-bytes", "total length of their paths", func(q *api.Quota) *int64 { return &q.LockPathBytes }},
		{"watches", "open watches at each replica", func(q *api.Quota) *int64 { return &q.WatchCount }},
		{"requests-per-second", "requests to take, check, list or watch locks at each replica", func(q *api.Quota) *int64 { return &q.RequestsPerSecond }},
		{"refs", "branches and tags that the user was the last to push", func(q *api.Quota) *int64 { return &q.RefCount }},
	}
	var given api.Quota
	command := remote.newCommand("quota NAME", "Change a user's quotas", func(command *cobra.Command, server *client.Client, arguments []string) error {
		user, _, err := server.GetUserAccount(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		for _, flag := range flags {
			if command.Flags().Changed(flag.name) {
				*flag.selectField(&user.Quota) = *flag.selectField(&given)
			}
		}
		_, err = server.SetQuota(command.Context(), user.Name, user.Quota)
		return err
	})
	var names []string
	for _, flag := range flags {
		usage := fmt.Sprintf("`COUNT`: %s; 0 selects the default, %d", flag.usage, *flag.selectField(&api.DefaultQuota))
		command.Flags().Int64Var(flag.selectField(&given), flag.name, 0, usage)
		names = append(names, flag.name)
	}
	command.MarkFlagsOneRequired(names...)
	return command
}

func listQuotaUsages(command *cobra.Command, server *client.Client, _ []string) error {
	usages, isStale, err := server.ListQuotas(command.Context())
	if err != nil {
		return err
	}
	formatShare := func(usage, limit int64) string { return fmt.Sprintf("%d/%d", usage, limit) }
	var rows [][]string
	for _, user := range usages {
		rows = append(rows, []string{
			user.User, fmt.Sprintf("%.0f%%", 100*user.GetHighestShare()),
			formatShare(user.Usage.LockCount, user.Quota.LockCount), formatShare(user.Usage.LockPathBytes, user.Quota.LockPathBytes),
			formatShare(user.Usage.WatchCount, user.Quota.WatchCount), formatShare(user.Usage.RequestsPerSecond, user.Quota.RequestsPerSecond),
			formatShare(user.Usage.RefCount, user.Quota.RefCount),
		})
	}
	return printTable(command, isStale, []string{"NAME", "HIGHEST", "LOCKS", "LOCK PATH BYTES", "WATCHES", "REQUESTS/S", "REFS"}, rows)
}
