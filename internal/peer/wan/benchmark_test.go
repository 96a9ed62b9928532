package wan_test

import (
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/peer/wan"
	"causal.example/causal/internal/testing/netrouter"
)

var packetLinksFlag = flag.String("packet-links", "", "emulate the links at packet level, with this TCP congestion control")

// router is nil without -packet-links.
var router *netrouter.Router

func TestMain(m *testing.M) {
	flag.Parse()
	var err error
	if router, err = netrouter.StartRouterInNamespace(*packetLinksFlag); err != nil {
		log.Fatal(err)
	}
	os.Exit(m.Run())
}

const (
	officeRoundTrip = 81 * time.Millisecond
	gigabit         = 125_000_000
	messageBytes    = 500
	messageInterval = 500 * time.Microsecond
)

// connectFunc opens a connection of one design.
type connectFunc func(wan.Class) (dialed, accepted net.Conn)

// runDesigns runs measure for each design on a link with these conditions.
func runDesigns(b *testing.B, name string, conditions netem.Conditions, measure func(*testing.B, connectFunc)) {
	require.NotNil(b, router, "pass -args -packet-links=reno or bbr")
	conditions.Delay = officeRoundTrip / 2
	b.Run(name+"/one-tcp", func(b *testing.B) {
		link := newTestLink(b, conditions)
		measure(b, func(wan.Class) (net.Conn, net.Conn) { return link.connectTCP() })
	})
	for _, design := range []string{"tcp-lanes", "udp"} {
		conditions.BlocksUDP = design == "tcp-lanes"
		b.Run(name+"/"+design, func(b *testing.B) { measure(b, newTestLink(b, conditions).connect) })
	}
}

// startEcho returns a connection whose peer sends every byte back.
func startEcho(connect connectFunc) net.Conn {
	dialed, accepted := connect(wan.Urgent)
	go func() { _, _ = io.Copy(struct{ io.Writer }{accepted}, struct{ io.Reader }{accepted}) }()
	return dialed
}

// measureEchoes sends a message each interval, and returns the p99 of their round trips in milliseconds. A message
// without an echo two seconds after the end counts with its age.
func measureEchoes(conn net.Conn, interval, duration time.Duration) float64 {
	start, messageCount := time.Now(), int(duration/interval)
	_ = conn.SetDeadline(start.Add(duration + 2*time.Second))
	go func() {
		message := make([]byte, messageBytes)
		for index := range messageCount {
			time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
			_, _ = conn.Write(message)
		}
	}()
	roundTrips := make([]time.Duration, messageCount)
	for index := range roundTrips {
		_, _ = io.CopyN(io.Discard, conn, messageBytes)
		roundTrips[index] = time.Since(start) - time.Duration(index)*interval
	}
	slices.Sort(roundTrips)
	return roundTrips[messageCount*99/100].Seconds() * 1000
}

func reportEchoes(b *testing.B, connect connectFunc) {
	conn := startEcho(connect)
	measureEchoes(conn, messageInterval, 2*time.Second)
	b.ReportMetric(measureEchoes(conn, messageInterval, 12*time.Second), "p99-ms")
}

// BenchmarkEcho measures the p99 round trip of 1 MB/s in small messages. Run it with -benchtime 1x.
func BenchmarkEcho(b *testing.B) {
	for _, loss := range []struct {
		percent     float64
		burstLength int
	}{{0, 1}, {0.1, 1}, {1, 1}, {1, 5}} {
		conditions := netem.Conditions{BytesPerSecond: gigabit, LossRate: loss.percent / 100, LossBurstLength: loss.burstLength}
		runDesigns(b, fmt.Sprintf("loss=%g%%x%d", loss.percent, loss.burstLength), conditions, reportEchoes)
	}
	// The link carries the messages once, but not twice.
	runDesigns(b, "congested", netem.Conditions{BytesPerSecond: 1_500_000}, func(b *testing.B, connect connectFunc) {
		conn := startEcho(connect)
		measureEchoes(conn, messageInterval, 8*time.Second)
		b.ReportMetric(measureEchoes(conn, messageInterval, 12*time.Second), "p99-ms")
	})
}

var lossyGigabit = netem.Conditions{BytesPerSecond: gigabit, LossRate: 0.001}

// BenchmarkBurstAfterQuietMinute measures the one-way time of 256 KiB on a connection that was nearly idle.
func BenchmarkBurstAfterQuietMinute(b *testing.B) {
	runDesigns(b, "loss=0.1%", lossyGigabit, func(b *testing.B, connect connectFunc) {
		dialed, accepted := connect(wan.Urgent)
		for start := time.Now(); time.Since(start) < time.Minute; {
			requireTransfer(b, dialed, accepted, make([]byte, 100))
		}
		start := time.Now()
		requireTransfer(b, dialed, accepted, make([]byte, 256<<10))
		b.ReportMetric(time.Since(start).Seconds()*1000, "ms")
	})
}
