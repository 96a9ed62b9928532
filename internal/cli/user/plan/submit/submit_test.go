package submit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
)

func TestChooseAction(t *testing.T) {
	base, edit := oid.ID{1}, oid.ID{2}
	for name, test := range map[string]struct {
		commit, base                         oid.ID
		isBranchPushed, hasUncommittedChange bool
		expected                             Action
	}{
		"unpushed commit":                     {edit, base, true, false, ActionPush},
		"unpushed commit beside another edit": {edit, base, true, true, ActionPush},
		"new branch without a commit":         {base, base, false, false, ActionPush},
		"only an uncommitted edit":            {base, base, true, true, ActionAskForCommit},
		"no change":                           {base, base, true, false, ActionNone},
		"empty repository":                    {oid.Zero, oid.Zero, false, false, ActionNone},
	} {
		actual := ChooseAction(test.commit, test.base, test.isBranchPushed, Release{HasUncommittedChange: test.hasUncommittedChange})
		require.Equal(t, test.expected, actual, name)
	}
}

func TestSelectedPathsNeedTheOtherHalvesOfMovesAndReplacements(t *testing.T) {
	moves := [][]string{{"b.png", "a.png", "b.png.meta"}, {"c.png", "d.png"}}
	changedPaths := []string{"Art", "Art/Maps/e.umap", "Artwork", "a.png"}
	for _, test := range []struct{ selected, expectedHalves, expectedReplaced []string }{
		{selected: []string{"b.png"}, expectedHalves: []string{"a.png", "b.png.meta"}},
		{selected: []string{"c.png", "d.png"}},
		{selected: []string{"Art/Maps/e.umap"}, expectedReplaced: []string{"Art"}},
		{selected: []string{"Art", "Art/Maps/e.umap"}},
		{selected: []string{"Art"}},
	} {
		isSelected := func(path string) bool { return slices.Contains(test.selected, path) }
		require.ElementsMatch(t, test.expectedHalves, ListOmittedHalves(moves, isSelected), test.selected)
		require.ElementsMatch(t, test.expectedReplaced, ListReplacedFiles(changedPaths, isSelected), test.selected)
	}
}
