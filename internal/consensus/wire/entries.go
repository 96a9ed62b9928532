package wire

import "go.etcd.io/raft/v3/raftpb"

// MergeEntries appends newer to older, after dropping the older entries from the index of the first
// newer one on. It may modify older's array but never retains newer's.
func MergeEntries(older, newer []*raftpb.Entry) []*raftpb.Entry {
	for len(newer) > 0 && len(older) > 0 && older[len(older)-1].GetIndex() >= newer[0].GetIndex() {
		older = older[:len(older)-1]
	}
	return append(older, newer...)
}
