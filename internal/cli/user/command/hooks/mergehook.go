package hooks

import (
	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/invocation"
)

// NewMergeHookCommand accepts every merge. A clone can have a pre-merge-commit hook of an earlier release, which runs it.
func NewMergeHookCommand(*invocation.Invocation) *cobra.Command {
	return &cobra.Command{Use: "check-merge", Hidden: true, Args: cobra.NoArgs, Run: func(*cobra.Command, []string) {}}
}
