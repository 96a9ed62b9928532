// Package budget shares a replica's cores and memory among the requests that may wait, so that
// locks, releases, consensus and the feed, which never enter it, always find both.
//
// A request gets an account in its context. Code at any depth then calls Compute around work
// that takes a core, Pause around a wait inside such work, and Reserve before it allocates in
// proportion to its input. Under a context without an account, all three cost and limit nothing.
//
// Invariants:
//
//  1. A request holds a core only inside Compute and outside Pause.
//  2. Go cannot preempt a request for another, so a core that has been held for timeSlice counts
//     only against its user. Long work therefore delays other users by at most timeSlice per turn.
//  3. Memory is divided into size classes, each with its own slots. A request only moves to a
//     larger class and keeps its slot while it waits, so waits cannot form a cycle, the memory of
//     waiting requests is counted, and small requests never queue behind large ones.
//  4. Every Limiter is fair among users, and one user cannot fill one that has several slots.
//  5. While the cores are nearly all busy, the pool has half its size, so work with an account slows down first.
package budget

import (
	"context"
	"math"
	"time"

	"github.com/dustin/go-humanize"
)

// Budget is the cores and memory of one replica that requests with an account share.
type Budget struct {
	// userCores counts every request that computes, and cores those within their timeSlice.
	userCores, cores *Limiter
	// coreCount is the size of cores while the replica is not overloaded.
	coreCount int
	// memoryClasses is ordered by size.
	memoryClasses []memoryClass

	overload overloadDetector
}

// memoryClass admits requests that need up to maxBytes each.
type memoryClass struct {
	maxBytes int64
	slots    *Limiter
}

// New returns a budget of coreCount cores and memoryBytes bytes. One request at a time may need
// more than a quarter of memoryBytes, and runs in addition, so that no valid request is impossible.
func New(coreCount int, memoryBytes int64) *Budget {
	budget := &Budget{
		coreCount: coreCount,
		userCores: NewLimiter(Limits{Name: "cores per user", SlotCount: math.MaxInt, UserSlotCount: max(2, coreCount-1)}),
		cores:     NewLimiter(Limits{Name: "cores", SlotCount: coreCount, UserSlotCount: coreCount}),
	}
	budget.overload.coreCount, budget.overload.readCPUTime = CountCores(), readCPUTime
	// The first four take 1/8, 1/8, 1/4 and 1/2 of memoryBytes.
	for _, class := range []struct {
		maxBytes  int64
		slotCount int
	}{{memoryBytes / 512, 64}, {memoryBytes / 128, 16}, {memoryBytes / 32, 8}, {memoryBytes / 4, 2}, {math.MaxInt64, 1}} {
		name := "requests that need up to " + humanize.IBytes(uint64(class.maxBytes))
		if class.slotCount == 1 {
			name = "the largest requests"
		}
		slots := NewLimiter(Limits{Name: name, SlotCount: class.slotCount, UserSlotCount: max(1, class.slotCount/4)})
		budget.memoryClasses = append(budget.memoryClasses, memoryClass{maxBytes: class.maxBytes, slots: slots})
	}
	return budget
}

// ListStatistics returns the load on the cores and on each class of memory.
func (b *Budget) ListStatistics() []Statistics {
	statistics := []Statistics{b.userCores.GetStatistics(), b.cores.GetStatistics()}
	for _, class := range b.memoryClasses {
		statistics = append(statistics, class.slots.GetStatistics())
	}
	return statistics
}

type accountKey struct{}

// OpenAccount returns the context of one request of user, each of whose waits for the
// budget lasts at most timeout. The caller calls ReleaseMemory when the request ends.
func (b *Budget) OpenAccount(ctx context.Context, user string, timeout time.Duration) context.Context {
	return context.WithValue(ctx, accountKey{}, &account{
		cores:  coreAccount{budget: b, ctx: ctx, user: user, timeout: timeout},
		memory: memoryAccount{classes: b.memoryClasses, user: user, timeout: timeout},
	})
}

type account struct {
	cores  coreAccount
	memory memoryAccount
}

func getAccount(ctx context.Context) *account {
	found, _ := ctx.Value(accountKey{}).(*account)
	return found
}

// HasAccount reports whether the budget limits the request of ctx.
func HasAccount(ctx context.Context) bool { return getAccount(ctx) != nil }

type userKey struct{}

// WithUser names the user of a request that has no account.
func WithUser(ctx context.Context, user string) context.Context {
	return context.WithValue(ctx, userKey{}, user)
}

// GetUser returns the user that OpenAccount or WithUser named, or else "".
func GetUser(ctx context.Context) string {
	if found := getAccount(ctx); found != nil {
		return found.cores.user
	}
	user, _ := ctx.Value(userKey{}).(string)
	return user
}
