package explain

import (
	"fmt"
	"strings"

	"al.essio.dev/pkg/shellescape"
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/retraction"
)

// RetractCommand selects the unlanded edits that a printed command voids. Empty fields are omitted.
type RetractCommand struct {
	Branch, User, Scope, Revision string
	Paths                         []string
}

// BuildRetractCommand returns a command that runs as printed, for the edits' author and for an admin.
func BuildRetractCommand(command RetractCommand) advice.Script {
	script := advice.Run("git causal retract")
	options := [][2]string{{"--branch", command.Branch}, {"--user", command.User}, {"--scope", command.Scope}, {"--revision", command.Revision}}
	for _, option := range options {
		if name, value := option[0], option[1]; value != "" {
			script = script.WithArguments(name, value)
		}
	}
	return script.With("--reason abandoned", command.Paths...)
}

// AdviseRetract returns the remedy that voids link, an edit that is in the way, or nothing if it has landed.
func AdviseRetract(link *api.Link) advice.Message {
	if !link.IsUnlanded {
		return nil
	}
	command := BuildRetractCommand(RetractCommand{Branch: link.Branch, Paths: []string{link.Path}})
	return advice.Message{advice.NewRemedy("Or, if that edit must give way, its author or an admin voids it", command)}
}

// RefuseBlankReason refuses a retract whose reason has only white space.
func RefuseBlankReason() *api.Refusal {
	return api.Refusef(api.CodeInvalid, "The reason is blank. Say why the edits are retracted. Nothing was changed.")
}

// FormatFileCount returns "1 file" or, for example, "1,200 files".
func FormatFileCount(count int) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(count, "file", "")
}

// AskToRetract returns the line that tells a user whom to ask for command. author is empty
// if the edits' author can no longer run it.
func AskToRetract(author string, admins []string, command RetractCommand) string {
	whom := "an admin (" + FormatList(admins) + ")"
	if author != "" {
		whom = author + " or " + whom
	}
	return fmt.Sprintf("Ask %s to run:  %s", whom, BuildRetractCommand(command))
}

// KeptCause is why a retract left the selected edits of some files live.
type KeptCause struct {
	Cause chain.Cause
	Scope string
	// User is the holder, or with Branch the author of the edit that is in the way.
	User, Branch string
}

// NewKeptCause returns what violation has in common with those that one message can describe.
func NewKeptCause(violation chain.Violation) KeptCause {
	cause := KeptCause{Cause: violation.Cause, Scope: violation.Scope, User: violation.Holder}
	if violation.Link != nil {
		cause.User, cause.Branch = violation.Link.Author, violation.Link.Branch
	}
	return cause
}

// DescribeKeptEdits explains cause in three lines. selectedPaths are the paths that the retract
// named, and ask returns the result of AskToRetract.
func DescribeKeptEdits(cause KeptCause, paths, selectedPaths []string, ask func(RetractCommand) string) api.KeptEdits {
	kept := api.KeptEdits{Code: api.CodeConflict, Scope: cause.Scope, Paths: paths}
	namedPaths := paths[:min(len(paths), maxNamedItems)]
	command := RetractCommand{Branch: cause.Branch, User: cause.User, Scope: cause.Scope, Paths: namedPaths}
	var reason, advice string
	switch cause.Cause {
	case chain.CauseHeld:
		kept.Code, reason = api.CodeHeld, "locked by "+cause.User
		advice = "Ask " + cause.User + " to release the locks, or an admin to force that, and repeat this command."
	case chain.CauseNotAuthor:
		if len(paths) > maxNamedItems && len(selectedPaths) <= maxNamedItems {
			command.Paths = selectedPaths
		}
		kept.Code, advice = api.CodeForbidden, ask(command)
		reason = fmt.Sprintf("edited by another user, %s, on branch %s", cause.User, FormatName(cause.Branch))
	case chain.CauseBuiltUpon, chain.CauseSplitsMove:
		reason = fmt.Sprintf("edited again by %s on branch %s", cause.User, FormatName(cause.Branch))
		advice = "That work keeps the earlier edits unless it is abandoned too. " + ask(command)
	case chain.CauseOnTrunk:
		reason = "half of a move that is already on the trunk"
		advice = "Complete the move there instead: lock its other half with --sync, and submit."
	default:
		reason = "moved together with a file that was not retracted"
		advice = "A move is retracted as a whole or not at all."
	}
	kept.Message = fmt.Sprintf("Not retracted: %s in scope %s, %s.\n  %s\n%s",
		FormatFileCount(len(paths)), cause.Scope, reason, FormatList(paths), advice)
	return kept
}

// CanNameAll reports whether a printed command lists all of paths.
func CanNameAll(paths []string) bool { return len(paths) <= maxNamedItems }

// PushStoredCommitsCommand starts an advised push of only such commits as the server has, with their LFS objects.
// It skips the pre-push hook of Git LFS, which reads the blobs of every commit that no remote-tracking
// ref has, and fails at one that a partial clone has not downloaded.
const PushStoredCommitsCommand = "git push --no-verify"

// DescribeOrphanedEdits tells the pusher which edits a deletion or a forced update of branch left on no branch.
func DescribeOrphanedEdits(branch chain.BranchPlan, edits retraction.OrphanedEdits, isWholeBranch bool) string {
	command, selection := RetractCommand{Branch: edits.Branch}, "them"
	if !isWholeBranch {
		command.Paths = edits.Paths[:min(len(edits.Paths), maxNamedItems)]
		if len(edits.Paths) > maxNamedItems {
			selection = "the first of them"
		}
	}
	if !edits.FirstRevision.IsZero() {
		command.Branch, command.Scope, command.Revision = "", branch.Scope, edits.FirstRevision.String()
	}
	refspec := fmt.Sprintf("%s:%srestored/%.8s", branch.OldTip, api.BranchRefPrefix, branch.OldTip)
	return strings.Join([]string{
		fmt.Sprintf("Branch %s leaves unlanded edits of %s, which now block every other branch:",
			FormatName(branch.Branch), FormatFileCount(len(edits.Paths))),
		"  " + FormatList(edits.Paths),
		fmt.Sprintf("If they are abandoned, their author or an admin voids %s:  %s",
			selection, BuildRetractCommand(command)),
		fmt.Sprintf("If they are not, put them on a branch:  git fetch origin %s && %s -o %s origin %s",
			branch.OldTip, PushStoredCommitsCommand, shellescape.Quote("scope="+branch.Scope), refspec),
	}, "\n")
}
