package state

import (
	"crypto/rand"
	"fmt"
	"testing"
)

// BenchmarkGrantAndRelease applies pairs of commands with outcomes, and reports what Pebble writes for each.
func BenchmarkGrantAndRelease(b *testing.B) {
	const batchSize, fileCount = 100, 500_000
	store := must(Open(b.TempDir(), Options{}))
	defer store.Close()
	for number := 0; b.Loop(); number += batchSize {
		for _, isGrant := range []bool{true, false} {
			commands := make([][]byte, batchSize)
			for index := range commands {
				path := fmt.Sprintf("content/environments/props/asset-%07d.uasset", (number+index)*7919%fileCount)
				commands[index] = buildTestCommand(b, store, func(txn *Txn) {
					file := File{Path: path, LinkCount: 1, ReleasedLockID: rand.Text()}
					if isGrant {
						file.Lock = &Lock{ID: rand.Text(), Holder: "alice", Branch: "main"}
					}
					getTestFile(path).Record().Put(txn, file)
					txn.PutOutcome(NewRequestKey("alice", rand.Text()), Outcome{Reply: fmt.Appendf(nil, "%+v", file)})
				})
			}
			applyCommands(b, store, commands...)
		}
	}
	flushStore(b, store)
	total := store.db.Metrics().Total()
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(b.N*batchSize), "written-bytes/pair")
}
