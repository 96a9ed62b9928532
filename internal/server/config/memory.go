package config

import "github.com/KimMachineGun/automemlimit/memlimit"

const (
	// MinMemoryLimit is the smallest memory_limit that leaves room for the caches.
	MinMemoryLimit = 256 << 20
	// maxDefaultMemoryLimit holds the caches and the garbage of a replica at the design point.
	maxDefaultMemoryLimit = 8 << 30
)

// GetMemoryLimit returns MemoryLimit or, if that is 0, the default for this machine and the process's cgroup.
func (c *Config) GetMemoryLimit() ByteSize {
	if c.MemoryLimit != 0 {
		return c.MemoryLimit
	}
	return computeDefaultMemoryLimit(memlimit.FromSystem, memlimit.FromCgroup)
}

// computeDefaultMemoryLimit returns a third of the lowest limit. The rest is for peaks above the soft limit, for git
// processes and for the page cache. A provider that fails has no limit.
func computeDefaultMemoryLimit(providers ...memlimit.Provider) ByteSize {
	limit := ByteSize(maxDefaultMemoryLimit)
	for _, getAvailableBytes := range providers {
		if availableBytes, err := getAvailableBytes(); err == nil {
			limit = min(limit, ByteSize(availableBytes/3))
		}
	}
	return max(limit, MinMemoryLimit)
}
