package snapshot

import (
	"bytes"
	"context"
	"slices"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

const (
	// maxProbeSize is the size of the largest file that is hashed before a ref has a version of its size.
	maxProbeSize = 256 << 10
	// maxProbeCount is the number of files that are looked up in each ref.
	maxProbeCount = 32
	// maxCostlyRefCount is the number of refs that are searched for a file of which only the size is known, or with their ancestors.
	maxCostlyRefCount = 256
	// maxFormerTipDepth is the number of those ancestors.
	maxFormerTipDepth = 16
	// maxTargetCount is the number of refs that are compared with HEAD.
	maxTargetCount = 64
)

// switchSearch recognizes the files of a stock switch, pull or merge that stopped before it wrote the index. Git keeps no record of
// that, but it works in a fixed order: it removes the files that its target lacks, and then writes the others by path, except that LFS
// files can be delayed. So a ref counts as the target if the working tree has a proper prefix of the update from HEAD to that ref.
type switchSearch struct {
	repo  *gitrepo.Repository
	index *gitindex.Index
	// cone is nil unless the checkout has one.
	cone pathspec.Cone
	// changes has the unstaged changes, by path.
	changes        map[string]Change
	hasMissingFile bool
	// isPulled has the paths that the last pull or merge has changed. They say nothing about a switch that preceded it.
	isPulled       map[string]bool
	findConversion func(path string) (Conversion, error)
}

// findInterruptedSwitch returns the paths of changes that have the version of such a target, or a truncated one.
// It returns none if isNamed accepts them all.
func findInterruptedSwitch(ctx context.Context, repo *gitrepo.Repository, changes []Change, isNamed func(path string) bool) (map[string]bool, error) {
	index, err := ReadIndex(repo)
	if err != nil || repo.Head.IsZero() {
		return nil, err
	}
	search := switchSearch{repo: repo, index: index, changes: map[string]Change{}}
	var candidatePaths []string
	for _, change := range changes {
		if change.IsUnstaged && !change.IsStaged {
			search.changes[change.Path] = change
			search.hasMissingFile = search.hasMissingFile || change.IsUnstagedDelete
		}
		if search.mayBeWritten(change.Path) && !isNamed(change.Path) {
			candidatePaths = append(candidatePaths, change.Path)
		}
	}
	probes, err := search.selectProbes(ctx, candidatePaths)
	if err != nil || len(probes) == 0 {
		return nil, err
	}
	targets, err := search.listTargets(ctx, probes)
	if err != nil {
		return nil, err
	}
	if len(targets) == 0 {
		return nil, nil
	}
	hasher, err := newFileHasher(repo, index, false)
	if err != nil {
		return nil, err
	}
	if search.isPulled, err = search.findPulledPaths(); err != nil {
		return nil, err
	}
	search.findConversion = hasher.findConversion
	search.cone, _ = pathspec.ReadCone(repo) // Without a cone, any new file may be omitted.
	isWritten := map[string]bool{}
	for _, target := range targets {
		paths, err := search.listWrittenPaths(ctx, target)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			isWritten[path] = true
		}
	}
	return isWritten, nil
}

// findPulledPaths returns the differences from ORIG_HEAD to HEAD, if that is its ancestor. ORIG_HEAD outlives a switch from its branch.
func (s switchSearch) findPulledPaths() (map[string]bool, error) {
	previousHead := s.repo.ReadPseudoRef("ORIG_HEAD")
	root := s.findLocalRoot(previousHead)
	if root.IsZero() {
		return nil, nil
	}
	if isPulled, _ := s.repo.Ancestry.IsAncestor(previousHead, s.repo.Head); !isPulled { // An ancestry that cannot be read shows no pull.
		return nil, nil
	}
	paths, err := s.repo.Trees.ListDifferentPaths(root, s.repo.Head)
	return sets.FromSlice(paths), err
}

// mayBeWritten reports a present file with an unstaged change. An entry without stat data is one that the user has unstaged.
func (s switchSearch) mayBeWritten(path string) bool {
	change, isChanged := s.changes[path]
	entry := s.index.Find(path)
	return isChanged && !change.IsUnstagedDelete && (entry.Mode == 0 || entry.Stat != gitindex.Stat{})
}

// selectProbes returns those of paths whose blob the clone has, which a new edit's it has not, and then the large ones, without an ID.
func (s switchSearch) selectProbes(ctx context.Context, paths []string) ([]WorkingFile, error) {
	var hashedPaths []string
	var largeFiles []WorkingFile
	for _, path := range paths {
		info, err := s.repo.GetWorktree().Lstat(path)
		switch {
		case err != nil || info.IsDir(): // Staging reports the error.
		case info.Size() <= maxProbeSize || !s.repo.Observations.Find(path, info).ID.IsZero():
			hashedPaths = append(hashedPaths, path)
		default:
			largeFiles = append(largeFiles, WorkingFile{File: trees.File{Path: path}, Info: info})
		}
	}
	files, err := s.hashReadableFiles(ctx, hashedPaths)
	if err != nil {
		return nil, err
	}
	ids := make([]oid.ID, len(files))
	for position, file := range files {
		ids[position] = file.ID
	}
	isLocal := s.repo.Objects.FindPresent(ids)
	files = slices.DeleteFunc(files, func(file WorkingFile) bool { return !isLocal[file.ID] || file.Info.Size() == 0 })
	files = append(files, largeFiles...)
	return files[:min(len(files), maxProbeCount)], nil
}

// hashReadableFiles omits a file that is absent or unreadable, or is being saved.
func (s switchSearch) hashReadableFiles(ctx context.Context, paths []string) ([]WorkingFile, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	files, err := hashFiles(ctx, s.repo, s.index, paths, false)
	return slices.DeleteFunc(files, func(file WorkingFile) bool { return file.err != nil || file.IsAbsent() }), err
}

// listTargets returns the root trees of the commits that may have the version of one of probes, those with the most first. It fetches no tree.
func (s switchSearch) listTargets(ctx context.Context, probes []WorkingFile) (targets []oid.ID, _ error) {
	tips, err := s.listTips(ctx)
	if err != nil {
		return nil, err
	}
	commits := tips
	if slices.ContainsFunc(probes, func(probe WorkingFile) bool { return !probe.ID.IsZero() }) {
		commits = slices.Concat(tips, s.listFormerTips(tips[:min(len(tips), maxCostlyRefCount)]))
	} else if !s.hasMissingFile { // Each edit of a large file gets here.
		commits = tips[:min(len(tips), maxCostlyRefCount)]
	}
	matchCounts := map[oid.ID]int{oid.Zero: 0}
	for position, commit := range commits {
		root := s.findLocalRoot(commit)
		if _, isVisited := matchCounts[root]; isVisited {
			continue
		}
		if matchCounts[root], err = s.countMatches(root, probes); err != nil {
			return nil, err
		}
		if matchCounts[root] == 0 {
			continue
		}
		// An undo gives the versions of the branch's own history. An ancestry that cannot be read shows no such undo.
		if position >= len(tips) {
			if isOwn, _ := s.repo.Ancestry.IsAncestor(commit, s.repo.Head); isOwn {
				continue
			}
		}
		targets = append(targets, root)
	}
	slices.SortStableFunc(targets, func(left, right oid.ID) int { return matchCounts[right] - matchCounts[left] })
	return targets[:min(len(targets), maxTargetCount)], nil
}

// listTips returns FETCH_HEAD, the local branches, and the other refs that a user can switch to.
func (s switchSearch) listTips(ctx context.Context) ([]oid.ID, error) {
	tips := []oid.ID{s.repo.ReadPseudoRef("FETCH_HEAD")}
	for _, prefix := range []string{"refs/heads/", "refs/remotes/", "refs/tags/"} {
		ids, err := s.repo.Refs.ListIDs(ctx, prefix)
		if err != nil {
			return nil, err
		}
		tips = append(tips, ids...)
	}
	return tips, nil
}

// listFormerTips returns the nearest first-parent ancestors of tips that the clone has, since a fetch may have moved the target's ref.
func (s switchSearch) listFormerTips(tips []oid.ID) (commits []oid.ID) {
	isListed := sets.FromSlice(tips)
	for _, id := range tips {
		for depth := 0; depth < maxFormerTipDepth && !id.IsZero() && s.repo.Objects.Has(id); depth++ {
			commit, err := s.repo.Objects.ReadCommit(id)
			if err != nil { // A tag can name any object.
				break
			}
			if id = gitrepo.GetFirst(commit.Parents); isListed[id] {
				break
			}
			isListed[id] = true
			commits = append(commits, id)
		}
	}
	return commits
}

func (s switchSearch) countMatches(root oid.ID, probes []WorkingFile) (matchCount int, _ error) {
	for _, probe := range probes {
		version, err := s.repo.Trees.LookUpExact(root, probe.Path)
		if err != nil {
			return 0, err
		}
		if s.mayHaveVersion(probe, version) {
			matchCount++
		}
	}
	return matchCount, nil
}

// findLocalRoot returns zero unless tip names a commit whose tree the clone has.
func (s switchSearch) findLocalRoot(tip oid.ID) oid.ID {
	if tip.IsZero() || !s.repo.Objects.Has(tip) {
		return oid.Zero
	}
	commit, err := s.repo.Objects.Peel(tip)
	if err != nil {
		return oid.Zero
	}
	root, err := s.repo.Trees.GetRoot(commit)
	if err != nil || root.IsZero() || !s.repo.Objects.Has(root) {
		return oid.Zero
	}
	return root
}

// mayHaveVersion compares by ID, or by size if file has no ID.
func (s switchSearch) mayHaveVersion(file WorkingFile, version trees.File) bool {
	if !version.Mode.IsBlob() || version.ID == s.index.Find(file.Path).ID {
		return false
	}
	if !file.ID.IsZero() {
		return file.ID == version.ID
	}
	if !s.repo.Objects.Has(version.ID) {
		return false
	}
	prefix, size, err := s.repo.Objects.ReadBlobPrefix(version.ID, lfspointer.MaxSize)
	if pointer, isPointer := lfspointer.Parse(prefix); isPointer {
		return pointer.Size == file.Info.Size()
	}
	// A checkout can add a carriage return to each line.
	return err == nil && size <= file.Info.Size() && file.Info.Size() <= 2*size
}

// listWrittenPaths returns nothing unless the working tree has a proper prefix of the update to the tree target.
func (s switchSearch) listWrittenPaths(ctx context.Context, target oid.ID) ([]string, error) {
	differences, err := s.repo.Trees.Diff(s.repo.Head, target)
	if err != nil {
		return nil, err
	}
	progress, err := s.measureProgress(trees.ListNewFiles(differences))
	if err != nil || !progress.isIncomplete {
		return nil, err
	}
	files, err := s.hashReadableFiles(ctx, ListFilePaths(progress.changed))
	if err != nil {
		return nil, err
	}
	versions := IndexByPath(progress.changed)
	// Later pulls and commits can hide the prefix, and no editor gives an asset the exact bytes of another commit.
	hasAsset := slices.ContainsFunc(files, func(file WorkingFile) bool {
		version := versions[file.Path]
		return file.staged.Mode != 0 && file.hasContentOf(s.repo, version.ID) && (s.isPointer(version) || IsBinaryOnDisk(s.repo, file.Path))
	})
	var paths, truncatedPaths, emptyPaths []string
	replacedCount := 0
	for _, file := range files {
		switch version := versions[file.Path]; {
		case !hasAsset && !progress.isInPrefix[file.Path]:
		case file.Info.Size() == 0 && version.ID == object.EmptyBlobID:
			emptyPaths = append(emptyPaths, file.Path)
		case file.hasContentOf(s.repo, version.ID):
			paths = append(paths, file.Path)
			if file.staged.Mode != 0 {
				replacedCount++
			}
		case s.isTruncated(file, version):
			truncatedPaths = append(truncatedPaths, file.Path)
		}
	}
	// Undoing an edit gives one text file the version of an older ref, so that alone is no evidence.
	hasPrefix := len(paths) >= 2 || len(paths) == 1 && (progress.hasFailedFile || len(truncatedPaths) > 0)
	// The user may have restored the removed files.
	if (!hasPrefix || progress.hasPendingDelete) && replacedCount < 2 && !hasAsset {
		return nil, nil
	}
	return slices.Concat(paths, truncatedPaths, emptyPaths), nil
}

// switchProgress is how far an update can have come.
type switchProgress struct {
	// changed has the new version of each changed working file.
	changed []trees.File
	// isInPrefix has those that precede the first file that was not written.
	isInPrefix map[string]bool
	// isIncomplete reports a file that was not written, and hasPendingDelete one that was not removed.
	isIncomplete, hasPendingDelete bool
	// hasFailedFile reports a file at which Git can have stopped: it is absent, and was either removed for its rewrite or needs a filter.
	hasFailedFile bool
}

// measureProgress takes the new versions of an update, in the order of their paths.
func (s switchSearch) measureProgress(versions []trees.File) (progress switchProgress, _ error) {
	progress.isInPrefix = map[string]bool{}
	isStopped := false
	for _, version := range versions {
		entry, err := s.index.LookUp(version.Path, s.repo.Objects.ReadTree)
		if err != nil {
			return progress, err
		}
		change, isChanged := s.changes[version.Path]
		switch {
		case entry.SkipWorktree || GetFile(entry) == version || !isChanged && s.isPulled[version.Path]:
		case version.IsAbsent():
			progress.hasPendingDelete = progress.hasPendingDelete || !isChanged && entry.Mode.IsBlob()
		case !version.Mode.IsBlob():
		case isChanged && !change.IsUnstagedDelete:
			if s.mayBeWritten(version.Path) {
				progress.changed = append(progress.changed, version)
				progress.isInPrefix[version.Path] = !isStopped
			}
		case isChanged:
			progress.isIncomplete = true
			progress.hasFailedFile = progress.hasFailedFile || !isStopped
		case entry.Mode == 0 && (s.repo.IsOnDisk(version.Path) || s.isOutsideCheckout(version.Path)): // A written file can be ignored.
		default:
			progress.isIncomplete = true
			progress.hasFailedFile = progress.hasFailedFile || !isStopped && entry.Mode == 0 && s.needsFilter(version)
			isStopped = isStopped || !s.isPointer(version)
		}
	}
	return progress, nil
}

// isOutsideCheckout reports whether a sparse checkout may omit a new file at path.
func (s switchSearch) isOutsideCheckout(path string) bool {
	return IsSparse(s.repo) && (s.cone == nil || !s.cone.HasFile(path))
}

func (s switchSearch) needsFilter(version trees.File) bool {
	conversion, err := s.findConversion(version.Path)
	return err != nil || conversion == customConversion || s.isPointer(version)
}

func (s switchSearch) isPointer(version trees.File) bool {
	_, isPointer := lfspointer.Parse(ReadLocalPointer(s.repo, version.ID))
	return isPointer
}

// isTruncated reports a file that has only the start of version, or is empty.
func (s switchSearch) isTruncated(file WorkingFile, version trees.File) bool {
	if file.Info.Size() == 0 {
		return true
	}
	content := ReadSmallWorkingFile(s.repo, file.Path, maxProbeSize)
	if content == nil || !s.repo.Objects.Has(version.ID) {
		return false
	}
	prefix, _, err := s.repo.Objects.ReadBlobPrefix(version.ID, maxProbeSize)
	return err == nil && bytes.HasPrefix(prefix, content)
}
