package scenario

import (
	"context"
	"fmt"
	"time"

	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
)

// measureLinkUse reports what idle links carry, and what uploads cost the grants beside them.
func measureLinkUse(ctx context.Context, s *session) error {
	if err := s.measureIdleTraffic(ctx); err != nil {
		return err
	}
	alone, err := s.runLoad(ctx, "crunch alone", s.getPhaseWorkload(nil))
	if err != nil {
		return err
	}
	loaded, err := s.runLoad(ctx, "crunch with uploads", s.getPhaseWorkload(s.uploadFromEachOffice))
	if err != nil {
		return err
	}
	for index, office := range loaded.Offices {
		s.AddFigure("grant p99 without uploads, in "+office.Office, alone.Offices[index].Grants.P99, "ms")
		s.AddFigure("grant p99 during uploads, in "+office.Office, office.Grants.P99, "ms")
	}
	return nil
}

// measureIdleTraffic includes IP and transport headers on packet-level links, and any competing flows.
func (s *session) measureIdleTraffic(ctx context.Context) error {
	const bytesPerKilobit = 125
	duration := s.getPhaseWorkload(nil).Duration
	// A link stays active for some seconds after the last load.
	if err := load.Sleep(ctx, 3*duration/2); err != nil {
		return err
	}
	before, err := s.Local.Relay.GetSentBytes()
	if err != nil {
		return err
	}
	if err := load.Sleep(ctx, duration); err != nil {
		return err
	}
	after, err := s.Local.Relay.GetSentBytes()
	var maxBytes int64
	for pair := range after {
		maxBytes = max(maxBytes, after[pair]-before[pair])
	}
	s.AddFigure("busiest direction of an idle link", float64(maxBytes)/bytesPerKilobit/duration.Seconds(), "kbit/s")
	return err
}

// uploadFromEachOffice uploads twice in each office, since a link's first transfer does not know its capacity.
func (s *session) uploadFromEachOffice(ctx context.Context) error {
	for _, ordinal := range []string{"first", "second"} {
		for office := range s.Offices {
			asset, start := s.newLargeAsset(averageAssetSize), time.Now()
			if err := s.NewClient(office, s.Users[0]).UploadObject(ctx, asset.Object, asset.open()); err != nil {
				return err
			}
			name := fmt.Sprintf("%s 24 MiB durable on a majority, from %s", ordinal, s.Offices[office].Name)
			s.AddFigure(name, latency.ToMilliseconds(time.Since(start)), "ms")
		}
	}
	return nil
}
