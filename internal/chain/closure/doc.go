// Package closure computes the lowest positions of a commit that have a set of links and split no move.
package closure
