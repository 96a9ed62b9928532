package chain

import (
	"slices"

	"causal.example/causal/internal/filekey"
)

// importer is an evaluation that turns the violations of each branch into
// forks and clashes instead of a refusal.
type importer struct {
	*evaluation
	forks []Fork
	// forkIndexes maps each forked file to its index in forks.
	forkIndexes  map[FileID]int
	clashes      []Violation
	clashedFiles orderedSet[FileID]
}

// PlanImport accepts all history of push.Updates, and adopts the unlanded edits
// of each file as its chain if they form one line. Trunks go first, because
// they define link 0. A branch whose fork point is in several scopes other than
// DefaultScope joins the first by name.
//
// It returns a *Refusal only for invalid attributes or for a cause that
// concerns a branch.
func (r Rules) PlanImport(push Push) (*ImportPlan, error) {
	push.IsAdmin, push.Overwrite = true, true
	run := &importer{evaluation: newEvaluation(r, push), forkIndexes: map[FileID]int{}}
	run.isImport = true
	branches, err := run.startPush()
	if err != nil {
		return nil, err
	}
	if err := run.collectViolations(); err != nil {
		return nil, err
	}
	var ordinary []BranchPlan
	for _, branch := range branches {
		group := ordinaryGroup
		if branch.Scope != "" {
			if group, err = run.assignGroup(&branch); err != nil {
				return nil, err
			}
		}
		if group == ordinaryGroup {
			ordinary = append(ordinary, branch)
		} else if err := run.importBranch(branch); err != nil {
			return nil, err
		}
	}
	for _, branch := range ordinary {
		if err := run.importBranch(branch); err != nil {
			return nil, err
		}
	}
	for file, index := range run.forkIndexes {
		run.forks[index].Branches = run.listForkBranches(file)
	}
	return &ImportPlan{Plan: *run.buildPlan(run.forkIndexes), Forks: run.forks, Clashes: run.clashes}, nil
}

func (i *importer) importBranch(branch BranchPlan) error {
	if _, err := i.assignGroup(&branch); err != nil {
		return err
	}
	// Each branch gets the search limit that a push of it alone would have.
	i.searchedCommitCount = 0
	if err := i.checkBranch(branch); err != nil {
		return err
	}
	return i.collectViolations()
}

// collectViolations consumes the violations of the branch that was checked last.
func (i *importer) collectViolations() error {
	violations := i.violations
	i.violations, i.refusedFiles = nil, orderedSet[FileID]{}
	for _, violation := range violations {
		file := FileID{violation.Scope, filekey.FromPath(violation.Path)}
		if violation.Cause == CauseKeyClash {
			if i.clashedFiles.add(file) {
				i.clashes = append(i.clashes, violation)
			}
			continue
		}
		isResolved, err := i.isResolved(file, i.plan.Branches[len(i.plan.Branches)-1])
		if err != nil {
			return err
		}
		if isResolved {
			continue
		}
		if _, isForked := i.forkIndexes[file]; !isForked {
			i.forkIndexes[file] = len(i.forks)
			i.forks = append(i.forks, Fork{Scope: file.Scope, Path: violation.Path})
		}
		fork := &i.forks[i.forkIndexes[file]]
		fork.Branches = append(fork.Branches, violation.Branch)
	}
	return nil
}

// isResolved reports whether an edit outside the chain left nothing unlanded:
// the branch ends on the chain, or with content that the trunk once had.
func (i *importer) isResolved(file FileID, branch BranchPlan) (bool, error) {
	scope := i.scopes[file.Scope]
	tip, err := i.readSnapshot(branch.NewTip, file.Key)
	if err != nil {
		return false, err
	}
	chain, err := i.getChain(scope, file.Key, tip)
	if err != nil {
		return false, err
	}
	if position, err := chain.getPosition(tip); err != nil || position != OffChain {
		return true, err
	}
	if tip.getContent().IsZero() || branch.IsTrunk {
		return false, nil
	}
	result, err := i.searchHistory(scope.TrunkTip, file.Key, tip.getContent())
	return result == blobFound, err
}

// listForkBranches returns the branches that left the chain of file and those
// whose edits were on it, or the trunk if there are no such edits.
func (i *importer) listForkBranches(file FileID) []string {
	branches := i.forks[i.forkIndexes[file]].Branches
	if !i.editedFiles.contains(file) {
		branches = append(branches, i.scopes[file.Scope].Trunk)
	} else {
		for _, link := range i.chains[file].newLinks {
			if link.Index > 0 {
				branches = append(branches, link.Branch)
			}
		}
	}
	slices.Sort(branches)
	return slices.Compact(branches)
}
