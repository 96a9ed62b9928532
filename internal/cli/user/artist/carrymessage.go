package artist

import (
	"slices"
	"strings"
)

func formatCarryMessage(subject string, revisions []string) string {
	var message strings.Builder
	message.WriteString(subject + "\n")
	for index, revision := range slices.Compact(slices.Sorted(slices.Values(revisions))) {
		if index == 0 {
			message.WriteString("\n")
		}
		message.WriteString("Causal-Carry: " + revision + "\n")
	}
	return message.String()
}
