package snapshot

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/oid"
)

// RecordEditsBeforeSetup records the unmaterialized versions that were replaced while the clone had no index hook.
// Staging has erased the index's evidence, so it takes each edit for unmaterialized that no fact proves to be based on its version.
func RecordEditsBeforeSetup(ctx context.Context, repo *gitrepo.Repository) error {
	if repo.Head.IsZero() {
		return nil
	}
	found, err := findEditsOfAbsentContent(ctx, repo)
	if err == nil {
		err = addUnrecordedResolutions(ctx, repo, found)
	}
	if err != nil || len(found) == 0 {
		return err
	}
	return updateUnmaterializedVersions(repo, func(versions unmaterializedVersions) error {
		maps.Copy(found, versions)
		maps.Copy(versions, found)
		return nil
	})
}

// findEditsOfAbsentContent returns the versions that a staged or unpushed edit replaces outside
// the sparse checkout, or whose LFS object the clone lacks.
func findEditsOfAbsentContent(ctx context.Context, repo *gitrepo.Repository) (unmaterializedVersions, error) {
	staged, err := lfsfiles.ListStagedFiles(ctx, repo, repo.GitDirectory)
	if err != nil {
		return nil, err
	}
	edits, err := listOwnEdits(ctx, repo, ListFilePaths(staged), repo.Head)
	if err != nil {
		return nil, err
	}
	edits = slices.DeleteFunc(edits, func(edit trees.Difference) bool {
		return !edit.Old.Mode.IsRegular() || edit.New.Mode == 0 || edit.New.ID == edit.Old.ID
	})
	cone, err := pathspec.ReadConeOrAll(repo)
	found := unmaterializedVersions{}
	for _, edit := range edits {
		if !cone.HasFile(edit.Old.Path) || lacksLFSObject(repo, edit.Old.ID) {
			found[GetVersion(edit.Old)] = unmaterializedVersion{EditID: edit.New.ID}
		}
	}
	return found, err
}

// addUnrecordedResolutions adds the incoming version of each unmergeable file that an unpushed merge gives new content.
// That content may be an uncommitted edit from before the merge, which Git has left in place at the conflict.
func addUnrecordedResolutions(ctx context.Context, repo *gitrepo.Repository, versions unmaterializedVersions) error {
	merges, err := history.ListUnpushedMerges(ctx, repo, repo.Head)
	if err != nil {
		return err
	}
	for _, merge := range merges {
		paths, err := repo.ListOwnPaths(merge)
		if err != nil {
			return err
		}
		if err := addResolutions(ctx, repo, merge, paths, versions); err != nil {
			return err
		}
	}
	return nil
}

func addResolutions(ctx context.Context, repo *gitrepo.Repository, merge oid.ID, paths []string, versions unmaterializedVersions) error {
	commit, err := repo.Objects.ReadCommit(merge)
	if err != nil {
		return err
	}
	isUnmergeable, err := FindUnmergeableOnDisk(ctx, repo, paths)
	if err != nil {
		return err
	}
	for _, path := range paths {
		files, err := repo.Trees.LookUpVersions(path, merge, commit.Parents[1])
		if err != nil {
			return err
		}
		if merged, incoming := files[0], files[1]; isUnmergeable[path] && !merged.IsAbsent() && !incoming.IsAbsent() {
			versions[GetVersion(incoming)] = unmaterializedVersion{EditID: merged.ID, IsSeen: true}
		}
	}
	return nil
}
