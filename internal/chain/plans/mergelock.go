package plans

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// planLock names a branch for the request if the user's own lacks the head, since only such a branch gets a lock.
func (p *mergePlanner) planLock(file *mergedFile, cause chain.Cause) (PlannedLock, error) {
	lock := PlannedLock{Path: file.path, IsBehind: cause == chain.CauseBehind}
	lock.IsOverwrite = cause == chain.CauseDiscards && p.query.Kind == KindMerge
	lockBranch, _, err := p.Ledger.GetBranch(p.query.LockBranch)
	if err != nil || lock.IsBehind {
		return lock, err
	}
	commits := []oid.ID{p.query.LockBase, cmp.Or(lockBranch.Tip, p.query.LockBase)}
	isLockable, err := p.IsHeadInAll(file.stored, commits...)
	for _, name := range []string{p.query.SourceBranch, p.scope.Trunk, file.stored.Record.Head.Branch} {
		if err != nil || isLockable {
			break
		}
		var branch chain.Branch
		branch, _, err = p.Ledger.GetBranch(name)
		if err == nil && branch.Scope == p.scope.Name && !branch.Tip.IsZero() {
			if isLockable, err = p.IsHeadInAll(file.stored, branch.Tip); isLockable {
				lock.Branch, lock.Tip, commits = name, branch.Tip, []oid.ID{branch.Tip}
			}
		}
	}
	if err == nil && isLockable {
		lock.MergedRevisions, err = p.listMergedHeads(file.key, commits)
	}
	return lock, err
}

// listMergedHeads returns the revisions of the heads of the other files in the group of key that one of commits lacks
// and that a side of the merge has. After an upgrade or an import, no single commit need have all heads of a group.
func (p *mergePlanner) listMergedHeads(key filekey.Key, commits []oid.ID) (revisions []oid.ID, _ error) {
	for _, memberKey := range filekey.ListGroupKeys(key) {
		member := p.files[memberKey]
		if member == nil || member.isMergeable || memberKey == key {
			continue
		}
		isContained, err := p.IsHeadInAll(member.stored, commits...)
		if err != nil {
			return nil, err
		}
		head := member.stored.Record.Head
		isMerged := member.ours.position.Index == head.Index || member.theirs.position.Index == head.Index
		if !isContained && isMerged && !slices.Contains(revisions, head.Revision) {
			revisions = append(revisions, head.Revision)
		}
	}
	return revisions, nil
}
