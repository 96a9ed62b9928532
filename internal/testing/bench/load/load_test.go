package load

import (
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

// memoryLocks is a lock server without chains.
type memoryLocks struct {
	// grantsAlways makes it ignore holders.
	grantsAlways bool
	// losesReplies makes the first attempt of every request take effect without an answer.
	losesReplies bool

	mutex       sync.Mutex
	locks       map[string]api.Lock
	lockCount   int
	isAttempted map[string]bool
}

var errLostReply = api.Refusef(api.CodeOutcomeUnknown, "the reply was lost")

func (m *memoryLocks) isReplyLost(requestID string) bool {
	defer func() { m.isAttempted[requestID] = true }()
	return m.losesReplies && !m.isAttempted[requestID]
}

func (m *memoryLocks) Lock(user *protocol.User, request protocol.LockRequest) (string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := request.Scope + "/" + request.Path
	lock, isHeld := m.locks[key]
	if !isHeld || m.grantsAlways {
		m.lockCount++
		lock = api.Lock{ID: strconv.Itoa(m.lockCount) + " " + key, Owner: api.Owner{Name: user.Name}}
		m.locks[key] = lock
	}
	switch {
	case m.isReplyLost(request.RequestID):
		return "", errLostReply
	case lock.Owner.Name != user.Name:
		return "", &api.Refusal{Code: api.CodeHeld, Lock: &lock}
	}
	return lock.ID, nil
}

func (m *memoryLocks) Release(_ *protocol.User, lockID, requestID string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, key, _ := strings.Cut(lockID, " "); m.locks[key].ID == lockID {
		delete(m.locks, key)
	}
	if m.isReplyLost(requestID) {
		return errLostReply
	}
	return nil
}

func runAgainst(t *testing.T, server *memoryLocks) *Result {
	t.Helper()
	server.locks, server.isAttempted = map[string]api.Lock{}, map[string]bool{}
	return runWorkload(t, server, Workload{Duration: 500 * time.Millisecond, LockRate: 2_000})
}

func runWorkload(t *testing.T, server LockService, workload Workload) *Result {
	t.Helper()
	repository, err := repogen.Generate(repogen.Size{
		FileCount: 1_000, BranchCount: 10, CommitCount: 20, DirectoryWidth: 1, EditableFileCount: 1, SharedObjectCount: 2, WorkingBranchCount: 2,
	}, 1)
	require.NoError(t, err)
	target := Target{IsLockOnly: true, Offices: []Office{{Name: "a", Locks: server}, {Name: "b", Locks: server}}}
	for index := range 1_000 {
		target.Users = append(target.Users, protocol.NewUser("artist"+strconv.Itoa(index), ""))
	}
	result, err := NewDriver(target, repository).Run(t.Context(), workload)
	require.NoError(t, err)
	return result
}

func TestLostRepliesAreRetriedAndEveryGrantIsReleased(t *testing.T) {
	server := &memoryLocks{losesReplies: true}
	result := runAgainst(t, server)
	if result.Violations.Count > 0 || len(result.VoidReasons) > 0 {
		t.Errorf("a correct server gave the violations %v and the void reasons %v", result.Violations, result.VoidReasons)
	}
	if len(server.locks) > 0 || result.Total.Releases.Count != result.Total.Grants.Count {
		t.Errorf("%d locks remain after %d grants and %d releases", len(server.locks), result.Total.Grants.Count, result.Total.Releases.Count)
	}
}

func TestServerThatIgnoresHoldersIsCaughtAndVoid(t *testing.T) {
	result := runAgainst(t, &memoryLocks{grantsAlways: true})
	if text := strings.Join(result.Violations.Examples, "\n"); !strings.Contains(text, "two holders") {
		t.Errorf("the violations are %q; expected a second holder", text)
	}
	if text := strings.Join(result.VoidReasons, "\n"); !strings.Contains(text, "0 refusals as held") {
		t.Errorf("the void reasons are %q; expected the lack of refusals", text)
	}
}

// silentLocks is a lock server that answers only once isClosed is closed.
type silentLocks struct {
	LockService
	isClosed chan struct{}
}

func (s silentLocks) Lock(*protocol.User, protocol.LockRequest) (string, error) {
	<-s.isClosed
	return "", io.EOF
}

func TestServerThatNeverAnswersEndsTheRunAsVoid(t *testing.T) {
	server := silentLocks{isClosed: make(chan struct{})}
	defer close(server.isClosed)
	workload := Workload{Duration: 100 * time.Millisecond, DrainTimeout: 10 * time.Millisecond, LockRate: 2_000}
	result := runWorkload(t, server, workload)
	require.True(t, result.IsAbandoned)
	require.Contains(t, result.VoidReasons[0], "clients still waited")
}
