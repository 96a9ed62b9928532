package chain

import (
	"cmp"
	"fmt"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// GetPosition returns the index of the link that commit is at, or OffChain.
func (r Rules) GetPosition(file FileID, commit oid.ID) (int, error) {
	at, chain, err := r.OpenFile(file, commit)
	if err != nil {
		return OffChain, err
	}
	return chain.GetPosition(at)
}

// OpenFile reads the chain of file, and its content at commit.
func (r *Rules) OpenFile(file FileID, commit oid.ID) (Snapshot, *FileChain, error) {
	scope, err := r.GetExistingScope(file.Scope)
	if err != nil {
		return Snapshot{}, nil, err
	}
	at, err := r.ReadSnapshot(commit, file.Key)
	if err != nil {
		return Snapshot{}, nil, err
	}
	chain, err := r.OpenChain(scope, file.Key, at)
	return at, chain, err
}

// GetExistingScope returns the stored scope with name, or an error if there is none.
func (r *Rules) GetExistingScope(name string) (Scope, error) {
	scope, exists, err := r.Ledger.GetScope(name)
	if err == nil && !exists {
		err = fmt.Errorf("scope %q does not exist", name)
	}
	return scope, err
}

// OpenChain reads the record of key. If it has none, or one that does not count,
// the head is a base link with the content at the tip of the trunk, which known may provide.
func (r *Rules) OpenChain(scope Scope, key filekey.Key, known ...Snapshot) (*FileChain, error) {
	chain := &FileChain{Rules: r, Scope: scope, File: FileID{scope.Name, key}}
	record, hasRecord, err := r.Ledger.GetRecord(chain.File)
	if err != nil {
		return nil, err
	}
	chain.Holder = record.Holder
	if err := chain.readOwnerRecord(); err != nil {
		return nil, err
	}
	if hasRecord {
		chain.Record, chain.StoredLinkCount = record, record.LinkCount
		if isCounted, err := r.isAlwaysCounted(key, record); err != nil || isCounted {
			return chain, err
		}
	}
	trunk, err := r.ReadSnapshot(scope.TrunkTip, key, known...)
	if err != nil {
		return nil, err
	}
	if hasRecord {
		isLanded, err := chain.ContainsHead(trunk)
		if err != nil {
			return nil, err
		}
		// An unlanded edit keeps its chain in force, and a current base link needs no replacement.
		if isBase := record.Head.IsBase(); isLanded == isBase {
			chain.IsDormant = isBase
			return chain, nil
		}
		chain.EndsWithEdit = isLanded
	}
	index := chain.StoredLinkCount
	chain.IsDormant = true
	chain.Record.Path, chain.Record.LinkCount = cmp.Or(trunk.GetPath(), chain.Record.Path), index+1
	chain.Record.Head = Link{
		Index: index, BaseIndex: index, Revision: scope.TrunkTip, Branch: scope.Trunk,
		Content: trunk.GetContent(), IsSymlink: trunk.IsSymlink(),
	}
	return chain, nil
}

// isAlwaysCounted reports whether record makes its file unmergeable whatever the
// trunk has: it has a holder, or a live edit and no "-lockable" attribute. A sidecar without a lockable
// attribute of its own has that of its owner.
func (r *Rules) isAlwaysCounted(key filekey.Key, record Record) (bool, error) {
	if record.Holder != "" || record.Head.IsBase() {
		return record.Holder != "", nil
	}
	matcher, err := r.LoadAttributes()
	if err != nil {
		return false, err
	}
	attributes := matcher.Lookup(key)
	if owner, isSidecar := filekey.GetSidecarOwner(key); isSidecar && !attributes.IsExempt() && !attributes.IsLockable() {
		attributes = matcher.Lookup(owner)
	}
	return !attributes.IsExempt(), nil
}

// HasUnmergeableOwner reports whether the lock of sidecar is that of its owner, for a branch whose tip is commit.
func (r Rules) HasUnmergeableOwner(sidecar FileID, commit oid.ID) (bool, error) {
	at, chain, err := r.OpenFile(sidecar, commit)
	if err != nil {
		return false, err
	}
	return chain.HasUnmergeableOwner(at)
}
