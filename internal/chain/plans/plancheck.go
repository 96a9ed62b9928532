package plans

import (
	"maps"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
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
	var inputs sets.Ordered[oid.ID]
	for _, parent := range t.parents {
		inputs.Add(parent)
	}
	for _, key := range keys {
		inputs.Add(t.getSource(key))
	}
	return inputs.Values
}

// checkPlannedTree is the check that guards every plan. It returns the paths of each asset, redirector or GUID that
// tree has more often than any input, and of each asset that tree separates from its sidecar as no input does.
// Each such conflict has at least two paths. Taking all of them from one input resolves it.
func checkPlannedTree(graph *moves.AssetGraph, tree *plannedTree) (conflicts [][]filekey.Key, err error) {
	keys, isChecked := slices.Clone(tree.keys), map[filekey.Key]bool{}
	for _, key := range tree.changedKeys {
		group, err := graph.ListGroup(key)
		if err != nil {
			return nil, err
		}
		if len(group) < 2 || isChecked[group[0]] {
			continue
		}
		isChecked[group[0]], keys = true, append(keys, group...)
		duplicates, err := listDuplicates(tree, group, graph.LocateAssets)
		if err != nil {
			return nil, err
		}
		redirectorDuplicates, err := listDuplicates(tree, group, graph.LocateRedirectors)
		if err != nil {
			return nil, err
		}
		conflicts = append(append(conflicts, duplicates...), redirectorDuplicates...)
	}
	var sidecars sets.Ordered[filekey.Key]
	for _, key := range keys {
		if _, isSidecar := filekey.GetSidecarOwner(key); isSidecar {
			sidecars.Add(key)
		} else if !slices.Contains(tree.parents, tree.getSource(key)) { // The parents can agree in its sidecars.
			for _, sidecar := range filekey.ListGroupKeys(key)[1:] {
				sidecars.Add(sidecar)
			}
		}
	}
	sidecarConflicts, err := checkSidecars(graph, tree, sidecars.Values)
	if err != nil {
		return nil, err
	}
	return sets.SelectMatches(append(conflicts, sidecarConflicts...), func(keys []filekey.Key) (bool, error) {
		hasMergeable, err := sets.ContainsMatch(keys, func(key filekey.Key) (bool, error) { return isMergeable(graph, tree, key) })
		return !hasMergeable, err
	})
}

// isMergeable reports a file that Git merges, and that tree therefore does not describe.
func isMergeable(graph *moves.AssetGraph, tree *plannedTree, key filekey.Key) (bool, error) {
	if _, isDecided := tree.sources[key]; isDecided {
		return false, nil
	}
	versions, err := graph.ReadSnapshots(tree.listInputs(filekey.ListGroupKeys(key)), key)
	if err != nil {
		return false, err
	}
	fileChain, err := graph.GetChain(graph.Scopes[0], key, versions...)
	if err != nil {
		return false, err
	}
	isUnmergeable, err := fileChain.IsUnmergeable(versions...)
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
func checkSidecars(graph *moves.AssetGraph, tree *plannedTree, sidecars []filekey.Key) (conflicts [][]filekey.Key, _ error) {
	var relocated []filekey.Key
	for _, key := range sidecars {
		isSeparated, err := isSidecarSeparated(graph, tree, key)
		if err != nil {
			return nil, err
		}
		if isSeparated {
			conflicts = append(conflicts, []filekey.Key{filekey.GetGroupKey(key), key})
		}
		parents, err := graph.ReadSnapshots(tree.parents, key)
		if err != nil {
			return nil, err
		}
		if graph.Groups[key] != nil || slices.ContainsFunc(parents, chain.Snapshot.IsAbsent) {
			relocated = append(relocated, key)
		}
	}
	if len(relocated) < 2 {
		return conflicts, nil
	}
	duplicates, err := listDuplicates(tree, relocated, func(
		sidecars []filekey.Key, getSource func(filekey.Key) oid.ID,
	) (map[string][]filekey.Key, error) {
		return locateGUIDs(graph, sidecars, getSource)
	})
	return append(conflicts, duplicates...), err
}

// locateGUIDs is LocateAssets for the GUIDs in sidecars.
func locateGUIDs(
	graph *moves.AssetGraph, sidecars []filekey.Key, getSource func(filekey.Key) oid.ID,
) (map[string][]filekey.Key, error) {
	paths := map[string][]filekey.Key{}
	for _, key := range sidecars {
		sidecar, err := readSidecar(graph, getSource(key), key)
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

func readSidecar(graph *moves.AssetGraph, commit oid.ID, key filekey.Key) (sidecarState, error) {
	at, err := graph.ReadSnapshot(commit, key)
	if err != nil || at.IsAbsent() {
		return sidecarState{}, err
	}
	guid, err := graph.History.ReadGUID(at.GetContent())
	if guid != "" {
		guid += string(key[len(filekey.GetGroupKey(key)):])
	}
	return sidecarState{true, guid}, err
}

// isSidecarSeparated reports whether no input has the asset that tree has at the owner of key beside the GUID that tree
// has at key. An absent file counts as an asset or a GUID of its own.
func isSidecarSeparated(graph *moves.AssetGraph, tree *plannedTree, key filekey.Key) (bool, error) {
	owner := filekey.GetGroupKey(key)
	ownerSource, sidecarSource := tree.getSource(owner), tree.getSource(key)
	if ownerSource == sidecarSource {
		return false, nil
	}
	if versions, err := graph.ReadSnapshots([]oid.ID{ownerSource, sidecarSource}, key); err != nil || versions[0].HasSameContent(versions[1]) {
		return false, err
	}
	plannedSidecar, err := readSidecar(graph, sidecarSource, key)
	if err != nil {
		return false, err
	}
	ownerSidecar, err := readSidecar(graph, ownerSource, key)
	if err != nil {
		return false, err
	}
	hasOtherGUID := plannedSidecar.guid != "" && ownerSidecar.guid != "" && plannedSidecar != ownerSidecar
	hasPair, err := sets.ContainsMatch(tree.listInputs([]filekey.Key{owner, key}), func(input oid.ID) (bool, error) {
		if isSame, err := hasSameAsset(graph, input, ownerSource, owner, hasOtherGUID); err != nil || !isSame {
			return false, err
		}
		inputSidecar, err := readSidecar(graph, input, key)
		return inputSidecar == plannedSidecar, err
	})
	return !hasPair, err
}

// hasSameAsset reports whether two commits have one asset at key, or both have none. With needsSameContent, which
// follows from a change of the GUID, no other version counts.
func hasSameAsset(graph *moves.AssetGraph, left, right oid.ID, key filekey.Key, needsSameContent bool) (bool, error) {
	versions, err := graph.ReadSnapshots([]oid.ID{left, right}, key)
	if err != nil || needsSameContent {
		return err == nil && versions[0].HasSameContent(versions[1]), err
	}
	group, err := graph.ListGroup(key)
	if err != nil || group == nil {
		return versions[0].IsAbsent() == versions[1].IsAbsent(), err
	}
	leftAsset, err := graph.FindAsset(left, key)
	if err != nil {
		return false, err
	}
	rightAsset, err := graph.FindAsset(right, key)
	return leftAsset == rightAsset, err
}
