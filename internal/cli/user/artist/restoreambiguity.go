package artist

import (
	"cmp"
	"path"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
)

// The server stores files that it cannot tell apart, such as those of renamed sibling directories, as one move with several ends.

// choosePath picks among the ends of a move. The result is a guess if isAmbiguousEnd is true.
func choosePath(paths []string, otherEnd string) string {
	return listLikeliestPaths(paths, otherEnd)[0]
}

// listLikeliestPaths returns those of paths that have the file name of otherEnd, or all if none has.
func listLikeliestPaths(paths []string, otherEnd string) []string {
	hasOtherName := func(other string) bool { return path.Base(other) != path.Base(otherEnd) }
	if matches := slices.DeleteFunc(slices.Clone(paths), hasOtherName); len(matches) > 0 {
		return matches
	}
	return paths
}

// isAmbiguousEnd reports whether several of ends, the sources or destinations of the move of link, are equally likely.
func isAmbiguousEnd(ends []string, link api.Link) bool {
	return mayBeTruncated(ends) || len(listLikeliestPaths(ends, link.Path)) > 1
}

func mayBeTruncated(ends []string) bool { return len(ends) == chain.MaxListedDestinations }

// refuseAmbiguousSource asks which source of the move of link has the version of namedPath.
func (t assetTracer) refuseAmbiguousSource(namedPath string, link api.Link) error {
	getRelativePath := t.session.workingCopy.GetRelativePath
	formatCommand := func(source string) string {
		destination := getRelativePath(cmp.Or(t.destination, namedPath))
		return RestoreOptions{Revision: t.revision.String(), Paths: []string{source}, Destination: destination}.formatCommand()
	}
	lines := []string{explain.FormatName(namedPath) + " was moved together with similar files, so its path at that revision is unknown. Nothing was restored."}
	for _, source := range listLikeliestPaths(link.Move.From, link.Path) {
		lines = append(lines, "If it was "+explain.FormatName(source)+":  "+formatCommand(getRelativePath(source)))
	}
	if mayBeTruncated(link.Move.From) {
		lines = append(lines, "If it had another path:  "+formatCommand("OLD-PATH"))
	}
	refusal := refuse(api.CodeConflict, lines...)
	refusal.Path = namedPath
	return refusal
}
