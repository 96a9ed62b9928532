package treemerge

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// maxTextSize is the size in bytes above which a file is not merged by lines.
const maxTextSize = 16 << 20

// mergeText merges change into current with "git merge-file".
func (m Merger) mergeText(ctx context.Context, change gitstore.Change, current gitstore.Entry) (gitstore.Entry, error) {
	overlap := &OverlapError{Path: change.Path}
	if !m.MergesText || !current.Mode.IsRegular() || change.Old.Mode != current.Mode || change.New.Mode != current.Mode {
		return gitstore.Entry{}, overlap
	}
	for _, commit := range m.AttributeCommits {
		if err := m.checkMergeAttribute(ctx, commit, change.Path); err != nil {
			return gitstore.Entry{}, err
		}
	}
	directory, err := os.MkdirTemp("", "causald-merge-")
	if err != nil {
		return gitstore.Entry{}, err
	}
	defer os.RemoveAll(directory)
	command := exec.CommandContext(ctx, "git", "merge-file", "--stdout", "--quiet")
	command.Dir, command.Env = directory, []string{"GIT_CONFIG_NOSYSTEM=1", "GIT_CEILING_DIRECTORIES=" + filepath.Dir(directory)}
	for index, entry := range []gitstore.Entry{current, change.Old, change.New} {
		content, isText, err := m.readText(entry)
		if err != nil {
			return gitstore.Entry{}, err
		}
		if !isText {
			return gitstore.Entry{}, overlap
		}
		name := strconv.Itoa(index)
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			return gitstore.Entry{}, err
		}
		command.Args = append(command.Args, name)
	}
	merged, err := command.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return gitstore.Entry{}, overlap
	}
	if err != nil {
		return gitstore.Entry{}, fmt.Errorf("merge %q: %w", change.Path, err)
	}
	id, err := m.Workspace.WriteObject(object.TypeBlob, merged)
	return gitstore.Entry{Mode: current.Mode, ID: id}, err
}

// checkMergeAttribute returns an *OverlapError unless the attributes in commit select one of Git's line merges for path.
func (m Merger) checkMergeAttribute(ctx context.Context, commit oid.ID, path string) error {
	files, err := m.Workspace.ListAttributeFiles(ctx, commit)
	if err != nil {
		return err
	}
	overlap := &OverlapError{Path: path}
	var applicable []gitattr.File
	var totalSize int64
	for _, file := range files {
		if !strings.HasPrefix(path, strings.TrimSuffix(file.Path, gitattr.FileName)) {
			continue
		}
		size, err := m.Workspace.GetSize(file.ID)
		if err != nil {
			return err
		}
		if totalSize += size; totalSize > gitattr.MaxTotalSize {
			return overlap
		}
		content, err := m.Workspace.ReadBlob(file.ID)
		if err != nil {
			return err
		}
		applicable = append(applicable, gitattr.File{Path: file.Path, Content: content})
	}
	matcher, err := gitattr.NewMatcher(applicable)
	lineMergeStates := []gitattr.State{gitattr.Unspecified, gitattr.Set, "=text", "=union"}
	if err != nil || !slices.Contains(lineMergeStates, matcher.Lookup(filekey.FromPath(path)).Merge) {
		return overlap
	}
	return nil
}

func (m Merger) readText(entry gitstore.Entry) (content []byte, isText bool, err error) {
	size, err := m.Workspace.GetSize(entry.ID)
	if err != nil || size > maxTextSize {
		return nil, false, err
	}
	class, err := m.Workspace.ClassifyBlob(entry.ID)
	if err != nil || class.Kind != gitstore.BlobText {
		return nil, false, err
	}
	content, err = m.Workspace.ReadBlob(entry.ID)
	return content, true, err
}
