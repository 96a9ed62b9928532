package artist

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// maxTracedSteps bounds the commits, and the moves, that a versionReader follows for one file.
const maxTracedSteps = 1000

// versionReader relates the files of revision to the chains of scope.
type versionReader struct {
	session  *Session
	scope    string
	revision oid.ID
	// initialHead is HEAD before a restore has taken its locks.
	initialHead oid.ID
}

// versionOrigin is the nearest ancestor of a version that is at a live link.
type versionOrigin struct {
	commit oid.ID
	file   gitrepo.File
	// index is that of the link, or api.OffChain if the version precedes the chain or isBaseUnknown is set.
	index int
	// isAncestor has the contents from the version back to file.
	isAncestor map[oid.ID]bool
	// sources are the paths from which commits after the origin moved the version. No live link has those moves.
	sources []string
	// isBaseUnknown reports that no commit shows what the version was made from, as after a conflict.
	isBaseUnknown bool
}

// findVersion returns the file that the revision has of the asset at filePath, which may be its earlier or its later path.
func (r versionReader) findVersion(ctx context.Context, filePath string) (gitrepo.File, error) {
	candidates := []string{filePath}
	for stepCount := 0; len(candidates) == 1 && stepCount < maxTracedSteps; stepCount++ {
		version, err := r.session.repo.LookUpFile(r.revision, candidates[0])
		if err != nil || snapshot.HasAsset(ctx, r.session.repo, version) {
			return version, err
		}
		lastChange, destinations, err := r.findDeparture(ctx, r.revision, version.Path)
		switch {
		case err != nil:
		case lastChange.IsZero():
			candidates, err = r.listLiveSources(ctx, version.Path)
		case len(destinations) == 0:
			return version, nil
		default:
			candidates = destinations
		}
		if err != nil {
			return version, err
		}
	}
	if len(candidates) > 1 {
		return gitrepo.File{}, r.refuseAmbiguousVersion(filePath, candidates)
	}
	return gitrepo.File{}, refuse(CodeUsage,
		"Revision "+r.revision.String()+" has no version of "+explain.FormatName(filePath)+".",
		"List its versions:  git causal log "+explain.QuotePaths(filePath))
}

// findDeparture returns the last commit of tip that changed filePath, or zero, and the paths to which it moved the asset there.
func (r versionReader) findDeparture(ctx context.Context, tip oid.ID, filePath string) (oid.ID, []string, error) {
	lastChange, err := history.FindLastChange(ctx, r.session.repo, tip, filePath)
	if err != nil || lastChange.IsZero() {
		return oid.Zero, nil, err
	}
	destinations, err := snapshot.ListMovedPaths(ctx, r.session.repo, lastChange, filePath, true)
	return lastChange, destinations, err
}

// listLiveSources returns the sources of the first live move to filePath.
func (r versionReader) listLiveSources(ctx context.Context, filePath string) ([]string, error) {
	links, err := r.listLiveLinks(ctx, filePath)
	if index := slices.IndexFunc(links, isArrival); index >= 0 {
		return links[index].Move.From, err
	}
	return nil, err
}

func isArrival(link api.Link) bool   { return link.Move != nil && len(link.Move.From) > 0 }
func isDeparture(link api.Link) bool { return link.Move != nil && len(link.Move.To) > 0 }

func (r versionReader) refuseAmbiguousVersion(namedPath string, candidates []string) error {
	getRelativePath := r.session.repo.GetRelativePath
	lines := []string{
		explain.FormatName(namedPath) + " was moved together with similar files, so its path at that revision is unknown. Nothing was restored.",
	}
	for _, candidate := range candidates {
		options := RestoreOptions{Revision: r.revision.String(), Paths: []string{getRelativePath(candidate)}, Destination: getRelativePath(namedPath)}
		lines = append(lines, "If it was "+explain.FormatName(candidate)+":  "+options.formatCommand())
	}
	refusal := refuse(api.CodeConflict, lines...)
	refusal.Path = namedPath
	return refusal
}

// findPosition places a mergeable file at api.OffChain.
func (r versionReader) findPosition(ctx context.Context, commit oid.ID, filePath string) (_ api.Position, isMergeable bool, _ error) {
	files, err := r.session.findPositions(ctx, positionQuery{scope: r.scope, paths: []string{filePath}, commits: []oid.ID{commit}})
	if err != nil || files[0].IsMergeable {
		return api.Position{Index: api.OffChain}, err == nil, err
	}
	return files[0].Positions[0], false, nil
}

// findOrigin steps back from version through unpushed, retracted and rescued commits.
func (r versionReader) findOrigin(ctx context.Context, version gitrepo.File) (versionOrigin, error) {
	origin := versionOrigin{commit: r.revision, file: version, index: api.OffChain, isAncestor: map[oid.ID]bool{}}
	for stepCount := range maxTracedSteps {
		origin.isAncestor[origin.file.ID] = true
		position, _, err := r.findPosition(ctx, origin.commit, origin.file.Path)
		if err != nil {
			return origin, err
		}
		// A delete that is no link has the content of a link 0 from before the file's creation.
		isUnrecordedDelete := stepCount == 0 && version.IsAbsent() && position.Index == 0
		if position.Index != api.OffChain && !position.IsEdit && !position.IsVoid && !isUnrecordedDelete {
			origin.index = position.Index
			return origin, nil
		}
		isOlder, err := r.precedesChain(ctx, origin)
		if err != nil || isOlder && !position.IsVoid {
			return origin, err
		}
		if hasParent, err := r.stepBack(ctx, &origin); err != nil || !hasParent {
			return origin, err
		}
	}
	origin.isBaseUnknown = true
	return origin, nil
}

// precedesChain reports whether link 0 of the file of origin descends from its commit.
func (r versionReader) precedesChain(ctx context.Context, origin versionOrigin) (bool, error) {
	repo := r.session.repo
	if isShared, err := repo.IsAncestor(ctx, origin.commit, repo.SharedBase); err != nil || !isShared {
		return false, err
	}
	links, err := r.listLinks(ctx, origin.file.Path)
	if err != nil || links[0].Revision == "" {
		return true, err
	}
	revisions, err := r.session.fetchRevisions(ctx, links[:1])
	if err != nil {
		return false, err
	}
	return repo.IsAncestor(ctx, origin.commit, revisions[links[0].Revision])
}

// stepBack moves origin to the parent of the last change of its file, unless that change has no known base.
func (r versionReader) stepBack(ctx context.Context, origin *versionOrigin) (hasParent bool, _ error) {
	repo := r.session.repo
	lastChange, destinations, err := r.findDeparture(ctx, origin.commit, origin.file.Path)
	if err != nil || lastChange.IsZero() {
		return false, err
	}
	commit, err := repo.ReadCommit(lastChange)
	if err != nil || len(commit.Parents) == 0 {
		return false, err
	}
	sources, err := snapshot.ListMovedPaths(ctx, repo, lastChange, origin.file.Path, false)
	if err != nil {
		return false, err
	}
	origin.sources = append(origin.sources, sources...)
	isOtherAsset := len(sources) == 0 && len(destinations) > 0 && snapshot.HasAsset(ctx, repo, origin.file)
	isAmbiguous := len(sources) > 1
	if len(sources) == 1 {
		siblings, err := snapshot.ListMovedPaths(ctx, repo, lastChange, sources[0], true)
		if err != nil {
			return false, err
		}
		isAmbiguous = len(siblings) > 1
	}
	origin.isBaseUnknown = isOtherAsset || isAmbiguous || len(commit.Parents) > 1 ||
		strings.HasPrefix(commit.Message, conflictRescueSubject)
	if origin.isBaseUnknown {
		return false, nil
	}
	origin.commit = commit.Parents[0]
	origin.file, err = repo.LookUpFile(origin.commit, append(sources, origin.file.Path)[0])
	return true, err
}

// assetRoute is what the live links after an origin have done to its asset.
type assetRoute struct {
	// paths starts with that of the origin. Each further one is the only destination of a live move.
	paths []string
	// arrivalIndex is the index of the link at which the asset is first at the last of paths.
	arrivalIndex int
	// isIntact reports that the head of the last of paths is that asset.
	isIntact bool
	// edits are the links that change the content, oldest first.
	edits []api.Link
}

func (a assetRoute) getLastPath() string { return a.paths[len(a.paths)-1] }

// followMoves follows the asset of origin as long as it is not deleted or replaced, and each move has one destination.
func (r versionReader) followMoves(ctx context.Context, origin versionOrigin) (assetRoute, error) {
	route := assetRoute{paths: []string{origin.file.Path}, arrivalIndex: origin.index}
	route.isIntact = !origin.file.IsAbsent() && !origin.isBaseUnknown
	content, moveRevision := formatID(origin.file.ID), ""
	for isMoved := true; isMoved && len(route.paths) < maxTracedSteps; {
		links, err := r.listLiveLinks(ctx, route.getLastPath())
		if err != nil {
			return route, err
		}
		start := slices.IndexFunc(links, func(link api.Link) bool {
			return moveRevision == "" && link.Index > origin.index || link.Revision == moveRevision && !link.IsBase
		})
		if start < 0 {
			break
		}
		if isMoved = false; moveRevision != "" {
			route.arrivalIndex = links[start].Index
		}
		for _, link := range links[start:] {
			isOwnMove := link.Index == route.arrivalIndex
			if mayBeBackupCopy(link) {
				link.Move = nil
			}
			if isMoved = route.isIntact && !isOwnMove && isDeparture(link) && len(link.Move.To) == 1; isMoved {
				route.paths, moveRevision = append(route.paths, link.Move.To[0]), link.Revision
				break
			}
			route.isIntact = route.isIntact && (isOwnMove || link.Content != "" && link.Move == nil)
			if link.Content != content {
				route.edits, content = append(route.edits, link), link.Content
			}
		}
	}
	return route, nil
}

// mayBeBackupCopy reports a move that gave its source new content other than a redirector or another moved asset.
// An edit beside a copy of the old content is stored in the same way, and that copy must not receive a version.
func mayBeBackupCopy(link api.Link) bool {
	return isDeparture(link) && link.Content != "" && !isArrival(link) && !evidence.CanBeRedirector(link.Path)
}

// listLiveLinks is listLinks without the void links.
func (r versionReader) listLiveLinks(ctx context.Context, filePath string) ([]api.Link, error) {
	links, err := r.listLinks(ctx, filePath)
	return slices.DeleteFunc(links, func(link api.Link) bool { return link.Void }), err
}

// listLinks starts with link 0, for which the shared base stands while the file has no record.
func (r versionReader) listLinks(ctx context.Context, filePath string) ([]api.Link, error) {
	chain, _, err := r.session.fetchChain(ctx, r.scope, filePath)
	if err != nil {
		return nil, err
	}
	if repo := r.session.repo; chain.Base == nil {
		file, err := repo.LookUpFile(repo.SharedBase, filePath)
		return []api.Link{{
			Revision: formatID(repo.SharedBase), Branch: repo.Branch,
			Path: file.Path, Content: formatID(file.ID), IsBase: true,
		}}, err
	}
	return append([]api.Link{*chain.Base}, chain.Links...), nil
}
