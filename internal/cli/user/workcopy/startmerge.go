package workcopy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// oursMarkerPattern matches the first conflict marker as "git merge-tree" labels it.
var oursMarkerPattern = regexp.MustCompile(`(?m)^(<{7,}) [0-9a-f]{40}\b`)

// StartMerge writes draft, a merge or squash of theirs whose first parent is HEAD, to the working tree
// as an unfinished merge, and leaves textConflicts to the user. CheckStartMerge must have accepted it.
func (c *Copy) StartMerge(ctx context.Context, draft, theirs oid.ID, textConflicts []string) error {
	commit, err := c.ReadCommit(draft)
	if err != nil {
		return err
	}
	stages, err := c.listConflictStages(ctx, theirs, textConflicts)
	if err != nil {
		return err
	}
	tree, conflicts, err := c.labelConflicts(ctx, commit.Tree, textConflicts)
	if err != nil {
		return err
	}
	write, err := c.planUpdate(ctx, tree, Inventory{})
	if err != nil {
		return err
	}
	checkOutDraft := write.checkOut
	write.checkOut = func(git gitcli.Runner) ([]File, error) {
		files, err := checkOutDraft(git)
		if err != nil {
			return nil, err
		}
		// The user must be able to edit a conflict outside the sparse checkout too.
		filesByPath := indexByPath(files)
		conflicts = slices.DeleteFunc(conflicts, func(file File) bool { return filesByPath[file.Path] != file && c.IsOnDisk(file.Path) })
		maps.Copy(filesByPath, indexByPath(conflicts))
		if err := checkOutFiles(ctx, git, conflicts); err != nil {
			return nil, err
		}
		return slices.Collect(maps.Values(filesByPath)), setIndexRecords(ctx, git, stages)
	}
	write.finish = func() error { return c.writeMergeState(context.WithoutCancel(ctx), commit) }
	return c.applyWrite(ctx, write)
}

// labelConflicts names this branch's side HEAD in the markers of paths. It returns the new tree, and its files at paths.
func (c *Copy) labelConflicts(ctx context.Context, tree oid.ID, paths []string) (oid.ID, []File, error) {
	var files []File
	var contents [][]byte
	for _, path := range paths {
		file, err := c.LookUpInTree(tree, path)
		if err != nil {
			return oid.Zero, nil, err
		}
		if !file.Mode.IsBlob() {
			continue
		}
		content, err := c.objects.read(c.Git, file.ID, object.TypeBlob)
		if err != nil {
			return oid.Zero, nil, err
		}
		files, contents = append(files, file), append(contents, oursMarkerPattern.ReplaceAll(content, []byte("$1 HEAD")))
	}
	ids, err := c.writeObjects(ctx, object.TypeBlob, contents...)
	if err != nil {
		return oid.Zero, nil, err
	}
	for index, id := range ids {
		files[index].ID = id
	}
	tree, err = c.ReplaceFiles(ctx, tree, files)
	return tree, files, err
}

// listConflictStages returns the index records that make paths unmerged in a merge of theirs into HEAD.
func (c *Copy) listConflictStages(ctx context.Context, theirs oid.ID, paths []string) ([]string, error) {
	merge, err := c.MergeCommits(ctx, c.Head, theirs)
	if err != nil {
		return nil, err
	}
	stagesByPath := map[string][]string{}
	for _, record := range merge.stages {
		_, path, _ := strings.Cut(record, "\t")
		stagesByPath[path] = append(stagesByPath[path], record)
	}
	var records []string
	for _, path := range paths {
		records = append(append(records, "0 "+oid.Zero.String()+"\t"+path), stagesByPath[path]...)
		if len(stagesByPath[path]) > 0 {
			continue
		}
		// Git's own merge has no conflict at this path.
		versions, err := c.LookUpVersions(path, merge.Base, c.Head, theirs)
		if err != nil {
			return nil, err
		}
		for index, version := range versions {
			if !version.IsAbsent() {
				records = append(records, fmt.Sprintf("%o %s %d\t%s", uint32(version.Mode), version.ID, index+1, path))
			}
		}
	}
	return records, nil
}

// writeMergeState writes the files from which "git commit" takes the message and the second parent of draft.
func (c *Copy) writeMergeState(ctx context.Context, draft *object.Commit) error {
	files := [][2]string{{"SQUASH_MSG", draft.Message}}
	if len(draft.Parents) > 1 {
		files = [][2]string{{"MERGE_MSG", draft.Message}, {"MERGE_MODE", "no-ff"}, {"MERGE_HEAD", formatIDLines(draft.Parents[1:])}}
	}
	for _, file := range files {
		if err := atomicfile.WriteFile(filepath.Join(c.gitDirectory, file[0]), []byte(file[1]), 0o666); err != nil {
			return err
		}
	}
	return errors.Join(c.Git.Run(ctx, "update-ref", "ORIG_HEAD", c.Head.String()),
		c.recordMergeDraft(draft.Tree, c.GetMergeHead()))
}
