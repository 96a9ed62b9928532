package push

import (
	"cmp"
	"hash/crc32"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/state"
)

// Every clone that pulls or submits at a cut-off replica gets that office's provisional commits. If one of those pushes
// diverges, the clone's next push would publish it under another user's name, even after its author has discarded it.
// So its commits are marked, and only their pusher or the option "land=COMMIT" publishes them or a rebased copy.

// maxMarkedPathCount bounds state.DivergedCommit.PathHashes.
const maxMarkedPathCount = 256

// MarkDivergedCommits marks commits, which are not accepted, as the caller's. One that has diverged before keeps its pusher.
func MarkDivergedCommits(objects *evaluation.History, commits []oid.ID) error {
	objects.Keys.DivergenceEpoch().Put(objects.Txn, state.Marker{})
	if len(commits) > maxIndexedCommitCount {
		commits = commits[len(commits)-maxIndexedCommitCount:]
	}
	for _, id := range commits {
		pusher, err := findDivergedPusher(objects, id)
		if err != nil {
			return err
		}
		objects.Keys.CommitPusher(id).Put(objects.Txn, cmp.Or(pusher, objects.Request.Caller.Name))
		commit, err := objects.Git.ReadCommit(id)
		if err != nil {
			return err
		}
		// A cherry-pick of another author's commit shares its identity with that author's own commit.
		if pusher != "" || len(commit.Parents) > 1 || commit.Author.Email != commit.Committer.Email {
			continue
		}
		hashes, err := hashChangedPaths(objects, id)
		if err != nil {
			return err
		}
		mark := state.DivergedCommit{Pusher: objects.Request.Caller.Name, PathHashes: hashes[:min(len(hashes), maxMarkedPathCount)]}
		key := objects.Keys.DivergedCommits(formatCommitIdentity(commit))
		marks, _ := key.Get(objects.Txn)
		key.Put(objects.Txn, append(slices.Clip(marks), mark))
	}
	return nil
}

// hashChangedPaths returns the sorted checksums of the paths in which commit differs from every parent.
func hashChangedPaths(objects *evaluation.History, commit oid.ID) (hashes []uint32, _ error) {
	counts, err := treemerge.CountChanges(objects.Context, objects.Git, []oid.ID{commit})
	for path := range counts {
		hashes = append(hashes, crc32.ChecksumIEEE([]byte(path)))
	}
	slices.Sort(hashes)
	return hashes, err
}

// markLookup has the marks that share the identity of a commit.
type markLookup struct {
	key state.Key[[]state.DivergedCommit]
	// originals also share a changed path with the commit, and others do not.
	originals, others []state.DivergedCommit
}

func lookUpMarks(objects *evaluation.History, id oid.ID) (lookup markLookup, _ error) {
	if _, hasMarks := objects.Keys.DivergenceEpoch().Get(objects.Reader); !hasMarks {
		return lookup, nil
	}
	commit, err := objects.Git.ReadCommit(id)
	if err != nil || len(commit.Parents) > 1 {
		return lookup, err
	}
	lookup.key = objects.Keys.DivergedCommits(formatCommitIdentity(commit))
	marks, exists := lookup.key.Get(objects.Reader)
	if !exists {
		return lookup, nil
	}
	hashes, err := hashChangedPaths(objects, id)
	isChanged := sets.FromSlice(hashes)
	for _, mark := range marks {
		if slices.ContainsFunc(mark.PathHashes, func(hash uint32) bool { return isChanged[hash] }) {
			lookup.originals = append(lookup.originals, mark)
		} else {
			lookup.others = append(lookup.others, mark)
		}
	}
	return lookup, err
}

// findDivergedPusher returns the user whose diverged push has commit, which is not accepted, or its original. It returns ""
// if there is none. Only a replay records the pusher of a commit that is not accepted.
func findDivergedPusher(objects *evaluation.History, commit oid.ID) (string, error) {
	if pusher, isDiverged := objects.Keys.CommitPusher(commit).Get(objects.Reader); isDiverged {
		return pusher, nil
	}
	lookup, err := lookUpMarks(objects, commit)
	if err != nil || len(lookup.originals) == 0 {
		return "", err
	}
	return lookup.originals[0].Pusher, nil
}

// publishesCommits is false for a rescue branch, which must save any local history, and for a private one.
func publishesCommits(command gitproto.Command) bool {
	branch := state.GetBranchName(command.Ref)
	return refname.IsBranch(command.Ref) && !command.New.IsZero() && !pushcheck.IsRescueBranch(branch) && !api.IsPrivateBranch(branch)
}

// unmarkPublishedCommits deletes the marks of the originals of p.Plan.NewCommits, so that anyone can cherry-pick those.
func (p *Attempt) unmarkPublishedCommits(objects *evaluation.History) error {
	if p.Options.IsImport || !slices.ContainsFunc(p.Commands, publishesCommits) {
		return nil
	}
	for _, commit := range p.Plan.NewCommits {
		switch lookup, err := lookUpMarks(objects, commit); {
		case err != nil:
			return err
		case len(lookup.originals) == 0:
		case len(lookup.others) == 0:
			lookup.key.Delete(objects.Txn)
		default:
			lookup.key.Put(objects.Txn, lookup.others)
		}
	}
	return nil
}

// findForeignPusher is findDivergedPusher for a commit that command would publish for another user than the caller.
func findForeignPusher(objects *evaluation.History, command gitproto.Command, commit oid.ID) (string, error) {
	pusher, err := findDivergedPusher(objects, commit)
	if err != nil || pusher == "" || pusher == objects.Request.Caller.Name {
		return "", err
	}
	isPushed, err := objects.IsAncestor(commit, command.New)
	if err != nil || !isPushed {
		return "", err
	}
	isRedundant, err := isRedundantMerge(objects, command, commit)
	if err != nil || isRedundant {
		return "", err
	}
	return pusher, nil
}

// isRedundantMerge reports whether commit is a merge without changes of its own, of commits that the branch of command has.
// A new branch is compared with the default branch.
func isRedundantMerge(objects *evaluation.History, command gitproto.Command, commit oid.ID) (bool, error) {
	parents, err := objects.Git.GetParents(commit)
	if err != nil || len(parents) < 2 {
		return false, err
	}
	defaultBranch, _ := objects.Keys.Ref(refname.DefaultBranch).Get(objects.Reader)
	for _, parent := range parents[1:] {
		hasLanded, err := ancestry.HasLanded(objects, command.Ref, parent, cmp.Or(command.Old, defaultBranch.Tip))
		if !hasLanded {
			return false, err
		}
	}
	hashes, err := hashChangedPaths(objects, commit)
	return len(hashes) == 0, err
}

// refuseDivergedCommits returns nil unless command publishes one of newCommits that is marked for another user, and that
// is neither one of p.Options.LandedCommits nor an ancestor of one.
func (p *Attempt) refuseDivergedCommits(objects *evaluation.History, command gitproto.Command, newCommits []oid.ID) error {
	if !publishesCommits(command) {
		return nil
	}
	var unchosen []explain.DivergedCommit
	var markedTips []oid.ID
	for _, commit := range slices.Backward(newCommits) {
		pusher, err := findForeignPusher(objects, command, commit)
		if err != nil {
			return err
		}
		if pusher == "" {
			continue
		}
		isAncestorOf := func(tip oid.ID) (bool, error) { return objects.IsAncestor(commit, tip) }
		hasMarkedDescendant, descendantError := sets.ContainsMatch(markedTips, isAncestorOf)
		isChosen, choiceError := sets.ContainsMatch(p.Options.LandedCommits, isAncestorOf)
		if err := cmp.Or(descendantError, choiceError); err != nil {
			return err
		}
		if !hasMarkedDescendant {
			markedTips = append(markedTips, commit)
		}
		if !isChosen {
			unchosen = append(unchosen, explain.DivergedCommit{Revision: commit.String(), Pusher: pusher})
		}
	}
	if len(unchosen) == 0 {
		return nil
	}
	slices.Reverse(unchosen)
	repair, err := planCopyRepair(objects, command, newCommits)
	return cmp.Or(err, explain.RefuseDivergedCommits(unchosen, markedTips, repair))
}
