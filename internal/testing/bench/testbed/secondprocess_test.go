package testbed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/bench/machine"
)

func TestBothProcessesStayOnTheCoresOfTheirOffice(t *testing.T) {
	officeCores := []machine.Cores{{0, 1, 2}, {3, 4, 5}}
	for _, test := range []struct {
		second          SecondProcessOptions
		index           int
		expectedCommand string
	}{
		{SecondProcessOptions{}, 1, "taskset --cpu-list 3,4,5 causald"},
		{SecondProcessOptions{Traffic: TrafficAll, Niceness: 10}, 1, "taskset --cpu-list 3,4,5 causald"},
		{SecondProcessOptions{Traffic: TrafficAll, Niceness: 10}, 3, "taskset --cpu-list 3,4,5 nice -n 10 env GOMAXPROCS=3 causald"},
		{SecondProcessOptions{Traffic: TrafficAll, CoreCount: 1}, 0, "taskset --cpu-list 0,1 causald"},
		{SecondProcessOptions{Traffic: TrafficAll, CoreCount: 1}, 2, "taskset --cpu-list 2 nice -n 0 causald"},
	} {
		command := LocalOptions{VoterCount: 2, SecondProcess: test.second}.wrapCommand(officeCores, test.index, []string{"causald"})
		require.Equal(t, test.expectedCommand, strings.Join(command, " "))
	}
}

func TestBothProcessesDivideTheMemoryLimitOfTheirOffice(t *testing.T) {
	voter, second := config.Config{MemoryLimit: 8 << 30}, config.Config{MemoryLimit: 8 << 30, CacheSize: 1 << 30}
	options := SecondProcessOptions{Traffic: TrafficReads}
	options.divideMemoryLimit(&voter)
	options.divideMemoryLimit(&second)
	require.Equal(t, []config.ByteSize{3 << 30, 5 << 30}, []config.ByteSize{voter.MemoryLimit, second.MemoryLimit})
}
