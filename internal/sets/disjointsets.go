package sets

// Disjoint is a disjoint-set forest that maps elements to their parents. An element without an entry is a root.
type Disjoint[T comparable] map[T]T

// FindRoot returns the element that represents the set of element.
func (s Disjoint[T]) FindRoot(element T) T {
	root := element
	for parent, hasParent := s[root]; hasParent; parent, hasParent = s[root] {
		root = parent
	}
	for element != root {
		parent := s[element]
		s[element], element = root, parent
	}
	return root
}

// JoinSets merges the sets of left and right.
func (s Disjoint[T]) JoinSets(left, right T) {
	if leftRoot, rightRoot := s.FindRoot(left), s.FindRoot(right); leftRoot != rightRoot {
		s[leftRoot] = rightRoot
	}
}
