package historyreplay

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// Kind classifies a finding.
type Kind string

// The kinds of finding.
const (
	RefusedLanding      Kind = "refused landings"
	RefusedCommit       Kind = "refused commits"
	RefusedAdvice       Kind = "refused advice"
	DeadEnd             Kind = "refusals without working advice"
	AdviceRemovedFile   Kind = "advice that removed a file"
	MoveWithoutEvidence Kind = "reported moves without evidence"
	WrongTree           Kind = "trees that differ from the history"
	// LockNeeded is a commit that needed a lock for a file that it creates.
	LockNeeded Kind = "commits that needed another lock"
	// RefusedLock is a lock that needed a sync, as after a squash by stock Git that hid a revert.
	RefusedLock Kind = "locks refused at first"
)

// faultKinds fail a replay. The other kinds cost the user one more command.
var faultKinds = []Kind{
	RefusedLanding, RefusedCommit, RefusedAdvice, DeadEnd, AdviceRemovedFile, MoveWithoutEvidence, WrongTree,
}

// Finding is one deviation from a replay in which every command succeeds.
type Finding struct {
	Kind Kind
	// Location names the branch, its landing method and the source's commit.
	Location string
	Detail   string
}

// Report is the result of a replay.
type Report struct {
	// CommitCount excludes the first commit, which is imported.
	CommitCount, LandingCount int
	// MoveCount counts the files that the server reported as moved, summed over the branches.
	MoveCount int
	// RestartCount counts the new repositories in which the replay continued after a divergence.
	RestartCount int
	Findings     []Finding
}

// CountFindings returns the number of findings that have one of kinds.
func (r *Report) CountFindings(kinds ...Kind) (count int) {
	for _, finding := range r.Findings {
		if slices.Contains(kinds, finding.Kind) {
			count++
		}
	}
	return count
}

// Validate returns an error if any finding is a fault of the product.
func (r *Report) Validate() error {
	if count := r.CountFindings(faultKinds...); count > 0 {
		return fmt.Errorf("the replay found %d faults", count)
	}
	return nil
}

// WriteText prints the totals.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%6d commits\n%6d landings\n%6d reported moves\n%6d restarts\n",
		r.CommitCount, r.LandingCount, r.MoveCount, r.RestartCount)
	for _, kind := range append([]Kind{LockNeeded, RefusedLock}, faultKinds...) {
		fmt.Fprintf(&text, "%6d %s\n", r.CountFindings(kind), kind)
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func (f Finding) String() string {
	return fmt.Sprintf("%s: %s\n    %s", f.Kind, f.Location, strings.ReplaceAll(f.Detail, "\n", "\n    "))
}

func formatPaths(paths []string) string {
	const maxListedCount = 5
	return fmt.Sprintf("%d files: %q", len(paths), paths[:min(len(paths), maxListedCount)])
}
