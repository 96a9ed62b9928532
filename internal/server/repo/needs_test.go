package repo

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

func TestEvaluationAsksForAllAbsentLFSObjectsAtOnceAndIsThenRepeated(t *testing.T) {
	t.Parallel()
	replica, base := startSeededReplica(t, contentsByPath{"a.txt": "a"})
	files := contentsByPath{}
	for index := range 50 {
		files[fmt.Sprintf("%d.uasset", index)] = fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%064x\nsize 100\n", index+1)
	}
	tip := replica.buildCommit(base, files)
	pack, err := replica.client.BuildThinPack(t.Context(), []oid.ID{tip}, 1<<30)
	require.NoError(t, err)
	incoming, _, err := replica.receivePack(t.Context(), singleRepository, Push{Pack: bytes.NewReader(pack)})
	require.NoError(t, err)
	defer incoming.Discard()

	for _, isImport := range []bool{false, true} {
		attempt := &pushAttempt{
			commands: []gitproto.Command{{Ref: "refs/heads/props", New: tip}}, incoming: incoming,
			options: pushOptions{isImport: isImport, isDryRun: true},
		}
		evaluationCount := 0
		err = replica.update(t.Context(), newSingleRequest("alice"), state.RoleWrite, func(current *session) error {
			if !current.isCurrent() {
				return errNeedsCurrentView
			}
			evaluationCount++
			return attempt.evaluate(current)
		})
		require.Equal(t, api.CodeDryRun, api.GetCode(err), "error = %v", err)
		require.Equal(t, 2, evaluationCount, "isImport = %t", isImport)
	}
}
