package sets

// Ordered is a set that keeps insertion order. The zero value is empty.
type Ordered[T comparable] struct {
	Values  []T
	members map[T]struct{}
}

// Add inserts value and reports whether it is new.
func (s *Ordered[T]) Add(value T) bool {
	if s.Contains(value) {
		return false
	}
	if s.members == nil {
		s.members = map[T]struct{}{}
	}
	s.members[value] = struct{}{}
	s.Values = append(s.Values, value)
	return true
}

// Contains reports whether value was added.
func (s *Ordered[T]) Contains(value T) bool {
	_, isMember := s.members[value]
	return isMember
}
