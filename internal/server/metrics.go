package server

import (
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/buildinfo"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/peer/wan"
	"causal.example/causal/internal/server/httpapi"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/webhook"
	"causal.example/causal/internal/storage/state"
)

// latencyBuckets are in seconds, and densest around the round trips between offices.
var latencyBuckets = []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 10, 60}

// metrics is a replica's Prometheus registry. No label holds a user, path or
// repository, so the number of series is bounded and every user may read them.
type metrics struct {
	registry         *prometheus.Registry
	requestDurations *prometheus.HistogramVec
	replyBytes       *prometheus.CounterVec
	// observers caches the children of requestDurations by requestClass.
	observers sync.Map
}

type requestClass struct {
	pattern string
	status  int
}

func newMetrics() *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		requestDurations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "causal_http_request_duration_seconds", Help: "Duration of client requests, by route and HTTP status.", Buckets: latencyBuckets,
		}, []string{"route", "status"}),
		replyBytes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "causal_http_reply_bytes_total", Help: "Body bytes sent to clients, after compression, by route.",
		}, []string{"route"}),
	}
	m.registry.MustRegister(m.replyBytes)
	schedulerLatency := collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile("^/sched/latencies:")}
	m.registry.MustRegister(collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(schedulerLatency)))
	m.registry.MustRegister(m.requestDurations, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) newHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

func (m *metrics) observeRequest(pattern string, status int, duration time.Duration) {
	class := requestClass{pattern, status}
	observer, ok := m.observers.Load(class)
	if !ok {
		observer = m.requestDurations.WithLabelValues(pattern, strconv.Itoa(status))
		m.observers.Store(class, observer)
	}
	observer.(prometheus.Observer).Observe(duration.Seconds())
}

func (m *metrics) newReplyByteCounter(pattern string) func(byteCount float64) {
	return m.replyBytes.WithLabelValues(pattern).Add
}

// registerReplica adds the values that are read from r at each scrape.
func (m *metrics) registerReplica(r *replica, handler *httpapi.Handler) {
	m.registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		samples := sampleWriter(output)
		status := r.node.GetStatus()
		samples.writeConsensus(status)
		samples.writeHealth(r, status)
		for _, member := range status.Members {
			if member.Name != status.Name {
				samples.writeLink(member.Name, r.network.GetLinkStatistics(member.Name))
			}
		}
		samples.writeLabeledGauge("causal_build_info", "Always 1.", "version", buildinfo.GetVersion(), 1)
		samples.writeObjects(r.objects.GetStatistics())
		samples.writeGauge("causal_watchers", "Open streams of the lock feed.", float64(handler.CountWatchers()))
		samples.writeCounter("causal_quota_refusals_total", "Requests refused for their user's request rate or watches.", handler.CountQuotaRefusals())
		samples.writeGauge("causal_provisional_pushes", "Pushes stored in this office only, which await a majority.", float64(r.repo.Provisional.CountProvisionalPushes()))
		if freeBytes, err := r.directory.GetFreeBytes(); err == nil {
			samples.writeGauge("causal_data_free_bytes", "Free space in the data directory's file system.", float64(freeBytes))
		}
		// Read fails only while the replica stops, and these are then omitted.
		_ = r.store.Read(func(view *state.View) error {
			samples.writeGauge("causal_locks", "Live locks in all repositories.", float64(view.CountLocks()))
			samples.writeCounter("causal_commands_total", "Commands that the cluster has accepted.", view.GetSequence())
			samples.writeWebhooks(webhook.ComputeStatistics(view))
			if usages := handler.ListQuotaUsages(view); len(usages) > 0 {
				samples.writeGauge("causal_highest_quota_ratio", "Highest share of a quota that any user takes.", usages[0].GetHighestShare())
			}
			return nil
		})
	}))
}

// registerLimits adds the load on each class of request and on the budget.
func (m *metrics) registerLimits(listStatistics func() []budget.Statistics) {
	m.registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		for _, limit := range listStatistics() {
			write := func(name, help string, valueType prometheus.ValueType, value float64) {
				description := prometheus.NewDesc(name, help, []string{"limit"}, nil)
				output <- prometheus.MustNewConstMetric(description, valueType, value, limit.Name)
			}
			write("causal_limit_held_slots", "Requests inside the limit.", prometheus.GaugeValue, float64(limit.HeldCount))
			write("causal_limit_waiting_requests", "Requests that wait for the limit.",
				prometheus.GaugeValue, float64(limit.WaitingCount))
			write("causal_limit_admissions_total", "Slots that the limit has granted.",
				prometheus.CounterValue, float64(limit.AdmissionCount))
			write("causal_limit_refusals_total", "Requests whose wait for the limit timed out or found its queue full.",
				prometheus.CounterValue, float64(limit.RefusalCount))
		}
	}))
}

// sampleWriter emits constant metrics during a scrape.
type sampleWriter chan<- prometheus.Metric

func (w sampleWriter) writeGauge(name, help string, value float64) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, value)
}

func (w sampleWriter) writeCounter(name, help string, value uint64) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func (w sampleWriter) writeMemberGauge(name, help, member string, value float64) {
	w.writeLabeledGauge(name, help, "member", member, value)
}

func (w sampleWriter) writeConsensus(status consensus.Status) {
	w.writeGauge("causal_raft_has_quorum", "1 while this replica reaches a majority.", encodeBool(status.HasQuorum))
	w.writeGauge("causal_raft_is_leader", "1 while this replica leads.", encodeBool(status.Leader == status.Name))
	w.writeGauge("causal_raft_is_caught_up", "1 once this replica answers clients.", encodeBool(status.IsCaughtUp))
	w.writeGauge("causal_raft_has_failed", "1 after a disk failure or removal has stopped this replica's writes.", encodeBool(status.Err != nil))
	w.writeGauge("causal_raft_term", "The current term, which rises at each election.", float64(status.Term))
	w.writeGauge("causal_raft_applied_index", "Index of the last applied log entry.", float64(status.AppliedIndex))
	for _, member := range status.Members {
		w.writeMemberGauge("causal_member_is_reachable", "1 while messages pass in both directions.", member.Name, encodeBool(member.IsReachable))
		w.writeMemberGauge("causal_member_is_learner", "1 until the member has joined and caught up.", member.Name, encodeBool(member.IsLearner))
		w.writeMemberGauge("causal_member_lag_entries", "Committed entries that the member has not applied.", member.Name, float64(member.Lag))
		w.writeMemberGauge("causal_member_round_trip_seconds", "Measured round-trip time to the member.", member.Name, member.RoundTrip.Seconds())
	}
}

func (w sampleWriter) writeLink(member string, link wan.Statistics) {
	writeCounters := func(name, help string, values map[string]uint64) {
		description := prometheus.NewDesc(name, help, []string{"member", "kind"}, nil)
		for kind, value := range values {
			w <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), member, kind)
		}
	}
	writeCounters("causal_link_payload_bytes_total", "Bytes for the member: written once, or sent again.", map[string]uint64{
		"urgent": link.WrittenBytes[wan.Urgent], "bulk": link.WrittenBytes[wan.Bulk],
		"repeated": link.RepeatedBytes, "retransmitted": link.RetransmittedBytes,
	})
	writeCounters("causal_link_packets_total", "Packets sent to the member on a long link.",
		map[string]uint64{"udp": link.UDPPacketCount, "tcp": link.TCPPacketCount})
	writeCounters("causal_link_packet_bytes_total", "Bytes of those packets, without IP, UDP and TCP headers.",
		map[string]uint64{"udp": link.UDPBytes, "tcp": link.TCPBytes})
	writeCounters("causal_link_datagrams_total", "Datagrams whose fate the member has reported, and those that were lost.",
		map[string]uint64{"reported": link.ReportedCount, "lost": link.LostCount})
	w.writeMemberGauge("causal_link_queue_delay_seconds", "Delay of the link to the member above its lowest.", member, link.QueueDelay.Seconds())
	w.writeMemberGauge("causal_link_bulk_bytes_per_second", "Rate that bulk transfers to the member may take.", member, link.BulkRate)
}

func (w sampleWriter) writeObjects(statistics objectsync.Statistics) {
	w.writeCounter("causal_lfs_uploaded_bytes_total", "LFS bytes that clients uploaded to this replica.", statistics.UploadedBytes)
	w.writeCounter("causal_lfs_repaired_bytes_total", "LFS bytes that this replica fetched because it lacked them.", statistics.RepairedBytes)
	w.writeGauge("causal_lfs_is_incomplete", "1 while this replica lacks an LFS object that it failed to fetch.", encodeBool(statistics.IsLFSIncomplete))
	w.writeGauge("causal_last_backup_timestamp_seconds", "Unix time at which a backup through this replica last completed, or 0.",
		float64(max(0, statistics.LastBackupAt.Unix())))
	w.writeGauge("causal_restore_is_pending", "1 while LFS objects depend on the backup that the cluster was restored from.", encodeBool(statistics.IsRestorePending))
	backlog := statistics.Backlog
	w.writeGauge("causal_lfs_backlog_objects", "Recorded LFS objects that this replica has yet to fetch.", float64(backlog.ObjectCount))
	w.writeGauge("causal_lfs_backlog_bytes", "Bytes of those objects.", float64(backlog.ByteCount))
	w.writeGauge("causal_lfs_backlog_seconds", "Time to fetch them at the recent rate; +Inf without progress.", backlog.EstimateSeconds())
	if cache := statistics.Cache; cache.Capacity > 0 {
		w.writeGauge("causal_lfs_cache_bytes", "Bytes in this cache replica's LFS directory.", float64(cache.StoredBytes))
		w.writeGauge("causal_lfs_cache_capacity_bytes", "The setting cache_size.", float64(cache.Capacity))
		w.writeCounter("causal_lfs_cache_evicted_bytes_total", "LFS bytes that this cache replica has evicted.", cache.EvictedBytes)
	}
	w.writeCounter("causal_objects_corrupt_total", "LFS objects and Git packs that failed a scrub.", statistics.CorruptCount)
	w.writeCounter("causal_objects_failed_jobs_total", "Failed runs of object repair, scrubbing and garbage collection.", statistics.FailedJobCount)
}

func encodeBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
