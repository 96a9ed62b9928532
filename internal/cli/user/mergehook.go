package user

import (
	"context"

	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/artist"
	"causal.example/causal/internal/cli/user/worktree"
)

func (a *application) newMergeHookCommand() *cobra.Command {
	return &cobra.Command{
		Use: worktree.MergeHookSubcommand, Hidden: true, Args: cobra.NoArgs,
		RunE: a.inSession(func(ctx context.Context, session *artist.Session, _ []string) error { return session.CheckMerge(ctx) }),
	}
}
