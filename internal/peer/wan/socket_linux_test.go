package wan

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachClassHasItsOwnSocketOnOnePort(t *testing.T) {
	t.Parallel()
	listener, urgent, err := BindPort("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	defer urgent.Close()
	bulk := bindBulkSocket(urgent)
	require.NotNil(t, bulk)
	defer bulk.Close()
	_, err = net.ListenPacket("udp", urgent.LocalAddr().String())
	require.Error(t, err, "the port must stay exclusive")

	for range 20 {
		sender, err := net.Dial("udp", urgent.LocalAddr().String())
		require.NoError(t, err)
		for class, socket := range map[Class]*net.UDPConn{Urgent: urgent, Bulk: bulk} {
			id := generateConnectionID(class)
			_, err := sender.Write(id[:])
			require.NoError(t, err)
			require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
			var received connectionID
			_, err = socket.Read(received[:])
			require.NoError(t, err)
			require.Equal(t, id, received)
		}
		require.NoError(t, sender.Close())
	}
}
