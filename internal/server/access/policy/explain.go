package policy

import (
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
)

// maxListedPusherCount bounds the names in the refusal for an approval.
const maxListedPusherCount = 10

// DescribeRule returns the id and the patterns of rule, as in: 3 (refs/heads/main, path Maps/**).
func DescribeRule(rule api.Rule) string {
	patterns := explain.FormatName(rule.Ref)
	if rule.Path != "" {
		patterns += ", path " + explain.FormatName(rule.Path)
	}
	return fmt.Sprintf("%d (%s)", rule.ID, patterns)
}

// ListReviewRefs returns the refs at which a refusal can advise to publish revision. The last is no branch, so no path rule applies to it.
func ListReviewRefs(revision oid.ID) []string {
	name := "review/" + revision.String()[:12]
	return []string{api.BranchRefPrefix + name, "refs/" + name}
}

// Explain returns the refusal of request for denial, whose statuses are those of revision. Its first
// line is complete by itself, because Git's status line and a diverged ref keep only that.
func (p *Policy) Explain(denial *Denial, request Request, revision oid.ID) *api.Refusal {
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
	refusal := denial.explainUser(request, target)
	if denial.Context != "" {
		refusal = denial.explainStatus(request, target, revision, p.findReviewRef(request, revision))
	}
	refusal.Path, refusal.Branch, refusal.RuleID = request.Path, branch, denial.Rule.ID
	return refusal
}

// findReviewRef returns the first of ListReviewRefs that request.User may create without a status, or "".
func (p *Policy) findReviewRef(request Request, revision oid.ID) string {
	for _, refName := range ListReviewRefs(revision) {
		creation := Request{User: request.User, Action: api.RefActionCreate, Ref: refName}
		change := Request{User: request.User, Action: ActionChange, Ref: refName, Path: request.Path}
		checksPath := request.Path != "" && strings.HasPrefix(refName, api.BranchRefPrefix)
		if p.Decide(creation) == nil && (!checksPath || p.Decide(change) == nil) {
			return refName
		}
	}
	return ""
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

func (d *Denial) explainStatus(request Request, target string, revision oid.ID, reviewRef string) *api.Refusal {
	requirement := fmt.Sprintf("status %q", d.Context)
	if len(d.Rule.StatusAuthors) > 0 {
		requirement += " from " + strings.Join(d.Rule.StatusAuthors, " or ")
	}
	if d.Rule.ExcludesPusher {
		pushers := slices.Concat(request.Publishers, []string{request.User.Name})
		slices.Sort(pushers)
		if pushers = slices.Compact(pushers); len(pushers) > maxListedPusherCount+1 {
			pushers = append(pushers[:maxListedPusherCount], fmt.Sprintf("%d other pushers", len(pushers)-maxListedPusherCount))
		}
		requirement += ", not set by " + strings.Join(pushers, " or ") + ","
	}
	fact := fmt.Sprintf("Rule %s requires %s to %s %s. On revision %s", DescribeRule(d.Rule), requirement, formatVerb(request.Action), target, revision)
	switch d.Status.State {
	case api.StatusFailure:
		return advice.Refuse(api.CodeStatusFailed, fmt.Sprintf("%s, %s has reported a failure.", fact, d.Status.Author.Name))
	case api.StatusPending:
		return advice.Refuse(api.CodeStatusPending, fact+" it is pending.")
	default:
		refusal := advice.Refuse(api.CodeStatusPending, fact+" it is missing.")
		if reviewRef != "" {
			command := advice.Run("git push origin", revision.String()+":"+reviewRef)
			advice.Append(refusal, advice.NewRemedy("If no branch has that revision, publish it for its checks", command))
		}
		return refusal
	}
}
