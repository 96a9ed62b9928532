package commandline

import (
	"time"

	"causal.example/causal/internal/chain/explain"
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

// FormatFlag returns the flag of the choice and a space, or "".
func (c RelatedChoice) FormatFlag() string {
	if c != RelatedIncluded && c != RelatedOmitted {
		return ""
	}
	return "--" + string(c) + "-related "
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

// FormatCommand returns the command that repeats a sync with these options.
func (o LockOptions) FormatCommand() string {
	if o.Wait {
		return o.FormatWaitCommand()
	}
	command := "git causal lock --sync "
	if o.Take {
		command = "git causal lock --take "
	}
	if o.KeepBoth {
		command += "--keep-both "
	}
	if o.Move {
		command += "--move "
	}
	return command + o.Related.FormatFlag() + explain.QuotePaths(o.Paths...)
}

// FormatWaitCommand returns the command that queues for the files, with the choices that the user has made.
func (o LockOptions) FormatWaitCommand() string {
	command := "git causal lock --wait "
	if o.Take {
		command += "--take "
	}
	if o.KeepBoth {
		command += "--keep-both "
	}
	if o.Move {
		command += "--move "
	}
	return command + o.Related.FormatFlag() + explain.QuotePaths(o.Paths...)
}
