package wan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// All times in these tests are virtual, and their results depend only on the seeds.

func TestBytesArriveOnceAndInOrderWhateverHappensToPackets(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := newSimulation(t, seed, linkModel{
			delay:         time.Duration(1+random.IntN(200)) * time.Millisecond,
			reorderDelay:  time.Duration(random.IntN(3)*random.IntN(100)) * time.Millisecond,
			rate:          math.Pow(10, 5.5+2.5*random.Float64()),
			maxQueueDelay: time.Duration(2+random.IntN(300)) * time.Millisecond,
			lossRate:      0.3 * random.Float64(), burstLength: 1 + random.IntN(8), duplicateRate: 0.2 * random.Float64(),
		})
		urgent, bulk := s.addTransfer(Urgent, 200_000), s.addTransfer(Bulk, 400_000)
		for range 3 {
			s.links[random.IntN(2)].isCut = true
			s.runFor(s.drawDuration(time.Second))
			s.links[0].isCut, s.links[1].isCut = false, false
			s.runFor(s.drawDuration(100 * time.Millisecond))
		}
		s.runUntilRead(urgent)
		s.runUntilRead(bulk)
		s.runFor(5 * time.Second)
		for _, end := range append(urgent.ends[:], bulk.ends[:]...) {
			require.Equal(t, never, end.getSendTime(s.now), "seed %d: an idle stream must be silent", seed)
		}
	}
}

func TestLossCostsUrgentMessagesARepeatInsteadOfARoundTrip(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		lossRate    float64
		burstLength int
		maxDelay    time.Duration
	}{
		{0, 1, time.Millisecond}, {0.001, 1, 2 * time.Millisecond}, {0.01, 1, 4 * time.Millisecond},
		{0.001, 5, 4 * time.Millisecond}, {0.01, 5, 9 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.lossRate, " in bursts of ", test.burstLength), func(t *testing.T) {
			t.Parallel()
			model := officeLink
			model.lossRate, model.burstLength = test.lossRate, test.burstLength
			s := newSimulation(t, 1, model)
			messages := s.addMessages()
			s.runFor(20 * time.Second)
			delay := s.takeP99(messages)
			t.Logf("p99 %v, %.2f bytes sent per byte", delay, float64(s.links[0].sentBytes)/float64(messages.writtenBytes))
			require.LessOrEqual(t, delay, test.maxDelay)
			statistics := s.paths[0].GetStatistics()
			require.InDelta(t, test.lossRate, float64(statistics.LostCount)/float64(statistics.ReportedCount), test.lossRate/2)
			require.InDelta(t, 2*model.delay, statistics.RoundTrip, float64(time.Millisecond))
		})
	}
}

func TestBurstAfterAQuietMinuteNeedsNoSlowStart(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, officeLink)
	burst := s.addTransfer(Urgent, 100)
	s.runFor(time.Minute)
	burst.totalBytes += 256 << 10
	require.Less(t, s.runUntilRead(burst), officeLink.delay+15*time.Millisecond)
}

func TestBulkFillsALossyLinkWithoutDelayingMessages(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		rate, lossRate float64
		jitter         time.Duration
	}{{125e6, 0.001, 0}, {25e6, 0.01, 0}, {25e6, 0.001, 5 * time.Millisecond}, {5e6, 0.001, 0}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			model := officeLink
			model.rate, model.lossRate, model.jitter = test.rate, test.lossRate, test.jitter
			s := newSimulation(t, 1, model)
			messages, first, second := s.addMessages(), s.addTransfer(Bulk, 1e12), s.addTransfer(Bulk, 1e12)
			s.runFor(2 * time.Second)
			startDelay := s.takeP99(messages)
			firstBefore, sentBefore := first.readBytes, s.links[0].sentBytes
			secondRate := s.measureRate(second, 5*time.Second)
			firstRate, usedRate := float64(first.readBytes-firstBefore)/5, float64(s.links[0].sentBytes-sentBefore)/5
			delay := s.takeP99(messages)
			t.Logf("p99 %v at first and then %v, %.1f and %.1f MB/s, link %.0f%% full",
				startDelay, delay, firstRate/1e6, secondRate/1e6, 100*usedRate/test.rate)
			require.Less(t, delay, 10*time.Millisecond+2*test.jitter)
			require.Greater(t, usedRate, 0.8*test.rate)
			require.InEpsilon(t, firstRate, secondRate, 0.25)
		})
	}
}

func TestRepeatsYieldOnACongestedLink(t *testing.T) {
	t.Parallel()
	for _, maxQueueDelay := range []time.Duration{10 * time.Millisecond, 500 * time.Millisecond} {
		model := officeLink
		// The messages fit, and their repeats do not.
		model.rate, model.maxQueueDelay = 1.5e6, maxQueueDelay
		s := newSimulation(t, 1, model)
		messages := s.addMessages()
		s.runFor(5 * time.Second)
		s.takeP99(messages)
		sentBefore := s.links[0].sentBytes
		rate := s.measureRate(messages, 20*time.Second)
		delay, sentRate := s.takeP99(messages), float64(s.links[0].sentBytes-sentBefore)/20
		t.Logf("buffer %v: p99 %v, %.2f MB/s read, %.2f sent", maxQueueDelay, delay, rate/1e6, sentRate/1e6)
		require.InEpsilon(t, 1e6, rate, 0.02)
		require.Less(t, sentRate, 1.03*model.rate)
		require.Less(t, delay, 250*time.Millisecond)
	}
}

func TestUrgentBytesSlowDownToALinkThatCannotCarryThem(t *testing.T) {
	t.Parallel()
	model := officeLink
	model.rate = 0.5e6
	s := newSimulation(t, 1, model)
	transfer := s.addTransfer(Urgent, 1e12)
	s.runFor(5 * time.Second)
	sentBefore := s.links[0].sentBytes
	rate := s.measureRate(transfer, 20*time.Second)
	sentRate := float64(s.links[0].sentBytes-sentBefore) / 20
	t.Logf("%.2f MB/s read, %.2f sent", rate/1e6, sentRate/1e6)
	require.Greater(t, rate, 0.7*model.rate)
	require.Less(t, sentRate, 1.03*model.rate)
}

func TestBulkDoesNotStarveBehindAQueueOfOtherTraffic(t *testing.T) {
	t.Parallel()
	model := officeLink
	model.rate = 10e6
	s := newSimulation(t, 1, model)
	s.addMessages()
	transfer := s.addTransfer(Bulk, 1e12)
	s.runFor(2 * time.Second)
	s.links[0].foreignQueueDelay = 50 * time.Millisecond
	require.Greater(t, s.measureRate(transfer, 9*time.Second), 0.2*model.rate)
	// The messages and their repeats take over a fifth of the link.
	require.Greater(t, s.measureRate(transfer, 3*time.Second), 0.35*model.rate)

	// During a pause, a steady delay becomes part of the base.
	transfer.totalBytes = transfer.writtenBytes
	s.runFor(6 * time.Second)
	transfer.totalBytes = 1e12
	s.runFor(2 * time.Second)
	require.Greater(t, s.measureRate(transfer, 3*time.Second), 0.6*model.rate)
}

func TestCutLinkGetsOnlyProbesAndKeepsItsRate(t *testing.T) {
	t.Parallel()
	model := officeLink
	model.rate = 25e6
	s := newSimulation(t, 1, model)
	transfer := s.addTransfer(Bulk, 1e12)
	s.runFor(3 * time.Second)
	s.links[0].isCut, s.links[1].isCut = true, true
	s.runFor(time.Second)
	sentBefore := s.links[0].sentBytes
	s.runFor(10 * time.Second)
	require.Less(t, s.links[0].sentBytes-sentBefore, 30_000)
	s.links[0].isCut, s.links[1].isCut = false, false
	s.runFor(time.Second)
	require.Greater(t, s.measureRate(transfer, time.Second), 0.7*model.rate)
}

func TestReaderThatStopsBoundsTheBufferAndResumes(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, officeLink)
	transfer := s.addTransfer(Bulk, 8<<20)
	transfer.isReaderPaused = true
	s.runFor(3 * time.Second)
	require.Equal(t, minWindowBytes, transfer.ends[1].receiver.getReadyBytes())
	transfer.isReaderPaused = false
	s.runUntilRead(transfer)
}

func appendSegment(buffer []byte, s segment) []byte {
	return append(appendFields(buffer, s.offset, uint64(len(s.data))), s.data...)
}

func FuzzStreamSurvivesAnyPackets(f *testing.F) {
	header := appendFields(make([]byte, prefixBytes), 1, 1)
	f.Add(appendSegment(header, segment{5, []byte("later")}), appendSegment(slices.Clip(header), segment{0, []byte("first")}))
	acked := appendFields(append(make([]byte, connectionIDBytes), flagHasAck), 2, 2)
	f.Add(header, appendAck(acked, ack{echoNumber: 2, echoSentAt: time.Second, packetCount: 1, ranges: []byteRange{{1200, 2000}}}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := newStream(connectionID{}, Urgent, NewPath())
		s.sender.writeBytes(0, pattern[:5000])
		buffer := make([]byte, maxPacketBytes)
		for index, data := range [][]byte{nil, first, second} {
			now := time.Duration(index+1) * time.Second
			s.receivePacket(now, data)
			for built := s.buildPacket(now, buffer, 0); built != nil; built = s.buildPacket(now, buffer, 0) {
				require.LessOrEqual(t, len(built), maxPacketBytes)
				require.True(t, new(packet).parse(built))
			}
			require.LessOrEqual(t, s.receiver.getReadyBytes(), unboundWindowBytes)
		}
	})
}

func TestBriefDelayDoesNotEndTheSearchForTheCapacity(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, officeLink)
	transfer := s.addTransfer(Bulk, 24<<20)
	s.runFor(200 * time.Millisecond)
	s.links[0].foreignQueueDelay = 10 * time.Millisecond
	s.runFor(40 * time.Millisecond)
	s.links[0].foreignQueueDelay = 0
	require.Less(t, s.runUntilRead(transfer), time.Second)
}

func TestBulkKeepsAShareOfItsRateOnAMachineThatKeepsStalling(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, officeLink)
	transfer := s.addTransfer(Bulk, 1e12)
	s.runFor(300 * time.Millisecond)
	for range 100 {
		s.links[0].foreignQueueDelay = 30 * time.Millisecond
		s.runFor(100 * time.Millisecond)
		s.links[0].foreignQueueDelay = 0
		s.runFor(100 * time.Millisecond)
	}
	require.Greater(t, s.measureRate(transfer, time.Second), 1e6)
}
