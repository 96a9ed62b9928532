package gitstore

import (
	"context"
	"iter"
	"slices"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// fetchLimits bound a pack that is assembled from batches.
type fetchLimits struct{ commitCount, byteCount int }

// These select the fetches that are answered in Go; see journal/git-fetch.md. A larger clone
// gets a cached pack instead, which is smaller and does not displace the batches of recent commits.
var (
	catchUpLimits    = fetchLimits{commitCount: 30_000, byteCount: 48 << 20}
	smallCloneLimits = fetchLimits{commitCount: 4000, byteCount: 8 << 20}
	// speculativeLimits bound the work for a pack that the client may discard.
	speculativeLimits = fetchLimits{commitCount: 500, byteCount: 1 << 20}
)

// Fetch is one round of a fetch.
type Fetch struct {
	Wants, Haves []oid.ID
	// Shallows are the commits whose parents the client lacks.
	Shallows []oid.ID
	// HasDepthOne asks for the wanted commits without their ancestors.
	HasDepthOne bool
	// IsDone reports that the client offers no further haves.
	IsDone bool
	// IsSpeculative reports that the client may not need the pack.
	IsSpeculative bool
	// OmitsBlobs leaves out the blobs that are not wanted by ID, like the filter "blob:none".
	OmitsBlobs bool
	// KeepsSmallBlobs exempts from OmitsBlobs those below gitproto.SmallBlobLimit. PrepareClone does not support it.
	KeepsSmallBlobs bool
	// Tags, unless nil, yields annotated tags and the objects that they peel to. A
	// tag is sent if its object is.
	Tags iter.Seq2[oid.ID, oid.ID]
}

// FetchReply answers a Fetch.
type FetchReply struct {
	// Common lists the haves that are commits of this repository.
	Common []oid.ID
	// NewShallows are the commits whose parents the client must from now on treat as absent.
	NewShallows []oid.ID
	// Pack is a thin pack, or nil if the client should offer more haves.
	Pack *FetchPack
}

// AnswerSmallFetch answers a fetch without the git program and without a flush.
// It returns ErrPackTooLarge if the fetch is too large for that, or crosses a shallow boundary.
func (r *Repository) AnswerSmallFetch(ctx context.Context, fetch Fetch) (FetchReply, error) {
	var reply FetchReply
	for _, have := range fetch.Haves {
		if objectType, err := r.GetType(have); err == nil && objectType == object.TypeCommit {
			reply.Common = append(reply.Common, have)
		}
	}
	if len(reply.Common) == 0 && !fetch.IsDone {
		return reply, nil
	}
	wants, err := r.splitWants(fetch.Wants)
	if err != nil {
		return reply, err
	}
	if fetch.HasDepthOne {
		return r.answerSnapshotFetch(ctx, fetch, wants, reply)
	}
	limits := catchUpLimits
	if fetch.IsSpeculative {
		limits = speculativeLimits
	} else if len(reply.Common) == 0 && len(wants.commits) > 0 {
		limits = smallCloneLimits
	}
	commits, err := r.listExclusiveCommits(wants.commits, reply.Common, limits.commitCount)
	if err == nil {
		err = r.checkShallowBoundary(fetch.Shallows, wants.commits, commits)
	}
	if err != nil {
		return reply, err
	}
	if !fetch.IsDone {
		if isReady, err := r.isNegotiationComplete(wants.commits, commits, reply.Common); !isReady {
			return reply, err
		}
	}
	reply.Pack, err = r.planPack(ctx, packContent{
		commits: commits, others: wants.others, tags: fetch.Tags,
		omitsBlobs: fetch.OmitsBlobs, keepsSmallBlobs: fetch.KeepsSmallBlobs, byteLimit: limits.byteCount,
	})
	return reply, err
}

// wantedObjects are the commits that wants peel to, and the wants that are not commits.
type wantedObjects struct{ commits, others []oid.ID }

func (r *Reader) splitWants(wants []oid.ID) (split wantedObjects, err error) {
	for _, want := range wants {
		target, targetType, err := r.PeelTag(want)
		if err != nil {
			return split, err
		}
		if targetType == object.TypeCommit {
			split.commits = append(split.commits, target)
		}
		if targetType != object.TypeCommit || target != want {
			split.others = append(split.others, want)
		}
	}
	return split, nil
}

// listExclusiveCommits returns, parents first, the commits that included reach and
// excluded do not, or ErrPackTooLarge if there are more than limit.
func (r *Reader) listExclusiveCommits(included, excluded []oid.ID, limit int) ([]oid.ID, error) {
	if len(included) == 0 {
		return nil, nil
	}
	graph, err := r.getGraph(slices.Concat(included, excluded)...)
	if err != nil {
		return nil, err
	}
	commits, err := graph.ListExclusive(included, excluded, limit+1, r.loadGraphCommit)
	if len(commits) > limit {
		return nil, ErrPackTooLarge
	}
	return commits, err
}

// isNegotiationComplete applies git's rule: more haves would hardly shrink the
// pack once every wanted commit descends from a common one. commits are those to send, parents first.
func (r *Reader) isNegotiationComplete(wants, commits, common []oid.ID) (bool, error) {
	reachesCommon := make(map[oid.ID]bool, len(commits)+len(common))
	for _, commit := range common {
		reachesCommon[commit] = true
	}
	for _, commit := range commits {
		parents, err := r.GetParents(commit)
		if err != nil {
			return false, err
		}
		reachesCommon[commit] = slices.ContainsFunc(parents, func(parent oid.ID) bool { return reachesCommon[parent] })
	}
	return !slices.ContainsFunc(wants, func(want oid.ID) bool {
		isReaching, isSentOrCommon := reachesCommon[want]
		return isSentOrCommon && !isReaching
	}), nil
}
