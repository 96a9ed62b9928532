package explain

import (
	"strings"

	"causal.example/causal/api"
)

// QuotePaths returns paths as the arguments of a printed command.
func QuotePaths(paths ...string) string {
	words := make([]string, len(paths))
	for index, path := range paths {
		words[index] = quotePath(path)
	}
	return strings.Join(words, " ")
}

// DescribeLink returns an indented line that identifies an edit.
func DescribeLink(link *api.Link) string { return describeLink(link) }
