package checkout

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// UnmergedError reports conflicts that are not marked as resolved, such as those
// that "git stash pop" leaves.
type UnmergedError struct {
	Paths []string
	// UnmergeablePaths are those of Paths that no text editor can resolve.
	UnmergeablePaths []string
}

// RefuseUnmergedPaths returns an *UnmergedError for paths, or nil if there are none.
func RefuseUnmergedPaths(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	hasAttribute, err := snapshot.FindUnmergeable(ctx, repo, paths)
	if err != nil {
		return err
	}
	isText := func(path string) bool { return !hasAttribute[path] && !snapshot.IsBinaryOnDisk(repo, path) }
	return &UnmergedError{Paths: paths, UnmergeablePaths: slices.DeleteFunc(slices.Clone(paths), isText)}
}

// Error lists the paths.
func (e *UnmergedError) Error() string {
	return "unresolved conflicts in " + strings.Join(e.Paths, ", ")
}

// CommitChanges makes the commit of plan, if that has a change. It fails if another program has changed HEAD or the index since the plan.
// Unless a hook may still refuse the commit, it passes the files that the plan has read to onStored, before it writes the index.
func CommitChanges(ctx context.Context, repo *gitrepo.Repository, plan CommitPlan, message string, onStored func([]trees.File)) error {
	if len(plan.Files) == 0 && len(plan.edits) == 0 {
		return plan.requireBaseline(ctx, repo, plan.index)
	}
	if err := writeOmittedAttributes(ctx, repo, plan.index, plan.edits); err != nil {
		return err
	}
	if len(plan.Files) == 0 { // Staging a file can also undo its change.
		return stagePlan(ctx, repo, plan, func() error { return nil })
	}
	if needsGitCommit(repo) {
		return runGitCommit(ctx, repo, plan, message)
	}
	onStored(sliceutil.MapSlice(plan.edits, snapshot.GetFile))
	return writeCommit(ctx, repo, plan, message)
}

// stagePlan gives the index the edits of plan. It calls finish after that, and before the hook of the index.
func stagePlan(ctx context.Context, repo *gitrepo.Repository, plan CommitPlan, finish func() error) error {
	update, err := snapshot.BeginIndexUpdate(ctx, repo)
	if err != nil {
		return err
	}
	defer update.Release()
	if err := plan.requireBaseline(ctx, repo, update.Index); err != nil {
		return err
	}
	if err := plan.refuseRestoredFiles(repo, update.Index); err != nil {
		return err
	}
	if len(plan.edits) == 0 {
		return finish()
	}
	if err := update.Commit(plan.edits, oid.Zero); err != nil {
		return err
	}
	if err := finish(); err != nil {
		return err
	}
	snapshot.RunIndexHook(ctx, repo, false)
	return nil
}

// StagePaths gives the index the working tree's version of each of paths.
func StagePaths(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	files, err := snapshot.ExamineFiles(ctx, repo, paths, true)
	if err != nil {
		return err
	}
	return StageFiles(ctx, repo, files, oid.Zero)
}

// StageFiles gives the index files, which snapshot.ExamineFiles has stored, and clears their flags. A file that was
// saved since then shows as modified. tree is the stored tree that the new index is most similar to, or zero for that of HEAD.
func StageFiles(ctx context.Context, repo *gitrepo.Repository, files []snapshot.WorkingFile, tree oid.ID) error {
	index, err := snapshot.ReadIndex(repo)
	if err != nil || len(files) == 0 {
		return err
	}
	var edits []gitindex.Entry
	var submodulePaths []string
	for _, file := range files {
		if err := requireStageablePath(file.File); err != nil {
			return err
		}
		if index.Find(file.Path).Mode == object.ModeGitlink && file.Info != nil && file.Info.IsDir() {
			submodulePaths = append(submodulePaths, file.Path)
		} else {
			edits = append(edits, snapshot.NewEntry(file.File))
		}
	}
	if err := writeOmittedAttributes(ctx, repo, index, edits); err != nil {
		return err
	}
	if err := snapshot.UpdateIndex(ctx, repo, edits, tree); err != nil || len(submodulePaths) == 0 {
		return err
	}
	return repo.Git.WithInput(gitcli.JoinFields(submodulePaths)).Run(ctx, "update-index", "-z", "--stdin")
}

func requireStageablePath(file trees.File) error {
	if name := object.FindGitDirectory(file.Path); name != "" && !file.IsAbsent() {
		return fmt.Errorf("cannot stage %q, because some file systems take %q for .git", file.Path, name)
	}
	return nil
}

// writeOmittedAttributes checks out the attributes files of edits that the sparse checkout omits.
// Git 2.39 reads none of those, and would take an LFS file below one for modified.
func writeOmittedAttributes(ctx context.Context, repo *gitrepo.Repository, index *gitindex.Index, edits []gitindex.Entry) error {
	var presentPaths []string
	for _, edit := range edits {
		if edit.Mode != 0 {
			presentPaths = append(presentPaths, edit.Path)
		}
	}
	write := treeWrite{index: index}
	for _, path := range lfsfiles.ListAttributesPaths(presentPaths) {
		entry, err := index.LookUp(path, repo.Objects.ReadTree)
		if err != nil {
			return err
		}
		if entry.SkipWorktree && snapshot.IsSparse(repo) && !repo.IsOnDisk(path) {
			write.addFile(snapshot.GetFile(entry))
		}
	}
	if len(write.files) == 0 {
		return nil
	}
	return applyWrite(ctx, repo, write)
}
