package restoreplan

import (
	"cmp"
	"context"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// This file checks that a restore leaves no asset and no GUID at two paths. It lists every path that can have the
// asset, and chooses none: its only result is a question.

// refuseSecondCopies refuses a plan that writes a version beside a file which may be the same asset.
// isLocked reports that no further sync changes HEAD.
func (r VersionReader) refuseSecondCopies(ctx context.Context, plan RestorePlan, options RestoreOptions, isLocked bool) error {
	isWritten := pathspec.MatchFiles(plan.ListPaths())
	for _, asset := range plan {
		if asset.Version.IsAbsent() {
			continue
		}
		isRedirector := !snapshot.HasAsset(ctx, r.Sources.repo, asset.Version)
		candidates, err := r.listGUIDOwners(ctx, asset)
		if err != nil {
			return err
		}
		connected, err := r.listUnansweredPaths(ctx, asset, options.Destination != "")
		if err != nil {
			return err
		}
		candidates = append(candidates, connected...)
		var otherPaths []string
		for _, candidate := range slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(candidates))), isWritten) {
			var isOccupied bool
			if isRedirector {
				isOccupied, err = r.hasVersion(candidate, asset.Version)
			} else {
				isOccupied, err = r.isOccupied(ctx, candidate, isLocked)
			}
			if err != nil {
				return err
			}
			if isOccupied {
				otherPaths = append(otherPaths, candidate)
			}
		}
		if len(otherPaths) > 0 || !isRedirector && options.Destination == "" && asset.isMovedFromDeletedAsset() && !isWritten(asset.route.getLastPath()) {
			return r.explainSecondCopy(ctx, plan, asset, otherPaths, options)
		}
	}
	return nil
}

// listUnansweredPaths returns the other paths that can have asset. With hasDestination, the user has answered for
// the files of r.initialHead, so only those count to which the command's own sync has brought an asset.
func (r VersionReader) listUnansweredPaths(ctx context.Context, asset restoredAsset, hasDestination bool) (paths []string, _ error) {
	repo := r.Sources.repo
	if hasDestination && repo.Head == r.InitialHead {
		return nil, nil
	}
	connected, err := r.listConnectedPaths(ctx, asset.origin, asset.route, asset.Path)
	if err != nil {
		return nil, err
	}
	foreign, err := r.listForeignDestinations(ctx, asset)
	if connected = append(connected, foreign...); err != nil || !hasDestination {
		return connected, err
	}
	for _, filePath := range append(connected, asset.route.paths...) {
		versions, err := repo.LookUpVersions(filePath, r.InitialHead, repo.Head)
		if err != nil {
			return nil, err
		}
		if !snapshot.HasAsset(ctx, repo, versions[0]) && snapshot.HasAsset(ctx, repo, versions[1]) {
			paths = append(paths, filePath)
		}
	}
	return paths, nil
}

// isMovedFromDeletedAsset reports a version whose move is no link, and whose source a later link has deleted or
// replaced. It would become a new file, which no link connects to the source on the branches that still have that.
func (a restoredAsset) isMovedFromDeletedAsset() bool {
	isMoved := len(a.origin.sources) > 0 && !a.origin.isBaseUnknown && !a.origin.file.IsAbsent()
	return isMoved && !a.route.isIntact && len(a.route.edits) > 0
}

// listConnectedPaths returns the paths to which moves that route has not followed can have taken the asset of origin:
// retracted and ambiguous ones, those after a delete, and those that only commits have. target is the version's path.
func (r VersionReader) listConnectedPaths(ctx context.Context, origin versionOrigin, route assetRoute, target string) ([]string, error) {
	paths, isListed := []string{}, map[filekey.Key]bool{}
	addPaths := func(added ...string) {
		for _, filePath := range added {
			if key := filekey.FromPath(filePath); !isListed[key] {
				isListed[key], paths = true, append(paths, filePath)
			}
		}
	}
	addPaths(route.getLastPath(), target)
	if !route.isIntact {
		addPaths(origin.sources...)
	}
	if origin.isBaseUnknown {
		namesakes, err := r.listNamesakes(ctx, origin.file.Path)
		if err != nil {
			return nil, err
		}
		addPaths(namesakes...)
	}
	for index := 0; index < min(len(paths), maxTracedSteps); index++ { //nolint:intrange // The loop adds paths.
		isAccounted := index == 0 && route.isIntact
		links, err := r.ListLinks(ctx, paths[index])
		if err != nil {
			return nil, err
		}
		for _, link := range links {
			if link.Move == nil || isAccounted || index == 0 && link.Index <= route.arrivalIndex {
				continue
			}
			if addPaths(link.Move.To...); link.Void || origin.isBaseUnknown {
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

// listForeignDestinations returns the paths to which another scope's moves can have taken asset, and at which the
// revision has none. A merge that takes such a move stores it in this scope as a delete or an edit, and a create.
func (r VersionReader) listForeignDestinations(ctx context.Context, asset restoredAsset) ([]string, error) {
	if asset.route.isIntact && len(asset.route.edits) == 0 {
		return nil, nil
	}
	list, _, err := r.Sources.server.ListScopes(ctx)
	scopes := slices.DeleteFunc(list.Scopes, func(scope api.Scope) bool {
		return scope.Name == r.Scope || scope.Archived || chain.IsRescueBranch(scope.Trunk)
	})
	if err != nil || len(scopes) == 0 {
		return nil, err
	}
	getSources := func(move *api.Move) []string { return move.From }
	getDestinations := func(move *api.Move) []string { return move.To }
	earlierPaths, err := r.listMovedPaths(ctx, r.Scope, asset.route.paths[:1], getSources)
	if err != nil {
		return nil, err
	}
	var destinations []string
	for _, scope := range scopes {
		moved, err := r.listMovedPaths(ctx, scope.Name, slices.Concat(asset.route.paths, earlierPaths), getDestinations)
		if err != nil {
			return nil, err
		}
		destinations = append(destinations, moved...)
	}
	laterPaths, err := r.listMovedPaths(ctx, r.Scope, destinations, getDestinations)
	destinations = slices.DeleteFunc(append(destinations, laterPaths...), func(filePath string) bool {
		file, lookupError := r.Sources.repo.LookUpFile(r.Revision, filePath)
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
	for index := 0; index < len(paths) && len(isRead) < maxTracedSteps; index++ {
		key := filekey.FromPath(paths[index])
		if isRead[key] {
			continue
		}
		isRead[key] = true
		fileChain, _, err := branches.FetchChain(ctx, r.Sources.repo, r.Sources.server, scope, paths[index])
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
	ctx context.Context, origin versionOrigin, filePath string, isAccounted bool,
) ([]string, error) {
	repo := r.Sources.repo
	lastChange, destinations, err := r.findDeparture(ctx, repo.Head, filePath)
	if err != nil || len(destinations) == 0 || origin.isBaseUnknown {
		return destinations, err
	}
	current, err := repo.LookUpFile(repo.Head, filePath)
	if err != nil {
		return nil, err
	}
	// A move concerns another asset if it precedes the origin, or if it is pushed and has left this one in place.
	later := origin.commit
	if isAccounted && snapshot.HasAsset(ctx, repo, current) {
		later = repo.SharedBase
	}
	if isUnrelated, err := repo.IsAncestor(ctx, lastChange, later); err != nil || isUnrelated {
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
func (r VersionReader) hasVersion(filePath string, version gitrepo.File) (bool, error) {
	file, err := r.Sources.repo.LookUpFile(r.Sources.repo.Head, filePath)
	return file.ID == version.ID, err
}

// isOccupied reports whether the head of filePath is an asset, or HEAD has one there that no sync will replace.
func (r VersionReader) isOccupied(ctx context.Context, filePath string, isLocked bool) (bool, error) {
	repo := r.Sources.repo
	versions, err := repo.LookUpVersions(filePath, repo.Head, repo.SharedBase)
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
	isRedirector := isDeparture(head) && !isArrival(head) && evidence.CanBeRedirector(filePath)
	return head.Content != "" && !isRedirector, nil
}

// listGUIDOwners returns the files of HEAD that have a GUID which asset brings to its path, except those other than
// the asset itself that have it in the revision too.
func (r VersionReader) listGUIDOwners(ctx context.Context, asset restoredAsset) (owners []string, _ error) {
	repo := r.Sources.repo
	for _, sidecar := range asset.sidecars {
		current, err := repo.LookUpFile(repo.Head, sidecar.Path)
		if err != nil {
			return nil, err
		}
		guid := snapshot.ReadGUID(ctx, repo, sidecar.Version)
		if guid == "" || guid == snapshot.ReadGUID(ctx, repo, current) {
			continue
		}
		atOrigin, err := repo.LookUpFile(repo.Head, sidecar.Version.Path)
		if err != nil {
			return nil, err
		}
		if snapshot.ReadGUID(ctx, repo, atOrigin) == guid {
			owners = append(owners, filekey.GetGroupPath(atOrigin.Path))
		}
		differences, err := repo.Diff(ctx, r.Revision, repo.Head)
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

// explainSecondCopy offers each of otherPaths, and its own path, as the destination of asset.
// otherPaths is empty if only other branches can have the asset.
func (r VersionReader) explainSecondCopy(
	ctx context.Context, plan RestorePlan, asset restoredAsset, otherPaths []string, options RestoreOptions,
) error {
	repo := r.Sources.repo
	argument := repo.GetRelativePath(asset.Version.Path)
	buildCommand := func(destination string, overwrites bool) advice.Script {
		return RestoreOptions{
			Revision: options.Revision, Paths: []string{argument}, Overwrite: overwrites,
			Destination: repo.GetRelativePath(destination), KeepBoth: destination == asset.Path,
		}.BuildCommand()
	}
	subject := "That version of " + explain.FormatName(asset.Version.Path)
	if asset.Path != asset.Version.Path {
		subject += " would go to " + explain.FormatName(asset.Path) + ", but"
	}
	var lines advice.Message
	keepLabel, discardLabel := "Or keep both files", "Or discard that work, and keep both files"
	if len(otherPaths) > 0 {
		lines = advice.Message{subject + " may be the same asset as " + refusal.DescribePaths(otherPaths) + ". Nothing was restored."}
	} else {
		lines = advice.Message{
			subject + " was moved from " + explain.FormatName(asset.origin.file.Path) + ", which has been deleted or replaced since. Nothing was restored.",
			explain.DescribeLink(&asset.route.edits[len(asset.route.edits)-1]),
		}
		keepLabel = "Restore it as a new asset, and keep both files on a branch that lacks that change"
		discardLabel = "To discard that work, and keep both files on a branch that lacks that change"
	}
	for _, otherPath := range otherPaths {
		lines = append(lines, advice.NewRemedy("Restore it there (asks before it replaces an edit)", buildCommand(otherPath, false)))
	}
	if replaced, _, _ := describeReplacedVersions(RestorePlan{asset}); len(replaced) > 0 {
		lines = append(append(lines, replaced), advice.NewRemedy(discardLabel, buildCommand(asset.Path, true)))
	} else {
		lines = append(lines, advice.NewRemedy(keepLabel, buildCommand(asset.Path, false)))
	}
	if len(otherPaths) == 1 && !asset.origin.isBaseUnknown && slices.Contains(asset.origin.sources, otherPaths[0]) {
		source, isMovable, err := r.findMoveSource(ctx, otherPaths[0])
		if err != nil {
			return err
		}
		if isMovable {
			lines = append(lines, advice.NewRemedy("Or move it, as that revision did", explain.BuildRestoreCommand(options.Revision, repo.GetRelativePath(source.Path), argument)))
		}
	}
	var otherArguments []string
	for _, other := range plan {
		if other.Version != asset.Version && !other.isMoveSource {
			otherArguments = append(otherArguments, repo.GetRelativePath(other.Version.Path))
		}
	}
	if len(otherArguments) > 0 {
		lines = append(lines, advice.NewRemedy("Restore the other files", explain.BuildRestoreCommand(options.Revision, otherArguments...)))
	}
	refusal := advice.Refuse(api.CodeConflict, lines)
	refusal.Path = asset.Path
	return refusal
}
