package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

func TestRecordOfAnUnmaterializedVersionFollowsItsPath(t *testing.T) {
	asset, edit, later := oid.ID{1}, oid.ID{2}, oid.ID{3}
	unmaterialized, seen := unmaterializedVersion{EditID: edit}, unmaterializedVersion{EditID: edit, IsSeen: true}
	for name, test := range map[string]struct {
		recorded   unmaterializedVersion
		state      pathState
		hasContent bool
		expected   *unmaterializedVersion
	}{
		"saved again":                    {unmaterialized, pathState{stagedID: asset, isSaved: true, savedID: later, isOnDisk: true}, false, &unmaterializedVersion{EditID: later}},
		"content checked out":            {unmaterialized, pathState{stagedID: asset, isOnDisk: true}, false, &seen},
		"placeholder checked out":        {seen, pathState{stagedID: asset, isOnDisk: true, isPlaceholder: true}, false, &unmaterialized},
		"new edit of the content":        {seen, pathState{stagedID: asset, isSaved: true, savedID: later, isOnDisk: true}, false, &seen},
		"old edit back from a stash":     {seen, pathState{stagedID: asset, isSaved: true, savedID: edit, isOnDisk: true}, false, &unmaterialized},
		"edit staged":                    {unmaterialized, pathState{stagedID: edit, isOnDisk: true}, false, &unmaterialized},
		"second save after a commit":     {unmaterialized, pathState{stagedID: edit, isSaved: true, savedID: later, isOnDisk: true}, false, &unmaterializedVersion{EditID: edit, LaterIDs: later.String() + " "}},
		"deleted placeholder restored":   {unmaterializedVersion{}, pathState{stagedID: asset, isOnDisk: true, isPlaceholder: true}, false, nil},
		"deleted":                        {unmaterialized, pathState{}, false, &unmaterialized},
		"move undone, with real content": {unmaterialized, pathState{}, true, &seen},
	} {
		key := worktree.Version{Path: "a.umap", ID: asset}
		versions, expected := unmaterializedVersions{key: test.recorded}, unmaterializedVersions{}
		if test.expected != nil {
			expected[key] = *test.expected
		}
		versions.advance(map[string]pathState{key.Path: test.state}, map[oid.ID]bool{asset: test.hasContent})
		require.Equal(t, expected, versions, name)
	}
}
