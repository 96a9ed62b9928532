package model_test

import (
	"slices"
	"sync"
	"time"
)

// shrinkJobCount is the number of replays that one shrink runs at once.
const shrinkJobCount = 4

// shrinker looks for a run that breaks the same rule as smallest with fewer steps.
// It never removes the first step, which creates the clones, or the last, which fails.
type shrinker struct {
	smallest *world
	deadline time.Time
}

// shrinkRun first tries to remove the steps that look irrelevant, and then ever shorter ranges of steps.
func shrinkRun(failed *world, deadline time.Time) *world {
	s := &shrinker{failed, deadline}
	s.tryRemovals(failed.listUnrelatedSteps())
	for length := max(1, len(s.smallest.steps)/shrinkJobCount); length > 0; length /= 2 {
		var ranges [][]step
		if steps := s.smallest.steps; len(steps) > 2 {
			ranges = slices.Collect(slices.Chunk(steps[1:len(steps)-1], length))
		}
		slices.Reverse(ranges)
		for batch := range slices.Chunk(ranges, shrinkJobCount) {
			s.tryRemovals(batch)
		}
	}
	return s.smallest
}

// listUnrelatedSteps returns groups of steps that a violation rarely needs: those that ran no command, those
// that did not succeed, those of other working copies that published nothing, and those about other files.
func (w *world) listUnrelatedSteps() [][]step {
	groups := make([][]step, 4)
	if len(w.steps) <= 2 || w.oracle == nil {
		return nil
	}
	last, named := w.steps[len(w.steps)-1], set{}
	account := w.violations[0].detail + w.transcript[len(w.transcript)-1].output
	for _, path := range w.oracle.listKnownPaths() {
		if len(w.oracle.listNamedAssets(account).intersect(w.oracle.assetsByPath[path])) > 0 {
			named[path] = true
		}
	}
	for _, candidate := range w.steps[1 : len(w.steps)-1] {
		outcome, path := w.outcomes[candidate.id], candidate.arguments["path"]
		for index, isUnrelated := range []bool{
			outcome.isIdle,
			!outcome.isSuccess,
			!outcome.isPublished && candidate.copyName != last.copyName && candidate.action != "switch",
			path != "" && !named[path] && !named[candidate.arguments["also"]] && !named[candidate.arguments["delete"]],
		} {
			if isUnrelated {
				groups[index] = append(groups[index], candidate)
			}
		}
	}
	return groups
}

// tryRemovals replays without each group of steps, concurrently, and then combines the removals that kept the failure.
func (s *shrinker) tryRemovals(groups [][]step) {
	attempts := make([]*world, len(groups))
	var replays sync.WaitGroup
	for index, group := range groups {
		replays.Go(func() { attempts[index] = s.replayWithout(group) })
	}
	replays.Wait()
	var removable [][]step
	original := s.smallest
	for index, attempt := range attempts {
		if attempt == nil {
			continue
		}
		if s.smallest == original {
			s.smallest = attempt
		} else {
			removable = append(removable, groups[index])
		}
	}
	if len(removable) > 1 {
		removable = slices.Insert(removable, 0, slices.Concat(removable...))
	}
	for _, group := range removable {
		if attempt := s.replayWithout(group); attempt != nil {
			s.smallest = attempt
		}
	}
}

// replayWithout returns nil if no step is removed, the deadline has passed, or the replay does not fail alike.
func (s *shrinker) replayWithout(removed []step) *world {
	steps := slices.DeleteFunc(slices.Clone(s.smallest.steps), func(candidate step) bool {
		return slices.ContainsFunc(removed, func(other step) bool { return other.id == candidate.id })
	})
	if len(steps) == len(s.smallest.steps) || time.Now().After(s.deadline) {
		return nil
	}
	attempt := replaySteps(s.smallest.cluster, steps)
	if len(attempt.violations) == 0 || attempt.violations[0].rule != s.smallest.violations[0].rule {
		return nil
	}
	return attempt
}
