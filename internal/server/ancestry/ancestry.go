// Package ancestry tells which commits have landed on a tip, as themselves or as recorded copies.
package ancestry

import (
	"slices"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/gitstore"
)

// A commit has landed on a tip only if it, or a recorded copy of it, is an ancestor of that tip.
// Equal content proves nothing, and neither does a descendant that has landed as a copy.

// CommitPartition has the commits of one side that a tip lacks as ancestors, oldest first.
type CommitPartition struct {
	Unlanded []oid.ID
	// Copied have landed as copies.
	Copied []oid.ID
}

// ListCopies returns the commits whose presence shows that commit has landed as a copy. Those
// that the state has for RefName alone come last, because they can be descendants of the copy.
func ListCopies(objects *evaluation.History, refName string, commit oid.ID) []oid.ID {
	copies, _ := objects.Keys.CommitCopies(commit).Get(objects.Reader)
	if revision, exists := objects.Keys.SubmittedCommit(refName, commit).Get(objects.Reader); exists {
		copies = append(slices.Clip(copies), revision)
	}
	return copies
}

// FindAncestor returns the first of candidates that is an ancestor of tip, or oid.Zero.
func FindAncestor(objects *evaluation.History, candidates []oid.ID, tip oid.ID) (oid.ID, error) {
	for _, candidate := range candidates {
		if isAncestor, err := objects.IsAncestor(candidate, tip); isAncestor || err != nil {
			return candidate, err
		}
	}
	return oid.Zero, nil
}

// findLandedCommit returns commit or its copy, whichever is an ancestor of tip, or oid.Zero.
func findLandedCommit(objects *evaluation.History, refName string, commit, tip oid.ID) (oid.ID, error) {
	return FindAncestor(objects, append([]oid.ID{commit}, ListCopies(objects, refName, commit)...), tip)
}

// HasLanded reports whether commit, or a recorded copy of it, is an ancestor of tip.
func HasLanded(objects *evaluation.History, refName string, commit, tip oid.ID) (bool, error) {
	landed, err := findLandedCommit(objects, refName, commit, tip)
	return err == nil && !landed.IsZero(), err
}

// FindLandedRevision returns the revision that a submit of commit became, or oid.Zero unless commit has landed on tip.
func FindLandedRevision(objects *evaluation.History, refName string, commit, tip oid.ID) (oid.ID, error) {
	if revision, exists := objects.Keys.SubmittedCommit(refName, commit).Get(objects.Reader); exists {
		if isAncestor, err := objects.IsAncestor(revision, tip); isAncestor || err != nil {
			return revision, err
		}
	}
	return findLandedCommit(objects, refName, commit, tip)
}

// ListExclusiveCommits returns the ancestors of tip that are not ancestors of excludedTip, oldest first. source has tip.
func ListExclusiveCommits(objects *evaluation.History, source *gitstore.Reader, tip, excludedTip oid.ID) ([]oid.ID, error) {
	return source.ListCommits(objects.Context, []oid.ID{tip}, func(commit oid.ID) (bool, error) {
		return objects.IsAncestor(commit, excludedTip)
	})
}

// PartitionCommits omits those of commits that are ancestors of tip.
func PartitionCommits(objects *evaluation.History, refName string, commits []oid.ID, tip oid.ID) (partition CommitPartition, _ error) {
	for _, commit := range commits {
		switch landed, err := findLandedCommit(objects, refName, commit, tip); {
		case err != nil:
			return partition, err
		case landed.IsZero():
			partition.Unlanded = append(partition.Unlanded, commit)
		case landed != commit:
			partition.Copied = append(partition.Copied, commit)
		}
	}
	return partition, nil
}

// RecordCopy records that the commit copied makes the changes of original.
func RecordCopy(current *evaluation.Session, original, copied oid.ID) {
	key := current.Keys.CommitCopies(original)
	if copies, _ := key.Get(current.Txn); copied != original && !slices.Contains(copies, copied) {
		key.Put(current.Txn, append(slices.Clip(copies), copied))
	}
}

// IsCommitAncestor is evaluation.History.IsAncestor for objects that need not be commits.
func IsCommitAncestor(objects *evaluation.History, ancestor, descendant oid.ID) (bool, error) {
	if err := objects.EnsureObjects(ancestor); err != nil {
		return false, err
	}
	for _, id := range []oid.ID{ancestor, descendant} {
		objectType, err := objects.Git.GetType(id)
		if err != nil || objectType != object.TypeCommit {
			return false, err
		}
	}
	return objects.IsAncestor(ancestor, descendant)
}
