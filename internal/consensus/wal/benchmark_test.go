package wal

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"causal.example/causal/internal/consensus/wire"
)

// measureAppends appends entries of 300-byte commands, compacting as a replica does.
func measureAppends(b *testing.B, commandCount int, appendRecord func(*wire.LogRecord) error) {
	const commandBytes, retainedBytes = 300, 32 << 20
	data := make([]byte, commandCount*commandBytes)
	retainedCount := uint64(retainedBytes / len(data))
	var latencies []time.Duration
	for index := uint64(1); b.Loop(); index++ {
		rand.Read(data)
		record := &wire.LogRecord{State: &wire.ReplicaState{WriteCount: index}, Entries: []*raftpb.Entry{{Index: &index, Data: data}}}
		if index%retainedCount == 0 {
			record.Base = &wire.LogBase{Index: index - retainedCount}
		}
		start := time.Now()
		require.NoError(b, appendRecord(record))
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(latencies[len(latencies)*999/1000].Seconds()*1000, "p99.9-ms")
}

func BenchmarkAppend(b *testing.B) {
	for _, commandCount := range []int{4, 128} {
		b.Run(fmt.Sprint("commands=", commandCount), func(b *testing.B) {
			log, _, err := Open(Options{FS: vfs.Default, Directory: b.TempDir()})
			require.NoError(b, err)
			defer log.Close()
			measureAppends(b, commandCount, log.Append)
		})
	}
}
