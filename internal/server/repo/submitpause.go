package repo

import (
	"context"
	"slices"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/consensus/peer"
)

// A replay, or the retract of a revert, expects a branch's tip and does not go through the leader's sequencer, which can
// move that tip in every round trip. So a request that keeps conflicting has the leader pause the branch's submits.
// A pause decides nothing: correctness rests on the compare-and-swap of the tip.

// submitPausePath is the peer route of pauseSubmits. The pause ends with the call.
const submitPausePath = "/v1/submit-pause"

const (
	// unpausedAttemptCount is the number of attempts that a request makes before it asks for a pause.
	unpausedAttemptCount = 2
	// maxSubmitPause bounds one pause. The same request's next one follows after as long again.
	maxSubmitPause = 3 * time.Second
)

type submitPause struct {
	Repository string `json:"repository"`
	// RefNames holds bytes because a ref name need not be UTF-8.
	RefNames [][]byte `json:"ref_names"`
}

// submitPauser asks for the pauses of one request, which calls resume when it ends.
type submitPauser struct {
	service      *Service
	repository   string
	ctx          context.Context
	resume       context.CancelFunc
	attemptCount int
	pausedAt     time.Time
}

func (s *Service) newSubmitPauser(ctx context.Context, repository string) *submitPauser {
	pauser := &submitPauser{service: s, repository: repository}
	pauser.ctx, pauser.resume = context.WithCancel(ctx)
	return pauser
}

// countAttempt precedes each command, which expects the tips of refNames, and returns its number. It does not wait.
func (p *submitPauser) countAttempt(refNames []string) int {
	p.attemptCount++
	if p.attemptCount > unpausedAttemptCount && len(refNames) > 0 && time.Since(p.pausedAt) > 2*maxSubmitPause {
		p.pausedAt = time.Now()
		pause := submitPause{Repository: p.repository}
		for _, name := range refNames {
			pause.RefNames = append(pause.RefNames, []byte(name))
		}
		go p.service.requestSubmitPause(p.ctx, pause)
	}
	return p.attemptCount
}

// requestSubmitPause ignores a failure, after which the request competes with the submits as before.
func (s *Service) requestSubmitPause(ctx context.Context, pause submitPause) {
	status := s.getStatus()
	index := slices.IndexFunc(status.Members, func(member consensus.MemberStatus) bool { return member.Name == status.Leader })
	if index < 0 || status.Leader == status.Name {
		s.pauseSubmits(ctx, pause)
		return
	}
	_ = s.network.Call(ctx, peer.Address{Name: status.Leader, HostPort: status.Members[index].Address}, submitPausePath, pause, nil)
}

func (s *Service) handleSubmitPauseCall(ctx context.Context, _ string, pause submitPause) (struct{}, error) {
	s.pauseSubmits(ctx, pause)
	return struct{}{}, nil
}

// pauseSubmits starts no batch on the branches of pause until ctx ends, or for maxSubmitPause.
func (s *Service) pauseSubmits(ctx context.Context, pause submitPause) {
	ctx, cancel := context.WithTimeout(ctx, maxSubmitPause)
	defer cancel()
	for _, name := range pause.RefNames {
		s.sequencers.pauses.Store(branchID{pause.Repository, string(name)}, ctx.Done())
	}
	<-ctx.Done()
	for _, name := range pause.RefNames {
		s.sequencers.pauses.CompareAndDelete(branchID{pause.Repository, string(name)}, ctx.Done())
	}
}

// waitForPause waits for one pause at most, so that a series of them cannot stop the submits.
func (q *sequencers) waitForPause(branch branchID) {
	if ended, isPaused := q.pauses.Load(branch); isPaused {
		<-ended.(<-chan struct{})
	}
}
