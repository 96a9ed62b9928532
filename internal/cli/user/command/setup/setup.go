// Package setup is "git causal setup".
package setup

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/clonesetup"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/refusal"
)

// AddSetupFlags returns a function that completes options after flag parsing.
func AddSetupFlags(a *invocation.Invocation, command *cobra.Command, options *clonesetup.SetupOptions) (readToken func() error) {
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
		token, err := client.ReadToken(a.Stdin)
		if options.Credentials.Token = token; err == nil && token == "" {
			return api.Refusef(refusal.CodeUsage, "--token-stdin found no token on standard input.")
		}
		return err
	}
}

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options clonesetup.SetupOptions
	command := &cobra.Command{
		Use:   "setup",
		Short: "Sign in, and prepare an existing clone for Git LFS and editor plugins",
		Args:  cobra.NoArgs,
	}
	readToken := AddSetupFlags(a, command, &options)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := readToken(); err != nil {
			return err
		}
		result, err := clonesetup.Setup(command.Context(), "", options, a.Printer)
		if err != nil {
			return err
		}
		return output.PrintResult(a.Printer, result, RenderSetup)
	}
	return command
}

// RenderSetup prints the result of setup or clone.
func RenderSetup(w *output.TextWriter, result clonesetup.SetupResult) {
	w.Printf("%s is ready. You are signed in as %s.", result.Directory, result.User)
	if fallbacks := result.ReplicaURLs[1:]; len(fallbacks) > 0 {
		w.Printf("If %s is down, it uses %s.", result.ReplicaURLs[0], strings.Join(fallbacks, " or "))
	}
	if omitted := result.OmittedDirectories; len(omitted) > 0 {
		list := strings.Join(omitted[:min(len(omitted), output.MaxListedItems)], ", ")
		if len(omitted) > output.MaxListedItems {
			list += fmt.Sprintf(" and %d more", len(omitted)-output.MaxListedItems)
		}
		w.Printf("Not checked out: %s.", list)
		w.PrintRemedy("Add a directory", advice.Run("git causal download DIRECTORY"))
	}
}
