package workcopy

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/chain/filekey"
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
	copies, err := c.copyWithoutVersions(ctx, tip, versions, func(_ context.Context, _, parentCopy oid.ID, files []File) ([]File, error) {
		return c.LookUpFiles(parentCopy, listFilePaths(files))
	})
	return cmp.Or(copies[tip], tip), err
}

// CopyWithoutLostVersions is OmitVersions, except that a move keeps its asset's earlier version. It returns the copy of each commit that changes.
func (c *Copy) CopyWithoutLostVersions(ctx context.Context, tip oid.ID, versions []File) (map[oid.ID]oid.ID, error) {
	return c.copyWithoutVersions(ctx, tip, versions, c.listEarlierVersions)
}

func (c *Copy) copyWithoutVersions(
	ctx context.Context, tip oid.ID, versions []File,
	listReplacements func(ctx context.Context, commit, parentCopy oid.ID, files []File) ([]File, error),
) (map[oid.ID]oid.ID, error) {
	isOmitted, isAffected := map[File]bool{}, map[string]bool{}
	for _, version := range versions {
		isOmitted[version], isAffected[version.Path] = true, true
	}
	affectedPaths := slices.Collect(maps.Keys(isAffected))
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
		files, err := c.LookUpFiles(id, affectedPaths)
		if err != nil {
			return nil, err
		}
		inherited, err := listReplacements(ctx, id, getFirst(parents), slices.DeleteFunc(files, func(file File) bool { return !isOmitted[file] }))
		if err != nil {
			return nil, err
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

// listEarlierVersions returns, at the path of each of files, the version that parentCopy has of the asset that commit has there.
func (c *Copy) listEarlierVersions(ctx context.Context, commit, parentCopy oid.ID, files []File) ([]File, error) {
	if len(files) == 0 {
		return nil, nil
	}
	filesByKey := map[filekey.Key]File{}
	for _, file := range files {
		filesByKey[filekey.FromPath(file.Path)] = file
	}
	sources, err := c.mapMovedPaths(ctx, commit, false, func(key filekey.Key) bool { return !filesByKey[key].IsAbsent() })
	earlier := make([]File, len(files))
	for index := 0; index < len(files) && err == nil; index++ {
		filePath := files[index].Path
		source := cmp.Or(sources[filekey.FromPath(filePath)]...)
		// A source whose redirector is omitted gets the asset back.
		if key := filekey.FromPath(source); !filesByKey[key].IsAbsent() && len(sources[key]) == 0 {
			source = ""
		}
		if earlier[index], err = c.LookUpFile(parentCopy, cmp.Or(source, filePath)); source != "" {
			earlier[index].Path = filePath
		}
	}
	return earlier, err
}
