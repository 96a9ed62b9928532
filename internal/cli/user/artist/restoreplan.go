package artist

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/dustin/go-humanize/english"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// restoredVersion is one file that a restore writes.
type restoredVersion struct {
	// version is absent if the restore deletes path.
	version gitrepo.File
	path    string
	// replaced are the links that version lacks, oldest first.
	replaced []api.Link
	// replacesLocalEdit reports an unpushed edit that version lacks.
	replacesLocalEdit bool
}

// restoredAsset is an asset with its sidecars.
type restoredAsset struct {
	restoredVersion
	origin   versionOrigin
	route    assetRoute
	sidecars []restoredVersion
	// isMoveSource marks the delete or the redirector of a move whose destination the plan has too.
	isMoveSource bool
}

type restorePlan []restoredAsset

func (p restorePlan) listPaths() []string {
	return mapSlice(p, func(asset restoredAsset) string { return asset.path })
}

func (p restorePlan) listVersions() (versions []restoredVersion) {
	for _, asset := range p {
		versions = append(append(versions, asset.restoredVersion), asset.sidecars...)
	}
	return versions
}

// planAssets plans the assets at namedPaths. A version goes to destination, unless that is "". It then follows the
// live moves of its asset, or keeps its own path if a move that no live link has brought it there.
func (r versionReader) planAssets(ctx context.Context, namedPaths []string, destination, revisionName string) (restorePlan, error) {
	var plan restorePlan
	versionPaths := map[filekey.Key]string{}
	for _, namedPath := range namedPaths {
		version, err := r.findVersion(ctx, namedPath)
		if err != nil {
			return nil, err
		}
		asset, err := r.planAsset(ctx, version, destination)
		if err == nil {
			err = r.refuseConflictMarkers(ctx, asset, namedPaths, namedPath)
		}
		if err != nil {
			return nil, err
		}
		other, isPlanned := versionPaths[filekey.FromPath(asset.path)]
		if isPlanned && other != version.Path {
			return nil, refuse(api.CodeConflict,
				describePaths([]string{other, version.Path})+" of that revision both belong at "+explain.FormatName(asset.path)+". Nothing was restored.",
				"Restore the first:  "+explain.FormatRestoreCommand(revisionName, other),
				"Or the second:  "+explain.FormatRestoreCommand(revisionName, version.Path))
		}
		if !isPlanned {
			versionPaths[filekey.FromPath(asset.path)], plan = version.Path, append(plan, asset)
		}
	}
	if destination != "" {
		return plan, nil
	}
	return r.addMoveSources(ctx, plan, namedPaths)
}

// addMoveSources takes a move whole from the revision, if namedPaths has both its source and its destination.
func (r versionReader) addMoveSources(ctx context.Context, plan restorePlan, namedPaths []string) (restorePlan, error) {
	var sources []string
	isNamed := pathspec.MatchFiles(namedPaths)
	for _, asset := range plan {
		if isNamed(asset.version.Path) {
			sources = append(sources, asset.origin.sources...)
		}
	}
	isSource, isPlanned := pathspec.MatchFiles(sources), pathspec.MatchFiles(plan.listPaths())
	for _, namedPath := range namedPaths {
		if !isSource(namedPath) || isPlanned(namedPath) {
			continue
		}
		version, isMovable, err := r.findMoveSource(ctx, namedPath)
		if err != nil {
			return nil, err
		}
		if !isMovable {
			continue
		}
		source, err := r.planAsset(ctx, version, namedPath)
		if err != nil {
			return nil, err
		}
		source.isMoveSource = true
		plan = append(plan, source)
	}
	return plan, nil
}

// findMoveSource returns the file of the revision at sourcePath, and whether writing it removes the asset of the head.
// If the head is a delete, only a carry would remove the file, and an unlock drops that carry.
func (r versionReader) findMoveSource(ctx context.Context, sourcePath string) (_ gitrepo.File, isMovable bool, _ error) {
	version, err := r.session.repo.LookUpFile(r.revision, sourcePath)
	if err != nil || snapshot.HasAsset(ctx, r.session.repo, version) {
		return version, false, err
	}
	links, err := r.listLiveLinks(ctx, sourcePath)
	return version, err == nil && links[len(links)-1].Content != "", err
}

func (r versionReader) planAsset(ctx context.Context, version gitrepo.File, destination string) (asset restoredAsset, err error) {
	repo := r.session.repo
	asset.version = version
	if asset.origin, err = r.findOrigin(ctx, version); err != nil {
		return asset, err
	}
	if asset.route, err = r.followMoves(ctx, asset.origin); err != nil {
		return asset, err
	}
	isNewRedirector := !version.IsAbsent() && !snapshot.HasAsset(ctx, repo, version) && snapshot.HasAsset(ctx, repo, asset.origin.file)
	if len(asset.origin.sources) > 0 || isNewRedirector {
		destination = cmp.Or(destination, version.Path)
	}
	// A change of spelling is no link.
	if asset.path, err = rewrite.RespellPath(repo, repo.Head, cmp.Or(destination, asset.route.getLastPath())); err != nil {
		return asset, err
	}
	if err := r.refuseMergeable(ctx, asset.restoredVersion); err != nil {
		return asset, err
	}
	if filekey.FromPath(asset.path) == filekey.FromPath(asset.route.getLastPath()) && !asset.origin.isBaseUnknown {
		asset.replaced = asset.route.edits
	}
	if err := r.addReplacedEdits(ctx, &asset.restoredVersion, asset.origin); err != nil {
		return asset, err
	}
	asset.sidecars, err = r.planSidecars(ctx, asset)
	return asset, err
}

// refuseMergeable judges the version, and the file that it replaces. An absent file has no content to judge.
func (r versionReader) refuseMergeable(ctx context.Context, file restoredVersion) error {
	current, err := r.session.repo.LookUpFile(r.session.repo.Head, file.path)
	if err != nil {
		return err
	}
	commits := []oid.ID{r.revision, r.session.repo.Head}
	for index, version := range []gitrepo.File{file.version, current} {
		// A version that is unmergeable at its own path makes that path unmergeable.
		if version.IsAbsent() || index == 1 && version.Path == file.version.Path && !file.version.IsAbsent() {
			continue
		}
		_, isMergeable, err := r.findPosition(ctx, commits[index], version.Path)
		if err != nil {
			return err
		}
		if isMergeable {
			return refuse(api.CodeMergeable, explain.FormatName(version.Path)+" is mergeable, so it has no chain.",
				"Compare the versions:  git diff HEAD "+r.revision.String()+" -- "+explain.QuotePathspecs(version.Path))
		}
	}
	return nil
}

// addReplacedEdits counts the head and an unpushed edit as replaced, unless the version descends from their content.
func (r versionReader) addReplacedEdits(ctx context.Context, file *restoredVersion, origin versionOrigin) error {
	repo := r.session.repo
	links, err := r.listLiveLinks(ctx, file.path)
	if err != nil {
		return err
	}
	head := links[len(links)-1]
	content, _ := oid.Parse(head.Content) // A delete gives zero.
	switch {
	case content == file.version.ID:
		file.replaced = nil
	case len(file.replaced) == 0 && !content.IsZero() && !origin.isAncestor[content]:
		file.replaced = []api.Link{head}
	}
	versions, err := repo.LookUpVersions(file.path, repo.Head, repo.SharedBase)
	if err != nil || versions[0].ID == versions[1].ID || versions[0].IsAbsent() || origin.isAncestor[versions[0].ID] {
		return err
	}
	position, isMergeable, err := r.findPosition(ctx, repo.Head, file.path)
	file.replacesLocalEdit = position.IsEdit || isMergeable
	return err
}

// planSidecars gives asset the sidecars that its version has. If that has none, the path keeps its own.
func (r versionReader) planSidecars(ctx context.Context, asset restoredAsset) (planned []restoredVersion, _ error) {
	repo := r.session.repo
	current, err := repo.ListSidecars(repo.Head, asset.path)
	if err != nil {
		return nil, err
	}
	if asset.version.IsAbsent() {
		return mapSlice(current, func(file gitrepo.File) restoredVersion {
			return restoredVersion{version: gitrepo.File{Path: file.Path}, path: file.Path}
		}), nil
	}
	sidecars, isInRevision, err := r.findSidecars(ctx, asset, len(current) > 0)
	if err != nil {
		return nil, err
	}
	for _, sidecar := range sidecars {
		file := restoredVersion{version: sidecar, path: asset.path + path.Ext(sidecar.Path)}
		isInUse, err := r.isGUIDInUse(ctx, file)
		if err != nil {
			return nil, err
		}
		if isInUse {
			continue
		}
		origin := versionOrigin{isAncestor: map[oid.ID]bool{sidecar.ID: true}}
		if isInRevision {
			origin, err = r.findOrigin(ctx, sidecar)
		}
		if err == nil {
			err = r.addReplacedEdits(ctx, &file, origin)
		}
		if err != nil {
			return nil, err
		}
		planned = append(planned, file)
	}
	return planned, nil
}

// findSidecars returns the sidecars of the version of asset. A conflict leaves a version beside the other side's
// sidecars, or none, so they then come from the commit that the version is from. hasSidecars describes asset.path.
func (r versionReader) findSidecars(
	ctx context.Context, asset restoredAsset, hasSidecars bool,
) (_ []gitrepo.File, isInRevision bool, _ error) {
	repo := r.session.repo
	sidecars, err := repo.ListSidecars(r.revision, asset.version.Path)
	if err != nil {
		return nil, false, err
	}
	isMissing := len(sidecars) == 0 && !hasSidecars
	if !isMissing && !asset.origin.isBaseUnknown {
		return sidecars, true, nil
	}
	if isSaved, err := r.isChangedWith(ctx, asset.version, sidecars); err != nil || isSaved {
		return sidecars, true, err
	}
	if earlier, err := repo.ListSidecars(asset.origin.commit, asset.origin.file.Path); err != nil || isMissing && len(earlier) > 0 {
		return earlier, false, err
	}
	commit, err := r.findEarlierCommit(ctx, asset, isMissing)
	if err != nil || commit.IsZero() {
		return sidecars, true, err
	}
	earlier, err := repo.ListSidecars(commit, asset.version.Path)
	if len(earlier) == 0 {
		return sidecars, true, err
	}
	return earlier, false, err
}

// isChangedWith reports whether the revision has any of sidecars from the commit from which it has version.
func (r versionReader) isChangedWith(ctx context.Context, version gitrepo.File, sidecars []gitrepo.File) (bool, error) {
	versionChange, err := history.FindLastChange(ctx, r.session.repo, r.revision, version.Path)
	for index := 0; err == nil && index < len(sidecars); index++ {
		var sidecarChange oid.ID
		if sidecarChange, err = history.FindLastChange(ctx, r.session.repo, r.revision, sidecars[index].Path); sidecarChange == versionChange {
			return true, err
		}
	}
	return false, err
}

// findEarlierCommit returns the revision of the link that has the version of asset, or zero. For a version from a
// conflict, it falls back to the stash that has it and, with acceptsAnyLink, to the last link of its path with content.
func (r versionReader) findEarlierCommit(ctx context.Context, asset restoredAsset, acceptsAnyLink bool) (oid.ID, error) {
	links, err := r.listLinks(ctx, asset.version.Path)
	if err != nil {
		return oid.Zero, err
	}
	slices.Reverse(links)
	index := slices.IndexFunc(links, func(link api.Link) bool { return link.Content == formatID(asset.version.ID) })
	if index < 0 && asset.origin.isBaseUnknown {
		stash, err := r.session.repo.ResolveCommit(ctx, "refs/stash")
		if err != nil {
			return oid.Zero, err
		}
		if stashed, err := r.session.repo.LookUpFile(stash, asset.version.Path); err != nil || stashed.ID == asset.version.ID {
			return stash, err
		}
		index = slices.IndexFunc(links, func(link api.Link) bool { return acceptsAnyLink && link.Content != "" })
	}
	if index < 0 {
		return oid.Zero, nil
	}
	revisions, err := r.session.fetchRevisions(ctx, links[index:index+1])
	return revisions[links[index].Revision], err
}

// isGUIDInUse reports whether sidecar would replace a GUID with one that HEAD still has at the sidecar's old path.
// A conflict can leave a version beside the sidecars of another asset.
func (r versionReader) isGUIDInUse(ctx context.Context, sidecar restoredVersion) (bool, error) {
	repo := r.session.repo
	var guids []string
	for _, filePath := range []string{sidecar.version.Path, sidecar.path} {
		file, err := repo.LookUpFile(repo.Head, filePath)
		if err != nil {
			return false, err
		}
		guids = append(guids, snapshot.ReadGUID(ctx, repo, file))
	}
	return guids[0] != "" && guids[1] != "" && guids[0] != guids[1] && guids[0] == snapshot.ReadGUID(ctx, repo, sidecar.version), nil
}

// refuseConflictMarkers refuses a version of namedPath that is a committed conflict, and names the one before it.
func (r versionReader) refuseConflictMarkers(ctx context.Context, asset restoredAsset, namedPaths []string, namedPath string) error {
	repo := r.session.repo
	files := restorePlan{asset}.listVersions()
	if asset.origin.commit == r.revision && !asset.origin.isBaseUnknown {
		files = asset.sidecars // The server accepts no link with conflict markers.
	}
	for _, file := range files {
		hasMarkers, err := snapshot.HasCommittedMarkers(ctx, repo, file.version)
		if err != nil {
			return err
		}
		if !hasMarkers {
			continue
		}
		lastChange, err := history.FindLastChange(ctx, repo, r.revision, file.version.Path)
		if err != nil {
			return err
		}
		commit, err := repo.ReadCommit(lastChange)
		if err != nil || len(commit.Parents) == 0 {
			return err
		}
		formatCommand := func(source oid.ID, paths ...string) string {
			return explain.FormatRestoreCommand(source.String(), mapSlice(paths, repo.GetRelativePath)...)
		}
		lines := []string{
			"That version of " + explain.FormatName(file.version.Path) + " has conflict markers. Nothing was restored.",
			"Restore the version before it:  " + formatCommand(commit.Parents[0], asset.version.Path),
		}
		if otherPaths := slices.DeleteFunc(slices.Clone(namedPaths), pathspec.MatchFiles([]string{namedPath})); len(otherPaths) > 0 {
			lines = append(lines, "Restore the other files:  "+formatCommand(r.revision, otherPaths...))
		}
		return refuse(CodeMergeConflict, lines...)
	}
	return nil
}

// describeReplacedVersions names the latest edit that plan replaces, and counts the others. paths have those edits.
func describeReplacedVersions(plan restorePlan) (lines, paths []string, latest *api.Link) {
	authorsByRevision := map[string]string{}
	for _, file := range plan.listVersions() {
		if len(file.replaced) > 0 || file.replacesLocalEdit {
			paths = append(paths, file.path)
		}
		for index, link := range file.replaced {
			authorsByRevision[link.Revision] = cmp.Or(link.Author, "an earlier author")
			if latest == nil || !link.Time.Before(latest.Time) {
				latest = &file.replaced[index]
			}
		}
	}
	if len(paths) == 0 {
		return nil, nil, nil
	}
	if latest == nil {
		return []string{"That version of " + describePaths(paths) + " lacks your unpushed edit."}, paths, nil
	}
	authors := slices.Compact(slices.Sorted(maps.Values(authorsByRevision)))
	editCount := english.Plural(len(authorsByRevision), "later edit", "")
	return []string{
		"That version of " + describePaths(paths) + " lacks " + editCount + " by " + explain.FormatList(authors) + ".",
		explain.DescribeLink(latest),
	}, paths, latest
}

func refuseReplacedVersions(plan restorePlan, options RestoreOptions) error {
	lines, paths, latest := describeReplacedVersions(plan)
	if len(paths) == 0 {
		return nil
	}
	lines[0] += " Nothing was restored."
	options.Overwrite = true
	refusal := refuse(api.CodeDiscardsEdit, append(lines, "To discard that work, and replace it:  "+options.formatCommand())...)
	refusal.Path, refusal.MissingLink = paths[0], latest
	return refusal
}
