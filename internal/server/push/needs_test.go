package push_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

func TestEvaluationAsksForAllAbsentLFSObjectsAtOnceAndIsThenRepeated(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	files := repotest.ContentsByPath{}
	for index := range 50 {
		files[fmt.Sprintf("%d.uasset", index)] = fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%064x\nsize 100\n", index+1)
	}
	tip := replica.BuildCommit(base, files)
	pack, err := replica.Client.BuildThinPack(t.Context(), []oid.ID{tip}, 1<<30)
	require.NoError(t, err)
	incoming, _, err := replica.Pushes.ReceivePack(t.Context(), repotest.Repository, push.Input{Pack: bytes.NewReader(pack)})
	require.NoError(t, err)
	defer incoming.Discard()

	for _, isImport := range []bool{false, true} {
		attempt := &push.Attempt{
			Commands: []gitproto.Command{{Ref: "refs/heads/props", New: tip}}, Incoming: incoming,
			Options: push.Options{IsImport: isImport, IsDryRun: true},
		}
		evaluationCount := 0
		err = replica.Evaluator.Update(t.Context(), repotest.NewRequest("alice"), state.RoleWrite, func(current *evaluation.Session) error {
			if !current.IsCurrent() {
				return evaluation.ErrNeedsCurrentView
			}
			evaluationCount++
			return attempt.Evaluate(current)
		})
		require.Equal(t, api.CodeDryRun, api.GetCode(err), "error = %v", err)
		require.Equal(t, 2, evaluationCount, "isImport = %t", isImport)
	}
}
