package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleepPrecisely sleeps for at most about duration. Go's timers fire up to 1 ms
// late in an idle process, which would count against the server.
func sleepPrecisely(duration time.Duration) {
	timespec := unix.NsecToTimespec(duration.Nanoseconds())
	_ = unix.Nanosleep(&timespec, nil) // After an interruption, the caller sleeps again.
}
