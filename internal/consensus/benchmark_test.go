package consensus_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/timing"
)

func startQuietCluster(b *testing.B, hasOfficeLinks bool) *cluster {
	c := newCluster(b, "a", "b", "c")
	for _, r := range c.replicas {
		r.config.Logger = slog.New(slog.DiscardHandler)
		if !hasOfficeLinks {
			r.peerConfig.AddressOverrides = nil
		}
	}
	c.setRoundTrip("a", "b", 66*time.Millisecond)
	c.setRoundTrip("a", "c", 81*time.Millisecond)
	c.setRoundTrip("b", "c", 140*time.Millisecond)
	c.formCluster("a", "b", "c")
	return c
}

// measureRequests shares b.N requests among clientCount goroutines, each of which pauses for up to
// maxPause between requests. It reports rate, latency and the CPU time of all replicas.
func measureRequests(b *testing.B, clientCount int, maxPause time.Duration, request func(client int) error) {
	latencies := make([]time.Duration, b.N)
	var next atomic.Int64
	var clients sync.WaitGroup
	startCPUTime := getCPUTime(b)
	b.ResetTimer()
	for client := range clientCount {
		clients.Go(func() {
			for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
				start := time.Now()
				if err := request(client); err != nil {
					b.Error(err)
					return
				}
				latencies[i] = time.Since(start)
				time.Sleep(rand.N(maxPause + 1))
			}
		})
	}
	clients.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (c *cluster) getRequests() map[string]func(name string) error {
	command := c.newCommand()
	return map[string]func(string) error{
		"command": func(name string) error {
			_, err := c.getNode(name).Propose(context.Background(), command)
			return err
		},
		"barrier": func(name string) error { return c.getNode(name).ReadBarrier(context.Background()) },
	}
}

// BenchmarkLoopback spreads requests over three replicas without link delay: one at a time per
// replica, about 8,000 per second, and as many as possible.
func BenchmarkLoopback(b *testing.B) {
	c := startQuietCluster(b, false)
	names := c.getRunningNames()
	for kind, request := range c.getRequests() {
		for clientCount, maxPause := range map[int]time.Duration{3: 0, 402: 100 * time.Millisecond, 1536: 0} {
			b.Run(fmt.Sprintf("%s/clients=%d", kind, clientCount), func(b *testing.B) {
				measureRequests(b, clientCount, maxPause, func(client int) error { return request(names[client%len(names)]) })
			})
		}
	}
}

// BenchmarkOffices measures each office's latency while another client keeps committing.
func BenchmarkOffices(b *testing.B) {
	c := startQuietCluster(b, true)
	c.runLoad(c.getRunningNames(), func() {
		for kind, request := range c.getRequests() {
			for _, name := range c.getRunningNames() {
				b.Run(kind+"/office="+name, func(b *testing.B) {
					measureRequests(b, 32, 0, func(int) error { return request(name) })
				})
			}
		}
	})
}

// BenchmarkCatchUp cuts off a follower, 140 ms from the others, while b.N MiB are committed. It measures
// the time from the end of the cut to the follower's quorum, while the log grows by 5 MiB/s.
func BenchmarkCatchUp(b *testing.B) {
	const commandsPerMiB, clientCount, interval = 200, 200, 200 * time.Millisecond
	c := startQuietCluster(b, true)
	c.setRoundTrip("a", "c", 140*time.Millisecond)
	c.setCuts("c", true, true)
	c.waitUntil("c is cut off", func() bool { return !c.getNode("c").GetStatus().HasQuorum })
	command, node := make([]byte, 1<<20/commandsPerMiB), c.getNode("a")
	var commandCount atomic.Int64
	var clients sync.WaitGroup
	ctx, cancel := context.WithCancel(b.Context())
	defer clients.Wait()
	defer cancel()
	for range clientCount {
		clients.Go(func() {
			timing.Sleep(ctx, rand.N(interval))
			for ticks := time.Tick(interval); ctx.Err() == nil; <-ticks {
				if _, err := node.Propose(ctx, command); err == nil {
					commandCount.Add(1)
				}
			}
		})
	}
	c.waitUntil("the backlog is committed", func() bool { return commandCount.Load() >= int64(b.N*commandsPerMiB) })
	installCount := c.replicas["c"].ledger.getInstallCount()
	c.setCuts("c", false, false)
	b.ResetTimer()
	c.waitUntilReady("a", "b", "c")
	b.StopTimer()
	b.ReportMetric(b.Elapsed().Seconds(), "s")
	b.ReportMetric(float64(commandCount.Load())/commandsPerMiB/b.Elapsed().Seconds(), "MiB/s")
	b.ReportMetric(float64(c.replicas["c"].ledger.getInstallCount()-installCount), "snapshots")
}
