package retraction

import (
	"maps"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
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
	scope  chain.Scope
	oldTip oid.ID
	// tips are those of all branches of the scope. It is nil until a file needs them.
	tips        []oid.ID
	lookupCount int
}

// ListOrphanedEdits returns the heads that a committed deletion or forced update took off their last branch. It
// reads only the commits that the branch lost, so its cost does not grow with the edited files of the scope.
// If it reaches maxTipLookups, it omits the remaining files, and isComplete is false.
func ListOrphanedEdits(rules chain.Rules, branch chain.BranchPlan) (groups []OrphanedEdits, isComplete bool, err error) {
	scope, err := rules.GetExistingScope(branch.Scope)
	if err != nil {
		return nil, false, err
	}
	keptTips := []oid.ID{scope.TrunkTip}
	if !branch.NewTip.IsZero() {
		keptTips = append(keptTips, branch.NewTip)
	}
	keys, err := listKeysChangedOnlyIn(overlay.New(rules), branch.OldTip, keptTips)
	if err != nil {
		return nil, false, err
	}
	search := strandSearch{scope: scope, oldTip: branch.OldTip}
	pathsByBranch := map[string][]string{}
	var partialEdits []OrphanedEdits
	for ; len(keys) > 0 && search.lookupCount < maxTipLookups; keys = keys[1:] {
		fileChain, err := rules.OpenChain(scope, keys[0])
		if err != nil {
			return nil, false, err
		}
		edits, err := search.listLostEdits(fileChain)
		if err != nil {
			return nil, false, err
		}
		liveCount, err := search.countLiveEdits(fileChain, edits)
		switch origin, path := fileChain.Record.Head.Branch, fileChain.Record.Path; {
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
func (s *strandSearch) listLostEdits(fileChain *chain.FileChain) ([]chain.Link, error) {
	head := fileChain.Record.Head
	if head.IsBase() {
		return nil, nil
	}
	if position, err := fileChain.GetCommitPosition(s.oldTip); err != nil || position != head.Index {
		return nil, err
	}
	trunkPosition, err := fileChain.GetCommitPosition(s.scope.TrunkTip)
	if err != nil {
		return nil, err
	}
	edits, err := fileChain.ListEdits(trunkPosition, head.Index)
	start := len(edits)
	for start > 0 && edits[start-1].Branch == head.Branch {
		start--
	}
	return edits[start:], err
}

// countLiveEdits returns the number of edits, which are in ascending order, that some branch contains.
func (s *strandSearch) countLiveEdits(fileChain *chain.FileChain, edits []chain.Link) (count int, err error) {
	if s.tips == nil && len(edits) > 0 {
		if s.tips, err = fileChain.Rules.Ledger.ListBranchTips(s.scope.Name); err != nil {
			return 0, err
		}
	}
	for index := 0; index < len(s.tips) && count < len(edits); index++ {
		s.lookupCount++
		at, err := fileChain.Rules.ReadSnapshot(s.tips[index], fileChain.File.Key)
		if err != nil {
			return 0, err
		}
		for editIndex := count; editIndex < len(edits); editIndex++ {
			isAtLink, err := fileChain.IsAtLink(at, edits[editIndex])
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
func ContainsHead(rules chain.Rules, file chain.FileID, commit oid.ID) (bool, error) {
	at, fileChain, err := rules.OpenFile(file, commit)
	if err != nil {
		return false, err
	}
	return fileChain.ContainsHead(at)
}

// listKeysChangedOnlyIn returns the keys that the commits change which tip has and otherTips lack.
// It skips merges: they bring in the trunk's changes, and edit only files that one side changed.
func listKeysChangedOnlyIn(state *overlay.Overlay, tip oid.ID, otherTips []oid.ID) ([]filekey.Key, error) {
	commits, err := state.ListCommits(tip, func(commit oid.ID) (bool, error) {
		return sets.ContainsMatch(otherTips, func(other oid.ID) (bool, error) { return state.History.IsAncestor(commit, other) })
	})
	if err != nil {
		return nil, err
	}
	var keys sets.Ordered[filekey.Key]
	for _, id := range commits {
		commit, err := state.History.ReadCommit(id)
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
		err = state.History.Diff(parent, id, func(change chain.Change) error {
			keys.Add(filekey.FromPath(change.Path))
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return keys.Values, nil
}
