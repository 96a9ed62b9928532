package scenario

import (
	"context"
	"time"

	dto "github.com/prometheus/client_model/go"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/report"
)

const (
	// slowWakeupSeconds is just above a bucket's limit in go_sched_latencies_seconds.
	slowWakeupSeconds = 0.001
	// minReportedReplyRate omits the routes that send less, in MB/s.
	minReportedReplyRate = 0.5
	bytesPerMegabyte     = 1e6
)

// runtimeCounters is one reading of a replica's metrics.
type runtimeCounters struct {
	time                         time.Time
	cpuSeconds, allocatedBytes   float64
	collectionCount              uint64
	wakeupCount, slowWakeupCount uint64
	replyBytesByRoute            map[string]float64
}

func (s *session) readRuntimeCounters(ctx context.Context, office int) (runtimeCounters, error) {
	families, err := s.readMetrics(ctx, office)
	getMetric := func(name string) *dto.Metric {
		if metrics := families[name].GetMetric(); len(metrics) > 0 {
			return metrics[0]
		}
		return nil // Its methods return zero.
	}
	wakeups := getMetric("go_sched_latencies_seconds").GetHistogram()
	counters := runtimeCounters{
		time:            time.Now(),
		cpuSeconds:      getMetric("process_cpu_seconds_total").GetCounter().GetValue(),
		allocatedBytes:  getMetric("go_memstats_alloc_bytes_total").GetCounter().GetValue(),
		collectionCount: getMetric("go_gc_duration_seconds").GetSummary().GetSampleCount(),
		wakeupCount:     wakeups.GetSampleCount(), replyBytesByRoute: map[string]float64{},
	}
	for _, bucket := range wakeups.GetBucket() {
		if bucket.GetUpperBound() < slowWakeupSeconds {
			counters.slowWakeupCount = counters.wakeupCount - bucket.GetCumulativeCount()
		}
	}
	for _, metric := range families["causal_http_reply_bytes_total"].GetMetric() {
		counters.replyBytesByRoute[metric.GetLabel()[0].GetValue()] = metric.GetCounter().GetValue()
	}
	return counters, err
}

// addAllocationMeasurement makes workload fill rates with the MB/s of each replica that runs throughout.
func (s *session) addAllocationMeasurement(workload load.Workload, rates *[]float64) load.Workload {
	readAll := func(ctx context.Context) []runtimeCounters {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		readings := make([]runtimeCounters, len(s.Offices))
		for office := range readings {
			readings[office], _ = s.readRuntimeCounters(ctx, office) // A stopped replica has zeros.
		}
		return readings
	}
	during := workload.During
	workload.During = func(ctx context.Context) error {
		end, before := time.Now().Add(workload.Duration), readAll(ctx)
		if during != nil {
			if err := during(ctx); err != nil {
				return err
			}
		}
		err := load.Sleep(ctx, time.Until(end))
		for office, last := range readAll(ctx) {
			if first := before[office]; first.allocatedBytes > 0 && last.allocatedBytes > first.allocatedBytes {
				*rates = append(*rates, (last.allocatedBytes-first.allocatedBytes)/bytesPerMegabyte/last.time.Sub(first.time).Seconds())
			}
		}
		return err
	}
	return workload
}

// recordTimeline reads an office's metrics every second, for duration or until the replica stops answering.
func (s *session) recordTimeline(ctx context.Context, office int, duration time.Duration) report.Timeline {
	timeline := report.Timeline{Replica: s.Offices[office].Name, ReplyRates: map[string]float64{}}
	start := time.Now()
	first, err := s.readRuntimeCounters(ctx, office)
	last := first
	for elapsed := time.Second; err == nil && elapsed <= duration; elapsed += time.Second {
		_ = load.Sleep(ctx, time.Until(start.Add(elapsed))) // The next read fails too.
		var next runtimeCounters
		if next, err = s.readRuntimeCounters(ctx, office); err != nil {
			break
		}
		wakeupCount := max(next.wakeupCount-last.wakeupCount, 1)
		slowPercent := 100 * float64(next.slowWakeupCount-last.slowWakeupCount) / float64(wakeupCount)
		timeline.Cores = append(timeline.Cores, (next.cpuSeconds-last.cpuSeconds)/next.time.Sub(last.time).Seconds())
		timeline.CollectionCounts = append(timeline.CollectionCounts, next.collectionCount-last.collectionCount)
		timeline.SlowWakeupPercents = append(timeline.SlowWakeupPercents, slowPercent)
		last = next
	}
	seconds := max(last.time.Sub(first.time).Seconds(), 1)
	timeline.AllocationRate = (last.allocatedBytes - first.allocatedBytes) / bytesPerMegabyte / seconds
	for route, byteCount := range last.replyBytesByRoute {
		rate := (byteCount - first.replyBytesByRoute[route]) / bytesPerMegabyte / seconds
		if rate >= minReportedReplyRate {
			timeline.ReplyRates[route] = rate
		}
	}
	return timeline
}
