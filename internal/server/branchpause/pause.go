package branchpause

import (
	"context"
	"slices"
	"time"

	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/timing"
)

// A replay, or the retract of a revert, expects a branch's tip and does not go through the leader's sequencer, which can
// move that tip in every round trip, as can plain pushes. So a request that keeps conflicting has every replica pause both.
// A pause decides nothing: correctness rests on the compare-and-swap of the tip.

// submitPausePath is the peer route of PauseSubmits. The pause ends with the call.
const submitPausePath = "/v1/submit-pause"

const (
	// UnpausedAttemptCount is the number of attempts that a request makes before it asks for a pause.
	UnpausedAttemptCount = 2
	// MaxSubmitPause bounds one pause of a request with short attempts. The same request's next one follows after as long again.
	MaxSubmitPause = 3 * time.Second
	// A pause must cover the rest of the running attempt and a whole one. So it may last as long as pausedAttemptCount
	// of the previous attempt, up to maxExtendedSubmitPause.
	pausedAttemptCount     = 3
	maxExtendedSubmitPause = time.Minute
	// pauseCallerCheckInterval is how often an extended pause checks that its requester is reachable.
	pauseCallerCheckInterval = 250 * time.Millisecond
)

// Pause is a request to pause branches.
type Pause struct {
	Repository string `json:"repository"`
	// RefNames holds bytes because a ref name need not be UTF-8.
	RefNames [][]byte `json:"ref_names"`
	// Extension is added to MaxSubmitPause.
	Extension time.Duration `json:"extension,omitempty"`
}

// Pauser asks for the pauses of one request, which calls resume when it ends.
type Pauser struct {
	service      *Pauses
	repository   string
	ctx          context.Context
	Resume       context.CancelFunc
	attemptCount int
	// countedAt is the time of the last CountAttempt, and nextPauseAt the earliest start of another pause.
	countedAt, nextPauseAt time.Time
}

// NewPauser returns the Pauser of one request to repository.
func (s *Pauses) NewPauser(ctx context.Context, repository string) *Pauser {
	pauser := &Pauser{service: s, repository: repository}
	pauser.ctx, pauser.Resume = context.WithCancel(ctx)
	return pauser
}

// CountAttempt precedes each command, which expects the tips of refNames, and returns its number. It does not wait.
func (p *Pauser) CountAttempt(refNames []string) int {
	p.attemptCount++
	previousCountedAt := p.countedAt
	p.countedAt = time.Now()
	if p.attemptCount > UnpausedAttemptCount && len(refNames) > 0 && p.countedAt.After(p.nextPauseAt) {
		duration := min(max(MaxSubmitPause, pausedAttemptCount*p.countedAt.Sub(previousCountedAt)), maxExtendedSubmitPause)
		p.nextPauseAt = p.countedAt.Add(2 * duration)
		pause := Pause{Repository: p.repository, Extension: duration - MaxSubmitPause}
		for _, name := range refNames {
			pause.RefNames = append(pause.RefNames, []byte(name))
		}
		go p.service.requestSubmitPause(p.ctx, pause)
	}
	return p.attemptCount
}

// requestSubmitPause ignores a failure, after which the request competes with the submits as before.
func (s *Pauses) requestSubmitPause(ctx context.Context, pause Pause) {
	status := s.GetStatus()
	for _, member := range status.Members {
		if member.Name != status.Name && member.IsReachable {
			go func() {
				_ = s.Network.Call(ctx, peer.Address{Name: member.Name, HostPort: member.Address}, submitPausePath, pause, nil)
			}()
		}
	}
	s.PauseSubmits(ctx, pause)
}

func (s *Pauses) handleSubmitPauseCall(ctx context.Context, callerName string, pause Pause) (struct{}, error) {
	// The call of a replica that is cut off does not end.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		isReachableCaller := func(member consensus.MemberStatus) bool { return member.Name == callerName && member.IsReachable }
		for delay := MaxSubmitPause; timing.Sleep(ctx, delay) && slices.ContainsFunc(s.GetStatus().Members, isReachableCaller); {
			delay = pauseCallerCheckInterval
		}
	}()
	s.PauseSubmits(ctx, pause)
	return struct{}{}, nil
}

// PauseSubmits starts no batch and no plain push on the branches of pause until ctx ends, or for MaxSubmitPause and pause.Extension.
func (s *Pauses) PauseSubmits(ctx context.Context, pause Pause) {
	ctx, cancel := context.WithTimeout(ctx, min(MaxSubmitPause+pause.Extension, maxExtendedSubmitPause))
	defer cancel()
	for _, name := range pause.RefNames {
		s.pauses.Store(refname.BranchID{Repository: pause.Repository, RefName: string(name)}, ctx.Done())
	}
	<-ctx.Done()
	for _, name := range pause.RefNames {
		s.pauses.CompareAndDelete(refname.BranchID{Repository: pause.Repository, RefName: string(name)}, ctx.Done())
	}
}

// WaitForPause waits for one pause at most, so that a series of them cannot stop the submits.
func (s *Pauses) WaitForPause(branch refname.BranchID) {
	if ended, isPaused := s.pauses.Load(branch); isPaused {
		<-ended.(<-chan struct{})
	}
}

// WaitForPauses waits for the pauses that the refs of commands have now, or until ctx ends.
func (s *Pauses) WaitForPauses(ctx context.Context, repository string, commands []gitproto.Command) error {
	var pauses []<-chan struct{}
	for _, command := range commands {
		if ended, isPaused := s.pauses.Load(refname.BranchID{Repository: repository, RefName: command.Ref}); isPaused {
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

// IsPaused reports whether branch has a pause now.
func (s *Pauses) IsPaused(branch refname.BranchID) bool {
	_, isPaused := s.pauses.Load(branch)
	return isPaused
}
