package invocation

import "github.com/spf13/cobra"

// AddAllFlag adds --all to a command that lists files.
func AddAllFlag(command *cobra.Command, listsAll *bool) {
	command.Flags().BoolVarP(listsAll, "all", "a", false, "list every file, however many there are")
}

// AddScopeFlag adds --scope.
func AddScopeFlag(command *cobra.Command, scope *string) {
	command.Flags().StringVar(scope, "scope", "", "use this `scope` instead of the current branch's")
}
