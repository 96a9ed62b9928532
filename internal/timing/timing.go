// Package timing provides the delay between the rounds of a poll or a retry loop.
package timing

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and reports whether duration passed first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
