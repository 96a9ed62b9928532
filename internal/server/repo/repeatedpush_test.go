package repo

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
)

func TestRepeatedPushSucceedsAfterALaterOneButAStaleRewindDoesNot(t *testing.T) {
	t.Parallel()
	const refName = "refs/heads/side"
	replica := startSingleReplica(t)
	tips := []oid.ID{oid.Zero, replica.buildCommit(oid.Zero, contentsByPath{"a.txt": "0"})}
	_, err := replica.pushCommit(t.Context(), "alice", defaultBranchRef, tips[1])
	require.NoError(t, err)
	for _, content := range []string{"1", "2", "3"} {
		tips = append(tips, replica.buildCommit(tips[len(tips)-1], contentsByPath{"a.txt": content}))
		_, err := replica.pushCommit(t.Context(), "alice", refName, tips[len(tips)-1])
		require.NoError(t, err)
	}

	for command, expectedCode := range map[gitproto.Command]api.Code{
		{Ref: refName, New: tips[2]}:               "",
		{Ref: refName, Old: tips[2], New: tips[3]}: "",
		{Ref: refName, Old: tips[3], New: tips[2]}: api.CodeRefMoved,
	} {
		_, err := replica.Push(t.Context(), newSingleRequest("alice"), Push{Commands: []gitproto.Command{command}})
		assert.True(t, api.GetCode(err) == expectedCode && (err == nil) == (expectedCode == ""), "command %v gave %v", command, err)
		require.Equal(t, tips[4], replica.getTip(refName))
	}
}
