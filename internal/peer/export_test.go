package peer

import "net"

// IsStreamCompressed reports what DialRaft negotiated for outgoing. IsLinkLong can have changed since.
func IsStreamCompressed(outgoing net.Conn) bool { return outgoing.(*raftConn).encoder != nil }
