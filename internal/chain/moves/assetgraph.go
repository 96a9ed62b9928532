package moves

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// AssetVersion is one content at one path, in any scope. A root of AssetGraph.assets identifies an asset, and the zero
// value is no asset.
type AssetVersion struct {
	Key  filekey.Key
	Blob oid.ID
}

// AssetGraph says which versions are one asset, by the links of several scopes, void ones included. An edit continues
// the version that it replaces, and the destination of a move continues its source. Equal content at two paths
// connects nothing.
//
// The graph reads one record per scope for a file that never moved, and all links of any other file once.
type AssetGraph struct {
	*overlay.Overlay
	// Scopes starts with the scope of the request.
	Scopes []chain.Scope
	// Groups has the result of ListGroup for each key that was read.
	Groups map[filekey.Key][]filekey.Key
	Assets sets.Disjoint[AssetVersion]
	// These describe the versions that links have.
	isLinked, isRedirector map[AssetVersion]bool
	// isRedirectorBlob has the contents that a link records as a redirector, at any path.
	isRedirectorBlob map[oid.ID]bool
	// isReused caches ListReusedKeys.
	isReused map[chain.ScopedCommit]map[filekey.Key]bool
}

// groupLinks collects the links of one group, since an edge depends on the other links of its version.
type groupLinks struct {
	keys sets.Ordered[filekey.Key]
	// versions has each version that a link gives its path, and arrivals has those links.
	versions sets.Ordered[AssetVersion]
	arrivals map[AssetVersion][]arrival
	// sources has the versions that each asset of each move had before it.
	sources        map[movedAsset][]AssetVersion
	isMovedContent map[movedContent]bool
}

// movedContent is the content of a source of a move.
type movedContent struct {
	asset movedAsset
	blob  oid.ID
}

// arrival is a link that gives its path a version, other than link 0, and that no earlier link of its chain has.
type arrival struct {
	commit chain.ScopedCommit
	// replaced is the version that an edit continues. It is zero for a create, and for a link of a move.
	replaced AssetVersion
	// moved is set for the destination of a move.
	moved movedAsset
}

// NewAssetGraph returns a graph of the links of scope and otherScopes, which it reads on demand.
func NewAssetGraph(state *overlay.Overlay, scope chain.Scope, otherScopes []chain.Scope) *AssetGraph {
	return &AssetGraph{
		Overlay: state, Scopes: append([]chain.Scope{scope}, otherScopes...),
		Groups: map[filekey.Key][]filekey.Key{}, Assets: sets.Disjoint[AssetVersion]{},
		isLinked: map[AssetVersion]bool{}, isRedirector: map[AssetVersion]bool{}, isRedirectorBlob: map[oid.ID]bool{},
		isReused: map[chain.ScopedCommit]map[filekey.Key]bool{},
	}
}

// NewCompleteAssetGraph reads all scopes that are not archived. A merge or a squash can bring both ends of a move into
// scope with too little evidence to store it again.
func NewCompleteAssetGraph(state *overlay.Overlay, scope chain.Scope) (*AssetGraph, error) {
	scopes, err := state.ListScopes()
	return NewAssetGraph(state, scope, slices.DeleteFunc(slices.Clone(scopes), func(other chain.Scope) bool {
		return other.Name == scope.Name || other.IsArchived
	})), err
}

// findRecordedChain returns nil if scope has no record of key, and the request has added no link.
func (g *AssetGraph) findRecordedChain(scope chain.Scope, key filekey.Key) (*chain.FileChain, error) {
	file := chain.FileID{Scope: scope.Name, Key: key}
	if fileChain := g.Chains[file]; fileChain != nil {
		return fileChain, nil
	}
	record, exists, err := g.Ledger.GetRecord(file)
	if err != nil || !exists {
		return nil, err
	}
	return &chain.FileChain{Rules: &g.Rules, File: file, Record: record, StoredLinkCount: record.LinkCount}, nil
}

// ListGroup returns key and the paths that stored moves connect it to, or nil if it never moved.
// The first element is the same for all keys of a group.
func (g *AssetGraph) ListGroup(key filekey.Key) ([]filekey.Key, error) {
	if group, isRead := g.Groups[key]; isRead {
		return group, nil
	}
	hasMoves, err := sets.ContainsMatch(g.Scopes, func(scope chain.Scope) (bool, error) {
		fileChain, err := g.findRecordedChain(scope, key)
		return fileChain != nil && fileChain.Record.HasMoves, err
	})
	if err != nil || !hasMoves {
		g.Groups[key] = nil
		return nil, err
	}
	links := groupLinks{
		arrivals: map[AssetVersion][]arrival{}, sources: map[movedAsset][]AssetVersion{}, isMovedContent: map[movedContent]bool{},
	}
	links.keys.Add(key)
	for index := 0; index < len(links.keys.Values); index++ { //nolint:intrange // readLinks adds keys.
		for _, scope := range g.Scopes {
			if err := g.readLinks(scope, links.keys.Values[index], &links); err != nil {
				return nil, err
			}
		}
	}
	for _, version := range links.versions.Values {
		if err := g.joinOrigins(version, &links); err != nil {
			return nil, err
		}
	}
	for _, member := range links.keys.Values {
		g.Groups[member] = links.keys.Values
	}
	return links.keys.Values, nil
}

// readLinks adds the links that scope has of key to links.
func (g *AssetGraph) readLinks(scope chain.Scope, key filekey.Key, links *groupLinks) error {
	fileChain, err := g.findRecordedChain(scope, key)
	if err != nil || fileChain == nil {
		return err
	}
	var contents sets.Ordered[oid.ID]
	liveContent := oid.Zero
	for index := range fileChain.Record.LinkCount {
		link, err := fileChain.GetLink(index)
		if err != nil {
			return err
		}
		version, replaced := AssetVersion{key, link.Content}, AssetVersion{key, liveContent}
		if !link.IsVoid {
			liveContent = link.Content
		} else if replaced.Blob, err = readReplacedContent(fileChain, link, liveContent); err != nil {
			return err
		}
		move, err := g.ReadMove(fileChain, link)
		if err != nil {
			return err
		}
		g.isLinked[version], g.isRedirector[version] = true, g.isRedirector[version] || link.Move.IsRedirector
		if link.Move.IsRedirector {
			g.isRedirectorBlob[link.Content] = true
		}
		added := arrival{commit: chain.ScopedCommit{Commit: link.Revision, Scope: scope.Name}}
		if move != nil {
			links.keys.Add(link.Move.Next.Key)
		} else if !replaced.Blob.IsZero() {
			added.replaced = replaced
		}
		if source := (movedAsset{move, link.Move.OldAsset}); link.Move.IsSource() && !replaced.Blob.IsZero() {
			links.sources[source] = append(links.sources[source], replaced)
			links.isMovedContent[movedContent{source, replaced.Blob}] = true
		}
		if link.Move.IsDestination() {
			added.moved = movedAsset{move, link.Move.NewAsset}
		}
		if contents.Add(link.Content) && !link.Content.IsZero() && index > 0 {
			links.versions.Add(version)
			links.arrivals[version] = append(links.arrivals[version], added)
		}
	}
	return nil
}

// selectOrigins returns the arrivals of version that say what it was made from. A merge from another scope stores a
// version that it only copies as an edit of whatever asset it replaces, or as a move of a namesake. So among several,
// only those count that brought new content to the server, or else that moved the same content, or else that moved any.
func (g *AssetGraph) selectOrigins(version AssetVersion, links *groupLinks) ([]arrival, error) {
	arrivals := links.arrivals[version]
	if len(arrivals) == 1 {
		return arrivals, nil
	}
	for _, isOrigin := range []func(arrival) (bool, error){
		func(link arrival) (bool, error) { return g.hasNewContent(link.commit, version.Key) },
		func(link arrival) (bool, error) {
			return links.isMovedContent[movedContent{link.moved, version.Blob}], nil
		},
		func(link arrival) (bool, error) { return link.moved.move != nil, nil },
	} {
		if origins, err := sets.SelectMatches(arrivals, isOrigin); err != nil || len(origins) > 0 {
			return origins, err
		}
	}
	return arrivals, nil
}

// joinOrigins joins version with the versions that it was made from.
func (g *AssetGraph) joinOrigins(version AssetVersion, links *groupLinks) error {
	arrivals, err := g.selectOrigins(version, links)
	if err != nil {
		return err
	}
	for _, link := range arrivals {
		sources := links.sources[link.moved]
		for _, source := range sources {
			g.Assets.JoinSets(version, source)
		}
		if len(sources) > 1 { // They are joined now, which keeps an ambiguous move linear.
			links.sources[link.moved] = sources[:1]
		}
		if link.replaced != (AssetVersion{}) && !g.isRedirector[link.replaced] && !g.isRedirector[version] {
			g.Assets.JoinSets(version, link.replaced)
		}
	}
	return nil
}

// hasNewContent reports whether the link of key at commit has content that the server lacked before.
func (g *AssetGraph) hasNewContent(commit chain.ScopedCommit, key filekey.Key) (bool, error) {
	if g.isReused[commit] == nil {
		keys, err := g.ListReusedKeys(commit.Scope, commit.Commit)
		if err != nil {
			return false, err
		}
		g.isReused[commit] = sets.FromSlice(keys)
	}
	return !g.isReused[commit][key], nil
}

// readReplacedContent returns the content that the void link was appended to. liveContent is that of the last live
// link before it.
func readReplacedContent(fileChain *chain.FileChain, link chain.Link, liveContent oid.ID) (oid.ID, error) {
	index, err := fileChain.FindVoidPredecessor(link)
	if err != nil || index == chain.OffChain {
		return liveContent, err
	}
	predecessor, err := fileChain.GetLink(index)
	return predecessor.Content, err
}

// FindAsset returns the asset that commit has at key, whose group was read. It is zero for an absent file and for a
// redirector. Content that no link has continues the version that it replaced in an unpushed commit, or else it
// precedes the chain.
func (g *AssetGraph) FindAsset(commit oid.ID, key filekey.Key) (AssetVersion, error) {
	at, err := g.ReadSnapshot(commit, key)
	own := AssetVersion{key, at.GetContent()}
	if err != nil || at.IsAbsent() || g.isRedirector[own] {
		return AssetVersion{}, err
	}
	version := own
	for !g.isLinked[version] && !version.Blob.IsZero() {
		isNew, err := g.History.IsNew(commit)
		if err != nil {
			return AssetVersion{}, err
		}
		if !isNew {
			if version.Blob, err = g.readFirstContent(key); err != nil {
				return AssetVersion{}, err
			}
			break
		}
		if commit, err = findLinkParent(&g.Rules, chain.Link{Revision: commit}); err != nil {
			return AssetVersion{}, err
		}
		if at, err = g.ReadSnapshot(commit, key); err != nil {
			return AssetVersion{}, err
		}
		version.Blob = at.GetContent()
	}
	if version.Blob.IsZero() || g.isRedirector[version] {
		return own, nil
	}
	return g.Assets.FindRoot(version), nil
}

// readFirstContent returns the content of link 0 of key in the first scope that has a record of it.
func (g *AssetGraph) readFirstContent(key filekey.Key) (oid.ID, error) {
	for _, scope := range g.Scopes {
		fileChain, err := g.findRecordedChain(scope, key)
		if err != nil {
			return oid.Zero, err
		}
		if fileChain != nil {
			link, err := fileChain.GetLink(0)
			return link.Content, err
		}
	}
	return oid.Zero, nil
}

// assetPaths has the paths of each asset in one tree, in the order of their group.
type assetPaths map[AssetVersion][]filekey.Key

// LocateAssets returns the assets in group of the tree that has each file as the commit from getSource has it.
func (g *AssetGraph) LocateAssets(group []filekey.Key, getSource func(filekey.Key) oid.ID) (assetPaths, error) {
	paths := assetPaths{}
	for _, key := range group {
		asset, err := g.FindAsset(getSource(key), key)
		if err != nil {
			return nil, err
		}
		if asset != (AssetVersion{}) {
			paths[asset] = append(paths[asset], key)
		}
	}
	return paths, nil
}

// LocateCommitAssets is LocateAssets for the tree of commit.
func (g *AssetGraph) LocateCommitAssets(group []filekey.Key, commit oid.ID) (assetPaths, error) {
	return g.LocateAssets(group, func(filekey.Key) oid.ID { return commit })
}

// LocateRedirectors is LocateAssets for the redirectors in group. No edit continues a redirector, so its content
// identifies it, also at the path to which Git's rename detection has applied it in a merge.
func (g *AssetGraph) LocateRedirectors(
	group []filekey.Key, getSource func(filekey.Key) oid.ID,
) (map[oid.ID][]filekey.Key, error) {
	paths := map[oid.ID][]filekey.Key{}
	if len(g.isRedirectorBlob) == 0 {
		return paths, nil
	}
	for _, key := range group {
		at, err := g.ReadSnapshot(getSource(key), key)
		if err != nil {
			return nil, err
		}
		if blob := at.GetContent(); g.isRedirectorBlob[blob] {
			paths[blob] = append(paths[blob], key)
		}
	}
	return paths, nil
}
