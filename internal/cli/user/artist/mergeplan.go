package artist

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// maxChainRequests bounds the concurrent requests for chains.
const maxChainRequests = 16

// mergeContext is what the merges of one command have in common.
type mergeContext struct {
	// branch is the current branch, as findBranch returns it.
	branch api.Branch
	// source is the merged branch, if it is in another scope.
	source *api.Branch
	// keepsOurs and takesTheirs are the user's choices for true conflicts.
	keepsOurs, takesTheirs workcopy.Matcher
}

// pendingMerge is a merge that the server has not seen.
type pendingMerge struct {
	ours, theirs oid.ID
	// tree is Git's result, or the user's if the merge is already committed.
	tree      oid.ID
	conflicts []string
}

// mergePlan corrects a pendingMerge.
type mergePlan struct {
	// fixes replace files in the merge's tree.
	fixes []workcopy.File
	// carriedRevisions are the links that the fixes take over.
	carriedRevisions []string
	// lockPaths are the files whose result is an edit in the current scope.
	lockPaths []string
	// undecidedPaths are unmergeable files that both sides edited.
	undecidedPaths []string
	// textConflicts are mergeable files with conflicts.
	textConflicts []string
	// isOverwrite reports that the user chose to discard an edit.
	isOverwrite bool
}

// mergedFile is one file that differs between the sides of a merge.
type mergedFile struct {
	ancestor, ours, theirs, result workcopy.File
	isConflict                     bool
	status                         api.FileStatus
}

// resolution is the result that the chain rule expects for a mergedFile.
type resolution struct {
	// file is nil to keep the merge's result.
	file        *workcopy.File
	link        *api.Link
	needsLock   bool
	isUndecided bool
	isOverwrite bool
}

func (s *Session) planMerge(ctx context.Context, merge pendingMerge, shared mergeContext) (mergePlan, error) {
	var plan mergePlan
	files, err := s.listUnmergeableFiles(ctx, merge, shared)
	if err != nil {
		return plan, err
	}
	resolutions := make([]resolution, len(files))
	advance, finish := s.reporter.StartProgress("Comparing versions", len(files))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxChainRequests)
	for index, file := range files {
		group.Go(func() (err error) {
			defer advance()
			resolutions[index], err = s.resolveFile(groupContext, merge, shared, file)
			return err
		})
	}
	err = group.Wait()
	finish()
	isUnmergeable := map[filekey.Key]bool{}
	for index, file := range files {
		isUnmergeable[filekey.FromPath(file.ours.Path)] = true
		plan.add(file, resolutions[index])
	}
	plan.textConflicts = slices.DeleteFunc(slices.Clone(merge.conflicts), func(path string) bool { return isUnmergeable[filekey.FromPath(path)] })
	return plan, err
}

func (p *mergePlan) add(file mergedFile, result resolution) {
	p.isOverwrite = p.isOverwrite || result.isOverwrite
	if result.isUndecided {
		p.undecidedPaths = append(p.undecidedPaths, file.ours.Path)
	}
	if result.needsLock {
		p.lockPaths = append(p.lockPaths, file.theirs.Path)
	}
	if result.file != nil && (file.isConflict || result.file.ID != file.result.ID) {
		p.fixes = append(p.fixes, *result.file)
		if result.link != nil && result.link.Index > 0 {
			p.carriedRevisions = append(p.carriedRevisions, result.link.Revision)
		}
	}
}

// listUnmergeableFiles returns the files that differ between the sides and for
// which Git's result may be wrong.
func (s *Session) listUnmergeableFiles(ctx context.Context, merge pendingMerge, shared mergeContext) ([]mergedFile, error) {
	differences, err := s.workingCopy.Diff(ctx, merge.ours, merge.theirs)
	if err != nil {
		return nil, err
	}
	differing := localFiles{}
	for _, difference := range differences {
		differing.add(difference.New.Path)
	}
	paths := differing.listPaths()
	statuses, isStale, err := s.checkFiles(ctx, shared.branch, "", paths)
	if err := requireCurrent(isStale, err); err != nil {
		return nil, err
	}
	// A file that only the source has is classified there.
	sourceStatuses := statuses
	if shared.source != nil {
		if sourceStatuses, _, err = s.checkFiles(ctx, *shared.source, "", paths); err != nil {
			return nil, err
		}
	}
	ancestor, err := s.workingCopy.FindMergeBase(ctx, merge.ours, merge.theirs)
	if err != nil {
		return nil, err
	}
	isConflict := map[filekey.Key]bool{}
	for _, path := range merge.conflicts {
		isConflict[filekey.FromPath(path)] = true
	}
	var files []mergedFile
	for index, path := range paths {
		status := statuses[index]
		hasEdits := status.Head != nil && status.Head.Index > 0
		if status.IsMergeable || (!hasEdits && sourceStatuses[index].IsMergeable) {
			continue
		}
		versions, err := s.workingCopy.LookUpVersions(path, ancestor, merge.ours, merge.theirs)
		result, resultError := s.workingCopy.LookUpInTree(merge.tree, path)
		if err := cmp.Or(err, resultError); err != nil {
			return nil, err
		}
		file := mergedFile{versions[0], versions[1], versions[2], result, isConflict[filekey.FromPath(path)], status}
		// A path that the scope has never had may be text, so within a scope Git decides it.
		isKnown := hasEdits || (status.Head != nil && status.Head.Content != "") || shared.source != nil
		if file.ours.ID != file.theirs.ID && isKnown {
			files = append(files, file)
		}
	}
	return files, nil
}

// resolveFile keeps the later link. Content from another scope is an edit, which
// needs the lock.
func (s *Session) resolveFile(ctx context.Context, merge pendingMerge, shared mergeContext, file mergedFile) (resolution, error) {
	head := file.status.Head
	if !file.isConflict && file.result.ID != file.ours.ID && file.result.ID != file.theirs.ID {
		// The user's own resolution is an edit to keep, unless it is Git's conflict text.
		content, err := s.workingCopy.ReadSmallFile(ctx, file.result, lfspointer.MaxConflictSize)
		if err != nil || !lfspointer.HasConflictMarkers(content) {
			return resolution{}, err
		}
		file.isConflict = true
	}
	if !file.isConflict && formatID(file.result.ID) == head.Content && (shared.source == nil || file.theirs.ID == file.ancestor.ID) {
		return resolution{}, nil
	}
	links, err := s.readLinks(ctx, shared.branch.Scope, file.ours.Path)
	if err != nil {
		return resolution{}, err
	}
	if len(links) == 0 {
		links = linkList{*head} // A file without a record has only link 0.
	}
	ourPosition, ourError := s.findPosition(ctx, links, merge.ours, file.ours.ID)
	theirPosition, theirError := s.findPosition(ctx, links, merge.theirs, file.theirs.ID)
	baseFile, baseError := s.workingCopy.LookUpFile(s.base, file.ours.Path)
	if err := cmp.Or(ourError, theirError, baseError); err != nil {
		return resolution{}, err
	}
	isTheirChange := file.theirs.ID != file.ancestor.ID
	// The chain cannot order an edit that it has not accepted.
	isUnknownEdit := func(oldContent, content oid.ID) bool {
		return content != oldContent && !links.isCarry(oldContent, content) && !links.isVoid(content)
	}
	isOurEdit, isTheirEdit := isUnknownEdit(baseFile.ID, file.ours.ID), isUnknownEdit(file.ancestor.ID, file.theirs.ID)
	switch {
	case isOurEdit && !isTheirEdit:
		return resolution{file: &file.ours}, nil
	case theirPosition > ourPosition && !isOurEdit:
		return resolution{file: &file.theirs, link: &links[theirPosition]}, nil
	case isTheirChange && shared.source != nil:
		return s.resolveForeignEdit(ctx, shared, file, theirPosition)
	case ourPosition > theirPosition && !isTheirEdit:
		return resolution{file: &file.ours, link: &links[ourPosition]}, nil
	case file.isConflict:
		return applyChoice(shared, file), nil
	}
	return resolution{}, nil
}

// resolveForeignEdit decides a file that the source changed in its own scope.
func (s *Session) resolveForeignEdit(ctx context.Context, shared mergeContext, file mergedFile, theirPosition int) (resolution, error) {
	sourceLinks, err := s.readLinks(ctx, shared.source.Scope, file.theirs.Path)
	switch {
	case err != nil:
		return resolution{}, err
	case sourceLinks.isLater(file.theirs.ID, file.ours.ID):
		return resolution{file: &file.theirs, needsLock: true}, nil
	case file.ours.ID == file.ancestor.ID && file.status.Head.Index == 0:
		// The change predates the source's chain, and this scope has no edit to lose.
		return resolution{file: &file.theirs, needsLock: true, isOverwrite: !file.ours.ID.IsZero()}, nil
	case file.ours.ID != file.ancestor.ID && theirPosition != offChain:
		return resolution{file: &file.ours}, nil
	}
	return applyChoice(shared, file), nil
}

func applyChoice(shared mergeContext, file mergedFile) resolution {
	switch {
	case shared.keepsOurs.Match(file.ours.Path):
		return resolution{file: &file.ours}
	case shared.takesTheirs.Match(file.ours.Path):
		return resolution{file: &file.theirs, needsLock: true, isOverwrite: true}
	}
	return resolution{isUndecided: true}
}
