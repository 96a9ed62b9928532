// Package user is the command line of git-causal: it parses arguments,
// calls package artist, and renders the results as text or JSON.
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
	"causal.example/causal/internal/buildinfo"
	"causal.example/causal/internal/cli/user/artist"
)

// Exit codes, which docs/artists.md lists.
const (
	exitSuccess        = 0
	exitFailure        = 1
	exitUsage          = 2
	exitHeld           = 3
	exitBehind         = 4
	exitRefused        = 5
	exitLocalEdits     = 6
	exitOffline        = 7
	exitOutcomeUnknown = 8
	exitDenied         = 9
	exitInterrupted    = 130
)

// codeInterrupted is the code of a command that a signal ended.
const codeInterrupted api.Code = "interrupted"

func getExitCode(code api.Code) int {
	switch code {
	case api.CodeInternal:
		return exitFailure
	case artist.CodeUsage:
		return exitUsage
	case api.CodeHeld, api.CodeQueued:
		return exitHeld
	case api.CodeBehind:
		return exitBehind
	case artist.CodeLocalEdits, artist.CodeMergeConflict:
		return exitLocalEdits
	case api.CodeUnavailable, api.CodeNoQuorum:
		return exitOffline
	case api.CodeOutcomeUnknown:
		return exitOutcomeUnknown
	case api.CodeUnauthenticated, api.CodeForbidden:
		return exitDenied
	case codeInterrupted:
		return exitInterrupted
	default:
		return exitRefused
	}
}

// application is the state of one run.
type application struct {
	*printer
	stdin io.Reader
	// hasStarted reports that the arguments were valid.
	hasStarted bool
	// resultExitCode is the exit code of a command that printed a result, which may be a partial one.
	resultExitCode int
}

// Run executes one command and returns its exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	app := &application{printer: newPrinter(stdout, stderr), stdin: stdin, resultExitCode: exitSuccess}
	root := app.newRootCommand()
	arguments, err := expandArguments(arguments)
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		app.printRefusal(refusal)
		return exitUsage
	}
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return app.resultExitCode
	}
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	switch {
	case ctx.Err() != nil:
		refusal = api.Refusef(codeInterrupted, "Interrupted. No work was lost, and it is safe to run the command again.")
	case !app.hasStarted:
		refusal = api.Refusef(artist.CodeUsage, "%v\nSee:  %s -h", err, command.CommandPath())
	case !isRefusal:
		refusal = &api.Refusal{Code: api.CodeInternal}
		fallthrough
	default:
		refusal.Message = err.Error()
	}
	if refusal.Code == api.CodeUnauthenticated && command.Name() == "clone" {
		refusal.Message += "\nRun the command again with the user name and token from your admin."
	} else if refusal.Code == api.CodeUnauthenticated {
		refusal.Message += "\nSign in:  git causal setup"
	}
	app.printRefusal(refusal)
	return getExitCode(refusal.Code)
}

func (a *application) newRootCommand() *cobra.Command {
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
		PersistentPreRun:  func(*cobra.Command, []string) { a.hasStarted = true },
	}
	root.PersistentFlags().BoolVar(&a.isJSON, "json", false, "print the result, notices and errors as JSON")
	root.AddCommand(
		a.newCloneCommand(), a.newSetupCommand(),
		a.newLockCommand(), a.newSubmitCommand(), a.newUnlockCommand(), a.newEditCommand(),
		a.newStatusCommand(), a.newLocksCommand(), a.newLogCommand(),
		a.newMergeCommand(), a.newAbortCommand(), a.newRescueCommand(), a.newRestoreCommand(), a.newResendCommand(),
		a.newRetractCommand(), a.newScopeCommand(), a.newDownloadCommand(), a.newPruneCommand(), newCompletionCommand(),
	)
	root.AddCommand(append(a.listHelperCommands(), a.newMergeHookCommand())...)
	return root
}

type runFunc = func(command *cobra.Command, arguments []string) error

// inSession adapts an action that needs the current working copy.
func (a *application) inSession(action func(ctx context.Context, session *artist.Session, arguments []string) error) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		openSession := artist.OpenWithSetup
		if command.Hidden {
			openSession = artist.Open // Git runs such a command, in the middle of its own work.
		}
		session, err := openSession(command.Context(), "", a.printer)
		if err != nil {
			return err
		}
		defer session.Close()
		return artist.ExplainError(action(command.Context(), session, arguments))
	}
}

// withResult adapts an action whose result is printed as JSON or by render.
func withResult[Result any](a *application, render func(*textWriter, Result), action func(context.Context, *artist.Session, []string) (Result, error)) runFunc {
	return a.inSession(func(ctx context.Context, session *artist.Session, arguments []string) error {
		if err := session.FollowMergedBranches(ctx); err != nil {
			return err
		}
		result, err := action(ctx, session, arguments)
		if session.RecoverFromRestore(ctx, err) {
			result, err = action(ctx, session, arguments)
		}
		session.ReportMissingWork(ctx)
		session.RecordIndex(ctx)
		if err != nil {
			return err
		}
		return printResult(a.printer, result, render)
	})
}
