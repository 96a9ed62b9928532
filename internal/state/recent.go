package state

// recentGenerationSize is the number of keys after which recentWrites forgets
// its older half.
const recentGenerationSize = 1 << 16

// recentWrites has the version of every non-resident key that was written
// after sequence number start. It lets Apply compare versions without reading
// Pebble, including those of writes in the uncommitted batch.
type recentWrites struct {
	older, newer      map[string]uint64
	start, newerStart uint64
}

func newRecentWrites(sequence uint64) recentWrites {
	return recentWrites{newer: map[string]uint64{}, start: sequence, newerStart: sequence}
}

func (r *recentWrites) put(key string, version uint64) { r.newer[key] = version }

func (r *recentWrites) get(key string) (uint64, bool) {
	if version, ok := r.newer[key]; ok {
		return version, true
	}
	version, ok := r.older[key]
	return version, ok
}

func (r *recentWrites) hasAllWritesAfter(sequence uint64) bool { return sequence >= r.start }

// rotate bounds memory. Every write up to sequence must be committed to Pebble.
func (r *recentWrites) rotate(sequence uint64) {
	if len(r.newer) >= recentGenerationSize {
		r.older, r.start = r.newer, r.newerStart
		r.newer, r.newerStart = make(map[string]uint64, recentGenerationSize), sequence
	}
}
