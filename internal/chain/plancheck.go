package chain

import (
	"maps"
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// plannedTree is the result of a plan, which takes each file from some commit.
type plannedTree struct {
	// parents is not empty.
	parents []oid.ID
	// keys are the unmergeable files that the plan decides, and sources has the commit of each.
	// Any other file is as parents[0] has it.
	keys    []filekey.Key
	sources map[filekey.Key]oid.ID
	// changedKeys has all files that differ from one of parents. Each duplicate has a path among them.
	changedKeys []filekey.Key
}

func (t *plannedTree) addFile(key filekey.Key, source oid.ID) {
	if t.sources == nil {
		t.sources = map[filekey.Key]oid.ID{}
	}
	t.keys, t.sources[key] = append(t.keys, key), source
}

func (t *plannedTree) getSource(key filekey.Key) oid.ID {
	if source, isDecided := t.sources[key]; isDecided {
		return source
	}
	return t.parents[0]
}

// listInputs returns the parents, and the commits that supply any of keys.
func (t *plannedTree) listInputs(keys []filekey.Key) []oid.ID {
	var inputs orderedSet[oid.ID]
	for _, parent := range t.parents {
		inputs.add(parent)
	}
	for _, key := range keys {
		inputs.add(t.getSource(key))
	}
	return inputs.values
}

// checkPlannedTree is the check that guards every plan. It returns the paths of each asset or GUID that tree has more
// often than any input, and of each asset that tree separates from its sidecar as no input does.
// Each such conflict has at least two paths. Taking all of them from one input resolves it.
func (g *assetGraph) checkPlannedTree(tree *plannedTree) (conflicts [][]filekey.Key, err error) {
	keys, isChecked := slices.Clone(tree.keys), map[filekey.Key]bool{}
	for _, key := range tree.changedKeys {
		group, err := g.listGroup(key)
		if err != nil {
			return nil, err
		}
		if len(group) < 2 || isChecked[group[0]] {
			continue
		}
		isChecked[group[0]], keys = true, append(keys, group...)
		duplicates, err := listDuplicates(tree, group, g.locateAssets)
		if err != nil {
			return nil, err
		}
		conflicts = append(conflicts, duplicates...)
	}
	var sidecars orderedSet[filekey.Key]
	for _, key := range keys {
		if _, isSidecar := filekey.GetSidecarOwner(key); isSidecar {
			sidecars.add(key)
		} else if !slices.Contains(tree.parents, tree.getSource(key)) { // The parents can agree in its sidecars.
			for _, sidecar := range filekey.ListGroupKeys(key)[1:] {
				sidecars.add(sidecar)
			}
		}
	}
	sidecarConflicts, err := g.checkSidecars(tree, sidecars.values)
	if err != nil {
		return nil, err
	}
	return selectMatches(append(conflicts, sidecarConflicts...), func(keys []filekey.Key) (bool, error) {
		hasMergeable, err := containsMatch(keys, func(key filekey.Key) (bool, error) { return g.isMergeable(tree, key) })
		return !hasMergeable, err
	})
}

// isMergeable reports a file that Git merges, and that tree therefore does not describe.
func (g *assetGraph) isMergeable(tree *plannedTree, key filekey.Key) (bool, error) {
	if _, isDecided := tree.sources[key]; isDecided {
		return false, nil
	}
	versions, err := g.readSnapshots(tree.listInputs(filekey.ListGroupKeys(key)), key)
	if err != nil {
		return false, err
	}
	chain, err := g.getChain(g.scopes[0], key, versions...)
	if err != nil {
		return false, err
	}
	isUnmergeable, err := chain.isUnmergeable(versions...)
	return !isUnmergeable, err
}

// listDuplicates returns the paths of each identity that tree has more often among keys than any of its inputs.
// locate returns the paths of each identity in one tree.
func listDuplicates[Paths ~map[Identity][]filekey.Key, Identity comparable](
	tree *plannedTree, keys []filekey.Key, locate func([]filekey.Key, func(filekey.Key) oid.ID) (Paths, error),
) ([][]filekey.Key, error) {
	duplicates, err := locate(keys, tree.getSource)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(duplicates, func(_ Identity, paths []filekey.Key) bool { return len(paths) < 2 })
	for _, input := range tree.listInputs(slices.Concat(slices.SortedFunc(maps.Values(duplicates), slices.Compare)...)) {
		if len(duplicates) == 0 {
			break
		}
		inputPaths, err := locate(keys, func(filekey.Key) oid.ID { return input })
		if err != nil {
			return nil, err
		}
		maps.DeleteFunc(duplicates, func(identity Identity, paths []filekey.Key) bool {
			return len(paths) <= len(inputPaths[identity])
		})
	}
	return slices.SortedFunc(maps.Values(duplicates), slices.Compare), nil
}

// checkSidecars returns the conflicts of checkPlannedTree that involve one of sidecars. It looks for no second path of
// the GUID of a sidecar that never moved and that all parents have.
func (g *assetGraph) checkSidecars(tree *plannedTree, sidecars []filekey.Key) (conflicts [][]filekey.Key, _ error) {
	var relocated []filekey.Key
	for _, key := range sidecars {
		isSeparated, err := g.isSidecarSeparated(tree, key)
		if err != nil {
			return nil, err
		}
		if isSeparated {
			conflicts = append(conflicts, []filekey.Key{filekey.GetGroupKey(key), key})
		}
		parents, err := g.readSnapshots(tree.parents, key)
		if err != nil {
			return nil, err
		}
		if g.groups[key] != nil || slices.ContainsFunc(parents, snapshot.isAbsent) {
			relocated = append(relocated, key)
		}
	}
	if len(relocated) < 2 {
		return conflicts, nil
	}
	duplicates, err := listDuplicates(tree, relocated, g.locateGUIDs)
	return append(conflicts, duplicates...), err
}

// locateGUIDs is locateAssets for the GUIDs in sidecars.
func (g *assetGraph) locateGUIDs(
	sidecars []filekey.Key, getSource func(filekey.Key) oid.ID,
) (map[string][]filekey.Key, error) {
	paths := map[string][]filekey.Key{}
	for _, key := range sidecars {
		sidecar, err := g.readSidecar(getSource(key), key)
		if err != nil {
			return nil, err
		}
		if sidecar.guid != "" {
			paths[sidecar.guid] = append(paths[sidecar.guid], key)
		}
	}
	return paths, nil
}

// sidecarState is what a sidecar says about its owner.
type sidecarState struct {
	exists bool
	// guid ends with the sidecar's suffix, because Godot can repeat one in two sidecars of an asset.
	guid string
}

func (g *assetGraph) readSidecar(commit oid.ID, key filekey.Key) (sidecarState, error) {
	at, err := g.readSnapshot(commit, key)
	if err != nil || at.isAbsent() {
		return sidecarState{}, err
	}
	guid, err := g.History.ReadGUID(at.getContent())
	if guid != "" {
		guid += string(key[len(filekey.GetGroupKey(key)):])
	}
	return sidecarState{true, guid}, err
}

// isSidecarSeparated reports whether no input has the asset that tree has at the owner of key beside the GUID that tree
// has at key. An absent file counts as an asset or a GUID of its own.
func (g *assetGraph) isSidecarSeparated(tree *plannedTree, key filekey.Key) (bool, error) {
	owner := filekey.GetGroupKey(key)
	ownerSource, sidecarSource := tree.getSource(owner), tree.getSource(key)
	if ownerSource == sidecarSource {
		return false, nil
	}
	if versions, err := g.readSnapshots([]oid.ID{ownerSource, sidecarSource}, key); err != nil || versions[0].hasSameContent(versions[1]) {
		return false, err
	}
	plannedSidecar, err := g.readSidecar(sidecarSource, key)
	if err != nil {
		return false, err
	}
	ownerSidecar, err := g.readSidecar(ownerSource, key)
	if err != nil {
		return false, err
	}
	hasOtherGUID := plannedSidecar.guid != "" && ownerSidecar.guid != "" && plannedSidecar != ownerSidecar
	hasPair, err := containsMatch(tree.listInputs([]filekey.Key{owner, key}), func(input oid.ID) (bool, error) {
		if isSame, err := g.hasSameAsset(input, ownerSource, owner, hasOtherGUID); err != nil || !isSame {
			return false, err
		}
		inputSidecar, err := g.readSidecar(input, key)
		return inputSidecar == plannedSidecar, err
	})
	return !hasPair, err
}

// hasSameAsset reports whether two commits have one asset at key, or both have none. With needsSameContent, which
// follows from a change of the GUID, no other version counts.
func (g *assetGraph) hasSameAsset(left, right oid.ID, key filekey.Key, needsSameContent bool) (bool, error) {
	versions, err := g.readSnapshots([]oid.ID{left, right}, key)
	if err != nil || needsSameContent {
		return err == nil && versions[0].hasSameContent(versions[1]), err
	}
	group, err := g.listGroup(key)
	if err != nil || group == nil {
		return versions[0].isAbsent() == versions[1].isAbsent(), err
	}
	leftAsset, err := g.findAsset(left, key)
	if err != nil {
		return false, err
	}
	rightAsset, err := g.findAsset(right, key)
	return leftAsset == rightAsset, err
}
