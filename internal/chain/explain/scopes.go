package explain

import (
	"fmt"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain"
)

// RefuseUnknownScope asks for the scope of an unpushed branch, or of a detached HEAD if branch is "".
// The Trunk of a choice is any of its pushed branches, or "".
func RefuseUnknownScope(branch string, choices []api.Scope) *api.Refusal {
	var names []string
	var remedies advice.Message
	for _, scope := range choices[:min(len(choices), maxNamedItems)] {
		names = append(names, scope.Name)
		switch {
		case scope.Trunk == "":
		case branch == "":
			remedies = append(remedies, advice.NewRemedy("For scope "+scope.Name, advice.Run("git switch", scope.Trunk)))
		default:
			remedies = append(remedies, advice.NewRemedy("If it will land in "+scope.Name, buildUpstreamCommand(scope.Trunk)))
		}
	}
	summary := fmt.Sprintf("The scope of branch %s is ambiguous: it could join %s. Choose, then repeat the command.",
		FormatName(branch), strings.Join(names, " or "))
	if branch == "" {
		summary = "This working copy is not on a branch, and its commit is in the scopes " + strings.Join(names, " and ") + "."
	}
	return newFileRefusal(api.CodeAmbiguousScope, "", branch, nil, summary, remedies)
}

func buildUpstreamCommand(upstream string) advice.Script {
	return advice.Run("git fetch origin", upstream).Then(advice.Run("git branch").WithArguments("--set-upstream-to=origin/" + upstream))
}

// buildCreateCommand returns the command that creates branch in scope at revision, and makes it the current branch's upstream.
func buildCreateCommand(branch, scope, revision string) advice.Script {
	return advice.Run("git push -o", "scope="+scope, "origin", revision+":"+api.BranchRefPrefix+branch).Then(buildUpstreamCommand(branch))
}

func describeBoundName(violation chain.Violation) string {
	return fmt.Sprintf("A deleted branch of scope %s had the name %s, and yours comes from scope %s.",
		violation.Scope, FormatName(violation.Branch), strings.Join(violation.ScopeChoices[1:], " or "))
}

// RefuseBoundName refuses an unpushed branch whose name is bound to another scope than its upstream or history. freeName is a name to suggest.
func RefuseBoundName(violation chain.Violation, freeName string) *api.Refusal {
	lines := advice.Message{describeBoundName(violation) + " Choose, then repeat the command.",
		advice.NewRemedy("Give yours another name", advice.Run("git branch --move", freeName))}
	for _, scope := range violation.ScopeChoices[:min(len(violation.ScopeChoices), maxNamedItems)] {
		lines = append(lines, advice.NewRemedy("Or use the name in scope "+scope, buildCreateCommand(violation.Branch, scope, violation.Commit.String())))
	}
	return newFileRefusal(api.CodeAmbiguousScope, "", violation.Branch, nil, lines)
}

// RefuseForeignBase refuses a lock on branch, which is in scope, from a working copy whose base revision is not.
func RefuseForeignBase(branch string, scope api.Scope, base string, isPushed bool, freeName string) *api.Refusal {
	lines := advice.Message{fmt.Sprintf("Branch %s is in scope %s, but your working copy is based on revision %s of another scope. Nothing was locked.",
		FormatName(branch), scope.Name, base)}
	if isPushed {
		lines = append(lines,
			advice.NewRemedy("To stay in that other scope, give your branch another name", advice.Run("git branch --move", freeName)),
			advice.NewRemedy("Or, if you mean the server's branch", buildUpstreamCommand(branch)))
	} else {
		lines = append(lines, advice.NewRemedy("To join that other scope, remove the upstream", advice.Run("git branch --unset-upstream")))
		if scope.Trunk != "" {
			lines = append(lines, advice.NewRemedy("Or, to bring that work into "+scope.Name,
				advice.Run("git fetch origin", scope.Trunk), buildCreateCommand(branch, scope.Name, "origin/"+scope.Trunk)))
		}
	}
	return newFileRefusal(api.CodeAmbiguousScope, "", branch, nil, lines)
}

// RefuseNamesake refuses work on a branch of scope while its user has a diverged push to a branch of the same name in another scope.
func RefuseNamesake(diverged api.DivergedRef, scope string) *api.Refusal {
	freeName := diverged.Branch + "-" + diverged.Author
	return newFileRefusal(api.CodeAmbiguousScope, "", diverged.Branch, nil,
		fmt.Sprintf("The server has another branch named %s, in scope %s. The one that you pushed in a cut-off office is in scope %s.",
			FormatName(diverged.Branch), scope, diverged.Scope),
		advice.NewRemedy("Give yours another name", advice.Script{{"git", "branch", "--move", diverged.Branch, freeName}}, advice.Script{{
			"git", "push", "--atomic", "-u", "-o", "scope=" + diverged.Scope, "origin", freeName, ":" + diverged.Ref,
		}}),
		advice.NewRemedy("Or discard that push, to work on the server's branch", advice.Run("git push origin", ":"+diverged.Ref)))
}
