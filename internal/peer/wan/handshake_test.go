package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAckWithoutATagDoesNotChangeThePath(t *testing.T) {
	var secret [SecretBytes]byte
	path, peer := NewPath(), newAuthenticator(secret, false)
	c := newConn(nil, newStream(connectionID{}, Bulk, path))
	c.authenticator, c.stream.sentCount = newAuthenticator(secret, true), 10
	c.timer.Stop()
	receiveAck := func(number, byteCount uint64, tagger *authenticator) {
		header := make([]byte, prefixBytes)
		header[connectionIDBytes] = flagHasAck
		report := ack{echoNumber: number, echoSentAt: readClock() - time.Microsecond, packetCount: number, byteCount: byteCount}
		data := tagger.appendTag(appendAck(appendFields(header, number, 1), report))
		require.True(t, c.receiveOnLane(&lane{tcp: c.primary}, data))
	}
	const damagedByteCount = 1 << 40
	receiveAck(1, damagedByteCount, &authenticator{})
	require.Zero(t, path.current)
	require.Zero(t, path.baseRoundTrip.Load())
	receiveAck(2, 200, &peer)
	require.Zero(t, path.current, "the difference from an ack without a tag")
	receiveAck(3, 300, &peer)
	require.EqualValues(t, 100, path.current.deliveredBytes)
}
