package state

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// checkpointLifetime bounds how long an unread checkpoint keeps Pebble from
// reclaiming space.
const checkpointLifetime = 10 * time.Minute

// ErrNoCheckpoint reports a checkpoint that this replica has not applied, has
// skipped by a snapshot or a restart, or has dropped.
var ErrNoCheckpoint = errors.New("this replica does not have the checkpoint")

// RequestCheckpoint makes every replica retain its state as of this command,
// so that the replicas can be compared at one sequence number.
func (t *Txn) RequestCheckpoint() { t.isCheckpoint = true }

// ReadCheckpoint calls read with the state as of the checkpoint at sequence.
func (s *Store) ReadCheckpoint(sequence uint64, read func(*View) error) error {
	retained := s.checkpoints.acquire(sequence)
	if retained == nil {
		return fmt.Errorf("%w at sequence %d", ErrNoCheckpoint, sequence)
	}
	defer retained.release()
	view := &View{revision: retained}
	return view.getError(read(view))
}

type checkpoints struct {
	mutex      sync.Mutex
	bySequence map[uint64]checkpoint
}

type checkpoint struct {
	revision *revision
	expiry   *time.Timer
}

func (c *checkpoints) retain(current *revision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bySequence == nil {
		c.bySequence = map[uint64]checkpoint{}
	}
	sequence := current.meta.Sequence
	current.tryAcquire()
	c.bySequence[sequence] = checkpoint{current, time.AfterFunc(checkpointLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.releaseLocked(sequence)
	})}
}

func (c *checkpoints) acquire(sequence uint64) *revision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	retained, ok := c.bySequence[sequence]
	if !ok || !retained.revision.tryAcquire() {
		return nil
	}
	return retained.revision
}

func (c *checkpoints) releaseAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for sequence := range c.bySequence {
		c.releaseLocked(sequence)
	}
}

func (c *checkpoints) releaseLocked(sequence uint64) {
	if retained, ok := c.bySequence[sequence]; ok {
		retained.expiry.Stop()
		retained.revision.release()
		delete(c.bySequence, sequence)
	}
}

// Digest summarizes the replicated state. Replicas have equal digests at equal
// sequence numbers.
type Digest struct {
	// Chains covers file records, links and anchors. Other covers the rest.
	Chains      string
	Other       string
	RecordCount int
}

// ComputeDigest hashes every replicated key, version and value.
func (v *View) ComputeDigest() Digest {
	chains, other := sha256.New(), sha256.New()
	var digest Digest
	var frame []byte
	for key, stored := range v.scanTables(tableMeta+1, tableLocalStart) {
		section := other
		if tableFile <= key[0] && key[0] <= tableAnchor {
			section = chains
		}
		frame = appendFrame(frame[:0], key, stored)
		section.Write(frame)
		digest.RecordCount++
	}
	digest.Chains, digest.Other = hex.EncodeToString(chains.Sum(nil)), hex.EncodeToString(other.Sum(nil))
	return digest
}

// appendFrame appends a key and its stored value, each preceded by its length.
func appendFrame(frame []byte, key string, stored item) []byte {
	frame = protowire.AppendString(frame, key)
	frame = protowire.AppendVarint(frame, uint64(versionSize+len(stored.encoded)))
	return append(append(frame, encodeNumber(stored.version)...), stored.encoded...)
}
