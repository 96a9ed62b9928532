package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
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
	isLinked, isRedirector map[assetVersion]bool
	// isReused caches listReusedKeys.
	isReused map[scopedCommit]map[filekey.Key]bool
}

// groupLinks collects the links of one group, since an edge depends on the other links of its version.
type groupLinks struct {
	keys orderedSet[filekey.Key]
	// versions has each version that a link gives its path, and arrivals has those links.
	versions orderedSet[assetVersion]
	arrivals map[assetVersion][]arrival
	// sources has the versions that each asset of each move had before it.
	sources        map[movedAsset][]assetVersion
	isMovedContent map[movedContent]bool
}

// movedContent is the content of a source of a move.
type movedContent struct {
	asset movedAsset
	blob  oid.ID
}

// arrival is a link that gives its path a version, other than link 0, and that no earlier link of its chain has.
type arrival struct {
	commit scopedCommit
	// replaced is the version that an edit continues. It is zero for a create, and for a link of a move.
	replaced assetVersion
	// moved is set for the destination of a move.
	moved movedAsset
}

func (e *evaluation) newAssetGraph(scope Scope, otherScopes []Scope) *assetGraph {
	return &assetGraph{
		evaluation: e, scopes: append([]Scope{scope}, otherScopes...),
		groups: map[filekey.Key][]filekey.Key{}, assets: disjointSets[assetVersion]{},
		isLinked: map[assetVersion]bool{}, isRedirector: map[assetVersion]bool{},
		isReused: map[scopedCommit]map[filekey.Key]bool{},
	}
}

// newCompleteAssetGraph reads all scopes that are not archived. A merge or a squash can bring both ends of a move into
// scope with too little evidence to store it again.
func (e *evaluation) newCompleteAssetGraph(scope Scope) (*assetGraph, error) {
	scopes, err := e.listScopes()
	return e.newAssetGraph(scope, slices.DeleteFunc(slices.Clone(scopes), func(other Scope) bool {
		return other.Name == scope.Name || other.IsArchived
	})), err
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
	links := groupLinks{
		arrivals: map[assetVersion][]arrival{}, sources: map[movedAsset][]assetVersion{}, isMovedContent: map[movedContent]bool{},
	}
	links.keys.add(key)
	for index := 0; index < len(links.keys.values); index++ { //nolint:intrange // readLinks adds keys.
		for _, scope := range g.scopes {
			if err := g.readLinks(scope, links.keys.values[index], &links); err != nil {
				return nil, err
			}
		}
	}
	for _, version := range links.versions.values {
		if err := g.joinOrigins(version, &links); err != nil {
			return nil, err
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
	var contents orderedSet[oid.ID]
	liveContent := oid.Zero
	for index := range chain.record.LinkCount {
		link, err := chain.getLink(index)
		if err != nil {
			return err
		}
		version, replaced := assetVersion{key, link.Content}, assetVersion{key, liveContent}
		if !link.IsVoid {
			liveContent = link.Content
		} else if replaced.blob, err = chain.readReplacedContent(link, liveContent); err != nil {
			return err
		}
		move, err := g.readMove(chain, link)
		if err != nil {
			return err
		}
		g.isLinked[version], g.isRedirector[version] = true, g.isRedirector[version] || link.Move.IsRedirector
		added := arrival{commit: scopedCommit{link.Revision, scope.Name}}
		if move != nil {
			links.keys.add(link.Move.Next.Key)
		} else if !replaced.blob.IsZero() {
			added.replaced = replaced
		}
		if source := (movedAsset{move, link.Move.OldAsset}); link.Move.IsSource() && !replaced.blob.IsZero() {
			links.sources[source] = append(links.sources[source], replaced)
			links.isMovedContent[movedContent{source, replaced.blob}] = true
		}
		if link.Move.IsDestination() {
			added.moved = movedAsset{move, link.Move.NewAsset}
		}
		if contents.add(link.Content) && !link.Content.IsZero() && index > 0 {
			links.versions.add(version)
			links.arrivals[version] = append(links.arrivals[version], added)
		}
	}
	return nil
}

// selectOrigins returns the arrivals of version that say what it was made from. A merge from another scope stores a
// version that it only copies as an edit of whatever asset it replaces, or as a move of a namesake. So among several,
// only those count that brought new content to the server, or else that moved the same content, or else that moved any.
func (g *assetGraph) selectOrigins(version assetVersion, links *groupLinks) ([]arrival, error) {
	arrivals := links.arrivals[version]
	if len(arrivals) == 1 {
		return arrivals, nil
	}
	for _, isOrigin := range []func(arrival) (bool, error){
		func(link arrival) (bool, error) { return g.hasNewContent(link.commit, version.key) },
		func(link arrival) (bool, error) {
			return links.isMovedContent[movedContent{link.moved, version.blob}], nil
		},
		func(link arrival) (bool, error) { return link.moved.move != nil, nil },
	} {
		if origins, err := selectMatches(arrivals, isOrigin); err != nil || len(origins) > 0 {
			return origins, err
		}
	}
	return arrivals, nil
}

// joinOrigins joins version with the versions that it was made from.
func (g *assetGraph) joinOrigins(version assetVersion, links *groupLinks) error {
	arrivals, err := g.selectOrigins(version, links)
	if err != nil {
		return err
	}
	for _, link := range arrivals {
		sources := links.sources[link.moved]
		for _, source := range sources {
			g.assets.joinSets(version, source)
		}
		if len(sources) > 1 { // They are joined now, which keeps an ambiguous move linear.
			links.sources[link.moved] = sources[:1]
		}
		if link.replaced != (assetVersion{}) && !g.isRedirector[link.replaced] && !g.isRedirector[version] {
			g.assets.joinSets(version, link.replaced)
		}
	}
	return nil
}

// hasNewContent reports whether the link of key at commit has content that the server lacked before.
func (g *assetGraph) hasNewContent(commit scopedCommit, key filekey.Key) (bool, error) {
	if g.isReused[commit] == nil {
		keys, err := g.listReusedKeys(commit.scope, commit.commit)
		if err != nil {
			return false, err
		}
		g.isReused[commit] = newKeySet(keys)
	}
	return !g.isReused[commit][key], nil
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
