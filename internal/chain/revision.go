package chain

import (
	"path"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// fileLink names one link of one file in a known scope.
type fileLink struct {
	key   filekey.Key
	index int
}

// linkSet is a subset of the links of one revision. Many deletes can share one
// set, so checks are memoized by its pointer.
type linkSet struct {
	source revisionID
	// changes are the changed files that resolveLinks has not looked up yet.
	changes []keyedContent
	links   []fileLink
}

type keyedContent struct {
	key     filekey.Key
	content oid.ID
}

// revisionID identifies the step that appended a link.
type revisionID struct {
	scope            string
	revision, oldTip oid.ID
}

func (id revisionID) hasAppended(link Link) bool {
	return !link.IsBase() && link.Revision == id.revision && link.OldTip == id.oldTip
}

// revision indexes the links that one step appended. It is derived from the
// step's diff, for one request, so moves need no state of their own.
type revision struct {
	created, edited, deleted linkSet
	// restored is nil until findRestoredFiles has run.
	restored *linkSet
	diff     *revisionDiff
	// byContent and byName have those sets of diff that the request has used.
	byContent map[oid.ID]*linkSet
	byName    map[string]*linkSet
	// sources maps each destination to its deletes. It is nil until indexSources has run.
	sources map[fileLink][]*linkSet
}

func getFileName(key filekey.Key) string { return path.Base(string(key)) }

// loadRevision returns the index of the step that appended link to chain.
func (e *evaluation) loadRevision(chain *fileChain, link Link) (*revision, error) {
	id := revisionID{chain.file.Scope, link.Revision, link.OldTip}
	if indexed := e.revisions[id]; indexed != nil {
		return indexed, nil
	}
	parents, err := e.listStepParents(chain, link)
	if err != nil {
		return nil, err
	}
	diff, err := e.readRevisionDiff(parents, link.Revision)
	if err != nil {
		return nil, err
	}
	e.revisions[id] = &revision{
		created: linkSet{source: id, changes: diff.created},
		edited:  linkSet{source: id, changes: diff.edited},
		deleted: linkSet{source: id, changes: diff.deleted},
		diff:    diff, byContent: map[oid.ID]*linkSet{}, byName: map[string]*linkSet{},
	}
	return e.revisions[id], nil
}

// getSet returns the request's one linkSet of changes[key], or nil if that is empty.
func getSet[K comparable](sets map[K]*linkSet, changes map[K][]keyedContent, key K, id revisionID) *linkSet {
	if sets[key] == nil && changes[key] != nil {
		sets[key] = &linkSet{source: id, changes: changes[key]}
	}
	return sets[key]
}

// listStepParents returns the commits against which link was checked.
func (e *evaluation) listStepParents(chain *fileChain, link Link) ([]oid.ID, error) {
	if !link.OldTip.IsZero() {
		return []oid.ID{link.OldTip}, nil
	}
	commit, err := e.History.ReadCommit(link.Revision)
	if err != nil || len(commit.Parents) == 0 {
		return []oid.ID{oid.Zero}, err
	}
	isChanged, err := containsMatch(commit.Parents, func(parent oid.ID) (bool, error) {
		at, err := e.readSnapshot(parent, chain.file.Key)
		return at.getContent() != link.Content, err
	})
	if err != nil || isChanged {
		return commit.Parents, err
	}
	// A link of state format 1 has no OldTip. The previous link precedes the whole update.
	previous, err := chain.getPreviousLink(link)
	return []oid.ID{previous.Revision}, err
}

// resolveLinks returns the links of set, void ones included. A changed file has
// none if it is mergeable or was carried.
func (e *evaluation) resolveLinks(set *linkSet) ([]fileLink, error) {
	if set == nil {
		return nil, nil
	}
	for _, file := range set.changes {
		chain, err := e.getScopedChain(set.source.scope, file.key)
		if err != nil {
			return nil, err
		}
		// Nearly always the link is the head, which needs no further read.
		if head := chain.record.Head; head.Content == file.content && set.source.hasAppended(head) {
			set.links = append(set.links, fileLink{file.key, head.Index})
			continue
		}
		indexes, err := chain.listIndexes(file.content)
		if err != nil {
			return nil, err
		}
		for _, index := range slices.Backward(indexes) {
			link, err := chain.getLink(index)
			if err != nil {
				return nil, err
			}
			if set.source.hasAppended(link) {
				set.links = append(set.links, fileLink{file.key, index})
				break
			}
		}
	}
	set.changes = nil
	return set.links, nil
}

// findDestinations returns the files to which the revision of link gave the content
// that link replaced, else those that it created with the same name. An edit with such
// destinations leaves a redirector. Otherwise those of a delete or of a recognizable
// redirector are all created files, or else for a delete all restored ones.
func (e *evaluation) findDestinations(chain *fileChain, link Link) (*linkSet, error) {
	matches, err := e.findMatchingFiles(chain, link)
	if err != nil || len(matches.links) > 0 {
		return matches, err
	}
	if !link.Content.IsZero() {
		return e.findRedirectedFiles(chain, link)
	}
	created, err := e.findCreatedFiles(chain, link)
	if err != nil || len(created.links) > 0 {
		return created, err
	}
	return e.findRestoredFiles(chain, link)
}

// findRestoredFiles returns the files to which the revision of link gave an earlier content, or in
// which it replaced a redirector. The revert of a move that left a redirector creates nothing: it
// puts the asset back over the redirector, and Git follows a rename of that to another path.
func (e *evaluation) findRestoredFiles(chain *fileChain, link Link) (*linkSet, error) {
	indexed, err := e.loadRevision(chain, link)
	if err != nil {
		return nil, err
	}
	if indexed.restored == nil {
		edits, err := e.resolveLinks(&indexed.edited)
		if err != nil {
			return nil, err
		}
		edits, err = selectMatches(edits, func(edit fileLink) (bool, error) {
			editedChain, edited, err := e.readLink(chain.file.Scope, edit)
			if err != nil || edited.IsRepeated {
				return edited.IsRepeated, err
			}
			previous, err := editedChain.getLinkBefore(edited)
			if err != nil {
				return false, err
			}
			return e.isRedirectorAndAsset(previous, edited)
		})
		if err != nil {
			return nil, err
		}
		indexed.restored = &linkSet{source: indexed.edited.source, links: edits}
	}
	return indexed.restored, nil
}

// findMatchingFiles is findDestinations without the last resort.
func (e *evaluation) findMatchingFiles(chain *fileChain, link Link) (*linkSet, error) {
	previous, err := chain.getPreviousLink(link)
	if err != nil || previous.Content.IsZero() {
		return &linkSet{}, err
	}
	indexed, err := e.loadRevision(chain, link)
	if err != nil {
		return nil, err
	}
	id := indexed.created.source
	sameContent := getSet(indexed.byContent, indexed.diff.byContent, previous.Content, id)
	sameName := getSet(indexed.byName, indexed.diff.byName, getFileName(chain.file.Key), id)
	if links, err := e.resolveLinks(sameContent); err != nil || len(links) > 0 {
		return sameContent, err
	}
	links, err := e.resolveLinks(sameName)
	if err != nil || len(links) == 0 {
		return &linkSet{}, err
	}
	// One commit can hold two moves of an asset. The file with its name is then only a redirector.
	_, match, err := e.readLink(chain.file.Scope, links[0])
	if err != nil {
		return nil, err
	}
	if isRedirector, err := e.isRedirectorAndAsset(match, previous); err != nil || isRedirector && len(links) == 1 {
		return &linkSet{}, err
	}
	return sameName, nil
}

// findCreatedFiles returns the files that the revision of link created.
func (e *evaluation) findCreatedFiles(chain *fileChain, link Link) (*linkSet, error) {
	indexed, err := e.loadRevision(chain, link)
	if err != nil {
		return nil, err
	}
	_, err = e.resolveLinks(&indexed.created)
	return &indexed.created, err
}

// listSources returns the deletes and redirectors that have link among their destinations,
// grouped by set of destinations.
func (e *evaluation) listSources(chain *fileChain, link Link) ([]*linkSet, error) {
	indexed, err := e.loadRevision(chain, link)
	if err == nil && indexed.sources == nil {
		err = e.indexSources(indexed)
	}
	if err != nil {
		return nil, err
	}
	return indexed.sources[fileLink{chain.file.Key, link.Index}], nil
}

func (e *evaluation) indexSources(indexed *revision) error {
	deletes, err := e.resolveLinks(&indexed.deleted)
	if err != nil {
		return err
	}
	edits, err := e.resolveLinks(&indexed.edited)
	if err != nil {
		return err
	}
	indexed.sources = map[fileLink][]*linkSet{}
	sourcesByDestinations := map[*linkSet]*linkSet{}
	for _, source := range slices.Concat(deletes, edits) {
		chain, link, err := e.readLink(indexed.deleted.source.scope, source)
		if err != nil {
			return err
		}
		destinations, err := e.findDestinations(chain, link)
		if err != nil {
			return err
		}
		sources := sourcesByDestinations[destinations]
		if sources == nil {
			sources = &linkSet{source: destinations.source}
			sourcesByDestinations[destinations] = sources
			for _, destination := range destinations.links {
				indexed.sources[destination] = append(indexed.sources[destination], sources)
			}
		}
		sources.links = append(sources.links, source)
	}
	return nil
}

func (e *evaluation) readLink(scope string, name fileLink) (*fileChain, Link, error) {
	chain, err := e.getScopedChain(scope, name.key)
	if err != nil {
		return nil, Link{}, err
	}
	link, err := chain.getLink(name.index)
	return chain, link, err
}
