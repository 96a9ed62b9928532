package gitstore

// AdoptObjects adds the objects of other, a quarantine of the same repository, without copying or checking them
// again. Their data never changes, so both may be discarded independently. It reports false, and
// adds nothing, if other holds a pack file.
func (in *Incoming) AdoptObjects(other *Incoming) bool {
	if other.file != nil {
		return false
	}
	if other.checkedHistory != in.checkedHistory {
		in.checkedHistory = nil // Commit then verifies every dependency.
	}
	for id := range other.dependencies {
		in.dependencies.add(id)
	}
	for _, buffered := range other.buffer.order {
		// An object keeps its first representation, so the base of a delta precedes it, and no chain has a cycle.
		if in.repository.HasObject(buffered.id) {
			if in.dependencies.add(buffered.id); !isRefreshed(buffered.Entry) {
				continue
			}
		}
		if _, isPresent := in.locate(buffered.id); !isPresent {
			in.buffer.add(buffered)
			in.isCommitted = false
		}
	}
	return true
}
