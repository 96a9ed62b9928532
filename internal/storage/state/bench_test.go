package state

import (
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkGrantAndRelease applies the writes of grants and releases, flushes as often as the log
// makes a replica do, and reports the CPU time and what Pebble writes for each pair.
func BenchmarkGrantAndRelease(b *testing.B) {
	const batchSize, fileCount, userCount, heldCount, flushInterval = 100, 500_000, 1800, 1000, 16_000
	store := must(Open(b.TempDir(), Options{CacheSize: 512 << 20, MemTableSize: 64 << 20}))
	defer store.Close()
	buildCommand := func(number int, isGrant bool) []byte {
		path := fmt.Sprintf("content/environments/props/asset-%07d.uasset", number*7919%fileCount)
		id, user := getTestFile(path), fmt.Sprint("user", number%userCount)
		return buildTestCommand(b, store, func(txn *Txn) {
			file, _ := id.Record().Get(txn)
			if isGrant {
				file = File{Path: path, LinkCount: 1, Lock: &Lock{ID: rand.Text(), Holder: user, Branch: "main"}}
				testKeys.LastGrant(user, "a").Put(txn, Marker{})
			}
			reply := fmt.Appendf(nil, "%+v", file.RenderLock(id.Scope))
			if !isGrant {
				file = file.BuildReleaseMarker()
				id.LastRelease(user).Put(txn, LastRelease{UnixMicroseconds: int64(number), Replica: "a"})
			}
			id.Record().Put(txn, file)
			txn.PutOutcome(NewRequestKey(user, rand.Text()), Outcome{Reply: reply})
		})
	}
	for start := 0; b.Loop(); start += batchSize {
		var commands [][]byte
		for number := start; number < start+batchSize; number++ {
			commands = append(commands, buildCommand(number, true))
			if number >= heldCount {
				commands = append(commands, buildCommand(number-heldCount, false))
			}
		}
		if applyCommands(b, store, commands...); start%flushInterval == 0 {
			flushStore(b, store)
		}
	}
	flushStore(b, store)
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	total, pairCount := store.db.Metrics().Total(), float64(b.N*batchSize)
	b.ReportMetric(float64(usage.Utime.Nano()+usage.Stime.Nano())/1000/pairCount, "cpu-µs/pair")
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/pairCount, "written-bytes/pair")
}

// BenchmarkOpen opens ten times a studio's locks and branches, and then builds the filter of its file records.
func BenchmarkOpen(b *testing.B) {
	const batchSize, fileCount, lockCount, branchCount = 10_000, 2_000_000, 500_000, 120_000
	directory := b.TempDir()
	store := must(Open(directory, Options{}))
	for start := 0; start < fileCount; start += batchSize {
		applyCommands(b, store, buildTestCommand(b, store, func(txn *Txn) {
			for number := start; number < start+batchSize; number++ {
				file := File{Path: fmt.Sprintf("content/environments/props/asset-%07d.uasset", number), LinkCount: 1}
				if number < lockCount {
					file.Lock = &Lock{ID: rand.Text(), Holder: "alice", Branch: "main"}
				}
				getTestFile(file.Path).Record().Put(txn, file)
				if name := fmt.Sprint("refs/heads/branch-", number); number < branchCount {
					testKeys.Ref(name).Put(txn, Ref{Name: name})
					testKeys.Branch(name).Put(txn, Branch{Scope: "default"})
				}
			}
		}))
	}
	flushStore(b, store)
	for b.Loop() {
		require.NoError(b, store.Close())
		store = must(Open(directory, Options{}))
	}
	startTime := time.Now()
	store.cache.startBuild(tableFile)
	store.cache.builds.Wait()
	b.ReportMetric(float64(time.Since(startTime).Nanoseconds())/fileCount, "filter-ns/key")
	require.NoError(b, store.Close())
}
