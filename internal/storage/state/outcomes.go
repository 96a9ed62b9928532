package state

import (
	"crypto/sha256"
	"encoding/binary"
)

// Outcomes are stored by period. Requests read the current period and the one
// before it, so starting a period expires all older outcomes with one write.
//
// The outcome itself is stored under its sequence number, and the request id
// names only a marker with that version. Keys in random order are rewritten by
// every compaction, and keys in ascending order hardly ever.

// outcomeHashSize is the length of the hash of a user and a request id in a key.
const outcomeHashSize = 16

// Outcome is the reply to an accepted request, kept for retries of it.
type Outcome struct {
	// Fingerprint is a hash of the request, which detects a reused id.
	Fingerprint []byte `cbor:"1,keyasint"`
	Reply       []byte `cbor:"2,keyasint"`
	// IsRefused marks a request of which no attempt may take effect. It has no Reply.
	IsRefused bool `cbor:"3,keyasint,omitempty"`
	// IsWithdrawn replaces the outcome of a grant that was withdrawn. The request then has none.
	IsWithdrawn bool `cbor:"4,keyasint,omitempty"`
}

// outcomePeriod once had a start time as field 2.
type outcomePeriod struct {
	Number uint64 `cbor:"1,keyasint"`
}

var outcomePeriodKey = Key[outcomePeriod]{joinKey(tableOutcomePeriod)}

func getPeriodPrefix(table byte, period uint64) string { return joinKey(table) + encodeNumber(period) }

// RequestKey identifies a user's request.
type RequestKey [outcomeHashSize]byte

// NewRequestKey returns the key of a user's request id.
func NewRequestKey(user, requestID string) RequestKey {
	var buffer [256]byte
	hash := sha256.Sum256(append(append(append(buffer[:0], user...), 0), requestID...))
	return RequestKey(hash[:])
}

func (r RequestKey) getMarker(period uint64) Key[Marker] {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 1+numberSize+len(r)), tableRequest), period)
	return Key[Marker]{string(append(key, r[:]...))}
}

// FindOutcome returns the stored outcome of a request.
func (t *Txn) FindOutcome(request RequestKey) (Outcome, bool) {
	period, _ := outcomePeriodKey.Get(t)
	sequence := request.getMarker(period.Number).GetVersion(t)
	if sequence == 0 && period.Number > 0 {
		period.Number--
		sequence = request.getMarker(period.Number).GetVersion(t.view) // No command writes to a period that has ended.
	}
	if sequence != 0 {
		for outcome := range newRange[Outcome](getPeriodPrefix(tableOutcome, period.Number) + encodeNumber(sequence)).Scan(t.view) {
			return outcome, !outcome.IsWithdrawn
		}
	}
	return Outcome{}, false
}

// PutOutcome stores the outcome of a request when t commits. A command has at most one.
func (t *Txn) PutOutcome(request RequestKey, outcome Outcome) {
	period, _ := outcomePeriodKey.Get(t)
	request.getMarker(period.Number).Put(t, Marker{})
	t.appends = append(t.appends, operation{kind: operationAppend, key: getPeriodPrefix(tableOutcome, period.Number), value: t.encode(outcome)})
}

// GetOutcomePeriod returns the number of the current period.
func (t *Txn) GetOutcomePeriod() uint64 {
	period, _ := outcomePeriodKey.Get(t)
	return period.Number
}

// StartOutcomePeriod ends the current period, which expires the outcomes of the one before it.
func (t *Txn) StartOutcomePeriod() {
	outcomePeriodKey.Put(t, outcomePeriod{Number: t.GetOutcomePeriod() + 1})
}

// expiredRanges are the request markers and the outcomes that nothing reads any more. The next merge deletes them.
type expiredRanges [2]Range[Marker]

func (v *View) getExpiredRanges() (expired expiredRanges) {
	period, _ := outcomePeriodKey.Get(v)
	for index, table := range []byte{tableRequest, tableOutcome} {
		expired[index] = Range[Marker]{start: joinKey(table), end: getPeriodPrefix(table, max(period.Number, 1)-1)}
	}
	return expired
}

func (e expiredRanges) hasKey(key string) bool { return e[0].hasKey(key) || e[1].hasKey(key) }
