package repo

import (
	"context"
	"time"

	"causal.example/causal/internal/consensus/peer"
	"causal.example/causal/internal/git/gitproto"
)

// A replay, or the retract of a revert, expects a branch's tip and does not go through the leader's sequencer, which can
// move that tip in every round trip, as can plain pushes. So a request that keeps conflicting has every replica pause both.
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
	for _, member := range status.Members {
		if member.Name != status.Name && member.IsReachable {
			go func() {
				_ = s.network.Call(ctx, peer.Address{Name: member.Name, HostPort: member.Address}, submitPausePath, pause, nil)
			}()
		}
	}
	s.pauseSubmits(ctx, pause)
}

func (s *Service) handleSubmitPauseCall(ctx context.Context, _ string, pause submitPause) (struct{}, error) {
	s.pauseSubmits(ctx, pause)
	return struct{}{}, nil
}

// pauseSubmits starts no batch and no plain push on the branches of pause until ctx ends, or for maxSubmitPause.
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

// waitForPauses waits for the pauses that the refs of commands have now, or until ctx ends.
func (q *sequencers) waitForPauses(ctx context.Context, repository string, commands []gitproto.Command) error {
	var pauses []<-chan struct{}
	for _, command := range commands {
		if ended, isPaused := q.pauses.Load(branchID{repository, command.Ref}); isPaused {
			pauses = append(pauses, ended.(<-chan struct{}))
		}
	}
	for _, ended := range pauses {
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
