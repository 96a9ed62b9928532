package commandline

import (
	"strings"
	"unicode"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/internal/chain/explain"
)

// FormatCommand returns the command that repeats the submit once its changes are committed.
func (o SubmitOptions) FormatCommand() string {
	command := "git causal submit"
	if o.KeepLocks {
		command += " --keep-locks"
	}
	if o.Overwrite {
		command += " --overwrite"
	}
	if o.OverwriteUnseen {
		command += " --overwrite-unseen"
	}
	if o.Land {
		command += " --land"
	}
	if o.Land && len(o.Paths) > 0 {
		command += " " + explain.QuotePaths(o.Paths...)
	}
	return command
}

const (
	// CommitCure is the advice for uncommitted changes.
	CommitCure = `Commit and submit them:  git causal submit -m "Describe the change"`
	RetryCure  = "Try again:  "
)

// SubmitOptions are the arguments of Submit.
type SubmitOptions struct {
	// Message, if set, commits the changes to Paths first, or all changes without Paths.
	Message   string
	Paths     []string
	KeepLocks bool
	// Overwrite lets a merge discard an edit.
	Overwrite bool
	// OverwriteUnseen lets an edit replace a version that was never on disk.
	OverwriteUnseen bool
	// Land also publishes the unedited carries that Paths select, or without Paths those of all held files.
	// It chooses the unlanded edits in the user's commits that Paths select, or without Paths all of them.
	Land bool
}

// FormatCommitCommand returns the command that repeats a submit that may not have committed yet.
func (o SubmitOptions) FormatCommitCommand() string {
	if o.Message == "" {
		return o.FormatCommand()
	}
	paths := explain.QuotePaths(o.Paths...)
	o.Paths = nil
	// Advice is translated line by line, and cmd.exe cannot quote a line break.
	message := strings.Join(strings.FieldsFunc(o.Message, unicode.IsControl), " ")
	return strings.TrimSpace(o.FormatCommand() + " -m " + shellescape.Quote(message) + " " + paths)
}
