package chain

import (
	"maps"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// maxBranchSearches bounds the files for which ListStrandedEdits looks at every branch of the scope. It starts
// with the oldest edits, and a branch that has merged one of those nearly always has the others that it merged.
const maxBranchSearches = 4

// StrandedEdits are heads that no branch contains, so that they block the whole scope.
type StrandedEdits struct {
	// Branch is the branch to which the heads were pushed.
	Branch string
	Paths  []string
	// IsWholeBranch is set if Branch is deleted, and none of its other unlanded heads was found on a branch.
	IsWholeBranch bool
}

// strandSearch looks for the heads of one branch's old tip on the branches that remain.
type strandSearch struct {
	scope  Scope
	oldTip oid.ID
	// keptTips has the trunk's tip first, and then the tips that are known to have edits of oldTip.
	keptTips    []oid.ID
	searchCount int
	// hasLiveEdits is keyed by the Branch of a head that a branch other than the trunk contains.
	hasLiveEdits map[string]bool
}

// ListStrandedEdits returns the heads that a committed deletion or forced update took off their last branch. It
// reads only the commits that the branch lost, so its cost does not grow with the edited files of the scope.
func (r Rules) ListStrandedEdits(branch BranchPlan) ([]StrandedEdits, error) {
	scope, err := r.getExistingScope(branch.Scope)
	if err != nil {
		return nil, err
	}
	search := strandSearch{
		scope: scope, oldTip: branch.OldTip, keptTips: []oid.ID{scope.TrunkTip}, hasLiveEdits: map[string]bool{},
	}
	if !branch.NewTip.IsZero() {
		search.keptTips = append(search.keptTips, branch.NewTip)
	}
	keys, err := newEvaluation(r, Push{}).listKeysChangedOnlyIn(branch.OldTip, search.keptTips)
	if err != nil {
		return nil, err
	}
	pathsByBranch := map[string][]string{}
	for _, key := range keys {
		chain, err := r.openChain(scope, key)
		if err != nil {
			return nil, err
		}
		isStranded, err := search.checkHead(chain)
		if err != nil {
			return nil, err
		}
		if origin := chain.record.Head.Branch; isStranded {
			pathsByBranch[origin] = append(pathsByBranch[origin], chain.record.Path)
		}
	}
	var groups []StrandedEdits
	for _, origin := range slices.Sorted(maps.Keys(pathsByBranch)) {
		_, exists, err := r.Ledger.GetBranch(origin)
		if err != nil {
			return nil, err
		}
		slices.Sort(pathsByBranch[origin])
		isWhole := !exists && !search.hasLiveEdits[origin]
		groups = append(groups, StrandedEdits{Branch: origin, Paths: pathsByBranch[origin], IsWholeBranch: isWhole})
	}
	return groups, nil
}

// checkHead reports whether the old tip contains the head of chain, and no branch does.
func (s *strandSearch) checkHead(chain *fileChain) (isStranded bool, err error) {
	if chain.record.Head.IsBase() {
		return false, nil
	}
	tip, err := chain.findTipWithHead([]oid.ID{s.oldTip})
	if err != nil || tip.IsZero() {
		return false, err
	}
	tip, err = chain.findTipWithHead(s.keptTips)
	if err == nil && tip.IsZero() && s.searchCount < maxBranchSearches {
		s.searchCount++
		tip, err = chain.findBranchWithHead()
		if !tip.IsZero() {
			s.keptTips = append(s.keptTips, tip)
		}
	}
	if !tip.IsZero() && tip != s.scope.TrunkTip {
		s.hasLiveEdits[chain.record.Head.Branch] = true
	}
	return tip.IsZero(), err
}

// findBranchWithHead returns the tip of a branch of the scope that contains the head, or oid.Zero.
func (c *fileChain) findBranchWithHead() (oid.ID, error) {
	tips, err := c.rules.Ledger.ListBranchTips(c.file.Scope)
	if err != nil {
		return oid.Zero, err
	}
	return c.findTipWithHead(tips)
}

// findTipWithHead returns the first of tips that contains the head, or oid.Zero.
func (c *fileChain) findTipWithHead(tips []oid.ID) (oid.ID, error) {
	for _, tip := range tips {
		at, err := c.rules.readSnapshot(tip, c.file.Key)
		if err != nil {
			return oid.Zero, err
		}
		hasHead, err := c.containsHead(at)
		if err != nil || hasHead {
			return tip, err
		}
	}
	return oid.Zero, nil
}

// ContainsHead reports whether commit contains the head of file. It reads no other link, unlike GetPosition.
func (r Rules) ContainsHead(file FileID, commit oid.ID) (bool, error) {
	at, chain, err := r.openFile(file, commit)
	if err != nil {
		return false, err
	}
	return chain.containsHead(at)
}

// listKeysChangedOnlyIn returns the keys that the commits change which tip has and otherTips lack.
// It skips merges: they bring in the trunk's changes, and edit only files that one side changed.
func (e *evaluation) listKeysChangedOnlyIn(tip oid.ID, otherTips []oid.ID) ([]filekey.Key, error) {
	commits, err := e.listCommits(tip, func(commit oid.ID) (bool, error) {
		return containsMatch(otherTips, func(other oid.ID) (bool, error) { return e.History.IsAncestor(commit, other) })
	})
	if err != nil {
		return nil, err
	}
	var keys orderedSet[filekey.Key]
	for _, id := range commits {
		commit, err := e.History.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if len(commit.Parents) > 1 {
			continue
		}
		parent := oid.Zero
		if len(commit.Parents) == 1 {
			parent = commit.Parents[0]
		}
		err = e.History.Diff(parent, id, func(change Change) error {
			keys.add(filekey.FromPath(change.Path))
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return keys.values, nil
}
