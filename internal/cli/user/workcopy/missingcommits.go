package workcopy

import (
	"context"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// FetchTrackedBranches updates the remote-tracking refs of the remote's own refspecs.
func (c *Copy) FetchTrackedBranches(ctx context.Context) error {
	return c.withProgress().Run(ctx, "fetch", c.getProgressOption(), "--no-tags", "--no-prune", "--no-write-fetch-head",
		"--no-recurse-submodules", "--no-auto-maintenance", "--", c.Remote)
}

// ListIntroducedPointerFiles returns the versions that the unpushed ancestors of tip add.
func (c *Copy) ListIntroducedPointerFiles(ctx context.Context, tip oid.ID) ([]PointerFile, error) {
	files, err := listCommittedFiles(ctx, c.Git, tip.String(), "--not", "--remotes="+c.Remote)
	if err != nil {
		return nil, err
	}
	return c.SelectPointerFiles(ctx, files)
}

// ListAbsentVersions returns the versions that the unpushed ancestors of tip
// add and whose blobs this partial clone has not downloaded. It downloads nothing.
func (c *Copy) ListAbsentVersions(ctx context.Context, tip oid.ID) (versions []File, _ error) {
	output, err := c.Git.Read(ctx, "rev-list", "--objects", "--quiet", "--missing=print", tip.String(), "--not", "--remotes="+c.Remote)
	if err != nil || output == "" {
		return nil, err
	}
	isAbsent := map[string]bool{}
	for field := range strings.FieldsSeq(output) {
		isAbsent[strings.TrimPrefix(field, "?")] = true
	}
	commits, err := c.ListUnpushed(ctx, tip)
	for _, commit := range commits {
		differences, err := c.DiffWithParent(ctx, commit)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			if isAbsent[difference.New.ID.String()] {
				versions = append(versions, difference.New)
			}
		}
	}
	return versions, err
}

// PlanOmission returns the Rewriting that copies the unpushed ancestors of tip onto onto, without omitted.
// One of omitted stays if it is a merge that brings a copied commit to the first-parent line.
func (c *Copy) PlanOmission(ctx context.Context, tip, onto oid.ID, omitted []oid.ID) (Rewriting, error) {
	rewriting := Rewriting{Onto: onto, IsOmitted: map[oid.ID]bool{}}
	commits, err := c.listCommits(ctx, tip.String(), "^"+onto.String())
	if err != nil {
		return rewriting, err
	}
	unpushed, err := c.ListUnpushed(ctx, tip)
	isUnpushed, isOmitted, hasCopiedAncestor := buildIDSet(unpushed), buildIDSet(omitted), map[oid.ID]bool{}
	isCopied := func(id oid.ID) bool { return hasCopiedAncestor[id] }
	for _, id := range commits {
		if !isUnpushed[id] && !isOmitted[id] {
			continue
		}
		commit, err := c.ReadCommit(id)
		if err != nil {
			return rewriting, err
		}
		rewriting.Commits = append(rewriting.Commits, id)
		hasCopiedAncestor[id] = !isOmitted[id] || slices.ContainsFunc(commit.Parents, isCopied)
		if isOmitted[id] && len(commit.Parents) > 0 && !slices.ContainsFunc(commit.Parents[1:], isCopied) {
			rewriting.IsOmitted[id] = true
		}
	}
	return rewriting, err
}

func buildIDSet(ids []oid.ID) map[oid.ID]bool {
	isMember := make(map[oid.ID]bool, len(ids))
	for _, id := range ids {
		isMember[id] = true
	}
	return isMember
}

// ListDependentPaths returns the paths that a copied commit of rewriting changes after an omitted one, unless
// rewriting.Onto has the omitted version. A three-way merge would drop a revert of that version without a conflict.
func (c *Copy) ListDependentPaths(ctx context.Context, rewriting Rewriting) ([]string, error) {
	omittedVersions, isDependent := map[string]File{}, map[string]bool{}
	for _, id := range rewriting.Commits {
		commit, err := c.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		differences, err := c.DiffWithParent(ctx, id)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			path := difference.New.Path
			if rewriting.IsOmitted[id] {
				omittedVersions[path] = difference.New
				continue
			}
			omitted, isOmitted := omittedVersions[path]
			if !isOmitted || (len(commit.Parents) > 1 && difference.New == omitted) {
				continue
			}
			current, err := c.LookUpFile(rewriting.Onto, path)
			if err != nil {
				return nil, err
			}
			if current.ID != omitted.ID {
				isDependent[path] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isDependent)), nil
}
