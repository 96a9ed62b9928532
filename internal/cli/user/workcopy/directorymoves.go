package workcopy

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// Relocation is Git's conflict about a file that one side of a merge has put into a directory which the other side has renamed.
type Relocation struct {
	Path string
	// Destination is the path that Git suggests. It is empty if Git suggests none.
	Destination string
}

// ListRelocations returns the conflicts of merge.directoryRenames=conflict, Git's default, in a merge of ours and theirs.
func (c *Copy) ListRelocations(ctx context.Context, ours, theirs oid.ID) (relocations []Relocation, _ error) {
	base, err := c.FindMergeBase(ctx, ours, theirs)
	if err != nil || base.IsZero() || base == ours || base == theirs {
		return nil, err
	}
	output, err := readMergeTree(ctx, c.withLineDriver().WithSetting("merge.directoryRenames", "conflict"), "--messages", ours, theirs)
	if err != nil {
		return nil, err
	}
	relocations, directories := parseDirectoryConflicts(output)
	if len(directories) == 0 {
		return relocations, nil
	}
	for _, side := range []oid.ID{ours, theirs} {
		differences, err := c.Diff(ctx, base, side)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			isInside := func(directory string) bool { return strings.HasPrefix(difference.New.Path, directory+"/") }
			if difference.Old.IsAbsent() && slices.ContainsFunc(directories, isInside) {
				relocations = append(relocations, Relocation{Path: difference.New.Path})
			}
		}
	}
	return relocations, nil
}

// parseDirectoryConflicts decodes the messages of "git merge-tree -z". Each has a count, that many paths, a
// type that does not depend on the locale, and a text. splitDirectories were renamed to several destinations.
func parseDirectoryConflicts(output string) (relocations []Relocation, splitDirectories []string) {
	_, messages, _ := strings.Cut(output, "\x00\x00")
	for fields := gitcli.SplitFields(messages); len(fields) > 0; {
		pathCount, err := strconv.Atoi(fields[0])
		if err != nil || pathCount < 1 || len(fields) < pathCount+3 {
			break // Git can append advice about submodules.
		}
		paths := fields[1 : pathCount+1]
		switch strings.TrimSpace(strings.TrimPrefix(fields[pathCount+1], "CONFLICT")) {
		case "(directory rename suggested)", "(file in way of directory rename)", "(directory rename collision)":
			for _, source := range paths[1:] {
				relocations = append(relocations, Relocation{Path: source, Destination: paths[0]})
			}
		case "(directory rename unclear split)":
			splitDirectories = append(splitDirectories, paths[0])
		}
		fields = fields[pathCount+3:]
	}
	return relocations, splitDirectories
}
