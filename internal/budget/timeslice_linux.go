package budget

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// threadTimeSlice replaces the kernel's 3 ms, for which a thread that wakes can wait behind each busy one on its core.
const threadTimeSlice = 300 * time.Microsecond

// shortenTimeSlices sets threadTimeSlice for the threads of the process, from which later ones inherit it. It changes
// no thread's share of the cores. A kernel before 6.12, or one that refuses, keeps its default.
func shortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(threadTimeSlice)
			_ = unix.SchedSetAttr(threadID, attributes, 0)
		}
	}
}
