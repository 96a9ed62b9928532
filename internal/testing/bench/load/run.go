package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/record"
)

// maxActiveClientCount bounds the driver's memory when the server falls behind.
const maxActiveClientCount = 100_000

// maxStreamRate is the arrivals per second that one goroutine draws and starts on time.
const maxStreamRate = 10_000

// Workload describes one run. Rates are per second over all offices.
type Workload struct {
	Warmup   time.Duration `json:"-"`
	Duration time.Duration `json:"-"`
	// DrainTimeout, if set, bounds the wait for clients after the measured period. See Result.IsAbandoned.
	DrainTimeout time.Duration `json:"-"`
	// MaxClientCount, if set, replaces maxActiveClientCount. A low value makes the load slow down with the server.
	MaxClientCount int64 `json:"-"`
	// LockRate counts first lock requests, those of the PushRate editors included.
	LockRate     float64 `json:"lock_rate"`
	PushRate     float64 `json:"push_rate"`
	FetchRate    float64 `json:"fetch_rate"`
	ListRate     float64 `json:"list_rate"`
	WatcherCount int     `json:"watchers"`
	// Mix, unless it is zero, makes the workload "mixed" instead of "crunch".
	Mix Mix `json:"mix,omitzero"`
	// During, if set, starts after the warm-up. The measured period lasts until
	// it has returned and Duration has passed. Faults and slow paths go here.
	During func(ctx context.Context) error `json:"-"`
}

// Validate reports values that no run can have.
func (w Workload) Validate() error {
	if w.Duration <= 0 || min(w.Warmup, w.DrainTimeout) < 0 || w.WatcherCount < 0 || w.PushRate > w.LockRate || min(w.PushRate, w.FetchRate, w.ListRate) < 0 {
		return errors.New("a workload needs a positive duration, no negative value, and a lock rate of at least the push rate")
	}
	return w.Mix.validate()
}

// task is one client's work. An error is a wrong answer, or none within the timeout of Driver.Retry.
type task func(metrics *metrics, scheduled record.Time) error

// stream is a Poisson process of clients.
type stream struct {
	rate float64
	// plan draws the client that arrives at a time since the warm-up's end. It returns nil to omit the arrival.
	plan func(random *rand.Rand, elapsed time.Duration) task
}

// newSteadyStream returns a stream whose clients do not depend on the time.
func newSteadyStream(rate float64, plan func(*rand.Rand) task) stream {
	return stream{rate, func(random *rand.Rand, _ time.Duration) task { return plan(random) }}
}

// traffic is the clients of one run.
type traffic interface {
	listStreams(ctx context.Context) []stream
	// runBackground does the work that is no Poisson process, until the run ends.
	runBackground(ctx context.Context, run *run)
	// checkResults records the violations that show only after all clients have ended.
	checkResults()
}

// crunchTraffic is the workload "crunch".
type crunchTraffic struct {
	driver   *Driver
	workload Workload
}

func (c crunchTraffic) listStreams(ctx context.Context) []stream {
	driver, workload := c.driver, c.workload
	// A sum of Poisson processes is one too.
	lockRate := workload.LockRate - workload.PushRate
	streamCount := max(math.Ceil(lockRate/maxStreamRate), 1)
	lockStreams := slices.Repeat([]stream{newSteadyStream(lockRate/streamCount, driver.planLock)}, int(streamCount))
	return append(lockStreams,
		newSteadyStream(workload.PushRate, func(random *rand.Rand) task { return driver.planEdit(ctx, random) }),
		newSteadyStream(workload.FetchRate, driver.planFetch),
		newSteadyStream(workload.ListRate, driver.planList),
	)
}

func (crunchTraffic) runBackground(context.Context, *run) {}
func (crunchTraffic) checkResults()                       {}

func (d *Driver) prepareTraffic(ctx context.Context, workload Workload) (traffic, error) {
	if workload.Mix != (Mix{}) {
		return d.prepareMixedTraffic(ctx, workload)
	}
	if workload.PushRate > 0 {
		if err := d.editHotFiles(ctx); err != nil {
			return nil, fmt.Errorf("edit the hot files: %w", err)
		}
	}
	return crunchTraffic{d, workload}, nil
}

// run is the state of one call of Run.
type run struct {
	driver  *Driver
	metrics *metrics
	// measureFrom and end delimit the measured period. end is record.Never until During has returned.
	measureFrom record.Time
	end         atomic.Int64

	clients        sync.WaitGroup
	activeCount    atomic.Int64
	maxActiveCount int64
	// idleWorkers passes a client to a goroutine whose stack has grown already. Those exit when ended is closed.
	idleWorkers chan func()
	ended       chan struct{}
}

// Run applies workload, waits for all its clients and checks their answers. Wrong answers are in the Result.
func (d *Driver) Run(ctx context.Context, workload Workload) (*Result, error) {
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	traffic, err := d.prepareTraffic(ctx, workload)
	if err != nil {
		return nil, err
	}
	d.Record.CheckLocks(d.getRules())
	d.Record.Compact()
	feed, err := d.startWatchers(ctx, workload.WatcherCount, d.newRandom())
	if err != nil {
		return nil, err
	}
	defer feed.stop()

	streams := traffic.listStreams(ctx)
	defer postponeCollection(workload.estimateAllocation())()
	// A goroutine in sleepPrecisely keeps one of Go's processors, so each stream and runBackground get their own.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(streams) + 1))
	run := &run{
		driver: d, metrics: newMetrics(len(d.Offices)), measureFrom: d.Record.GetTime() + workload.Warmup,
		idleWorkers: make(chan func()), ended: make(chan struct{}),
		maxActiveCount: cmp.Or(workload.MaxClientCount, maxActiveClientCount),
	}
	defer close(run.ended)
	if workload.DrainTimeout > protocol.RetryTimeout {
		d.runTimeout.Store(int64(workload.Warmup + workload.Duration + workload.DrainTimeout))
		defer d.runTimeout.Store(0)
	}
	var lockTimes protocol.AttemptTimes
	for _, office := range d.Offices {
		if office.Endpoint != nil {
			office.Endpoint.TimeLockAttempts(&lockTimes)
		}
	}
	var heapBefore, heapAfter runtime.MemStats
	runtime.ReadMemStats(&heapBefore)
	run.end.Store(int64(record.Never))
	for _, stream := range streams {
		if random := d.newRandom(); stream.rate > 0 {
			run.clients.Go(func() { run.scheduleArrivals(ctx, stream, random) })
		}
	}
	run.clients.Go(func() { traffic.runBackground(ctx, run) })
	if workload.During != nil {
		if err = Sleep(ctx, workload.Warmup); err == nil {
			err = workload.During(ctx)
		}
	}
	end := max(d.Record.GetTime(), run.measureFrom+workload.Duration)
	if err != nil {
		end = 0
	}
	run.end.Store(int64(end))
	isDrained := run.waitForClients(ctx, end, workload.DrainTimeout)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}

	result := run.metrics.summarize(d.Offices, run.measureFrom, end)
	result.LockConnectionWait, result.LockReplyWait = lockTimes.ConnectionWait.Summarize(), lockTimes.ReplyWait.Summarize()
	result.DrainSeconds = max(d.Record.GetTime()-end, 0).Seconds()
	runtime.ReadMemStats(&heapAfter)
	result.Workload, result.DriverCollectionCount = workload, heapAfter.NumGC-heapBefore.NumGC
	result.DriverAllocatedMiB = (heapAfter.TotalAlloc - heapBefore.TotalAlloc) >> 20
	if !isDrained {
		result.IsAbandoned, result.Violations = true, d.Record.TakeViolations()
		result.VoidReasons = []string{fmt.Sprintf(
			"%d clients still waited %v after the end, so the latencies are lower bounds and the record is not checked",
			run.activeCount.Load(), workload.DrainTimeout)}
		return result, nil
	}
	traffic.checkResults()
	feedReport, err := feed.check(ctx)
	if err != nil {
		return nil, err
	}
	result.ReleaseVisibility, result.AcknowledgedVisibility = feedReport.Visibility, feedReport.AcknowledgedVisibility
	result.Violations = d.CheckAnswers()
	d.Record.Compact()
	result.findVoidReasons()
	return result, nil
}

// waitForClients reports false if ctx ends first, or if timeout is set and a client still runs that long after end.
func (r *run) waitForClients(ctx context.Context, end record.Time, timeout time.Duration) bool {
	var deadline <-chan time.Time
	if timeout > 0 {
		deadline = time.After(max(end-r.driver.Record.GetTime(), 0) + timeout)
	}
	done := make(chan struct{})
	go func() {
		r.clients.Wait()
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-deadline:
		return false
	case <-ctx.Done():
		return false
	}
}

// CheckAnswers checks the lock answers in the record and returns all violations since its last call.
func (d *Driver) CheckAnswers() record.Violations {
	d.Record.CheckLocks(d.getRules())
	return d.Record.TakeViolations()
}

func (d *Driver) getRules() record.Rules {
	return record.Rules{IgnoresChains: d.IsLockOnly, IsBaseRevision: d.isBaseRevision}
}

// Sleep waits for duration, or returns the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isBaseRevision reports whether revision is a tip that main has had, which is where link 0 comes from.
func (d *Driver) isBaseRevision(_ *record.File, revision string) bool {
	id, _ := oid.Parse(revision) // A malformed revision gives oid.Zero, which was never a tip.
	index, _ := d.GetMain().findRevision(id)
	return index >= 0
}

// scheduleArrivals starts one client per arrival of a Poisson process until the run ends.
func (r *run) scheduleArrivals(ctx context.Context, stream stream, random *rand.Rand) {
	for scheduled := r.driver.Record.GetTime(); ; {
		scheduled += time.Duration(math.Round(random.ExpFloat64() / stream.rate * float64(time.Second)))
		client := stream.plan(random, scheduled-r.measureFrom)
		if client == nil {
			continue
		}
		if !r.sleepUntil(ctx, scheduled) {
			return
		}
		r.startClient(client, scheduled)
	}
}

// sleepUntil waits for the time scheduled, and reports false if the run ends before it.
func (r *run) sleepUntil(ctx context.Context, scheduled record.Time) bool {
	const maxSleep = 100 * time.Millisecond // Bounds the delay in noticing the end.
	for ctx.Err() == nil && scheduled < record.Time(r.end.Load()) {
		remaining := scheduled - r.driver.Record.GetTime()
		if remaining <= 0 {
			return true
		}
		sleepPrecisely(min(remaining, maxSleep))
	}
	return false
}

func (r *run) startClient(client task, scheduled record.Time) {
	metrics := r.metrics
	if scheduled < r.measureFrom {
		metrics = nil
	}
	if r.activeCount.Load() >= r.maxActiveCount {
		metrics.addDropped()
		return
	}
	r.activeCount.Add(1)
	r.clients.Add(1)
	runClient := func() {
		defer r.clients.Done()
		defer r.activeCount.Add(-1)
		if metrics != nil {
			metrics.lateness.Add(r.driver.Record.GetTime() - scheduled)
		}
		if err := client(metrics, scheduled); err != nil {
			r.driver.Record.AddViolation("%v", err)
		}
	}
	select {
	case r.idleWorkers <- runClient:
	default:
		go r.runWorker(runClient)
	}
}

func (r *run) runWorker(runClient func()) {
	for {
		runClient()
		select {
		case runClient = <-r.idleWorkers:
		case <-r.ended:
			return
		}
	}
}
