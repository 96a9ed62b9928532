package plans

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/closure"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// takeConflictsWhole runs checkPlannedTree on plan. It takes the paths of each finding whole from one revision of the
// plan, if that lowers none of them, and otherwise lists them in plan.Conflicts.
func (p *carryPlanner) takeConflictsWhole(plan *CarryPlan) error {
	if len(plan.Files) == 0 {
		return nil
	}
	graph, err := moves.NewCompleteAssetGraph(p.Overlay, p.Scope)
	if err != nil {
		return err
	}
	for {
		tree := plannedTree{parents: []oid.ID{p.commit}}
		for _, file := range plan.Files {
			tree.addFile(file.File.Key, file.Link.Revision)
		}
		tree.changedKeys = tree.keys
		if err := p.addKeptSidecars(&tree); err != nil {
			return err
		}
		conflicts, err := checkPlannedTree(graph, &tree)
		if err != nil {
			return err
		}
		isAnyRaised := false
		for _, keys := range conflicts {
			isRaised, err := p.raiseToOneRevision(&tree, keys, graph.Groups[keys[0]])
			if err != nil {
				return err
			}
			isAnyRaised = isAnyRaised || isRaised
		}
		if !isAnyRaised {
			plan.Conflicts, err = p.describeConflicts(conflicts)
			return err
		}
		if plan.Files, err = p.listFilesWithGroups(); err != nil {
			return err
		}
	}
}

// addKeptSidecars adds to tree the unmergeable sidecars of its files that the carry leaves as commit has them. If an
// asset was moved or deleted while its sidecar was mergeable, no link need remove that sidecar.
func (p *carryPlanner) addKeptSidecars(tree *plannedTree) error {
	for _, owner := range tree.changedKeys {
		for _, key := range filekey.ListGroupKeys(owner)[1:] {
			_, isPlanned := tree.sources[key]
			if file := p.Files[key]; isPlanned || file == nil || file.Chain.OwnerKey != owner {
				continue
			}
			kept, err := p.ReadSnapshot(p.commit, key)
			if err != nil {
				return err
			}
			if !kept.IsAbsent() {
				tree.addFile(key, p.commit)
			}
		}
	}
	return nil
}

// raiseToOneRevision raises keys to their positions at the first revision from which tree takes one of keys or of
// group, and which is below tree in none of keys. It reports whether that has raised any.
func (p *carryPlanner) raiseToOneRevision(tree *plannedTree, keys, group []filekey.Key) (isRaised bool, _ error) {
	for _, origin := range slices.Concat(keys, group) {
		revision, isPlanned := tree.sources[origin]
		if !isPlanned {
			continue
		}
		links, err := p.listHigherLinks(keys, revision)
		if err != nil {
			return false, err
		}
		for _, link := range links {
			p.groups.JoinSets(link.Key, origin)
			if err := p.AddRequirement(closure.Requirement{LinkID: link, Origin: p.Files[origin].Reason.Origin}); err != nil {
				return false, err
			}
		}
		if len(links) > 0 {
			return true, nil
		}
	}
	return false, nil
}

// listHigherLinks returns the links of keys at revision that the closure lacks, or none if it is above revision in any.
func (p *carryPlanner) listHigherLinks(keys []filekey.Key, revision oid.ID) (links []chain.LinkID, _ error) {
	for _, key := range keys {
		file, err := p.GetFile(key)
		if err != nil {
			return nil, err
		}
		position, err := file.Chain.GetCommitPosition(revision)
		if err != nil || position < max(file.Index, file.Floor) {
			return nil, err
		}
		if position > file.Index && (position > file.Position || len(file.VoidIndexes) > 0) {
			links = append(links, chain.LinkID{Key: key, Index: position})
		}
	}
	return links, nil
}

func (p *carryPlanner) describeConflicts(conflicts [][]filekey.Key) ([][]string, error) {
	var described [][]string
	for _, keys := range conflicts {
		paths := make([]string, len(keys))
		for index, key := range keys {
			file, err := p.GetFile(key)
			if err != nil {
				return nil, err
			}
			paths[index] = cmp.Or(file.Chain.Record.Path, string(key))
		}
		described = append(described, paths)
	}
	return described, nil
}
