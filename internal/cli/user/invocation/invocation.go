// Package invocation runs one command: it opens the clone, calls the command and prints its result.
package invocation

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/clonesetup"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/workspace"
)

// Exit codes, which docs/client-scripts.md lists.
const (
	ExitSuccess        = 0
	exitFailure        = 1
	ExitUsage          = 2
	exitHeld           = 3
	exitBehind         = 4
	exitRefused        = 5
	exitLocalEdits     = 6
	exitOffline        = 7
	exitOutcomeUnknown = 8
	exitDenied         = 9
	exitInterrupted    = 130
)

// CodeInterrupted is the code of a command that a signal ended.
const CodeInterrupted api.Code = "interrupted"

// GetExitCode returns the exit code for a refusal with code.
func GetExitCode(code api.Code) int {
	switch code {
	case api.CodeInternal:
		return exitFailure
	case refusal.CodeUsage:
		return ExitUsage
	case api.CodeHeld, api.CodeQueued:
		return exitHeld
	case api.CodeBehind:
		return exitBehind
	case refusal.CodeLocalEdits, refusal.CodeMergeConflict:
		return exitLocalEdits
	case api.CodeUnavailable, api.CodeNoQuorum:
		return exitOffline
	case api.CodeOutcomeUnknown:
		return exitOutcomeUnknown
	case api.CodeUnauthenticated, api.CodeForbidden:
		return exitDenied
	case CodeInterrupted:
		return exitInterrupted
	default:
		return exitRefused
	}
}

// Invocation is the state of one run.
type Invocation struct {
	*output.Printer
	Stdin io.Reader
	// HasStarted reports that the arguments were valid.
	HasStarted bool
	// ResultExitCode is the exit code of a command that printed a result, which may be a partial one.
	ResultExitCode int
}

// RunFunc is the type of cobra.Command.RunE.
type RunFunc = func(command *cobra.Command, arguments []string) error

// InClone adapts an action that needs the current working copy.
func (a *Invocation) InClone(action func(ctx context.Context, clone *workspace.Workspace, arguments []string) error) RunFunc {
	return func(command *cobra.Command, arguments []string) error {
		openClone := clonesetup.OpenWithSetup
		if command.Hidden {
			openClone = workspace.Open // Git runs such a command, in the middle of its own work.
		}
		clone, err := openClone(command.Context(), "", a.Printer)
		if err != nil {
			return err
		}
		return checkout.ExplainError(action(command.Context(), clone, arguments))
	}
}

// WithResult adapts an action whose result is printed as JSON or by render.
func WithResult[Result any](a *Invocation, render func(*output.TextWriter, Result), action func(context.Context, *workspace.Workspace, []string) (Result, error)) RunFunc {
	return a.InClone(func(ctx context.Context, clone *workspace.Workspace, arguments []string) error {
		if err := FollowMergedBranches(ctx, clone.Repo, clone.Server, clone.Reporter); err != nil {
			return err
		}
		result, err := action(ctx, clone, arguments)
		if lostwork.NewDetector(clone.Repo, clone.Server, clone.Store, clone.Reporter).RecoverFromRestore(ctx, err) {
			result, err = action(ctx, clone, arguments)
		}
		lostwork.NewDetector(clone.Repo, clone.Server, clone.Store, clone.Reporter).ReportMissingWork(ctx)
		clonesetup.RecordIndex(ctx, clone.Repo, clone.Reporter)
		if err != nil {
			return err
		}
		clone.Repo.StartMaintenance()
		return output.PrintResult(a.Printer, result, render)
	})
}
