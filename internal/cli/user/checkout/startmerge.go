package checkout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// oursMarkerPattern matches the first conflict marker as "git merge-tree" labels it.
var oursMarkerPattern = regexp.MustCompile(`(?m)^(<{7,}) [0-9a-f]{40}\b`)

// StartMerge writes draft, a merge or squash of theirs whose first parent is HEAD, to the working tree
// as an unfinished merge, and leaves textConflicts to the user. CheckStartMerge must have accepted it.
func StartMerge(ctx context.Context, repo *gitrepo.Repository, draft, theirs oid.ID, textConflicts []string) error {
	commit, err := repo.Objects.ReadCommit(draft)
	if err != nil {
		return err
	}
	stages, err := listConflictStages(ctx, repo, theirs, textConflicts)
	if err != nil {
		return err
	}
	tree, conflicts, err := labelConflicts(repo, commit.Tree, textConflicts)
	if err != nil {
		return err
	}
	write, err := planUpdate(ctx, repo, tree, snapshot.Inventory{})
	if err != nil {
		return err
	}
	// The user must be able to edit a conflict outside the sparse checkout too.
	filesByPath := snapshot.IndexByPath(write.files)
	for _, file := range conflicts {
		if _, isUpdated := filesByPath[file.Path]; isUpdated || !repo.IsOnDisk(file.Path) {
			filesByPath[file.Path] = file
		}
	}
	write.files = slices.Collect(maps.Values(filesByPath))
	write.entries = append(slices.DeleteFunc(write.entries, func(entry gitindex.Entry) bool { return slices.Contains(textConflicts, entry.Path) }), stages...)
	// The LFS cache may lack the objects of the replaced files, which an abort needs offline.
	replacedPaths := slices.DeleteFunc(snapshot.ListFilePaths(write.files), func(path string) bool { return !repo.IsOnDisk(path) })
	if _, err := snapshot.ExamineFiles(ctx, repo, replacedPaths, true); err != nil {
		return err
	}
	write.finish = func() error { return writeMergeState(context.WithoutCancel(ctx), repo, commit) }
	write.undoFinish = func() error { return removeMergeState(repo) }
	return applyWrite(ctx, repo, write)
}

// labelConflicts names this branch's side HEAD in the markers of paths. It returns the new tree, and its files at paths.
func labelConflicts(repo *gitrepo.Repository, tree oid.ID, paths []string) (oid.ID, []trees.File, error) {
	var files []trees.File
	var contents [][]byte
	for _, path := range paths {
		file, err := repo.Trees.LookUpInTree(tree, path)
		if err != nil {
			return oid.Zero, nil, err
		}
		if !file.Mode.IsBlob() {
			continue
		}
		content, err := repo.Objects.ReadBlob(file.ID)
		if err != nil {
			return oid.Zero, nil, err
		}
		files, contents = append(files, file), append(contents, oursMarkerPattern.ReplaceAll(content, []byte("$1 HEAD")))
	}
	ids, err := repo.Objects.Write(object.TypeBlob, contents...)
	if err != nil {
		return oid.Zero, nil, err
	}
	for index, id := range ids {
		files[index].ID = id
	}
	tree, err = repo.Trees.ReplaceFiles(tree, files)
	return tree, files, err
}

// listConflictStages returns the edits of the index that make paths unmerged in a merge of theirs into HEAD.
func listConflictStages(ctx context.Context, repo *gitrepo.Repository, theirs oid.ID, paths []string) (entries []gitindex.Entry, _ error) {
	merge, err := rewrite.MergeCommits(ctx, repo, repo.Head, theirs)
	if err != nil {
		return nil, err
	}
	stagesByPath := map[string][]gitindex.Entry{}
	for _, record := range merge.Stages {
		// A record is "MODE ID STAGE<tab>PATH".
		fields, path, _ := strings.Cut(record, "\t")
		entry, blob := gitindex.Entry{Path: path}, ""
		_, scanError := fmt.Sscanf(fields, "%o %s %d", &entry.Mode, &blob, &entry.Stage)
		if entry.ID, err = oid.Parse(blob); cmp.Or(scanError, err) != nil {
			return nil, fmt.Errorf("invalid record %q in the output of git merge-tree", record)
		}
		stagesByPath[path] = append(stagesByPath[path], entry)
	}
	for _, path := range paths {
		if entries = append(entries, stagesByPath[path]...); len(stagesByPath[path]) > 0 {
			continue
		}
		// Git's own merge has no conflict at this path.
		versions, err := repo.Trees.LookUpVersions(path, merge.Base, repo.Head, theirs)
		if err != nil {
			return nil, err
		}
		for position, version := range versions {
			entries = append(entries, gitindex.Entry{Path: path, Mode: version.Mode, ID: version.ID, Stage: uint8(position + 1)})
		}
	}
	return entries, nil
}

// writeMergeState writes the files from which "git commit" takes the message and the second parent of draft.
func writeMergeState(ctx context.Context, repo *gitrepo.Repository, draft *object.Commit) error {
	files := [][2]string{{"SQUASH_MSG", draft.Message}}
	if len(draft.Parents) > 1 {
		files = [][2]string{{"MERGE_MSG", draft.Message}, {"MERGE_MODE", "no-ff"}, {"MERGE_HEAD", gitrepo.FormatIDLines(draft.Parents[1:])}}
	}
	for _, file := range files {
		if err := injectFault(repo); err != nil {
			return err
		}
		if err := atomicfile.WriteFile(filepath.Join(repo.GitDirectory, file[0]), []byte(file[1]), 0o666); err != nil {
			return err
		}
	}
	return errors.Join(repo.Git.Run(ctx, "update-ref", "ORIG_HEAD", repo.Head.String()),
		recordMergeDraft(repo, draft.Tree, repo.GetMergeHead()))
}

// removeMergeState removes the files of writeMergeState that show an unfinished merge.
func removeMergeState(repo *gitrepo.Repository) (err error) {
	for _, name := range []string{"MERGE_HEAD", "MERGE_MODE", "MERGE_MSG", "SQUASH_MSG"} {
		err = errors.Join(err, gitrepo.IgnoreAbsence(os.Remove(filepath.Join(repo.GitDirectory, name))))
	}
	return err
}

// CheckStartMerge returns a *BlockedError for the uncommitted changes that are in
// the way of StartMerge: staged ones, and those to resolvedPaths. PrepareUpdate
// misses a resolved path that keeps the content of HEAD.
func CheckStartMerge(ctx context.Context, repo *gitrepo.Repository, resolvedPaths []string) error {
	changes, err := snapshot.ListChanges(ctx, repo)
	isResolved := pathspec.MatchFiles(resolvedPaths)
	blockedPaths := snapshot.ListChangedPaths(changes, func(change snapshot.Change) bool {
		return change.IsStaged || (!change.IsMissing && isResolved(change.Path))
	})
	if len(blockedPaths) > 0 {
		return &BlockedError{Paths: blockedPaths}
	}
	return err
}
