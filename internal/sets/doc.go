// Package sets has the generic sets and predicates.
package sets
