package state

// EndedEpoch records what the restore or recovery that ended an epoch has kept of it.
type EndedEpoch struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// LastSequence is the sequence number of the last kept command.
	LastSequence uint64 `cbor:"2,keyasint"`
	// RewoundRefs has, by repository, the refs that the recovery has moved back or deleted.
	RewoundRefs map[string][]string `cbor:"3,keyasint,omitempty"`
}

// EndedEpochs is the range of the epochs that the state descends from, oldest first.
var EndedEpochs = newRange[EndedEpoch](joinKey(tableEndedEpoch))

// EndedEpochKey names the record of epoch.
func EndedEpochKey(epoch uint64) Key[EndedEpoch] {
	return Key[EndedEpoch]{joinKey(tableEndedEpoch) + encodeNumber(epoch)}
}

// RaiseEpoch durably records the end of the current epoch, and starts one that is at least minimumEpoch.
// It bypasses the log, so it is only for the initial state of a new cluster.
func (s *Store) RaiseEpoch(minimumEpoch uint64) error {
	ended := EndedEpoch{Epoch: s.meta.Epoch, LastSequence: s.meta.Sequence}
	s.meta.Epoch = max(s.meta.Epoch+1, minimumEpoch)
	s.publish(func(next *revision) { next.meta = s.meta })
	return s.EditInitialState(func(txn *Txn) { EndedEpochKey(ended.Epoch).Put(txn, ended) })
}
