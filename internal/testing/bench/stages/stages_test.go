package stages

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/probe"
)

// history builds the events of grants in office c, one per second.
type history struct {
	grants           []Grant
	follower, leader []probe.Event
}

// addGrant takes the milliseconds of each stage. The stages of a message apply to the append.
func (h *history) addGrant(durations map[int]int64) {
	const millisecond = int64(time.Millisecond)
	number := uint64(len(h.grants) + 1)
	grant := Grant{RequestID: fmt.Sprint("request-", number), Scheduled: int64(number) * int64(time.Second)}
	now, request, office := grant.Scheduled, probe.HashName(grant.RequestID), probe.HashName("c")
	advance := func(stage int) int64 {
		now += durations[stage]*millisecond + 1
		return now
	}
	const noStage = stageCount
	addEvent := func(events *[]probe.Event, stage int, kind probe.Kind, key uint64, value int64) {
		*events = append(*events, probe.Event{Time: advance(stage), Kind: kind, Key: key, Value: value})
	}
	grant.Sent = advance(stageDriver)
	addEvent(&h.follower, stageAccept, probe.RequestStarted, request, 0)
	addEvent(&h.follower, stageEvaluate, probe.BarrierStarted, request, 0)
	addEvent(&h.follower, stageRetry, probe.ProposalStarted, request, 0)
	addEvent(&h.follower, noStage, probe.ProposalSubmitted, request, 0)
	addEvent(&h.follower, stagePace, probe.ForwardQueued, number, 0)
	addEvent(&h.follower, noStage, probe.ForwardWritten, number, 0)
	now += 40 * millisecond
	addEvent(&h.leader, noStage, probe.ForwardReceived, number+office, now)
	addEvent(&h.leader, noStage, probe.AppendQueued, 10*number, int64(probe.HashName("b")))
	addEvent(&h.leader, stageAppend, probe.AppendQueued, 10*number, int64(office))
	addEvent(&h.leader, stageSend, probe.AppendWritten, 10*number, int64(office))
	now += 41 * millisecond
	addEvent(&h.follower, stageReceive, probe.StreamRead, 0, advance(stageLink))
	addEvent(&h.follower, noStage, probe.AppendReceived, 10*number, now+1)
	addEvent(&h.follower, stageLogWait, probe.WriteStarted, 10*number+1, 0)
	addEvent(&h.follower, stageSync, probe.WriteFinished, 10*number+1, 0)
	addEvent(&h.follower, stageCommit, probe.ApplyStarted, 10*number+1, 0)
	addEvent(&h.follower, stageApply, probe.ApplyFinished, 10*number+1, 0)
	addEvent(&h.follower, stageWake, probe.ProposalFinished, request, 0)
	grant.Received = advance(stageReply)
	h.grants = append(h.grants, grant)
}

func TestEachDelayOfASlowGrantIsAttributedToItsStage(t *testing.T) {
	for stage := stageDriver; stage < stageCount; stage++ {
		h := &history{}
		for range 98 {
			h.addGrant(nil)
		}
		h.addGrant(map[int]int64{stage: 20})
		h.addGrant(map[int]int64{stage: 20})
		h.leader = append(h.leader, probe.Event{Time: h.grants[99].Received, Kind: probe.MarkFinished, Value: h.grants[98].Sent})
		withoutEvents := Grant{RequestID: "bulk", Scheduled: 1, Sent: 2, Received: 3}

		summary := Summarize("c", append(h.grants, withoutEvents), h.follower, h.leader)
		expected := make([]float64, stageCount)
		expected[stageTrip] = 81
		require.InDeltaSlice(t, expected, summary.Bands[0].Milliseconds, 0.01)
		expected[stage] = 20
		require.InDeltaSlice(t, expected, summary.Bands[2].Milliseconds, 0.01, stageNames[stage])
		require.InDelta(t, 100, summary.Bands[2].MarkPercent, 0.01)
		require.InDelta(t, 2, summary.MarkPercent, 0.01)
		require.InDelta(t, 81, summary.OutsideMarkP99, 0.01)
		require.Equal(t, 1, summary.UnjoinedCount)
		expected[stageTrip] = 0
		require.InDeltaSlice(t, expected, summary.GainMilliseconds, 0.01)
		require.Equal(t, fmt.Sprintf("[98.0s:1*%[1]s=20 99.0s:1*%[1]s=20]", stageNames[stage]), fmt.Sprint(summary.Episodes))
	}
}
