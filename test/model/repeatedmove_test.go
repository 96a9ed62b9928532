package model_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// recordRedirectedCopies covers a user's revert or cherry-pick of the change from before to after, which took the
// working tree from oldFiles to files. If that change is a move with a redirector, and oldFiles already has both of its
// ends byte for byte, it only replaces the source. The user has then deleted one of two copies.
func (o *oracle) recordRedirectedCopies(before, after, oldFiles, files snapshot) {
	for source, redirector := range after {
		destination, moved := redirector.redirectTarget, before[source]
		isMove := destination != "" && moved.asset != "" && after[destination].asset == moved.asset
		hadBothEnds := oldFiles[source].digest == moved.digest && oldFiles[destination].digest == after[destination].digest
		if isMove && hadBothEnds && files[source].digest == redirector.digest {
			o.consents.add(consentDelete, moved.asset, moved.edits)
		}
	}
}

func TestRepeatedMovePermitsOnlyTheLossOfItsUneditedSource(t *testing.T) {
	before, after := parseSnapshot("f=0"), parseSnapshot("g=0")
	after["f"] = version{digest: "redirector", redirectTarget: "g"}
	for oldFiles, expectedCount := range map[string]int{"f=0 g=0": 1, "f=0": 0, "f=0,1 g=0": 0, "f=0 g=0,1": 0, "f=0 h=0": 0} {
		checker := newOracle(&world{})
		checker.recordRedirectedCopies(before, after, parseSnapshot(oldFiles), after)
		require.Len(t, checker.consents.listValid("a.bin", consentDelete), expectedCount, oldFiles)
	}
}
