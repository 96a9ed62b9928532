// Package overlay reads a chain.Ledger together with the scopes, commits and links that one request adds.
// It answers which scopes have a commit, and which links form a move.
package overlay
