package workcopy

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// CommittedVersion is the blob that Commit has at some path. ID is zero if the file is absent.
type CommittedVersion struct{ ID, Commit oid.ID }

// ListVersionsByPath returns, oldest first, the versions made by the commits other than merges that tip has and base lacks.
func (c *Copy) ListVersionsByPath(ctx context.Context, tip, base oid.ID) (map[string][]CommittedVersion, error) {
	changesByPath, err := c.listFileChanges(ctx, tip, base)
	versionsByPath := make(map[string][]CommittedVersion, len(changesByPath))
	for path, changes := range changesByPath {
		for _, change := range changes {
			versionsByPath[path] = append(versionsByPath[path], CommittedVersion{change.New.ID, change.commit})
		}
	}
	return versionsByPath, err
}

// ListVersions returns, oldest first, the versions at paths in the commits that change one of them, and that tip has and base lacks.
// It returns none if base is zero.
func (c *Copy) ListVersions(ctx context.Context, tip, base oid.ID, paths ...string) (versions []CommittedVersion, _ error) {
	if base.IsZero() {
		return nil, nil
	}
	paths = slices.Compact(paths)
	arguments := []string{"--full-history", tip.String(), "^" + base.String(), "--"}
	for _, path := range paths {
		arguments = append(arguments, ":(literal)"+path)
	}
	commits, err := c.listCommits(ctx, arguments...)
	for _, commit := range commits {
		files, err := c.LookUpFiles(commit, paths)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			versions = append(versions, CommittedVersion{file.ID, commit})
		}
	}
	return versions, err
}

// fileChange is one commit's change of one file.
type fileChange struct {
	Difference
	commit oid.ID
}

// listFileChanges returns by path, oldest first, the changes of the commits other than merges that tip has and excludedTip lacks.
func (c *Copy) listFileChanges(ctx context.Context, tip, excludedTip oid.ID) (map[string][]fileChange, error) {
	commits, err := c.Git.Read(ctx, "rev-list", "--topo-order", "--reverse", tip.String(), "^"+excludedTip.String())
	if err != nil || commits == "" {
		return nil, err
	}
	output, err := c.Git.WithInput(commits+"\n").Read(ctx, "diff-tree", "--stdin", "--no-renames", "--no-abbrev", "-r", "-z")
	if err != nil {
		return nil, err
	}
	changes := map[string][]fileChange{}
	var commit oid.ID
	// A commit's id precedes its changes, each of which has two fields. A merge has no output.
	for fields := gitcli.SplitFields(output); len(fields) > 1; fields = fields[1:] {
		if !strings.HasPrefix(fields[0], ":") {
			if commit, err = oid.Parse(fields[0]); err != nil {
				return nil, err
			}
			continue
		}
		differences, err := parseRawDiff(gitcli.JoinFields(fields[:2]))
		if err != nil {
			return nil, err
		}
		fields = fields[1:]
		changes[fields[0]] = append(changes[fields[0]], fileChange{differences[0], commit})
	}
	return changes, nil
}
