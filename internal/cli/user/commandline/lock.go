package commandline

import (
	"slices"
	"strings"
	"time"

	"causal.example/causal/internal/advice"
)

// RelatedChoice says whether a carry of a file of an unknown format takes its related files: the assets that its
// branch has added or changed in the same commits, and that no search has found in it.
type RelatedChoice string

// Values of a RelatedChoice, and of relatedChoiceKey.
const (
	RelatedUndecided RelatedChoice = "ask"
	RelatedIncluded  RelatedChoice = "with"
	RelatedOmitted   RelatedChoice = "without"
)

// FormatFlag returns the flag of the choice, or "".
func (c RelatedChoice) FormatFlag() string {
	if c != RelatedIncluded && c != RelatedOmitted {
		return ""
	}
	return "--" + string(c) + "-related"
}

// LockOptions are the arguments of Lock.
type LockOptions struct {
	// Paths are files, directories and globs.
	Paths []string
	// Sync brings in the missing heads first.
	Sync bool
	// Take implies Sync, and confirms a carry of a delete, of work whose branch is gone, or of many files.
	Take bool
	// KeepBoth implies Take, and confirms a carry that duplicates an asset or separates it from its sidecar.
	KeepBoth bool
	// Related, if set, implies Sync.
	Related RelatedChoice
	// Move takes over the locks of the user's other working copies.
	Move bool
	// Wait queues for held files, and implies Sync.
	Wait bool
	// Timeout, if set, limits the wait in the queue, and implies Wait.
	Timeout time.Duration

	// IsForRestore marks the lock of files whose versions the user has chosen to replace. They may be deleted.
	IsForRestore bool
}

// BuildCommand returns the command that repeats a sync with these options.
func (o LockOptions) BuildCommand() advice.Script {
	return advice.Run("git causal lock").WithFlag("--wait", o.Wait).WithFlag("--sync", !o.Wait && !o.Take).WithFlag("--take", o.Take).
		WithFlag("--keep-both", o.KeepBoth).WithFlag("--move", o.Move).With(o.Related.FormatFlag(), o.Paths...)
}

// BuildWaitCommand returns the command that queues for the files, with the choices that the user has made.
func (o LockOptions) BuildWaitCommand() advice.Script {
	o.Wait = true
	return o.BuildCommand()
}

// AddChoices adds Take, Move and Related to each lock command of script. The server advises
// those without the user's options, so each would ask for the choice that it lacks.
func (o LockOptions) AddChoices(script advice.Script) advice.Script {
	prefix := []string{"git", "causal", "lock"}
	if len(script) == 0 || !script[:1].HasCommand("git causal lock") {
		return script
	}
	arguments := script[0]
	pathIndex := len(prefix)
	for pathIndex < len(arguments) && strings.HasPrefix(arguments[pathIndex], "--") {
		pathIndex++
	}
	flags := slices.Clone(arguments[len(prefix):pathIndex])
	if o.Take && !slices.Contains(flags, "--take") {
		flags = append(slices.DeleteFunc(flags, func(flag string) bool { return flag == "--sync" }), "--take")
	}
	if o.Move && !slices.Contains(flags, "--move") {
		flags = append(flags, "--move")
	}
	if o.Related.FormatFlag() != "" && !slices.Contains(flags, RelatedIncluded.FormatFlag()) && !slices.Contains(flags, RelatedOmitted.FormatFlag()) {
		flags = append(flags, o.Related.FormatFlag())
	}
	return advice.Script{slices.Concat(prefix, flags, arguments[pathIndex:])}.Then(script[1:])
}
