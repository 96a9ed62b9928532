package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/threeway"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// mergeContext is what the merges of one command have in common.
type mergeContext struct {
	// branch is the current branch, as findBranch returns it.
	branch api.Branch
	// named is the branch that the user named, with the tip that was fetched.
	named api.Branch
	// source is the merged branch, if it is in another scope.
	source *api.Branch
	// keepsOurs and takesTheirs are the user's choices for true conflicts.
	keepsOurs, takesTheirs workcopy.Matcher
	// isRescued, if set, accepts the files whose version in a committed merge is a rescue's, and not the user's choice.
	isRescued func(path string) bool
}

// pendingMerge is a merge that the server has not seen.
type pendingMerge struct {
	workcopy.Merge
	// committedTree is the user's result if the merge is already committed, and otherwise zero.
	committedTree oid.ID
}

func (m pendingMerge) getResultTree() oid.ID {
	if m.committedTree.IsZero() {
		return m.Tree
	}
	return m.committedTree
}

// mergePlan corrects a pendingMerge.
type mergePlan struct {
	// fixes replace files in the merge's tree.
	fixes []workcopy.File
	// locks are needed for the files whose result is an edit in the current scope.
	locks []neededLock
	// undecidedPaths are the files for which the user must choose a side.
	undecidedPaths []string
	// stalePaths are conflicting files with an unpushed edit that lacks the head. No
	// choice helps, because the server refuses the commit of that edit.
	stalePaths []string
	// textConflicts are mergeable files with conflicts.
	textConflicts []string
}

// isOverwrite reports whether the push of the merge needs the option overwrite.
func (p *mergePlan) isOverwrite() bool {
	return slices.ContainsFunc(p.locks, func(lock neededLock) bool { return lock.isOverwrite })
}

// neededLock is a lock to take. The server grants it only to a branch that contains the head.
type neededLock struct {
	path string
	// branch and base are empty if the current branch is the side with the later link.
	branch, base string
	// isOverwrite reports that the file's result replaces a later link on purpose.
	isOverwrite bool
}

func (p *mergePlan) extend(other mergePlan) {
	p.fixes = append(p.fixes, other.fixes...)
	p.locks = append(p.locks, other.locks...)
	p.undecidedPaths = append(p.undecidedPaths, other.undecidedPaths...)
	p.stalePaths = append(p.stalePaths, other.stalePaths...)
	p.textConflicts = append(p.textConflicts, other.textConflicts...)
}

// Indexes of a merge's commits in a query for positions.
const (
	baseIndex = iota
	oursIndex
	theirsIndex
)

// mergedFile is one path for which Git's result may be wrong.
type mergedFile struct {
	path string
	// entries has the base, ours and theirs.
	entries []workcopy.File
	// automatic is Git's result, and result is the one that the merge has now.
	automatic, result workcopy.File
	isConflict        bool
	// chain is the server's answer in the current scope, and sourceChain that in the scope of the source.
	chain, sourceChain api.FilePositions
}

// listVersions returns the base, ours and theirs at their positions in chain.
func (f mergedFile) listVersions(chain api.FilePositions) (base, ours, theirs threeway.Version) {
	getVersion := func(index int) threeway.Version { return newVersion(f.entries[index], chain.Positions[index]) }
	return getVersion(baseIndex), getVersion(oursIndex), getVersion(theirsIndex)
}

func hasSameContent(left, right workcopy.File) bool {
	return newVersion(left, api.Position{}).HasContentOf(newVersion(right, api.Position{}))
}

// planMerge decides every unmergeable file from its own path's three versions. It never trusts
// Git's result, which can come from a line merge or follow a rename to another path.
func (s *Session) planMerge(ctx context.Context, merge pendingMerge, shared mergeContext) (mergePlan, error) {
	files, err := s.listMergedFiles(ctx, merge, shared)
	if err != nil {
		return mergePlan{}, err
	}
	planner := mergePlanner{merge: merge, shared: shared, hasOwnCreation: slices.ContainsFunc(files, isOwnCreation)}
	planner.choicePaths, err = s.findForeignMoves(ctx, merge, shared, files)
	if err != nil {
		return mergePlan{}, err
	}
	if err := planner.findClashes(s.workingCopy, files); err != nil {
		return mergePlan{}, err
	}
	for _, file := range files {
		isUserResolution, err := s.isUserResolution(ctx, merge, file)
		if err != nil {
			return mergePlan{}, err
		}
		if !isUserResolution {
			planner.planFile(file)
		}
	}
	discarding, err := s.findDiscardingFiles(ctx, &planner, files)
	if err != nil {
		return mergePlan{}, err
	}
	planner.requireChoices(discarding)
	planner.plan.undecidedPaths = slices.Compact(slices.Sorted(slices.Values(planner.plan.undecidedPaths)))
	return planner.plan, nil
}

// listMergedFiles asks the server once about all the files that the merge can get wrong.
func (s *Session) listMergedFiles(ctx context.Context, merge pendingMerge, shared mergeContext) ([]mergedFile, error) {
	paths, err := s.workingCopy.ListAffectedPaths(ctx, merge.Merge)
	if err != nil {
		return nil, err
	}
	paths, err = s.addLiveDestinations(ctx, merge, shared, paths)
	if err != nil {
		return nil, err
	}
	query := positionQuery{
		scope:   shared.branch.Scope,
		paths:   paths,
		commits: []oid.ID{merge.Base, merge.Ours, merge.Theirs},
	}
	chains, err := s.findPositionsWithRetractedMoves(ctx, &query)
	if err != nil {
		return nil, err
	}
	paths = query.paths
	sourceChains := make([]api.FilePositions, len(paths))
	if shared.source != nil {
		query.scope = shared.source.Scope
		if sourceChains, err = s.findPositions(ctx, query); err != nil {
			return nil, err
		}
	}
	isConflict := map[filekey.Key]bool{}
	for _, path := range merge.Conflicts {
		isConflict[filekey.FromPath(path)] = true
	}
	files := make([]mergedFile, len(paths))
	for index, path := range paths {
		file := mergedFile{path: path, chain: chains[index], sourceChain: sourceChains[index]}
		file.isConflict = isConflict[filekey.FromPath(path)]
		if file.entries, err = s.workingCopy.LookUpVersions(path, query.commits...); err != nil {
			return nil, err
		}
		if file.automatic, err = s.workingCopy.LookUpInTree(merge.Tree, path); err != nil {
			return nil, err
		}
		if file.result, err = s.workingCopy.LookUpInTree(merge.getResultTree(), path); err != nil {
			return nil, err
		}
		files[index] = file
	}
	if shared.source != nil {
		return files, nil
	}
	return files, s.revertRetractedSides(ctx, files)
}

// isUserResolution reports content that the user gave a file in a committed merge. That is an
// edit to keep, unlike either side's content, Git's own result or conflict markers.
func (s *Session) isUserResolution(ctx context.Context, merge pendingMerge, file mergedFile) (bool, error) {
	switch {
	case merge.committedTree.IsZero():
		return false, nil
	case file.chain.IsMergeable:
		return true, nil
	case hasSameContent(file.result, file.automatic),
		hasSameContent(file.result, file.entries[oursIndex]),
		hasSameContent(file.result, file.entries[theirsIndex]):
		return false, nil
	}
	hasMarkers, err := s.workingCopy.HasCommittedMarkers(ctx, file.result)
	return !hasMarkers, err
}

// integrate returns the local commits on top of target, a commit of scope. It returns a
// *workcopy.ConflictError for the files that the user must decide.
func (s *Session) integrate(ctx context.Context, scope string, local, target oid.ID) (oid.ID, error) {
	return s.workingCopy.Integrate(ctx, local, target, s.newResolver(ctx, scope))
}

// newResolver decides merges by the chains of scope, for commands that cannot ask the user.
func (s *Session) newResolver(ctx context.Context, scope string) workcopy.Resolver {
	return func(merge workcopy.Merge) (oid.ID, error) {
		plan, err := s.planMerge(ctx, pendingMerge{Merge: merge}, mergeContext{branch: api.Branch{Scope: scope}})
		if err != nil {
			return oid.Zero, err
		}
		if conflicts := slices.Concat(plan.stalePaths, plan.undecidedPaths, plan.textConflicts); len(conflicts) > 0 {
			return oid.Zero, &workcopy.ConflictError{Paths: conflicts}
		}
		return s.workingCopy.ReplaceFiles(ctx, merge.Tree, plan.fixes)
	}
}
