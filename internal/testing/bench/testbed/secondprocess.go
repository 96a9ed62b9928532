package testbed

import (
	"errors"
	"fmt"
	"strconv"

	"causal.example/causal/internal/server/config"
	"causal.example/causal/internal/testing/bench/machine"
)

// Values of SecondProcessOptions.Traffic.
const (
	// TrafficReads is fetches, lock lists and watchers.
	TrafficReads = "reads"
	// TrafficAll adds pushes and LFS uploads, so the voter receives only locks, releases and checks.
	TrafficAll = "all"
)

// voterMemoryEighths is the voter's share of an office's memory limit.
const voterMemoryEighths = 3

// SecondProcessOptions add a cache replica to each voter's office. The two share the office's cores, links and memory
// limit. This exists to compare the two-process design with the product's; see journal/two-processes.md.
type SecondProcessOptions struct {
	// Traffic selects the requests that the second process receives. If it is empty, there is no second process.
	Traffic string
	// CoreCount of the office's cores are the second process's, and the others the voter's. With 0, both use all.
	CoreCount int
	// Niceness is added to that of the second process.
	Niceness int
}

func (o SecondProcessOptions) isEnabled() bool { return o.Traffic != "" }

// addSecondProcesses validates SecondProcess and adds its replicas to CacheCount.
func (o *LocalOptions) addSecondProcesses() error {
	second := o.SecondProcess
	switch {
	case second == SecondProcessOptions{}:
		return nil
	case second.Traffic != TrafficReads && second.Traffic != TrafficAll:
		return fmt.Errorf("--second-process is %q; expected %s or %s", second.Traffic, TrafficReads, TrafficAll)
	case o.CacheCount+o.ReaderCount > 0:
		return errors.New("--second-process excludes --cache-replicas and --read-replicas")
	case second.Niceness < 0:
		return fmt.Errorf("--second-nice is %d; expected at least 0", second.Niceness)
	}
	officeCoreCount := machine.ResolveCoreCount(o.VoterCount, o.CoreCount)
	if second.CoreCount < 0 || second.CoreCount > 0 && second.CoreCount >= officeCoreCount {
		return fmt.Errorf("--second-cores is %d; expected 0, or fewer than the %d cores reserved for an office", second.CoreCount, officeCoreCount)
	}
	o.CacheCount = o.VoterCount
	return nil
}

func (o LocalOptions) getOfficeCount() int {
	if o.SecondProcess.isEnabled() {
		return o.VoterCount
	}
	return o.getReplicaCount()
}

// listOfficeReplicas returns the names of the replicas in office, which has the name of the first.
func (o LocalOptions) listOfficeReplicas(office string) []string {
	if o.SecondProcess.isEnabled() {
		return []string{office, string(rune(int(office[0]) + o.VoterCount))}
	}
	return []string{office}
}

// wrapCommand returns the command line of the replica at index. officeCores has an element for each office.
func (o LocalOptions) wrapCommand(officeCores []machine.Cores, index int, command []string) []string {
	cores, second := officeCores[index%len(officeCores)], o.SecondProcess
	voterCoreCount := len(cores) - second.CoreCount
	if index < len(officeCores) {
		return cores[:voterCoreCount].WrapCommand(command...)
	}
	prefix := []string{"nice", "-n", strconv.Itoa(second.Niceness)}
	if second.CoreCount > 0 {
		cores = cores[voterCoreCount:]
	} else if len(cores) > 0 {
		// By default causald runs more threads than cores, and those would compete with the voter's.
		prefix = append(prefix, "env", "GOMAXPROCS="+strconv.Itoa(len(cores)))
	}
	return cores.WrapCommand(append(prefix, command...)...)
}

// divideMemoryLimit reduces the office's limit in settings to the share of that replica.
func (o SecondProcessOptions) divideMemoryLimit(settings *config.Config) {
	if !o.isEnabled() {
		return
	}
	if voterLimit := settings.MemoryLimit / 8 * voterMemoryEighths; settings.CacheSize == 0 {
		settings.MemoryLimit = voterLimit
	} else {
		settings.MemoryLimit -= voterLimit
	}
}

// assignSecondProcesses moves the second half of Offices into the first as their second processes.
func (t *Testbed) assignSecondProcesses(options SecondProcessOptions) {
	if !options.isEnabled() {
		return
	}
	voters, seconds := t.Offices[:t.Local.VoterCount], t.Offices[t.Local.VoterCount:]
	for index := range voters {
		voters[index].SecondProcess, voters[index].PushesToSecondProcess = &seconds[index], options.Traffic == TrafficAll
	}
	t.Offices = voters
	t.Setup.SecondProcess = fmt.Sprintf("%+v", options)
}

// SumOfficeUsage returns the usage of each office that has two processes. usages is parallel to ListProcesses.
// The sum of two peaks is an upper bound.
func (t *Testbed) SumOfficeUsage(usages []machine.Usage) (sums []machine.Usage) {
	for index, office := range t.Offices {
		if office.SecondProcess != nil {
			voter, second := usages[index], usages[len(t.Offices)+index]
			sums = append(sums, machine.Usage{
				Name: "office " + office.Name, Cores: voter.Cores + second.Cores,
				PeakAnonymousMiB: voter.PeakAnonymousMiB + second.PeakAnonymousMiB,
				PeakResidentMiB:  voter.PeakResidentMiB + second.PeakResidentMiB,
			})
		}
	}
	return sums
}
