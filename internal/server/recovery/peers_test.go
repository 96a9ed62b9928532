package recovery

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/consensus/wire"
	"causal.example/causal/internal/peer"
)

func TestAPeerThatKnowsOfARemovalRefusesARecoveryUnlessTheReplicaWasAddedAgain(t *testing.T) {
	reports := []PeerReport{{Member: consensus.Member{Name: "a"}, Err: &peer.RemoteError{StatusCode: http.StatusGone}}}
	survivor := &consensus.Survivor{Table: &wire.MemberTable{Members: []*wire.MemberRecord{{Name: "a"}, {Name: "d"}}}}
	require.ErrorContains(t, checkPeers(survivor, "d", reports), "was removed")

	survivor.Table.RemovedNames = []string{"d"}
	require.NoError(t, checkPeers(survivor, "d", reports))
}
