// Package wan provides byte streams for long, lossy links. It takes the place of TCP below TLS, and authenticates
// its own packets with a secret that the TLS session exports.
//
// On a long link, TCP delays everything behind a lost packet by a round trip, and its congestion control reads
// random loss as congestion. A connection of this package differs in three ways:
//
//   - An Urgent connection repeats its bytes after a few milliseconds, so a loss costs that delay instead.
//   - All connections to one peer share a Path, which sets their rates by the queueing delay. Bulk traffic
//     yields first, then repeats, and urgent bytes last. Together they keep a fair share beside other traffic.
//   - Its packets travel as UDP datagrams or, while those do not pass or measure worse, over TCP connections.
//
// Every connection begins as one TCP connection, and ends with it. On a short link it is nothing more.
//
// Invariants:
//
//  1. Bytes are read once and in order, whatever happens to packets.
//  2. A receiver buffers no more than the window that it has announced.
//  3. Repeats never exceed the maximum rate of their limiter.
//  4. A packet has an effect only once, and only with a valid tag. The exception is the TLS handshake, whose
//     packets travel on the first TCP connection until the first valid tag has arrived. They never change a Path.
//  5. The accepting end sends its stream only to an address that the dialing end has named under a valid tag.
//
// The types stream, sender, receiver, Path, share and carrierChooser hold the protocol, and use no socket, clock or goroutine.
package wan
