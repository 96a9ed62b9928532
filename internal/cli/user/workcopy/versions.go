package workcopy

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// CommittedVersion is the blob that Commit has at some path. ID is zero if the file is absent.
type CommittedVersion struct{ ID, Commit oid.ID }

// ListVersionsByPath returns, oldest first, the versions made by the commits other than merges that tip has and base lacks.
func (c *Copy) ListVersionsByPath(ctx context.Context, tip, base oid.ID) (map[string][]CommittedVersion, error) {
	changesByPath, err := c.listFileChanges(ctx, tip, base, 1)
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
