package pushcheck

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// A merge of the trunk differs from its other parent in every file that the trunk
// changed, and nearly none of those can discard anything. Let fork be the newest trunk
// commit that the merge has. A file needs no check if
//
//  1. the merge, fork and the trunk's tip have the same entries, and
//  2. each parent has the entries of its merge base with fork, and
//  3. no commit that only the merge or only the trunk's tip has is a link or an anchor of the file, and
//  4. ListRetractedReverts has not listed the file.
//
// By 2 and 3 a parent is at the position of its merge base, and by invariant 4 fork is no
// lower. By 1 and 3 fork is at the trunk's position, so its content is neither void nor
// formerly mergeable. Invariant 4 does not cover commits that came from another scope
// unchecked, so a merge that depends on one gets the full check.
//
// Nor does it cover a branch that lands at a retracted revert, which condition 4 excludes.
//
// For Push.SubmitMerge, fork is the old tip, on any branch. Only condition 3 and the files that the merge changes
// there are examined. Any other file has the content, links and anchors of fork, so it stays at the position of fork.

const (
	// firstSearchBudget is the number of commits and changes that each way to
	// list a merge's files gets at first. Each further round has searchBudgetFactor times more.
	firstSearchBudget  = 1024
	searchBudgetFactor = 4
	// maxSearchBudget bounds the memory of a search. A larger merge gets the full check.
	maxSearchBudget = 1 << 20
)

var (
	errSearchBudgetSpent = errors.New("the search has spent its budget")
	errNeedsFullCheck    = errors.New("the merge needs the full check")
)

// trunkMergeSearch lists the files of one merge that fail a condition above.
type trunkMergeSearch struct {
	*Evaluation
	step *step
	fork oid.ID
	// remainingBudget counts the commits and changes that the search may still read.
	remainingBudget int
	keys            sets.Ordered[filekey.Key]
}

// listTrunkMergeChanges returns the changes of step that need a check, or nil if all do.
// An old fork can make the search longer than the full diff, so the two alternate
// with a growing budget, and the cost is a constant multiple of the lower one.
func (e *Evaluation) listTrunkMergeChanges(step *step) (*stepChanges, error) {
	fork, err := e.findTrunkFork(step)
	if err != nil || fork.IsZero() {
		return nil, err
	}
	for budget := firstSearchBudget; budget <= maxSearchBudget; budget *= searchBudgetFactor {
		search := &trunkMergeSearch{Evaluation: e, step: step, fork: fork, remainingBudget: budget}
		switch changes, err := search.listChanges(); {
		case err == nil:
			return changes, nil
		case errors.Is(err, errNeedsFullCheck):
			return nil, nil
		case !errors.Is(err, errSearchBudgetSpent):
			return nil, err
		}
		search.remainingBudget = budget
		if err := search.measureFullDiff(); !errors.Is(err, errSearchBudgetSpent) {
			return nil, err
		}
	}
	return nil, nil
}

// findTrunkFork returns the newest trunk commit in the history of step, or oid.Zero if
// step is no merge with one such commit, or brings in none that its parents lack.
func (e *Evaluation) findTrunkFork(step *step) (oid.ID, error) {
	if !e.Push.SkipsTrunkChanges || !step.isMerge || slices.Contains(step.parents, oid.Zero) {
		return oid.Zero, nil
	}
	if e.isSubmitMerge(step) {
		return step.parents[0], nil
	}
	if !step.isNewCommit && (step.parents[0] == step.commit || step.parents[0] == step.scope.TrunkTip) {
		return oid.Zero, nil
	}
	forks, err := e.History.FindMergeBases(step.commit, step.scope.TrunkTip)
	if err != nil || len(forks) != 1 {
		return oid.Zero, err
	}
	isBehind, err := sets.ContainsMatch(step.parents, func(parent oid.ID) (bool, error) {
		hasFork, err := e.History.IsAncestor(forks[0], parent)
		return !hasFork, err
	})
	if err != nil || !isBehind {
		return oid.Zero, err
	}
	return forks[0], nil
}

func (e *Evaluation) isSubmitMerge(step *step) bool {
	isSubmit := step.commit == e.Push.SubmitMerge && step.spansUpdate
	return step.isNewCommit && (isSubmit || slices.Contains(e.Push.ReplayMerges, step.commit))
}

func (s *trunkMergeSearch) spendBudget(count int) error {
	if s.remainingBudget -= count; s.remainingBudget < 0 {
		return errSearchBudgetSpent
	}
	return nil
}

func (s *trunkMergeSearch) measureFullDiff() error {
	for _, parent := range s.step.parents {
		if err := s.History.Diff(parent, s.step.commit, func(chain.Change) error { return s.spendBudget(1) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *trunkMergeSearch) collectKeys() error {
	if s.isSubmitMerge(s.step) {
		if err := s.addReusedKeys(s.step.commit); err != nil {
			return err
		}
		return s.addChangedKeys(s.fork, s.step.commit)
	}
	if err := s.requireShortCheck(s.fork); err != nil {
		return err
	}
	if err := s.addCommitKeys(oid.Zero); err != nil {
		return err
	}
	for _, commit := range []oid.ID{s.step.commit, s.step.scope.TrunkTip} {
		if err := s.addReusedKeys(commit); err != nil {
			return err
		}
		if err := s.addChangedKeys(s.fork, commit); err != nil {
			return err
		}
	}
	for _, parent := range s.step.parents {
		if parent == s.fork {
			continue
		}
		bases, err := s.History.FindMergeBases(parent, s.fork)
		if err != nil || len(bases) != 1 {
			return cmp.Or(err, errNeedsFullCheck)
		}
		if err := s.requireShortCheck(bases[0]); err != nil {
			return err
		}
		if err := s.addChangedKeys(bases[0], parent); err != nil {
			return err
		}
	}
	return nil
}

func (s *trunkMergeSearch) addChangedKeys(oldCommit, newCommit oid.ID) error {
	return s.History.Diff(oldCommit, newCommit, func(change chain.Change) error {
		s.keys.Add(filekey.FromPath(change.Path))
		return s.spendBudget(1)
	})
}

// addReusedKeys covers condition 3 for the commits that tip has and fork lacks.
// Any other link of theirs has content that no older commit has.
func (s *trunkMergeSearch) addReusedKeys(tip oid.ID) error {
	commits, err := s.ListCommits(tip, func(commit oid.ID) (bool, error) {
		if err := s.spendBudget(1); err != nil {
			return false, err
		}
		return s.History.IsAncestor(commit, s.fork)
	})
	if err != nil {
		return err
	}
	for _, commit := range commits {
		if err := s.requireShortCheck(commit); err != nil {
			return err
		}
		if err := s.addCommitKeys(commit); err != nil {
			return err
		}
	}
	return nil
}

// addCommitKeys adds the files that have a Reuse at commit. For oid.Zero, that covers condition 4.
func (s *trunkMergeSearch) addCommitKeys(commit oid.ID) error {
	keys, err := s.ListReusedKeys(s.step.scope.Name, commit)
	if err != nil {
		return err
	}
	for _, key := range keys {
		s.keys.Add(key)
	}
	return s.spendBudget(len(keys))
}

// requireShortCheck returns errNeedsFullCheck unless commit entered the scope checked, with all its Reuses.
func (s *trunkMergeSearch) requireShortCheck(commit oid.ID) error {
	standing, isIncoming := s.IncomingStandings[commit]
	if !isIncoming {
		if isAllowed, err := s.Ledger.AllowsShortCheck(s.step.scope.Name, commit); err != nil || !isAllowed {
			return cmp.Or(err, errNeedsFullCheck)
		}
		standing = s.Standings[chain.ScopedCommit{Commit: commit, Scope: s.step.scope.Name}]
	}
	if standing != chain.StandingChecked {
		return errNeedsFullCheck
	}
	return nil
}

// markBypassedCommits records a second Membership for each unlanded commit of the scope that an unchecked
// commit of incoming descends from. The trunk can get such a commit without its edits, so it is no safe merge base.
func (u update) markBypassedCommits(incoming []oid.ID) error {
	var marked sets.Ordered[oid.ID]
	for _, id := range incoming {
		if u.IncomingStandings[id] == chain.StandingChecked {
			continue
		}
		commit, err := u.History.ReadCommit(id)
		if err != nil {
			return err
		}
		for _, parent := range commit.Parents {
			if _, isIncoming := u.IncomingStandings[parent]; isIncoming {
				continue
			}
			if err := u.markUnlandedAncestors(parent, &marked); err != nil {
				return err
			}
		}
	}
	return nil
}

func (u update) markUnlandedAncestors(tip oid.ID, marked *sets.Ordered[oid.ID]) error {
	commits, err := u.ListCommits(tip, func(commit oid.ID) (bool, error) {
		if !marked.Add(commit) {
			return true, nil
		}
		return u.History.IsAncestor(commit, u.scope.TrunkTip)
	})
	if err != nil {
		return err
	}
	standings, err := u.listStandings(commits)
	for index, standing := range standings {
		if standing == chain.StandingChecked {
			u.addMembership(chain.Membership{Commit: commits[index], Scope: u.scope.Name, Standing: standing})
		}
	}
	return err
}

// listChanges returns the changes of the files that fail a condition, in the order of the full diff.
func (s *trunkMergeSearch) listChanges() (*stepChanges, error) {
	if err := s.collectKeys(); err != nil {
		return nil, err
	}
	var changes []parentChange
	for _, key := range s.keys.Values {
		result, err := s.ReadSnapshot(s.step.commit, key)
		if err != nil {
			return nil, err
		}
		parents, err := s.ReadSnapshots(s.step.parents, key)
		if err != nil {
			return nil, err
		}
		changeCount := len(changes)
		for parentIndex, parent := range parents {
			for _, change := range chain.DiffEntries(parent.Entries, result.Entries) {
				changes = append(changes, parentChange{change, parentIndex})
			}
		}
		file := fileChange{key: key, result: result, parents: parents}
		if err := s.requireCompleteMoves(file, len(changes) > changeCount); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(changes, func(left, right parentChange) int {
		return cmp.Or(left.parentIndex-right.parentIndex, strings.Compare(left.Path, right.Path))
	})
	listed := newStepChanges()
	listed.omitsTrunkChanges = true
	for _, change := range changes {
		listed.addChange(change)
	}
	return listed, nil
}

// requireCompleteMoves returns errNeedsFullCheck if a file that the merge takes from the trunk can need a link of file
// that the merge lacks: file has moves, and either a parent is at a void link, or it is unchanged and differs from fork.
func (s *trunkMergeSearch) requireCompleteMoves(file fileChange, isChanged bool) error {
	fileChain, err := s.GetChain(s.step.scope, file.key, file.parents...)
	if err != nil || !fileChain.Record.HasMoves {
		return err
	}
	parents, err := fileChain.LocateParents(file.parents)
	if err != nil || len(parents.VoidIndexes) > 0 {
		return cmp.Or(err, errNeedsFullCheck)
	}
	fork, err := s.ReadSnapshot(s.fork, file.key, file.parents...)
	if err != nil || isChanged || fork.HasSameContent(file.result) {
		return err
	}
	return errNeedsFullCheck
}

func (e *Evaluation) addReuse(file chain.FileID, commit oid.ID) {
	e.AddReusedKey(file, commit)
	e.plan.Reuses = append(e.plan.Reuses, chain.Reuse{File: file, Commit: commit})
}
