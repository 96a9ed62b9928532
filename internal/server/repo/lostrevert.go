package repo

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/treemerge"
	"causal.example/causal/internal/storage/state"
)

// After a submit has landed as a copy, "git pull" merges the original with the copy. Git's
// merge base lacks their change, so the merge silently drops either side's revert of it.

// refuseLostReverts returns nil unless a new merge in plan drops such a revert of a mergeable file.
func (p *pushAttempt) refuseLostReverts(objects *history, plan *chain.Plan) error {
	if p.isServerMade || p.options.overwrite || p.options.isImport {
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
	for _, command := range p.commands {
		if len(merges) == 0 || command.New.IsZero() || !isBranchRef(command.Ref) {
			continue
		}
		originals := slices.DeleteFunc(slices.Clone(plan.NewCommits), func(commit oid.ID) bool {
			return len(objects.listCopies(command.Ref, commit)) == 0
		})
		for index := 0; index < len(merges) && len(originals) > 0; index++ {
			reverts, err := p.listLostReverts(objects, command, merges[index], originals)
			if err != nil {
				return err
			}
			for _, revert := range reverts {
				// The chain rule has decided a file that has a record.
				if key := filekey.FromPath(revert.Path); !slices.ContainsFunc(plan.PushedFiles, func(file chain.FileID) bool { return file.Key == key }) {
					return explain.RefuseLostRevert(revert.Path, state.GetBranchName(command.Ref), merges[index].String(), revert.IsConflict)
				}
			}
		}
	}
	return nil
}

// listLostReverts checks merge, if command brings it. originals are the new commits that have copies on any branch.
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
	merger := treemerge.Merger{Workspace: p.incoming, Source: p.incoming.Reader, MergesText: true}
	return merger.ListLostReverts(objects.ctx, merge, command.New, copied)
}
