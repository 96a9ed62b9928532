//go:build !linux && !darwin

package witness

import "crypto/rand"

// readBootID returns a new id each time, so that every start counts as a reboot.
func readBootID() ([]byte, error) { return []byte(rand.Text()), nil }
