package scenario

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/report"
)

// linkCounter names one counter of the link from a replica to member.
type linkCounter struct{ name, member, kind string }

// linkCounters holds one replica's counters, or their growth.
type linkCounters map[linkCounter]float64

// readMetrics returns one office's metrics by name.
func (s *session) readMetrics(ctx context.Context, office int) (map[string]*dto.MetricFamily, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.Offices[office].URL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.SetBasicAuth(s.Admin.Name, s.Admin.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("read the metrics of replica %s, with status %d: %w", s.Offices[office].Name, response.StatusCode, err)
	}
	return families, nil
}

// readLinkCounters returns the counters that have the labels member and kind, from one office's metrics.
func (s *session) readLinkCounters(ctx context.Context, office int) (linkCounters, error) {
	families, err := s.readMetrics(ctx, office)
	if err != nil {
		return nil, err
	}
	counters := linkCounters{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			labels := map[string]string{}
			for _, label := range metric.GetLabel() {
				labels[label.GetName()] = label.GetValue()
			}
			counters[linkCounter{name, labels["member"], labels["kind"]}] = metric.GetCounter().GetValue()
		}
	}
	return counters, nil
}

// measureLinks returns the growth of one office's counters during work.
func (s *session) measureLinks(ctx context.Context, office int, work func() error) (linkCounters, error) {
	before, err := s.readLinkCounters(ctx, office)
	if err != nil {
		return nil, err
	}
	if err := work(); err != nil {
		return nil, err
	}
	growth, err := s.readLinkCounters(ctx, office)
	for counter := range growth {
		growth[counter] -= before[counter]
	}
	return growth, err
}

func (c linkCounters) getPayloadBytes(member, kind string) float64 {
	return c[linkCounter{"causal_link_payload_bytes_total", member, kind}]
}

// sumCarriers adds a counter's values for UDP and TCP.
func (c linkCounters) sumCarriers(name, member string) float64 {
	return c[linkCounter{name, member, "udp"}] + c[linkCounter{name, member, "tcp"}]
}

// addLinkFigures reports what the leader sent to each member during a run. A replica without the counters adds none.
func addLinkFigures(output *report.Report, growth linkCounters, offices []load.Office, result *load.Result) {
	const headerBytes, bitsPerMegabit = 28, 1e6
	for _, office := range offices {
		urgentBytes := growth.getPayloadBytes(office.Name, "urgent")
		if urgentBytes == 0 {
			continue
		}
		prefix := "leader to " + office.Name + ": "
		output.AddFigure(prefix+"all urgent bytes per grant, before repeats", urgentBytes/float64(max(result.Total.Grants.Count, 1)), "bytes")
		packetCount := growth.sumCarriers("causal_link_packets_total", office.Name)
		if packetCount > 0 {
			sentBytes := growth.sumCarriers("causal_link_packet_bytes_total", office.Name) + headerBytes*packetCount
			output.AddFigure(prefix+"packets", packetCount/result.Seconds, "/s")
			output.AddFigure(prefix+"bandwidth", 8*sentBytes/bitsPerMegabit/result.Seconds, "Mbit/s")
		}
	}
}

// waitForIdleLinks returns once an office has sent no bulk bytes but keepalives for a second.
func (s *session) waitForIdleLinks(ctx context.Context, office int) error {
	// The bulk Raft stream has about 60 bytes of keepalives per second.
	const maxKeepaliveBytes = 256
	for isBusy := true; isBusy; {
		growth, err := s.measureLinks(ctx, office, func() error { return load.Sleep(ctx, time.Second) })
		if err != nil {
			return err
		}
		isBusy = slices.ContainsFunc(s.Offices, func(peer load.Office) bool {
			return growth.getPayloadBytes(peer.Name, "bulk") > maxKeepaliveBytes
		})
	}
	return nil
}
