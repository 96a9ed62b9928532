package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"causal.example/causal/internal/consensus"
)

// delayBuckets are in seconds, and reach from a sync of an SSD to a hung disk.
var delayBuckets = []float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10}

// newDelayObserver registers a histogram, and returns the function that adds a sample to it.
func (m *metrics) newDelayObserver(name, help string) func(time.Duration) {
	histogram := prometheus.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: delayBuckets})
	m.registry.MustRegister(histogram)
	return func(delay time.Duration) { histogram.Observe(delay.Seconds()) }
}

func (w sampleWriter) writeLabeledGauge(name, help, label, labelValue string, value float64) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, []string{label}, nil), prometheus.GaugeValue, value, labelValue)
}

// writeHealth writes the causes for which r is slow, waits or is about to fail.
func (w sampleWriter) writeHealth(r *replica, status consensus.Status) {
	for _, cause := range consensus.DegradationCauses {
		w.writeLabeledGauge("causal_replica_is_degraded", "1 while this replica refuses locks, because it is much slower than a majority.",
			"cause", string(cause), encodeBool(status.Degradation.Cause == cause))
	}
	for _, member := range status.Members {
		w.writeMemberGauge("causal_member_is_degraded", "1 while the member reports that it is degraded.", member.Name, encodeBool(member.IsDegraded))
	}
	for _, probe := range r.storeProbes {
		w.writeLabeledGauge("causal_store_probe_duration_seconds", "Duration of the running or last synced write to the store's directory.",
			"store", probe.name, probe.getDuration().Seconds())
	}
	w.writeGauge("causal_raft_is_waiting", "1 while an unconfirmed or lost disk keeps this replica from having a leader.", encodeBool(status.WaitReason != ""))
	w.writeGauge("causal_raft_is_disk_unconfirmed", "1 while this voter's log may be old, and waits for the other voters or for confirm-disk.",
		encodeBool(status.IsDiskUnconfirmed))
	if r.certificates != nil {
		w.writeLabeledGauge("causal_certificate_expiry_timestamp_seconds", "Unix time at which the certificate expires.",
			"certificate", "http", float64(r.certificates.getExpiry().Unix()))
	}
}
