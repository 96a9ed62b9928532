package remote

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
)

func encodeLines(lines ...string) string {
	var encoded []byte
	for _, line := range lines {
		encoded = gitproto.AppendPacket(encoded, line, "\n")
	}
	return string(encoded)
}

func TestListingKeepsTheTrackedTipsOfStaleBranchesOnly(t *testing.T) {
	const end = gitproto.FlushPacket + "0002"
	trackedTips := map[string]string{"refs/heads/main": "m1", "refs/heads/side": "s1", "refs/heads/new": "n1"}
	refs := []string{"m2 refs/heads/main", "s2 refs/heads/side"}
	for name, testCase := range map[string]struct{ reply, expected string }{
		"current": {encodeLines(refs...) + end, encodeLines(refs...) + end},
		"one stale branch": {
			encodeLines("stale refs/heads/side") + encodeLines(refs...) + end,
			encodeLines("m2 refs/heads/main", "s1 refs/heads/side") + end,
		},
		"no majority": {
			encodeLines("stale *") + encodeLines(refs...) + end,
			encodeLines("m1 refs/heads/main", "n1 refs/heads/new", "s1 refs/heads/side") + end,
		},
		"error packet": {encodeLines("ERR refused"), encodeLines("ERR refused")},
	} {
		t.Run(name, func(t *testing.T) {
			var output bytes.Buffer
			filter := &refFilter{
				output: &output, listing: refListing{isStale: map[string]bool{}},
				protectTrackingRefs: func(listing *refListing, _ func(string) bool) {
					listing.keepTrackedTips(listing.listStaleUpdates(trackedTips))
				},
			}
			request, err := filter.rewriteRequest(strings.NewReader(encodeLines("command=ls-refs", "ref-prefix refs/heads/") + gitproto.FlushPacket))
			require.NoError(t, err)
			require.Contains(t, string(request), api.StaleMarkPrefix)

			_, err = io.Copy(filter, iotest.OneByteReader(strings.NewReader(testCase.reply)))

			require.NoError(t, err)
			require.Equal(t, testCase.expected, output.String())
		})
	}
}
