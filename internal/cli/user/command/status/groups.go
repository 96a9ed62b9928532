package status

import (
	"cmp"
	"slices"
	"strings"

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
	commandPrefix string
}

// groupFiles returns the groups that need a command first.
func groupFiles(files []filestate.FileReport) []*fileGroup {
	type groupKey struct{ description, problem, command string }
	var groups []*fileGroup
	groupsByKey := map[groupKey]*fileGroup{}
	for _, file := range files {
		command, endsWithPath := strings.CutSuffix(getNextCommand(file), " "+explain.QuotePaths(file.Path))
		takesPaths := strings.HasPrefix(command, "git causal lock") || command == "git causal rescue" || command == "git causal edit"
		if !takesPaths {
			command, endsWithPath = getNextCommand(file), false
		}
		key := groupKey{describeFile(file), file.Problem, command}
		if groupsByKey[key] == nil {
			groupsByKey[key] = &fileGroup{}
			groups = append(groups, groupsByKey[key])
		}
		group := groupsByKey[key]
		group.files = append(group.files, file)
		if endsWithPath {
			group.commandPrefix = command
		}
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
		if group.commandPrefix != "" {
			command = group.commandPrefix + " " + explain.QuotePaths(paths...)
		}
		renderRemedy(w, first.Problem, command, result.IsOffline)
	}
	if omittedCount > 0 {
		w.Printf("Other files: %d. List every file:  git causal status --all", omittedCount)
	}
}
