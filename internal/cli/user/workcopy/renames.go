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

// ListLostEdits returns the edited version of each of renamedPaths, whose edit Git has applied
// to another path of merge, if replacements may undo that.
func (c *Copy) ListLostEdits(ctx context.Context, merge Merge, renamedPaths []string, replacements []File) ([]File, error) {
	if len(renamedPaths) == 0 {
		return nil, nil
	}
	replacedPaths, replacesDestination := listFilePaths(replacements), false
	for index := 0; index < len(replacedPaths) && !replacesDestination; index++ {
		var err error
		if replacesDestination, err = c.hasReceivedEdit(merge, replacedPaths[index]); err != nil {
			return nil, err
		}
	}
	if !replacesDestination {
		return nil, nil
	}
	isReplaced := MatchFiles(replacedPaths)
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
		// A merge considers only the edited sources, so it can pair similar files differently than findRenames.
		isKept := false
		if destination := destinationsBySide[renamingSide][path]; destination != "" && !isReplaced(destination) {
			if isKept, err = c.hasReceivedEdit(merge, destination); err != nil {
				return nil, err
			}
		}
		if !isKept {
			lostEdits = append(lostEdits, edited)
		}
	}
	return lostEdits, nil
}

// hasReceivedEdit reports whether path can be the destination of a rename to which Git has applied the other side's edit.
func (c *Copy) hasReceivedEdit(merge Merge, path string) (bool, error) {
	versions, err := c.LookUpVersions(path, merge.Base, merge.Ours, merge.Theirs)
	if err != nil || !versions[0].IsAbsent() {
		return false, err
	}
	result, err := c.LookUpInTree(merge.Tree, path)
	return !result.IsAbsent() && (!slices.Contains(versions[1:], result) || slices.Contains(merge.Conflicts, path)), err
}
