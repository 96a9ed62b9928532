package workcopy

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// ListIntroducedPointerFiles returns the versions that the unpushed ancestors of tip add.
func (c *Copy) ListIntroducedPointerFiles(ctx context.Context, tip oid.ID) ([]PointerFile, error) {
	files, err := listCommittedFiles(ctx, c.Git, tip.String(), "--not", "--remotes="+c.Remote)
	if err != nil {
		return nil, err
	}
	return c.SelectPointerFiles(ctx, files)
}

// OmitVersions copies the unpushed ancestors of tip, and returns the copy of tip. Where a
// commit has one of versions, its copy has the version of its first parent instead.
func (c *Copy) OmitVersions(ctx context.Context, tip oid.ID, versions []File) (oid.ID, error) {
	copies, err := c.CopyWithoutVersions(ctx, tip, versions)
	return cmp.Or(copies[tip], tip), err
}

// CopyWithoutVersions is OmitVersions, and returns the copy of each commit that changes.
func (c *Copy) CopyWithoutVersions(ctx context.Context, tip oid.ID, versions []File) (map[oid.ID]oid.ID, error) {
	isOmitted, isAffected := map[File]bool{}, map[string]bool{}
	for _, version := range versions {
		isOmitted[version], isAffected[version.Path] = true, true
	}
	commits, err := c.ListUnpushed(ctx, tip)
	if err != nil {
		return nil, err
	}
	copies := map[oid.ID]oid.ID{}
	for _, id := range commits {
		original, err := c.ReadCommit(id)
		if err != nil {
			return nil, err
		}
		parents := slices.Clone(original.Parents)
		for index, parent := range parents {
			parents[index] = cmp.Or(copies[parent], parent)
		}
		var inherited []File
		for path := range maps.Keys(isAffected) {
			files, err := c.LookUpVersions(path, id, getFirst(parents))
			if err != nil {
				return nil, err
			}
			if isOmitted[files[0]] {
				inherited = append(inherited, files[1])
			}
		}
		if len(inherited) == 0 && slices.Equal(parents, original.Parents) {
			continue
		}
		tree, err := c.ReplaceFiles(ctx, original.Tree, inherited)
		if err != nil {
			return nil, err
		}
		if copies[id], err = c.CopyCommit(ctx, original, tree, parents...); err != nil {
			return nil, err
		}
	}
	return copies, nil
}
