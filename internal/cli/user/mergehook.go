package user

import "github.com/spf13/cobra"

// newMergeHookCommand accepts every merge. A clone can have a pre-merge-commit hook of an earlier release, which runs it.
func (*application) newMergeHookCommand() *cobra.Command {
	return &cobra.Command{Use: "check-merge", Hidden: true, Args: cobra.NoArgs, Run: func(*cobra.Command, []string) {}}
}
