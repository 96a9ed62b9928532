package repo

import (
	"context"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// Every replica keeps all live locks in memory, so each user has a quota of them. It is in no read set, because all
// of a user's grants and releases would then conflict. So requests at different replicas can each take what remains
// of it. At one replica they cannot: see pendingLocks.

func isWithinQuota(usage state.LockUsage, quota api.Quota) bool {
	return usage.Count <= quota.LockCount && usage.PathBytes <= quota.LockPathBytes
}

func readLockQuota(view *state.View, userName string) (state.LockUsage, api.Quota) {
	user, _ := state.UserKey(userName).Get(view)
	return view.GetLockUsage(userName), user.GetQuota()
}

// checkLockQuota refuses a grant that adds the locks in added, if the caller would then exceed the quota.
func (s *session) checkLockQuota(added state.LockUsage) error {
	userName := s.request.Caller.Name
	usage, quota := readLockQuota(s.view, userName)
	if added.Count == 0 || isWithinQuota(usage.Add(added, 1), quota) {
		return nil
	}
	if !s.isCurrent() {
		return errNeedsCurrentView // Another replica may have committed a release, or a higher quota.
	}
	const advice = " Nothing was locked.\nRelease the locks that you no longer need:  git causal unlock --all\n" +
		"Or an admin raises the quota:  causald user quota %s %s"
	if usage.Count+added.Count > quota.LockCount {
		return api.Refusef(api.CodeTooLarge, "%s holds %d locks, and %d more would exceed the quota of %d locks."+advice,
			userName, usage.Count, added.Count, quota.LockCount, userName, "--locks COUNT")
	}
	return api.Refusef(api.CodeTooLarge, "The paths of the locks of %s have %d bytes, and %d more would exceed the quota of %d bytes."+advice,
		userName, usage.PathBytes, added.PathBytes, quota.LockPathBytes, userName, "--lock-path-bytes COUNT")
}

// pendingLocks has what each user's undecided lock requests at this replica may add. The zero value is empty.
type pendingLocks struct {
	mutex  sync.Mutex
	byUser map[string]*pendingUsage
}

type pendingUsage struct {
	state.LockUsage
	// drained is created by the first request that waits, and closed when the user has no undecided request.
	drained chan struct{}
}

// reserveLocks returns once a request for paths may be evaluated. A request that fits the quota by itself, but not
// beside the user's undecided ones, waits for their outcomes. The caller calls release once its own is known.
func (s *Service) reserveLocks(ctx context.Context, userName string, paths []string) (release func(), err error) {
	requested := state.LockUsage{Count: int64(len(paths))}
	for _, path := range paths {
		requested.PathBytes += int64(len(path))
	}
	for {
		var drained <-chan struct{}
		if err := s.database.Read(func(view *state.View) error {
			release, drained = s.pendingLocks.tryReserve(view, userName, requested)
			return nil
		}); err != nil || release != nil {
			return release, err
		}
		select {
		case <-drained:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// tryReserve returns either release or drained.
func (p *pendingLocks) tryReserve(view *state.View, userName string, requested state.LockUsage) (release func(), drained <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	usage, quota := readLockQuota(view, userName)
	if usage = usage.Add(requested, 1); requested.Count == 0 || !isWithinQuota(usage, quota) {
		return func() {}, nil // checkLockQuota refuses it, unless the user holds its files already.
	}
	pending := p.byUser[userName]
	switch {
	case pending == nil:
		if p.byUser == nil {
			p.byUser = map[string]*pendingUsage{}
		}
		pending = &pendingUsage{}
		p.byUser[userName] = pending
	case pending.drained != nil || !isWithinQuota(usage.Add(pending.LockUsage, 1), quota):
		if pending.drained == nil {
			pending.drained = make(chan struct{})
		}
		return nil, pending.drained
	}
	pending.LockUsage = pending.Add(requested, 1)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if pending.LockUsage = pending.Add(requested, -1); pending.Count > 0 {
			return
		}
		delete(p.byUser, userName)
		if pending.drained != nil {
			close(pending.drained)
		}
	}, nil
}
