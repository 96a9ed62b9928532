// Package quota limits each user's live locks, queue entries and refs.
package quota

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// Every replica keeps all live locks, wait queues and refs in memory, so each user has a quota of each. It is in no read
// set, because all of a user's grants and releases would then conflict. So requests at different replicas can each take
// what remains of it. Lock requests and waits at one replica cannot: see RunWithReservation.

// quotaTexts words the refusal for each resource.
var quotaTexts = map[state.Resource]struct{ verb, noun, advice, countFlag string }{
	state.ResourceLocks: {"holds", "locks", "Nothing was locked.\nRelease the locks that you no longer need:  git causal unlock --all", "--locks"},
	state.ResourceWaits: {"has", "queue entries", "Nothing was queued.\nWait for fewer files. The entries of an interrupted wait count for up to 2 minutes.", "--locks"},
	state.ResourceRefs: {"has pushed", "refs",
		"Nothing was changed.\nDelete the branches and tags that you no longer need:  git push origin --delete NAME", "--refs"},
}

// readQuota returns the usage of key, and its limit.
func readQuota(view *state.View, key state.UsageKey) (usage, limit state.Usage) {
	user, _ := state.UserKey(key.User).Get(view)
	quota := user.GetQuota()
	if key.Resource == state.ResourceRefs {
		return view.GetUsage(key), state.Usage{Count: quota.RefCount}
	}
	return view.GetUsage(key), state.Usage{Count: quota.LockCount, PathBytes: quota.LockPathBytes}
}

func isWithinLimit(usage, limit state.Usage) bool {
	return usage.Count <= limit.Count && usage.PathBytes <= limit.PathBytes
}

// Check refuses a command that adds added to the caller's usage of resource, if that would exceed the quota.
func Check(current *evaluation.Session, resource state.Resource, added state.Usage) error {
	if added.Count == 0 {
		return nil
	}
	userName := current.Request.Caller.Name
	usage, limit := readQuota(current.View, state.UsageKey{Resource: resource, User: userName})
	switch isAllowed := isWithinLimit(usage.Add(added, 1), limit); {
	case isAllowed && current.Request.LacksReservation:
		return &MissingReservationError{added}
	case isAllowed:
		return nil
	case !current.IsCurrent():
		return evaluation.ErrNeedsCurrentView // Another replica may have committed a release, or a higher quota.
	}
	const adviceFormat = " %s\nOr an admin raises the quota:  causald user quota %s %s COUNT"
	text := quotaTexts[resource]
	if usage.Count+added.Count > limit.Count {
		return api.Refusef(api.CodeTooLarge, "%s %s %d %s, and %d more would exceed the quota of %d %s."+adviceFormat,
			userName, text.verb, usage.Count, text.noun, added.Count, limit.Count, text.noun, text.advice, userName, text.countFlag)
	}
	return api.Refusef(api.CodeTooLarge, "The paths of the %s of %s have %d bytes, and %d more would exceed the quota of %d bytes."+adviceFormat,
		text.noun, userName, usage.PathBytes, added.PathBytes, limit.PathBytes, text.advice, userName, "--lock-path-bytes")
}

// MissingReservationError ends an evaluation that would add usage although Request.LacksReservation is set.
type MissingReservationError struct{ usage state.Usage }

func (e *MissingReservationError) Error() string {
	return fmt.Sprintf("the request has no reservation for %d records", e.usage.Count)
}

// RunWithReservation calls run, which may add one record of resource per path, while the quota has room for those
// records beside the user's other undecided requests at this replica.
//
// If paths exceed the quota by themselves, run gets no reservation and waits for nothing, since it is probably refused.
// It may yet fit, because the user has some of paths already or has released others. It is then repeated with a reservation.
func (r *Reservations) RunWithReservation(ctx context.Context, request evaluation.Request, resource state.Resource, paths []string, run func(evaluation.Request) error) error {
	key, requested := state.UsageKey{Resource: resource, User: request.Caller.Name}, state.Usage{}
	for _, path := range paths {
		requested = requested.Add(state.GetPathUsage(path), 1)
	}
	for {
		var isReserved bool
		var drained <-chan struct{}
		if err := r.Database.Read(func(view *state.View) error {
			isReserved, drained = r.tryReserve(view, key, requested)
			return nil
		}); err != nil {
			return err
		}
		if drained != nil {
			select {
			case <-drained:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if isReserved {
			defer r.release(key, requested)
			request.LacksReservation = false
			return run(request)
		}
		request.LacksReservation = true
		err := run(request)
		missing, isMissing := errors.AsType[*MissingReservationError](err)
		if !isMissing {
			return err
		}
		requested = missing.usage
	}
}

// Reservations has what each user's undecided requests at this replica may add.
type Reservations struct {
	Database *state.Database

	mutex sync.Mutex
	byKey map[state.UsageKey]*pendingUsage
}

type pendingUsage struct {
	state.Usage
	// drained is created by the first request that waits, and closed when the user has no undecided request.
	drained chan struct{}
}

// tryReserve returns drained if requested fits the quota by itself, but not beside the undecided requests of key.
// It reserves nothing if requested is empty or exceeds the quota.
func (r *Reservations) tryReserve(view *state.View, key state.UsageKey, requested state.Usage) (isReserved bool, drained <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usage, limit := readQuota(view, key)
	if usage = usage.Add(requested, 1); requested.Count == 0 || !isWithinLimit(usage, limit) {
		return false, nil
	}
	pending := r.byKey[key]
	switch {
	case pending == nil:
		if r.byKey == nil {
			r.byKey = map[state.UsageKey]*pendingUsage{}
		}
		pending = &pendingUsage{}
		r.byKey[key] = pending
	case pending.drained != nil || !isWithinLimit(usage.Add(pending.Usage, 1), limit):
		if pending.drained == nil {
			pending.drained = make(chan struct{})
		}
		return false, pending.drained
	}
	pending.Usage = pending.Add(requested, 1)
	return true, nil
}

func (r *Reservations) release(key state.UsageKey, requested state.Usage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending := r.byKey[key]
	if pending.Usage = pending.Add(requested, -1); pending.Count > 0 {
		return
	}
	delete(r.byKey, key)
	if pending.drained != nil {
		close(pending.drained)
	}
}
