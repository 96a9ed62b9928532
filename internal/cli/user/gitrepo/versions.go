package gitrepo

import (
	"context"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// FileChange is one commit's change of one file.
type FileChange struct {
	Difference
	commit oid.ID
}

// ListFileChanges returns by path, oldest first, the changes of the commits other than merges that tip has and excludedTip lacks.
func (repo *Repository) ListFileChanges(ctx context.Context, tip, excludedTip oid.ID) (map[string][]FileChange, error) {
	commits, err := repo.Git.Read(ctx, "rev-list", "--topo-order", "--reverse", tip.String(), "^"+excludedTip.String())
	if err != nil || commits == "" {
		return nil, err
	}
	output, err := repo.Git.WithInput(commits+"\n").Read(ctx, "diff-tree", "--stdin", "--no-renames", "--no-abbrev", "-r", "-z")
	if err != nil {
		return nil, err
	}
	changes := map[string][]FileChange{}
	var commit oid.ID
	// A commit's id precedes its changes, each of which has two fields. A merge has no output.
	for fields := gitcli.SplitFields(output); len(fields) > 1; fields = fields[1:] {
		if !strings.HasPrefix(fields[0], ":") {
			if commit, err = oid.Parse(fields[0]); err != nil {
				return nil, err
			}
			continue
		}
		differences, err := ParseRawDiff(gitcli.JoinFields(fields[:2]))
		if err != nil {
			return nil, err
		}
		fields = fields[1:]
		changes[fields[0]] = append(changes[fields[0]], FileChange{differences[0], commit})
	}
	return changes, nil
}
