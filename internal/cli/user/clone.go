package user

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/artist"
)

// addSetupFlags returns a function that completes options after flag parsing.
func (a *application) addSetupFlags(command *cobra.Command, options *artist.SetupOptions) (readToken func() error) {
	flags := command.Flags()
	flags.StringVar(&options.Credentials.User, "user", "", "your `login`")
	readsToken := flags.Bool("token-stdin", false, "read your token from standard input")
	flags.StringArrayVar(&options.ReplicaURLs, "replica", nil, "`URL` of a replica to fail over to, nearest first (default: ask the server)")
	flags.BoolVar(&options.ReplacesPushHook, "replace-push-hook", false,
		"make git push faster in a large repository; git lfs install then reports a foreign hook")
	return func() error {
		if !*readsToken {
			return nil
		}
		token, err := client.ReadToken(a.stdin)
		if options.Credentials.Token = token; err == nil && token == "" {
			return api.Refusef(artist.CodeUsage, "--token-stdin found no token on standard input.")
		}
		return err
	}
}

func (a *application) newCloneCommand() *cobra.Command {
	var options artist.CloneOptions
	command := &cobra.Command{
		Use:   "clone URL [DESTINATION]",
		Short: "Get a working copy with only the directories that you need",
		Long: fmt.Sprintf(`Get a working copy with only the directories that you need, and set it up.

Without --dir, a repository of up to %d files is checked out whole, and a larger
one with its top-level files only.`, artist.MaxDefaultCheckout),
		Example: "  git causal clone https://git.example/game.git --dir Maps --dir Props/Harbor",
		Args:    cobra.RangeArgs(1, 2),
	}
	command.Flags().StringArrayVarP(&options.Directories, "dir", "d", nil, "`directory` to check out; may be repeated")
	command.Flags().BoolVar(&options.IsFull, "all", false, "check out every directory")
	command.Flags().StringVarP(&options.Branch, "branch", "b", "", "`branch` to check out")
	command.Flags().BoolVar(&options.IsSingleBranch, "single-branch", false,
		fmt.Sprintf("fetch other branches on demand, as with over %d branches", artist.MaxClonedBranches))
	command.MarkFlagsMutuallyExclusive("dir", "all")
	readToken := a.addSetupFlags(command, &options.SetupOptions)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.URL = arguments[0]; len(arguments) > 1 {
			options.Destination = arguments[1]
		}
		if err := readToken(); err != nil {
			return err
		}
		result, err := artist.Clone(command.Context(), options, a.printer)
		if err != nil {
			return err
		}
		return printResult(a.printer, result, renderSetup)
	}
	return command
}

func (a *application) newSetupCommand() *cobra.Command {
	var options artist.SetupOptions
	command := &cobra.Command{
		Use:   "setup",
		Short: "Sign in, and prepare an existing clone for Git LFS and editor plugins",
		Args:  cobra.NoArgs,
	}
	readToken := a.addSetupFlags(command, &options)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := readToken(); err != nil {
			return err
		}
		result, err := artist.Setup(command.Context(), "", options, a.printer)
		if err != nil {
			return err
		}
		return printResult(a.printer, result, renderSetup)
	}
	return command
}

func renderSetup(w *textWriter, result artist.SetupResult) {
	w.printf("%s is ready. You are signed in as %s.", result.Directory, result.User)
	if fallbacks := result.ReplicaURLs[1:]; len(fallbacks) > 0 {
		w.printf("If %s is down, it uses %s.", result.ReplicaURLs[0], strings.Join(fallbacks, " or "))
	}
	if omitted := result.OmittedDirectories; len(omitted) > 0 {
		list := strings.Join(omitted[:min(len(omitted), maxListedItems)], ", ")
		if len(omitted) > maxListedItems {
			list += fmt.Sprintf(" and %d more", len(omitted)-maxListedItems)
		}
		w.printf("Not checked out: %s.", list)
		w.printf("Add a directory:  git causal download DIRECTORY")
	}
}
