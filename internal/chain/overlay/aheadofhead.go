package overlay

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// HasUnlinkedSidecarEdit reports whether at has an edit of a sidecar that was made while the sidecar was mergeable,
// on top of the link that is still its head: a base link, or one that an upgrade or an import gave it. Such a commit lacks no link.
func (o *Overlay) HasUnlinkedSidecarEdit(fileChain *chain.FileChain, at chain.Snapshot) (bool, error) {
	head := fileChain.Record.Head
	if fileChain.OwnerKey == "" || head.Content.IsZero() || at.Commit.IsZero() {
		return false, nil
	}
	if indexes, err := fileChain.ListIndexes(at.GetContent()); err != nil || len(indexes) > 0 {
		return false, err
	}
	forkPoints, err := o.FindMergeBases(at.Commit, head.Revision)
	if err != nil {
		return false, err
	}
	return sets.ContainsMatch(forkPoints, func(forkPoint oid.ID) (bool, error) {
		position, err := fileChain.GetCommitPosition(forkPoint)
		return position == head.Index, err
	})
}

// IsAheadOfBase reports whether at is a text file that a branch of the scope created while it needed no lock, and the
// head is a base link that only says that the trunk lacks it. It has no link, and lacks none.
func (o *Overlay) IsAheadOfBase(fileChain *chain.FileChain, at chain.Snapshot) (bool, error) {
	base := fileChain.Record.Head
	if !base.IsBase() || !base.Content.IsZero() || at.IsAbsent() {
		return false, nil
	}
	if indexes, err := fileChain.ListIndexes(at.GetContent()); err != nil || len(indexes) > 0 {
		return false, err
	}
	if isOpaque, err := o.History.IsOpaque(at.GetContent()); err != nil || isOpaque {
		return false, err
	}
	scope, _, err := o.GetScope(fileChain.File.Scope)
	if err != nil {
		return false, err
	}
	if source, err := o.FindOrigin(at.Commit, scope); err != nil || source.IsExternal {
		return false, err
	}
	forkPoints, err := o.FindMergeBases(at.Commit, base.Revision)
	if err != nil {
		return false, err
	}
	isAnyBehind, err := sets.ContainsMatch(forkPoints, func(forkPoint oid.ID) (bool, error) {
		position, err := fileChain.GetCommitPosition(forkPoint)
		return position != base.Index, err
	})
	return len(forkPoints) > 0 && !isAnyBehind, err
}

// IsAheadOfHead reports whether at lacks no link, although it has an edit from a time when the file needed no lock.
func (o *Overlay) IsAheadOfHead(fileChain *chain.FileChain, at chain.Snapshot) (bool, error) {
	if isAhead, err := o.IsAheadOfBase(fileChain, at); err != nil || isAhead {
		return isAhead, err
	}
	return o.HasUnlinkedSidecarEdit(fileChain, at)
}
