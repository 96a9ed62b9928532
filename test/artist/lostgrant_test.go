package artist_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/testcluster"
)

// A follower gives up its leader 300 ms after the links to it are cut, and then proposes nothing. So these fixtures
// send a lock request before such a cut. Blocked log syncs keep the request from ending until the cut.

// blockLogSyncs keeps the named replicas from acknowledging or applying new entries. They still send proposals.
func (s *studio) blockLogSyncs(replicaNames ...string) {
	for _, name := range replicaNames {
		require.NoError(s.t, s.disks.DelaySyncs(s.cluster.GetReplica(name), "raft", time.Hour))
	}
}

// clearFaults heals all links and unblocks all log syncs.
func (s *studio) clearFaults() {
	s.cluster.Heal()
	for _, replica := range s.cluster.Replicas {
		require.NoError(s.t, s.disks.ClearFault(replica))
	}
}

func (s *studio) listOtherReplicas(replicaName string) (names []string) {
	for _, replica := range s.cluster.Replicas {
		if replica.Name != replicaName {
			names = append(names, replica.Name)
		}
	}
	return names
}

func (s *studio) cutLinksTo(replicaName string) {
	for _, sender := range s.listOtherReplicas(replicaName) {
		s.cluster.GetLink(sender, replicaName).SetCut(true)
	}
}

// cutLinksFrom holds back the proposals of replicaName. It keeps its leader, and proposes until its quorum timeout.
func (s *studio) cutLinksFrom(replicaName string) {
	for _, receiver := range s.listOtherReplicas(replicaName) {
		s.cluster.GetLink(replicaName, receiver).SetCut(true)
	}
}

// pendingLock is one attempt of a lock request.
type pendingLock struct {
	paths  []string
	result chan error
}

func startLock(ctx context.Context, user *client.Client, paths ...string) pendingLock {
	pending := pendingLock{paths: paths, result: make(chan error, 1)}
	go func() {
		_, err := user.Lock(ctx, api.LockRequest{Paths: paths})
		pending.result <- err
	}()
	return pending
}

func (s *studio) expectUnknownOutcomes(requests ...pendingLock) {
	s.t.Helper()
	for _, request := range requests {
		testcluster.RequireCode(s.t, <-request.result, api.CodeOutcomeUnknown)
	}
}

// waitWhilePending waits until condition holds for each path of request, which must not end meanwhile.
func (s *studio) waitWhilePending(request pendingLock, description string, condition func(path string) bool) {
	s.t.Helper()
	for _, path := range request.paths {
		testcluster.WaitUntil(s.t, fmt.Sprintf("the grant of %s %s", path, description), func() bool {
			if len(request.result) > 0 {
				s.t.Fatalf("the request for %v ended with error %v before its grant %s", request.paths, <-request.result, description)
			}
			return condition(path)
		})
	}
}

// waitUntilCommitted waits until replicaName lists the locks of requests.
func (s *studio) waitUntilCommitted(replicaName string, requests ...pendingLock) {
	s.t.Helper()
	for _, request := range requests {
		s.waitWhilePending(request, "has committed", func(path string) bool { return slices.Contains(s.listLockedPaths(replicaName), path) })
	}
}

// loseReplies lets requests commit, and then cuts the links to the follower that received them after blockLogSyncs.
func (s *studio) loseReplies(follower string, requests ...pendingLock) {
	s.t.Helper()
	s.waitUntilCommitted(s.listOtherReplicas(follower)[0], requests...)
	s.cutLinksTo(follower)
	s.expectUnknownOutcomes(requests...)
}

// waitUntilInLog waits until the Raft log of replicaName has the paths of request, which no earlier entry may have.
func (s *studio) waitUntilInLog(replicaName string, request pendingLock) {
	s.t.Helper()
	s.waitWhilePending(request, "is in the log", func(path string) bool {
		logPaths, err := filepath.Glob(filepath.Join(s.cluster.GetReplica(replicaName).DataDirectory, "raft", "*"))
		require.NoError(s.t, err)
		return slices.ContainsFunc(logPaths, func(logPath string) bool {
			content, _ := os.ReadFile(logPath) // The replica may have renamed the file.
			return bytes.Contains(content, []byte(path))
		})
	})
}

// waitForWithdrawals waits until replicaName has withdrawn or kept each grant that it answered with an unknown outcome.
func (s *studio) waitForWithdrawals(replicaName string) {
	s.t.Helper()
	testcluster.WaitUntil(s.t, "replica "+replicaName+" has no abandoned grant", func() bool {
		encoded, err := os.ReadFile(filepath.Join(s.cluster.GetReplica(replicaName).DataDirectory, "provisional", "abandoned-grants"))
		require.NoError(s.t, err)
		var grants []cbor.RawMessage
		require.NoError(s.t, cbor.Unmarshal(encoded, &grants))
		return len(grants) == 0
	})
}
