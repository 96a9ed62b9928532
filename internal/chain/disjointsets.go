package chain

// disjointSets is a disjoint-set forest that maps elements to their parents. An element without an entry is a root.
type disjointSets[T comparable] map[T]T

func (s disjointSets[T]) findRoot(element T) T {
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

func (s disjointSets[T]) joinSets(left, right T) {
	if leftRoot, rightRoot := s.findRoot(left), s.findRoot(right); leftRoot != rightRoot {
		s[leftRoot] = rightRoot
	}
}
