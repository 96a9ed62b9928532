package wan

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"causal.example/causal/internal/timing"
)

const (
	// minLongRoundTrip is where packets of this package begin to pay. Below it, TCP repairs a loss about as
	// fast as a repeat would, and costs less CPU.
	minLongRoundTrip = 5 * time.Millisecond
	// maxEchoCount slow echoes in a row make a link long. A busy machine delays single ones on a short link too.
	maxEchoCount = 3
	// slowMeasurementCount measurements in a row, each of maxEchoCount slow echoes, make a short link long.
	slowMeasurementCount = 3
)

// directConn is plain TCP on a short link. It only counts bytes.
type directConn struct {
	net.Conn
	class Class
	path  *Path
	// hostPort is the dialed address.
	hostPort string
	isClosed atomic.Bool
}

func (c *directConn) Write(data []byte) (int, error) {
	c.path.countWritten(c.class, len(data))
	return c.Conn.Write(data)
}

func (c *directConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

// measureRoundTrip returns the round trip of the fastest echo.
func measureRoundTrip(tcp net.Conn) (time.Duration, error) {
	roundTrip := never
	for echoCount := 0; echoCount < maxEchoCount && roundTrip >= minLongRoundTrip; echoCount++ {
		sentAt := readClock()
		if _, err := io.WriteString(tcp, greetingEcho); err != nil {
			return 0, err
		}
		var reply [len(greetingEcho)]byte
		if _, err := io.ReadFull(tcp, reply[:]); err != nil || string(reply[:]) != greetingEcho {
			return 0, errors.Join(errors.New("no answer to the greeting; the peer may be stopping or run another release"), err)
		}
		roundTrip = min(roundTrip, readClock()-sentAt)
	}
	return roundTrip, nil
}

// recordEchoes sets the round trip of p. Only WaitUntilLong makes a near address long again: most connections are
// dialed under load, which is when a machine delays its echoes.
func (p *Path) recordEchoes(hostPort string, roundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if roundTrip < minLongRoundTrip {
		p.nearAddress = hostPort
	} else if p.nearAddress == hostPort {
		return
	}
	p.baseRoundTrip.Store(int64(roundTrip))
}

// WaitUntilLong measures the link of a dialed connection once per interval while that uses plain TCP. It returns true
// once the link has become long, so that a new connection would use packets, and false if ctx or the connection ends.
func WaitUntilLong(ctx context.Context, dialed net.Conn, interval time.Duration) bool {
	c, isDirect := dialed.(*directConn)
	for slowCount := 0; isDirect && timing.Sleep(ctx, interval) && !c.isClosed.Load(); {
		roundTrip, err := dialAndMeasure(ctx, c.hostPort)
		slowCount++
		if err != nil || roundTrip < minLongRoundTrip {
			slowCount = 0
		}
		if slowCount == slowMeasurementCount {
			c.path.mutex.Lock()
			defer c.path.mutex.Unlock()
			c.path.nearAddress = ""
			c.path.baseRoundTrip.Store(int64(roundTrip))
			return true
		}
	}
	return false
}

func dialAndMeasure(ctx context.Context, hostPort string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	tcp, err := dialer.DialContext(ctx, "tcp", hostPort)
	if err != nil {
		return 0, err
	}
	context.AfterFunc(ctx, func() { tcp.Close() })
	return measureRoundTrip(tcp)
}
