package chain

import (
	"maps"
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// maxTipLookups bounds the files that ListOrphanedEdits reads at the tips of other branches.
const maxTipLookups = 250_000

// OrphanedEdits are heads that no branch contains, so that they block the whole scope.
type OrphanedEdits struct {
	// Branch is the branch to which the heads were pushed.
	Branch string
	Paths  []string
	// FirstRevision is set for a single path if a branch has one of its earlier unlanded edits from Branch.
	// It is the revision of the first edit that no branch has.
	FirstRevision oid.ID
}

// strandSearch looks for the edits of one branch's old tip on the branches that remain.
type strandSearch struct {
	scope  Scope
	oldTip oid.ID
	// tips are those of all branches of the scope. It is nil until a file needs them.
	tips        []oid.ID
	lookupCount int
}

// ListOrphanedEdits returns the heads that a committed deletion or forced update took off their last branch. It
// reads only the commits that the branch lost, so its cost does not grow with the edited files of the scope.
// If it reaches maxTipLookups, it omits the remaining files, and isComplete is false.
func (r Rules) ListOrphanedEdits(branch BranchPlan) (groups []OrphanedEdits, isComplete bool, err error) {
	scope, err := r.getExistingScope(branch.Scope)
	if err != nil {
		return nil, false, err
	}
	keptTips := []oid.ID{scope.TrunkTip}
	if !branch.NewTip.IsZero() {
		keptTips = append(keptTips, branch.NewTip)
	}
	keys, err := newEvaluation(r, Push{}).listKeysChangedOnlyIn(branch.OldTip, keptTips)
	if err != nil {
		return nil, false, err
	}
	search := strandSearch{scope: scope, oldTip: branch.OldTip}
	pathsByBranch := map[string][]string{}
	var partialEdits []OrphanedEdits
	for ; len(keys) > 0 && search.lookupCount < maxTipLookups; keys = keys[1:] {
		chain, err := r.openChain(scope, keys[0])
		if err != nil {
			return nil, false, err
		}
		edits, err := search.listLostEdits(chain)
		if err != nil {
			return nil, false, err
		}
		liveCount, err := search.countLiveEdits(chain, edits)
		switch origin, path := chain.record.Head.Branch, chain.record.Path; {
		case err != nil:
			return nil, false, err
		case liveCount == len(edits):
		case liveCount == 0:
			pathsByBranch[origin] = append(pathsByBranch[origin], path)
		default:
			partialEdits = append(partialEdits, OrphanedEdits{origin, []string{path}, edits[liveCount].Revision})
		}
	}
	for _, origin := range slices.Sorted(maps.Keys(pathsByBranch)) {
		slices.Sort(pathsByBranch[origin])
		groups = append(groups, OrphanedEdits{Branch: origin, Paths: pathsByBranch[origin]})
	}
	return append(groups, partialEdits...), len(keys) == 0, nil
}

// listLostEdits returns the links that a retract of the head's branch would void, if the old tip contains the head.
func (s *strandSearch) listLostEdits(chain *fileChain) ([]Link, error) {
	head := chain.record.Head
	if head.IsBase() {
		return nil, nil
	}
	if position, err := chain.getCommitPosition(s.oldTip); err != nil || position != head.Index {
		return nil, err
	}
	trunkPosition, err := chain.getCommitPosition(s.scope.TrunkTip)
	if err != nil {
		return nil, err
	}
	edits, err := chain.listEdits(trunkPosition, head.Index)
	start := len(edits)
	for start > 0 && edits[start-1].Branch == head.Branch {
		start--
	}
	return edits[start:], err
}

// countLiveEdits returns the number of edits, which are in ascending order, that some branch contains.
func (s *strandSearch) countLiveEdits(chain *fileChain, edits []Link) (count int, err error) {
	if s.tips == nil && len(edits) > 0 {
		if s.tips, err = chain.rules.Ledger.ListBranchTips(s.scope.Name); err != nil {
			return 0, err
		}
	}
	for index := 0; index < len(s.tips) && count < len(edits); index++ {
		s.lookupCount++
		at, err := chain.rules.readSnapshot(s.tips[index], chain.file.Key)
		if err != nil {
			return 0, err
		}
		for editIndex := count; editIndex < len(edits); editIndex++ {
			isAtLink, err := chain.isAtLink(at, edits[editIndex])
			if err != nil {
				return 0, err
			}
			if isAtLink {
				count = editIndex + 1
			}
		}
		if count == len(edits) {
			// A branch that has one of the edits is likely to have the next file's too.
			s.tips[0], s.tips[index] = s.tips[index], s.tips[0]
		}
	}
	return count, nil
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
