package httpapi

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

const (
	watchPattern = "GET " + repositoryRoot + "/watch"
	// verifyPattern is paced but never refused, because an error would abort the push.
	verifyPattern = "POST " + lfsRoot + "/locks/verify"
	// burstSeconds of a user's request rate may arrive at once.
	burstSeconds = 5
	// quotaRefusalDelay slows a script that repeats a refused request at once. It holds only a slot of that user.
	quotaRefusalDelay = 500 * time.Millisecond
)

// meteredPatterns are the routes that count toward api.Quota.RequestsPerSecond. Releases and withdrawals are exempt, so that
// a user can always give locks up. Transfers and pushes are too, since their gates and the budget bound them.
var meteredPatterns = map[string]bool{
	"POST " + lfsRoot + "/locks":              true,
	"GET " + lfsRoot + "/locks":               true,
	"POST " + repositoryRoot + "/locks":       true,
	"GET " + repositoryRoot + "/locks":        true,
	"POST " + repositoryRoot + "/locks/queue": true,
	"POST " + repositoryRoot + "/files/check": true,
	"GET " + repositoryRoot + "/changes":      true,
	watchPattern:                              true,
}

// userMeter is one user's use of this replica.
type userMeter struct {
	watchCount atomic.Int64

	mutex    sync.Mutex
	requests *rate.Limiter
	pacer    *pacer
	// currentCount is the number of requests in the Unix second currentSecond, and previousCount that in the second before it.
	currentSecond, currentCount, previousCount int64
}

func (m *userMeter) advanceLocked(now time.Time) {
	switch second := now.Unix(); second {
	case m.currentSecond:
	case m.currentSecond + 1:
		m.currentSecond, m.currentCount, m.previousCount = second, 0, m.currentCount
	default:
		m.currentSecond, m.currentCount, m.previousCount = second, 0, 0
	}
}

// applyRate makes requestsPerSecond the limit of countRequest, and returns the user's pacer for it.
func (m *userMeter) applyRate(requestsPerSecond int64) *pacer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if limit := rate.Limit(requestsPerSecond); m.requests == nil || m.requests.Limit() != limit {
		m.requests, m.pacer = rate.NewLimiter(limit, int(burstSeconds*requestsPerSecond)), newPacer(requestsPerSecond)
	}
	return m.pacer
}

// countRequest reports whether a request is within the rate of the last applyRate.
func (m *userMeter) countRequest(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceLocked(now)
	m.currentCount++
	return m.requests.AllowN(now, 1)
}

func (m *userMeter) getRequestRate(now time.Time) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceLocked(now)
	return m.previousCount
}

func (h *Handler) getMeter(userName string) *userMeter {
	meter, exists := h.meters.Load(userName)
	if !exists {
		meter, _ = h.meters.LoadOrStore(userName, &userMeter{})
	}
	return meter.(*userMeter)
}

// handleWithinQuota handles an admitted call, unless it exceeds its user's request rate or watches.
func (h *Handler) handleWithinQuota(call *exchange, row route) error {
	if !meteredPatterns[row.pattern] && row.pattern != verifyPattern {
		return h.handleOrForward(call, row)
	}
	var quota api.Quota
	if err := h.config.Database.Read(func(view *state.View) error {
		user, _ := state.UserKey(call.caller.Name).Get(view)
		quota = user.GetQuota()
		return nil
	}); err != nil {
		return err
	}
	meter := h.getMeter(call.caller.Name)
	call.pacer = meter.applyRate(quota.RequestsPerSecond)
	if row.pattern != verifyPattern && !meter.countRequest(time.Now()) {
		return h.refuseOverQuota(call, quota.RequestsPerSecond, "lock requests a second", "--requests-per-second")
	}
	if row.pattern == watchPattern {
		if meter.watchCount.Add(1) > quota.WatchCount {
			meter.watchCount.Add(-1)
			return h.refuseOverQuota(call, quota.WatchCount, "open watches", "--watches")
		}
		defer meter.watchCount.Add(-1)
	}
	if err := call.pacer.waitForRequest(call.ctx); err != nil {
		return err
	}
	return h.handleOrForward(call, row)
}

func (h *Handler) refuseOverQuota(call *exchange, limit int64, unit, flag string) error {
	h.quotaRefusalCount.Add(1)
	timing.Sleep(call.ctx, quotaRefusalDelay)
	refusal := api.Refusef(api.CodeUnavailable, "%s is at the quota of %d %s at this replica. Nothing was changed. "+api.RetryAfterFormat+
		"\nAn admin raises the quota:  causald user quota %s %s COUNT", call.caller.Name, limit, unit, 1, call.caller.Name, flag)
	refusal.RetryAfterSeconds = 1
	return refusal
}

// CountQuotaRefusals returns the number of requests that exceeded a user's request rate or watches.
func (h *Handler) CountQuotaRefusals() uint64 { return h.quotaRefusalCount.Load() }

// ListQuotaUsages returns all users of view, with those nearest to a limit first.
func (h *Handler) ListQuotaUsages(view *state.View) []api.QuotaUsage {
	usages, now := []api.QuotaUsage{}, time.Now()
	for user := range state.Users.Scan(view) {
		locks, meter := view.GetUsage(state.UsageKey{Resource: state.ResourceLocks, User: user.Name}), h.getMeter(user.Name)
		usages = append(usages, api.QuotaUsage{User: user.Name, Quota: user.GetQuota(), Usage: api.Quota{
			LockCount: locks.Count, LockPathBytes: locks.PathBytes,
			WatchCount: meter.watchCount.Load(), RequestsPerSecond: meter.getRequestRate(now),
			RefCount: view.GetUsage(state.UsageKey{Resource: state.ResourceRefs, User: user.Name}).Count,
		}})
	}
	slices.SortStableFunc(usages, func(left, right api.QuotaUsage) int {
		return cmp.Compare(right.GetHighestShare(), left.GetHighestShare())
	})
	return usages
}

func (h *Handler) listQuotas(call *exchange) (list api.QuotaList, isStale bool, err error) {
	isStale, err = h.config.Database.ReadAvailable(call.ctx, func(view *state.View) error {
		list.Users = h.ListQuotaUsages(view)
		return call.caller.AuthorizeClusterAdmin(view)
	})
	return list, isStale, err
}

func (h *Handler) setQuota(call *exchange, quota api.Quota) (api.User, error) {
	return h.config.Accounts.SetQuota(call.ctx, call.caller, call.request.PathValue("user"), quota)
}
