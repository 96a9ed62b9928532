package webui

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/lfssync"
)

func TestBacklogIsShownInBytesAndTime(t *testing.T) {
	for expected, backlog := range map[backlogCell]lfssync.Backlog{
		{"None", false}:                   {BytesPerSecond: 1},
		{"24 MB, 1 second left", false}:   {ByteCount: 24e6, BytesPerSecond: 125e6},
		{"60 TB, 5 days left", true}:      {ByteCount: 60e12, BytesPerSecond: 125e6},
		{"1.0 kB, no progress yet", true}: {ByteCount: 1000},
	} {
		require.Equal(t, expected, describeBacklog(backlog))
	}
}
