// Package lockcheck decides whether a commit has the head of a file and of its sidecars, and so may lock it.
package lockcheck
