package chain

import (
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// fileChain is the chain of one file: the stored links, followed by the links
// and anchors that the current request adds.
type fileChain struct {
	rules  *Rules
	scope  Scope
	file   FileID
	record Record
	// ownerKey is set for a sidecar that is not "-lockable". hasOwnerRecord reports that its owner has a record.
	ownerKey       filekey.Key
	hasOwnerRecord bool
	// holder is record.Holder, or else the holder of the file with ownerKey.
	holder string
	// storedLinkCount is 0 if the Ledger has no record.
	storedLinkCount int
	// lastReadLink caches Ledger.GetLink. It is nil before the first read.
	lastReadLink *Link
	// newLinks starts at index storedLinkCount.
	newLinks []Link
	// newIndexes and newAnchors are keyed by content and by link index.
	newIndexes map[oid.ID][]int
	newAnchors map[int][]oid.ID
	// isLockWaived is set once the current push has created the file or made it
	// unmergeable.
	isLockWaived bool
	// isDormant is set while no record makes the file unmergeable. The head is then a base link.
	isDormant bool
	// endsWithEdit is set if the chain is dormant although the stored head is an edit.
	endsWithEdit bool
}

// snapshot is the content of one file at one commit.
type snapshot struct {
	commit oid.ID
	// entries are in path order. There are several only if paths clash, and then
	// the first one counts.
	entries []Entry
	// replacesSymlink is set if the file is a symbolic link in a parent of commit.
	replacesSymlink bool
}

// getLinkSnapshot returns the file at the revision of link.
func getLinkSnapshot(link Link) snapshot {
	if link.Content.IsZero() {
		return snapshot{commit: link.Revision}
	}
	return snapshot{commit: link.Revision, entries: []Entry{{Blob: link.Content, IsSymlink: link.IsSymlink}}}
}

func (s snapshot) isSymlink() bool { return len(s.entries) > 0 && s.entries[0].IsSymlink }

func (s snapshot) isAbsent() bool { return s.getContent().IsZero() }

func (s snapshot) hasSameContent(other snapshot) bool {
	return s.getContent() == other.getContent() && s.isSymlink() == other.isSymlink()
}

func (s snapshot) getContent() oid.ID {
	if len(s.entries) == 0 {
		return oid.Zero
	}
	return s.entries[0].Blob
}

func (s snapshot) getPath() string {
	if len(s.entries) == 0 {
		return ""
	}
	return s.entries[0].Path
}

func compareEntries(left, right Entry) int { return strings.Compare(left.Path, right.Path) }

// readSnapshot looks key up at commit, unless one of known is at that commit.
func (r *Rules) readSnapshot(commit oid.ID, key filekey.Key, known ...snapshot) (snapshot, error) {
	if commit.IsZero() {
		return snapshot{}, nil
	}
	for _, candidate := range known {
		if candidate.commit == commit {
			return candidate, nil
		}
	}
	entries, err := r.History.FindFiles(commit, key)
	if len(entries) > 1 {
		entries = slices.SortedFunc(slices.Values(entries), compareEntries)
	}
	return snapshot{commit: commit, entries: entries}, err
}

// readSnapshots looks key up at each of commits.
func (r *Rules) readSnapshots(commits []oid.ID, key filekey.Key) (snapshots []snapshot, err error) {
	snapshots = make([]snapshot, len(commits))
	for index, commit := range commits {
		if snapshots[index], err = r.readSnapshot(commit, key); err != nil {
			return nil, err
		}
	}
	return snapshots, nil
}

// hasUnstoredHead reports whether the head is a base link that only this request knows.
func (c *fileChain) hasUnstoredHead() bool {
	return c.record.LinkCount > c.storedLinkCount+len(c.newLinks)
}

func (c *fileChain) getLink(index int) (Link, error) {
	switch {
	case index == c.record.Head.Index:
		return c.record.Head, nil
	case index >= c.storedLinkCount:
		return c.newLinks[index-c.storedLinkCount], nil
	case c.lastReadLink == nil || c.lastReadLink.Index != index:
		link, err := c.rules.Ledger.GetLink(c.file, index)
		if err != nil {
			return Link{}, err
		}
		c.lastReadLink = &link
	}
	return *c.lastReadLink, nil
}

// getPreviousLink returns the link that link, which is not a base link, was
// appended to. If link is void, it may return an earlier one.
func (c *fileChain) getPreviousLink(link Link) (Link, error) {
	for index := link.Index - 1; ; index-- {
		previous, err := c.getLink(index)
		if err != nil || !previous.IsVoid {
			return previous, err
		}
	}
}

// listEdits returns the live links above the index after, up to and including
// the index last, in ascending order. It omits base links and all before them.
func (c *fileChain) listEdits(after, last int) ([]Link, error) {
	var links []Link
	for index := max(after, c.record.Head.BaseIndex) + 1; index <= last; index++ {
		link, err := c.getLink(index)
		if err != nil {
			return nil, err
		}
		if !link.IsVoid {
			links = append(links, link)
		}
	}
	return links, nil
}

// listIndexes returns the ascending indexes of the links that have content.
func (c *fileChain) listIndexes(content oid.ID) ([]int, error) {
	indexes, err := c.listStoredIndexes(content)
	if err != nil {
		return nil, err
	}
	indexes = append(slices.Clip(indexes), c.newIndexes[content]...)
	if head := c.record.Head; head.Content == content && !slices.Contains(indexes, head.Index) {
		indexes = append(indexes, head.Index)
	}
	return indexes, nil
}

// listStoredIndexes is listIndexes for the stored links. It may omit the head if that is the last link.
func (c *fileChain) listStoredIndexes(content oid.ID) ([]int, error) {
	switch {
	case c.storedLinkCount == 0 || c.record.LinkCount == 1:
		return nil, nil
	case c.record.LinkCount == 2 && c.record.Head.Index == 1:
		// One cached read answers for every content.
		base, err := c.getLink(0)
		if err != nil || base.Content != content {
			return nil, err
		}
		return []int{0}, nil
	default:
		return c.rules.Ledger.ListLinkIndexes(c.file, content)
	}
}

// hasContent reports whether link is live and has the content of the snapshot.
func (c *fileChain) hasContent(at snapshot, link Link) (bool, error) {
	if link.IsVoid || at.getContent() != link.Content {
		return false, nil
	}
	if link.IsSymlink || link.Content.IsZero() || !at.isSymlink() && !at.replacesSymlink {
		return at.isSymlink() == link.IsSymlink, nil
	}
	// State format 1 did not mark symbolic links, so the revision decides where one is involved.
	original, err := c.rules.readSnapshot(link.Revision, c.file.Key)
	return at.isSymlink() == original.isSymlink(), err
}

// isAtLink reports whether the snapshot has the content of link and, if that is
// ambiguous, descends from one of its anchors.
func (c *fileChain) isAtLink(at snapshot, link Link) (bool, error) {
	if hasContent, err := c.hasContent(at, link); err != nil || !hasContent {
		return false, err
	}
	if !link.IsRepeated {
		return true, nil
	}
	if at.commit.IsZero() {
		return false, nil
	}
	isAnchored, err := c.rules.descendsFromAny(at.commit, append([]oid.ID{link.Revision}, c.newAnchors[link.Index]...))
	if err != nil || isAnchored || link.Index >= c.storedLinkCount {
		return isAnchored, err
	}
	anchors, err := c.rules.Ledger.ListAnchors(c.file, link.Index)
	if err != nil {
		return false, err
	}
	return c.rules.descendsFromAny(at.commit, anchors)
}

func (r *Rules) descendsFromAny(commit oid.ID, ancestors []oid.ID) (bool, error) {
	return containsMatch(ancestors, func(ancestor oid.ID) (bool, error) { return r.History.IsAncestor(ancestor, commit) })
}

// containsHead is the one test that grants and pushes share.
func (c *fileChain) containsHead(at snapshot) (bool, error) { return c.isAtLink(at, c.record.Head) }

// getPosition returns the highest link that the snapshot is at, or OffChain.
func (c *fileChain) getPosition(at snapshot) (int, error) {
	if isAtHead, err := c.containsHead(at); err != nil || isAtHead {
		return c.record.Head.Index, err
	}
	indexes, err := c.listIndexes(at.getContent())
	if err != nil {
		return OffChain, err
	}
	for _, index := range slices.Backward(indexes) {
		if index >= c.record.Head.Index || index < c.record.Head.BaseIndex {
			continue
		}
		link, err := c.getLink(index)
		if err != nil {
			return OffChain, err
		}
		if isAtLink, err := c.isAtLink(at, link); err != nil || isAtLink {
			return index, err
		}
	}
	return OffChain, nil
}

// getCommitPosition is getPosition for the file at commit.
func (c *fileChain) getCommitPosition(commit oid.ID) (int, error) {
	at, err := c.rules.readSnapshot(commit, c.file.Key)
	if err != nil {
		return OffChain, err
	}
	return c.getPosition(at)
}

// findLinkAbove returns the index of the lowest live link above floor that has the
// content of at and, unless it is oid.Zero, revision. It returns OffChain for none.
func (c *fileChain) findLinkAbove(floor int, at snapshot, revision oid.ID) (int, error) {
	if floor >= c.record.Head.Index {
		return OffChain, nil
	}
	indexes, err := c.listIndexes(at.getContent())
	if err != nil {
		return OffChain, err
	}
	start, _ := slices.BinarySearch(indexes, max(floor+1, c.record.Head.BaseIndex))
	for _, index := range indexes[start:] {
		link, err := c.getLink(index)
		if err != nil {
			return OffChain, err
		}
		if !revision.IsZero() && link.Revision != revision {
			continue
		}
		if hasContent, err := c.hasContent(at, link); err != nil || hasContent {
			return index, err
		}
	}
	return OffChain, nil
}

// appendLink makes link the head.
func (c *fileChain) appendLink(link Link, path string) {
	c.storeHead()
	link.Index, link.BaseIndex = c.record.LinkCount, c.record.Head.BaseIndex
	c.addLink(link)
	c.record.Path, c.record.Head, c.record.LinkCount = path, link, link.Index+1
	c.isDormant = false
}

// storeHead adds the head to newLinks if it is a base link that is not stored yet.
func (c *fileChain) storeHead() {
	if c.hasUnstoredHead() {
		c.addLink(c.record.Head)
	}
}

func (c *fileChain) addLink(link Link) {
	if c.newIndexes == nil {
		c.newIndexes = map[oid.ID][]int{}
	}
	c.newLinks = append(c.newLinks, link)
	c.newIndexes[link.Content] = append(c.newIndexes[link.Content], link.Index)
}

// setMove sets the Move of the new link at index.
func (c *fileChain) setMove(index int, membership MoveMembership) {
	link := &c.newLinks[index-c.storedLinkCount]
	link.Move = membership
	c.record.HasMoves = c.record.HasMoves || link.IsMoved()
	if index == c.record.Head.Index {
		c.record.Head = *link
	}
}

func (c *fileChain) addAnchor(index int, commit oid.ID) {
	if c.newAnchors == nil {
		c.newAnchors = map[int][]oid.ID{}
	}
	c.newAnchors[index] = append(c.newAnchors[index], commit)
}

// containsMatch is slices.ContainsFunc for a predicate that can fail.
func containsMatch[T any](values []T, isMatch func(T) (bool, error)) (bool, error) {
	for _, value := range values {
		if found, err := isMatch(value); err != nil || found {
			return found, err
		}
	}
	return false, nil
}
