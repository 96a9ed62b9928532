package gitstore

import (
	"context"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore/commitgraph"
)

// ReadCommit decodes a commit.
func (r *Reader) ReadCommit(id oid.ID) (*object.Commit, error) {
	content, err := r.readTyped(id, object.TypeCommit, object.MaxCommitSize)
	if err != nil {
		return nil, err
	}
	commit, err := object.ParseCommit(content)
	if err != nil {
		return nil, newCorruptionError(id, err)
	}
	return commit, nil
}

func (r *Reader) readCommitLinks(id oid.ID) (links commitLinks, isQuarantined bool, err error) {
	// The prefix keeps an ID from a client that names a large blob from being inflated whole.
	content, found, err := r.readTypedLocation(id, object.TypeCommit, object.MaxCommitSize)
	if err != nil {
		return links, false, err
	}
	if links.tree, links.parents, err = object.ParseCommitLinks(content.Bytes()); err != nil {
		return links, false, newCorruptionError(id, err)
	}
	return links, found.isQuarantined, nil
}

// getStoredCommitKey returns the cache key of a commit that is not quarantined.
func (r *Reader) getStoredCommitKey(id oid.ID) commitKey {
	return commitKey{ownerSerial: r.repository.history.Load().serial, id: id}
}

// findCachedCommit is cheaper than a search of the packs. Success proves that the commit is in the repository.
func (r *Reader) findCachedCommit(id oid.ID) (commitLinks, bool) {
	return r.caches.commits.GetIfPresent(r.getStoredCommitKey(id))
}

// getCommitLinks is readCommitLinks through the cache. Success proves that the commit is present.
func (r *Reader) getCommitLinks(id oid.ID) (commitLinks, error) {
	links, isCached := r.findCachedCommit(id)
	if !isCached && r.incoming != nil {
		links, isCached = r.caches.commits.GetIfPresent(commitKey{ownerSerial: r.incoming.serial, id: id})
	}
	if isCached {
		return links, nil
	}
	// The key precedes the read, so that a commit which is pruned meanwhile is cached for the old history.
	key := r.getStoredCommitKey(id)
	links, isQuarantined, err := r.readCommitLinks(id)
	if err != nil {
		return links, err
	}
	if isQuarantined {
		key.ownerSerial = r.incoming.serial
	}
	r.caches.commits.Set(key, links)
	return links, nil
}

// GetParents returns the parents of a commit, faster than ReadCommit.
func (r *Reader) GetParents(commit oid.ID) ([]oid.ID, error) {
	links, err := r.getCommitLinks(commit)
	return links.parents, err
}

// GetTree returns the tree of a commit, faster than ReadCommit. It returns oid.Zero for oid.Zero.
func (r *Reader) GetTree(commit oid.ID) (oid.ID, error) {
	if commit.IsZero() {
		return oid.Zero, nil
	}
	links, err := r.getCommitLinks(commit)
	return links.tree, err
}

// getGraph returns the commit graph after checking that commits are present: the
// graph also has commits of other quarantines.
func (r *Reader) getGraph(commits ...oid.ID) (*commitgraph.Graph, error) {
	for _, commit := range commits {
		if _, err := r.getCommitLinks(commit); err != nil {
			return nil, err
		}
	}
	return r.repository.history.Load().graph.Load(), nil
}

// loadGraphCommit is the commitgraph.Loader. It bypasses the cache, which a whole history would flood.
func (r *Reader) loadGraphCommit(commit oid.ID) ([]oid.ID, error) {
	links, isQuarantined, err := r.readCommitLinks(commit)
	if isQuarantined {
		r.incoming.graphCommitCount.Add(1)
	}
	return links.parents, err
}

// LoadHistory reads the history of tip into the commit graph, so that no request waits for that.
func (r *Reader) LoadHistory(ctx context.Context, tip oid.ID) error {
	graph, err := r.getGraph(tip)
	if err != nil {
		return err
	}
	return graph.Load(tip, func(commit oid.ID) ([]oid.ID, error) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return r.loadGraphCommit(commit)
	})
}

// IsAncestor reports whether ancestor is descendant or one of its ancestors. The
// first query loads the history. After that, repeated queries on one descendant take constant time.
func (r *Reader) IsAncestor(ancestor, descendant oid.ID) (bool, error) {
	graph, err := r.getGraph(ancestor, descendant)
	if err != nil {
		return false, err
	}
	return graph.IsAncestor(ancestor, descendant, r.loadGraphCommit)
}

// FindMergeBases returns the best common ancestors, as "git merge-base --all" does, in no defined order.
func (r *Reader) FindMergeBases(left, right oid.ID) ([]oid.ID, error) {
	graph, err := r.getGraph(left, right)
	if err != nil {
		return nil, err
	}
	return graph.FindMergeBases(left, right, r.loadGraphCommit)
}

// ListCommits returns, parents first, the commits that tips reach without passing
// a commit for which isKnown is true. isKnown is called once for each commit.
func (r *Reader) ListCommits(ctx context.Context, tips []oid.ID, isKnown func(oid.ID) (bool, error)) ([]oid.ID, error) {
	var commits []oid.ID
	visited := make(idSet)
	isDone := func(commit oid.ID) (bool, error) {
		if err := ctx.Err(); err != nil || !visited.add(commit) {
			return true, err
		}
		return isKnown(commit)
	}
	err := commitgraph.WalkParentsFirst(tips, isDone, r.GetParents, func(commit oid.ID, _ []oid.ID) {
		commits = append(commits, commit)
	})
	if err != nil {
		return nil, err
	}
	return commits, nil
}
