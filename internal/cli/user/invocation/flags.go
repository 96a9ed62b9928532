package invocation

import "github.com/spf13/cobra"

func AddAllFlag(command *cobra.Command, listsAll *bool) {
	command.Flags().BoolVarP(listsAll, "all", "a", false, "list every file, however many there are")
}

func AddScopeFlag(command *cobra.Command, scope *string) {
	command.Flags().StringVar(scope, "scope", "", "use this `scope` instead of the current branch's")
}
