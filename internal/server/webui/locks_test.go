package webui

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/storage/state"
)

// generateLocks returns locks in path order, with ages of up to 14 days in whole hours.
func generateLocks(count int, now time.Time) []*state.VersionedFile {
	random := rand.New(rand.NewPCG(1, 2))
	files := make([]*state.VersionedFile, count)
	for index := range files {
		files[index] = &state.VersionedFile{FileID: state.FileID{Key: filekey.Key(fmt.Sprintf("content/props/sm_asset_%07d.uasset", index))}}
		files[index].Lock = &state.Lock{
			Holder: fmt.Sprint("user", random.IntN(1400)), Branch: fmt.Sprint("branch", random.IntN(12_000)),
			Time: now.Add(-time.Duration(random.IntN(14*24)) * time.Hour),
		}
	}
	return files
}

func TestTheLeadingLocksMatchAFullSort(t *testing.T) {
	now := time.Now()
	files := generateLocks(5000, now)
	for order, direction := range map[string]int{"": 0, orderOldest: 1, orderNewest: -1} {
		summary, err := searchForm{Age: "1d", Order: order}.summarizeLocks(slices.Values(files), rowsPerPage, now)
		require.NoError(t, err)

		expected := slices.DeleteFunc(slices.Clone(files), func(file *state.VersionedFile) bool { return now.Sub(file.Lock.Time) < day })
		slices.SortStableFunc(expected, func(left, right *state.VersionedFile) int { return direction * left.Lock.Time.Compare(right.Lock.Time) })
		if summary.MatchCount != len(expected) || !slices.Equal(summary.leadingFiles, expected[:rowsPerPage]) {
			t.Errorf("order %q: the first of %d matches differ from those of %d sorted locks", order, summary.MatchCount, len(expected))
		}
	}
}

func BenchmarkSummarize500000Locks(b *testing.B) {
	files := generateLocks(500_000, time.Now())
	for b.Loop() {
		if _, err := (searchForm{Text: "props", Order: orderOldest}).summarizeLocks(slices.Values(files), rowsPerPage, time.Now()); err != nil {
			b.Fatal(err)
		}
	}
}
