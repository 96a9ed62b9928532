package snapshot

import (
	"context"
	"fmt"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitcli"
)

// readStatus takes the value of the option --untracked-files.
func readStatus(ctx context.Context, git gitcli.Runner, untrackedMode string) ([]Change, error) {
	output, stderr, err := git.Capture(ctx, "status", "--porcelain=v2", "-z", "--no-renames", "--untracked-files="+untrackedMode, "--ignore-submodules=all")
	if err == nil {
		err = checkStatFailures(ctx, git, stderr)
	}
	if err != nil {
		return nil, err
	}
	return parseStatus(output)
}

// statusFieldCounts has the number of fields of each kind of record. The last field is the path.
var statusFieldCounts = map[byte]int{'?': 2, '1': 9, 'u': 11}

// parseStatus decodes the output of "git status --porcelain=v2 -z --no-renames".
func parseStatus(output string) (changes []Change, err error) {
	for _, record := range gitcli.SplitFields(output) {
		if record[0] == '#' { // The setting status.showStash adds a header.
			continue
		}
		fields := strings.SplitN(record, " ", statusFieldCounts[record[0]])
		if len(fields) == 0 || len(fields) != statusFieldCounts[record[0]] {
			return nil, fmt.Errorf("invalid record %q in the output of git status", record)
		}
		change := Change{Path: fields[len(fields)-1], IsStaged: record[0] == 'u', IsUnstaged: true, isUnmerged: record[0] == 'u'}
		if record[0] == '1' {
			// The record is "1 XY submodule headMode indexMode fileMode headID indexID path". X is the state of the index and Y that of the file.
			state, indexMode, fileMode, indexID := fields[1], fields[4], fields[5], fields[7]
			change.IsStaged, change.IsUnstaged, change.IsMissing = state[0] != '.', state[1] != '.', state == ".D"
			if state == ".M" && indexMode == fileMode && strings.HasPrefix(fileMode, "100") {
				if change.staged, err = gitrepo.ParseFile(change.Path, indexMode, indexID); err != nil {
					return nil, err
				}
			}
		}
		changes = append(changes, change)
	}
	return changes, nil
}
