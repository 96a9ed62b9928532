// Package merge is "git causal merge".
package merge
