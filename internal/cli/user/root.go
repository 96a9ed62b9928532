// Package user is the command line of git-causal. Each command has a package under command.
//
// Results go to standard output. In text mode notices and refusals go to standard
// error; with --json they are part of the one JSON object.
package user

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/buildinfo"
	"causal.example/causal/internal/cli/user/command/abort"
	"causal.example/causal/internal/cli/user/command/clone"
	"causal.example/causal/internal/cli/user/command/download"
	"causal.example/causal/internal/cli/user/command/edit"
	"causal.example/causal/internal/cli/user/command/hooks"
	"causal.example/causal/internal/cli/user/command/lock"
	"causal.example/causal/internal/cli/user/command/locks"
	"causal.example/causal/internal/cli/user/command/log"
	"causal.example/causal/internal/cli/user/command/login"
	"causal.example/causal/internal/cli/user/command/merge"
	"causal.example/causal/internal/cli/user/command/prune"
	"causal.example/causal/internal/cli/user/command/rescue"
	"causal.example/causal/internal/cli/user/command/resend"
	"causal.example/causal/internal/cli/user/command/restore"
	"causal.example/causal/internal/cli/user/command/retract"
	"causal.example/causal/internal/cli/user/command/scope"
	"causal.example/causal/internal/cli/user/command/setup"
	"causal.example/causal/internal/cli/user/command/status"
	"causal.example/causal/internal/cli/user/command/submit"
	"causal.example/causal/internal/cli/user/command/ui"
	"causal.example/causal/internal/cli/user/command/unlock"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/refusal"
)

const loginHint = `If your studio has a sign-in provider, "git causal login" gets a token from there.`

// Run executes one command and returns its exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	app := &invocation.Invocation{Printer: output.NewPrinter(stdout, stderr), Stdin: stdin, ResultExitCode: invocation.ExitSuccess}
	root := newRootCommand(app)
	arguments, err := output.ExpandArguments(arguments)
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		app.PrintRefusal(refusal)
		return invocation.ExitUsage
	}
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return app.ResultExitCode
	}
	result := advice.ToRefusal(err)
	switch {
	case ctx.Err() != nil:
		result = advice.Refuse(invocation.CodeInterrupted, "Interrupted. No work was lost, and it is safe to run the command again.")
	case !app.HasStarted:
		result = advice.Refuse(refusal.CodeUsage, err.Error(), advice.NewRemedy("See", advice.Run(command.CommandPath()).With("-h")))
	case result.Code == api.CodeUnauthenticated && command.Name() == "clone":
		advice.Append(result, "Run the command again with the user name and token from your admin.", loginHint)
	case result.Code == api.CodeUnauthenticated:
		advice.Append(result, advice.NewRemedy("Sign in", advice.Run("git causal setup")), loginHint)
	}
	app.PrintRefusal(result)
	return invocation.GetExitCode(result.Code)
}

func newRootCommand(a *invocation.Invocation) *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "git-causal",
		Short: "Lock, edit and submit files that cannot be merged",
		Long: `Lock, edit and submit files that cannot be merged.

  git causal lock --sync Maps/Harbor.umap
  git causal submit -m "Light the harbor"`,
		Annotations:       map[string]string{cobra.CommandDisplayNameAnnotation: "git causal"},
		Version:           buildinfo.FormatVersion(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		PersistentPreRun:  func(*cobra.Command, []string) { a.HasStarted = true },
	}
	root.PersistentFlags().BoolVar(&a.IsJSON, "json", false, "print the result, notices and errors as JSON")
	root.AddCommand(
		login.NewCommand(a), clone.NewCommand(a), setup.NewCommand(a), ui.NewCommand(a),
		lock.NewCommand(a), submit.NewCommand(a), unlock.NewCommand(a), edit.NewCommand(a),
		status.NewCommand(a), locks.NewCommand(a), log.NewCommand(a),
		merge.NewCommand(a), abort.NewCommand(a), rescue.NewCommand(a), restore.NewCommand(a), resend.NewCommand(a),
		retract.NewCommand(a), scope.NewCommand(a), download.NewCommand(a), prune.NewCommand(a), newCompletionCommand(),
	)
	root.AddCommand(hooks.ListHelperCommands(a)...)
	return root
}
