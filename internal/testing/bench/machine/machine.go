// Package machine describes the hardware, divides its cores among processes and measures their usage.
// Affinity and usage need Linux.
package machine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/cpuid/v2"
	"github.com/prometheus/procfs"
)

const (
	// AutomaticCores selects DefaultCoreCount on a machine that is large enough, and no affinity otherwise.
	AutomaticCores = -1
	// DefaultCoreCount is the number of cores per replica that the targets assume.
	DefaultCoreCount   = 8
	minDriverCoreCount = 2
	mebibyte           = 1 << 20
)

// Describe returns the processor, core count and memory, as far as they are known.
func Describe() string {
	description := fmt.Sprintf("%s/%s, %d cores (%s)", runtime.GOOS, runtime.GOARCH, runtime.NumCPU(), cpuid.CPU.BrandName)
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return description
	}
	if memory, err := system.Meminfo(); err == nil && memory.MemTotal != nil {
		description += fmt.Sprintf(", %d GiB", *memory.MemTotal/mebibyte)
	}
	return description
}

// StartStealMeasurement returns a function that reports the time for which this virtual machine's processors have
// since waited for the host's, in percent of the time for which they had work. It reports 0 if that is unknown.
func StartStealMeasurement() (getStolenPercent func() float64) {
	stolenBefore, busyBefore := readCPUSeconds()
	return func() float64 {
		stolen, busy := readCPUSeconds()
		if busy <= busyBefore {
			return 0
		}
		return 100 * (stolen - stolenBefore) / (busy - busyBefore)
	}
}

// readCPUSeconds counts stolen time as busy.
func readCPUSeconds() (stolen, busy float64) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := system.Stat()
	if err != nil {
		return 0, 0
	}
	total := stat.CPUTotal
	return total.Steal, total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ + total.Steal
}

// Cores is a set of processor numbers. The empty set imposes no affinity.
type Cores []uint64

// ResolveCoreCount replaces AutomaticCores with the count that it selects for serverCount servers.
func ResolveCoreCount(serverCount, coreCount int) int {
	switch {
	case coreCount > AutomaticCores:
		return coreCount
	case runtime.GOOS == "linux" && serverCount*DefaultCoreCount+minDriverCoreCount <= runtime.NumCPU():
		return DefaultCoreCount
	}
	return 0
}

// DivideCores gives each of serverCount servers coreCount cores of its own. With a coreCount of 0, all share all cores.
func DivideCores(serverCount, coreCount int) ([]Cores, error) {
	coreCount = ResolveCoreCount(serverCount, coreCount)
	allocations := make([]Cores, serverCount)
	if coreCount == 0 {
		return allocations, nil
	}
	available, err := listInitialCores()
	if err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	if serverCount*coreCount+minDriverCoreCount > len(available) {
		return nil, fmt.Errorf("%d servers of %d cores and a driver of %d do not fit on %d cores", serverCount, coreCount, minDriverCoreCount, len(available))
	}
	for index := range allocations {
		allocations[index], available = available[:coreCount], available[coreCount:]
	}
	return allocations, nil
}

// AllocateCores is DivideCores, and confines this process and driverPIDs to the cores that remain.
func AllocateCores(serverCount, coreCount int, driverPIDs ...int) ([]Cores, error) {
	allocations, err := DivideCores(serverCount, coreCount)
	if err != nil || len(allocations[0]) == 0 {
		return allocations, err
	}
	available, err := listInitialCores()
	available = available[serverCount*len(allocations[0]):]
	runtime.GOMAXPROCS(len(available))
	for _, pid := range append(driverPIDs, os.Getpid()) {
		err = errors.Join(err, available.Confine(pid))
	}
	return allocations, err
}

// DedicateCores moves pid to coreCount of the cores that AllocateCores left to this
// process, and this process off them, if it keeps three times as many.
func DedicateCores(pid, coreCount int) error {
	available, err := listOwnCores()
	if err != nil || len(available) < 4*coreCount {
		return err
	}
	runtime.GOMAXPROCS(len(available) - coreCount)
	return errors.Join(available[:coreCount].Confine(pid), available[coreCount:].Confine(os.Getpid()))
}

// listInitialCores returns the affinity that this process had at the first call.
var listInitialCores = sync.OnceValues(listOwnCores)

func listOwnCores() (Cores, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
}

func (c Cores) String() string {
	numbers := make([]string, len(c))
	for index, core := range c {
		numbers[index] = strconv.FormatUint(core, 10)
	}
	return strings.Join(numbers, ",")
}

// WrapCommand returns a command line that runs command on the cores.
func (c Cores) WrapCommand(command ...string) []string {
	if len(c) == 0 {
		return command
	}
	return append([]string{"taskset", "--cpu-list", c.String()}, command...)
}

// Confine moves all threads of a running process to the cores.
func (c Cores) Confine(pid int) error {
	if len(c) == 0 {
		return nil
	}
	// The second pass covers threads that an unconfined thread started during the first.
	for range 2 {
		if output, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", c.String(), strconv.Itoa(pid)).CombinedOutput(); err != nil {
			return fmt.Errorf("taskset for process %d: %w: %s", pid, err, output)
		}
	}
	return nil
}

// Usage is what one process used during a period.
type Usage struct {
	Name string `json:"name"`
	// Cores is CPU time per wall time, with that of a server's ended child processes.
	Cores float64 `json:"cores"`
	// PeakAnonymousMiB is resident memory without mapped files, which the kernel can reclaim.
	PeakAnonymousMiB uint64 `json:"peak_anonymous_mib"`
	PeakResidentMiB  uint64 `json:"peak_resident_mib"`
}

// Process names a process whose id may change through restarts.
type Process struct {
	Name   string
	GetPID func() int
}

const sampleInterval = 200 * time.Millisecond

// StartSampling measures processes until stop is called. A process that cannot be read has no usage.
func StartSampling(processes []Process) (stop func() []Usage) {
	usages := make([]Usage, len(processes))
	cpuSecondsByPID := map[int]float64{}
	sampleAll := func() {
		for index, process := range processes {
			usages[index].Name = process.Name
			usages[index].addSample(process.GetPID(), cpuSecondsByPID)
		}
	}
	start := time.Now()
	sampleAll()
	stopped := make(chan struct{})
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(sampleInterval):
				sampleAll()
			}
		}
	})
	return func() []Usage {
		close(stopped)
		sampler.Wait()
		sampleAll()
		for index := range usages {
			usages[index].Cores /= time.Since(start).Seconds()
		}
		return usages
	}
}

// addSample adds to Cores the CPU seconds since the previous sample of pid, and updates the peaks.
func (u *Usage) addSample(pid int, cpuSecondsByPID map[int]float64) {
	const ticksPerSecond = 100
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		seconds := stat.CPUTime()
		if pid != os.Getpid() { // This process's children are the servers.
			seconds += float64(stat.CUTime+stat.CSTime) / ticksPerSecond
		}
		if previous, isKnown := cpuSecondsByPID[pid]; isKnown {
			u.Cores += max(seconds-previous, 0) // A process that is exiting can report less.
		}
		cpuSecondsByPID[pid] = seconds
	}
	if status, err := process.NewStatus(); err == nil {
		u.PeakAnonymousMiB = max(u.PeakAnonymousMiB, status.RssAnon/mebibyte)
		u.PeakResidentMiB = max(u.PeakResidentMiB, status.VmRSS/mebibyte)
	}
}
