package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
)

// The refusal of a merge that discards an edit advises "git causal merge", so that command must never
// accept what the server refuses. Positions alone cannot decide it for another scope's or a retracted
// version. The server therefore checks those results, and each one that it refuses becomes a choice.

// findDiscardingFiles returns the files whose planned result the server would refuse as a discard,
// each with that result. It sends no request if every file keeps the later side or is a known overwrite.
func (s *Session) findDiscardingFiles(ctx context.Context, p *mergePlanner, files []mergedFile) ([]mergedFile, error) {
	doubtful := p.listDoubtfulFiles(files)
	query := positionQuery{
		scope: p.shared.branch.Scope, paths: mapSlice(doubtful, func(file mergedFile) string { return file.path }),
	}
	results := mapSlice(doubtful, func(file mergedFile) workcopy.File { return file.result })
	query.addVirtualCommit(results, p.merge.Ours, p.merge.Theirs)
	chains, err := s.findPositions(ctx, query)
	var discarding []mergedFile
	for index, chain := range chains {
		if chain.Refusal != nil && isDiscard(chain.Refusal) {
			discarding = append(discarding, doubtful[index])
		}
	}
	return discarding, err
}

// isDiscard includes a discard by a user who does not hold the lock yet.
func isDiscard(refusal *api.Refusal) bool {
	return refusal.Code == api.CodeDiscardsEdit || (refusal.Code == api.CodeNoLock && refusal.MissingLink != nil)
}

// listDoubtfulFiles returns, with their planned results, the decided files that keep a side
// which is not the later one in this scope.
func (p *mergePlanner) listDoubtfulFiles(files []mergedFile) []mergedFile {
	if p.merge.IsCherryPick {
		return nil
	}
	fixes := map[filekey.Key]workcopy.File{}
	for _, fix := range p.plan.fixes {
		fixes[filekey.FromPath(fix.Path)] = fix
	}
	knownPaths := slices.Concat(p.plan.undecidedPaths, p.plan.stalePaths)
	for _, lock := range p.plan.locks {
		if lock.isOverwrite {
			knownPaths = append(knownPaths, lock.path)
		}
	}
	isKnown := workcopy.MatchFiles(knownPaths)
	var doubtful []mergedFile
	for _, file := range files {
		if file.chain.IsMergeable || isKnown(file.path) {
			continue
		}
		if fix, isFixed := fixes[filekey.FromPath(file.path)]; isFixed {
			file.result = fix
		}
		_, ours, theirs := file.listVersions(file.chain)
		keepsOurs := hasSameContent(file.result, file.entries[oursIndex])
		keepsTheirs := hasSameContent(file.result, file.entries[theirsIndex])
		keepsLater := (keepsOurs && theirs.IsBelow(ours)) || (keepsTheirs && ours.IsBelow(theirs))
		if keepsOurs != keepsTheirs && !keepsLater {
			doubtful = append(doubtful, file)
		}
	}
	return doubtful
}

// requireChoices replaces the plan for each of discarding with the user's choice.
func (p *mergePlanner) requireChoices(discarding []mergedFile) {
	isDiscarding := workcopy.MatchFiles(mapSlice(discarding, func(file mergedFile) string { return file.path }))
	p.plan.locks = slices.DeleteFunc(p.plan.locks, func(lock neededLock) bool { return isDiscarding(lock.path) })
	p.plan.fixes = slices.DeleteFunc(p.plan.fixes, func(fix workcopy.File) bool { return isDiscarding(fix.Path) })
	for _, file := range discarding {
		side, isChosen := p.getChosenSide(file.path)
		if !isChosen {
			p.plan.undecidedPaths = append(p.plan.undecidedPaths, file.path)
			continue
		}
		p.plan.fixes = append(p.plan.fixes, file.entries[side])
		if hasSameContent(file.result, file.entries[side]) {
			p.plan.locks = append(p.plan.locks, neededLock{path: file.path, isOverwrite: true})
		}
	}
}
