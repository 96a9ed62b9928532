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
