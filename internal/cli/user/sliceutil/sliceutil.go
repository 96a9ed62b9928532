// Package sliceutil has the generic functions on slices that the standard library lacks.
package sliceutil

import "slices"

// ListDistinct returns values sorted, without duplicates.
func ListDistinct(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

// MapSlice returns the result of convert for each of values.
func MapSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
