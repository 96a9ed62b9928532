package commandline

import (
	"strings"
	"time"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
)

// BuildCommand returns the command that repeats the submit once its changes are committed.
func (o SubmitOptions) BuildCommand() advice.Script {
	command := advice.Run("git causal submit").WithFlag("--keep-locks", o.KeepLocks).WithFlag("--overwrite", o.Overwrite).
		WithFlag("--overwrite-unseen", o.OverwriteUnseen).WithFlag("--overwrite-guids", o.OverwriteGUIDs).
		WithFlag("--wait", o.Wait).WithFlag("--land", o.Land)
	if o.Land {
		return command.With("", o.Paths...)
	}
	return command
}

// CommitRemedy is the advice for uncommitted changes.
var CommitRemedy = advice.NewRemedy("Commit and submit them", advice.Run("git causal submit -m", advice.ExampleMessage))

// NewRetryRemedy is the advice to repeat the submit.
func (o SubmitOptions) NewRetryRemedy() api.Remedy {
	return advice.NewRemedy("Try again", o.BuildCommand())
}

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
	// OverwriteGUIDs lets an asset lose its GUID, or share it with another.
	OverwriteGUIDs bool
	// Land also publishes the unedited carries that Paths select, or without Paths those of all held files.
	// It chooses the unlanded edits in the user's commits that Paths select, or without Paths all of them.
	Land bool
	// Wait repeats the push until the statuses that a rule requires have succeeded, for at most Timeout if that is set.
	Wait    bool
	Timeout time.Duration
}

// BuildCommitCommand returns the command that repeats a submit that may not have committed yet.
func (o SubmitOptions) BuildCommitCommand() advice.Script {
	if o.Message == "" {
		return o.BuildCommand()
	}
	paths := o.Paths
	o.Paths = nil
	// Advice is translated line by line, and cmd.exe cannot quote a line break.
	message := strings.Join(strings.FieldsFunc(o.Message, unicode.IsControl), " ")
	return o.BuildCommand().WithArguments("-m", message).With("", paths...)
}
