package user

import (
	"cmp"
	"context"
	"io"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/artist"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/worktree"
)

// maxCredentialMessageSize is the limit in bytes on a credential message from Git.
const maxCredentialMessageSize = 64 << 10

// listHelperCommands returns the commands that Git and git-causal itself run.
func (a *application) listHelperCommands() []*cobra.Command {
	return []*cobra.Command{{
		Use: remote.CredentialSubcommand + " ACTION", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			message, err := io.ReadAll(io.LimitReader(a.stdin, maxCredentialMessageSize))
			if err != nil {
				return err
			}
			reply, err := artist.AnswerCredentialRequest(command.Context(), arguments[0], string(message))
			_, writeError := io.WriteString(a.stdout, reply)
			return cmp.Or(err, writeError)
		},
	}, {
		Use: artist.RemoteHelperSubcommand + " REMOTE URL", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return artist.RunRemoteHelper(command.Context(), arguments[0], arguments[1], a.printer)
		},
	}, {
		Use: gittransfer.UploadSubcommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			updates, err := io.ReadAll(a.stdin)
			if err != nil {
				return err
			}
			return artist.UploadBeforePush(command.Context(), string(updates), a.printer)
		},
	}, {
		Use: gittransfer.UploadCheckSubcommand + " REMOTE URL", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return artist.CheckUploadTarget(command.Context(), arguments[0], arguments[1])
		},
	}, {
		Use: artist.MergeDriverSubcommand + " OURS THEIRS PATH [BASE]", Hidden: true, Args: cobra.RangeArgs(3, 4),
		RunE: a.inSession(func(ctx context.Context, session *artist.Session, arguments []string) error {
			arguments = append(arguments, "")
			return session.ResolveMerge(ctx, artist.DriverFiles{
				Ours: arguments[0], Theirs: arguments[1], Path: arguments[2], Base: arguments[3],
			})
		}),
	}, {
		Use: worktree.HookSubcommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return artist.RunIndexHook(command.Context(), a.printer)
		},
	}, {
		Use: artist.RefreshSubcommand + " SCOPE", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: a.inSession(func(ctx context.Context, session *artist.Session, arguments []string) error {
			return session.RefreshInBackground(ctx, arguments[0])
		}),
	}}
}
