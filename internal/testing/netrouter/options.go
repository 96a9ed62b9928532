package netrouter

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"causal.example/causal/internal/netem"
)

const bytesPerMegabit = 125_000

// Options describe every link of a cluster, apart from its round-trip time.
type Options struct {
	// CongestionControl selects packet-level links with this TCP algorithm. If it is empty, the links are proxies.
	CongestionControl string
	// Conditions lack the fields that GetConditions derives from the ones below.
	Conditions                  netem.Conditions
	LossPercent, UDPLossPercent float64
	// MegabitsPerSecond and AlternateMegabitsPerSecond limit packet-level links.
	MegabitsPerSecond, AlternateMegabitsPerSecond int64
	// CompetingFlowCount endless TCP transfers cross each link in each direction.
	CompetingFlowCount int
}

// AddFlags defines a flag for each option. set is a FlagSet of package flag or pflag.
func (o *Options) AddFlags(set interface {
	StringVar(*string, string, string, string)
	BoolVar(*bool, string, bool, string)
	IntVar(*int, string, int, string)
	Int64Var(*int64, string, int64, string)
	Float64Var(*float64, string, float64, string)
	DurationVar(*time.Duration, string, time.Duration, string)
},
) {
	c := &o.Conditions
	set.StringVar(&o.CongestionControl, "packet-links", "",
		"emulate the links at packet level in a network namespace, with this TCP congestion control, such as bbr or reno")
	set.Float64Var(&o.LossPercent, "loss", 0, "percentage of packets lost in each direction, with --packet-links")
	set.IntVar(&c.LossBurstLength, "loss-burst", 1, "consecutive packets in each loss")
	set.DurationVar(&c.Jitter, "jitter", 0, "largest random extra delay in each direction")
	set.Int64Var(&o.MegabitsPerSecond, "mbit", 1000, "Mbit/s of each link in each direction, with --packet-links")
	set.Int64Var(&o.AlternateMegabitsPerSecond, "alternate-mbit", 0,
		"Mbit/s in every second period of "+netem.AlternationPeriod.String()+", with --packet-links")
	set.DurationVar(&c.MaxQueueDelay, "queue", netem.DefaultMaxQueueDelay, "size of each link's buffer, as the time that it takes to drain")
	set.BoolVar(&c.IsPoliced, "policer", false, "drop packets above --mbit without queueing, after a burst of --queue")
	set.IntVar(&o.CompetingFlowCount, "competing-flows", 0, "endless TCP transfers on each link in each direction, with --packet-links")
	set.IntVar(&c.MTU, "mtu", 0, "drop larger IP packets without ICMP, with --packet-links")
	set.BoolVar(&c.BlocksUDP, "block-udp", false, "drop all UDP between replicas")
	set.Float64Var(&o.UDPLossPercent, "udp-loss", 0, "percentage of UDP datagrams lost in each direction")
	set.Float64Var(&c.UDPPacketsPerSecond, "udp-packets", 0, "drop the UDP datagrams above this many per second")
}

// Prepare checks the options. For packet-level links it restarts this program in a network namespace, so it
// must precede all other work.
func (o Options) Prepare() error {
	isPercentage := func(value float64) bool { return value >= 0 && value <= 100 }
	c := o.Conditions
	switch {
	case !isPercentage(o.LossPercent) || !isPercentage(o.UDPLossPercent):
		return errors.New("--loss and --udp-loss must be from 0 to 100")
	case c.LossBurstLength < 1 || o.MegabitsPerSecond < 1 || c.Jitter < 0:
		return errors.New("--loss-burst and --mbit must be at least 1, and --jitter not negative")
	case o.CongestionControl != "":
		return RunInNamespace(o.CongestionControl)
	case o.LossPercent > 0 || o.CompetingFlowCount > 0 || o.AlternateMegabitsPerSecond > 0 || c.IsPoliced || c.MTU > 0:
		return errors.New("--loss, --competing-flows, --alternate-mbit, --policer and --mtu need --packet-links, " +
			"because a proxy terminates TCP")
	default:
		return nil
	}
}

// DescribeLinks appends the options to roundTrips, for a report.
func (o Options) DescribeLinks(roundTrips string) string {
	parts, c := []string{roundTrips}, o.Conditions
	addPart := func(isSet bool, format string, values ...any) {
		if isSet {
			parts = append(parts, fmt.Sprintf(format, values...))
		}
	}
	addPart(o.CongestionControl != "", "packet level, %s, %d Mbit/s, %g%% loss in bursts of %d",
		o.CongestionControl, o.MegabitsPerSecond, o.LossPercent, c.LossBurstLength)
	addPart(o.AlternateMegabitsPerSecond > 0, "alternating with %d Mbit/s", o.AlternateMegabitsPerSecond)
	addPart(c.GetMaxQueueDelay() != netem.DefaultMaxQueueDelay, "queue %v", c.MaxQueueDelay)
	addPart(c.IsPoliced, "policed")
	addPart(c.Jitter > 0, "jitter %v", c.Jitter)
	addPart(o.CompetingFlowCount > 0, "competing TCP flows: %d", o.CompetingFlowCount)
	addPart(c.MTU > 0, "MTU %d", c.MTU)
	addPart(c.BlocksUDP, "no UDP")
	addPart(o.UDPLossPercent > 0, "%g%% UDP loss", o.UDPLossPercent)
	addPart(c.UDPPacketsPerSecond > 0, "%g UDP packets/s", c.UDPPacketsPerSecond)
	return strings.Join(parts, ", ")
}

// GetConditions returns the conditions of a link without its delay.
func (o Options) GetConditions() netem.Conditions {
	conditions := o.Conditions
	conditions.LossRate, conditions.UDPLossRate = o.LossPercent/100, o.UDPLossPercent/100
	if o.CongestionControl != "" {
		conditions.BytesPerSecond = o.MegabitsPerSecond * bytesPerMegabit
		conditions.AlternateBytesPerSecond = o.AlternateMegabitsPerSecond * bytesPerMegabit
	}
	return conditions
}
