package restoreplan

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// maxTracedSteps bounds the commits, and the moves, that a VersionReader follows for one file.
const maxTracedSteps = 1000

// VersionReader relates the files of revision to the chains of scope.
type VersionReader struct {
	Sources  *Sources
	Scope    string
	Revision oid.ID
	// InitialHead is HEAD before a restore has taken its locks.
	InitialHead oid.ID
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
func (r VersionReader) findVersion(ctx context.Context, filePath string) (gitrepo.File, error) {
	candidates := []string{filePath}
	for stepCount := 0; len(candidates) == 1 && stepCount < maxTracedSteps; stepCount++ {
		version, err := r.Sources.repo.LookUpFile(r.Revision, candidates[0])
		if err != nil || snapshot.HasAsset(ctx, r.Sources.repo, version) {
			return version, err
		}
		lastChange, destinations, err := r.findDeparture(ctx, r.Revision, version.Path)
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
	return gitrepo.File{}, advice.Refuse(refusal.CodeUsage,
		"Revision "+r.Revision.String()+" has no version of "+explain.FormatName(filePath)+".",
		advice.NewRemedy("List its versions", advice.Run("git causal log", filePath)))
}

// findDeparture returns the last commit of tip that changed filePath, or zero, and the paths to which it moved the asset there.
func (r VersionReader) findDeparture(ctx context.Context, tip oid.ID, filePath string) (oid.ID, []string, error) {
	lastChange, err := history.FindLastChange(ctx, r.Sources.repo, tip, filePath)
	if err != nil || lastChange.IsZero() {
		return oid.Zero, nil, err
	}
	destinations, err := snapshot.ListMovedPaths(ctx, r.Sources.repo, lastChange, filePath, true)
	return lastChange, destinations, err
}

// listLiveSources returns the sources of the first live move to filePath.
func (r VersionReader) listLiveSources(ctx context.Context, filePath string) ([]string, error) {
	links, err := r.listLiveLinks(ctx, filePath)
	if index := slices.IndexFunc(links, isArrival); index >= 0 {
		return links[index].Move.From, err
	}
	return nil, err
}

func isArrival(link api.Link) bool   { return link.Move != nil && len(link.Move.From) > 0 }
func isDeparture(link api.Link) bool { return link.Move != nil && len(link.Move.To) > 0 }

func (r VersionReader) refuseAmbiguousVersion(namedPath string, candidates []string) error {
	getRelativePath := r.Sources.repo.GetRelativePath
	lines := advice.Message{
		explain.FormatName(namedPath) + " was moved together with similar files, so its path at that revision is unknown. Nothing was restored.",
	}
	for _, candidate := range candidates {
		options := RestoreOptions{Revision: r.Revision.String(), Paths: []string{getRelativePath(candidate)}, Destination: getRelativePath(namedPath)}
		lines = append(lines, advice.NewRemedy("If it was "+explain.FormatName(candidate), options.BuildCommand()))
	}
	refusal := advice.Refuse(api.CodeConflict, lines)
	refusal.Path = namedPath
	return refusal
}

// findPosition places a mergeable file at api.OffChain.
func (r VersionReader) findPosition(ctx context.Context, commit oid.ID, filePath string) (_ api.Position, isMergeable bool, _ error) {
	files, err := positions.FindPositions(ctx, r.Sources.repo, r.Sources.server, r.Sources.reporter, positions.PositionQuery{Scope: r.Scope, Paths: []string{filePath}, Commits: []oid.ID{commit}})
	if err != nil || files[0].IsMergeable {
		return api.Position{Index: api.OffChain}, err == nil, err
	}
	return files[0].Positions[0], false, nil
}

// findOrigin steps back from version through unpushed, retracted and rescued commits.
func (r VersionReader) findOrigin(ctx context.Context, version gitrepo.File) (versionOrigin, error) {
	origin := versionOrigin{commit: r.Revision, file: version, index: api.OffChain, isAncestor: map[oid.ID]bool{}}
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
func (r VersionReader) precedesChain(ctx context.Context, origin versionOrigin) (bool, error) {
	repo := r.Sources.repo
	if isShared, err := repo.IsAncestor(ctx, origin.commit, repo.SharedBase); err != nil || !isShared {
		return false, err
	}
	links, err := r.ListLinks(ctx, origin.file.Path)
	if err != nil || links[0].Revision == "" {
		return true, err
	}
	revisions, err := branches.FetchRevisions(ctx, r.Sources.repo, r.Sources.server, links[:1])
	if err != nil {
		return false, err
	}
	return repo.IsAncestor(ctx, origin.commit, revisions[links[0].Revision])
}

// stepBack moves origin to the parent of the last change of its file, unless that change has no known base.
func (r VersionReader) stepBack(ctx context.Context, origin *versionOrigin) (hasParent bool, _ error) {
	repo := r.Sources.repo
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
		strings.HasPrefix(commit.Message, ConflictRescueSubject)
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
func (r VersionReader) followMoves(ctx context.Context, origin versionOrigin) (assetRoute, error) {
	route := assetRoute{paths: []string{origin.file.Path}, arrivalIndex: origin.index}
	route.isIntact = !origin.file.IsAbsent() && !origin.isBaseUnknown
	content, moveRevision := connection.FormatID(origin.file.ID), ""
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

// listLiveLinks is ListLinks without the void links.
func (r VersionReader) listLiveLinks(ctx context.Context, filePath string) ([]api.Link, error) {
	links, err := r.ListLinks(ctx, filePath)
	return slices.DeleteFunc(links, func(link api.Link) bool { return link.Void }), err
}

// ListLinks starts with link 0, for which the shared base stands while the file has no record.
func (r VersionReader) ListLinks(ctx context.Context, filePath string) ([]api.Link, error) {
	chain, _, err := branches.FetchChain(ctx, r.Sources.repo, r.Sources.server, r.Scope, filePath)
	if err != nil {
		return nil, err
	}
	if repo := r.Sources.repo; chain.Base == nil {
		file, err := repo.LookUpFile(repo.SharedBase, filePath)
		return []api.Link{{
			Revision: connection.FormatID(repo.SharedBase), Branch: repo.Branch,
			Path: file.Path, Content: connection.FormatID(file.ID), IsBase: true,
		}}, err
	}
	return append([]api.Link{*chain.Base}, chain.Links...), nil
}

// ConflictRescueSubject marks a commit whose files need not be based on those of its parent.
const ConflictRescueSubject = "Save versions from an unfinished operation"

// FindCurrentPath returns the path to which a sync has moved the asset of version, a file of r.revision.
// differences are those from r.revision to HEAD.
func (r VersionReader) FindCurrentPath(
	ctx context.Context, version gitrepo.File, differences []gitrepo.Difference,
) (string, error) {
	links, err := r.ListLinks(ctx, version.Path)
	if err != nil || !slices.ContainsFunc(links, func(link api.Link) bool { return link.Move != nil || link.Void }) {
		return version.Path, err
	}
	origin, err := r.findOrigin(ctx, version)
	if err != nil {
		return "", err
	}
	route, err := r.followMoves(ctx, origin)
	if err != nil {
		return "", err
	}
	// A carry takes only the moves that it needs, so the asset can be at any path of route.
	candidates := slices.Clone(route.paths)
	slices.Reverse(candidates)
	if !route.isIntact {
		connected, err := r.listConnectedPaths(ctx, origin, route, version.Path)
		if err != nil {
			return "", err
		}
		candidates = append(candidates, connected...)
	}
	for _, candidate := range candidates {
		if slices.ContainsFunc(differences, func(change gitrepo.Difference) bool {
			return change.New.Path == candidate && snapshot.HasAsset(ctx, r.Sources.repo, change.New)
		}) {
			return candidate, nil
		}
	}
	return version.Path, nil
}
