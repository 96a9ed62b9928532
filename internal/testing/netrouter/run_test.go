package netrouter

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/netem"
)

func TestLinkTreatsEachDatagramOfARunByItself(t *testing.T) {
	const datagramCount, segmentBytes, datagramBytes = 10, 1000, 1000 + netem.UDPHeaderBytes
	frame := make([]byte, runHeaderBytes)
	frame[segmentTypeOffset] = segmentTypeUDP
	binary.NativeEndian.PutUint16(frame[segmentBytesOffset:], segmentBytes)
	for index := range byte(datagramCount) {
		frame = slices.Concat(frame, bytes.Repeat([]byte{index}, segmentBytes))
	}
	for name, test := range map[string]struct {
		conditions                netem.Conditions
		lostCount                 int
		expected                  []byte
		minRunCount, chargedCount int
	}{
		"perfect":    {netem.Conditions{}, 0, []byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 1, 10},
		"loss burst": {netem.Conditions{}, 3, []byte{3, 4, 5, 6, 7, 8, 9}, 1, 10},
		"slow":       {netem.Conditions{BytesPerSecond: datagramBytes * 500}, 0, []byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 10, 10},
		"policer":    {netem.Conditions{BytesPerSecond: 1, IsPoliced: true, MaxQueueDelay: 3500 * time.Second}, 0, []byte{0, 1, 2, 3}, 1, 4},
	} {
		t.Run(name, func(t *testing.T) {
			link, runs := new(netem.Link), make(chan []byte, datagramCount)
			// An empty packet starts a loss burst that continues for test.lostCount more packets.
			link.Update(func(conditions *netem.Conditions) {
				conditions.LossRate, conditions.LossBurstLength = math.Inf(1), test.lostCount+1
			})
			link.SendPacket(0, true, func() {})
			link.Update(func(conditions *netem.Conditions) { *conditions = test.conditions })
			sendRun(link, frame, func(run []byte) { runs <- bytes.Clone(run) })
			require.EqualValues(t, test.chargedCount*datagramBytes, link.GetSentBytes())
			var received []byte
			runCount := 0
			for ; len(received) < len(test.expected); runCount++ {
				run := <-runs
				require.Equal(t, len(run) > runHeaderBytes+segmentBytes, run[segmentTypeOffset] == segmentTypeUDP)
				require.EqualValues(t, len(run)-virtioHeaderBytes, binary.BigEndian.Uint16(run[virtioHeaderBytes+lengthOffset:]))
				for payload := range slices.Chunk(run[runHeaderBytes:], segmentBytes) {
					received = append(received, payload[0])
				}
			}
			require.Equal(t, test.expected, received)
			require.GreaterOrEqual(t, runCount, test.minRunCount)
		})
	}
}

func TestLinkReportsTheLatenessOfPacketsBehindASlowDelivery(t *testing.T) {
	const stall = 20 * time.Millisecond
	latenesses, isQueued := make(chan time.Duration, 2), make(chan struct{})
	link := netem.Link{OnDelivery: func(lateness time.Duration) { latenesses <- lateness }}
	link.SendPacket(1, true, func() {
		<-isQueued
		time.Sleep(stall)
	})
	link.SendPacket(1, true, func() {})
	close(isQueued)
	<-latenesses
	require.GreaterOrEqual(t, <-latenesses, stall)
}
