package threeway_test

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/threeway"
	"causal.example/causal/internal/git/oid"
)

// absent is the content of a deleted file.
const absent = 0

const offChain = threeway.OffChain

func newLink(content byte, index int) threeway.Version {
	return threeway.Version{Blob: oid.ID{content}, Position: threeway.Position{Index: index}}
}

func newOffChain(content byte) threeway.Version { return newLink(content, offChain) }

func newEdit(content byte, floor int) threeway.Version {
	return threeway.Version{Blob: oid.ID{content}, Position: threeway.Position{Index: floor, IsEdit: true}}
}

func newVoid(content byte, index int) threeway.Version {
	return threeway.Version{Blob: oid.ID{content}, Position: threeway.Position{Index: index, IsVoid: true}}
}

func newInferredDelete(index, floor int) threeway.Version {
	return threeway.Version{Position: threeway.Position{Index: index, IsInferred: true, Floor: floor}}
}

func newAmbiguous(content byte, candidates ...int) threeway.Version {
	position := threeway.Position{Index: candidates[0], Candidates: candidates}
	return threeway.Version{Blob: oid.ID{content}, Position: position}
}

func swapSides(result threeway.Result) threeway.Result {
	switch result {
	case threeway.Ours:
		return threeway.Theirs
	case threeway.Theirs:
		return threeway.Ours
	default:
		return result
	}
}

func TestResolve(t *testing.T) {
	first, second, third := newLink('a', 0), newLink('b', 1), newLink('c', 2)
	symlink := newEdit('a', 0)
	symlink.IsSymlink = true
	for _, row := range []struct {
		name               string
		base, ours, theirs threeway.Version
		expected           threeway.Result
	}{
		{"one side has a link", first, first, second, threeway.Theirs},
		{"both sides have links", first, second, third, threeway.Theirs},
		{"both sides have one link", first, second, second, threeway.Same},
		{"the base predates the chain", newOffChain('x'), first, second, threeway.Theirs},
		{"a pushed revert has the base's content", first, second, newLink('a', 2), threeway.Theirs},
		{"a pushed delete follows an edit", first, second, newLink(absent, 2), threeway.Theirs},
		{"an edit follows a pushed delete", first, newLink(absent, 1), third, threeway.Theirs},
		{"a revert of an older edit", second, third, first, threeway.Conflict},
		{"a revert of an older unpushed edit", newEdit('x', 0), newEdit('y', 0), first, threeway.Conflict},
		{"an unpushed edit alone", first, newEdit('x', 0), first, threeway.Ours},
		{"an unpushed edit against a newer link", first, newEdit('x', 0), second, threeway.Conflict},
		{"an unpushed edit against a pushed revert", first, newEdit('x', 0), newLink('a', 2), threeway.Conflict},
		{"an unpushed edit on top of the other side's link", first, newEdit('x', 1), second, threeway.Ours},
		{"an unpushed revert against a newer link", second, newEdit('a', 1), third, threeway.Conflict},
		{"two unpushed edits", first, newEdit('x', 0), newEdit('y', 1), threeway.Conflict},
		{"an unpushed delete against a newer link", first, newEdit(absent, 0), second, threeway.Conflict},
		{"an unpushed delete that matches another user's", first, newInferredDelete(2, 0), second, threeway.Conflict},
		{"a cherry-picked delete", first, newInferredDelete(2, 1), second, threeway.Ours},
		{"one delete on both sides", first, newInferredDelete(1, 0), newLink(absent, 1), threeway.Same},
		{"two different moves", first, newEdit(absent, 0), newLink(absent, 1), threeway.Conflict},
		{"off-chain content against the unchanged link 0", first, newOffChain('x'), first, threeway.Conflict},
		{"off-chain content against a link", first, newOffChain('x'), second, threeway.Conflict},
		{"unchanged off-chain content against a link", newOffChain('x'), newOffChain('x'), first, threeway.Theirs},
		{"one off-chain change", newOffChain('x'), newOffChain('x'), newOffChain('y'), threeway.Theirs},
		{"two off-chain changes", newOffChain('x'), newOffChain('y'), newOffChain('z'), threeway.Conflict},
		{"a retracted edit", first, first, newVoid('x', offChain), threeway.Ours},
		{"a retracted revert", second, second, newVoid('a', 0), threeway.Ours},
		{"a retracted edit against off-chain content", first, newOffChain('y'), newVoid('x', offChain), threeway.Conflict},
		{"a symbolic link with the file's blob", first, symlink, first, threeway.Ours},
		{"content that is only in earlier links", first, third, newAmbiguous('b', offChain, 1), threeway.Conflict},
		{"content on both sides of the other link", first, third, newAmbiguous('b', 1, 3), threeway.Conflict},
		{"a base that is also a later link", newAmbiguous('a', 0, 3), third, second, threeway.Conflict},
		{"content that is only in later links", first, second, newAmbiguous('c', 2, 4), threeway.Theirs},
	} {
		t.Run(row.name, func(t *testing.T) {
			require.Equal(t, row.expected, threeway.ResolveCandidates(row.base, row.ours, row.theirs))
			require.Equal(t, swapSides(row.expected), threeway.ResolveCandidates(row.base, row.theirs, row.ours))
		})
	}
}

func TestABaseOfUnknownOriginMayBeAnUnpushedEdit(t *testing.T) {
	original := newAmbiguous('a', 0)
	require.Equal(
		t, threeway.Conflict, threeway.ResolveCandidates(newAmbiguous('x', offChain), newLink('b', 1), original),
	)
	require.Equal(t, threeway.Conflict, threeway.ResolveCandidates(original, newEdit('x', 1), newAmbiguous('b', 1)))
}

// listTriples yields every base, ours and theirs with three contents and a chain of three links.
func listTriples() iter.Seq[[3]threeway.Version] {
	var versions []threeway.Version
	for index := offChain; index < 3; index++ {
		for _, content := range []byte{absent, 'a', 'b'} {
			versions = append(versions, newLink(content, index), newEdit(content, index), newVoid(content, index))
		}
		versions = append(versions, newInferredDelete(3, index))
	}
	return func(yield func([3]threeway.Version) bool) {
		for _, base := range versions {
			for _, ours := range versions {
				for _, theirs := range versions {
					if !yield([3]threeway.Version{base, ours, theirs}) {
						return
					}
				}
			}
		}
	}
}

func TestAChangedSideLosesOnlyToALaterLinkOrARetract(t *testing.T) {
	decidedCount := 0
	for triple := range listTriples() {
		base, loser, winner := triple[0], triple[1], triple[2]
		result := threeway.Resolve(base, loser, winner)
		require.Equal(t, swapSides(result), threeway.Resolve(base, winner, loser), "%+v", triple)
		if result != threeway.Theirs || loser.HasContentOf(base) || loser.IsVoid {
			continue
		}
		decidedCount++
		isLiveLink := loser.Index != offChain && !loser.IsEdit && !loser.IsInferred
		isOrdered := base.AssumeEdit().Index <= loser.Index && loser.Index <= winner.AssumeEdit().Index
		require.True(t, isLiveLink && isOrdered, "%+v", triple)
	}
	require.Positive(t, decidedCount)
}
