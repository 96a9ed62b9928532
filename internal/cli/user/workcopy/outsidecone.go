package workcopy

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
)

// recordSavesOutsideCone notes the saves over omitted versions while they are on disk. A pull, a stash or a wider cone removes that evidence.
func (c *Copy) recordSavesOutsideCone(ctx context.Context) error {
	if !c.IsSparse() || c.Head.IsZero() {
		return nil
	}
	cone, err := c.ReadCone(ctx)
	if errors.Is(err, ErrSparsePatterns) {
		return nil
	}
	if err != nil {
		return err
	}
	indexed, err := c.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool { return !cone.HasFile(file.Path) })
	if err != nil || len(indexed) == 0 {
		return err
	}
	committed, err := c.LookUpFiles(c.Head, slices.Collect(maps.Keys(indexed)))
	if err != nil {
		return err
	}
	return c.updateUnseenVersions(func(versions unseenVersions) error {
		committed = slices.DeleteFunc(committed, func(file File) bool {
			_, isKnown := versions[getVersion(file)]
			entry, isIndexed := indexed[file.Path]
			return isKnown || !isIndexed || !file.Mode.IsRegular() || (entry.ID == file.ID && !c.GetWorktree().IsStatusChanged(entry))
		})
		working, err := c.ReadWorkingFiles(ctx, listFilePaths(committed), false)
		if err != nil {
			return err
		}
		var edits []Difference
		for index, file := range working {
			if !file.IsAbsent() && file.ID != committed[index].ID {
				edits = append(edits, Difference{Old: committed[index], New: file})
			}
		}
		omitted, err := c.findOmittedVersions(ctx, edits)
		maps.Copy(versions, omitted)
		return err
	})
}

// keepEntriesOutsideCone makes each checked-out file outside the cone, except those in updated, look edited in the temporary
// tree of git. Git would otherwise set its bit skip-worktree, which hides a delete and drops the file's status.
func (c *Copy) keepEntriesOutsideCone(ctx context.Context, git gitcli.Runner, updated fileSnapshot) (keptPaths []string, _ error) {
	if !c.IsSparse() {
		return nil, nil
	}
	cone, err := c.ReadCone(ctx)
	if errors.Is(err, ErrSparsePatterns) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	indexed, err := c.GetWorktree().ListIndexedFiles(func(file worktree.IndexedFile) bool {
		_, isUpdated := updated[file.Path]
		return file.HasFileStatus() && !isUpdated && !cone.HasFile(file.Path)
	})
	if err != nil || len(indexed) == 0 {
		return nil, err
	}
	// A file at the path of an omitted entry would clear that bit.
	files, err := listCheckedOutFiles(ctx, git)
	for index := 0; index < len(files) && err == nil; index++ {
		if _, isKept := indexed[files[index].Path]; isKept {
			keptPaths = append(keptPaths, files[index].Path)
			err = os.MkdirAll(filepath.Join(git.Directory, filepath.FromSlash(files[index].Path)), 0o777)
		}
	}
	return keptPaths, err
}

// checkOutPartners writes, in the temporary tree of git, those of files that are on disk as the asset or the sidecar of one of
// keptPaths. Git omits them, and an editor would then generate another GUID for the asset, or delete the sidecar.
func (c *Copy) checkOutPartners(ctx context.Context, git gitcli.Runner, files []File, keptPaths []string) error {
	isKept, hasKeptSidecar := map[string]bool{}, map[string]bool{}
	for _, path := range keptPaths {
		if c.IsOnDisk(path) {
			isKept[path] = true
			hasKeptSidecar[filekey.GetGroupPath(path)] = hasKeptSidecar[filekey.GetGroupPath(path)] || chain.CanHaveGUID(path)
		}
	}
	var paths []string
	for _, file := range files {
		isPartner := hasKeptSidecar[file.Path] || chain.CanHaveGUID(file.Path) && isKept[filekey.GetGroupPath(file.Path)]
		if isPartner && file.Mode.IsRegular() && c.IsOnDisk(file.Path) {
			paths = append(paths, file.Path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	// The setting keeps the attributes files, which are written only for the filters, from counting as checked out.
	git = git.WithSetting("sparse.expectFilesOutsideOfPatterns", "true")
	if err := checkOutIndexedFiles(ctx, git, listAttributesPaths(paths), "--force"); err != nil {
		return err
	}
	git = git.WithInput(gitcli.JoinFields(paths))
	if err := git.Run(ctx, "update-index", "--no-skip-worktree", "-z", "--stdin"); err != nil {
		return err
	}
	return git.Run(ctx, "checkout-index", "--index", "--force", "-z", "--stdin")
}

// checkOutOmittedAttributes writes the attributes files that apply to paths and that the sparse checkout
// omits. Git 2.39 does not read those from the index, and would store an LFS file as a plain blob.
func (c *Copy) checkOutOmittedAttributes(ctx context.Context, paths []string) error {
	if !c.IsSparse() {
		return nil
	}
	cone, err := c.ReadCone(ctx)
	if errors.Is(err, ErrSparsePatterns) {
		return nil
	}
	if err != nil {
		return err
	}
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return cone.HasFile(path) || !c.IsOnDisk(path) })
	files, err := c.LookUpFiles(c.Head, listAttributesPaths(paths))
	files = slices.DeleteFunc(files, func(file File) bool { return file.IsAbsent() || cone.HasFile(file.Path) || c.IsOnDisk(file.Path) })
	if err != nil || len(files) == 0 {
		return err
	}
	// The index may have lost one to a staged move.
	return checkOutIndexedFiles(ctx, c.Git, listFilePaths(files))
}

// checkOutIndexedFiles writes those of paths that the index has, also outside the cone, and leaves the index unchanged.
func checkOutIndexedFiles(ctx context.Context, git gitcli.Runner, paths []string, options ...string) error {
	staged, err := git.Read(ctx, append([]string{"--literal-pathspecs", "ls-files", "-z", "--"}, paths...)...)
	if err != nil {
		return err
	}
	return git.WithInput(staged).Run(ctx, append([]string{"checkout-index", "--ignore-skip-worktree-bits", "-z"}, append(options, "--stdin")...)...)
}
