// Package snapshot reads the index and the working tree: uncommitted changes, moves, conflicts and
// placeholders.
package snapshot
