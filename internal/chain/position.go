package chain

import (
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// DiffEntries compares the spellings of one key in two trees.
func DiffEntries(oldEntries, newEntries []Entry) []Change {
	var changes []Change
	for _, entry := range slices.Concat(oldEntries, newEntries) {
		oldEntry, newEntry := findEntry(oldEntries, entry.Path), findEntry(newEntries, entry.Path)
		change := Change{
			Path: entry.Path, OldBlob: oldEntry.Blob, NewBlob: newEntry.Blob, WasSymlink: oldEntry.IsSymlink,
		}
		if oldEntry != newEntry && !slices.Contains(changes, change) {
			changes = append(changes, change)
		}
	}
	return changes
}

// findEntry returns the zero Entry if no entry has path.
func findEntry(entries []Entry, path string) Entry {
	for _, entry := range entries {
		if entry.Path == path {
			return entry
		}
	}
	return Entry{}
}

// FileChain is the chain of one file: the stored links, followed by the links
// and anchors that the current request adds.
type FileChain struct {
	Rules  *Rules
	Scope  Scope
	File   FileID
	Record Record
	// OwnerKey is set for a sidecar that is not "-lockable". HasOwnerRecord reports that its owner has a record.
	OwnerKey       filekey.Key
	HasOwnerRecord bool
	// Holder is record.Holder, or else the holder of the file with OwnerKey.
	Holder string
	// StoredLinkCount is 0 if the Ledger has no record.
	StoredLinkCount int
	// lastReadLink caches Ledger.GetLink. It is nil before the first read.
	lastReadLink *Link
	// NewLinks starts at index StoredLinkCount.
	NewLinks []Link
	// newIndexes and NewAnchors are keyed by content and by link index.
	newIndexes map[oid.ID][]int
	NewAnchors map[int][]oid.ID
	// IsLockWaived is set once the current push has created the file or made it
	// unmergeable.
	IsLockWaived bool
	// IsDormant is set while no record makes the file unmergeable. The head is then a base link.
	IsDormant bool
	// EndsWithEdit is set if the chain is dormant although the stored head is an edit.
	EndsWithEdit bool
}

// Snapshot is the content of one file at one commit.
type Snapshot struct {
	Commit oid.ID
	// Entries are in path order. There are several only if paths clash, and then
	// the first one counts.
	Entries []Entry
	// ReplacesSymlink is set if the file is a symbolic link in a parent of commit.
	ReplacesSymlink bool
}

// GetLinkSnapshot returns the file at the revision of link.
func GetLinkSnapshot(link Link) Snapshot {
	if link.Content.IsZero() {
		return Snapshot{Commit: link.Revision}
	}
	return Snapshot{Commit: link.Revision, Entries: []Entry{{Blob: link.Content, IsSymlink: link.IsSymlink}}}
}

// IsSymlink reports whether the file is a symbolic link.
func (s Snapshot) IsSymlink() bool { return len(s.Entries) > 0 && s.Entries[0].IsSymlink }

// IsAbsent reports whether the commit lacks the file.
func (s Snapshot) IsAbsent() bool { return s.GetContent().IsZero() }

// HasSameContent reports whether s and other have the same blob and file type.
func (s Snapshot) HasSameContent(other Snapshot) bool {
	return s.GetContent() == other.GetContent() && s.IsSymlink() == other.IsSymlink()
}

// GetContent returns the blob of the file, or oid.Zero if it is absent.
func (s Snapshot) GetContent() oid.ID {
	if len(s.Entries) == 0 {
		return oid.Zero
	}
	return s.Entries[0].Blob
}

// GetPath returns the path of the file, or "" if it is absent.
func (s Snapshot) GetPath() string {
	if len(s.Entries) == 0 {
		return ""
	}
	return s.Entries[0].Path
}

// CompareEntries orders entries by path.
func CompareEntries(left, right Entry) int { return strings.Compare(left.Path, right.Path) }

// ReadSnapshot looks key up at commit, unless one of known is at that commit.
func (r *Rules) ReadSnapshot(commit oid.ID, key filekey.Key, known ...Snapshot) (Snapshot, error) {
	if commit.IsZero() {
		return Snapshot{}, nil
	}
	for _, candidate := range known {
		if candidate.Commit == commit {
			return candidate, nil
		}
	}
	entries, err := r.History.FindFiles(commit, key)
	if len(entries) > 1 {
		entries = slices.SortedFunc(slices.Values(entries), CompareEntries)
	}
	return Snapshot{Commit: commit, Entries: entries}, err
}

// ReadSnapshots looks key up at each of commits.
func (r *Rules) ReadSnapshots(commits []oid.ID, key filekey.Key) (snapshots []Snapshot, err error) {
	snapshots = make([]Snapshot, len(commits))
	for index, commit := range commits {
		if snapshots[index], err = r.ReadSnapshot(commit, key); err != nil {
			return nil, err
		}
	}
	return snapshots, nil
}

// HasUnstoredHead reports whether the head is a base link that only this request knows.
func (c *FileChain) HasUnstoredHead() bool {
	return c.Record.LinkCount > c.StoredLinkCount+len(c.NewLinks)
}

// GetLink returns the stored or new link at index.
func (c *FileChain) GetLink(index int) (Link, error) {
	switch {
	case index == c.Record.Head.Index:
		return c.Record.Head, nil
	case index >= c.StoredLinkCount:
		return c.NewLinks[index-c.StoredLinkCount], nil
	case c.lastReadLink == nil || c.lastReadLink.Index != index:
		link, err := c.Rules.Ledger.GetLink(c.File, index)
		if err != nil {
			return Link{}, err
		}
		c.lastReadLink = &link
	}
	return *c.lastReadLink, nil
}

// GetPreviousLink returns the link that link, which is not a base link, was
// appended to. If link is void, it may return an earlier one.
func (c *FileChain) GetPreviousLink(link Link) (Link, error) {
	for index := link.Index - 1; ; index-- {
		previous, err := c.GetLink(index)
		if err != nil || !previous.IsVoid {
			return previous, err
		}
	}
}

// ListEdits returns the live links above the index after, up to and including
// the index last, in ascending order. It omits base links and all before them.
func (c *FileChain) ListEdits(after, last int) ([]Link, error) {
	var links []Link
	for index := max(after, c.Record.Head.BaseIndex) + 1; index <= last; index++ {
		link, err := c.GetLink(index)
		if err != nil {
			return nil, err
		}
		if !link.IsVoid {
			links = append(links, link)
		}
	}
	return links, nil
}

// ListIndexes returns the ascending indexes of the links that have content.
func (c *FileChain) ListIndexes(content oid.ID) ([]int, error) {
	indexes, err := c.listStoredIndexes(content)
	if err != nil {
		return nil, err
	}
	indexes = append(slices.Clip(indexes), c.newIndexes[content]...)
	if head := c.Record.Head; head.Content == content && !slices.Contains(indexes, head.Index) {
		indexes = append(indexes, head.Index)
	}
	return indexes, nil
}

// listStoredIndexes is ListIndexes for the stored links. It may omit the head if that is the last link.
func (c *FileChain) listStoredIndexes(content oid.ID) ([]int, error) {
	switch {
	case c.StoredLinkCount == 0 || c.Record.LinkCount == 1:
		return nil, nil
	case c.Record.LinkCount == 2 && c.Record.Head.Index == 1:
		// One cached read answers for every content.
		base, err := c.GetLink(0)
		if err != nil || base.Content != content {
			return nil, err
		}
		return []int{0}, nil
	default:
		return c.Rules.Ledger.ListLinkIndexes(c.File, content)
	}
}

// HasContent reports whether link is live and has the content of the snapshot.
func (c *FileChain) HasContent(at Snapshot, link Link) (bool, error) {
	if link.IsVoid || at.GetContent() != link.Content {
		return false, nil
	}
	if link.IsSymlink || link.Content.IsZero() || !at.IsSymlink() && !at.ReplacesSymlink {
		return at.IsSymlink() == link.IsSymlink, nil
	}
	// State format 1 did not mark symbolic links, so the revision decides where one is involved.
	original, err := c.Rules.ReadSnapshot(link.Revision, c.File.Key)
	return at.IsSymlink() == original.IsSymlink(), err
}

// IsAtLink reports whether the snapshot has the content of link and, if that is
// ambiguous, descends from one of its anchors.
func (c *FileChain) IsAtLink(at Snapshot, link Link) (bool, error) {
	if hasContent, err := c.HasContent(at, link); err != nil || !hasContent {
		return false, err
	}
	if !link.IsRepeated {
		return true, nil
	}
	if at.Commit.IsZero() {
		return false, nil
	}
	isAnchored, err := c.Rules.descendsFromAny(at.Commit, append([]oid.ID{link.Revision}, c.NewAnchors[link.Index]...))
	if err != nil || isAnchored || link.Index >= c.StoredLinkCount {
		return isAnchored, err
	}
	anchors, err := c.Rules.Ledger.ListAnchors(c.File, link.Index)
	if err != nil {
		return false, err
	}
	return c.Rules.descendsFromAny(at.Commit, anchors)
}

func (r *Rules) descendsFromAny(commit oid.ID, ancestors []oid.ID) (bool, error) {
	return sets.ContainsMatch(ancestors, func(ancestor oid.ID) (bool, error) { return r.History.IsAncestor(ancestor, commit) })
}

// ContainsHead is the one test that grants and pushes share.
func (c *FileChain) ContainsHead(at Snapshot) (bool, error) { return c.IsAtLink(at, c.Record.Head) }

// GetPosition returns the highest link that the snapshot is at, or OffChain.
func (c *FileChain) GetPosition(at Snapshot) (int, error) {
	if isAtHead, err := c.ContainsHead(at); err != nil || isAtHead {
		return c.Record.Head.Index, err
	}
	indexes, err := c.ListIndexes(at.GetContent())
	if err != nil {
		return OffChain, err
	}
	for _, index := range slices.Backward(indexes) {
		if index >= c.Record.Head.Index || index < c.Record.Head.BaseIndex {
			continue
		}
		link, err := c.GetLink(index)
		if err != nil {
			return OffChain, err
		}
		if isAtLink, err := c.IsAtLink(at, link); err != nil || isAtLink {
			return index, err
		}
	}
	return OffChain, nil
}

// GetCommitPosition is GetPosition for the file at commit.
func (c *FileChain) GetCommitPosition(commit oid.ID) (int, error) {
	at, err := c.Rules.ReadSnapshot(commit, c.File.Key)
	if err != nil {
		return OffChain, err
	}
	return c.GetPosition(at)
}

// FindLinkAbove returns the index of the lowest live link above floor that has the
// content of at and, unless it is oid.Zero, revision. It returns OffChain for none.
func (c *FileChain) FindLinkAbove(floor int, at Snapshot, revision oid.ID) (int, error) {
	if floor >= c.Record.Head.Index {
		return OffChain, nil
	}
	indexes, err := c.ListIndexes(at.GetContent())
	if err != nil {
		return OffChain, err
	}
	start, _ := slices.BinarySearch(indexes, max(floor+1, c.Record.Head.BaseIndex))
	for _, index := range indexes[start:] {
		link, err := c.GetLink(index)
		if err != nil {
			return OffChain, err
		}
		if !revision.IsZero() && link.Revision != revision {
			continue
		}
		if hasContent, err := c.HasContent(at, link); err != nil || hasContent {
			return index, err
		}
	}
	return OffChain, nil
}

// AppendLink makes link the head.
func (c *FileChain) AppendLink(link Link, path string) {
	c.StoreHead()
	link.Index, link.BaseIndex = c.Record.LinkCount, c.Record.Head.BaseIndex
	c.addLink(link)
	c.Record.Path, c.Record.Head, c.Record.LinkCount = path, link, link.Index+1
	c.IsDormant = false
}

// StoreHead adds the head to NewLinks if it is a base link that is not stored yet.
func (c *FileChain) StoreHead() {
	if c.HasUnstoredHead() {
		c.addLink(c.Record.Head)
	}
}

func (c *FileChain) addLink(link Link) {
	if c.newIndexes == nil {
		c.newIndexes = map[oid.ID][]int{}
	}
	c.NewLinks = append(c.NewLinks, link)
	c.newIndexes[link.Content] = append(c.newIndexes[link.Content], link.Index)
}

// SetMove sets the Move of the new link at index.
func (c *FileChain) SetMove(index int, membership MoveMembership) {
	link := &c.NewLinks[index-c.StoredLinkCount]
	link.Move = membership
	c.Record.HasMoves = c.Record.HasMoves || link.IsMoved()
	if index == c.Record.Head.Index {
		c.Record.Head = *link
	}
}

// AddAnchor adds commit to the anchors of the link at index.
func (c *FileChain) AddAnchor(index int, commit oid.ID) {
	if c.NewAnchors == nil {
		c.NewAnchors = map[int][]oid.ID{}
	}
	c.NewAnchors[index] = append(c.NewAnchors[index], commit)
}

// IsHeadInAll reports whether each of commits contains the head of fileChain.
func (r *Rules) IsHeadInAll(fileChain *FileChain, commits ...oid.ID) (bool, error) {
	for _, commit := range commits {
		at, err := r.ReadSnapshot(commit, fileChain.File.Key)
		if err != nil {
			return false, err
		}
		if containsHead, err := fileChain.ContainsHead(at); err != nil || !containsHead {
			return false, err
		}
	}
	return true, nil
}
