package restoreplan

import (
	"cmp"
	"context"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/restore"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// This file checks that a restore leaves no asset and no GUID at two paths. It lists every path that can have the
// asset, and chooses none: its only result is a question.

// refuseSecondCopies refuses a plan that writes a version beside a file which may be the same asset.
// isLocked reports that no further sync changes HEAD.
func (r VersionReader) refuseSecondCopies(ctx context.Context, plan restore.Plan, options restore.Options, isLocked bool) error {
	isWritten := pathspec.MatchFiles(plan.ListPaths())
	for _, asset := range plan {
		if asset.Version.IsAbsent() {
			continue
		}
		isRedirector := !snapshot.HasAsset(ctx, r.Sources.repo, asset.Version)
		otherPaths, err := r.listPossibleCopies(ctx, asset, isWritten, options.Destination != "", isLocked)
		if err != nil {
			return err
		}
		if source := asset.Route.GetLastPath(); isLocked && asset.HasUnlinkedMove() && isWritten(source) {
			isNewAsset, err := r.becomesNewAsset(ctx, plan, source, asset.Path)
			if err != nil {
				return err
			}
			if isNewAsset {
				otherPaths = append(otherPaths, source)
			}
		}
		if len(otherPaths) > 0 || !isRedirector && options.Destination == "" && asset.IsMovedFromDeletedAsset() && !isWritten(asset.Route.GetLastPath()) {
			moveSource, err := r.findMovableSource(ctx, asset, otherPaths)
			return cmp.Or(err, restore.RefuseSecondCopy(plan, asset, otherPaths, moveSource, options, r.Sources.repo.GetRelativePath))
		}
	}
	return nil
}

// listPossibleCopies returns the paths, other than those that isWritten accepts, whose files may be the same as the version of asset.
func (r VersionReader) listPossibleCopies(
	ctx context.Context, asset restore.Asset, isWritten func(string) bool, hasDestination, isLocked bool,
) (otherPaths []string, _ error) {
	isRedirector := !snapshot.HasAsset(ctx, r.Sources.repo, asset.Version)
	candidates, err := r.listGUIDOwners(ctx, asset)
	if err != nil {
		return nil, err
	}
	connected, err := r.listUnansweredPaths(ctx, asset, hasDestination)
	if err != nil {
		return nil, err
	}
	candidates = append(candidates, connected...)
	for _, candidate := range slices.DeleteFunc(sliceutil.ListDistinct(candidates), isWritten) {
		var isOccupied bool
		if isRedirector {
			isOccupied, err = r.hasVersion(candidate, asset.Version)
		} else {
			isOccupied, err = r.isOccupied(ctx, candidate, isLocked)
		}
		if err != nil {
			return nil, err
		}
		if isOccupied {
			otherPaths = append(otherPaths, candidate)
		}
	}
	return otherPaths, nil
}

// listUnansweredPaths returns the other paths that can have asset. With hasDestination, the user has answered for
// the files of r.initialHead, so only those count to which the command's own sync has brought an asset.
func (r VersionReader) listUnansweredPaths(ctx context.Context, asset restore.Asset, hasDestination bool) (paths []string, _ error) {
	repo := r.Sources.repo
	if hasDestination && repo.Head == r.InitialHead {
		return nil, nil
	}
	connected, err := r.listConnectedPaths(ctx, asset.Origin, asset.Route, asset.Path)
	if err != nil {
		return nil, err
	}
	foreign, err := r.listForeignDestinations(ctx, asset.Route)
	if connected = append(connected, foreign...); err != nil || !hasDestination {
		return connected, err
	}
	for _, filePath := range append(connected, asset.Route.Paths...) {
		versions, err := repo.Trees.LookUpVersions(filePath, r.InitialHead, repo.Head)
		if err != nil {
			return nil, err
		}
		if !snapshot.HasAsset(ctx, repo, versions[0]) && snapshot.HasAsset(ctx, repo, versions[1]) {
			paths = append(paths, filePath)
		}
	}
	return paths, nil
}

// listConnectedPaths returns the paths to which moves that route has not followed can have taken the asset of origin:
// retracted and ambiguous ones, those after a delete, and those that only commits have. target is the version's path.
func (r VersionReader) listConnectedPaths(ctx context.Context, origin restore.Origin, route restore.Route, target string) ([]string, error) {
	paths, isListed := []string{}, map[filekey.Key]bool{}
	addPaths := func(added ...string) {
		for _, filePath := range added {
			if key := filekey.FromPath(filePath); !isListed[key] {
				isListed[key], paths = true, append(paths, filePath)
			}
		}
	}
	addPaths(route.GetLastPath(), target)
	if !route.IsIntact {
		addPaths(origin.Sources...)
	}
	if origin.IsBaseUnknown {
		namesakes, err := r.listNamesakes(ctx, origin.File.Path)
		if err != nil {
			return nil, err
		}
		addPaths(namesakes...)
	}
	for index := 0; index < min(len(paths), restore.MaxTracedSteps); index++ { //nolint:intrange // The loop adds paths.
		isAccounted := index == 0 && route.IsIntact
		links, err := r.ListLinks(ctx, paths[index])
		if err != nil {
			return nil, err
		}
		for _, link := range links {
			if link.Move == nil || isAccounted || index == 0 && link.Index <= route.ArrivalIndex {
				continue
			}
			if addPaths(link.Move.To...); link.Void || origin.IsBaseUnknown {
				addPaths(link.Move.From...)
			}
		}
		destinations, err := r.listCommittedDestinations(ctx, origin, paths[index], isAccounted)
		if err != nil {
			return nil, err
		}
		addPaths(destinations...)
	}
	return paths, nil
}

// listForeignDestinations returns the paths to which another scope's moves can have taken the asset of route, and at
// which the revision has none. A merge stores such a move in this scope as a delete or an edit, and a create.
func (r VersionReader) listForeignDestinations(ctx context.Context, route restore.Route) ([]string, error) {
	if route.IsIntact && len(route.Edits) == 0 {
		return nil, nil
	}
	list, _, err := r.Sources.server.ListScopes(ctx)
	scopes := slices.DeleteFunc(list.Scopes, func(scope api.Scope) bool {
		return scope.Name == r.Scope || scope.Archived || pushcheck.IsRescueBranch(scope.Trunk)
	})
	if err != nil || len(scopes) == 0 {
		return nil, err
	}
	getSources := func(move *api.Move) []string { return move.From }
	getDestinations := func(move *api.Move) []string { return move.To }
	earlierPaths, err := r.listMovedPaths(ctx, r.Scope, route.Paths[:1], getSources)
	if err != nil {
		return nil, err
	}
	var destinations []string
	for _, scope := range scopes {
		moved, err := r.listMovedPaths(ctx, scope.Name, slices.Concat(route.Paths, earlierPaths), getDestinations)
		if err != nil {
			return nil, err
		}
		destinations = append(destinations, moved...)
	}
	laterPaths, err := r.listMovedPaths(ctx, r.Scope, destinations, getDestinations)
	destinations = slices.DeleteFunc(append(destinations, laterPaths...), func(filePath string) bool {
		file, lookupError := r.Sources.repo.Trees.LookUpFile(r.Revision, filePath)
		err = cmp.Or(err, lookupError)
		return snapshot.HasAsset(ctx, r.Sources.repo, file)
	})
	return destinations, err
}

// listMovedPaths returns the paths that getEnds reaches from startPaths, through any number of the moves of scope.
func (r VersionReader) listMovedPaths(
	ctx context.Context, scope string, startPaths []string, getEnds func(*api.Move) []string,
) ([]string, error) {
	paths, isRead := slices.Clone(startPaths), map[filekey.Key]bool{}
	for index := 0; index < len(paths) && len(isRead) < restore.MaxTracedSteps; index++ {
		key := filekey.FromPath(paths[index])
		if isRead[key] {
			continue
		}
		isRead[key] = true
		fileChain, err := r.fetchChain(ctx, scope, paths[index])
		if err != nil {
			return nil, err
		}
		for _, link := range fileChain.Links {
			if link.Move != nil {
				paths = append(paths, getEnds(link.Move)...)
			}
		}
	}
	return paths[len(startPaths):], nil
}

// listCommittedDestinations returns the paths to which the last change of filePath in HEAD can have moved the asset of
// origin. Unpushed moves, and those from before the scope began, have no links. isAccounted reports that the live links
// have the asset at filePath.
func (r VersionReader) listCommittedDestinations(
	ctx context.Context, origin restore.Origin, filePath string, isAccounted bool,
) ([]string, error) {
	repo := r.Sources.repo
	lastChange, destinations, err := r.findDeparture(ctx, repo.Head, filePath)
	if err != nil || len(destinations) == 0 || origin.IsBaseUnknown {
		return destinations, err
	}
	current, err := repo.Trees.LookUpFile(repo.Head, filePath)
	if err != nil {
		return nil, err
	}
	// A move concerns another asset if it precedes the origin, or if it is pushed and has left this one in place.
	later := origin.Commit
	if isAccounted && snapshot.HasAsset(ctx, repo, current) {
		later = repo.SharedBase
	}
	if isUnrelated, err := repo.Ancestry.IsAncestor(lastChange, later); err != nil || isUnrelated {
		return nil, err
	}
	return destinations, nil
}

// listNamesakes returns the paths in any branch's history that have the file name of filePath, unless a link has content
// there. Git can have put the file at filePath by following a renamed directory, which no commit records as a move.
func (r VersionReader) listNamesakes(ctx context.Context, filePath string) ([]string, error) {
	links, err := r.ListLinks(ctx, filePath)
	if err != nil || slices.ContainsFunc(links, func(link api.Link) bool { return link.Content != "" }) {
		return nil, err
	}
	return snapshot.ListPathsNamed(ctx, r.Sources.repo, path.Base(filePath))
}

// hasVersion reports whether HEAD has the content of version at filePath.
func (r VersionReader) hasVersion(filePath string, version trees.File) (bool, error) {
	file, err := r.Sources.repo.Trees.LookUpFile(r.Sources.repo.Head, filePath)
	return file.ID == version.ID, err
}

// isOccupied reports whether the head of filePath is an asset, or HEAD has one there that no sync will replace.
func (r VersionReader) isOccupied(ctx context.Context, filePath string, isLocked bool) (bool, error) {
	repo := r.Sources.repo
	versions, err := repo.Trees.LookUpVersions(filePath, repo.Head, repo.SharedBase)
	if err != nil {
		return false, err
	}
	links, err := r.listLiveLinks(ctx, filePath)
	if err != nil {
		return false, err
	}
	head, hasAsset := links[len(links)-1], snapshot.HasAsset(ctx, repo, versions[0])
	if head.Content == connection.FormatID(versions[0].ID) || hasAsset && (isLocked || versions[0].ID != versions[1].ID) {
		return hasAsset, nil
	}
	return restore.IsAssetAtHead(filePath, head), nil
}

// listGUIDOwners returns the files of HEAD that have a GUID which asset brings to its path, except those other than
// the asset itself that have it in the revision too.
func (r VersionReader) listGUIDOwners(ctx context.Context, asset restore.Asset) (owners []string, _ error) {
	repo := r.Sources.repo
	for _, sidecar := range asset.Sidecars {
		current, err := repo.Trees.LookUpFile(repo.Head, sidecar.Path)
		if err != nil {
			return nil, err
		}
		guid := snapshot.ReadGUID(ctx, repo, sidecar.Version)
		if guid == "" || guid == snapshot.ReadGUID(ctx, repo, current) {
			continue
		}
		atOrigin, err := repo.Trees.LookUpFile(repo.Head, sidecar.Version.Path)
		if err != nil {
			return nil, err
		}
		if snapshot.ReadGUID(ctx, repo, atOrigin) == guid {
			owners = append(owners, filekey.GetGroupPath(atOrigin.Path))
		}
		differences, err := repo.Trees.Diff(r.Revision, repo.Head)
		if err != nil {
			return nil, err
		}
		for _, change := range differences {
			owner := filekey.GetGroupPath(change.New.Path)
			isSameKind := path.Ext(change.New.Path) == path.Ext(sidecar.Path) && path.Ext(owner) == path.Ext(asset.Path)
			if isSameKind && snapshot.ReadGUID(ctx, repo, change.New) == guid && snapshot.ReadGUID(ctx, repo, change.Old) != guid {
				owners = append(owners, owner)
			}
		}
	}
	return owners, nil
}

// findMovableSource returns the path of the revision's file at otherPaths, if that is the one source of the move of asset, or "".
func (r VersionReader) findMovableSource(ctx context.Context, asset restore.Asset, otherPaths []string) (string, error) {
	if len(otherPaths) != 1 || asset.Origin.IsBaseUnknown || !slices.Contains(asset.Origin.Sources, otherPaths[0]) {
		return "", nil
	}
	source, isMovable, err := r.findMoveSource(ctx, otherPaths[0])
	if !isMovable || err != nil {
		return "", err
	}
	moved, err := r.planAsset(ctx, source, source.Path)
	if err != nil {
		return "", err
	}
	if isNewAsset, err := r.becomesNewAsset(ctx, restore.Plan{asset, moved}, source.Path, asset.Path); isNewAsset || err != nil {
		return "", err
	}
	return source.Path, nil
}

// becomesNewAsset reports whether a commit of plan would replace HEAD's asset at sourcePath, with no evidence of its move to
// destination. That happens if the revision moved it in several steps, or if HEAD has a later edit. No link would
// then connect the two paths, so a branch that still has the source could get the asset at both.
func (r VersionReader) becomesNewAsset(ctx context.Context, plan restore.Plan, sourcePath, destination string) (bool, error) {
	repo := r.Sources.repo
	source, err := repo.Trees.LookUpFile(repo.Head, sourcePath)
	if err != nil || !snapshot.HasAsset(ctx, repo, source) || filekey.FromPath(sourcePath) == filekey.FromPath(destination) {
		return false, err
	}
	var differences []trees.Difference
	for _, write := range plan.ListVersions() {
		current, err := repo.Trees.LookUpFile(repo.Head, write.Path)
		if err != nil {
			return false, err
		}
		if current.ID != write.Version.ID {
			differences = append(differences, trees.Difference{Old: current, New: write.GetFile()})
		}
	}
	moves, err := snapshot.ListMoves(ctx, repo, differences)
	return !slices.Contains(moves.ListConnected(pathspec.MatchFiles([]string{sourcePath})), destination), err
}
