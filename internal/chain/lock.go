package chain

import (
	"cmp"
	"fmt"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// CheckLock answers a lock request or a status query. It returns no *Refusal:
// the caller decides from the result.
func (r Rules) CheckLock(query LockQuery) (LockCheck, error) {
	key := filekey.FromPath(query.Path)
	tip, chain, err := r.openFile(FileID{query.Scope, key}, query.Tip)
	if err != nil {
		return LockCheck{}, err
	}
	check := LockCheck{
		File: chain.file, Record: chain.record, HasRecord: !chain.hasUnstoredHead(), BaseContainsHead: true,
	}
	check.Record.Path = cmp.Or(tip.getPath(), chain.record.Path, query.Path)
	if check.TipContainsHead, err = r.canEditFrom(chain, tip); err != nil {
		return LockCheck{}, err
	}
	if !query.Base.IsZero() {
		base, err := r.readSnapshot(query.Base, key, tip)
		if err != nil {
			return LockCheck{}, err
		}
		if check.BaseContainsHead, err = r.canEditFrom(chain, base); err != nil {
			return LockCheck{}, err
		}
		// The tip may be ahead of the head by text edits that the base lacks.
		if check.TipContainsHead && tip.getContent() != chain.record.Head.Content && !base.hasSameContent(tip) {
			check.BaseContainsHead = false
		}
	}
	if !chain.isDormant {
		return check, nil
	}
	if check.IsUnmergeableOnTrunk, err = chain.isUnmergeable(); err != nil || check.IsUnmergeableOnTrunk {
		return check, err
	}
	isUnmergeable, err := chain.isUnmergeable(tip)
	isReservable := tip.getContent().IsZero() && chain.record.Head.Content.IsZero()
	if err == nil && isReservable {
		// A lock on an absent text sidecar would keep the carries of other branches from moving it with its asset.
		var isSidecar bool
		isSidecar, err = r.isTextSidecar(chain.file, query.Tip)
		isReservable = !isSidecar
	}
	check.IsMergeable, check.CanBecomeMergeable = !isUnmergeable && !isReservable, !isUnmergeable && isReservable
	return check, err
}

// isTextSidecar reports whether the absent file has one of guidSuffixes, is not in Git LFS, and has an owner at tip or in a link.
func (r *Rules) isTextSidecar(file FileID, tip oid.ID) (bool, error) {
	ownerKey, isSidecar := filekey.GetSidecarOwner(file.Key)
	if _, suffix := cutGUIDSuffix(file.Key); suffix == "" || !isSidecar {
		return false, nil
	}
	matcher, err := r.loadAttributes()
	if err != nil || matcher.Lookup(file.Key).Merge == "=lfs" {
		return false, err
	}
	owner, ownerChain, err := r.openFile(FileID{file.Scope, ownerKey}, tip)
	if err != nil {
		return false, err
	}
	return ownerChain.storedLinkCount > 0 || !owner.getContent().IsZero(), nil
}

// GetPosition returns the index of the link that commit is at, or OffChain.
func (r Rules) GetPosition(file FileID, commit oid.ID) (int, error) {
	at, chain, err := r.openFile(file, commit)
	if err != nil {
		return OffChain, err
	}
	return chain.getPosition(at)
}

// openFile reads the chain of file, and its content at commit.
func (r *Rules) openFile(file FileID, commit oid.ID) (snapshot, *fileChain, error) {
	scope, err := r.getExistingScope(file.Scope)
	if err != nil {
		return snapshot{}, nil, err
	}
	at, err := r.readSnapshot(commit, file.Key)
	if err != nil {
		return snapshot{}, nil, err
	}
	chain, err := r.openChain(scope, file.Key, at)
	return at, chain, err
}

func (r *Rules) getExistingScope(name string) (Scope, error) {
	scope, exists, err := r.Ledger.GetScope(name)
	if err == nil && !exists {
		err = fmt.Errorf("scope %q does not exist", name)
	}
	return scope, err
}
