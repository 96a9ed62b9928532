package push

import (
	"slices"
	"strconv"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
)

// maxLandedMessages bounds the lines of one push that name whose edits it lands.
const maxLandedMessages = 20

// describeLandedEdits tells the pusher whose unlanded or retracted work the push publishes. A private branch publishes none.
func describeLandedEdits(plan *chain.Plan) []string {
	isShared := func(branch chain.BranchPlan) bool { return !api.IsPrivateBranch(branch.Branch) }
	if !slices.ContainsFunc(plan.Branches, isShared) {
		return nil
	}
	var messages []string
	addMessage := func(prefix string, paths []string) {
		messages = append(messages, prefix+strconv.Itoa(len(paths))+" ("+explain.FormatList(paths)+")")
	}
	for source, paths := range plan.LandedEdits {
		addMessage(api.FormatPublishedPrefix(source.Author, source.Branch), paths)
	}
	for source, paths := range plan.RepublishedEdits {
		addMessage("Files published again that "+source.Author+" edited on branch "+source.Branch+", "+
			explain.DescribeRetractor(source.RetractedBy)+": ", paths)
	}
	for _, replacement := range plan.Replacements {
		addMessage(api.FormatReplacedPrefix(replacement.Author, replacement.Branch), replacement.Paths)
	}
	slices.Sort(messages)
	if omittedCount := len(messages) - maxLandedMessages; omittedCount > 0 {
		return append(messages[:maxLandedMessages], "Further authors and branches: "+strconv.Itoa(omittedCount))
	}
	return messages
}
