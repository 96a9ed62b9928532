package workcopy

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// maxIncomingChanges limits the changes of one file by merge.Theirs that are merged by line, each in processes of its own.
const maxIncomingChanges = 50

// fileChange is one commit's change of one file.
type fileChange struct {
	Difference
	commit oid.ID
}

// mergeRepeatedChanges merges one commit at a time each file that both sides changed and
// of which side has had an intermediate version, because the other side may have that version.
// side is merge.Ours or merge.Theirs. pairs is the result of findCopies for the sides of merge.
func (c *Copy) mergeRepeatedChanges(ctx context.Context, merge *Merge, side oid.ID, pairs []commitPair, isOwn CommitFilter) error {
	changesByPath, err := c.listFileChanges(ctx, side, merge.getOtherSide(side), 2)
	if err != nil {
		return err
	}
	hasCopy := map[oid.ID]bool{}
	for _, pair := range pairs {
		hasCopy[pair.left] = true
	}
	isPicked := func(change fileChange) bool { return hasCopy[change.commit] }
	filesByOutcome := map[seriesOutcome][]File{}
	isCorrected := MatchFiles(merge.Corrected)
	isSkipped := func(path string) bool { return side != merge.Ours && isCorrected(path) }
	var removedPaths []string
	for path, changes := range changesByPath {
		changes = slices.DeleteFunc(changes, func(change fileChange) bool { return slices.Contains(merge.copiedCommits, change.commit) })
		if changesByPath[path] = changes; len(changes) == 0 || isSkipped(path) {
			continue
		}
		versions, err := c.LookUpVersions(path, cmp.Or(merge.copiesBase, merge.Base), side, merge.getOtherSide(side))
		if err != nil {
			return err
		}
		if !hasIntermediateVersion(changes, versions[1]) {
			continue
		}
		if !versions[0].IsAbsent() && versions[0] != versions[2] && slices.ContainsFunc(versions, File.IsAbsent) {
			removedPaths = append(removedPaths, path)
		}
		file, outcome, err := c.mergeFileSeries(ctx, *merge, side, changes, versions, isPicked, isOwn)
		if err != nil {
			return err
		}
		filesByOutcome[outcome] = append(filesByOutcome[outcome], file)
	}
	renamedSeries, err := c.listRenamedSeries(ctx, *merge, side, removedPaths, changesByPath)
	if err != nil {
		return err
	}
	isDecided := MatchFiles(listFilePaths(slices.Concat(filesByOutcome[seriesConflicts], filesByOutcome[seriesMerged], filesByOutcome[seriesSharesVersion])))
	maps.DeleteFunc(renamedSeries, func(path string, _ fileSeries) bool { return isDecided(path) || isSkipped(path) })
	for _, series := range renamedSeries {
		file, outcome, err := c.mergeFileSeries(ctx, *merge, side, series.changes, series.versions, isPicked, isOwn)
		if err == nil && outcome == seriesSharesVersion { // The base has no file at the destination that a shared version could replace.
			file, outcome, err = c.mergeFromSharedVersion(ctx, *merge, side, file, series.versions)
		}
		if err != nil {
			return err
		}
		filesByOutcome[outcome] = append(filesByOutcome[outcome], file)
	}
	if conflicts := filesByOutcome[seriesConflicts]; side != merge.Ours && len(conflicts) > 0 {
		if filesByOutcome[seriesConflicts], err = c.removeRenamedFiles(ctx, conflicts, merge.Base, merge.Ours); err != nil {
			return err
		}
	}
	return c.applySeriesOutcomes(ctx, merge, filesByOutcome)
}

// applySeriesOutcomes changes merge according to the results of mergeFileSeries.
func (c *Copy) applySeriesOutcomes(ctx context.Context, merge *Merge, filesByOutcome map[seriesOutcome][]File) error {
	files := slices.Concat(filesByOutcome[seriesConflicts], filesByOutcome[seriesMerged])
	paths := listFilePaths(files)
	merge.ambiguousPaths = paths[:len(filesByOutcome[seriesConflicts])]
	tree, err := c.ReplaceFiles(ctx, merge.Tree, files)
	if err == nil {
		err = c.takeResults(ctx, merge, Merge{Tree: tree, Conflicts: merge.ambiguousPaths}, paths)
	}
	for _, file := range filesByOutcome[seriesKeepsGitConflict] {
		merge.ambiguousPaths = append(merge.ambiguousPaths, file.Path)
	}
	if err != nil || len(filesByOutcome[seriesSharesVersion]) == 0 {
		return err
	}
	return c.addHiddenConflicts(ctx, merge, filesByOutcome[seriesSharesVersion])
}

// hasIntermediateVersion reports whether one of changes was followed by another one, or by a merge that gave final.
func hasIntermediateVersion(changes []fileChange, final File) bool {
	return len(changes) > 1 || (len(changes) == 1 && changes[0].New.ID != final.ID)
}

// mergeFromSharedVersion returns the conflict that a file has with shared as its base version, if there is one.
// Its other arguments and its results are those of mergeFileSeries.
func (c *Copy) mergeFromSharedVersion(ctx context.Context, merge Merge, side oid.ID, shared File, versions []File) (File, seriesOutcome, error) {
	ours, theirs := versions[1], versions[2]
	if side != merge.Ours {
		ours, theirs = theirs, ours
	}
	if _, isMerged, err := c.MergeFile(ctx, shared.ID, ours, theirs); err != nil || isMerged {
		return File{}, seriesKeepsGitResult, err
	}
	file, isMerged, err := c.mergeVersions(ctx, merge.Ours, shared, ours, theirs)
	if err != nil || isMerged {
		return File{}, seriesKeepsGitResult, err
	}
	return file, seriesConflicts, nil
}

// fileSeries has the arguments of mergeFileSeries for one file.
type fileSeries struct {
	changes  []fileChange
	versions []File
}

// listRenamedSeries returns, by destination, the series of each mergeable file of removedPaths
// that a side has renamed and Git has merged without a conflict. All its versions have the destination's path.
func (c *Copy) listRenamedSeries(
	ctx context.Context, merge Merge, side oid.ID, removedPaths []string, changesByPath map[string][]fileChange,
) (map[string]fileSeries, error) {
	if len(removedPaths) == 0 {
		return nil, nil
	}
	isUnmergeable, err := c.FindUnmergeable(ctx, removedPaths)
	isConflict := MatchFiles(merge.Conflicts)
	removedPaths = slices.DeleteFunc(removedPaths, func(path string) bool { return isUnmergeable[path] || isConflict(path) })
	if err != nil || len(removedPaths) == 0 {
		return nil, err
	}
	base, other := cmp.Or(merge.copiesBase, merge.Base), merge.getOtherSide(side)
	sideDestinations, sideError := c.findRenames(ctx, base, side)
	otherDestinations, otherError := c.findRenames(ctx, base, other)
	if err := cmp.Or(sideError, otherError); err != nil {
		return nil, err
	}
	seriesByPath := map[string]fileSeries{}
	for _, source := range removedPaths {
		destination := cmp.Or(sideDestinations[source], otherDestinations[source])
		if destination == "" || isConflict(destination) {
			continue
		}
		baseFile, baseError := c.LookUpFile(base, source)
		sideFile, sideError := c.LookUpFile(side, cmp.Or(sideDestinations[source], source))
		otherFile, otherError := c.LookUpFile(other, cmp.Or(otherDestinations[source], source))
		result, resultError := c.LookUpInTree(merge.Tree, destination)
		if err := cmp.Or(baseError, sideError, otherError, resultError); err != nil {
			return nil, err
		}
		versions := []File{baseFile, sideFile, otherFile}
		// Git also takes the similar sidecars of two assets for a rename.
		isOtherFile := func(file File) bool { return file.IsAbsent() || c.ReadGUID(ctx, file) != c.ReadGUID(ctx, result) }
		if result.IsAbsent() || slices.ContainsFunc(versions, isOtherFile) {
			continue
		}
		for index := range versions {
			versions[index].Path = destination
		}
		changes := joinChanges(versions[0], slices.Concat(changesByPath[source], changesByPath[sideDestinations[source]]))
		if hasIntermediateVersion(changes, sideFile) {
			seriesByPath[destination] = fileSeries{changes, versions}
		}
	}
	return seriesByPath, nil
}

// joinChanges converts the changes of a file at several paths into edits at the path of base, its first version.
func joinChanges(base File, changes []fileChange) []fileChange {
	var edits []fileChange
	previous := base
	for _, change := range changes {
		if change.Old.IsAbsent() {
			change.Old = previous
		}
		change.Old.Path, change.New.Path = base.Path, base.Path
		if !change.New.IsAbsent() && change.New != change.Old {
			edits, previous = append(edits, change), change.New
		}
	}
	return edits
}

// removeRenamedFiles removes those of files that tip has renamed since base. The source of a rename is no copy of a delete.
func (c *Copy) removeRenamedFiles(ctx context.Context, files []File, base, tip oid.ID) ([]File, error) {
	current, err := c.LookUpFiles(tip, listFilePaths(files))
	if err != nil || !slices.ContainsFunc(current, File.IsAbsent) {
		return files, err
	}
	destinations, err := c.findRenames(ctx, base, tip)
	return slices.DeleteFunc(files, func(file File) bool { return destinations[file.Path] != "" }), err
}

// AddIncomingRevertConflicts adds a conflict to merge, a result of MergeLandedWork, for each
// file in which merge.Theirs makes and undoes a change that merge.Ours has, as from a squash.
func (c *Copy) AddIncomingRevertConflicts(ctx context.Context, merge *Merge) error {
	if merge.Base.IsZero() || merge.Base == merge.Ours {
		return nil
	}
	if err := c.mergeRepeatedChanges(ctx, merge, merge.Theirs, nil, matchNoCommits); err != nil {
		return err
	}
	return c.addBaseConflicts(ctx, merge)
}

func matchNoCommits(oid.ID) (bool, error) { return false, nil }

// addBaseConflicts adds a conflict for each file that is ambiguous between two merge bases, and that the sides
// have only merged, with different results. Git's virtual base has no conflict there, so one side would win silently.
func (c *Copy) addBaseConflicts(ctx context.Context, merge *Merge) error {
	bases, err := readIDs(ctx, c.Git, "merge-base", "--all", merge.Ours.String(), merge.Theirs.String())
	if err != nil || len(bases) != 2 {
		return err
	}
	paths, diffError := c.ListDifferentPaths(ctx, merge.Ours, merge.Theirs)
	ourChanges, oursError := c.listFileChanges(ctx, merge.Ours, merge.Theirs, 1)
	theirChanges, theirsError := c.listFileChanges(ctx, merge.Theirs, merge.Ours, 1)
	isConflict := MatchFiles(merge.Conflicts)
	paths = slices.DeleteFunc(paths, func(path string) bool { return isConflict(path) || len(ourChanges[path])+len(theirChanges[path]) > 0 })
	if err := cmp.Or(diffError, oursError, theirsError); err != nil || len(paths) == 0 {
		return err
	}
	baseMerge, err := c.MergeCommits(ctx, bases[0], bases[1])
	if err != nil || baseMerge.Base.IsZero() {
		return nil //nolint:nilerr // Git cannot merge unrelated bases on their own, and they share no change.
	}
	var ambiguousPaths []string
	for _, side := range bases {
		sideMerge := baseMerge
		if err := c.mergeRepeatedChanges(ctx, &sideMerge, side, nil, matchNoCommits); err != nil {
			return err
		}
		ambiguousPaths = append(ambiguousPaths, sideMerge.ambiguousPaths...)
	}
	isAmbiguous := MatchFiles(ambiguousPaths)
	paths = slices.DeleteFunc(paths, func(path string) bool { return !isAmbiguous(path) })
	files := make([]File, len(paths))
	for index, path := range paths {
		versions, err := c.LookUpVersions(path, merge.Ours, merge.Theirs)
		if err == nil {
			files[index], err = c.writeConflict(ctx, merge.Ours, versions[0], versions[1])
		}
		if err != nil {
			return err
		}
	}
	tree, err := c.ReplaceFiles(ctx, merge.Tree, files)
	if err != nil {
		return err
	}
	return c.takeResults(ctx, merge, Merge{Tree: tree, Conflicts: paths}, slices.Clone(paths))
}

func (m Merge) getOtherSide(side oid.ID) oid.ID {
	if side == m.Ours {
		return m.Theirs
	}
	return m.Ours
}

// hasAmbiguousRevert reports whether a rebase of local would silently undo a change of target for which a merge conflicts.
func (c *Copy) hasAmbiguousRevert(ctx context.Context, local, target oid.ID) (bool, error) {
	changesByPath, err := c.listFileChanges(ctx, local, target, 2)
	for _, changes := range changesByPath {
		if len(changes) > 1 {
			merge, err := c.MergeLandedWork(ctx, local, target, MatchAllCommits)
			isConflict := MatchFiles(merge.Conflicts)
			if err != nil || !slices.ContainsFunc(merge.ambiguousPaths, isConflict) {
				return false, err
			}
			isUnmergeable, err := c.FindUnmergeable(ctx, merge.ambiguousPaths)
			return slices.ContainsFunc(merge.ambiguousPaths, func(path string) bool { return isConflict(path) && !isUnmergeable[path] }), err
		}
	}
	return false, err
}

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

// addHiddenConflicts adds to merge the conflicts that it has in sharedFiles with those as their base versions.
func (c *Copy) addHiddenConflicts(ctx context.Context, merge *Merge, sharedFiles []File) error {
	base, err := c.createChildWithFiles(ctx, cmp.Or(merge.copiesBase, merge.Base), sharedFiles...)
	if err != nil {
		return err
	}
	exact, err := c.mergeFromBase(ctx, *merge, base)
	if err != nil {
		return err
	}
	return c.takeResults(ctx, merge, exact, slices.DeleteFunc(slices.Clone(exact.Conflicts), MatchFiles(merge.Conflicts)))
}

// listFileChanges returns by path, oldest first, the changes of the commits other than merges that tip has and excludedTip lacks.
// It returns none if the commits, including merges, are fewer than minCommitCount.
func (c *Copy) listFileChanges(ctx context.Context, tip, excludedTip oid.ID, minCommitCount int) (map[string][]fileChange, error) {
	commits, err := c.Git.Read(ctx, "rev-list", "--topo-order", "--reverse", tip.String(), "^"+excludedTip.String())
	if err != nil || len(strings.Fields(commits)) < minCommitCount {
		return nil, err
	}
	output, err := c.Git.WithInput(commits+"\n").Read(ctx, "diff-tree", "--stdin", "--no-renames", "--no-abbrev", "-r", "-z")
	if err != nil {
		return nil, err
	}
	changes := map[string][]fileChange{}
	var commit oid.ID
	// A commit's id precedes its changes, each of which has two fields. A merge has no output.
	for fields := gitcli.SplitFields(output); len(fields) > 1; fields = fields[1:] {
		if !strings.HasPrefix(fields[0], ":") {
			if commit, err = oid.Parse(fields[0]); err != nil {
				return nil, err
			}
			continue
		}
		differences, err := parseRawDiff(gitcli.JoinFields(fields[:2]))
		if err != nil {
			return nil, err
		}
		fields = fields[1:]
		changes[fields[0]] = append(changes[fields[0]], fileChange{differences[0], commit})
	}
	return changes, nil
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
