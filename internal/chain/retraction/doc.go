// Package retraction selects the links that a retract voids, and finds the edits that no branch has any more.
package retraction
