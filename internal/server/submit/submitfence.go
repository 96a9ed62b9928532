package submit

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

// A replica stops waiting for a submit that it has forwarded, and runs it itself. The leader's copy may resume at any
// later time, also after a forced update has removed the submit from its branch. So that copy requires the version of
// its user's state.SubmitFence, and the replica commits a rewrite of the fence before it runs its own.
//
// Invariant: after that rewrite, the forwarded copy has landed or never will.

const (
	// DefaultForwardTimeout is how long the leader may neither read a submit's pack nor reply. Each MiB that it has
	// read adds forwardTimeoutPerMiB. It is long, because a second sequencer competes with the leader's for the tip.
	DefaultForwardTimeout = 30 * time.Second
	forwardTimeoutPerMiB  = time.Second
	forwardCheckInterval  = 250 * time.Millisecond
)

func (s *Service) readSubmitFence(request evaluation.Request) (version uint64, err error) {
	err = s.Database.Read(func(view *state.View) error {
		version = request.GetSubmitFence().GetVersion(view)
		return nil
	})
	return version, err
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
	for slices.ContainsFunc(s.GetStatus().Members, isWorking) && timing.Sleep(ctx, forwardCheckInterval) {
		if current := pack.byteCount.Load(); current != byteCount {
			byteCount, progressAt = current, time.Now()
		}
		if isRepeatable && time.Since(progressAt) > s.ForwardTimeout+time.Duration(byteCount>>20)*forwardTimeoutPerMiB {
			return
		}
	}
}
