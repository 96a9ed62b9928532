package clone

import (
	"fmt"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/command/setup"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options Options
	command := &cobra.Command{
		Use:   "clone URL [DESTINATION]",
		Short: "Get a working copy with only the directories that you need",
		Long: fmt.Sprintf(`Get a working copy with only the directories that you need, and set it up.

Without --dir, a repository of up to %d files is checked out whole, and a larger
one with its top-level files only.`, MaxDefaultCheckout),
		Example: "  git causal clone https://git.example/game.git --dir Maps --dir Props/Harbor",
		Args:    cobra.RangeArgs(1, 2),
	}
	command.Flags().StringArrayVarP(&options.Directories, "dir", "d", nil, "`directory` to check out; may be repeated")
	command.Flags().BoolVar(&options.IsFull, "all", false, "check out every directory")
	command.Flags().StringVarP(&options.Branch, "branch", "b", "", "`branch` to check out")
	command.Flags().BoolVar(&options.IsSingleBranch, "single-branch", false,
		fmt.Sprintf("fetch other branches on demand, as with over %d branches", MaxClonedBranches))
	command.MarkFlagsMutuallyExclusive("dir", "all")
	readToken := setup.AddSetupFlags(a, command, &options.SetupOptions)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.URL = arguments[0]; len(arguments) > 1 {
			options.Destination = arguments[1]
		}
		if err := readToken(); err != nil {
			return err
		}
		result, err := Clone(command.Context(), options, a.Printer)
		if err != nil {
			return err
		}
		return output.PrintResult(a.Printer, result, setup.RenderSetup)
	}
	return command
}
