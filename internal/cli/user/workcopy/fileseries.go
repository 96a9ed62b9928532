package workcopy

import (
	"cmp"
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// seriesOutcome gives the meaning of the file that mergeFileSeries returns.
type seriesOutcome int

const (
	seriesKeepsGitResult   seriesOutcome = iota
	seriesKeepsGitConflict               // The file stays a conflict, which a rebase would not report.
	seriesMerged                         // The file replaces Git's result.
	seriesConflicts                      // The file replaces Git's result as a conflict.
	seriesSharesVersion                  // The file is a newer base version.
)

// mergeFileSeries decides the file of changes, which side made. isPicked selects those of which the other side has a cherry-pick or the original.
// versions are those of the base, side and the other side.
func (c *Copy) mergeFileSeries(
	ctx context.Context, merge Merge, side oid.ID, changes []fileChange, versions []File, isPicked func(fileChange) bool, isOwn CommitFilter,
) (File, seriesOutcome, error) {
	last := changes[len(changes)-1]
	path := last.New.Path
	if versions[0] == versions[2] {
		return File{}, seriesKeepsGitResult, nil
	}
	series, other := selectSeries(changes, versions[0], versions[1]), versions[2]
	intermediates := make([]File, len(series))
	for index, change := range series {
		intermediates[index] = change.New
	}
	if !slices.Contains(intermediates, other) {
		if side != merge.Ours && len(changes) > maxIncomingChanges {
			return File{}, seriesKeepsGitResult, nil
		}
		_ = c.PrefetchFiles(ctx, slices.DeleteFunc(intermediates, func(file File) bool { return !file.Mode.IsBlob() })) // A read reports a missing blob.
	}
	file, isMerged, applyError := applyFileChanges(ctx, other, series, c.MergeFile)
	gitResult, lookUpError := c.LookUpInTree(merge.Tree, path)
	isGitConflict := slices.Contains(merge.Conflicts, path)
	isUnchanged := isMerged && file == gitResult && !isGitConflict
	if err := cmp.Or(applyError, lookUpError); err != nil || (isUnchanged && len(series) == len(changes)) {
		return File{}, seriesKeepsGitResult, err
	}
	isOwnChange, err := isOwn(last.commit)
	// The server's plan decides a binary by its chain.
	if err != nil || (!isOwnChange && slices.ContainsFunc(versions, c.IsBinaryBlob)) {
		return File{}, seriesKeepsGitResult, err
	}
	// The merge by lines only spares most files this slower one.
	mergeFile := c.newDriverMerger(merge.Ours)
	if isMerged && !isUnchanged {
		file, isMerged, err = applyFileChanges(ctx, other, series, mergeFile)
	}
	switch {
	case err != nil, isGitConflict && (!isMerged || !isOwnChange):
		return File{}, seriesKeepsGitResult, err
	case !isMerged, file == gitResult && !isGitConflict:
		return c.findRevertOutsideSeries(ctx, merge, side, changes, versions[1], gitResult, isMerged)
	}
	// file may undo a change that merge.Theirs has. Equal content does not prove that it is the user's change, but a cherry-pick does.
	if remaining := slices.DeleteFunc(slices.Clone(series), isPicked); isOwnChange && len(remaining) < len(series) {
		if rebased, isMerged, err := applyFileChanges(ctx, other, remaining, mergeFile); err != nil || (isMerged && rebased == file) {
			return file, seriesMerged, err
		}
	}
	if isGitConflict {
		return File{Path: path}, seriesKeepsGitConflict, nil
	}
	return c.writeSeriesConflict(ctx, merge, side, file, gitResult)
}

// writeSeriesConflict returns the conflict between reverted, which has the revert by side, and gitResult.
func (c *Copy) writeSeriesConflict(ctx context.Context, merge Merge, side oid.ID, reverted, gitResult File) (File, seriesOutcome, error) {
	if side != merge.Ours {
		reverted, gitResult = gitResult, reverted
	}
	file, err := c.writeConflict(ctx, merge.Ours, reverted, gitResult)
	return file, seriesConflicts, err
}

// findRevertOutsideSeries continues mergeFileSeries if the series has shown no revert. A series omits merge
// commits, and does not apply if its changes overlap the other side's. isMerged reports that it did apply.
func (c *Copy) findRevertOutsideSeries(
	ctx context.Context, merge Merge, side oid.ID, changes []fileChange, final, gitResult File, isMerged bool,
) (File, seriesOutcome, error) {
	switch reverted, err := c.removeUndoneChange(ctx, changes, final, gitResult); {
	case err == nil && reverted != gitResult:
		return c.writeSeriesConflict(ctx, merge, side, reverted, gitResult)
	case err != nil || isMerged:
		return File{}, seriesKeepsGitResult, err
	}
	return c.findSharedVersion(ctx, merge.Base, merge.getOtherSide(side), changes)
}

// removeUndoneChange returns result without one of changes that it has and final lacks, or result if there is none.
// final is the version of the side that made changes. Only the last maxIncomingChanges are compared.
func (c *Copy) removeUndoneChange(ctx context.Context, changes []fileChange, final, result File) (File, error) {
	if final.ID == result.ID || !final.Mode.IsRegular() || !result.Mode.IsRegular() || c.IsBinaryBlob(result) {
		return result, nil
	}
	changes = slices.DeleteFunc(slices.Clone(changes[max(0, len(changes)-maxIncomingChanges):]), func(change fileChange) bool {
		return !change.Old.Mode.IsRegular() || !change.New.Mode.IsRegular()
	})
	var files []File
	for _, change := range changes {
		files = append(files, change.Old, change.New)
	}
	_ = c.PrefetchFiles(ctx, files) // A read reports a missing blob.
	for _, change := range slices.Backward(changes) {
		redone, err := c.applyCleanHunks(ctx, change.Old.ID, final, change.New)
		if err != nil {
			return result, err
		}
		if redone.ID == final.ID {
			continue
		}
		undone, undoError := c.applyCleanHunks(ctx, redone.ID, result, final)
		// Among repeated lines, Git can apply an insertion twice. It then does so in result too.
		repeated, repeatError := c.applyCleanHunks(ctx, change.Old.ID, result, change.New)
		if err := cmp.Or(undoError, repeatError); err != nil {
			return result, err
		}
		if undone.ID == result.ID || repeated.ID != result.ID {
			continue
		}
		// A skipped conflict also leaves result unchanged, and does not prove that it has the change.
		if reapplied, isMerged, err := c.MergeFile(ctx, final.ID, result, redone); err != nil || (isMerged && reapplied.ID == result.ID) {
			return File{Path: result.Path, Mode: result.Mode, ID: undone.ID}, err
		}
	}
	return result, nil
}

// findSharedVersion returns the newest intermediate version of changes that base..tip has had and changed further,
// if there is one. If that range has also had the last version, it must have done so earlier. Its results are those of mergeFileSeries.
func (c *Copy) findSharedVersion(ctx context.Context, base, tip oid.ID, changes []fileChange) (File, seriesOutcome, error) {
	last := changes[len(changes)-1].New
	versions, err := c.ListVersions(ctx, tip, base, last.Path)
	if err != nil {
		return File{}, seriesKeepsGitResult, err
	}
	// A position is one more than the index of a version's last occurrence.
	positions := map[oid.ID]int{}
	for index, version := range versions {
		positions[version.ID] = index + 1
	}
	for _, change := range slices.Backward(changes) {
		if positions[change.New.ID] <= positions[last.ID] {
			continue
		}
		if change.New.IsAbsent() {
			break
		}
		return change.New, seriesSharesVersion, nil
	}
	return File{}, seriesKeepsGitResult, nil
}

// selectSeries returns the longest suffix of changes that leads from base to final, or nil if it has fewer than two elements.
func selectSeries(changes []fileChange, base, final File) []fileChange {
	start := len(changes)
	for index, next := len(changes)-1, final; index >= 0 && changes[index].New == next; index-- {
		if next = changes[index].Old; next == base {
			start = index
		}
	}
	if len(changes)-start < 2 {
		return nil
	}
	return changes[start:]
}

// fileMerger has the contract of MergeFile.
type fileMerger func(ctx context.Context, ancestor oid.ID, target, changed File) (_ File, isMerged bool, _ error)

// applyFileChanges applies changes to target in order. isMerged is false if they conflict or are empty.
func applyFileChanges(ctx context.Context, target File, changes []fileChange, mergeFile fileMerger) (_ File, isMerged bool, err error) {
	if slices.ContainsFunc(changes, func(change fileChange) bool { return change.New == target }) {
		return changes[len(changes)-1].New, true, nil
	}
	for _, change := range changes {
		switch {
		case target == change.Old:
			target = change.New
		case change.Old.Mode != change.New.Mode:
			return File{}, false, nil
		default:
			if target, isMerged, err = mergeFile(ctx, change.Old.ID, target, change.New); !isMerged {
				return File{}, false, err
			}
		}
	}
	return target, len(changes) > 0, nil
}

// newDriverMerger returns a fileMerger that uses the merge driver of the path, with changed on the side of the commit ours.
func (c *Copy) newDriverMerger(ours oid.ID) fileMerger {
	return func(ctx context.Context, ancestor oid.ID, target, changed File) (File, bool, error) {
		return c.mergeVersions(ctx, ours, File{Path: changed.Path, Mode: changed.Mode, ID: ancestor}, changed, target)
	}
}

// writeConflict returns a file with conflict markers where ours and theirs differ, or the one that is not absent.
func (c *Copy) writeConflict(ctx context.Context, template oid.ID, ours, theirs File) (File, error) {
	file, _, err := c.mergeVersions(ctx, template, File{Path: ours.Path}, ours, theirs)
	return file, err
}

// mergeVersions has Git merge three versions of one path. All other files, such as attributes, are those of the commit template.
func (c *Copy) mergeVersions(ctx context.Context, template oid.ID, base, ours, theirs File) (_ File, isMerged bool, _ error) {
	baseCommit, err := c.createChildWithFiles(ctx, template, base)
	if err != nil {
		return File{}, false, err
	}
	oursCommit, oursError := c.createChildWithFiles(ctx, baseCommit, ours)
	theirsCommit, theirsError := c.createChildWithFiles(ctx, baseCommit, theirs)
	if err := cmp.Or(oursError, theirsError); err != nil {
		return File{}, false, err
	}
	tree, stages, err := c.mergeTrees(ctx, oursCommit, theirsCommit)
	if err != nil {
		return File{}, false, err
	}
	file, err := c.LookUpInTree(tree, ours.Path)
	return file, err == nil && len(stages) == 0, err
}

// createChildWithFiles is createChild for the tree of parent with files replaced.
func (c *Copy) createChildWithFiles(ctx context.Context, parent oid.ID, files ...File) (oid.ID, error) {
	tree, err := c.GetTreeID(parent)
	if err == nil {
		tree, err = c.ReplaceFiles(ctx, tree, files)
	}
	if err != nil {
		return oid.Zero, err
	}
	return c.createChild(ctx, parent, tree)
}
