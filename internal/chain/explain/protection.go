package explain

import (
	"fmt"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
)

// maxNamedItems is the number of refs, files or users that one line of a summary names.
const maxNamedItems = 5

// FormatList returns the first names on one line, and counts the others.
func FormatList(names []string) string {
	shown := make([]string, min(len(names), maxNamedItems))
	for index := range shown {
		shown[index] = FormatName(names[index])
	}
	if len(names) > len(shown) {
		return fmt.Sprintf("%s and %d more", strings.Join(shown, ", "), len(names)-len(shown))
	}
	return strings.Join(shown, ", ")
}

func refuseWindowsName(violation chain.Violation) *api.Refusal {
	name, problem := filekey.FindWindowsProblem(violation.Path)
	system := "Windows"
	if len(name) > filekey.MaxNameLength {
		system = "Linux"
	}
	return newFileRefusal(api.CodeInvalid, violation.Path, violation.Branch, nil,
		fmt.Sprintf("%s cannot be checked out on %s: %q %s.", FormatName(violation.Path), system, name, problem),
		"  commit "+violation.Commit.String(),
		"Rename it with git mv, commit, and push again.")
}

func refuseTrunkDeletion(violation chain.Violation) *api.Refusal {
	return newFileRefusal(api.CodeForbidden, "", violation.Branch, nil,
		fmt.Sprintf("Branch %s is the trunk of scope %s, and only an admin may delete it.",
			violation.Branch, violation.Scope))
}

func refuseAmbiguousScope(violation chain.Violation) *api.Refusal {
	summary := fmt.Sprintf("The scope of branch %s is ambiguous: it could join %s.", violation.Branch, strings.Join(violation.ScopeChoices, " or "))
	if violation.Scope != "" {
		summary += " " + describeBoundName(violation)
	}
	var remedies advice.Message
	if violation.OtherBranch != "" {
		summary += fmt.Sprintf(" It shares new commits with %s. Push one of them first, then repeat this push.", violation.OtherBranch)
		for index, branch := range []string{violation.OtherBranch, violation.Branch} {
			remedies = append(remedies, advice.NewRemedy("If it will land in "+violation.ScopeChoices[index], advice.Run("git push -u origin", branch)))
		}
		return newFileRefusal(api.CodeAmbiguousScope, "", violation.Branch, nil, summary, remedies)
	}
	for _, scope := range violation.ScopeChoices[:min(len(violation.ScopeChoices), maxNamedItems)] {
		// The branch is first created without the user's commits, whose edits cannot be locked before it has a scope.
		remedies = append(remedies, advice.NewRemedy("If it will land in "+scope,
			advice.Run("git push -o", "scope="+scope, "origin", violation.Commit.String()+":"+api.BranchRefPrefix+violation.Branch),
			advice.Run("git push -u origin", violation.Branch)))
	}
	return newFileRefusal(api.CodeAmbiguousScope, "", violation.Branch, nil, summary, remedies)
}

// RefuseTagChange refuses a writer's push that moves or deletes a tag.
func RefuseTagChange(tag string) *api.Refusal {
	return api.Refusef(api.CodeForbidden, "Tag %s exists, and only an admin may move or delete a tag.\n"+
		"Use a new name, or restore the server's tags in this clone:  git fetch --tags --force origin",
		FormatName(tag))
}

// RefuseRemoteTrackingRef refuses a push of a ref that describes a clone's remote, as "git push --mirror" sends.
func RefuseRemoteTrackingRef(refName string) *api.Refusal {
	return api.Refusef(api.CodeInvalid, "%s is a remote-tracking ref, which belongs to one clone.\n"+
		"git push --mirror sends those, and would delete every branch that this clone lacks. Nothing was changed.\n"+
		"Push only your branch:  git push origin HEAD", FormatName(refName))
}

// RefuseBulkRewrite refuses a push that would discard other users' commits from several refs.
func RefuseBulkRewrite(names []string) *api.Refusal {
	return api.Refusef(api.CodeForbidden,
		"This push would delete or rewind %d refs that other users pushed, as --mirror and --prune do.\n  %s\n"+
			"Nothing was changed. Push only your branch:  git push origin HEAD\n"+
			"If you mean to discard their commits, repeat the push with -o %s.",
		len(names), FormatList(names), api.PushOptionBulk)
}
