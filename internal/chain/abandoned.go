package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// UnlandedRetract is a request to void the edits of some files that the scope's trunk lacks.
type UnlandedRetract struct {
	Scope string
	Keys  []filekey.Key
	// Branch and Author, unless they are empty, select only the links that have them.
	Branch, Author string
	User           string
	IsAdmin        bool
}

func (u UnlandedRetract) matchesLink(link Link) bool {
	return (u.Branch == "" || link.Branch == u.Branch) && (u.Author == "" || link.Author == u.Author)
}

// EvaluateUnlandedRetract voids as many of the selected links as the rules of EvaluateRetract allow, so
// that one held file does not keep a whole branch blocking. It returns a violation for each file in which
// a selected link stays live. The files that moves connect are voided together or not at all.
func (r Rules) EvaluateUnlandedRetract(request UnlandedRetract) ([]FileUpdate, []Violation, error) {
	run, err := r.newRetraction(request.Scope)
	if err != nil {
		return nil, nil, err
	}
	var builtUpon []Violation
	for _, key := range request.Keys {
		violation, err := run.selectUnlandedLinks(key, request)
		if err != nil {
			return nil, nil, err
		}
		if violation.Cause != "" {
			builtUpon = append(builtUpon, violation)
		}
	}
	updates, err := run.voidSelectedLinks(Retract{User: request.User, IsAdmin: request.IsAdmin})
	if err != nil {
		return nil, nil, err
	}
	refusedGroups := map[filekey.Key]bool{}
	for _, file := range run.refusedFiles.values {
		refusedGroups[run.moveGroups.findRoot(file.Key)] = true
	}
	updates = slices.DeleteFunc(updates, func(update FileUpdate) bool {
		isRefused := refusedGroups[run.moveGroups.findRoot(update.File.Key)]
		if isRefused {
			run.refuseFile(update.File.Key, Violation{Cause: CausePartOfKeptMove, Path: update.Record.Path})
		}
		return isRefused
	})
	for _, violation := range builtUpon {
		run.refuseFile(filekey.FromPath(violation.Path), violation)
	}
	return updates, run.violations, nil
}

// selectUnlandedLinks adds the trailing links of key that match request and that the trunk lacks.
// It returns a violation if another matching link lies below a link that does not match.
func (r *retraction) selectUnlandedLinks(key filekey.Key, request UnlandedRetract) (Violation, error) {
	chain, trunkPosition, err := r.locateTrunk(key)
	if err != nil {
		return Violation{}, err
	}
	links, err := chain.listEdits(trunkPosition, chain.record.Head.Index)
	if err != nil {
		return Violation{}, err
	}
	for ; len(links) > 0 && request.matchesLink(links[len(links)-1]); links = links[:len(links)-1] {
		r.addLink(fileLink{key, links[len(links)-1].Index})
	}
	if !slices.ContainsFunc(links, request.matchesLink) {
		return Violation{}, nil
	}
	return Violation{Cause: CauseBuiltUpon, Path: chain.record.Path, Link: &links[len(links)-1]}, nil
}

// keyGroups is a disjoint-set forest. A key without an entry is the root of its group.
type keyGroups map[filekey.Key]filekey.Key

func (g keyGroups) findRoot(key filekey.Key) filekey.Key {
	root := key
	for g[root] != "" {
		root = g[root]
	}
	for key != root {
		parent := g[key]
		g[key], key = root, parent
	}
	return root
}

func (g keyGroups) joinGroups(left, right filekey.Key) {
	if leftRoot, rightRoot := g.findRoot(left), g.findRoot(right); leftRoot != rightRoot {
		g[leftRoot] = rightRoot
	}
}

// ListStrandedPaths returns the files whose head an accepted deletion or forced update took off the branch
// that it was pushed to, and that the trunk lacks. Those heads block every other branch of the scope. It reads
// only the commits that the branch lost, so its cost does not grow with the number of edited files in the scope.
func (r Rules) ListStrandedPaths(branch BranchPlan) ([]string, error) {
	scope, err := r.getExistingScope(branch.Scope)
	if err != nil {
		return nil, err
	}
	keptTips := []oid.ID{scope.TrunkTip}
	if !branch.NewTip.IsZero() {
		keptTips = append(keptTips, branch.NewTip)
	}
	keys, err := newEvaluation(r, Push{}).listKeysChangedOnlyIn(branch.OldTip, keptTips)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, key := range keys {
		chain, err := r.openChain(scope, key)
		if err != nil {
			return nil, err
		}
		if head := chain.record.Head; head.IsBase() || head.Branch != branch.Branch {
			continue
		}
		isKept, err := containsMatch(keptTips, func(tip oid.ID) (bool, error) {
			at, err := r.readSnapshot(tip, key)
			if err != nil {
				return false, err
			}
			return chain.containsHead(at)
		})
		if err != nil {
			return nil, err
		}
		if !isKept {
			paths = append(paths, chain.record.Path)
		}
	}
	slices.Sort(paths)
	return paths, nil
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
