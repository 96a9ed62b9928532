package locks_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/repo/repotest"
)

func startReplicaWithHeldFile(t *testing.T) (replica *repotest.Replica, release func()) {
	replica, _ = repotest.StartSeededReplica(t, repotest.ContentsByPath{"a.bin": "\x00a"})
	request := repotest.NewRequest("alice")
	held, err := replica.Locks.Lock(t.Context(), request, api.LockRequest{Branch: "main", Paths: []string{"a.bin"}})
	require.NoError(t, err)
	return replica, func() {
		_, err := replica.Locks.Release(t.Context(), request, api.ReleaseRequest{LockIDs: []string{held.Locks[0].ID}})
		require.NoError(t, err)
	}
}

func TestRequestForAHeldFileIsGrantedIfTheReleasePrecedesItsCommand(t *testing.T) {
	t.Parallel()
	replica, release := startReplicaWithHeldFile(t)
	// The refused request must leave bob free to expect a release again.
	require.Equal(t, api.CodeHeld, api.GetCode(replica.LockOnMain("bob", "a.bin")))
	replica.BeforePropose.Store(&release)
	require.NoError(t, replica.LockOnMain("bob", "a.bin"))
}

func TestConcurrentRequestsForAHeldFileAreProposedOnlyForOtherUsersOfDistantVoters(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		peerRole        consensus.Role
		roundTrip       time.Duration
		isCarolProposed bool
	}{
		{consensus.RoleVoter, 66 * time.Millisecond, true},
		{consensus.RoleVoter, time.Millisecond, false},
		{consensus.RoleCache, 66 * time.Millisecond, false},
	} {
		replica, _ := startReplicaWithHeldFile(t)
		replica.Locks.GetStatus = func() consensus.Status {
			status := replica.GetStatus()
			status.Members = append(status.Members, consensus.MemberStatus{Member: consensus.Member{Name: "b", Role: test.peerRole}, RoundTrip: test.roundTrip})
			return status
		}
		isProposed := map[string]bool{}
		sendConcurrentRequests := func() {
			for _, user := range []string{"bob", "carol"} {
				isProposed[user] = isRefusalProposed(t, replica, user)
			}
		}
		replica.BeforePropose.Store(&sendConcurrentRequests)
		require.Equal(t, api.CodeHeld, api.GetCode(replica.LockOnMain("bob", "a.bin")))
		require.Equal(t, map[string]bool{"bob": false, "carol": test.isCarolProposed}, isProposed, "%+v", test)
	}
}

// isRefusalProposed requests the held file as user, and reports whether that added a command to the log.
func isRefusalProposed(t *testing.T, replica *repotest.Replica, user string) bool {
	commandCount := replica.CommandCount.Load()
	require.Equal(t, api.CodeHeld, api.GetCode(replica.LockOnMain(user, "a.bin")))
	return replica.CommandCount.Load() > commandCount
}
