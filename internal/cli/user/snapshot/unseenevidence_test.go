package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/oid"
)

func TestRecordOfAnUnseenVersionFollowsItsPath(t *testing.T) {
	asset, edit, later := oid.ID{1}, oid.ID{2}, oid.ID{3}
	unseen, seen := unseenVersion{EditID: edit}, unseenVersion{EditID: edit, IsSeen: true}
	for name, test := range map[string]struct {
		recorded   unseenVersion
		state      pathState
		hasContent bool
		expected   *unseenVersion
	}{
		"saved again":                    {unseen, pathState{stagedID: asset, isSaved: true, savedID: later, isOnDisk: true}, false, &unseenVersion{EditID: later}},
		"content checked out":            {unseen, pathState{stagedID: asset, isOnDisk: true}, false, &seen},
		"placeholder checked out":        {seen, pathState{stagedID: asset, isOnDisk: true, isPlaceholder: true}, false, &unseen},
		"new edit of the content":        {seen, pathState{stagedID: asset, isSaved: true, savedID: later, isOnDisk: true}, false, &seen},
		"old edit back from a stash":     {seen, pathState{stagedID: asset, isSaved: true, savedID: edit, isOnDisk: true}, false, &unseen},
		"edit staged":                    {unseen, pathState{stagedID: edit, isOnDisk: true}, false, &unseen},
		"second save after a commit":     {unseen, pathState{stagedID: edit, isSaved: true, savedID: later, isOnDisk: true}, false, &unseenVersion{EditID: edit, LaterIDs: later.String() + " "}},
		"deleted placeholder restored":   {unseenVersion{}, pathState{stagedID: asset, isOnDisk: true, isPlaceholder: true}, false, nil},
		"deleted":                        {unseen, pathState{}, false, &unseen},
		"move undone, with real content": {unseen, pathState{}, true, &seen},
	} {
		key := worktree.Version{Path: "a.umap", ID: asset}
		versions, expected := unseenVersions{key: test.recorded}, unseenVersions{}
		if test.expected != nil {
			expected[key] = *test.expected
		}
		versions.advance(map[string]pathState{key.Path: test.state}, map[oid.ID]bool{asset: test.hasContent})
		require.Equal(t, expected, versions, name)
	}
}
