package artist

import (
	"context"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
)

// findPositionsWithRetractedMoves is findPositions for a merge. It adds to query.paths the other
// files of each retracted revision that a side has. A merge drops a retracted move's destination,
// and must then restore its source, although both sides may lack that.
func (s *Session) findPositionsWithRetractedMoves(
	ctx context.Context, query *positionQuery,
) ([]api.FilePositions, error) {
	isListed, isExpanded := map[filekey.Key]bool{}, map[string]bool{"": true}
	for _, path := range query.paths {
		isListed[filekey.FromPath(path)] = true
	}
	var chains []api.FilePositions
	for len(chains) < len(query.paths) {
		remaining := *query
		remaining.paths = query.paths[len(chains):]
		found, err := s.findPositions(ctx, remaining)
		if err != nil {
			return nil, err
		}
		chains = append(chains, found...)
		var voidLinks []api.Link
		for _, chain := range found {
			for _, position := range chain.Positions[min(oursIndex, len(chain.Positions)):] {
				if !isExpanded[position.VoidRevision] {
					isExpanded[position.VoidRevision] = true
					voidLinks = append(voidLinks, api.Link{Revision: position.VoidRevision})
				}
			}
		}
		paths, err := s.listChangedPaths(ctx, voidLinks)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			if key := filekey.FromPath(path); !isListed[key] {
				isListed[key], query.paths = true, append(query.paths, path)
			}
		}
	}
	return chains, nil
}

// listChangedPaths returns the paths that the revisions of links change, compared with their first parents.
func (s *Session) listChangedPaths(ctx context.Context, links []api.Link) ([]string, error) {
	if len(links) == 0 {
		return nil, nil
	}
	revisions, err := s.fetchRevisions(ctx, links)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, link := range links {
		differences, err := s.workingCopy.DiffWithParent(ctx, revisions[link.Revision])
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			paths = append(paths, difference.New.Path)
		}
	}
	return paths, nil
}

// revertRetractedSides replaces a retracted version with the live link that it was based on,
// if the other side lacks that link. A retract discards only the links that it voids.
func (s *Session) revertRetractedSides(ctx context.Context, files []mergedFile) error {
	var links []api.Link
	var entries []*workcopy.File
	for _, file := range files {
		if file.chain.IsMergeable {
			continue
		}
		positions := file.chain.Positions
		floor := max(positions[oursIndex].Index, positions[theirsIndex].Index)
		for _, side := range []int{oursIndex, theirsIndex} {
			if position := positions[side]; position.LiveRevision != "" && position.LiveIndex > floor {
				links = append(links, api.Link{Path: file.path, Revision: position.LiveRevision})
				entries, positions[side] = append(entries, &file.entries[side]), api.Position{Index: position.LiveIndex}
			}
		}
	}
	if len(links) == 0 {
		return nil
	}
	revisions, err := s.fetchRevisions(ctx, links)
	for index := 0; err == nil && index < len(links); index++ {
		*entries[index], err = s.workingCopy.LookUpFile(revisions[links[index].Revision], links[index].Path)
	}
	return err
}

// addLiveDestinations adds to paths the files that the other side's moves need. That side lacks a destination
// if it deleted that or moved it on, and a retract of that brings the destination back. The server's carry plan
// has each such file, also the target of a redirector that was deleted later.
func (s *Session) addLiveDestinations(
	ctx context.Context, merge pendingMerge, shared mergeContext, paths []string,
) ([]string, error) {
	if shared.branch.Name == "" || shared.source != nil {
		return paths, nil
	}
	var deletedPaths []string
	isListed := map[filekey.Key]bool{}
	for _, path := range paths {
		isListed[filekey.FromPath(path)] = true
		entries, err := s.workingCopy.LookUpVersions(path, merge.Ours, merge.Theirs)
		if err != nil {
			return nil, err
		}
		if !entries[0].IsAbsent() && entries[1].IsAbsent() {
			deletedPaths = append(deletedPaths, path)
		}
	}
	for batch := range slices.Chunk(deletedPaths, api.MaxBatchSize) {
		plan, err := s.planCarry(ctx, shared.branch, s.base, batch)
		// A cut-off replica's plan is enough, because the push checks the merge again.
		if err != nil && !errors.Is(err, errStale) {
			return nil, err
		}
		for _, file := range plan.Files {
			if key := filekey.FromPath(file.Link.Path); !isListed[key] {
				isListed[key], paths = true, append(paths, file.Link.Path)
			}
		}
	}
	return paths, nil
}
