package state

import "causal.example/causal/internal/git/oid"

// CommitPusher names the user whose push brought commit to the server, or "" for a merge that a replay made.
// The pusher of a commit without this record is unknown.
func (r RepositoryKeys) CommitPusher(commit oid.ID) Key[string] {
	return Key[string]{joinKey(tableSubmitted, string(r), "pusher") + string(commit[:])}
}
