package gitstore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// maxSnapshotCount bounds the commits of a fetch of depth 1, each of which is compared with a have.
const maxSnapshotCount = 8

// answerSnapshotFetch completes reply to a fetch of depth 1, with which build machines follow a branch.
// Each wanted commit is sent as its difference from the client's newest one.
func (r *Repository) answerSnapshotFetch(
	ctx context.Context, fetch Fetch, wants wantedObjects, reply FetchReply,
) (_ FetchReply, err error) {
	if len(reply.Common) == 0 || len(wants.commits) > maxSnapshotCount {
		return reply, ErrPackTooLarge
	}
	content := packContent{
		commits: wants.commits, snapshotBase: reply.Common[0], others: wants.others, tags: fetch.Tags,
		omitsBlobs: fetch.OmitsBlobs, keepsSmallBlobs: fetch.KeepsSmallBlobs, byteLimit: catchUpLimits.byteCount,
	}
	isShallow := newIDSet(fetch.Shallows)
	for _, commit := range wants.commits {
		if isShallow.add(commit) {
			reply.NewShallows = append(reply.NewShallows, commit)
		}
	}
	reply.Pack, err = r.planPack(ctx, content)
	return reply, err
}

// walkSnapshot visits commit and what it has that the commit base does not.
func (w *introductionWalk) walkSnapshot(commit, base oid.ID) error {
	tree, treeErr := w.reader.GetTree(commit)
	baseTree, baseErr := w.reader.GetTree(base)
	if err := errors.Join(treeErr, baseErr); err != nil {
		return err
	}
	if err := w.visitOnce(introducedObject{id: commit, objectType: object.TypeCommit}); err != nil {
		return err
	}
	return w.walkTree(tree, []oid.ID{baseTree}, nil)
}

// checkShallowBoundary returns ErrPackTooLarge unless a shallow client needs exactly the commits that a
// complete one with the same haves does. That holds if none of commits is shallow, and if no want or
// parent outside commits is a proper ancestor of a shallow one: no path to it from a have is then cut.
func (r *Reader) checkShallowBoundary(shallows, wants, commits []oid.ID) error {
	const maxAncestryQueryCount = 20_000
	if len(shallows) == 0 {
		return nil
	}
	isSent, boundary := newIDSet(commits), make(idSet)
	required := slices.Clone(wants)
	for _, commit := range commits {
		parents, err := r.GetParents(commit)
		if err != nil {
			return err
		}
		required = append(required, parents...)
	}
	required = slices.DeleteFunc(required, func(id oid.ID) bool { return isSent.has(id) || !boundary.add(id) })
	if len(shallows)*len(required) > maxAncestryQueryCount {
		return ErrPackTooLarge
	}
	for _, shallow := range shallows {
		// No have that this repository knows descends from a commit that it does not.
		if !r.HasObject(shallow) {
			continue
		}
		if isSent.has(shallow) {
			return ErrPackTooLarge
		}
		for _, commit := range required {
			isAncestor, err := r.IsAncestor(commit, shallow)
			if err != nil || isAncestor && commit != shallow {
				return cmp.Or(err, ErrPackTooLarge)
			}
		}
	}
	return nil
}
