package gitstore

import "causal.example/causal/internal/git/oid"

// idSet is a set of object IDs.
type idSet map[oid.ID]struct{}

func newIDSet(ids []oid.ID) idSet {
	set := make(idSet, len(ids))
	for _, id := range ids {
		set.add(id)
	}
	return set
}

func (s idSet) has(id oid.ID) bool {
	_, isMember := s[id]
	return isMember
}

// add reports whether id is new.
func (s idSet) add(id oid.ID) bool {
	count := len(s)
	s[id] = struct{}{}
	return len(s) > count
}

// visitEach stops at the first error.
func visitEach(ids []oid.ID, visit func(oid.ID) error) error {
	for _, id := range ids {
		if err := visit(id); err != nil {
			return err
		}
	}
	return nil
}
