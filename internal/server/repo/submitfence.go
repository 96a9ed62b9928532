package repo

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

// A replica stops waiting for a submit that it has forwarded, and runs it itself. The leader's copy may resume at any
// later time, also after a forced update has removed the submit from its branch. So that copy requires the version of
// its user's state.SubmitFence, and the replica commits a rewrite of the fence before it runs its own.
//
// Invariant: after that rewrite, the forwarded copy has landed or never will.

const (
	// defaultForwardTimeout is how long the leader may neither read a submit's pack nor reply. Each MiB that it has
	// read adds forwardTimeoutPerMiB. It is long, because a second sequencer competes with the leader's for the tip.
	defaultForwardTimeout = 30 * time.Second
	forwardTimeoutPerMiB  = time.Second
	forwardCheckInterval  = 250 * time.Millisecond
)

// errSubmitFenced means that a forwarded submit has not landed, and that its sender must run it.
var errSubmitFenced = errors.New("the forwarded submit is fenced")

func (r Request) getSubmitFence() state.Key[state.Marker] {
	return r.getKeys().SubmitFence(r.Caller.Name)
}

func (s *Service) readSubmitFence(request Request) (version uint64, err error) {
	err = s.database.Read(func(view *state.View) error {
		version = request.getSubmitFence().GetVersion(view)
		return nil
	})
	return version, err
}

// requireSubmitFence adds the fence of a forwarded submit to the read set of txn. A version below the sender's means
// that the view of txn is older, and then txn conflicts.
func (r Request) requireSubmitFence(txn *state.Txn) error {
	if r.submitFenceVersion != nil && r.getSubmitFence().GetVersion(txn) > *r.submitFenceVersion {
		return errSubmitFenced
	}
	return nil
}

// progressReader counts the bytes that are read from a pack.
type progressReader struct {
	io.Reader
	byteCount atomic.Int64
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.byteCount.Add(int64(count))
	return count, err
}

// waitForStalledLeader returns when ctx ends or the replica leaderName is unreachable. If isRepeatable, it also returns
// when that replica is degraded, or has made no progress with pack for the timeout.
func (s *Service) waitForStalledLeader(ctx context.Context, leaderName string, pack *progressReader, isRepeatable bool) {
	isWorking := func(member consensus.MemberStatus) bool {
		return member.Name == leaderName && member.IsReachable && (!member.IsDegraded || !isRepeatable)
	}
	byteCount, progressAt := int64(0), time.Now()
	for slices.ContainsFunc(s.getStatus().Members, isWorking) && timing.Sleep(ctx, forwardCheckInterval) {
		if current := pack.byteCount.Load(); current != byteCount {
			byteCount, progressAt = current, time.Now()
		}
		if isRepeatable && time.Since(progressAt) > s.forwardTimeout+time.Duration(byteCount>>20)*forwardTimeoutPerMiB {
			return
		}
	}
}
