package scenario

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/testcluster"
)

func TestAssetsChecksEveryDownloadAndCountsItsBytes(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, "a-b=1ms,a-c=1ms,b-c=1ms", func(scale *load.Scale) {
		shrinkScale(scale)
		scale.Workload.MaxClientCount = 8
	})
	result := runBenchmark(t, bed, "assets", Options{
		LargeAssetBytes: 2 * mebibyte, AssetFilesPerKind: 2, SmallObjectCount: 20, ClientExecutable: testcluster.BuildProgram(t, "git-causal"),
	})
	for _, reason := range result.VoidReasons {
		require.True(t, strings.HasPrefix(reason, "crunch with"), "only the background load may be void: %s", reason)
	}
	values := map[string]float64{}
	for _, figure := range result.Figures {
		values[figure.Name] = figure.Value
	}
	for name, percentRange := range map[string][2]float64{
		"patched <4M, submit": {1, 25}, "patched <4M, lock --sync": {1, 25}, "compressible <4M, submit": {15, 50},
		"replaced <4M, git pull": {100, 125}, "replaced <4M, file server GET": {100, 101}, "replaced <4M, WAN": {200, 1000},
	} {
		if percent := values[name+": bytes"]; percent < percentRange[0] || percent > percentRange[1] {
			t.Errorf("%s moved %.1f%% of the size; expected a value in %v", name, percent, percentRange)
		}
	}
}
