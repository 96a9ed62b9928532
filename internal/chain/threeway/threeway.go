// Package threeway decides which version of one unmergeable file a merge keeps, given the
// positions of the three versions. The planner in package chain applies it to whole trees.
//
// Invariants:
//   - Swapping the two sides swaps the result.
//   - A side that changed the file loses only if it is a live link that the other side
//     follows and the base does not, or if it was retracted.
//   - An unpushed edit never loses.
package threeway

import "causal.example/causal/internal/git/oid"

// OffChain is the Index of content that matches no live link.
const OffChain = -1

// Position is where one commit is in a chain.
type Position struct {
	// Index is a link's index, or OffChain. For an edit, it is the position that the edit is based on.
	Index int
	// IsEdit reports content that a draft introduced and that is no carry.
	IsEdit bool
	// IsVoid reports the content of a retracted link.
	IsVoid bool
	// VoidRevision is the revision of that link.
	VoidRevision string
	// LiveIndex and LiveRevision then name the live link that it was based on.
	LiveIndex    int
	LiveRevision string
	// IsInferred reports that a draft reached the repeated link at Index without naming its revision,
	// so the user may have made the same change independently. Floor is then the draft's parent's position.
	IsInferred bool
	Floor      int
	// Candidates, for a draft without parents, are the indexes that any commit with its content can have.
	Candidates []int
}

// Version is a file at one commit.
type Version struct {
	// Blob is zero if the file is absent.
	Blob      oid.ID
	IsSymlink bool
	Position
}

// Result names the side that a merge keeps.
type Result int

// Values of Result.
const (
	// Conflict means that the user must decide.
	Conflict Result = iota
	// Same means that both sides have the content to keep.
	Same
	Ours
	Theirs
)

// Resolve returns the side to keep, given the version that both started from.
func Resolve(base, ours, theirs Version) Result {
	if ours.HasContentOf(theirs) {
		if isCompetingDelete(ours, theirs) || isCompetingDelete(theirs, ours) {
			return Conflict
		}
		return Same
	}
	base, ours, theirs = base.AssumeEdit(), ours.AssumeEdit(), theirs.AssumeEdit()
	keepsOurs, keepsTheirs := supersedes(ours, theirs, base), supersedes(theirs, ours, base)
	switch {
	case keepsOurs == keepsTheirs:
		return Conflict
	case keepsOurs:
		return Ours
	}
	return Theirs
}

// ResolveCandidates is Resolve for versions whose commits may be unknown. It returns
// Conflict unless every combination of their Candidates gives the same result.
func ResolveCandidates(base, ours, theirs Version) Result {
	// A base of unknown origin may be an unpushed edit, which a revert would undo.
	mayBeEdit := ours.IsEdit || (base.Index == OffChain && !base.Blob.IsZero())
	if len(base.Candidates) > 0 && mayBeEdit && !ours.HasContentOf(theirs) {
		return Conflict
	}
	result := Resolve(base, ours, theirs)
	for _, base := range base.listExtremes() {
		for _, ours := range ours.listExtremes() {
			for _, theirs := range theirs.listExtremes() {
				if Resolve(base, ours, theirs) != result {
					return Conflict
				}
			}
		}
	}
	return result
}

// listExtremes returns v at its lowest and its highest candidate. Resolve only compares
// indexes, so a result that holds for both holds for the candidates between them.
func (v Version) listExtremes() []Version {
	if len(v.Candidates) < 2 {
		return []Version{v}
	}
	highest := v
	highest.Index = v.Candidates[len(v.Candidates)-1]
	return []Version{v, highest}
}

// HasContentOf reports whether v and other differ at most in spelling and the executable bit.
func (v Version) HasContentOf(other Version) bool {
	return v.Blob == other.Blob && v.IsSymlink == other.IsSymlink
}

// AssumeEdit returns v with an inferred carry replaced by an edit. Every delete has the same
// content, so the user's own delete or move must not outrank a link that the user never had.
func (v Version) AssumeEdit() Version {
	if v.IsInferred {
		v.Position = Position{Index: v.Floor, IsEdit: true}
	}
	return v
}

// IsBelow orders versions along the chain. An edit is above its base link and below the next one.
func (v Version) IsBelow(other Version) bool {
	return v.Index < other.Index || (v.Index == other.Index && !v.IsEdit && other.IsEdit)
}

// isCompetingDelete reports an unpushed delete that the server does not take for the other
// side's later one. One of the two is then a move, and merging them would fork the file.
func isCompetingDelete(side, other Version) bool {
	return side.Blob.IsZero() && side.IsEdit && side.Index < other.Index
}

// supersedes reports whether keeping winner loses nothing of loser.
func supersedes(winner, loser, base Version) bool {
	switch {
	case loser.IsVoid && !winner.IsVoid && winner.Index != OffChain:
		// A retract discards only the void links, and not the edits that they were based on.
		return winner.Index >= loser.LiveIndex
	case winner.IsVoid && !loser.IsVoid && loser.Index != OffChain:
		return false
	case loser.HasContentOf(base) && !base.IsBelow(loser):
		// Only winner changed. Below loser's link, the server would take it for a discard.
		return winner.IsEdit || winner.Index >= loser.Index
	case loser.IsEdit || loser.Index == OffChain:
		return false
	}
	return !loser.IsBelow(base) && loser.IsBelow(winner)
}
