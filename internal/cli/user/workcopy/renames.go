package workcopy

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// findRenames maps the source of each rename that Git detects between base and tip to its destination.
func (c *Copy) findRenames(ctx context.Context, base, tip oid.ID) (map[string]string, error) {
	output, err := c.Git.Read(ctx, "diff-tree", "-r", "-z", "--name-status", "--find-renames", "--diff-filter=R", base.String(), tip.String())
	destinations := map[string]string{}
	// Each record has a status, a source and a destination.
	for record := range slices.Chunk(gitcli.SplitFields(output), 3) {
		if len(record) == 3 {
			destinations[record[1]] = record[2]
		}
	}
	return destinations, err
}

// ListLostEdits returns the edited version of each of renamedPaths, whose edit Git has applied to another
// path of merge, if that path is among replacements.
func (c *Copy) ListLostEdits(ctx context.Context, merge Merge, renamedPaths []string, replacements []File) ([]File, error) {
	if len(replacements) == 0 {
		return nil, nil
	}
	isReplaced := MatchFiles(listFilePaths(replacements))
	destinationsBySide := map[oid.ID]map[string]string{}
	var lostEdits []File
	for _, path := range renamedPaths {
		versions, err := c.LookUpVersions(path, merge.Ours, merge.Theirs)
		if err != nil {
			return nil, err
		}
		edited, renamingSide := versions[0], merge.Theirs
		if edited.IsAbsent() {
			edited, renamingSide = versions[1], merge.Ours
		}
		if destinationsBySide[renamingSide] == nil {
			if destinationsBySide[renamingSide], err = c.findRenames(ctx, merge.Base, renamingSide); err != nil {
				return nil, err
			}
		}
		if destination := destinationsBySide[renamingSide][path]; destination != "" && isReplaced(destination) {
			lostEdits = append(lostEdits, edited)
		}
	}
	return lostEdits, nil
}
