package model_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveOfACopyDoesNotRenameAnUncommittedOriginal(t *testing.T) {
	t.Parallel()
	const source, destination, uncommitted = "A/tree.png", "B/tree.png", "C/tree.png"
	moved, restored := version{asset: "tree.png", digest: "moved"}, version{asset: "tree.png", digest: "restored"}
	parent, child := &commit{files: snapshot{source: moved}}, snapshot{destination: moved, uncommitted: restored}
	checker := newOracle(&world{})
	checker.copies.addCopy(parent.files, source, 1)

	for path := range child {
		checker.recordFile(nil, parent, child, path)
	}

	require.Equal(t, checker.copies.getName(parent.files, source), checker.copies.getName(child, destination))
	require.Empty(t, checker.copies.getName(child, uncommitted))
}
