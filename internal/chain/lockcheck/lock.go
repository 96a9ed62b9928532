package lockcheck

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// CheckLock answers a lock request. The result is about the file whose record has the lock of query.Path, which for
// a sidecar can be its owner. It returns no *Refusal: the caller decides from the result.
func CheckLock(rules chain.Rules, query chain.LockQuery) (chain.LockCheck, error) {
	check, err := checkGroup(&rules, query)
	if err != nil || len(query.MergedRevisions) == 0 {
		return check, err
	}
	for index := range check.Sidecars {
		if err := applyMergedRevisions(&rules, query, &check.Sidecars[index]); err != nil {
			return chain.LockCheck{}, err
		}
	}
	err = applyMergedRevisions(&rules, query, &check)
	return check, err
}

// applyMergedRevisions applies query.MergedRevisions to the check of one file of the group.
func applyMergedRevisions(rules *chain.Rules, query chain.LockQuery, check *chain.LockCheck) error {
	if check.File.Key == filekey.FromPath(query.Path) {
		return nil
	}
	isMerged, err := sets.ContainsMatch(query.MergedRevisions, func(revision oid.ID) (bool, error) {
		at, fileChain, err := rules.OpenFile(check.File, revision)
		if err != nil {
			return false, err
		}
		return fileChain.ContainsHead(at)
	})
	if isMerged {
		check.TipContainsHead, check.BaseContainsHead = true, true
	}
	return err
}

// checkGroup is CheckLock without query.MergedRevisions.
func checkGroup(rules *chain.Rules, query chain.LockQuery) (chain.LockCheck, error) {
	check, err := CheckFile(*rules, query)
	if err == nil && check.UsesOwnerLock {
		query.Path = filekey.GetGroupPath(check.Record.Path)
		check, err = CheckFile(*rules, query)
	}
	keys := filekey.ListGroupKeys(check.File.Key)
	if err != nil || check.IsMergeable || keys[0] != check.File.Key {
		return check, err
	}
	scope, err := rules.GetExistingScope(query.Scope)
	if err != nil {
		return chain.LockCheck{}, err
	}
	commits := slices.Compact([]oid.ID{scope.TrunkTip, query.Tip, cmp.Or(query.Base, query.Tip)})
	for _, key := range keys[1:] {
		if isUntouched, err := isUntouched(rules, chain.FileID{Scope: scope.Name, Key: key}, commits); err != nil {
			return chain.LockCheck{}, err
		} else if isUntouched {
			continue
		}
		query.Path = check.Record.Path + string(key[len(check.File.Key):])
		sidecar, fileChain, err := checkHead(rules, query, key)
		if err != nil {
			return chain.LockCheck{}, err
		}
		if fileChain.OwnerKey != "" && (sidecar.HasRecord || !sidecar.TipContainsHead || !sidecar.BaseContainsHead) {
			check.Sidecars = append(check.Sidecars, sidecar)
		}
	}
	return check, nil
}

// isUntouched reports whether file has no record, and one version at all of commits. That holds for nearly every key
// that a sidecar can have, and needs no attributes.
func isUntouched(rules *chain.Rules, file chain.FileID, commits []oid.ID) (bool, error) {
	_, hasRecord, err := rules.Ledger.GetRecord(file)
	if err != nil || hasRecord || len(commits) == 1 {
		return !hasRecord, err
	}
	versions, err := rules.ReadSnapshots(commits, file.Key)
	return err == nil && !slices.ContainsFunc(versions, func(at chain.Snapshot) bool { return !at.HasSameContent(versions[0]) }), err
}

// CheckFile is CheckLock for the chain of query.Path alone.
func CheckFile(rules chain.Rules, query chain.LockQuery) (chain.LockCheck, error) {
	check, fileChain, err := checkHead(&rules, query, filekey.FromPath(query.Path))
	if err != nil || !fileChain.IsDormant && fileChain.OwnerKey == "" || fileChain.Record.Holder != "" {
		return check, err
	}
	tip, err := rules.ReadSnapshot(query.Tip, fileChain.File.Key)
	if err != nil {
		return check, err
	}
	if check.UsesOwnerLock, err = fileChain.HasUnmergeableOwner(tip); err != nil || check.UsesOwnerLock || !fileChain.IsDormant {
		return check, err
	}
	if check.IsUnmergeableOnTrunk, err = fileChain.IsUnmergeable(); err != nil || check.IsUnmergeableOnTrunk {
		return check, err
	}
	isUnmergeable, err := fileChain.IsUnmergeable(tip)
	isReservable := tip.GetContent().IsZero() && fileChain.Record.Head.Content.IsZero()
	if err == nil && !isUnmergeable && isReservable && fileChain.OwnerKey != "" {
		// An absent sidecar is reserved with its absent owner. That of a script or a directory will be mergeable.
		isReservable, err = isVacant(&rules, query.Tip, fileChain.OwnerKey)
		check.UsesOwnerLock = isReservable
	}
	check.IsMergeable, check.CanBecomeMergeable = !isUnmergeable && !isReservable, !isUnmergeable && isReservable
	return check, err
}

// checkHead sets the fields of a LockCheck that do not depend on whether the file with key is mergeable.
func checkHead(rules *chain.Rules, query chain.LockQuery, key filekey.Key) (chain.LockCheck, *chain.FileChain, error) {
	tip, fileChain, err := rules.OpenFile(chain.FileID{Scope: query.Scope, Key: key}, query.Tip)
	if err != nil {
		return chain.LockCheck{}, nil, err
	}
	check := chain.LockCheck{
		File: fileChain.File, Record: fileChain.Record, HasRecord: !fileChain.HasUnstoredHead(), BaseContainsHead: true,
	}
	check.Record.Path = cmp.Or(tip.GetPath(), fileChain.Record.Path, query.Path)
	if check.TipContainsHead, err = canEditFrom(*rules, fileChain, tip); err != nil || query.Base.IsZero() {
		return check, fileChain, err
	}
	base, err := rules.ReadSnapshot(query.Base, key, tip)
	if err != nil {
		return chain.LockCheck{}, nil, err
	}
	check.BaseContainsHead, err = canEditFrom(*rules, fileChain, base)
	// The tip may be ahead of the head by text edits that the base lacks.
	if check.TipContainsHead && tip.GetContent() != fileChain.Record.Head.Content && !base.HasSameContent(tip) {
		check.BaseContainsHead = false
	}
	return check, fileChain, err
}

// isVacant reports whether commit has neither a file nor a directory with key.
func isVacant(rules *chain.Rules, commit oid.ID, key filekey.Key) (bool, error) {
	at, err := rules.ReadSnapshot(commit, key)
	if err != nil || commit.IsZero() || !at.IsAbsent() {
		return at.IsAbsent(), err
	}
	directory, err := rules.History.FindDirectory(commit, key)
	return directory == "", err
}

// canEditFrom is ContainsHead, extended by IsAheadOfHead.
func canEditFrom(rules chain.Rules, fileChain *chain.FileChain, at chain.Snapshot) (bool, error) {
	if containsHead, err := fileChain.ContainsHead(at); err != nil || containsHead {
		return containsHead, err
	}
	return overlay.New(rules).IsAheadOfHead(fileChain, at)
}
