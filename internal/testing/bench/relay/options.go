package relay

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"causal.example/causal/internal/testing/netem"
)

const bytesPerMegabit = 125_000

// Options describe every link, apart from its round-trip time.
type Options struct {
	// CongestionControl selects packet-level links with this TCP algorithm. If it is empty, the links are proxies.
	CongestionControl string
	LossPercent       float64
	LossBurstLength   int
	Jitter            time.Duration
	// MegabitsPerSecond limits packet-level links.
	MegabitsPerSecond int64
	BlocksUDP         bool
}

// AddFlags defines a flag for each option.
func (o *Options) AddFlags(set *pflag.FlagSet) {
	set.StringVar(&o.CongestionControl, "packet-links", "",
		"emulate the links at packet level in a network namespace, with this TCP congestion control, such as bbr or reno")
	set.Float64Var(&o.LossPercent, "loss", 0, "percentage of packets lost in each direction, with --packet-links")
	set.IntVar(&o.LossBurstLength, "loss-burst", 1, "consecutive packets in each loss")
	set.DurationVar(&o.Jitter, "jitter", 0, "largest random extra delay in each direction")
	set.Int64Var(&o.MegabitsPerSecond, "mbit", 1000, "Mbit/s of each link in each direction, with --packet-links")
	set.BoolVar(&o.BlocksUDP, "block-udp", false, "drop all UDP between replicas")
}

// Prepare checks the options. For packet-level links it restarts this program in a network namespace, so it
// must precede all other work.
func (o Options) Prepare() error {
	switch {
	case !(o.LossPercent >= 0 && o.LossPercent <= 100) || o.LossBurstLength < 1 || o.Jitter < 0 || o.MegabitsPerSecond < 1:
		return errors.New("--loss must be from 0 to 100, --loss-burst and --mbit at least 1, and --jitter not negative")
	case o.CongestionControl != "":
		return netem.RunInNamespace(o.CongestionControl)
	case o.LossPercent > 0:
		return errors.New("--loss needs --packet-links, because a proxy hides loss from TCP")
	default:
		return nil
	}
}

// DescribeLinks appends the options to roundTrips, for a report.
func (o Options) DescribeLinks(roundTrips string) string {
	parts := []string{roundTrips}
	if o.CongestionControl != "" {
		parts = append(parts, fmt.Sprintf("packet level, %s, %d Mbit/s, %g%% loss in bursts of %d",
			o.CongestionControl, o.MegabitsPerSecond, o.LossPercent, o.LossBurstLength))
	}
	if o.Jitter > 0 {
		parts = append(parts, "jitter "+o.Jitter.String())
	}
	if o.BlocksUDP {
		parts = append(parts, "no UDP")
	}
	return strings.Join(parts, ", ")
}

func (o Options) getConditions() netem.Conditions {
	conditions := netem.Conditions{
		Jitter: o.Jitter, LossRate: o.LossPercent / 100, LossBurstLength: o.LossBurstLength, BlocksUDP: o.BlocksUDP,
	}
	if o.CongestionControl != "" {
		conditions.BytesPerSecond = o.MegabitsPerSecond * bytesPerMegabit
	}
	return conditions
}
