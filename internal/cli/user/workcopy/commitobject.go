package workcopy

import (
	"context"
	"strings"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// CarryTrailer precedes the revision whose links a commit carries, in its message.
const CarryTrailer = "Causal-Carry: "

func hasCarryTrailer(message string) bool { return strings.Contains(message, CarryTrailer) }

// AddCarryTrailers returns message with a trailer for each of revisions that has none.
func AddCarryTrailers(message string, revisions []string) string {
	var trailers strings.Builder
	for _, revision := range revisions {
		if !strings.Contains(message, CarryTrailer+revision) {
			trailers.WriteString(CarryTrailer + revision + "\n")
		}
	}
	if trailers.Len() == 0 {
		return message
	}
	return strings.TrimRight(message, "\n") + "\n\n" + trailers.String()
}

// CreateCommit stores a commit by the current user, without moving any ref.
func (c *Copy) CreateCommit(ctx context.Context, tree oid.ID, message string, parents ...oid.ID) (oid.ID, error) {
	arguments := []string{"commit-tree", tree.String()}
	for _, parent := range parents {
		arguments = append(arguments, "-p", parent.String())
	}
	return readID(ctx, c.Git.WithInput(message), arguments...)
}

// CommitResolution stores resolution, the result of merge. It returns merge.Ours for a squash that adds nothing to it.
func (c *Copy) CommitResolution(
	ctx context.Context, merge Merge, resolution Resolution, message string,
) (oid.ID, error) {
	parents := []oid.ID{merge.Ours, merge.Theirs}
	if resolution.IsSquash {
		parents = parents[:1]
		ours, err := c.findCommitWithTree(resolution.Tree, merge.Ours)
		if err != nil || (!ours.IsZero() && len(resolution.CarriedRevisions)+len(merge.Conflicts) == 0) {
			return ours, err
		}
	}
	return c.CreateCommit(ctx, resolution.Tree, AddCarryTrailers(message, resolution.CarriedRevisions), parents...)
}

// CopyCommit stores a commit with the author and message of original.
func (c *Copy) CopyCommit(
	ctx context.Context, original *object.Commit, tree oid.ID, parents ...oid.ID,
) (oid.ID, error) {
	copied := *original
	copied.Tree, copied.Parents = tree, parents
	if err := copied.AdvanceCommitTime(c.ReadCommit); err != nil {
		return oid.Zero, err
	}
	ids, err := c.writeObjects(ctx, object.TypeCommit, copied.Encode())
	if err != nil {
		return oid.Zero, err
	}
	return ids[0], nil
}

func getFirst(ids []oid.ID) oid.ID {
	if len(ids) == 0 {
		return oid.Zero
	}
	return ids[0]
}

// LookUpVersions returns the file at path in each of commits.
func (c *Copy) LookUpVersions(path string, commits ...oid.ID) ([]File, error) {
	versions := make([]File, len(commits))
	for index, commit := range commits {
		var err error
		versions[index], err = c.LookUpFile(commit, path)
		if err != nil {
			return nil, err
		}
	}
	return versions, nil
}

// LookUpFiles returns the file at each of paths in commit.
func (c *Copy) LookUpFiles(commit oid.ID, paths []string) ([]File, error) {
	files := make([]File, len(paths))
	for index, path := range paths {
		var err error
		files[index], err = c.LookUpFile(commit, path)
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// ListDifferentPaths returns the paths of Diff.
func (c *Copy) ListDifferentPaths(ctx context.Context, from, to oid.ID) ([]string, error) {
	differences, err := c.Diff(ctx, from, to)
	paths := make([]string, len(differences))
	for index, difference := range differences {
		paths[index] = difference.New.Path
	}
	return paths, err
}

// FindBranchOf returns the server's branch whose tip is nearest above commit, or "" if none has it.
func (c *Copy) FindBranchOf(ctx context.Context, commit oid.ID, excludedPrefixes ...string) (string, error) {
	arguments := []string{"name-rev", "--name-only", "--refs=" + c.GetTrackingRef("*"), "--exclude=" + c.GetTrackingRef("HEAD")}
	for _, prefix := range excludedPrefixes {
		arguments = append(arguments, "--exclude="+c.GetTrackingRef(prefix+"*"))
	}
	name, err := c.Git.Read(ctx, append(arguments, commit.String())...)
	if err != nil || name == "undefined" {
		return "", err
	}
	if end := strings.IndexAny(name, "~^"); end >= 0 {
		name = name[:end]
	}
	return c.TrimBranchPrefix(strings.TrimPrefix(name, "remotes/")), nil
}
