package retract_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/repo/repotest"
	"causal.example/causal/internal/storage/state"
)

func retractBranch(r *repotest.Replica, branch, reason string) (api.RetractReport, error) {
	return r.Retracts.RetractUnlanded(r.T.Context(), repotest.NewRequest("alice"), api.RetractUnlandedRequest{Branch: branch, Reason: reason})
}

func TestRetractConflictsOnlyWithALandingOfItsOwnFiles(t *testing.T) {
	t.Parallel()
	for landedBranch, isVoided := range map[string]bool{"other": true, "props": false} {
		replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
		replica.PushFiles("props", base, repotest.ContentsByPath{"props.bin": "\x00props"})
		replica.PushFiles("other", base, repotest.ContentsByPath{"other.bin": "\x00other"})
		replica.BeforePropose.Store(new(func() {
			_, err := replica.PushCommit(t.Context(), "alice", refname.DefaultBranch, replica.GetTip(state.BranchPrefix+landedBranch))
			assert.NoError(t, err)
			replica.AfterPropose.Store(new(func() {
				heads, _, err := replica.Queries.ListUnlandedHeads(t.Context(), repotest.NewRequest("alice"))
				assert.NoError(t, err)
				assert.Equal(t, isVoided, len(heads) == 0, "whether the retract's first command committed")
			}))
		}))
		report, err := retractBranch(replica, "props", "")
		require.NoError(t, err)
		require.Equal(t, isVoided, len(report.Voided) == 1)
	}
}

func TestRetractOfARevertPausesTheSubmitsThatKeepMovingTheTrunk(t *testing.T) {
	t.Parallel()
	replica, tip := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.bin": "\x00old"})
	props := replica.PushFiles("props", tip, repotest.ContentsByPath{"props.txt": "props"})
	for _, content := range []string{"\x00new", "\x00old"} {
		_, err := replica.Locks.Lock(t.Context(), repotest.NewRequest("alice"), api.LockRequest{Branch: "props", Paths: []string{"a.bin"}})
		require.NoError(t, err)
		props = replica.PushFiles("props", props, repotest.ContentsByPath{"a.bin": content})
	}
	expectPause := replica.MoveMainUntilPaused(tip)
	report, err := retractBranch(replica, "props", "")
	require.NoError(t, err)
	require.NotEmpty(t, report.Voided)
	expectPause()
}

func TestRetractRefusesAnInvisibleReason(t *testing.T) {
	t.Parallel()
	replica, base := repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.txt": "a"})
	replica.PushFiles("props", base, repotest.ContentsByPath{"props.bin": "\x00props"})
	_, err := retractBranch(replica, "props", "\u200b")
	require.Equal(t, api.CodeInvalid, api.GetCode(err))
}
