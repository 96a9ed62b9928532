package output

import "al.essio.dev/pkg/shellescape"

// maxArgumentsLength is below the limit of a command line on every system.
const maxArgumentsLength = 8000

// ShortenArguments returns one option that ExpandArguments replaces by arguments, unless they are short or cannot be stored.
func ShortenArguments(arguments []string) []string {
	if quoted := shellescape.QuoteCommand(arguments); len(quoted) > maxArgumentsLength {
		if id, err := storeArguments(quoted); err == nil {
			return []string{moreOption + id}
		}
	}
	return arguments
}
