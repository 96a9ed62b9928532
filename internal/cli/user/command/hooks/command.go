package hooks

import (
	"cmp"
	"context"
	"io"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/clonesetup"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/cli/user/worktree"
)

// maxCredentialMessageSize is the limit in bytes on a credential message from Git.
const maxCredentialMessageSize = 64 << 10

// ListHelperCommands returns the commands that Git and git-causal itself run.
func ListHelperCommands(a *invocation.Invocation) []*cobra.Command {
	return []*cobra.Command{{
		// It accepts every merge. A clone can have a pre-merge-commit hook of an earlier release, which runs it.
		Use: "check-merge", Hidden: true, Args: cobra.NoArgs, Run: func(*cobra.Command, []string) {},
	}, {
		Use: remote.CredentialSubcommand + " ACTION", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			message, err := io.ReadAll(io.LimitReader(a.Stdin, maxCredentialMessageSize))
			if err != nil {
				return err
			}
			reply, err := AnswerCredentialRequest(command.Context(), arguments[0], string(message))
			_, writeError := io.WriteString(a.Stdout, reply)
			return cmp.Or(err, writeError)
		},
	}, {
		Use: clonesetup.RemoteHelperSubcommand + " REMOTE URL", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return RunRemoteHelper(command.Context(), arguments[0], arguments[1], a.Printer)
		},
	}, {
		Use: gittransfer.UploadSubcommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			updates, err := io.ReadAll(a.Stdin)
			if err != nil {
				return err
			}
			return UploadBeforePush(command.Context(), string(updates), a.Printer)
		},
	}, {
		Use: gittransfer.UploadCheckSubcommand + " REMOTE URL", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return clonesetup.CheckUploadTarget(command.Context(), arguments[0], arguments[1])
		},
	}, {
		Use: clonesetup.MergeDriverSubcommand + " OURS THEIRS PATH [BASE]", Hidden: true, Args: cobra.RangeArgs(3, 4),
		RunE: a.InClone(func(ctx context.Context, clone *workspace.Workspace, arguments []string) error {
			arguments = append(arguments, "")
			return ResolveMerge(ctx, clone.Repo, clone.Server, DriverFiles{
				Ours: arguments[0], Theirs: arguments[1], Path: arguments[2], Base: arguments[3],
			})
		}),
	}, {
		Use: worktree.HookSubcommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return clonesetup.RunIndexHook(command.Context(), a.Printer)
		},
	}, {
		Use: lockledger.RefreshSubcommand + " SCOPE", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: a.InClone(func(ctx context.Context, clone *workspace.Workspace, arguments []string) error {
			return lockledger.RefreshInBackground(ctx, clone.Server, clone.Store, arguments[0])
		}),
	}}
}
