package config

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestDefaultMemoryLimitIsAThirdOfTheLowestLimitWithinBounds(t *testing.T) {
	noLimit := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for name, testCase := range map[string]struct {
		machine, cgroup memlimit.Provider
		expected        ByteSize
	}{
		"small machine":            {memlimit.Limit(6 << 30), noLimit, 2 << 30},
		"large machine":            {memlimit.Limit(256 << 30), noLimit, 8 << 30},
		"cgroup below the machine": {memlimit.Limit(256 << 30), memlimit.Limit(3 << 30), 1 << 30},
		"cgroup above the machine": {memlimit.Limit(3 << 30), memlimit.Limit(12 << 30), 1 << 30},
		"tiny cgroup":              {memlimit.Limit(6 << 30), memlimit.Limit(512 << 20), MinMemoryLimit},
	} {
		require.Equal(t, testCase.expected, computeDefaultMemoryLimit(testCase.machine, testCase.cgroup), name)
	}
}

func TestConfiguredMemoryLimitReplacesTheDefault(t *testing.T) {
	settings := NewDefault()
	require.GreaterOrEqual(t, settings.GetMemoryLimit(), ByteSize(MinMemoryLimit))
	settings.MemoryLimit = 20 << 30
	require.Equal(t, ByteSize(20<<30), settings.GetMemoryLimit())
}
