package rescue

import (
	"context"
	"errors"

	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/mergeplan"
	"causal.example/causal/internal/cli/user/privatebranch"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// separateCarries rebuilds squashed without the carried files that no remaining edit needs, and carries them again on top.
// A squash is an ordinary commit, so a submit would publish a carried file in it as the user's own change.
func (p *rescuePlanner) separateCarries(ctx context.Context, squashed rebuiltBranch) (rebuiltBranch, error) {
	isDropped := func(key filekey.Key) bool { return p.dropped.Files.HasPath(string(key)) }
	isKept := p.carries.FindNeeded(func(key filekey.Key) bool { return p.carries.IsEdited[key] && !isDropped(key) })
	for key := range p.carries.Files {
		isKept[key] = isKept[key] || isDropped(key) // removeDroppedChanges removes these.
	}
	files := p.carries.ListFiles(func(key filekey.Key) bool { return !isKept[key] })
	if len(files) == 0 {
		return squashed, nil
	}
	source, err := p.removeCarriedFiles(ctx, files, isKept)
	if err != nil {
		return rebuiltBranch{}, err
	}
	rebuilt, err := p.removeDroppedChanges(ctx, source)
	if err != nil {
		return rebuilt, err
	}
	if rebuilt.carry, err = p.createCarry(ctx, rebuilt.Tip, files); !rebuilt.carry.IsZero() {
		rebuilt.Tip = rebuilt.carry
	}
	return rebuilt, err
}

// removeCarriedFiles returns a copy of HEAD without the carries of files, which are those that isKept lacks.
func (p *rescuePlanner) removeCarriedFiles(ctx context.Context, files []carry.File, isKept map[filekey.Key]bool) (oid.ID, error) {
	repo := p.rescuer.repo
	source, err := p.carries.Remove(ctx, isKept, privatebranch.NewCarryResolver(ctx, repo, p.rescuer.server, p.carries, oid.Zero))
	if _, isConflict := errors.AsType[*rewrite.ConflictError](err); !isConflict || !p.isSquashed {
		return source, err
	}
	// squashBranch is the last fallback and must not conflict. It reads only the tree of its source.
	pushed, err := repo.Trees.LookUpFiles(repo.SharedBase, sliceutil.MapSlice(files, privatebranch.GetCarriedPath))
	if err != nil {
		return oid.Zero, err
	}
	return commitEntries(ctx, repo, repo.Head, pushed, squashSubject)
}

// createCarry returns a child of parent that carries those of files that HEAD has and parent lacks, or zero if there is none.
func (p *rescuePlanner) createCarry(ctx context.Context, parent oid.ID, files []carry.File) (oid.ID, error) {
	repo := p.rescuer.repo
	var missing []carry.File
	for _, file := range files {
		versions, err := repo.Trees.LookUpVersions(file.Path, repo.Head, parent)
		if err != nil {
			return oid.Zero, err
		}
		// The carry of a revert changes no bytes.
		if versions[0].ID == file.ID && (versions[1].ID != file.ID || file.PreviousID == file.ID) {
			file.PreviousID = versions[1].ID
			missing = append(missing, file)
		}
	}
	if len(missing) == 0 {
		return oid.Zero, nil
	}
	return carry.NewStore(repo).Create(ctx, parent, missing)
}

// rebaseCarry returns a copy of the commit carryID on onto, without the versions that onto supersedes.
func (p *rescuePlanner) rebaseCarry(ctx context.Context, carryID, onto oid.ID) (oid.ID, error) {
	repo := p.rescuer.repo
	commit, err := repo.Objects.ReadCommit(carryID)
	if err != nil {
		return oid.Zero, err
	}
	return rewrite.Rewrite(ctx, repo, carryID, rewrite.Rewriting{
		Commits: []oid.ID{carryID}, Onto: onto, Replacements: map[oid.ID]oid.ID{commit.Parents[0]: onto},
		Resolve: mergeplan.NewResolver(ctx, repo, p.rescuer.server, p.scope),
	})
}
