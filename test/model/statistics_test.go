package model_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// statistics count how often each action and each advised command ran and succeeded.
// They show whether passing seeds exercised anything.
type statistics struct {
	mutex         sync.Mutex
	runCounts     map[string]int
	successCounts map[string]int
}

func newStatistics() *statistics {
	return &statistics{runCounts: map[string]int{}, successCounts: map[string]int{}}
}

func (s *statistics) record(name string, isSuccess bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runCounts[name]++
	if isSuccess {
		s.successCounts[name]++
	}
}

func (s *statistics) format() string {
	var table strings.Builder
	table.WriteString("     ran succeeded\n")
	for _, name := range slices.Sorted(maps.Keys(s.runCounts)) {
		fmt.Fprintf(&table, "%8d %9d  %s\n", s.runCounts[name], s.successCounts[name], name)
	}
	return table.String()
}

// summarizeCommand keeps a command line's subcommands and options.
func summarizeCommand(commandLine string) string {
	var words []string
	previous := ""
	for word := range strings.FieldsSeq(commandLine) {
		isSubcommand := slices.Contains([]string{"git", "causal", "lfs", "stash", "-o"}, previous)
		if (isSubcommand || word == "git" || word == "&&" || word[0] == '-') && word != "--" {
			name, _, _ := strings.Cut(word, "=")
			words = append(words, name)
		}
		previous = word
	}
	return strings.Join(slices.Compact(words), " ")
}
