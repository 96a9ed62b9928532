// Package state is the replicated state machine: a versioned key-value store
// on Pebble whose only command is a multi-key compare-and-swap.
//
// A request is evaluated on one replica against an immutable View, through a
// Txn that records the version of every key it reads. The resulting command
// (expected versions and writes) goes through the replicated log, and every
// replica applies it by comparing versions and writing records.
//
// Apply only adds writes to a hash table in memory, the overlay. A full overlay
// is merged into Pebble in the background, which stores just the last write of
// each key. A View reads the overlays and then the base that they cover.
//
// A large command is staged in small log entries, and applied by the last. See stage.go.
//
// Invariants:
//
//  1. Apply is deterministic. It reads no clock, Git object or map order.
//  2. Each accepted command takes the next sequence number, which becomes the
//     version of every key it writes. An absent key has version 0.
//  3. A File is never deleted. A release writes a File without a Lock (a
//     release marker), so a late or duplicated grant fails its comparison.
//  4. Pebble runs without a write-ahead log. After a crash the store holds a
//     prefix of the applied log entries, and the replicated log supplies the rest.
//  5. A value read from a View may be shared with other readers. Clone its maps
//     and slices before changing them.
package state
