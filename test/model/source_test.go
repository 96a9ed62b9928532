package model_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In each case, one change removes two copies of an asset, and both have evidence of a move to destination.
func TestFindSourcePrefersTheStrongestEvidence(t *testing.T) {
	t.Parallel()
	const source, other, destination = "A/first.png", "B/second.png", "C/second.png"
	newFile := func(digest string) version { return version{asset: "tree.png", digest: digest} }
	sidecar := version{digest: "sidecar", guid: "guid"}
	parent := snapshot{
		source: newFile("first"), source + sidecarSuffix: sidecar, other: newFile("second"), other + sidecarSuffix: sidecar,
	}

	sameBytes := snapshot{destination: newFile("first"), destination + sidecarSuffix: sidecar}
	require.Equal(t, source, findSource(parent, sameBytes, destination))

	redirected := snapshot{destination: newFile("edited"), source: {digest: "redirector", redirectTarget: destination}}
	require.Equal(t, source, findSource(parent, redirected, destination))

	sameName := snapshot{"C/first.png": newFile("edited"), "C/first.png" + sidecarSuffix: sidecar}
	require.Equal(t, source, findSource(parent, sameName, "C/first.png"))
}
