package lockledger

import (
	"context"
	"fmt"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/timing"
)

// waiterPollInterval is how often a watch asks who waits for the user's locks. The feed has no queues.
const waiterPollInterval = 2 * time.Second

// Waiters are the queues of files that the user holds, or has just released.
type Waiters []api.WaitQueue

// SelectLocks returns the queues of locks. It never returns nil.
func (w Waiters) SelectLocks(locks []api.Lock) Waiters {
	selected := Waiters{}
	if len(w) == 0 {
		return selected
	}
	isListed := map[string]bool{}
	for _, lock := range locks {
		isListed[lock.ID] = true
	}
	return slices.DeleteFunc(append(selected, w...), func(queue api.WaitQueue) bool { return !isListed[queue.LockID] })
}

// Describe returns one sentence for each of the first few users, such as "bob is waiting for Maps/Harbor.umap.".
func (w Waiters) Describe() []string {
	const maxDescribedUsers = 3
	var users, lines []string
	pathsByUser := map[string][]string{}
	for _, queue := range w {
		for _, user := range queue.Users {
			if pathsByUser[user] == nil {
				users = append(users, user)
			}
			pathsByUser[user] = append(pathsByUser[user], queue.Path)
		}
	}
	for _, user := range users[:min(len(users), maxDescribedUsers)] {
		lines = append(lines, fmt.Sprintf("%s is waiting for %s.", user, explain.FormatList(pathsByUser[user])))
	}
	if len(users) > maxDescribedUsers {
		lines = append(lines, "Also waiting: "+explain.FormatList(users[maxDescribedUsers:])+".")
	}
	return lines
}

func (w Waiters) isEqual(other Waiters) bool {
	return slices.EqualFunc(w, other, func(left, right api.WaitQueue) bool {
		return left.LockID == right.LockID && slices.Equal(left.Users, right.Users)
	})
}

// WatchWaiters reports each change of the waiters for the user's locks in view.Scope that isSelected accepts, until ctx
// ends. It asks the server only while holdsLock returns true.
func WatchWaiters(
	ctx context.Context, server *connection.Connection, view LocksResult, isSelected func(path string) bool, holdsLock func() bool,
	report func(WatchEvent) error,
) error {
	filter := client.LockFilter{Scope: view.Scope, Owner: server.Credentials.GetAccountName()}
	for shown := view.Waiters; timing.Sleep(ctx, waiterPollInterval); {
		current := Waiters{}
		if holdsLock() {
			list, isStale, err := server.ListLocksWithWaiters(ctx, filter)
			if err != nil || isStale {
				continue // The feed reports a lost connection.
			}
			current = slices.DeleteFunc(append(current, list.Waiters...), func(queue api.WaitQueue) bool { return !isSelected(queue.Path) })
		}
		if !current.isEqual(shown) {
			if err := report(WatchEvent{Waiters: current}); err != nil {
				return err
			}
		}
		shown = current
	}
	return nil
}

// LocksResult is the result of ListLocks.
type LocksResult struct {
	Scope string `json:"scope"`
	filestate.Freshness
	Locks []api.Lock `json:"locks"`
	// Waiters are the queues of the user's own locks in Locks.
	Waiters Waiters `json:"waiters"`

	Cursor string `json:"-"`
}

// WatchEvent is one update from WatchLocks. Exactly one field is set.
type WatchEvent struct {
	// View replaces everything before it. It is sent at the start, and whenever
	// the connection is lost or regained.
	View *LocksResult `json:"view,omitempty"`
	// Records are the grants and releases since the previous event.
	Records []api.Record `json:"records,omitempty"`
	// Waiters replaces those of the view. It is empty, and not nil, when the last waiter has left.
	Waiters Waiters `json:"waiters,omitzero"`
}
