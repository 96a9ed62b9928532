package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/output"
)

// maxStatusEntries is the number of files above which status groups them, and the limit on its groups.
const maxStatusEntries = 10

// fileGroup is files with the same state, whose next commands differ only in the path.
type fileGroup struct {
	files []filestate.FileReport
	// commandPrefix is the command without the path, or empty if all files have the same command.
	commandPrefix advice.Script
}

// groupFiles returns the groups that need a command first.
func groupFiles(files []filestate.FileReport) []*fileGroup {
	type groupKey struct{ description, problem, command string }
	var groups []*fileGroup
	groupsByKey := map[groupKey]*fileGroup{}
	for _, file := range files {
		command := getNextCommand(file)
		prefix := command.CutPath(file.Path)
		if prefix.HasCommand("git causal lock") || prefix.HasCommand("git causal rescue") || prefix.HasCommand("git causal edit") {
			command = prefix
		} else {
			prefix = nil
		}
		key := groupKey{describeFile(file), file.Problem, command.String()}
		if groupsByKey[key] == nil {
			groupsByKey[key] = &fileGroup{}
			groups = append(groups, groupsByKey[key])
		}
		group := groupsByKey[key]
		group.files, group.commandPrefix = append(group.files, file), prefix
	}
	slices.SortStableFunc(groups, func(left, right *fileGroup) int { return cmp.Compare(left.getRank(), right.getRank()) })
	return groups
}

func (g *fileGroup) getRank() int {
	switch file := g.files[0]; {
	case !file.IsSafeToPush:
		return 0
	case !file.IsSafeToEdit || file.IsDeleted:
		return 1
	}
	return 2
}

func renderFileGroups(w *output.TextWriter, result Result) {
	groups := groupFiles(result.Files)
	omittedCount := len(result.Files)
	for _, group := range groups[:min(len(groups), maxStatusEntries)] {
		omittedCount -= len(group.files)
		first := group.files[0]
		if len(group.files) == 1 {
			first.NextCommand = getNextCommand(first)
			renderFile(w, first, result.IsOffline)
			continue
		}
		var paths, sources []string
		for _, file := range group.files {
			paths = append(paths, file.Path)
			if link := file.MissingLink; link != nil {
				sources = append(sources, strings.TrimSpace(link.Author+" on branch "+link.Branch))
			}
		}
		w.Printf("%d files: %s", len(paths), describeFile(first))
		w.Printf("  %s", explain.FormatList(paths))
		if slices.Sort(sources); len(sources) > 0 {
			w.Printf("  newer edits: %s", explain.FormatList(slices.Compact(sources)))
		}
		command := getNextCommand(first)
		if group.commandPrefix != nil {
			command = group.commandPrefix.With("", paths...)
		}
		renderRemedy(w, first.Problem, command, result.IsOffline)
	}
	if omittedCount > 0 {
		w.PrintRemedy(fmt.Sprintf("Other files: %d. List every file", omittedCount), advice.Run("git causal status --all"))
	}
}
