package explain

import (
	"fmt"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
)

// RefuseUnknownScope asks for the scope of an unpushed branch, or of a detached HEAD if branch is "".
// The Trunk of a choice is any of its pushed branches, or "".
func RefuseUnknownScope(branch string, choices []api.Scope) *api.Refusal {
	var names, remedies []string
	for _, scope := range choices[:min(len(choices), maxNamedItems)] {
		names = append(names, scope.Name)
		switch {
		case scope.Trunk == "":
		case branch == "":
			remedies = append(remedies, fmt.Sprintf("For scope %s:  git switch %s", scope.Name, shellescape.Quote(scope.Trunk)))
		default:
			remedies = append(remedies, fmt.Sprintf("If it will land in %s:  %s", scope.Name, formatUpstreamCommand(scope.Trunk)))
		}
	}
	summary := fmt.Sprintf("The scope of branch %s is ambiguous: it could join %s. Choose, then repeat the command.",
		FormatName(branch), strings.Join(names, " or "))
	if branch == "" {
		summary = "This working copy is not on a branch, and its commit is in the scopes " + strings.Join(names, " and ") + "."
	}
	return newFileRefusal(api.CodeAmbiguousScope, "", branch, nil, append([]string{summary}, remedies...)...)
}

func formatUpstreamCommand(upstream string) string {
	return "git fetch origin " + shellescape.Quote(upstream) + " && git branch " + shellescape.Quote("--set-upstream-to=origin/"+upstream)
}

// formatCreateCommand returns the command that creates branch in scope at revision, and makes it the current branch's upstream.
func formatCreateCommand(branch, scope, revision string) string {
	return shellescape.QuoteCommand([]string{"git", "push", "-o", "scope=" + scope, "origin", revision + ":" + api.BranchRefPrefix + branch}) +
		" && " + formatUpstreamCommand(branch)
}

func describeBoundName(violation chain.Violation) string {
	return fmt.Sprintf("A deleted branch of scope %s had the name %s, and yours comes from scope %s.",
		violation.Scope, FormatName(violation.Branch), strings.Join(violation.ScopeChoices[1:], " or "))
}

// RefuseBoundName refuses an unpushed branch whose name is bound to another scope than its upstream or history. freeName is a name to suggest.
func RefuseBoundName(violation chain.Violation, freeName string) *api.Refusal {
	lines := []string{describeBoundName(violation) + " Choose, then repeat the command.",
		"Give yours another name:  git branch --move " + shellescape.Quote(freeName)}
	for _, scope := range violation.ScopeChoices[:min(len(violation.ScopeChoices), maxNamedItems)] {
		lines = append(lines, fmt.Sprintf("Or use the name in scope %s:  %s", scope, formatCreateCommand(violation.Branch, scope, violation.Commit.String())))
	}
	return newFileRefusal(api.CodeAmbiguousScope, "", violation.Branch, nil, lines...)
}

// RefuseForeignBase refuses a lock on branch, which is in scope, from a working copy whose base revision is not.
func RefuseForeignBase(branch string, scope api.Scope, base string, isPushed bool, freeName string) *api.Refusal {
	lines := []string{fmt.Sprintf("Branch %s is in scope %s, but your working copy is based on revision %s of another scope. Nothing was locked.",
		FormatName(branch), scope.Name, base)}
	if isPushed {
		lines = append(lines,
			"To stay in that other scope, give your branch another name:  git branch --move "+shellescape.Quote(freeName),
			"Or, if you mean the server's branch:  "+formatUpstreamCommand(branch))
	} else {
		lines = append(lines, "To join that other scope, remove the upstream:  git branch --unset-upstream")
		if scope.Trunk != "" {
			lines = append(lines, fmt.Sprintf("Or, to bring that work into %s:  git fetch origin %s && %s",
				scope.Name, shellescape.Quote(scope.Trunk), formatCreateCommand(branch, scope.Name, "origin/"+scope.Trunk)))
		}
	}
	return newFileRefusal(api.CodeAmbiguousScope, "", branch, nil, lines...)
}

// RefuseNamesake refuses work on a branch of scope while its user has a diverged push to a branch of the same name in another scope.
func RefuseNamesake(diverged api.DivergedRef, scope string) *api.Refusal {
	freeName := diverged.Branch + "-" + diverged.Author
	return newFileRefusal(api.CodeAmbiguousScope, "", diverged.Branch, nil,
		fmt.Sprintf("The server has another branch named %s, in scope %s. The one that you pushed in a cut-off office is in scope %s.",
			FormatName(diverged.Branch), scope, diverged.Scope),
		"Give yours another name:  "+shellescape.QuoteCommand([]string{"git", "branch", "--move", diverged.Branch, freeName})+" && "+
			shellescape.QuoteCommand([]string{
				"git", "push", "--atomic", "-u", "-o", "scope=" + diverged.Scope, "origin", freeName, ":" + diverged.Ref,
			}),
		"Or discard that push, to work on the server's branch:  git push origin "+shellescape.Quote(":"+diverged.Ref))
}
