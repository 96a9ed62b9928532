package push_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
)

func TestRepeatedPushSucceedsAfterALaterOneButAStaleRewindDoesNot(t *testing.T) {
	t.Parallel()
	const refName = "refs/heads/side"
	replica := repotest.StartReplica(t)
	tips := []oid.ID{oid.Zero, replica.BuildCommit(oid.Zero, repotest.ContentsByPath{"a.txt": "0"})}
	_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, tips[1])
	require.NoError(t, err)
	for _, content := range []string{"1", "2", "3"} {
		tips = append(tips, replica.BuildCommit(tips[len(tips)-1], repotest.ContentsByPath{"a.txt": content}))
		_, err := replica.PushCommit(t.Context(), "alice", refName, tips[len(tips)-1])
		require.NoError(t, err)
	}

	for command, expectedCode := range map[gitproto.Command]api.Code{
		{Ref: refName, New: tips[2]}:               "",
		{Ref: refName, Old: tips[2], New: tips[3]}: "",
		{Ref: refName, Old: tips[3], New: tips[2]}: api.CodeRefMoved,
	} {
		_, err := replica.Receiver.Push(t.Context(), repotest.NewRequest("alice"), push.Input{Commands: []gitproto.Command{command}})
		assert.True(t, api.GetCode(err) == expectedCode && (err == nil) == (expectedCode == ""), "command %v gave %v", command, err)
		require.Equal(t, tips[4], replica.GetTip(refName))
	}
}
