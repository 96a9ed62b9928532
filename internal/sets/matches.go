package sets

// SelectMatches returns the values for which isMatch is true.
func SelectMatches[T any](values []T, isMatch func(T) (bool, error)) ([]T, error) {
	var matches []T
	for _, value := range values {
		found, err := isMatch(value)
		if err != nil {
			return nil, err
		}
		if found {
			matches = append(matches, value)
		}
	}
	return matches, nil
}

// FromSlice returns the set of values.
func FromSlice[T comparable](values []T) map[T]bool {
	isMember := make(map[T]bool, len(values))
	for _, value := range values {
		isMember[value] = true
	}
	return isMember
}

// ContainsMatch is slices.ContainsFunc for a predicate that can fail.
func ContainsMatch[T any](values []T, isMatch func(T) (bool, error)) (bool, error) {
	for _, value := range values {
		if found, err := isMatch(value); err != nil || found {
			return found, err
		}
	}
	return false, nil
}
