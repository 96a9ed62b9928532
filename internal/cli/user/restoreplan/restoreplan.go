// Package restoreplan reads the commits and chains of an earlier version of a file, for the decisions of plan/restore.
package restoreplan

import (
	"context"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/restore"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Sources reads the commits and chains that a restore is planned from.
type Sources struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	reporter notice.Reporter
}

// NewSources does no I/O.
func NewSources(repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter) *Sources {
	return &Sources{repo: repo, server: server, reporter: reporter}
}

// planAssets plans the assets at namedPaths. A version goes to destination, unless that is "". It then follows the
// live moves of its asset, or keeps its own path if a move that no live link has brought it there.
func (r VersionReader) planAssets(ctx context.Context, namedPaths []string, destination, revisionName string) (restore.Plan, error) {
	var plan restore.Plan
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
		other, isPlanned := versionPaths[filekey.FromPath(asset.Path)]
		if isPlanned && other != version.Path {
			return nil, advice.Refuse(api.CodeConflict,
				refusal.DescribePaths([]string{other, version.Path})+" of that revision both belong at "+explain.FormatName(asset.Path)+". Nothing was restored.",
				advice.NewRemedy("Restore the first", explain.BuildRestoreCommand(revisionName, other)),
				advice.NewRemedy("Or the second", explain.BuildRestoreCommand(revisionName, version.Path)))
		}
		if !isPlanned {
			versionPaths[filekey.FromPath(asset.Path)], plan = version.Path, append(plan, asset)
		}
	}
	if destination != "" {
		return plan, nil
	}
	return r.addMoveSources(ctx, plan, namedPaths)
}

// addMoveSources takes a move whole from the revision, if namedPaths has both its source and its destination.
func (r VersionReader) addMoveSources(ctx context.Context, plan restore.Plan, namedPaths []string) (restore.Plan, error) {
	var sources []string
	isNamed := pathspec.MatchFiles(namedPaths)
	for _, asset := range plan {
		if isNamed(asset.Version.Path) {
			sources = append(sources, asset.Origin.Sources...)
		}
	}
	isSource, isPlanned := pathspec.MatchFiles(sources), pathspec.MatchFiles(plan.ListPaths())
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
		source.IsMoveSource = true
		plan = append(plan, source)
	}
	return plan, nil
}

// findMoveSource returns the file of the revision at sourcePath, and whether writing it removes the asset of the head.
// If the head is a delete, only a carry would remove the file, and an unlock drops that carry.
func (r VersionReader) findMoveSource(ctx context.Context, sourcePath string) (_ trees.File, isMovable bool, _ error) {
	version, err := r.Sources.repo.Trees.LookUpFile(r.Revision, sourcePath)
	if err != nil || snapshot.HasAsset(ctx, r.Sources.repo, version) {
		return version, false, err
	}
	links, err := r.listLiveLinks(ctx, sourcePath)
	return version, err == nil && links[len(links)-1].Content != "", err
}

func (r VersionReader) planAsset(ctx context.Context, version trees.File, destination string) (asset restore.Asset, err error) {
	repo := r.Sources.repo
	asset.Version = version
	if asset.Origin, err = r.findOrigin(ctx, version); err != nil {
		return asset, err
	}
	if asset.Route, err = r.followMoves(ctx, asset.Origin); err != nil {
		return asset, err
	}
	isNewRedirector := !version.IsAbsent() && !snapshot.HasAsset(ctx, repo, version) && snapshot.HasAsset(ctx, repo, asset.Origin.File)
	// A change of spelling is no link.
	if asset.Path, err = rewrite.RespellPath(repo, repo.Head, asset.ChooseDestination(destination, isNewRedirector)); err != nil {
		return asset, err
	}
	if err := r.refuseMergeable(ctx, asset.Write); err != nil {
		return asset, err
	}
	asset.Replaced = asset.ListLaterEdits()
	if err := r.addReplacedEdits(ctx, &asset.Write, asset.Origin); err != nil {
		return asset, err
	}
	asset.Sidecars, err = r.planSidecars(ctx, asset)
	return asset, err
}

// refuseMergeable judges the version, and the file that it replaces. An absent file has no content to judge.
func (r VersionReader) refuseMergeable(ctx context.Context, file restore.Write) error {
	current, err := r.Sources.repo.Trees.LookUpFile(r.Sources.repo.Head, file.Path)
	if err != nil {
		return err
	}
	commits := []oid.ID{r.Revision, r.Sources.repo.Head}
	for index, version := range []trees.File{file.Version, current} {
		// A version that is unmergeable at its own path makes that path unmergeable.
		if version.IsAbsent() || index == 1 && version.Path == file.Version.Path && !file.Version.IsAbsent() {
			continue
		}
		_, isMergeable, err := r.findPosition(ctx, commits[index], version.Path)
		if err != nil {
			return err
		}
		if isMergeable {
			return advice.Refuse(api.CodeMergeable, explain.FormatName(version.Path)+" is mergeable, so it has no chain.",
				advice.NewRemedy("Compare the versions", advice.Run("git diff HEAD", r.Revision.String()).With("--").WithPathspecs(version.Path)))
		}
	}
	return nil
}

// addReplacedEdits counts the head and an unpushed edit as replaced, unless the version descends from their content.
func (r VersionReader) addReplacedEdits(ctx context.Context, file *restore.Write, origin restore.Origin) error {
	repo := r.Sources.repo
	links, err := r.listLiveLinks(ctx, file.Path)
	if err != nil {
		return err
	}
	file.Replaced = file.ListReplacedLinks(links[len(links)-1], origin)
	versions, err := repo.Trees.LookUpVersions(file.Path, repo.Head, repo.SharedBase)
	if err != nil || versions[0].ID == versions[1].ID || versions[0].IsAbsent() || origin.IsAncestor[versions[0].ID] {
		return err
	}
	position, isMergeable, err := r.findPosition(ctx, repo.Head, file.Path)
	file.ReplacesLocalEdit = position.IsEdit || isMergeable
	return err
}

// planSidecars gives asset the sidecars that its version has. If that has none, the path keeps its own.
func (r VersionReader) planSidecars(ctx context.Context, asset restore.Asset) (planned []restore.Write, _ error) {
	repo := r.Sources.repo
	current, err := repo.Trees.ListSidecars(repo.Head, asset.Path)
	if err != nil {
		return nil, err
	}
	if asset.Version.IsAbsent() {
		return sliceutil.MapSlice(current, func(file trees.File) restore.Write {
			return restore.Write{Version: trees.File{Path: file.Path}, Path: file.Path}
		}), nil
	}
	sidecars, isInRevision, err := r.findSidecars(ctx, asset, len(current) > 0)
	if err != nil {
		return nil, err
	}
	owner, err := repo.Trees.LookUpFile(repo.Head, asset.Path)
	if err != nil {
		return nil, err
	}
	for _, sidecar := range sidecars {
		file := restore.Write{Version: sidecar, Path: asset.Path + path.Ext(sidecar.Path)}
		isInUse, err := r.isGUIDInUse(ctx, file)
		if err != nil {
			return nil, err
		}
		if isInUse {
			continue
		}
		origin := restore.Origin{IsAncestor: map[oid.ID]bool{sidecar.ID: true}}
		if isInRevision {
			origin, err = r.findOrigin(ctx, sidecar)
		}
		if err == nil {
			err = r.addReplacedEdits(ctx, &file, origin)
		}
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(current, func(other trees.File) bool { return other.Path == file.Path }); index >= 0 {
			file.ReplacesGUID = hasOtherGUID(ctx, repo, sidecar, current[index]) &&
				(asset.Origin.IsAncestor[owner.ID] || hasOtherGUID(ctx, repo, sidecar, origin.File))
		}
		planned = append(planned, file)
	}
	return planned, nil
}

// hasOtherGUID reports whether the sidecars left and right both have a GUID, and those differ.
func hasOtherGUID(ctx context.Context, repo *gitrepo.Repository, left, right trees.File) bool {
	leftGUID, rightGUID := snapshot.ReadGUID(ctx, repo, left), snapshot.ReadGUID(ctx, repo, right)
	return leftGUID != "" && rightGUID != "" && leftGUID != rightGUID
}

// findSidecars returns the sidecars of the version of asset. A conflict leaves a version beside the other side's
// sidecars, or none, so they then come from the commit that the version is from. hasSidecars describes asset.path.
func (r VersionReader) findSidecars(
	ctx context.Context, asset restore.Asset, hasSidecars bool,
) (_ []trees.File, isInRevision bool, _ error) {
	repo := r.Sources.repo
	sidecars, err := repo.Trees.ListSidecars(r.Revision, asset.Version.Path)
	if err != nil {
		return nil, false, err
	}
	if len(sidecars) == 0 {
		if moved, err := r.findMovedSidecars(ctx, asset); err != nil || len(moved) > 0 {
			return moved, true, err
		}
	}
	isMissing := len(sidecars) == 0 && !hasSidecars
	if !isMissing && !asset.Origin.IsBaseUnknown {
		return sidecars, true, nil
	}
	if isSaved, err := r.isChangedWith(ctx, asset.Version, sidecars); err != nil || isSaved {
		return sidecars, true, err
	}
	if earlier, err := repo.Trees.ListSidecars(asset.Origin.Commit, asset.Origin.File.Path); err != nil || isMissing && len(earlier) > 0 {
		return earlier, false, err
	}
	commit, err := r.findEarlierCommit(ctx, asset, isMissing)
	if err != nil || commit.IsZero() {
		return sidecars, true, err
	}
	earlier, err := repo.Trees.ListSidecars(commit, asset.Version.Path)
	if len(earlier) == 0 {
		return sidecars, true, err
	}
	return earlier, false, err
}

// findMovedSidecars returns the sidecars that the revision has at a later path of asset, if its version had sidecars
// when it was committed. A stock merge applies their edits across a move, and leaves the edited asset at its old path.
func (r VersionReader) findMovedSidecars(ctx context.Context, asset restore.Asset) ([]trees.File, error) {
	repo := r.Sources.repo
	laterPaths := asset.Route.Paths[slices.Index(asset.Route.Paths, asset.Version.Path)+1:]
	if len(laterPaths) == 0 {
		return nil, nil
	}
	lastChange, err := history.FindLastChange(ctx, repo, r.Revision, asset.Version.Path)
	if err != nil {
		return nil, err
	}
	original, err := repo.Trees.ListSidecars(lastChange, asset.Version.Path)
	if err != nil || len(original) == 0 {
		return nil, err
	}
	for _, laterPath := range slices.Backward(laterPaths) {
		moved, err := repo.Trees.ListSidecars(r.Revision, laterPath)
		if err != nil {
			return nil, err
		}
		if len(moved) > 0 && !hasOtherGUID(ctx, repo, moved[0], original[0]) {
			return moved, nil
		}
	}
	return nil, nil
}

// isChangedWith reports whether the revision has any of sidecars from the commit from which it has version.
func (r VersionReader) isChangedWith(ctx context.Context, version trees.File, sidecars []trees.File) (bool, error) {
	versionChange, err := history.FindLastChange(ctx, r.Sources.repo, r.Revision, version.Path)
	for index := 0; err == nil && index < len(sidecars); index++ {
		var sidecarChange oid.ID
		if sidecarChange, err = history.FindLastChange(ctx, r.Sources.repo, r.Revision, sidecars[index].Path); sidecarChange == versionChange {
			return true, err
		}
	}
	return false, err
}

// findEarlierCommit returns the revision of the link that has the version of asset, or zero. For a version from a
// conflict, it falls back to the stash that has it and, with acceptsAnyLink, to the last link of its path with content.
func (r VersionReader) findEarlierCommit(ctx context.Context, asset restore.Asset, acceptsAnyLink bool) (oid.ID, error) {
	links, err := r.ListLinks(ctx, asset.Version.Path)
	if err != nil {
		return oid.Zero, err
	}
	slices.Reverse(links)
	index := slices.IndexFunc(links, func(link api.Link) bool { return link.Content == connection.FormatID(asset.Version.ID) })
	if index < 0 && asset.Origin.IsBaseUnknown {
		stash, err := r.Sources.repo.ResolveCommit(ctx, "refs/stash")
		if err != nil {
			return oid.Zero, err
		}
		if stashed, err := r.Sources.repo.Trees.LookUpFile(stash, asset.Version.Path); err != nil || stashed.ID == asset.Version.ID {
			return stash, err
		}
		index = slices.IndexFunc(links, func(link api.Link) bool { return acceptsAnyLink && link.Content != "" })
	}
	if index < 0 {
		return oid.Zero, nil
	}
	revisions, err := branches.FetchRevisions(ctx, r.Sources.repo, r.Sources.server, links[index:index+1])
	return revisions[links[index].Revision], err
}

// isGUIDInUse reports whether sidecar would replace a GUID with one that HEAD still has at the sidecar's old path.
// A conflict can leave a version beside the sidecars of another asset.
func (r VersionReader) isGUIDInUse(ctx context.Context, sidecar restore.Write) (bool, error) {
	repo := r.Sources.repo
	var guids []string
	for _, filePath := range []string{sidecar.Version.Path, sidecar.Path} {
		file, err := repo.Trees.LookUpFile(repo.Head, filePath)
		if err != nil {
			return false, err
		}
		guids = append(guids, snapshot.ReadGUID(ctx, repo, file))
	}
	return guids[0] != "" && guids[1] != "" && guids[0] != guids[1] && guids[0] == snapshot.ReadGUID(ctx, repo, sidecar.Version), nil
}

// refuseConflictMarkers refuses a version of namedPath that is a committed conflict, and names the one before it.
func (r VersionReader) refuseConflictMarkers(ctx context.Context, asset restore.Asset, namedPaths []string, namedPath string) error {
	repo := r.Sources.repo
	files := restore.Plan{asset}.ListVersions()
	if asset.Origin.Commit == r.Revision && !asset.Origin.IsBaseUnknown {
		files = asset.Sidecars // The server accepts no link with conflict markers.
	}
	for _, file := range files {
		hasMarkers, err := snapshot.HasCommittedMarkers(ctx, repo, file.Version)
		if err != nil {
			return err
		}
		if !hasMarkers {
			continue
		}
		lastChange, err := history.FindLastChange(ctx, repo, r.Revision, file.Version.Path)
		if err != nil {
			return err
		}
		commit, err := repo.Objects.ReadCommit(lastChange)
		if err != nil || len(commit.Parents) == 0 {
			return err
		}
		buildCommand := func(source oid.ID, paths ...string) advice.Script {
			return explain.BuildRestoreCommand(source.String(), sliceutil.MapSlice(paths, repo.GetRelativePath)...)
		}
		lines := advice.Message{
			"That version of " + explain.FormatName(file.Version.Path) + " has conflict markers. Nothing was restored.",
			advice.NewRemedy("Restore the version before it", buildCommand(commit.Parents[0], asset.Version.Path)),
		}
		if otherPaths := slices.DeleteFunc(slices.Clone(namedPaths), pathspec.MatchFiles([]string{namedPath})); len(otherPaths) > 0 {
			lines = append(lines, advice.NewRemedy("Restore the other files", buildCommand(r.Revision, otherPaths...)))
		}
		return advice.Refuse(refusal.CodeMergeConflict, lines)
	}
	return nil
}

// PlanRestore refuses a plan that would replace an uncommitted change, or an edit or a GUID without options.Overwrite, or that
// may copy an asset without options.KeepBoth. lockedPaths are the files that the command has locked so far.
func (r VersionReader) PlanRestore(
	ctx context.Context, paths []string, destination string, lockedPaths []string, options restore.Options,
) (restore.Plan, error) {
	// The chains are read once per plan. Only a lock keeps them from growing, so the caller plans again under it.
	r.chains = map[chainKey]api.Chain{}
	plan, err := r.planAssets(ctx, paths, destination, options.Revision)
	if err != nil {
		return nil, err
	}
	if options.KeepGUID {
		for index, asset := range plan {
			plan[index].Sidecars = slices.DeleteFunc(asset.Sidecars, func(file restore.Write) bool { return file.ReplacesGUID })
		}
	}
	// A wrong GUID would make refuseSecondCopies offer the path of the asset that owns it.
	if err := restore.RefuseReplacedGUIDs(plan, options); err != nil && !options.Overwrite {
		return nil, err
	}
	if _, _, err := PrepareRestoredFiles(ctx, r.Sources.repo, plan); err != nil {
		return nil, err
	}
	if !options.KeepBoth {
		if err := r.refuseSecondCopies(ctx, plan, options, slices.Equal(plan.ListPaths(), lockedPaths)); err != nil {
			return nil, err
		}
	}
	if options.Overwrite {
		return plan, nil
	}
	return plan, restore.RefuseReplacedVersions(plan, options)
}

// PrepareRestoredFiles returns the entries that plan writes, and the result of readReplacedVersions for them.
func PrepareRestoredFiles(ctx context.Context, repo *gitrepo.Repository, plan restore.Plan) ([]trees.File, snapshot.Inventory, error) {
	files, err := checkout.MatchLFSAttributes(ctx, repo, sliceutil.MapSlice(plan.ListVersions(), restore.Write.GetFile))
	if err != nil {
		return nil, snapshot.Inventory{}, err
	}
	replaced, err := readReplacedVersions(ctx, repo, files)
	return files, replaced, err
}

// readReplacedVersions returns what writing files would replace. It refuses if that includes an uncommitted change.
func readReplacedVersions(ctx context.Context, repo *gitrepo.Repository, files []trees.File) (snapshot.Inventory, error) {
	changes := changeset.LocalFiles{}
	if err := changes.AddUncommitted(ctx, repo); err != nil {
		return snapshot.Inventory{}, err
	}
	inventory, err := snapshot.ReadInventory(ctx, repo, sliceutil.MapSlice(files, func(file trees.File) string { return file.Path }), false)
	var blocked checkout.BlockedError
	for index, local := range inventory.Files {
		if restore.LosesLocalChange(local, files[index].ID, changes.HasPath(local.Working.Path)) {
			blocked.Paths = append(blocked.Paths, files[index].Path)
		}
	}
	if err != nil {
		return inventory, err
	}
	if len(blocked.Paths) == 0 {
		return inventory, checkout.ExplainError(checkout.CheckReplacement(ctx, repo, files))
	}
	return inventory, checkout.ExplainError(&blocked)
}
