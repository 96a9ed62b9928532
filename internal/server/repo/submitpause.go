package repo

import (
	"context"
	"slices"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/timing"
)

// A replay, or the retract of a revert, expects a branch's tip and does not go through the leader's sequencer, which can
// move that tip in every round trip, as can plain pushes. So a request that keeps conflicting has every replica pause both.
// A pause decides nothing: correctness rests on the compare-and-swap of the tip.

// submitPausePath is the peer route of pauseSubmits. The pause ends with the call.
const submitPausePath = "/v1/submit-pause"

const (
	// unpausedAttemptCount is the number of attempts that a request makes before it asks for a pause.
	unpausedAttemptCount = 2
	// maxSubmitPause bounds one pause of a request with short attempts. The same request's next one follows after as long again.
	maxSubmitPause = 3 * time.Second
	// A pause must cover the rest of the running attempt and a whole one. So it may last as long as pausedAttemptCount
	// of the previous attempt, up to maxExtendedSubmitPause.
	pausedAttemptCount     = 3
	maxExtendedSubmitPause = time.Minute
	// pauseCallerCheckInterval is how often an extended pause checks that its requester is reachable.
	pauseCallerCheckInterval = 250 * time.Millisecond
)

type submitPause struct {
	Repository string `json:"repository"`
	// RefNames holds bytes because a ref name need not be UTF-8.
	RefNames [][]byte `json:"ref_names"`
	// Extension is added to maxSubmitPause.
	Extension time.Duration `json:"extension,omitempty"`
}

// submitPauser asks for the pauses of one request, which calls resume when it ends.
type submitPauser struct {
	service      *Service
	repository   string
	ctx          context.Context
	resume       context.CancelFunc
	attemptCount int
	// countedAt is the time of the last countAttempt, and nextPauseAt the earliest start of another pause.
	countedAt, nextPauseAt time.Time
}

func (s *Service) newSubmitPauser(ctx context.Context, repository string) *submitPauser {
	pauser := &submitPauser{service: s, repository: repository}
	pauser.ctx, pauser.resume = context.WithCancel(ctx)
	return pauser
}

// countAttempt precedes each command, which expects the tips of refNames, and returns its number. It does not wait.
func (p *submitPauser) countAttempt(refNames []string) int {
	p.attemptCount++
	previousCountedAt := p.countedAt
	p.countedAt = time.Now()
	if p.attemptCount > unpausedAttemptCount && len(refNames) > 0 && p.countedAt.After(p.nextPauseAt) {
		duration := min(max(maxSubmitPause, pausedAttemptCount*p.countedAt.Sub(previousCountedAt)), maxExtendedSubmitPause)
		p.nextPauseAt = p.countedAt.Add(2 * duration)
		pause := submitPause{Repository: p.repository, Extension: duration - maxSubmitPause}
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

func (s *Service) handleSubmitPauseCall(ctx context.Context, callerName string, pause submitPause) (struct{}, error) {
	// The call of a replica that is cut off does not end.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		isReachableCaller := func(member consensus.MemberStatus) bool { return member.Name == callerName && member.IsReachable }
		for delay := maxSubmitPause; timing.Sleep(ctx, delay) && slices.ContainsFunc(s.getStatus().Members, isReachableCaller); {
			delay = pauseCallerCheckInterval
		}
	}()
	s.pauseSubmits(ctx, pause)
	return struct{}{}, nil
}

// pauseSubmits starts no batch and no plain push on the branches of pause until ctx ends, or for maxSubmitPause and pause.Extension.
func (s *Service) pauseSubmits(ctx context.Context, pause submitPause) {
	ctx, cancel := context.WithTimeout(ctx, min(maxSubmitPause+pause.Extension, maxExtendedSubmitPause))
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
