//go:build !linux

package budget

// shortenTimeSlices has an effect only on Linux.
func shortenTimeSlices() {}
