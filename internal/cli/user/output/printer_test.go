package output

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferShowsProgressOnlyIfItIsLongAndOnATerminal(t *testing.T) {
	for _, testCase := range []struct {
		isTerminal bool
		duration   time.Duration
		expected   string
	}{
		{isTerminal: true, duration: time.Second, expected: "Downloading: 25% (1.0 MB of 4.0 MB)"},
		{isTerminal: true, duration: 100 * time.Millisecond},
		{isTerminal: false, duration: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var stderr strings.Builder
			output := NewPrinter(io.Discard, &stderr)
			output.isTerminal = testCase.isTerminal
			counter, finish := output.StartTransfer("Downloading", 4e6)
			_, err := counter.Write(make([]byte, 1e6))
			require.NoError(t, err)
			time.Sleep(testCase.duration)
			finish()
			require.Contains(t, stderr.String(), testCase.expected)
			require.Equal(t, testCase.expected == "", stderr.Len() == 0)
		})
	}
}
