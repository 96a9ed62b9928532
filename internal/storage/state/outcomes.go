package state

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"sync/atomic"
)

// Outcomes are stored by period. Requests read the current period and the one
// before it, so starting a period expires all older outcomes with one write.
//
// The outcome itself is stored under its sequence number, and the request id
// names only a marker with that version. Keys in random order are rewritten by
// every compaction, and keys in ascending order hardly ever.

const (
	// outcomeHashSize is the length of the hash of a user and a request id in a key.
	outcomeHashSize = 16
	// outcomePrefixSize is the length of the table and the period in a key.
	outcomePrefixSize = 1 + 8
	// outcomeFilterWords makes 8 MiB. After 30 minutes of 7,000 writes a second, a tenth of the lookups pass it.
	outcomeFilterWords = 1 << 20
	// maxLoadedOutcomes bounds the time that building the filters adds to a start.
	maxLoadedOutcomes = 1 << 20
)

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
	hash := sha256.Sum256([]byte(user + "\x00" + requestID))
	return RequestKey(hash[:])
}

func (r RequestKey) getMarker(period uint64) Key[Marker] {
	return Key[Marker]{getPeriodPrefix(tableRequest, period) + string(r[:])}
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

// outcomeFilters has a Bloom filter of each period's request markers. Nearly every
// request id is new, and the filter spares it a search of Pebble.
//
// Bases share the filters, which only gain bits. A period without an entry is
// empty, and one with a nil entry has no filter.
type outcomeFilters struct {
	byPrefix    map[string]*outcomeFilter
	loadedCount int
}

type outcomeFilter [outcomeFilterWords]atomic.Uint64

func (f *outcomeFilter) locateBits(key string) (word *atomic.Uint64, mask uint64) {
	hash := binary.BigEndian.Uint64([]byte(key[len(key)-8:]))
	return &f[hash%outcomeFilterWords], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
}

func (f *outcomeFilters) mayContain(key string) bool {
	filter, exists := f.byPrefix[key[:outcomePrefixSize]]
	if filter == nil {
		return exists
	}
	word, mask := filter.locateBits(key)
	return word.Load()&mask == mask
}

func (f *outcomeFilters) addKey(key string) {
	filter, exists := f.byPrefix[key[:outcomePrefixSize]]
	if !exists {
		filter = new(outcomeFilter)
		f.byPrefix[key[:outcomePrefixSize]] = filter
	}
	if filter != nil {
		word, mask := filter.locateBits(key)
		word.Or(mask)
	}
}

// loadKey is addKey at a start. It returns false if the key's period is too
// large to load, and then stays without a filter.
func (f *outcomeFilters) loadKey(key string) bool {
	if f.loadedCount++; f.loadedCount > maxLoadedOutcomes {
		f.byPrefix[key[:outcomePrefixSize]] = nil
		return false
	}
	f.addKey(key)
	return true
}

func (f *outcomeFilters) dropExpired(expired expiredRanges) {
	maps.DeleteFunc(f.byPrefix, func(prefix string, _ *outcomeFilter) bool { return expired.hasKey(prefix) })
}

// loadOutcomeFilters fills the filters of the view's base.
func (v *View) loadOutcomeFilters() {
	for start := joinKey(tableRequest); start != ""; {
		keys := v.scanPebble(start, joinKey(tableRequest+1), ascending)
		start = ""
		for key := range keys {
			if !v.revision.memory.outcomes.loadKey(key) {
				start = getPrefixEnd(key[:outcomePrefixSize])
				break
			}
		}
	}
}
