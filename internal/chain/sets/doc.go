// Package sets has the generic sets and predicates of the chain rule.
package sets
