// Package pushcheck checks each commit of a push against the chains, and returns the links to append.
// An import is the same check in a mode that records violations and continues.
package pushcheck
