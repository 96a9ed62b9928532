package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"causal.example/causal/internal/consensus/core"
)

const (
	// frameBytes is the length before each envelope, and recordBytes what TLS adds to each write.
	frameBytes  = 4
	recordBytes = 22
)

// linkTraffic counts what one replica sends to another.
type linkTraffic struct {
	byteCount, messageCount, writeCount int
	// lastWrites holds when each stream was last written.
	lastWrites [core.StreamCount]time.Duration
}

// countTraffic returns the counts from now on, by link. The messages of one Drain share a write.
func (w *world) countTraffic() map[string]*linkTraffic {
	links := map[string]*linkTraffic{}
	w.observeMessage = func(senderName string, message core.Message) {
		name := senderName + " to " + message.Destination.Name
		if links[name] == nil {
			links[name] = &linkTraffic{}
		}
		traffic := links[name]
		traffic.byteCount += frameBytes + proto.Size(message.Envelope)
		traffic.messageCount++
		if traffic.lastWrites[message.Stream] != w.now {
			traffic.lastWrites[message.Stream] = w.now
			traffic.byteCount += recordBytes
			traffic.writeCount++
		}
	}
	return links
}

// startPoissonCommands proposes commands at random replicas, and returns the latencies of those at c so far.
func (w *world) startPoissonCommands(commandsPerSecond float64) *[]time.Duration {
	var latencies []time.Duration
	var proposeNext func()
	proposeNext = func() {
		w.scheduleEvent(time.Duration(w.random.ExpFloat64()*float64(time.Second)/commandsPerSecond), proposeNext)
		r, start := drawElement(w, w.replicas...), w.now
		r.process.proposeCommand(func(err error) {
			requireNoError(err)
			if r.name == "c" {
				latencies = append(latencies, w.now-start)
			}
		})
	}
	proposeNext()
	return &latencies
}

func TestBatchesGrowWithTheLoadOnShortLinks(t *testing.T) {
	t.Parallel()
	writeRates := map[float64]int{}
	for _, commandRate := range []float64{6000, 24_000} {
		runThreeVoters(t, 1, false, func(w *world) {
			w.startPoissonCommands(commandRate)
			w.runFor(100 * time.Millisecond)
			links := w.countTraffic()
			w.runFor(200 * time.Millisecond)
			writeRates[commandRate] = 5 * links["a to c"].writeCount
		})
	}
	t.Logf("writes/s from a to c, by commands/s: %v", writeRates)
	if writeRates[24_000] > 3000 || writeRates[6000] < writeRates[24_000] {
		t.Errorf("writes/s by commands/s are %v; expected at most 3,000 at the high rate, and no waiting at the low one", writeRates)
	}
}

func TestPeerTrafficAtPeakLoad(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		recorded := w.startPoissonCommands(7000)
		w.runFor(200 * time.Millisecond)
		links, commandCount := w.countTraffic(), -len(w.checker.operations)
		w.runFor(time.Second)
		commandCount += len(w.checker.operations)
		commandBytes := len(slices.Max(slices.Collect(maps.Keys(w.checker.operations))))
		for _, name := range []string{"a to c", "c to a"} {
			traffic := links[name]
			t.Logf("%s: %d bytes per command of %d, %d messages/s, %d writes/s",
				name, traffic.byteCount/commandCount, commandBytes, traffic.messageCount, traffic.writeCount)
		}
		latencies := slices.Sorted(slices.Values(*recorded))
		p99 := latencies[len(latencies)*99/100]
		t.Logf("latency at c: p50 %v, p99 %v", latencies[len(latencies)/2], p99)
		// A third of the commands come from c and need not return to it.
		if links["a to c"].byteCount/commandCount > commandBytes*2/3+20 || p99 > (81+6)*time.Millisecond {
			failRun("expected at most 20 bytes per command on top of those that c lacks, and one round trip + 6 ms")
		}
	})
}

func TestIdleReplicasWriteOncePerHeartbeat(t *testing.T) {
	t.Parallel()
	runThreeVoters(t, 1, true, func(w *world) {
		links := w.countTraffic()
		w.runFor(5 * time.Second)
		for name, traffic := range links {
			if traffic.writeCount > 5*21 {
				failRun("%s: %d writes in 5 s, expected at most 21 a second", name, traffic.writeCount)
			}
		}
	})
}

func TestReadReplicasExchangeOnlyRarePingsAndShareTheLeadersWrites(t *testing.T) {
	t.Parallel()
	w := newWorld(1, getLogOutput(t), "a", "b", "c", "d", "e", "f", "g")
	w.setOfficeLinks()
	if err := runWorld(w, func() {
		w.formCluster(w.replicas[:3])
		for index := 3; index < len(w.replicas); index++ {
			w.replicas[0].addMember(w.replicas[index], core.RoleReader)
			w.waitUntilReady(w.replicas[:index+1])
		}
		w.runFor(time.Second)
		w.startPoissonCommands(100)
		pingCount, intervals := 0, map[string]time.Duration{}
		w.observeMessage = func(senderName string, message core.Message) {
			recipientName := message.Destination.Name
			intervals[recipientName] = max(intervals[recipientName], message.WriteInterval)
			if senderName == "d" && recipientName == "e" {
				if pingCount++; message.Stream != core.ControlStream || message.OpensAllStreams {
					failRun("d opens more than the control stream to e")
				}
			}
		}
		w.runFor(5 * time.Second)
		if pingCount > 21 || !w.replicas[3].getStatus().Members[4].IsReachable {
			failRun("d sent e %d pings in 5 s; expected at most 21, and that e stays reachable", pingCount)
		}
		if intervals["a"]+intervals["b"]+intervals["c"] != 0 || intervals["g"] != time.Millisecond {
			failRun("the write intervals are %v; expected none for a voter, and 1 ms for each of four readers", intervals)
		}
	}); err != nil {
		t.Fatal(err)
	}
}
