package user

import (
	"io"

	"github.com/spf13/cobra"
)

// bashGitCompletion is the function that Git's completion calls for "git causal".
// Where it offers nothing, Git falls back to file names.
const bashGitCompletion = `
_git_causal() {
    local line
    COMPREPLY=()
    while IFS= read -r line; do
        [[ $line == :* || $line != "$cur"* ]] || COMPREPLY+=("$line ")
    done < <(git-causal __completeNoDesc "${words[@]:${__git_cmd_idx:-1}+1:cword-${__git_cmd_idx:-1}}" 2>/dev/null)
}
`

func newCompletionCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "completion {bash | zsh | fish | powershell}",
		Short:     "Print a script for completion in a shell",
		Example:   "  source <(git causal completion bash)",
		ValidArgs: []string{"bash", "zsh", "fish", "powershell"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			root, output := command.Root(), command.OutOrStdout()
			switch arguments[0] {
			case "zsh":
				return root.GenZshCompletion(output)
			case "fish":
				return root.GenFishCompletion(output, true)
			case "powershell":
				return root.GenPowerShellCompletionWithDesc(output)
			}
			if err := root.GenBashCompletionV2(output, true); err != nil {
				return err
			}
			_, err := io.WriteString(output, bashGitCompletion)
			return err
		},
	}
}
