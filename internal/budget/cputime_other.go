//go:build !unix

package budget

import "time"

// readCPUTime returns 0, so the replica is never overloaded.
func readCPUTime() time.Duration { return 0 }
