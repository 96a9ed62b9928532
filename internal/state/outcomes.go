package state

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"sync/atomic"
	"time"
)

// Outcomes are stored by period. Requests read the current period and the one
// before it, so starting a period expires all older outcomes with one write.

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
}

type outcomePeriod struct {
	Number uint64    `cbor:"1,keyasint"`
	Start  time.Time `cbor:"2,keyasint"`
}

var outcomePeriodKey = Key[outcomePeriod]{joinKey(tableOutcomePeriod)}

func getOutcomePrefix(period uint64) string { return joinKey(tableOutcome) + encodeNumber(period) }

// FindOutcome returns the stored outcome of a user's request, or else the key to store it under.
func (t *Txn) FindOutcome(user, requestID string) (outcome Outcome, key Key[Outcome], exists bool) {
	period, _ := outcomePeriodKey.Get(t)
	hash := sha256.Sum256([]byte(user + "\x00" + requestID))
	key = Key[Outcome]{getOutcomePrefix(period.Number) + string(hash[:outcomeHashSize])}
	if outcome, exists = key.Get(t); !exists && period.Number > 0 {
		// No command writes to a period that has ended.
		outcome, exists = Key[Outcome]{getOutcomePrefix(period.Number-1) + string(hash[:outcomeHashSize])}.Get(t.view)
	}
	return outcome, key, exists
}

// ExpireOutcomes starts a new period if the current one began at least retention
// before now, or after it by a clock that was wrong.
func (t *Txn) ExpireOutcomes(now time.Time, retention time.Duration) {
	if period, _ := outcomePeriodKey.Get(t); now.Sub(period.Start).Abs() >= retention {
		outcomePeriodKey.Put(t, outcomePeriod{Number: period.Number + 1, Start: now})
	}
}

// getExpiredOutcomes returns the keys that no request reads any more. The next merge deletes them.
func (v *View) getExpiredOutcomes() Range[Outcome] {
	period, _ := outcomePeriodKey.Get(v)
	return Range[Outcome]{start: joinKey(tableOutcome), end: getOutcomePrefix(max(period.Number, 1) - 1)}
}

// outcomeFilters has a Bloom filter of each period's stored keys. Nearly every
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

func (f *outcomeFilters) dropExpired(expired Range[Outcome]) {
	maps.DeleteFunc(f.byPrefix, func(prefix string, _ *outcomeFilter) bool { return expired.hasKey(prefix) })
}

// loadOutcomeFilters fills the filters of the view's base.
func (v *View) loadOutcomeFilters() {
	for start := joinKey(tableOutcome); start != ""; {
		keys := v.scanPebble(start, joinKey(tableOutcome+1), ascending)
		start = ""
		for key := range keys {
			if !v.revision.memory.outcomes.loadKey(key) {
				start = getPrefixEnd(key[:outcomePrefixSize])
				break
			}
		}
	}
}
