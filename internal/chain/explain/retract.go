package explain

import (
	"strings"

	"al.essio.dev/pkg/shellescape"
)

// RetractCommand selects the unlanded edits that a printed command voids. Empty fields are omitted.
type RetractCommand struct {
	Branch, User, Scope string
	Paths               []string
}

// FormatRetractCommand returns a command that runs as printed, for the edits' author and for an admin.
func FormatRetractCommand(command RetractCommand) string {
	words := []string{"git causal retract"}
	options := [][2]string{{"--branch", command.Branch}, {"--user", command.User}, {"--scope", command.Scope}}
	for _, option := range options {
		if name, value := option[0], option[1]; value != "" {
			words = append(words, name, shellescape.Quote(FormatName(value)))
		}
	}
	words = append(words, "--reason abandoned")
	if len(command.Paths) > 0 {
		words = append(words, QuotePaths(command.Paths...))
	}
	return strings.Join(words, " ")
}
