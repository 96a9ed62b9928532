// Package core makes every decision of a replica: Raft, forwarding, the read barrier, membership,
// failure detection and disk checks. It has no I/O, clock or goroutine, so the same inputs always
// produce the same outputs, and a simulation can run it unchanged.
//
// The caller feeds inputs, calls Drain, performs the Output, and reports each finished task. At most
// one write, read, apply and flush are outstanding at a time; work that arrives meanwhile is merged
// into the next task.
//
// Invariants:
//  1. A vote, a request for votes and an acknowledgement of entries leave only after the write that
//     they depend on is durable.
//  2. A batch is addressed to one term and is appended at most once in it. It is addressed to another
//     term only after an entry of a later term was applied without it.
//  3. Consecutive member tables differ by at most one voter, and an id that left the table never
//     returns with a log.
//  4. No Raft message is processed from or by a disk that is behind a mark that either end remembers.
//  5. Apart from the marks in a ping, a message has no effect once a later process has replaced either end.
//  6. Replicas that know that they have committed different entries exchange only pings.
//  7. A replica that has learned of a working successor of its cluster never takes part in that cluster again.
package core
