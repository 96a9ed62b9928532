package refusal

import (
	"fmt"

	"causal.example/causal/internal/chain/explain"
)

// DescribePaths names the first of paths and counts the others.
func DescribePaths(paths []string) string {
	switch first := explain.FormatName(paths[0]); len(paths) {
	case 1:
		return first
	case 2:
		return first + " and " + explain.FormatName(paths[1])
	default:
		return fmt.Sprintf("%s and %d more files", first, len(paths)-1)
	}
}

// SummarizePaths names a few of paths in a sentence.
func SummarizePaths(paths []string) string {
	const maxNamedCount = 3
	if len(paths) <= maxNamedCount {
		return explain.QuotePaths(paths...)
	}
	return fmt.Sprintf(
		"%s and %d more files", explain.QuotePaths(paths[:maxNamedCount-1]...), len(paths)-maxNamedCount+1,
	)
}
