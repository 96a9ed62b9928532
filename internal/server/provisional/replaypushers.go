package provisional

import (
	"maps"
	"slices"

	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/treemerge"
)

// Two lines of history by one user may be two versions of the same work, such as a commit and its amend, and
// their merge would keep what the amend removed. No record tells, so a replay leaves that merge to the user.

// automaticMergePusher is the recorded pusher of a merge that a replay made. Its changes are those of its parents.
const automaticMergePusher = ""

// getPusher returns the record state.RepositoryKeys.CommitPusher of an accepted commit.
func (r *updateReplay) getPusher(commit oid.ID) (pusher string, isKnown bool) {
	if cached, isCached := r.pusherCache.Load(commit); isCached {
		return cached.(string), true
	}
	key := r.Keys.CommitPusher(commit)
	// A record of this transaction has version 0, and may never be committed.
	if pusher, isKnown = key.Get(r.Reader); isKnown && key.GetVersion(r.Reader) != 0 {
		r.pusherCache.Store(commit, pusher)
	}
	return pusher, isKnown
}

// pathsByPusher has the paths that each user's commits change. unknownPusher stands for any user.
type pathsByPusher map[string]treemerge.ChangeCounts

const unknownPusher = ""

func (p pathsByPusher) addPaths(pusher string, counts treemerge.ChangeCounts) {
	if p[pusher] == nil {
		p[pusher] = treemerge.ChangeCounts{}
	}
	maps.Copy(p[pusher], counts)
}

// collectPushedPaths attributes each unlanded commit to the caller, and an accepted one also to its first pusher.
func (r *updateReplay) collectPushedPaths() (pathsByPusher, error) {
	paths := pathsByPusher{}
	for _, commit := range r.Unlanded {
		counts, err := treemerge.CountChanges(r.Context, r.Git, []oid.ID{commit})
		if err != nil {
			return nil, err
		}
		paths.addPaths(r.Request.Caller.Name, counts)
		isAccepted, err := overlay.IsAccepted(r.rules, commit)
		if err != nil {
			return nil, err
		}
		if pusher, isKnown := r.Keys.CommitPusher(commit).Get(r.Reader); isAccepted && (!isKnown || pusher != automaticMergePusher) {
			paths.addPaths(pusher, counts)
		}
	}
	return paths, nil
}

// refuseChangesOnBothSides refuses the update if one user, or an unknown one, has changed a path both in an unlanded
// commit and in a commit that only the branch has. The copies of commits that the update builds on do not count.
func (r *updateReplay) refuseChangesOnBothSides() error {
	pushedPaths, err := r.collectPushedPaths()
	if err != nil {
		return err
	}
	isCopy := map[oid.ID]bool{}
	for _, original := range slices.Concat(r.missingBase, r.Copied) {
		copies, _ := r.Keys.CommitCopies(original).Get(r.Reader)
		for _, copied := range copies {
			isCopy[copied] = true
		}
	}
	branchCommits, err := ancestry.ListExclusiveCommits(r.History, r.Git, r.tip, r.update.NewTip)
	if err != nil {
		return err
	}
	for _, commit := range branchCommits {
		pusher, isKnown := r.getPusher(commit)
		ownPaths, unknownPaths := pushedPaths[pusher], pushedPaths[unknownPusher]
		if !isKnown {
			ownPaths, unknownPaths = nil, pushedPaths[r.Request.Caller.Name]
		}
		if isCopy[commit] || (isKnown && pusher == automaticMergePusher) || len(ownPaths)+len(unknownPaths) == 0 {
			continue
		}
		counts, err := treemerge.CountChanges(r.Context, r.Git, []oid.ID{commit})
		if err != nil {
			return err
		}
		for _, path := range slices.Sorted(maps.Keys(counts)) {
			switch {
			case ownPaths[path] > 0:
				return explain.RefuseChangeOnBothSides(path, pusher, commit.String())
			case unknownPaths[path] > 0:
				return explain.RefuseChangeOnBothSides(path, unknownPusher, commit.String())
			}
		}
	}
	return nil
}
