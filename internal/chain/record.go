package chain

import (
	"cmp"

	"causal.example/causal/internal/git/filekey"
)

// openChain reads the record of key. If it has none, or one that does not count,
// the head is a base link with the content at the tip of the trunk, which known may provide.
func (r *Rules) openChain(scope Scope, key filekey.Key, known ...snapshot) (*fileChain, error) {
	chain := &fileChain{rules: r, scope: scope, file: FileID{scope.Name, key}}
	record, hasRecord, err := r.Ledger.GetRecord(chain.file)
	if err != nil {
		return nil, err
	}
	chain.holder = record.Holder
	if err := chain.readOwnerRecord(); err != nil {
		return nil, err
	}
	if hasRecord {
		chain.record, chain.storedLinkCount = record, record.LinkCount
		if isCounted, err := r.isAlwaysCounted(key, record); err != nil || isCounted {
			return chain, err
		}
	}
	trunk, err := r.readSnapshot(scope.TrunkTip, key, known...)
	if err != nil {
		return nil, err
	}
	if hasRecord {
		isLanded, err := chain.containsHead(trunk)
		if err != nil {
			return nil, err
		}
		// An unlanded edit keeps its chain in force, and a current base link needs no replacement.
		if isBase := record.Head.IsBase(); isLanded == isBase {
			chain.isDormant = isBase
			return chain, nil
		}
		chain.endsWithEdit = isLanded
	}
	index := chain.storedLinkCount
	chain.isDormant = true
	chain.record.Path, chain.record.LinkCount = cmp.Or(trunk.getPath(), chain.record.Path), index+1
	chain.record.Head = Link{
		Index: index, BaseIndex: index, Revision: scope.TrunkTip, Branch: scope.Trunk,
		Content: trunk.getContent(), IsSymlink: trunk.isSymlink(),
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
	matcher, err := r.loadAttributes()
	if err != nil {
		return false, err
	}
	attributes := matcher.Lookup(key)
	if owner, isSidecar := filekey.GetSidecarOwner(key); isSidecar && !attributes.IsExempt() && !attributes.IsLockable() {
		attributes = matcher.Lookup(owner)
	}
	return !attributes.IsExempt(), nil
}

// noteMergeableTrunkChange handles a trunk that changes a dormant file without
// a link. If the stored head is an edit, the trunk is about to leave it, which would
// look like an unlanded edit from then on. A base link keeps the record dormant.
func (e *evaluation) noteMergeableTrunkChange(chain *fileChain) {
	if chain.endsWithEdit {
		chain.storeHead()
		e.chains[chain.file] = chain
		e.editedFiles.add(chain.file)
		e.readSet.add(chain.file)
	}
}
