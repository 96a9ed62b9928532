package plans

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// takeForeignMovesWhole decides each group in which Theirs, from another scope, and Ours have an asset at different
// paths. No chain orders the two, so the group comes whole from the side that has changed it, or is a conflict.
func (p *mergePlanner) takeForeignMovesWhole() error {
	if !p.source.IsExternal || p.query.Kind == KindCherryPick {
		return nil
	}
	isRelocated, err := p.joinRelocatedAssets()
	if err != nil {
		return err
	}
	for _, group := range p.groups.partition(p.keys.Values) {
		if !slices.ContainsFunc(group, func(key filekey.Key) bool { return isRelocated[key] }) {
			continue
		}
		isChangedByOurs, err := sets.ContainsMatch(group, func(key filekey.Key) (bool, error) {
			return p.isChangedSinceBase(p.files[key], p.files[key].ours.at, []chain.Scope{p.scope})
		})
		if err != nil {
			return err
		}
		isChangedByTheirs, err := sets.ContainsMatch(group, func(key filekey.Key) (bool, error) {
			return p.isChangedSinceBase(p.files[key], p.files[key].theirs.at, p.source.Scopes)
		})
		if err != nil {
			return err
		}
		for _, key := range group {
			p.files[key].takeChangedSide(isChangedByOurs, isChangedByTheirs)
		}
	}
	return nil
}

// takeChangedSide orders f as a member of a group that only one side may have changed.
func (f *mergedFile) takeChangedSide(isChangedByOurs, isChangedByTheirs bool) {
	switch {
	case f.isMergeable || !f.hasDifferentSides() && f.ordered.at.HasSameContent(f.ours.at):
	case !isChangedByTheirs && f.ordered.at.HasSameContent(f.ours.at):
	case !isChangedByOurs && f.ordered.at.HasSameContent(f.theirs.at):
	default:
		// Even if one side is unchanged, the other can have a version that this scope has retracted or replaced.
		f.isConflict, f.ordered = true, f.ours
	}
}

// joinRelocatedAssets joins the paths at which only some of Base, Ours and Theirs have one asset. It returns the paths
// of moved files at which Ours and Theirs have different assets.
func (p *mergePlanner) joinRelocatedAssets() (isRelocated map[filekey.Key]bool, _ error) {
	isRelocated = map[filekey.Key]bool{}
	isVisited := map[filekey.Key]bool{}
	for _, key := range slices.Clone(p.keys.Values) {
		if p.files[key].isMergeable {
			continue
		}
		group, err := p.assets.ListGroup(key)
		if err != nil {
			return nil, err
		}
		if group == nil || isVisited[group[0]] {
			continue
		}
		isVisited[group[0]] = true
		firstPaths := map[moves.AssetVersion]filekey.Key{}
		for _, member := range group {
			var assets [3]moves.AssetVersion
			for index, commit := range []oid.ID{p.query.Base, p.query.Ours, p.query.Theirs} {
				if assets[index], err = p.assets.FindAsset(commit, member); err != nil {
					return nil, err
				}
			}
			isRelocated[member] = assets[1] != assets[2]
			for _, asset := range assets {
				if asset == (moves.AssetVersion{}) || assets[0] == assets[1] && assets[1] == assets[2] {
					continue
				}
				if firstPaths[asset] == "" {
					firstPaths[asset] = member
				}
				p.keys.Add(member)
				p.groups.join(member, firstPaths[asset])
			}
		}
	}
	return isRelocated, p.addJoinedFiles()
}

// addJoinedFiles orders the keys that were added after orderFiles had read the others, and joins their sidecars.
func (p *mergePlanner) addJoinedFiles() error {
	err := p.addPendingFiles()
	for _, key := range p.keys.Values {
		p.groups.joinSidecar(key, &p.keys)
	}
	return err
}

// isChangedSinceBase reports whether side differs from Base in file, or has passed a link of one of scopes that Base
// lacks and that has other content. The content alone hides a move that was undone, and a file that came by a squash
// and was removed.
func (p *mergePlanner) isChangedSinceBase(file *mergedFile, side chain.Snapshot, scopes []chain.Scope) (bool, error) {
	if file.isMergeable || !side.HasSameContent(file.base.at) {
		return !file.isMergeable, nil
	}
	return sets.ContainsMatch(scopes, func(scope chain.Scope) (bool, error) {
		fileChain, err := p.GetChain(scope, file.key, side)
		if err != nil {
			return false, err
		}
		ends, err := fileChain.LocateParents([]chain.Snapshot{file.base.at, side})
		if err != nil {
			return false, err
		}
		links, err := fileChain.ListEdits(ends.Locations[0].Position, ends.Locations[1].Position)
		if err != nil {
			return false, err
		}
		return slices.ContainsFunc(links, func(link chain.Link) bool { return link.Content != side.GetContent() }), nil
	})
}

// reopenCheckedConflicts runs checkPlannedTree on the targets that buildPlan has set. It makes one conflict of the
// groups of each finding, and reports whether the plan must be built again.
func (p *mergePlanner) reopenCheckedConflicts() (isReopened bool, _ error) {
	tree := plannedTree{parents: []oid.ID{p.query.Ours, p.query.Theirs}}
	var differFromOurs, differFromTheirs []filekey.Key
	for _, key := range p.keys.Values {
		file := p.files[key]
		if file.isMergeable {
			continue
		}
		target := file.target
		if file.isUndecided {
			target = file.ours.at
		}
		tree.addFile(key, target.Commit)
		if !target.HasSameContent(file.ours.at) {
			differFromOurs = append(differFromOurs, key)
		}
		if !target.HasSameContent(file.theirs.at) {
			differFromTheirs = append(differFromTheirs, key)
		}
	}
	// Only a cherry-pick has no key for a file that Ours alone has changed.
	if tree.changedKeys = differFromOurs; p.query.Kind != KindCherryPick && len(differFromTheirs) < len(differFromOurs) {
		tree.changedKeys = differFromTheirs
	}
	conflicts, err := checkPlannedTree(p.assets, &tree)
	if err != nil {
		return false, err
	}
	for _, key := range slices.Concat(conflicts...) {
		isReopened = p.keys.Add(key) || isReopened
	}
	if isReopened { // The chain of a file that both sides agree in may resolve the finding.
		return true, p.addJoinedFiles()
	}
	for _, keys := range conflicts {
		for _, key := range keys {
			file := p.files[key]
			isReopened = isReopened || !file.isConflict || p.groups.getGroup(key) != p.groups.getGroup(keys[0])
			file.isConflict = true
			p.groups.join(key, keys[0])
		}
	}
	return isReopened, nil
}
