package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// takeConflictsWhole runs checkPlannedTree on plan. It takes the paths of each finding whole from one revision of the
// plan, if that lowers none of them, and otherwise lists them in plan.Conflicts.
func (p *carryPlanner) takeConflictsWhole(plan *CarryPlan) error {
	if len(plan.Files) == 0 {
		return nil
	}
	graph, err := p.newCompleteAssetGraph(p.scope)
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
		conflicts, err := graph.checkPlannedTree(&tree)
		if err != nil {
			return err
		}
		isAnyRaised := false
		for _, keys := range conflicts {
			isRaised, err := p.raiseToOneRevision(&tree, keys, graph.groups[keys[0]])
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
			if file := p.files[key]; isPlanned || file == nil || file.chain.ownerKey != owner {
				continue
			}
			kept, err := p.readSnapshot(p.commit, key)
			if err != nil {
				return err
			}
			if !kept.isAbsent() {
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
			p.groups.joinSets(link.Key, origin)
			if err := p.addRequirement(requirement{LinkID: link, origin: p.files[origin].reason.origin}); err != nil {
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
func (p *carryPlanner) listHigherLinks(keys []filekey.Key, revision oid.ID) (links []LinkID, _ error) {
	for _, key := range keys {
		file, err := p.getFile(key)
		if err != nil {
			return nil, err
		}
		position, err := file.chain.getCommitPosition(revision)
		if err != nil || position < max(file.index, file.floor) {
			return nil, err
		}
		if position > file.index && (position > file.position || len(file.voidIndexes) > 0) {
			links = append(links, LinkID{key, position})
		}
	}
	return links, nil
}

func (p *carryPlanner) describeConflicts(conflicts [][]filekey.Key) ([][]string, error) {
	var described [][]string
	for _, keys := range conflicts {
		paths := make([]string, len(keys))
		for index, key := range keys {
			file, err := p.getFile(key)
			if err != nil {
				return nil, err
			}
			paths[index] = cmp.Or(file.chain.record.Path, string(key))
		}
		described = append(described, paths)
	}
	return described, nil
}
