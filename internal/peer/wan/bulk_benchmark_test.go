package wan_test

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
	"causal.example/causal/internal/peer/wan"
	"causal.example/causal/internal/testing/netrouter"
)

const megabit = 125_000

// bulkLinks are the links of BenchmarkBulk. flowCount TCP transfers compete in the direction of the upload.
var bulkLinks = []struct {
	name       string
	conditions netem.Conditions
	flowCount  int
}{
	{"gigabit", netem.Conditions{BytesPerSecond: gigabit}, 0},
	{"gigabit-loss0.1", netem.Conditions{BytesPerSecond: gigabit, LossRate: 0.001}, 0},
	{"gigabit-loss1", netem.Conditions{BytesPerSecond: gigabit, LossRate: 0.01}, 0},
	{"alternating", netem.Conditions{BytesPerSecond: gigabit, AlternateBytesPerSecond: 100 * megabit}, 0},
	{"jitter", netem.Conditions{BytesPerSecond: 200 * megabit, Jitter: 20 * time.Millisecond}, 0},
	{"narrow", netem.Conditions{BytesPerSecond: 20 * megabit}, 0},
	{"shared", netem.Conditions{BytesPerSecond: 100 * megabit, Jitter: 10 * time.Millisecond}, 1},
	{"shared-loss0.1", netem.Conditions{BytesPerSecond: 100 * megabit, Jitter: 10 * time.Millisecond, LossRate: 0.001}, 1},
	{"shared-shallow", netem.Conditions{BytesPerSecond: 100 * megabit, MaxQueueDelay: 10 * time.Millisecond}, 1},
	{"shared-deep", netem.Conditions{BytesPerSecond: 100 * megabit, MaxQueueDelay: 400 * time.Millisecond}, 1},
	{"shared-4-flows", netem.Conditions{BytesPerSecond: 100 * megabit}, 4},
	{"policer", netem.Conditions{BytesPerSecond: 50 * megabit, IsPoliced: true}, 0},
	{"shared-policer", netem.Conditions{BytesPerSecond: 50 * megabit, IsPoliced: true}, 1},
	{"udp-throttled", netem.Conditions{BytesPerSecond: 200 * megabit, UDPPacketsPerSecond: 1000}, 0},
	{"udp-lossy", netem.Conditions{BytesPerSecond: 200 * megabit, UDPLossRate: 0.3}, 0},
	{"udp-blocked", netem.Conditions{BytesPerSecond: 200 * megabit, BlocksUDP: true, LossRate: 0.001}, 0},
	{"mtu1400", netem.Conditions{BytesPerSecond: 200 * megabit, MTU: 1400}, 0},
}

// bulkDesign carries an upload in equal parts over connectionCount connections.
type bulkDesign struct {
	name            string
	connectionCount int
	connect         func(*testLink) (source io.WriteCloser, destination io.Reader)
}

var bulkDesigns = []bulkDesign{
	{"wan", 1, func(link *testLink) (io.WriteCloser, io.Reader) { return link.connect(wan.Bulk) }},
	{"one-tcp", 1, func(link *testLink) (io.WriteCloser, io.Reader) { return link.connectTCP() }},
}

// connectTCP opens a plain TCP connection across the link.
func (l *testLink) connectTCP() (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(l.t, err)
	defer listener.Close()
	address, err := router.AddRoute(listener.Addr().String(), &l.forward, &l.backward)
	require.NoError(l.t, err)
	dialed, err = net.Dial("tcp", address)
	require.NoError(l.t, err)
	accepted, err = listener.Accept()
	require.NoError(l.t, err)
	l.t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return dialed, accepted
}

// upload counts the bytes that arrive over the connections of a design.
type upload struct {
	sources       []io.WriteCloser
	receivedBytes atomic.Int64
}

func (u *upload) Write(data []byte) (int, error) {
	u.receivedBytes.Add(int64(len(data)))
	return len(data), nil
}

// sendBytes returns the seconds until byteCount more bytes have arrived, extrapolated if timeout ends first.
func (u *upload) sendBytes(byteCount int64, timeout time.Duration) float64 {
	start, before := time.Now(), u.receivedBytes.Load()
	for _, source := range u.sources {
		go func() {
			_, _ = io.CopyN(struct{ io.Writer }{source}, zeroReader{}, byteCount/int64(len(u.sources))) // Close ends it.
		}()
	}
	for u.receivedBytes.Load()-before < byteCount && time.Since(start) < timeout {
		time.Sleep(time.Millisecond)
	}
	return time.Since(start).Seconds() * float64(byteCount) / float64(u.receivedBytes.Load()-before)
}

type zeroReader struct{}

func (zeroReader) Read(destination []byte) (int, error) {
	clear(destination)
	return len(destination), nil
}

// BenchmarkBulk measures two uploads of 24 MiB and then an endless one, beside 2 Mbit/s of echoes and any competing
// flows. Run it with -benchtime 1x.
func BenchmarkBulk(b *testing.B) {
	require.NotNil(b, router, "pass -args -packet-links=reno or bbr")
	for _, link := range bulkLinks {
		link.conditions.Delay = officeRoundTrip / 2
		for _, design := range bulkDesigns {
			b.Run(link.name+"/"+design.name, func(b *testing.B) {
				reportBulk(b, newTestLink(b, link.conditions), link.flowCount, design)
			})
		}
	}
}

func reportBulk(b *testing.B, link *testLink, flowCount int, design bulkDesign) {
	const uploadBytes, duration, echoInterval = 24 << 20, 12 * time.Second, 2 * time.Millisecond
	var flows []*netrouter.Flow
	for range flowCount {
		flow, err := router.StartFlow(&link.forward, &link.backward)
		require.NoError(b, err)
		defer flow.Close()
		flows = append(flows, flow)
	}
	// reportOthers reports the echoes and the mean rate of a competing flow.
	reportOthers := func(period string, echo net.Conn, duration time.Duration) {
		start, byteCount := time.Now(), int64(0)
		for _, flow := range flows {
			byteCount -= flow.GetReceivedBytes()
		}
		b.ReportMetric(measureEchoes(echo, echoInterval, duration), period+"-p99-ms")
		for _, flow := range flows {
			byteCount += flow.GetReceivedBytes()
		}
		b.ReportMetric(float64(byteCount)/megabit/time.Since(start).Seconds()/float64(max(flowCount, 1)), period+"-flow-Mbit/s")
	}
	echo, u := startEcho(link.connect), &upload{}
	for range design.connectionCount {
		source, destination := design.connect(link)
		defer source.Close()
		go func() { _, _ = io.Copy(u, struct{ io.Reader }{destination}) }() // Close ends it.
		u.sources = append(u.sources, source)
	}
	measureEchoes(echo, echoInterval, 4*time.Second)
	reportOthers("before", echo, 5*time.Second)
	for _, name := range []string{"first-24MiB-s", "second-24MiB-s"} {
		seconds := u.sendBytes(uploadBytes, duration)
		b.ReportMetric(seconds, name)
		if seconds > duration.Seconds() {
			break
		}
		time.Sleep(time.Second)
	}
	var others sync.WaitGroup
	others.Go(func() { reportOthers("during", echo, duration) })
	const endlessBytes = 1 << 40
	b.ReportMetric(endlessBytes/megabit/u.sendBytes(endlessBytes, duration), "bulk-Mbit/s")
	others.Wait()
}
