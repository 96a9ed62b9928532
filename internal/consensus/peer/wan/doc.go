// Package wan provides byte streams for long, lossy links. It takes the place of TCP below TLS, so it holds no
// keys and trusts nothing: a forged packet can end a connection, as with TCP, but cannot change its content.
//
// On a long link, TCP delays everything behind a lost packet by a round trip, and its congestion control reads
// random loss as congestion. A connection of this package differs in three ways:
//
//   - An Urgent connection repeats its bytes after a few milliseconds, so a loss costs that delay instead.
//   - All connections to one peer share a Path, which sets their rates by the queueing delay. Bulk traffic
//     yields first, then repeats, and urgent bytes last.
//   - Its packets travel as UDP datagrams or, while those do not pass, over several TCP connections.
//
// Every connection begins as one TCP connection, and ends with it. On a short link it is nothing more.
//
// Invariants:
//
//  1. Bytes are read once and in order, whatever happens to packets.
//  2. A receiver buffers no more than the window that it has announced.
//  3. Repeats never exceed the maximum rate of their limiter.
//  4. No datagram is sent to an address that an unauthenticated connection supplied.
//
// The types stream, sender, receiver and Path hold the protocol, and use no socket, clock or goroutine.
package wan
