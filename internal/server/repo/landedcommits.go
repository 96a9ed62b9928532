package repo

import (
	"slices"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// A commit has landed on a tip only if it, or a recorded copy of it, is an ancestor of that tip.
// Equal content proves nothing, and neither does a descendant that has landed as a copy.

// commitPartition has the commits of one side that a tip lacks as ancestors, oldest first.
type commitPartition struct {
	unlanded []oid.ID
	// copied have landed as copies.
	copied []oid.ID
}

// listCopies returns the commits whose presence shows that commit has landed as a copy. Those
// that the state has for refName alone come last, because they can be descendants of the copy.
func (h *history) listCopies(refName string, commit oid.ID) []oid.ID {
	copies, _ := h.keys.CommitCopies(commit).Get(h.reader)
	if revision, exists := h.keys.SubmittedCommit(refName, commit).Get(h.reader); exists {
		copies = append(slices.Clip(copies), revision)
	}
	return copies
}

// findAncestor returns the first of candidates that is an ancestor of tip, or oid.Zero.
func (h *history) findAncestor(candidates []oid.ID, tip oid.ID) (oid.ID, error) {
	for _, candidate := range candidates {
		if isAncestor, err := h.IsAncestor(candidate, tip); isAncestor || err != nil {
			return candidate, err
		}
	}
	return oid.Zero, nil
}

// findLandedCommit returns commit or its copy, whichever is an ancestor of tip, or oid.Zero.
func (h *history) findLandedCommit(refName string, commit, tip oid.ID) (oid.ID, error) {
	return h.findAncestor(append([]oid.ID{commit}, h.listCopies(refName, commit)...), tip)
}

func (h *history) hasLanded(refName string, commit, tip oid.ID) (bool, error) {
	landed, err := h.findLandedCommit(refName, commit, tip)
	return err == nil && !landed.IsZero(), err
}

// findLandedRevision returns the revision that a submit of commit became, or oid.Zero unless commit has landed on tip.
func (h *history) findLandedRevision(refName string, commit, tip oid.ID) (oid.ID, error) {
	if revision, exists := h.keys.SubmittedCommit(refName, commit).Get(h.reader); exists {
		if isAncestor, err := h.IsAncestor(revision, tip); isAncestor || err != nil {
			return revision, err
		}
	}
	return h.findLandedCommit(refName, commit, tip)
}

// listExclusiveCommits returns the ancestors of tip that are not ancestors of excludedTip, oldest first. source has tip.
func (h *history) listExclusiveCommits(source *gitstore.Reader, tip, excludedTip oid.ID) ([]oid.ID, error) {
	return source.ListCommits(h.ctx, []oid.ID{tip}, func(commit oid.ID) (bool, error) {
		return h.IsAncestor(commit, excludedTip)
	})
}

// partitionCommits omits those of commits that are ancestors of tip.
func (h *history) partitionCommits(refName string, commits []oid.ID, tip oid.ID) (partition commitPartition, _ error) {
	for _, commit := range commits {
		switch landed, err := h.findLandedCommit(refName, commit, tip); {
		case err != nil:
			return partition, err
		case landed.IsZero():
			partition.unlanded = append(partition.unlanded, commit)
		case landed != commit:
			partition.copied = append(partition.copied, commit)
		}
	}
	return partition, nil
}

// recordCopy records that the commit copied makes the changes of original.
func (s *session) recordCopy(original, copied oid.ID) {
	key := s.keys.CommitCopies(original)
	if copies, _ := key.Get(s.txn); copied != original && !slices.Contains(copies, copied) {
		key.Put(s.txn, append(slices.Clip(copies), copied))
	}
}
