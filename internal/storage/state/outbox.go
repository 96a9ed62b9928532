package state

import (
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// InlinePack is a Git pack that rode in a command. Each replica keeps it in
// its outbox until the objects are durable in its Git store.
type InlinePack struct {
	// Sequence is that of the command. One command may have several packs.
	Sequence   uint64
	Repository string
	Data       []byte
}

// AttachPack adds a thin pack to every replica's outbox when t commits.
func (t *Txn) AttachPack(repository string, pack []byte) {
	value := t.encode(storedPack{Repository: repository, Data: pack})
	t.appends = append(t.appends, operation{kind: operationAppend, key: joinKey(tableOutbox), value: value})
}

type storedPack struct {
	Repository string `cbor:"1,keyasint"`
	Data       []byte `cbor:"2,keyasint"`
}

// ScanOutbox yields the untrimmed packs of commands after afterSequence, in order.
func (v *View) ScanOutbox(afterSequence uint64) iter.Seq[InlinePack] {
	return func(yield func(InlinePack) bool) {
		prefix, scan := joinKey(tableOutbox), v.scan
		afterSequence := max(afterSequence, v.revision.trimmedSequence)
		if afterSequence >= v.revision.sequence {
			scan = v.scanOverlays
		}
		for key, found := range scan(prefix+encodeNumber(afterSequence+1), getPrefixEnd(prefix)) {
			pack, ok := decodeItem[storedPack](v, key, found)
			if !ok || !yield(InlinePack{Sequence: decodeNumber(key[len(prefix):]), Repository: pack.Repository, Data: pack.Data}) {
				return
			}
		}
	}
}

// TrimOutbox drops this replica's packs of commands up to sequence. A trimmed
// pack can reappear after a crash or a snapshot.
func (s *Store) TrimOutbox(sequence uint64) {
	s.publish(func(next *revision) {
		next.trimmedSequence = max(next.trimmedSequence, min(sequence, next.meta.Sequence))
	})
}

// deleteTrimmedPacks completes TrimOutbox in the batch of a merge.
func (v *View) deleteTrimmedPacks(batch *pebble.Batch) error {
	prefix, first, last := joinKey(tableOutbox), v.revision.deletedPackSequence+1, v.revision.trimmedSequence
	if first > last {
		return nil
	}
	for key := range v.scan(prefix+encodeNumber(first), prefix+encodeNumber(last+1)) {
		if err := batch.Delete([]byte(key), nil); err != nil {
			return fmt.Errorf("trim outbox: %w", err)
		}
	}
	return nil
}
