package chain

import (
	"cmp"
	"fmt"
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// CheckLock answers a lock request. The result is about the file whose record has the lock of query.Path, which for
// a sidecar can be its owner. It returns no *Refusal: the caller decides from the result.
func (r Rules) CheckLock(query LockQuery) (LockCheck, error) {
	check, err := r.checkGroup(query)
	if err != nil || len(query.MergedRevisions) == 0 {
		return check, err
	}
	for index := range check.Sidecars {
		if err := r.applyMergedRevisions(query, &check.Sidecars[index]); err != nil {
			return LockCheck{}, err
		}
	}
	err = r.applyMergedRevisions(query, &check)
	return check, err
}

// applyMergedRevisions applies query.MergedRevisions to the check of one file of the group.
func (r *Rules) applyMergedRevisions(query LockQuery, check *LockCheck) error {
	if check.File.Key == filekey.FromPath(query.Path) {
		return nil
	}
	isMerged, err := containsMatch(query.MergedRevisions, func(revision oid.ID) (bool, error) {
		at, chain, err := r.openFile(check.File, revision)
		if err != nil {
			return false, err
		}
		return chain.containsHead(at)
	})
	if isMerged {
		check.TipContainsHead, check.BaseContainsHead = true, true
	}
	return err
}

// checkGroup is CheckLock without query.MergedRevisions.
func (r *Rules) checkGroup(query LockQuery) (LockCheck, error) {
	check, err := r.CheckFile(query)
	if err == nil && check.UsesOwnerLock {
		query.Path = filekey.GetGroupPath(check.Record.Path)
		check, err = r.CheckFile(query)
	}
	keys := filekey.ListGroupKeys(check.File.Key)
	if err != nil || check.IsMergeable || keys[0] != check.File.Key {
		return check, err
	}
	scope, err := r.getExistingScope(query.Scope)
	if err != nil {
		return LockCheck{}, err
	}
	commits := slices.Compact([]oid.ID{scope.TrunkTip, query.Tip, cmp.Or(query.Base, query.Tip)})
	for _, key := range keys[1:] {
		if isUntouched, err := r.isUntouched(FileID{scope.Name, key}, commits); err != nil {
			return LockCheck{}, err
		} else if isUntouched {
			continue
		}
		query.Path = check.Record.Path + string(key[len(check.File.Key):])
		sidecar, chain, err := r.checkHead(query, key)
		if err != nil {
			return LockCheck{}, err
		}
		if chain.ownerKey != "" && (sidecar.HasRecord || !sidecar.TipContainsHead || !sidecar.BaseContainsHead) {
			check.Sidecars = append(check.Sidecars, sidecar)
		}
	}
	return check, nil
}

// isUntouched reports whether file has no record, and one version at all of commits. That holds for nearly every key
// that a sidecar can have, and needs no attributes.
func (r *Rules) isUntouched(file FileID, commits []oid.ID) (bool, error) {
	_, hasRecord, err := r.Ledger.GetRecord(file)
	if err != nil || hasRecord || len(commits) == 1 {
		return !hasRecord, err
	}
	versions, err := r.readSnapshots(commits, file.Key)
	return err == nil && !slices.ContainsFunc(versions, func(at snapshot) bool { return !at.hasSameContent(versions[0]) }), err
}

// CheckFile is CheckLock for the chain of query.Path alone.
func (r Rules) CheckFile(query LockQuery) (LockCheck, error) {
	check, chain, err := r.checkHead(query, filekey.FromPath(query.Path))
	if err != nil || !chain.isDormant && chain.ownerKey == "" || chain.record.Holder != "" {
		return check, err
	}
	tip, err := r.readSnapshot(query.Tip, chain.file.Key)
	if err != nil {
		return check, err
	}
	if check.UsesOwnerLock, err = chain.hasUnmergeableOwner(tip); err != nil || check.UsesOwnerLock || !chain.isDormant {
		return check, err
	}
	if check.IsUnmergeableOnTrunk, err = chain.isUnmergeable(); err != nil || check.IsUnmergeableOnTrunk {
		return check, err
	}
	isUnmergeable, err := chain.isUnmergeable(tip)
	isReservable := tip.getContent().IsZero() && chain.record.Head.Content.IsZero()
	if err == nil && !isUnmergeable && isReservable && chain.ownerKey != "" {
		// An absent sidecar is reserved with its absent owner. That of a script or a directory will be mergeable.
		isReservable, err = r.isVacant(query.Tip, chain.ownerKey)
		check.UsesOwnerLock = isReservable
	}
	check.IsMergeable, check.CanBecomeMergeable = !isUnmergeable && !isReservable, !isUnmergeable && isReservable
	return check, err
}

// checkHead sets the fields of a LockCheck that do not depend on whether the file with key is mergeable.
func (r *Rules) checkHead(query LockQuery, key filekey.Key) (LockCheck, *fileChain, error) {
	tip, chain, err := r.openFile(FileID{query.Scope, key}, query.Tip)
	if err != nil {
		return LockCheck{}, nil, err
	}
	check := LockCheck{
		File: chain.file, Record: chain.record, HasRecord: !chain.hasUnstoredHead(), BaseContainsHead: true,
	}
	check.Record.Path = cmp.Or(tip.getPath(), chain.record.Path, query.Path)
	if check.TipContainsHead, err = r.canEditFrom(chain, tip); err != nil || query.Base.IsZero() {
		return check, chain, err
	}
	base, err := r.readSnapshot(query.Base, key, tip)
	if err != nil {
		return LockCheck{}, nil, err
	}
	check.BaseContainsHead, err = r.canEditFrom(chain, base)
	// The tip may be ahead of the head by text edits that the base lacks.
	if check.TipContainsHead && tip.getContent() != chain.record.Head.Content && !base.hasSameContent(tip) {
		check.BaseContainsHead = false
	}
	return check, chain, err
}

// isVacant reports whether commit has neither a file nor a directory with key.
func (r *Rules) isVacant(commit oid.ID, key filekey.Key) (bool, error) {
	at, err := r.readSnapshot(commit, key)
	if err != nil || commit.IsZero() || !at.isAbsent() {
		return at.isAbsent(), err
	}
	directory, err := r.History.FindDirectory(commit, key)
	return directory == "", err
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
