package restoreplan

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/plan/restore"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// VersionReader relates the files of revision to the chains of scope.
type VersionReader struct {
	Sources  *Sources
	Scope    string
	Revision oid.ID
	// InitialHead is HEAD before a restore has taken its locks.
	InitialHead oid.ID
	// chains, if set, has the chains that were read.
	chains map[chainKey]api.Chain
}

type chainKey struct{ scope, path string }

func (r VersionReader) fetchChain(ctx context.Context, scope, filePath string) (api.Chain, error) {
	key := chainKey{scope, filePath}
	if chain, isRead := r.chains[key]; isRead {
		return chain, nil
	}
	chain, _, err := branches.FetchChain(ctx, r.Sources.repo, r.Sources.server, scope, filePath)
	if err == nil && r.chains != nil {
		r.chains[key] = chain
	}
	return chain, err
}

func (r VersionReader) followMoves(ctx context.Context, origin restore.Origin) (restore.Route, error) {
	return restore.FollowMoves(origin, func(filePath string) ([]api.Link, error) { return r.listLiveLinks(ctx, filePath) })
}

// findVersion returns the file that the revision has of the asset at filePath, which may be its earlier or its later path.
func (r VersionReader) findVersion(ctx context.Context, filePath string) (trees.File, error) {
	candidates := []string{filePath}
	for stepCount := 0; len(candidates) == 1 && stepCount < restore.MaxTracedSteps; stepCount++ {
		version, err := r.Sources.repo.Trees.LookUpFile(r.Revision, candidates[0])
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
		return trees.File{}, r.refuseAmbiguousVersion(filePath, candidates)
	}
	return trees.File{}, advice.Refuse(refusal.CodeUsage,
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
	if index := slices.IndexFunc(links, restore.IsArrival); index >= 0 {
		return links[index].Move.From, err
	}
	return nil, err
}

func (r VersionReader) refuseAmbiguousVersion(namedPath string, candidates []string) error {
	getRelativePath := r.Sources.repo.GetRelativePath
	lines := advice.Message{
		explain.FormatName(namedPath) + " was moved together with similar files, so its path at that revision is unknown. Nothing was restored.",
	}
	for _, candidate := range candidates {
		options := restore.Options{Revision: r.Revision.String(), Paths: []string{getRelativePath(candidate)}, Destination: getRelativePath(namedPath)}
		lines = append(lines, advice.NewRemedy("If it was "+explain.FormatName(candidate), options.BuildCommand()))
	}
	refusal := advice.Refuse(api.CodeConflict, lines)
	refusal.Path = namedPath
	return refusal
}

// findPosition places a mergeable file at api.OffChain.
func (r VersionReader) findPosition(ctx context.Context, commit oid.ID, filePath string) (_ api.Position, isMergeable bool, _ error) {
	files, err := positions.FindPositions(ctx, r.Sources.repo, r.Sources.server, r.Sources.reporter,
		positions.PositionQuery{Scope: r.Scope, Paths: []string{filePath}, Commits: []oid.ID{commit}})
	if err != nil || files[0].IsMergeable {
		return api.Position{Index: api.OffChain}, err == nil, err
	}
	return files[0].Positions[0], false, nil
}

// findOrigin steps back from version through unpushed, retracted and rescued commits.
func (r VersionReader) findOrigin(ctx context.Context, version trees.File) (restore.Origin, error) {
	origin := restore.Origin{Commit: r.Revision, File: version, Index: api.OffChain, IsAncestor: map[oid.ID]bool{}}
	for stepCount := range restore.MaxTracedSteps {
		origin.IsAncestor[origin.File.ID] = true
		position, _, err := r.findPosition(ctx, origin.Commit, origin.File.Path)
		if err != nil {
			return origin, err
		}
		// A delete that is no link has the content of a link 0 from before the file's creation.
		isUnrecordedDelete := stepCount == 0 && version.IsAbsent() && position.Index == 0
		if position.Index != api.OffChain && !position.IsEdit && !position.IsVoid && !isUnrecordedDelete {
			origin.Index = position.Index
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
	origin.IsBaseUnknown = true
	return origin, nil
}

// precedesChain reports whether link 0 of the file of origin descends from its commit.
func (r VersionReader) precedesChain(ctx context.Context, origin restore.Origin) (bool, error) {
	repo := r.Sources.repo
	if isShared, err := repo.Ancestry.IsAncestor(origin.Commit, repo.SharedBase); err != nil || !isShared {
		return false, err
	}
	links, err := r.ListLinks(ctx, origin.File.Path)
	if err != nil || links[0].Revision == "" {
		return true, err
	}
	revisions, err := branches.FetchRevisions(ctx, r.Sources.repo, r.Sources.server, links[:1])
	if err != nil {
		return false, err
	}
	return repo.Ancestry.IsAncestor(origin.Commit, revisions[links[0].Revision])
}

// stepBack moves origin to the parent of the last change of its file, unless that change has no known base.
func (r VersionReader) stepBack(ctx context.Context, origin *restore.Origin) (hasParent bool, _ error) {
	repo := r.Sources.repo
	lastChange, destinations, err := r.findDeparture(ctx, origin.Commit, origin.File.Path)
	if err != nil || lastChange.IsZero() {
		return false, err
	}
	commit, err := repo.Objects.ReadCommit(lastChange)
	if err != nil || len(commit.Parents) == 0 {
		return false, err
	}
	sources, err := snapshot.ListMovedPaths(ctx, repo, lastChange, origin.File.Path, false)
	if err != nil {
		return false, err
	}
	origin.Sources = append(origin.Sources, sources...)
	isOtherAsset := len(sources) == 0 && len(destinations) > 0 && snapshot.HasAsset(ctx, repo, origin.File)
	isAmbiguous := len(sources) > 1
	if len(sources) == 1 {
		siblings, err := snapshot.ListMovedPaths(ctx, repo, lastChange, sources[0], true)
		if err != nil {
			return false, err
		}
		isAmbiguous = len(siblings) > 1
	}
	origin.IsBaseUnknown = isOtherAsset || isAmbiguous || len(commit.Parents) > 1 ||
		strings.HasPrefix(commit.Message, ConflictRescueSubject)
	if origin.IsBaseUnknown {
		return false, nil
	}
	origin.Commit = commit.Parents[0]
	origin.File, err = repo.Trees.LookUpFile(origin.Commit, append(sources, origin.File.Path)[0])
	return true, err
}

// listLiveLinks is ListLinks without the void links.
func (r VersionReader) listLiveLinks(ctx context.Context, filePath string) ([]api.Link, error) {
	links, err := r.ListLinks(ctx, filePath)
	return slices.DeleteFunc(links, func(link api.Link) bool { return link.Void }), err
}

// ListLinks starts with link 0, for which the shared base stands while the file has no record.
func (r VersionReader) ListLinks(ctx context.Context, filePath string) ([]api.Link, error) {
	chain, err := r.fetchChain(ctx, r.Scope, filePath)
	if err != nil {
		return nil, err
	}
	if repo := r.Sources.repo; chain.Base == nil {
		file, err := repo.Trees.LookUpFile(repo.SharedBase, filePath)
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
	ctx context.Context, version trees.File, differences []trees.Difference,
) (string, error) {
	hasChangedAsset := func(filePath string) bool {
		return slices.ContainsFunc(differences, func(change trees.Difference) bool {
			return change.New.Path == filePath && snapshot.HasAsset(ctx, r.Sources.repo, change.New)
		})
	}
	links, err := r.ListLinks(ctx, version.Path)
	if err != nil || !slices.ContainsFunc(links, func(link api.Link) bool { return link.Move != nil || link.Void }) && hasChangedAsset(version.Path) {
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
	candidates := slices.Clone(route.Paths)
	slices.Reverse(candidates)
	if !route.IsIntact {
		connected, err := r.listConnectedPaths(ctx, origin, route, version.Path)
		if err != nil {
			return "", err
		}
		candidates = append(candidates, connected...)
	}
	if index := slices.IndexFunc(candidates, hasChangedAsset); index >= 0 {
		return candidates[index], nil
	}
	// Only its own scope stores a move that a merge has brought. Several destinations identify no path.
	foreign, err := r.listForeignDestinations(ctx, route)
	slices.Sort(foreign)
	if foreign = slices.DeleteFunc(slices.Compact(foreign), func(filePath string) bool { return !hasChangedAsset(filePath) }); len(foreign) == 1 {
		return foreign[0], err
	}
	return version.Path, err
}
