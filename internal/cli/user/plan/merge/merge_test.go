package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
)

func TestRefuseConflictsKeepsEarlierChoices(t *testing.T) {
	options, command := Options{Ours: []string{"x"}, Theirs: []string{"y"}}, advice.Run("merge")
	require.NoError(t, RefuseConflicts(nil, nil, options, command))
	for _, test := range []struct{ stalePaths, undecidedPaths, expected []string }{
		{[]string{"a"}, []string{"b"}, []string{"git causal rescue a && merge --ours x --theirs y"}},
		{nil, []string{"-b"}, []string{"merge --ours x --ours ./-b --theirs y", "merge --ours x --theirs y --theirs ./-b"}},
	} {
		var actual []string
		for _, remedy := range advice.ToRefusal(RefuseConflicts(test.stalePaths, test.undecidedPaths, options, command)).Remedies {
			actual = append(actual, advice.Script(remedy.Commands).String())
		}
		require.Equal(t, test.expected, actual)
	}
}

func TestGroupLockRequestsSeparatesEachBasis(t *testing.T) {
	merged := []string{"r2"}
	requests := GroupLockRequests([]api.PlannedLock{
		{Path: "a"}, {Path: "b", Branch: "props"}, {Path: "c", Branch: "main"}, {Path: "d", BaseRevision: "r1"}, {Path: "e", MergedRevisions: merged},
	}, "main")
	require.Equal(t, []api.LockRequest{
		{Branch: "main", Paths: []string{"a", "c"}, SkipMergeable: true},
		{Branch: "props", Paths: []string{"b"}, SkipMergeable: true},
		{Branch: "main", Paths: []string{"d"}, BaseRevision: "r1", SkipMergeable: true},
		{Branch: "main", Paths: []string{"e"}, MergedRevisions: merged, SkipMergeable: true},
	}, requests)
}

func TestDriverTakesTheLaterLinkOnlyInAMergeOrRebase(t *testing.T) {
	takeRevision := func(revision string) *api.MergeReply {
		return &api.MergeReply{Files: []api.PlannedFile{{Revision: revision}}}
	}
	for name, test := range map[string]struct {
		reply    *api.MergeReply
		isPick   bool
		expected DriverAction
	}{
		"offline":            {nil, false, DriverConflict},
		"conflict":           {&api.MergeReply{Conflicts: []api.MergeConflict{{}}}, false, DriverConflict},
		"no chain":           {&api.MergeReply{}, true, DriverMergeLines},
		"ours is later":      {takeRevision("ours"), false, DriverKeepOurs},
		"theirs is later":    {takeRevision("theirs"), false, DriverTakeTheirs},
		"pick of a later":    {takeRevision("theirs"), true, DriverConflict},
		"pick of an earlier": {takeRevision("ours"), true, DriverConflict},
	} {
		require.Equal(t, test.expected, ChooseDriverAction(test.reply, "theirs", test.isPick), name)
	}
}
