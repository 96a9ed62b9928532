package policy

import (
	"fmt"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
)

// DescribeRule returns the id and the patterns of rule, as in: 3 (refs/heads/main, path Maps/**).
func DescribeRule(rule api.Rule) string {
	patterns := explain.FormatName(rule.Ref)
	if rule.Path != "" {
		patterns += ", path " + explain.FormatName(rule.Path)
	}
	return fmt.Sprintf("%d (%s)", rule.ID, patterns)
}

// Explain returns the refusal of request, whose statuses are those of revision. Its first
// line is complete by itself, because Git's status line and a diverged ref keep only that.
func (d *Denial) Explain(request Request, revision oid.ID) *api.Refusal {
	branch, isBranch := strings.CutPrefix(request.Ref, api.BranchRefPrefix)
	target := explain.FormatName(request.Ref)
	if isBranch {
		target = "branch " + explain.FormatName(branch)
	} else {
		branch = ""
	}
	if request.Path != "" {
		target = explain.FormatName(request.Path) + " on " + target
	}
	refusal := d.explainUser(request, target)
	if d.Context != "" {
		refusal = d.explainStatus(request, target, revision)
	}
	refusal.Path, refusal.Branch, refusal.RuleID = request.Path, branch, d.Rule.ID
	return refusal
}

func formatVerb(action api.RefAction) string {
	switch action {
	case api.RefActionPush:
		return "push to"
	case api.RefActionForce:
		return "force an update of"
	case ActionRetract:
		return "retract an edit of"
	default:
		return string(action)
	}
}

func (d *Denial) explainUser(request Request, target string) *api.Refusal {
	allowed := "nobody"
	if len(d.Rule.Allow) > 0 {
		allowed = "only " + strings.Join(d.Rule.Allow, ", ")
	}
	return advice.Refuse(api.CodeForbidden,
		fmt.Sprintf("%s may not %s %s: rule %s allows %s.", request.User.Name, formatVerb(request.Action), target, DescribeRule(d.Rule), allowed),
		"An admin can change the rules and the groups.")
}

func (d *Denial) explainStatus(request Request, target string, revision oid.ID) *api.Refusal {
	requirement := fmt.Sprintf("status %q", d.Context)
	if len(d.Rule.StatusAuthors) > 0 {
		requirement += " from " + strings.Join(d.Rule.StatusAuthors, " or ")
	}
	if d.Rule.ExcludesPusher {
		requirement += ", not set by " + request.User.Name + ","
	}
	fact := fmt.Sprintf("Rule %s requires %s to %s %s. On revision %s", DescribeRule(d.Rule), requirement, formatVerb(request.Action), target, revision)
	switch d.Status.State {
	case api.StatusFailure:
		return advice.Refuse(api.CodeStatusFailed, fmt.Sprintf("%s, %s has reported a failure.", fact, d.Status.Author.Name))
	case api.StatusPending:
		return advice.Refuse(api.CodeStatusPending, fact+" it is pending.")
	default:
		reviewRef := api.BranchRefPrefix + "review/" + revision.String()[:12]
		return advice.Refuse(api.CodeStatusPending, fact+" it is missing.",
			advice.NewRemedy("If no branch has that revision, publish it for its checks", advice.Run("git push origin", revision.String()+":"+reviewRef)))
	}
}
