package workcopy

import (
	"context"
	"errors"
	"maps"
	"slices"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// RecordEditsBeforeSetup records the unseen versions that were replaced while the clone had no index hook.
// Staging has erased the index's evidence, so it takes each edit for unseen that no fact proves to be based on its version.
func (c *Copy) RecordEditsBeforeSetup(ctx context.Context) error {
	if c.Head.IsZero() {
		return nil
	}
	found, err := c.findEditsOfAbsentContent(ctx)
	if err == nil {
		err = c.addUnrecordedResolutions(ctx, found)
	}
	if err != nil || len(found) == 0 {
		return err
	}
	return c.updateUnseenVersions(func(versions unseenVersions) error {
		maps.Copy(found, versions)
		maps.Copy(versions, found)
		return nil
	})
}

// findEditsOfAbsentContent returns the versions that a staged or unpushed edit replaces outside
// the sparse checkout, or whose LFS object the clone lacks.
func (c *Copy) findEditsOfAbsentContent(ctx context.Context) (unseenVersions, error) {
	staged, err := c.listStagedFiles(ctx, c.gitDirectory)
	if err != nil {
		return nil, err
	}
	edits, err := c.listOwnEdits(ctx, listFilePaths(staged), c.Head)
	if err != nil {
		return nil, err
	}
	edits = slices.DeleteFunc(edits, func(edit Difference) bool {
		return !edit.Old.Mode.IsRegular() || edit.New.Mode == 0 || edit.New.ID == edit.Old.ID
	})
	replaced := make([]File, len(edits))
	for index, edit := range edits {
		replaced[index] = edit.Old
	}
	cone, err := c.ReadCone(ctx)
	if errors.Is(err, ErrSparsePatterns) {
		cone = Cone{""}
	} else if err != nil {
		return nil, err
	}
	_, pointers, err := c.selectLocalBlobs(ctx, replaced)
	found := unseenVersions{}
	for _, edit := range edits {
		pointer, isPointer := pointers[edit.Old.ID]
		if c.IsSparse() && !cone.HasFile(edit.Old.Path) || isPointer && pointer.Size > 0 && !c.GetLFSStore().HasObject(pointer) {
			found[getVersion(edit.Old)] = unseenVersion{EditID: edit.New.ID}
		}
	}
	return found, err
}

// addUnrecordedResolutions adds the incoming version of each unmergeable file that an unpushed merge gives new content.
// That content may be an uncommitted edit from before the merge, which Git has left in place at the conflict.
func (c *Copy) addUnrecordedResolutions(ctx context.Context, versions unseenVersions) error {
	merges, err := c.ListUnpushed(ctx, c.Head, "--merges")
	if err != nil {
		return err
	}
	for _, merge := range merges {
		// With "-c", Git lists only the files that differ from every parent.
		output, err := c.Git.Read(ctx, "diff-tree", "-r", "-c", "-z", "--name-only", "--no-commit-id", merge.String())
		if err != nil {
			return err
		}
		if err := c.addResolutions(ctx, merge, gitcli.SplitFields(output), versions); err != nil {
			return err
		}
	}
	return nil
}

func (c *Copy) addResolutions(ctx context.Context, merge oid.ID, paths []string, versions unseenVersions) error {
	commit, err := c.ReadCommit(merge)
	if err != nil {
		return err
	}
	isUnmergeable, err := c.FindUnmergeableOnDisk(ctx, paths)
	if err != nil {
		return err
	}
	for _, path := range paths {
		files, err := c.LookUpVersions(path, merge, commit.Parents[1])
		if err != nil {
			return err
		}
		if merged, incoming := files[0], files[1]; isUnmergeable[path] && !merged.IsAbsent() && !incoming.IsAbsent() {
			versions[getVersion(incoming)] = unseenVersion{EditID: merged.ID, IsSeen: true}
		}
	}
	return nil
}
