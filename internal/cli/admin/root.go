// Package admin implements the commands of causald.
//
// A command prints its result on standard output and everything else on
// standard error, so that a script can capture a token or a table.
package admin

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/buildinfo"
)

// Run executes the command that arguments name, and returns the exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "causald",
		Short:         "A replicated Git and Git LFS server whose locks follow files across branches",
		Version:       buildinfo.FormatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newDevCommand(),
		newInitCommand(),
		newServeCommand(),
		newMemberCommand(),
		newUserCommand(),
		newUserGroupCommand(),
		newRepoCommand(),
		newImportCommand(),
		newVerifyCommand(),
		newGCCommand(),
		newPurgeCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newRecoverCommand(),
		newConfirmDiskCommand(),
	)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "causald:", err)
		return 1
	}
	return 0
}

// newGroupCommand returns a command that only holds subcommands. Unlike
// cobra's default, it fails on an unknown one.
func newGroupCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: description,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

// requireArguments accepts exactly count arguments, and otherwise shows the usage line.
func requireArguments(count int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != count {
			return fmt.Errorf("usage: %s", command.UseLine())
		}
		return nil
	}
}

// printTable prints aligned columns. isStale adds a warning on standard error.
func printTable(command *cobra.Command, isStale bool, header []string, rows [][]string) error {
	if isStale {
		command.PrintErrln("warning: this replica cannot reach a majority, so the list may be out of date")
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, row := range append([][]string{header}, rows...) {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	return table.Flush()
}
