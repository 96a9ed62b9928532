package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
)

func newPurgeCommand() *cobra.Command {
	var remote connection
	var reason string
	var isDryRun bool
	command := remote.newCommand("purge REPO OBJECT_ID...", "Delete LFS objects from every replica for good",
		func(command *cobra.Command, server *client.Client, arguments []string) error {
			if !isDryRun && strings.TrimSpace(reason) == "" {
				return errors.New("a purge needs --reason TEXT for the audit log")
			}
			request := api.PurgeRequest{ObjectIDs: arguments[1:], Reason: reason, DryRun: true}
			report, err := server.Purge(command.Context(), request)
			if err != nil {
				return err
			}
			if err := printUses(command, report.Objects); err != nil {
				return err
			}
			if slices.ContainsFunc(report.Objects, api.PurgeTarget.IsBlocked) {
				return errors.New("nothing was purged, because a head or a trunk's version cannot be: first replace or delete those files, or retract their edits")
			}
			if isDryRun {
				command.PrintErrln("This was a dry run, and nothing was purged.")
				return nil
			}
			request.DryRun = false
			if report, err = server.Purge(command.Context(), request); err == nil {
				printPurgeResult(command, report)
			}
			return err
		})
	command.Long = "Delete LFS objects from every replica for good, after listing the files that point to them.\n\n" +
		"OBJECT_ID is the SHA-256 in a pointer, as \"git lfs ls-files --long --all\" prints it. If the head\n" +
		"of a chain or a trunk has one of the objects, none is purged. Commits do not change."
	command.Args = func(command *cobra.Command, arguments []string) error {
		return requireArguments(max(2, len(arguments)))(command, arguments)
	}
	command.Flags().StringVar(&reason, "reason", "", "`TEXT` for the audit log, which everyone who asks for the content also sees")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only list the files; the exit code is 1 if the purge would be refused")
	remote.addFlags(command)
	return command
}

func printUses(command *cobra.Command, targets []api.PurgeTarget) error {
	var rows [][]string
	for _, target := range targets {
		addRow := func(use, location, path string) {
			rows = append(rows, []string{target.OID[:min(len(target.OID), digestDisplayLength)], formatBytes(target.Size), use, location, path})
		}
		switch {
		case target.WasPurged:
			addRow("already purged", "-", "-")
		case target.IsUnknown:
			addRow("unknown", "-", "-")
		case target.UseCount == 0:
			addRow("at no tip", "-", "-")
		}
		for _, use := range target.Uses {
			location := explain.FormatName(use.Ref)
			if use.Kind == api.UseHead {
				location = "scope " + explain.FormatName(use.Scope)
			}
			addRow(string(use.Kind), location, explain.FormatName(use.Path))
		}
		if omittedCount := target.UseCount - len(target.Uses); omittedCount > 0 {
			addRow(fmt.Sprintf("%d more", omittedCount), "-", "-")
		}
	}
	return printTable(command, false, []string{"OBJECT", "SIZE", "USE", "WHERE", "PATH"}, rows)
}

func printPurgeResult(command *cobra.Command, report api.PurgeReport) {
	command.PrintErrf("LFS objects purged: %d.\n", len(report.Objects))
	for _, target := range report.Objects {
		if target.IsUnknown {
			command.PrintErrf("warning: this restored cluster has never had LFS object %s, and now refuses its upload. Check that id.\n", target.OID)
		}
	}
	for _, replica := range report.PendingReplicas {
		command.PrintErrf("warning: replica %s may still have its copies (%s). It deletes them by itself; repeat the command to check.\n", replica.Name, replica.Error)
	}
	command.PrintErrln("Clones keep their copies. A backup directory keeps its own until you run:  causald backup DIR")
}
