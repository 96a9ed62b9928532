package assets

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestEachKindCompressesAndChangesAsItsNameSays(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	for kind, expected := range map[Kind]struct{ compressedShare, changedShare float64 }{
		Compressible: {0.23, 1}, Patched: {1, 0.01}, Replaced: {1, 1},
	} {
		file := File{Path: "Content/A.uasset", Kind: kind, Size: 2*mebibyte + 12345}
		var versions [2][]byte
		for index := range versions {
			versions[index], err = io.ReadAll(file.Open(2 + index))
			require.NoError(t, err)
			require.Len(t, versions[index], int(file.Size))
		}
		changedCount := 0
		for offset, value := range versions[0] {
			if value != versions[1][offset] {
				changedCount++
			}
		}
		require.InEpsilon(t, expected.changedShare, float64(changedCount)/float64(file.Size), 0.02, kind)
		require.InEpsilon(t, expected.compressedShare, float64(len(encoder.EncodeAll(versions[1], nil)))/float64(file.Size), 0.15, kind)
	}
}

func TestSizesSpanTheRangeWithTheRequestedMean(t *testing.T) {
	sizes := ListSizes(128, mebibyte, 24*mebibyte, 2048*mebibyte)
	var sum int64
	for _, size := range sizes {
		sum += size
	}
	require.True(t, slices.IsSorted(sizes))
	require.Equal(t, []int64{mebibyte, 2048 * mebibyte}, []int64{sizes[0], sizes[127]})
	require.InEpsilon(t, 24*mebibyte, sum/128, 0.001)
}

func TestMissingOperationsAndUncountedBytesMakeARunVoid(t *testing.T) {
	var statistics Statistics
	for _, operation := range []Operation{Submit, Sync, Pull} {
		statistics.Add(Group{Kind: Replaced}, operation, Sample{Size: 100, Bytes: 101})
	}
	require.Empty(t, statistics.ListVoidReasons(1))
	require.Len(t, statistics.ListVoidReasons(2), 3)
	statistics.Add(Group{Kind: Replaced}, Sync, Sample{Size: 100, Bytes: 5})
	require.Equal(t, []string{"replaced <4M, lock --sync: the links counted 106 bytes for 200 bytes of new content"}, statistics.ListVoidReasons(1))
}

func TestTheFullTableFitsTheSummary(t *testing.T) {
	var statistics Statistics
	for _, kind := range Kinds {
		for class := range SlowClass + 1 {
			for _, operation := range operations {
				sample := Sample{Size: 100, Bytes: 200, Duration: 500 * time.Second, Baseline: time.Second, PeakMemoryBytes: 2048 * mebibyte}
				statistics.Add(Group{kind, class}, operation, sample)
			}
		}
	}
	require.Less(t, len(statistics.FormatTable()), 1600)
}
