package chain

import (
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// assetVersion is one content at one path, in any scope. A root of assetGraph.assets identifies an asset, and the zero
// value is no asset.
type assetVersion struct {
	key  filekey.Key
	blob oid.ID
}

// assetGraph says which versions are one asset, by the links of several scopes, void ones included. An edit continues
// the version that it replaces, and the destination of a move continues its source. Equal content at two paths
// connects nothing.
//
// The graph reads one record per scope for a file that never moved, and all links of any other file once.
type assetGraph struct {
	*evaluation
	// scopes starts with the scope of the request.
	scopes []Scope
	// groups has the result of listGroup for each key that was read.
	groups map[filekey.Key][]filekey.Key
	assets disjointSets[assetVersion]
	// These describe the versions that links have.
	isLinked, isRedirector, isDestination map[assetVersion]bool
}

// groupLinks collects the links of one group, since an edge depends on the other links of its versions.
type groupLinks struct {
	keys orderedSet[filekey.Key]
	// edits are pairs of a replaced and a new version.
	edits [][2]assetVersion
	// movedVersions has, for each asset of each move, the last source or destination that was read.
	movedVersions map[movedAsset]assetVersion
}

func (e *evaluation) newAssetGraph(scope Scope, otherScopes []Scope) *assetGraph {
	return &assetGraph{
		evaluation: e, scopes: append([]Scope{scope}, otherScopes...),
		groups: map[filekey.Key][]filekey.Key{}, assets: disjointSets[assetVersion]{},
		isLinked: map[assetVersion]bool{}, isRedirector: map[assetVersion]bool{}, isDestination: map[assetVersion]bool{},
	}
}

// findRecordedChain returns nil if scope has no record of key, and the request has added no link.
func (g *assetGraph) findRecordedChain(scope Scope, key filekey.Key) (*fileChain, error) {
	file := FileID{scope.Name, key}
	if chain := g.chains[file]; chain != nil {
		return chain, nil
	}
	record, exists, err := g.Ledger.GetRecord(file)
	if err != nil || !exists {
		return nil, err
	}
	return &fileChain{rules: &g.Rules, file: file, record: record, storedLinkCount: record.LinkCount}, nil
}

// listGroup returns key and the paths that stored moves connect it to, or nil if it never moved.
// The first element is the same for all keys of a group.
func (g *assetGraph) listGroup(key filekey.Key) ([]filekey.Key, error) {
	if group, isRead := g.groups[key]; isRead {
		return group, nil
	}
	hasMoves, err := containsMatch(g.scopes, func(scope Scope) (bool, error) {
		chain, err := g.findRecordedChain(scope, key)
		return chain != nil && chain.record.HasMoves, err
	})
	if err != nil || !hasMoves {
		g.groups[key] = nil
		return nil, err
	}
	links := groupLinks{movedVersions: map[movedAsset]assetVersion{}}
	links.keys.add(key)
	for index := 0; index < len(links.keys.values); index++ { //nolint:intrange // readLinks adds keys.
		for _, scope := range g.scopes {
			if err := g.readLinks(scope, links.keys.values[index], &links); err != nil {
				return nil, err
			}
		}
	}
	// A merge from another scope can store a move, or its redirector, as an edit of the asset that it replaces.
	for _, edit := range links.edits {
		if !g.isRedirector[edit[0]] && !g.isRedirector[edit[1]] && !g.isDestination[edit[1]] {
			g.assets.joinSets(edit[0], edit[1])
		}
	}
	for _, member := range links.keys.values {
		g.groups[member] = links.keys.values
	}
	return links.keys.values, nil
}

// readLinks adds the links that scope has of key to links.
func (g *assetGraph) readLinks(scope Scope, key filekey.Key, links *groupLinks) error {
	chain, err := g.findRecordedChain(scope, key)
	if err != nil || chain == nil {
		return err
	}
	liveVersion := assetVersion{key: key}
	for index := range chain.record.LinkCount {
		link, err := chain.getLink(index)
		if err != nil {
			return err
		}
		version, replaced := assetVersion{key, link.Content}, liveVersion
		g.isLinked[version] = true
		if link.IsVoid {
			replaced.blob, err = chain.readReplacedContent(link, liveVersion.blob)
		} else {
			liveVersion = version
		}
		switch {
		case err != nil:
		case link.IsMoved():
			err = g.addMovedLink(chain, link, replaced, links)
		case !replaced.blob.IsZero() && !version.blob.IsZero():
			links.edits = append(links.edits, [2]assetVersion{replaced, version})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readReplacedContent returns the content that the void link was appended to. liveContent is that of the last live
// link before it.
func (c *fileChain) readReplacedContent(link Link, liveContent oid.ID) (oid.ID, error) {
	index, err := c.findVoidPredecessor(link)
	if err != nil || index == OffChain {
		return liveContent, err
	}
	predecessor, err := c.getLink(index)
	return predecessor.Content, err
}

// addMovedLink joins the two versions of link with the other ends of their moves.
func (g *assetGraph) addMovedLink(chain *fileChain, link Link, replaced assetVersion, links *groupLinks) error {
	move, err := g.readMove(chain, link)
	if err != nil {
		return err
	}
	links.keys.add(link.Move.Next.Key)
	version := assetVersion{replaced.key, link.Content}
	g.isRedirector[version] = g.isRedirector[version] || link.Move.IsRedirector
	g.isDestination[version] = g.isDestination[version] || link.Move.IsDestination()
	ends := []assetVersion{replaced, version}
	for index, number := range []int{link.Move.OldAsset, link.Move.NewAsset} {
		if number == 0 || ends[index].blob.IsZero() {
			continue
		}
		if other, isRead := links.movedVersions[movedAsset{move, number}]; isRead {
			g.assets.joinSets(ends[index], other)
		}
		links.movedVersions[movedAsset{move, number}] = ends[index]
	}
	return nil
}

// findAsset returns the asset that commit has at key, whose group was read. It is zero for an absent file and for a
// redirector. Content that no link has continues the version that it replaced in an unpushed commit, or else it
// precedes the chain.
func (g *assetGraph) findAsset(commit oid.ID, key filekey.Key) (assetVersion, error) {
	at, err := g.readSnapshot(commit, key)
	own := assetVersion{key, at.getContent()}
	if err != nil || at.isAbsent() || g.isRedirector[own] {
		return assetVersion{}, err
	}
	version := own
	for !g.isLinked[version] && !version.blob.IsZero() {
		isNew, err := g.History.IsNew(commit)
		if err != nil {
			return assetVersion{}, err
		}
		if !isNew {
			if version.blob, err = g.readFirstContent(key); err != nil {
				return assetVersion{}, err
			}
			break
		}
		if commit, err = g.findLinkParent(Link{Revision: commit}); err != nil {
			return assetVersion{}, err
		}
		if at, err = g.readSnapshot(commit, key); err != nil {
			return assetVersion{}, err
		}
		version.blob = at.getContent()
	}
	if version.blob.IsZero() || g.isRedirector[version] {
		return own, nil
	}
	return g.assets.findRoot(version), nil
}

// readFirstContent returns the content of link 0 of key in the first scope that has a record of it.
func (g *assetGraph) readFirstContent(key filekey.Key) (oid.ID, error) {
	for _, scope := range g.scopes {
		chain, err := g.findRecordedChain(scope, key)
		if err != nil {
			return oid.Zero, err
		}
		if chain != nil {
			link, err := chain.getLink(0)
			return link.Content, err
		}
	}
	return oid.Zero, nil
}

// assetPaths has the paths of each asset in one tree, in the order of their group.
type assetPaths map[assetVersion][]filekey.Key

// locateAssets returns the assets in group of the tree that has each file as the commit from getSource has it.
func (g *assetGraph) locateAssets(group []filekey.Key, getSource func(filekey.Key) oid.ID) (assetPaths, error) {
	paths := assetPaths{}
	for _, key := range group {
		asset, err := g.findAsset(getSource(key), key)
		if err != nil {
			return nil, err
		}
		if asset != (assetVersion{}) {
			paths[asset] = append(paths[asset], key)
		}
	}
	return paths, nil
}

// locateCommitAssets is locateAssets for the tree of commit.
func (g *assetGraph) locateCommitAssets(group []filekey.Key, commit oid.ID) (assetPaths, error) {
	return g.locateAssets(group, func(filekey.Key) oid.ID { return commit })
}
