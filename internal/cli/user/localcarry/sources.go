package localcarry

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/refusal"
)

const (
	// MaxUnconfirmedFiles is the number of further files that a sync brings without asking.
	MaxUnconfirmedFiles = 100
	// MaxListedSources bounds the authors and branches that one message names.
	MaxListedSources = 5
)

// source is an author's work on one branch.
type source struct{ Author, Branch string }

// SourcePaths lists files by the source of their edits.
type SourcePaths map[source][]string

// Add appends filePath to the group of author and branch.
func (p SourcePaths) Add(author, branch, filePath string) {
	key := source{author, branch}
	p[key] = append(p[key], filePath)
}

// ListSources returns the sources that a message names.
func (p SourcePaths) ListSources() []source {
	sources := slices.SortedFunc(maps.Keys(p), func(left, right source) int {
		return cmp.Or(cmp.Compare(left.Branch, right.Branch), cmp.Compare(left.Author, right.Author))
	})
	return sources[:min(len(sources), MaxListedSources)]
}

// Describe returns heading and one indented line per source, or nothing if there is no source.
func (p SourcePaths) Describe(heading string) []string {
	if len(p) == 0 {
		return nil
	}
	lines := []string{heading}
	for _, source := range p.ListSources() {
		lines = append(lines, fmt.Sprintf("  %s, by %s on branch %s",
			refusal.DescribePaths(p[source]), cmp.Or(source.Author, "an earlier author"), source.Branch))
	}
	if len(p) > MaxListedSources {
		lines = append(lines, fmt.Sprintf("  and work from %d more authors or branches", len(p)-MaxListedSources))
	}
	return lines
}

// ListRetractCommands returns, for each source, the advice that voids its edits of exactly these files.
func (p SourcePaths) ListRetractCommands() advice.Message {
	var lines advice.Message
	for _, source := range p.ListSources() {
		command := explain.RetractCommand{Branch: source.Branch, Paths: p[source]}
		lines = append(lines, advice.NewRemedy("  "+source.Author+" or an admin runs", explain.BuildRetractCommand(command)))
	}
	return lines
}

// GroupCarriedFiles omits what the branch already has on the server.
func GroupCarriedFiles(files []carry.File) SourcePaths {
	groups := SourcePaths{}
	for _, file := range files {
		if file.Revision != "" && !file.IsOnBranch {
			groups.Add(file.Author, file.Branch, LabelDelete(file.Path, file.IsAbsent()))
		}
	}
	return groups
}

// DescribeDropped returns the notice of carried files that were removed.
func DescribeDropped(files []carry.File) []string {
	return GroupCarriedFiles(files).Describe("Dropped from this branch, because you did not edit it:")
}

// LabelDelete returns path as a listing shows it.
func LabelDelete(path string, isDeleted bool) string {
	if isDeleted {
		return path + " (deleted)"
	}
	return path
}
