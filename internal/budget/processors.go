package budget

import (
	"os"
	"runtime"
)

// AddProcessors gives each core up to extraProcessorsPerCore, and the process up to maxExtraProcessorCount.
const extraProcessorsPerCore, maxExtraProcessorCount = 3, 24

var coreCount = runtime.GOMAXPROCS(0)

// CountCores returns the number of cores that the process may use. Size worker pools
// by it, since GOMAXPROCS is larger after AddProcessors.
func CountCores() int { return coreCount }

// AddProcessors raises GOMAXPROCS above the number of cores, unless the environment sets it.
//
// With all processors busy, Go runs goroutines in order for up to 10 ms each, and a lock waits so at each of its
// dozen handoffs. With a processor to spare, it gets a thread at once, which the kernel runs ahead of busy ones.
// Under a CPU quota the threads would instead use it up early and be throttled together.
// See journal/grant-tail.md and journal/grant-path.md.
func AddProcessors() {
	if hasQuota := coreCount < runtime.NumCPU(); !hasQuota && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(coreCount + min(extraProcessorsPerCore*coreCount, maxExtraProcessorCount))
		shortenTimeSlices()
	}
}
