package consensus

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"causal.example/causal/internal/budget"
)

const (
	// maxPendingBytes limits this replica's commands that are not applied yet.
	maxPendingBytes = 192 << 20
	// pendingOverheadBytes is charged per pending command in addition to its data.
	pendingOverheadBytes = 256

	// A command of up to maxSmallCommandBytes, such as a lock of one file, is always urgent.
	maxSmallCommandBytes = 1 << 10
	// A larger one is urgent up to maxUrgentCommandBytes, which take 10 ms at 20 Mbit/s, and within its user's rate.
	// Any other is bulk.
	maxUrgentCommandBytes    = 24 << 10
	userUrgentBytesPerSecond = 128 << 10
	// Commands without a user are the batches of submits and the server's own, all together.
	sharedUrgentBytesPerSecond = 1 << 20
	urgentBurstDuration        = 250 * time.Millisecond

	// Bulk commands cross a link in order, so users with equal windows get equal shares of it. One user's window
	// carries 14 MB/s where a bulk command takes 150 ms.
	userBulkWindowBytes = 2 << 20
	bulkWindowBytes     = 16 << 20
)

type batchSizeKey struct{}

// WithBatchSize declares that a command proposed with the result combines requestCount requests.
// It is urgent up to the size that their separate commands could have.
func WithBatchSize(ctx context.Context, requestCount int) context.Context {
	return context.WithValue(ctx, batchSizeKey{}, requestCount)
}

func getMaxUrgentBytes(ctx context.Context) int {
	requestCount, _ := ctx.Value(batchSizeKey{}).(int)
	return max(maxUrgentCommandBytes, requestCount*maxSmallCommandBytes)
}

// admission decides which commands are bulk, and makes commands wait while too many bytes are pending.
type admission struct {
	pendingBytes, bulkWindow *semaphore.Weighted
	// users maps a name to its *userShare.
	users sync.Map
}

type userShare struct {
	urgentBytes *rate.Limiter
	bulkWindow  *semaphore.Weighted
}

// admittedCommand holds what releaseCommand returns.
type admittedCommand struct {
	byteCount int64
	// bulkShare is nil for an urgent command.
	bulkShare *userShare
}

func (c admittedCommand) isBulk() bool { return c.bulkShare != nil }

// getWindowBytes lets a command that exceeds its user's window pass alone.
func (c admittedCommand) getWindowBytes() int64 { return min(c.byteCount, userBulkWindowBytes) }

func newAdmission() *admission {
	return &admission{
		pendingBytes: semaphore.NewWeighted(maxPendingBytes),
		bulkWindow:   semaphore.NewWeighted(bulkWindowBytes),
	}
}

func (a *admission) getShare(user string) *userShare {
	share, isFound := a.users.Load(user)
	if !isFound {
		bytesPerSecond := float64(userUrgentBytesPerSecond)
		if user == "" {
			bytesPerSecond = sharedUrgentBytesPerSecond
		}
		share, _ = a.users.LoadOrStore(user, &userShare{
			urgentBytes: rate.NewLimiter(rate.Limit(bytesPerSecond), int(bytesPerSecond*urgentBurstDuration.Seconds())),
			bulkWindow:  semaphore.NewWeighted(userBulkWindowBytes),
		})
	}
	return share.(*userShare)
}

// admitCommand waits for room for a command of the user in ctx. After success, call releaseCommand.
func (a *admission) admitCommand(ctx context.Context, byteCount int) (admittedCommand, error) {
	command := admittedCommand{byteCount: int64(byteCount + pendingOverheadBytes)}
	if byteCount > maxSmallCommandBytes {
		share := a.getShare(budget.GetUser(ctx))
		if byteCount > getMaxUrgentBytes(ctx) || !share.urgentBytes.AllowN(time.Now(), byteCount) {
			command.bulkShare = share
		}
	}
	claims, claimCount := a.listClaims(command)
	for index, next := range claims[:claimCount] {
		if err := next.limit.Acquire(ctx, next.byteCount); err != nil {
			releaseClaims(claims[:index])
			return command, fmt.Errorf("%w: %w", ErrCongested, err)
		}
	}
	return command, nil
}

func (a *admission) releaseCommand(command admittedCommand) {
	claims, claimCount := a.listClaims(command)
	releaseClaims(claims[:claimCount])
}

// claim is a command's part of one limit.
type claim struct {
	limit     *semaphore.Weighted
	byteCount int64
}

// listClaims returns the claims of command in the order in which it waits for them.
func (a *admission) listClaims(command admittedCommand) (claims [3]claim, count int) {
	pending := claim{a.pendingBytes, command.byteCount}
	if !command.isBulk() {
		return [3]claim{pending}, 1
	}
	windowBytes := command.getWindowBytes()
	return [3]claim{{command.bulkShare.bulkWindow, windowBytes}, {a.bulkWindow, windowBytes}, pending}, 3
}

func releaseClaims(claims []claim) {
	for _, held := range claims {
		held.limit.Release(held.byteCount)
	}
}
