package access

import (
	"maps"
	"math"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// A branch may take a file's version from its trunk, because the rules have decided it there. But they decide only the
// trunk's tips, and not each commit that the trunk gains. This file tells which versions a branch really has from a tip.

// trunk is the trunk of a scope. Its tip is zero if it has no commit.
type trunk struct {
	ref string
	tip oid.ID
}

// lineage is a commit and its merge bases with a trunk.
type lineage struct {
	tip   oid.ID
	bases []oid.ID
}

// listBasesOrZero returns the zero commit, which has no file, for unrelated histories.
func (l lineage) listBasesOrZero() []oid.ID {
	if len(l.bases) == 0 {
		return []oid.ID{oid.Zero}
	}
	return l.bases
}

func (c *PushCheck) findLineage(tip, trunkTip oid.ID) (lineage, error) {
	if trunkTip.IsZero() {
		return lineage{tip: tip}, nil
	}
	bases, err := c.objects.FindMergeBases(tip, trunkTip)
	return lineage{tip: tip, bases: bases}, err
}

// visitOwnChanges visits, at least once, each selected file in which the tip of branch differs from the merge of its bases.
func (c *PushCheck) visitOwnChanges(branch lineage, isSelected func(path string) bool, visit func(path string) error) error {
	for _, base := range branch.listBasesOrZero() {
		err := c.visitChanges(base, branch.tip, func(path string) error {
			if !isSelected(path) {
				return nil
			}
			if isSuperseded, err := c.isSupersededInBases(branch, base, path); isSuperseded || err != nil {
				return err
			}
			return visit(path)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isSupersededInBases reports whether the tip of branch, which differs from base at path, has the version of another base that
// has changed the file since the two forked. A merge of the bases takes that version, or conflicts.
func (c *PushCheck) isSupersededInBases(branch lineage, base oid.ID, path string) (bool, error) {
	for _, other := range branch.bases {
		if err := c.objects.Context.Err(); err != nil {
			return false, err
		}
		if other == base {
			continue
		}
		isFromOther, err := c.hasVersionOf(branch.tip, path, other)
		if err != nil {
			return false, err
		}
		if !isFromOther {
			continue
		}
		forks, err := c.objects.FindMergeBases(base, other)
		if err != nil {
			return false, err
		}
		isUnchanged, err := c.hasMergedVersion(lineage{tip: other, bases: forks}, path)
		if !isUnchanged || err != nil {
			return !isUnchanged, err
		}
	}
	return false, nil
}

// hasMergedVersion reports whether the tip of branch has the version at path that a merge of its bases has.
func (c *PushCheck) hasMergedVersion(branch lineage, path string) (bool, error) {
	for _, base := range branch.listBasesOrZero() {
		isAccepted, err := c.hasVersionOf(branch.tip, path, base)
		if err == nil && !isAccepted {
			isAccepted, err = c.isSupersededInBases(branch, base, path)
		}
		if !isAccepted || err != nil {
			return false, err
		}
	}
	return true, nil
}

// hasNewBaseVersion reports whether a base of after has a version at path that no base of before has.
func (c *PushCheck) hasNewBaseVersion(before, after lineage, path string) (bool, error) {
	for _, base := range after.bases {
		if isOld, err := c.hasVersionOf(base, path, before.listBasesOrZero()...); !isOld || err != nil {
			return !isOld, err
		}
	}
	return false, nil
}

// hasVersionOf reports whether commit has the same entry at path as one of others.
func (c *PushCheck) hasVersionOf(commit oid.ID, path string, others ...oid.ID) (bool, error) {
	version, err := c.findVersion(commit, path)
	if err != nil {
		return false, err
	}
	for _, other := range others {
		if otherVersion, err := c.findVersion(other, path); otherVersion == version || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

func (c *PushCheck) findVersion(commit oid.ID, path string) (gitstore.Entry, error) {
	if commit.IsZero() {
		return gitstore.Entry{}, nil
	}
	return c.objects.Git.FindEntry(commit, path)
}

// containsAll reports whether each of commits is an ancestor of tip. A tip that a forced update removed may have been collected.
func (c *PushCheck) containsAll(tip oid.ID, commits ...oid.ID) (bool, error) {
	if !c.objects.Git.HasObject(tip) {
		return len(commits) == 0, nil
	}
	for _, commit := range commits {
		if isAncestor, err := c.objects.Git.IsAncestor(commit, tip); !isAncestor || err != nil {
			return false, err
		}
	}
	return true, nil
}

// listUndecidedVersions returns the selected files whose version the tip of branch has from a commit in the history of
// source, although that version was not at source's tip when it gained that commit. defaultTrunk stands for what source had at its creation.
func (c *PushCheck) listUndecidedVersions(branch lineage, source, defaultTrunk trunk, isSelected func(path string) bool) (map[string]bool, error) {
	type step struct {
		commit oid.ID
		source trunk
	}
	var steps []step
	for _, base := range branch.bases {
		steps = append(steps, step{base, source})
	}
	isDecided, isUndecided, isVisited := map[string]bool{}, map[string]bool{}, map[step]bool{}
	for ; len(steps) > 0; steps = steps[1:] {
		next := steps[0]
		if isVisited[next] || next.commit == next.source.tip {
			continue
		}
		isVisited[next] = true
		landing, err := c.findLanding(next.source, next.commit)
		if err != nil {
			return nil, err
		}
		if landing.Before.IsZero() && landing.Ref != "" && landing.Kind != api.PushKindImport && next.source != defaultTrunk {
			landing.Before, next.source = defaultTrunk.tip, defaultTrunk
		}
		// The history from before the log, and an admin's import, count as decided.
		if !c.objects.Git.HasObject(landing.Before) || landing.Kind == api.PushKindImport || landing.After == next.commit {
			continue
		}
		gained, err := c.findLineage(next.commit, landing.Before)
		if err != nil {
			return nil, err
		}
		err = c.visitOwnChanges(gained, isSelected, func(path string) error {
			if isTaken, err := c.hasVersionOf(branch.tip, path, next.commit); !isTaken || err != nil {
				return err
			}
			wasAtTip, err := c.hasVersionOf(branch.tip, path, landing.After, source.tip)
			if wasAtTip {
				isDecided[path] = true
			} else {
				isUndecided[path] = true
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, base := range gained.bases {
			steps = append(steps, step{base, next.source})
		}
	}
	maps.DeleteFunc(isUndecided, func(path string, _ bool) bool { return isDecided[path] })
	return isUndecided, nil
}

// findLanding returns the entry of the push log in which source gained commit, by bisection. It is zero if the log begins later.
func (c *PushCheck) findLanding(source trunk, commit oid.ID) (landing state.PushRecord, _ error) {
	// Every entry of source below low lacks commit before its update, and every one from high on has it.
	for low, high := uint64(0), c.objects.View.GetSequence()+1; low < high; {
		middle := low + (high-low)/2
		sequence, record := c.findPushRecord(source.ref, middle, high)
		hadCommit, err := c.containsAll(record.Before, commit)
		if err != nil {
			return landing, err
		}
		if sequence == high || hadCommit {
			high = middle
		} else {
			low, landing = sequence+1, record
		}
	}
	if landing.Ref == "" {
		return landing, nil
	}
	// An earlier submit of the same batch, or a provisional push, has no entry yet.
	isLogged, err := c.containsAll(landing.After, commit)
	if !isLogged {
		landing = state.PushRecord{Ref: source.ref, Before: landing.After, After: source.tip}
	}
	return landing, err
}

// findPushRecord returns the first entry of refName whose sequence number is at least start, or end if there is none below that.
func (c *PushCheck) findPushRecord(refName string, start, end uint64) (sequence uint64, _ state.PushRecord) {
	after := state.LogPosition{}
	if start > 0 {
		after = state.LogPosition{Sequence: start - 1, Index: math.MaxUint64}
	}
	for position, record := range c.objects.Keys.PushLog().Scan(c.objects.View, after) {
		if position.Sequence >= end {
			break
		}
		if record.Ref == refName {
			return position.Sequence, record
		}
	}
	return end, state.PushRecord{}
}
