package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
)

// findForeignMoves finds the files that one scope moved and the other also changed. No chain orders
// the two, and Git would keep both results. It maps the key of each such file, and of its destinations
// on both sides, to its path. The user chooses for each, since a destination may be an unrelated new file.
func (s *Session) findForeignMoves(
	ctx context.Context, merge pendingMerge, shared mergeContext, files []mergedFile,
) (map[filekey.Key]string, error) {
	if shared.source == nil || merge.Base.IsZero() {
		return nil, nil
	}
	var paths []string
	isDifferent := map[filekey.Key]bool{}
	for _, file := range files {
		base, ours, theirs := file.entries[baseIndex], file.entries[oursIndex], file.entries[theirsIndex]
		isDifferent[filekey.FromPath(file.path)] = !hasSameContent(ours, theirs)
		isChangedTwice := !hasSameContent(base, ours) && !hasSameContent(base, theirs)
		if isChangedTwice && (ours.IsAbsent() || theirs.IsAbsent()) && !file.chain.IsMergeable {
			paths = append(paths, file.path)
		}
	}
	choicePaths := map[filekey.Key]string{}
	unpushedDestinations, err := s.listUnpushedDestinations(ctx, merge, paths)
	if err != nil {
		return nil, err
	}
	for _, destination := range unpushedDestinations {
		if key := filekey.FromPath(destination); isDifferent[key] {
			choicePaths[key] = destination
		}
	}
	for _, branch := range []api.Branch{shared.branch, *shared.source} {
		statuses, _, err := s.checkFiles(ctx, branch, merge.Base.String(), paths)
		if err != nil {
			return nil, err
		}
		for _, status := range statuses {
			if status.Head == nil {
				continue
			}
			// Both sides have a destination once one has merged the other's move.
			destinations := slices.DeleteFunc(status.Head.MovedTo, func(path string) bool {
				return !isDifferent[filekey.FromPath(path)]
			})
			for _, destination := range destinations {
				choicePaths[filekey.FromPath(destination)] = destination
				choicePaths[filekey.FromPath(status.Path)] = status.Path
			}
		}
	}
	return choicePaths, nil
}

// listUnpushedDestinations returns the other halves of the moves of sourcePaths in the unpushed
// commits of merge.Ours. No chain has those moves yet.
func (s *Session) listUnpushedDestinations(
	ctx context.Context, merge pendingMerge, sourcePaths []string,
) ([]string, error) {
	if len(sourcePaths) == 0 {
		return nil, nil
	}
	commits, err := s.workingCopy.DiffUnpushed(ctx, merge.Ours)
	if err != nil {
		return nil, err
	}
	halves := localFiles{}
	for _, path := range sourcePaths {
		halves.add(path)
	}
	if err := s.addHalvesOfSteps(ctx, halves, mapSlice(commits, listCommittedChanges)...); err != nil {
		return nil, err
	}
	for _, path := range sourcePaths {
		delete(halves, filekey.FromPath(path))
	}
	var destinations []string
	for _, half := range halves {
		destinations = append(destinations, half.path)
	}
	return destinations, nil
}
