package repo

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// After a submit has landed as a copy, "git pull" merges the original with the copy. Git's
// merge base lacks their change, so the merge silently drops either side's revert of it.

// refuseLostReverts returns nil unless a new merge in plan drops such a revert of a mergeable file.
func (p *pushAttempt) refuseLostReverts(objects *history, plan *chain.Plan) error {
	if p.isServerMade && !p.hasUncheckedMerges || p.options.overwrite || p.options.isImport {
		return nil
	}
	var merges []oid.ID
	for _, commit := range plan.NewCommits {
		parents, err := objects.git.GetParents(commit)
		if err != nil {
			return err
		}
		if len(parents) == 2 {
			merges = append(merges, commit)
		}
	}
	if len(merges) == 0 {
		return nil
	}
	// The search also finds local cherry-picks, so it would refuse ordinary pushes of long histories.
	hasProvisionalPull, err := objects.hasPullOfNewCommit(merges, plan.NewCommits)
	if err != nil {
		return err
	}
	if p.hasUncheckedMerges || hasProvisionalPull {
		unrecordedCopies, err := objects.findUnrecordedCopies(plan.NewCommits, !p.hasUncheckedMerges)
		if err != nil {
			return err
		}
		objects.unrecordedCopies = unrecordedCopies
		defer func() { objects.unrecordedCopies = nil }()
	}
	for _, command := range p.commands {
		if command.New.IsZero() || !isBranchRef(command.Ref) {
			continue
		}
		if err := p.refuseBranchLostReverts(objects, plan, command, merges); err != nil {
			return err
		}
	}
	return nil
}

// pullSubjectPattern matches the default message of a merge by "git pull", or of a remote-tracking ref.
var pullSubjectPattern = regexp.MustCompile(`^Merge (branch '[^']+' of |remote-tracking branch ')`)

// hasPullOfNewCommit reports whether one of merges has pulled one of newCommits, as after a pull from a cut-off replica.
func (h *history) hasPullOfNewCommit(merges, newCommits []oid.ID) (bool, error) {
	isPulled := map[oid.ID]bool{}
	for _, id := range merges {
		merge, err := h.git.ReadCommit(id)
		if err != nil {
			return false, err
		}
		if pullSubjectPattern.MatchString(merge.Message) {
			isPulled[merge.Parents[1]] = true
		}
	}
	return slices.ContainsFunc(newCommits, func(commit oid.ID) bool { return isPulled[commit] }), nil
}

// findUnrecordedCopies maps each of commits to the later ones with its author, committer, message and changes.
// The state has no record of a copy that another replica has made for a provisional submit and has not replayed yet.
// comparesCommitTime also requires one committer time, which a server's copy keeps and a cherry-pick does not.
func (h *history) findUnrecordedCopies(commits []oid.ID, comparesCommitTime bool) (map[oid.ID][]oid.ID, error) {
	commitsByHeader := map[[sha256.Size]byte][]oid.ID{}
	for _, id := range commits {
		commit, err := h.git.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		if len(commit.Parents) == 1 {
			fields := fmt.Appendln(nil, commit.Author.Email, commit.Author.Time.Unix(), commit.Committer.Email, commit.Message)
			if comparesCommitTime {
				fields = fmt.Appendln(fields, commit.Committer.Time.Unix())
			}
			header := sha256.Sum256(fields)
			commitsByHeader[header] = append(commitsByHeader[header], id)
		}
	}
	copies := map[oid.ID][]oid.ID{}
	for _, candidates := range commitsByHeader {
		if len(candidates) < 2 {
			continue
		}
		originalByChanges := map[string]oid.ID{}
		for _, commit := range candidates {
			digest, err := h.hashChanges(commit)
			if err != nil {
				return nil, err
			}
			if original, exists := originalByChanges[digest]; exists {
				copies[original] = append(copies[original], commit)
			} else {
				originalByChanges[digest] = commit
			}
		}
	}
	return copies, nil
}

// hashChanges returns a digest of the diff between commit and its first parent.
func (h *history) hashChanges(commit oid.ID) (string, error) {
	parents, err := h.git.GetParents(commit)
	if err != nil {
		return "", err
	}
	digest := sha256.New()
	err = h.git.DiffCommits(h.ctx, parents[0], commit, func(change gitstore.Change) error {
		_, err := fmt.Fprintf(digest, "%q %v %v\n", change.Path, change.Old, change.New)
		return err
	})
	return string(digest.Sum(nil)), err
}

// refuseBranchLostReverts is refuseLostReverts for one command. merges are the new merges of plan.
func (p *pushAttempt) refuseBranchLostReverts(objects *history, plan *chain.Plan, command gitproto.Command, merges []oid.ID) error {
	name := state.GetBranchName(command.Ref)
	branchIndex := slices.IndexFunc(plan.Branches, func(branch chain.BranchPlan) bool { return branch.Branch == name })
	if branchIndex < 0 {
		return nil
	}
	scope := plan.Branches[branchIndex].Scope
	originals, err := objects.listOriginals(command, scope, plan.NewCommits)
	if err != nil || len(originals) == 0 {
		return err
	}
	isPushed := slices.ContainsFunc(originals, func(commit oid.ID) bool { return !slices.Contains(plan.NewCommits, commit) })
	for _, merge := range merges {
		reverts, err := p.listLostReverts(objects, command, merge, originals)
		if err != nil {
			return err
		}
		for _, revert := range reverts {
			// The chain rule has decided a file that has a record.
			file := chain.FileID{Scope: scope, Key: filekey.FromPath(revert.OriginalPath)}
			if _, hasRecord := objects.getFileID(file).Record().Get(objects.reader); !hasRecord && !slices.Contains(plan.PushedFiles, file) {
				return explain.RefuseLostRevert(revert.Path, name, merge.String(), revert.IsConflict, isPushed)
			}
		}
	}
	return nil
}

// listOriginals returns, oldest first, the commits of command that have copies on any branch and that
// the trunk of scope lacks. An earlier push to any branch may have brought them, so newCommits is not enough.
func (h *history) listOriginals(command gitproto.Command, scope string, newCommits []oid.ID) (commits []oid.ID, err error) {
	record, _ := h.keys.Scope(scope).Get(h.reader)
	if trunkTip := h.getTrunkTip(h.reader, record); trunkTip.IsZero() {
		commits = slices.Clone(newCommits)
	} else if err = h.ensureObjects(trunkTip); err == nil {
		commits, err = h.listExclusiveCommits(h.git, command.New, trunkTip)
	}
	return slices.DeleteFunc(commits, func(commit oid.ID) bool { return len(h.listCopies(command.Ref, commit)) == 0 }), err
}

// listLostReverts checks merge, if command brings it. originals is the result of listOriginals.
func (p *pushAttempt) listLostReverts(
	objects *history, command gitproto.Command, merge oid.ID, originals []oid.ID,
) ([]treemerge.LostRevert, error) {
	if isPushed, err := objects.IsAncestor(merge, command.New); !isPushed {
		return nil, err
	}
	parents, err := objects.git.GetParents(merge)
	if err != nil {
		return nil, err
	}
	var copied []oid.ID
	for _, original := range originals {
		var landed [2]oid.ID
		for index, parent := range parents {
			if landed[index], err = objects.findLandedCommit(command.Ref, original, parent); err != nil {
				return nil, err
			}
		}
		side := slices.Index(landed[:], original)
		if side < 0 || landed[1-side].IsZero() {
			continue
		}
		unshared, err := objects.omitSharedCopies(command.Ref, []oid.ID{original}, parents[1-side], parents[side])
		if err != nil {
			return nil, err
		}
		copied = append(copied, unshared...)
	}
	if len(copied) == 0 {
		return nil, nil
	}
	merger := treemerge.Merger{Workspace: p.incoming, Source: p.incoming.Reader, MergesText: true}
	return merger.ListLostReverts(objects.ctx, merge, command.New, copied)
}
