package outage

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// replica drives a monitor with a clock of its own.
type replica struct {
	*Monitor
	Sample
}

func newReplica(hasQuorum bool) *replica {
	r := &replica{Sample: Sample{Time: time.Unix(1_800_000_000, 0), Sequence: 10, HasQuorum: hasQuorum}}
	r.Monitor = NewMonitor(func() Sample { return r.Sample })
	return r
}

func (r *replica) runFor(duration time.Duration) {
	for range duration / sampleInterval {
		r.Time = r.Time.Add(sampleInterval)
		r.advance()
	}
}

func (r *replica) acceptConnection() context.Context {
	return TrackConnection(context.Background(), r.Time)
}

func TestWithoutAnOutageOnlyALaterCommandMayFollowTheRequest(t *testing.T) {
	r := newReplica(true)
	r.runFor(time.Second)
	arrival := r.BeginRequest(r.acceptConnection())
	require.False(t, arrival.MayPrecede(11, r.Time.Add(-time.Millisecond)), "a command that was still being replicated")
	require.False(t, arrival.MayPrecede(10, r.Time.Add(time.Hour)), "an applied command from a wrong clock")
	require.True(t, arrival.MayPrecede(11, r.Time.Add(time.Millisecond)))
	require.False(t, Arrival{}.MayPrecede(11, r.Time))
}

func TestRequestThatFollowsAPauseMayPrecedeItsCommands(t *testing.T) {
	r := newReplica(true)
	duringPause := r.Time.Add(time.Second)
	r.Time, r.Sequence = r.Time.Add(5*time.Second), 20
	r.runFor(100 * time.Millisecond)
	waiting := r.acceptConnection()
	arrival := r.BeginRequest(waiting)
	require.True(t, arrival.MayPrecede(11, duringPause))
	require.False(t, arrival.MayPrecede(10, duringPause.Add(-2*time.Second)), "a command before the pause")
	require.False(t, arrival.MayPrecede(20, r.Time.Add(-time.Millisecond)), "a command after the pause")

	r.runFor(arrival.GetRetryTime().Sub(r.Time))
	r.EndRequest(waiting)
	require.False(t, r.BeginRequest(waiting).MayPrecede(11, duringPause))
	require.False(t, r.BeginRequest(r.acceptConnection()).MayPrecede(11, duringPause))
}

func TestConnectionFromBeforeACutMayDeliverARetransmission(t *testing.T) {
	r := newReplica(true)
	old := r.acceptConnection()
	r.HasQuorum = false
	r.runFor(30 * time.Second)
	duringCut := r.Time.Add(-time.Second)
	r.HasQuorum, r.Sequence = true, 20
	r.runFor(25 * time.Second)
	require.True(t, r.BeginRequest(old).MayPrecede(11, duringCut))
	require.False(t, r.BeginRequest(r.acceptConnection()).MayPrecede(11, duringCut))
	r.runFor(time.Minute)
	require.False(t, r.BeginRequest(old).MayPrecede(11, duringCut))
	require.Empty(t, r.timeline.Load().outages)
}

func TestStartIsNoOutage(t *testing.T) {
	r := newReplica(false)
	beforeStart := r.Time.Add(-time.Second)
	r.runFor(time.Second)
	r.HasQuorum, r.Sequence = true, 20
	require.False(t, r.BeginRequest(r.acceptConnection()).MayPrecede(11, beforeStart))
}
