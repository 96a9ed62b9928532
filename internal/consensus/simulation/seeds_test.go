package simulation

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/consensus/core"
)

var (
	seedCount = flag.Uint64("seeds", 8, "number of seeds that TestSeeds runs")
	firstSeed = flag.Uint64("first-seed", 1, "first seed that TestSeeds runs")
	isVerbose = flag.Bool("verbose", false, "print the replicas' logs and the faults")
)

const faultsPerSeed = 25

// runWorld runs body and returns the violation or the panic that ended it, or nil.
func runWorld(w *world, body func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
			w.stopAllProcesses()
		case violation:
			err = fmt.Errorf("at %v: %s", w.now, value)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, value, debug.Stack())
		}
	}()
	body()
	return nil
}

func getLogOutput(t *testing.T) io.Writer {
	if *isVerbose {
		return t.Output()
	}
	return nil
}

func runSeed(seed uint64, output io.Writer) (*world, error) {
	w := newWorld(seed, output, "a", "b", "c", "d", "e", "f")
	s := &scenario{world: w, roles: map[*replica]core.Role{}, backups: map[*replica]disk{}}
	return w, runWorld(w, func() {
		s.members = slices.Clone(w.replicas[:drawElement(w, 1, 3, 3, 3, 3, 5)])
		for _, r := range s.members {
			s.roles[r] = core.RoleVoter
		}
		// A snapshot must finish before the log reaches its size limit, so the limit follows the load.
		loadFactor := drawElement(w, 1, 10, 40)
		w.retainedLogBytes = drawElement(w, 256*loadFactor, 256*loadFactor, 1<<20)
		s.drawLinks()
		w.formCluster(s.members)
		s.restartProcesses()
		isLoaded := true
		s.generateLoad(400*time.Millisecond/time.Duration(loadFactor), &isLoaded)
		for range faultsPerSeed {
			s.drawConditions()
			w.runFor(w.drawDuration(drawElement(w, 100*time.Millisecond, 2*time.Second)))
			s.injectFault()
		}
		isLoaded = false
		s.requireProgress()
	})
}

func (s *scenario) drawLinks() {
	switch drawElement(s.world, "local", "offices", "random") {
	case "offices":
		s.setOfficeLinks()
	case "random":
		for i, first := range s.replicas {
			for _, second := range s.replicas[:i] {
				s.setRoundTrip(first.name, second.name, s.drawDuration(200*time.Millisecond))
			}
		}
	}
}

func (s *scenario) drawConditions() {
	s.conditions = conditions{
		jitter:        drawElement(s.world, 0, 5*time.Millisecond, 50*time.Millisecond),
		lossRate:      drawElement(s.world, 0, 0.01, 0.1),
		duplicateRate: drawElement(s.world, 0, 0.05),
		reorderRate:   drawElement(s.world, 0, 0.05),
		lateRate:      drawElement(s.world, 0, 0.02),
		syncLatency:   drawElement(s.world, time.Millisecond, time.Millisecond, 30*time.Millisecond),
	}
}

// generateLoad sends commands and barriers to random replicas, members or not, while *isLoaded.
func (s *scenario) generateLoad(maxInterval time.Duration, isLoaded *bool) {
	if !*isLoaded {
		return
	}
	s.scheduleEvent(s.drawDuration(maxInterval), func() { s.generateLoad(maxInterval, isLoaded) })
	p := drawElement(s.world, s.replicas...).process
	if p == nil {
		return
	}
	if s.drawChance(0.4) {
		p.callBarrier(s.countReplies("barrier"))
	} else {
		file, propose, kind := drawElement(s.world, append(slices.Clip(fileNames), "")...), (*core.Core).Propose, "command"
		if s.drawChance(0.25) {
			propose, kind = (*core.Core).ProposeBulk, "bulk command"
		}
		p.proposeWith(propose, file, 0, s.countReplies(kind))
	}
}

func (s *scenario) countReplies(kind string) func(error) {
	return func(err error) {
		if err == nil {
			s.counts[kind]++
		}
	}
}

// requireProgress heals all faults and requires every member to commit, and to end in the same state.
func (s *scenario) requireProgress() {
	s.conditions = conditions{syncLatency: time.Millisecond}
	s.healFaults()
	s.runFor(3 * time.Second)
	s.waitUntilReady(s.members)
	s.requireWithin(10*time.Second, "every request has a reply", func() bool {
		return !slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.process != nil && r.process.pendingCount != 0 })
	})
	for _, r := range s.members {
		s.requireSuccess("a command at "+r.name, func(onReply func(error)) { r.process.proposeCommand(onReply) })
	}
	for _, r := range s.members {
		s.requireSuccess("a barrier at "+r.name, r.process.callBarrier)
		s.checker.checkFinalState(r.name, r.process.machine.GetSequence(), r.process.getLockIDs())
	}
}

// requireSuccess waits for a request to succeed and returns its latency.
func (w *world) requireSuccess(description string, submit func(onReply func(error))) time.Duration {
	isDone, start := false, w.now
	submit(func(err error) {
		if err != nil {
			failRun("%s failed: %v", description, err)
		}
		isDone = true
	})
	w.requireWithin(10*time.Second, description+" succeeds", func() bool { return isDone })
	return w.now - start
}

func TestSeeds(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		group.Go(func() error {
			w, err := runSeed(seed, getLogOutput(t))
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts["virtual second"] += int(w.now.Seconds())
			for kind, count := range w.counts {
				counts[kind] += count
			}
			return err
		})
	}
	if group.Wait() == nil && counts["command"] == 0 {
		t.Error("no command succeeded while faults were injected")
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%s: %d", kind, counts[kind])
	}
}

// With seed 179, an injected failure hits a background task of the log, so closing the log returns it.
func TestSeedWithAFailedBackgroundTaskOfTheLog(t *testing.T) {
	t.Parallel()
	if _, err := runSeed(179, getLogOutput(t)); err != nil {
		t.Fatal(err)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	var traces [2]uint64
	for i := range traces {
		w, err := runSeed(3, nil)
		if err != nil {
			t.Fatal(err)
		}
		traces[i] = w.trace.Sum64()
	}
	if traces[0] != traces[1] {
		t.Fatalf("two runs of one seed sent different messages: traces %x", traces)
	}
}
