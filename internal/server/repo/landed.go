package repo

import (
	"slices"
	"strconv"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
)

// maxLandedMessages bounds the lines of one push that name whose edits it lands.
const maxLandedMessages = 20

// describeLandedEdits tells the pusher whose work from other branches has reached a trunk.
func describeLandedEdits(plan *chain.Plan) []string {
	var messages []string
	for source, fileCount := range plan.LandedEdits {
		prefix := api.FormatPublishedPrefix(source.Author, source.Branch)
		messages = append(messages, prefix+strconv.Itoa(fileCount))
	}
	slices.Sort(messages)
	if omittedCount := len(messages) - maxLandedMessages; omittedCount > 0 {
		return append(messages[:maxLandedMessages], "Further authors and branches: "+strconv.Itoa(omittedCount))
	}
	return messages
}
