package explain

import (
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain"
)

// DescribeUnchosenEdit returns the first line of the refusal of a push that would bring link, an edit of path, to trunk.
func DescribeUnchosenEdit(path, trunk string, link *api.Link) string {
	return fmt.Sprintf("%s has an unlanded edit by %s, which this push would publish on %s.", FormatName(path), link.Author, trunk)
}

// refuseUnchosenEdit explains chain.CauseUnchosen.
func refuseUnchosenEdit(violation chain.Violation, link *api.Link) *api.Refusal {
	omitAdvice := advice.NewRemedy("If you did not mean to land it, take it out of your commits", advice.Run("git causal rescue", violation.Path))
	if violation.IsSynced {
		omitAdvice = advice.NewRemedy("If you only took it with lock --sync, push your own commits without it", advice.Run("git causal submit"))
	}
	refPrefix := api.BranchRefPrefix
	if violation.IsSubmit {
		refPrefix = api.SubmitRefPrefix
	}
	var landAdvice any = advice.NewRemedy("Or land it on purpose, which cannot be retracted",
		advice.Run("git push -o", api.PushOptionLand, "origin", violation.Commit.String()+":"+refPrefix+violation.Branch))
	if violation.IsOverwrite {
		// Without the user's own option that command would be refused, and no advice is an overwriting push.
		landAdvice = "Or land it on purpose, which cannot be retracted: add -o " + api.PushOptionLand + " to your push."
	}
	return newFileRefusal(api.CodeUnchosenEdit, violation.Path, violation.Branch, link,
		DescribeUnchosenEdit(violation.Path, violation.Branch, link), DescribeLink(link), omitAdvice, landAdvice,
		"If git causal submit printed this, upgrade git-causal: that version cannot land the edit.")
}
