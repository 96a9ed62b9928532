// Package moves detects the moves of a commit, and follows recorded moves to the paths and versions of one asset.
package moves
