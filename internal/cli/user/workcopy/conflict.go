package workcopy

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

const (
	// binaryProbeSize is the length of the prefix in which a NUL byte makes a file binary for Git.
	binaryProbeSize = 8000
	// maxCommittedTextSize is the size in bytes of the largest committed file that is searched for markers.
	maxCommittedTextSize = 64 << 20
)

// UnmergedFile is a conflict in the index. A side that lacks the file is absent.
type UnmergedFile struct{ Base, Ours, Theirs File }

// ListUnmerged returns the conflicts in the index by path.
func (c *Copy) ListUnmerged(ctx context.Context) (map[string]UnmergedFile, error) {
	output, err := c.Git.Read(ctx, "ls-files", "--unmerged", "--sparse", "-z")
	if err != nil {
		return nil, err
	}
	unmerged := map[string]UnmergedFile{}
	for _, record := range gitcli.SplitFields(output) {
		// A record is "mode id stage<tab>path".
		header, path, _ := strings.Cut(record, "\t")
		fields := strings.Fields(header)
		if len(fields) != 3 {
			return nil, fmt.Errorf("invalid record %q in the list of unmerged files", record)
		}
		file, err := parseFile(path, fields[0], fields[1])
		if err != nil {
			return nil, err
		}
		conflict := cmp.Or(unmerged[path], UnmergedFile{Ours: File{Path: path}, Theirs: File{Path: path}})
		switch fields[2] {
		case "1":
			conflict.Base = file
		case "2":
			conflict.Ours = file
		case "3":
			conflict.Theirs = file
		}
		unmerged[path] = conflict
	}
	return unmerged, nil
}

// RestoreFiles gives the index and the working tree the entries that tree has for the paths of
// replaced, and removes the paths that it lacks. It clears their conflicts.
func (c *Copy) RestoreFiles(ctx context.Context, tree oid.ID, replaced Inventory) error {
	return c.restoreFilesWith(ctx, tree, replaced, func(git gitcli.Runner) gitcli.Runner { return git })
}

// restoreFilesWith is RestoreFiles with the runner that configureGit returns for the checkout.
func (c *Copy) restoreFilesWith(ctx context.Context, tree oid.ID, replaced Inventory, configureGit func(gitcli.Runner) gitcli.Runner) error {
	var absent []File
	present := map[string]File{}
	for _, path := range listFilePaths(replaced.ListWorkingFiles()) {
		file, err := c.LookUpInTree(tree, path)
		if err != nil {
			return err
		}
		if file.IsAbsent() || file.Path != path {
			absent = append(absent, File{Path: path})
		}
		if !file.IsAbsent() {
			present[file.Path] = file
			c.addToSnapshot(replaced.snapshot, file.Path)
		}
	}
	return c.applyWrite(ctx, treeWrite{tree: tree, snapshot: replaced.snapshot, checkOut: func(git gitcli.Runner) ([]File, error) {
		if err := setIndexEntries(ctx, git, absent); err != nil {
			return nil, err
		}
		return slices.AppendSeq(absent, maps.Values(present)), checkOutFiles(ctx, configureGit(git), slices.Collect(maps.Values(present)))
	}})
}

// checkOutFiles stages and writes files, also those outside a sparse checkout.
func checkOutFiles(ctx context.Context, git gitcli.Runner, files []File) error {
	if err := setIndexEntries(ctx, git, files); err != nil || len(files) == 0 {
		return err
	}
	return git.WithInput(gitcli.JoinFields(listFilePaths(files))).Run(ctx, "checkout-index", "--force", "--index", "-z", "--stdin")
}

// RestoreConflicts gives each unmerged file of replaced this branch's version, or the other side's if only that has one.
// The conflicts stay in the index.
func (c *Copy) RestoreConflicts(ctx context.Context, replaced Inventory) error {
	unmerged, err := c.ListUnmerged(ctx)
	if err != nil {
		return err
	}
	return c.applyWrite(ctx, treeWrite{snapshot: replaced.snapshot, checkOut: func(git gitcli.Runner) (files []File, _ error) {
		for _, path := range listFilePaths(replaced.ListWorkingFiles()) {
			side, file := "--ours", unmerged[path].Ours
			if file.IsAbsent() {
				side, file = "--theirs", unmerged[path].Theirs
			}
			if err := git.Run(ctx, "checkout", "--quiet", side, "--", ":(literal)"+path); err != nil {
				return nil, err
			}
			files = append(files, file)
		}
		return files, nil
	}})
}

// ReadWorkingFiles returns the entries that committing paths would store. With isStored it also stores their blobs.
func (c *Copy) ReadWorkingFiles(ctx context.Context, paths []string, isStored bool) ([]File, error) {
	var options []string
	if isStored {
		options = []string{"-w"}
	}
	files := make([]File, len(paths))
	var regularPaths []string
	for index, path := range paths {
		files[index].Path = path
		info, err := c.GetWorktree().Lstat(path)
		switch {
		case !worktree.MayExist(err):
		case err != nil:
			return nil, err
		case info.IsDir():
		case info.Mode().IsRegular():
			files[index].Mode, regularPaths = object.ModeFile, append(regularPaths, path)
		default:
			target, err := os.Readlink(c.GetAbsolutePath(path))
			if err != nil {
				return nil, err
			}
			id, err := readID(ctx, c.Git.WithInput(target), append([]string{"hash-object", "--stdin"}, options...)...)
			if err != nil {
				return nil, err
			}
			files[index].Mode, files[index].ID = object.ModeSymlink, id
		}
	}
	if len(regularPaths) == 0 {
		return files, nil
	}
	ids, err := c.HashFiles(ctx, regularPaths, options...)
	if err != nil {
		return nil, err
	}
	for index := range files {
		if files[index].Mode == object.ModeFile {
			files[index].ID, ids = ids[0], ids[1:]
		}
	}
	return files, nil
}

// HasWorkingMarkers reports whether the file on disk is text with conflict markers.
func (c *Copy) HasWorkingMarkers(path string) bool {
	return c.testWorkingFile(path, hasConflictMarkers)
}

// testWorkingFile returns false unless path is a readable regular file.
func (c *Copy) testWorkingFile(path string, isMatch func(content io.Reader) bool) bool {
	if info, err := c.GetWorktree().Lstat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(c.GetAbsolutePath(path))
	if err != nil {
		return false
	}
	defer file.Close()
	return isMatch(file)
}

// HasCommittedMarkers is like HasWorkingMarkers for the content that a checkout of file would write.
func (c *Copy) HasCommittedMarkers(ctx context.Context, file File) (bool, error) {
	if !file.Mode.IsRegular() {
		return false, nil
	}
	content, err := c.ReadSmallFile(ctx, file, maxCommittedTextSize)
	return hasConflictMarkers(bytes.NewReader(content)), err
}

// hasConflictMarkers looks for lines that start with each of Git's three markers, in order.
func hasConflictMarkers(content io.Reader) bool {
	reader := bufio.NewReaderSize(content, binaryProbeSize)
	if isBinary(reader) {
		return false
	}
	markers := []string{"<<<<<<< ", "=======", ">>>>>>> "}
	for isLineStart := true; len(markers) > 0; {
		line, isPartial, err := reader.ReadLine()
		if err != nil {
			return false
		}
		if isLineStart && bytes.HasPrefix(line, []byte(markers[0])) {
			markers = markers[1:]
		}
		isLineStart = !isPartial
	}
	return true
}

// GetOperationBranch returns the current branch, which during a rebase is the branch being rebased.
func (c *Copy) GetOperationBranch() string {
	for _, directory := range []string{"rebase-merge", "rebase-apply"} {
		content, _ := os.ReadFile(
			filepath.Join(c.gitDirectory, directory, "head-name"),
		) // It is absent outside a rebase.
		if branch, isBranch := strings.CutPrefix(strings.TrimSpace(string(content)), "refs/heads/"); isBranch {
			return branch
		}
	}
	return c.Branch
}

// GetMergeHead returns the commit that an unfinished merge brings in, or zero.
func (c *Copy) GetMergeHead() oid.ID { return c.readPseudoRef("MERGE_HEAD") }

// GetIncomingCommit returns the commit that an unfinished merge, rebase or cherry-pick stopped at, or zero.
func (c *Copy) GetIncomingCommit() oid.ID {
	if c.GetOperationInProgress() == "rebase" {
		return c.readPseudoRef("REBASE_HEAD")
	}
	return cmp.Or(c.GetMergeHead(), c.readPseudoRef("CHERRY_PICK_HEAD"))
}

func (c *Copy) readPseudoRef(name string) oid.ID {
	content, _ := os.ReadFile(filepath.Join(c.gitDirectory, name)) // It is absent outside its operation.
	firstLine, _, _ := strings.Cut(string(content), "\n")
	if commit, err := oid.Parse(firstLine); err == nil {
		return commit
	}
	return c.readReftableRef(name)
}

// readReftableRef returns zero unless name is a ref of an operation that the clone's ref format keeps in no file of its own.
func (c *Copy) readReftableRef(name string) oid.ID {
	if c.Config.Get("extensions.refstorage") == "" || !slices.Contains([]string{"CHERRY_PICK_HEAD", "REVERT_HEAD", "REBASE_HEAD", autostashRefName}, name) {
		return oid.Zero
	}
	// Like the read of a file, this cannot be canceled. Unlike rev-parse, it ignores a branch of that name.
	commit, _ := readID(context.Background(), c.Git, "show-ref", "--verify", "--hash", name) // It is absent outside its operation.
	return commit
}

// IsUnmerged reports a conflict that is not marked as resolved.
func (c Change) IsUnmerged() bool { return c.isUnmerged }

// IsOnDisk reports whether path is a file or a symbolic link in the working tree, or cannot be examined.
func (c *Copy) IsOnDisk(path string) bool {
	info, err := c.GetWorktree().Lstat(path)
	return worktree.MayExist(err) && (err != nil || !info.IsDir())
}

// ReadSmallWorkingFile returns nil unless path is a readable regular file of at most maxSize bytes.
func (c *Copy) ReadSmallWorkingFile(path string, maxSize int64) []byte {
	if info, err := c.GetWorktree().Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxSize {
		return nil
	}
	content, _ := os.ReadFile(c.GetAbsolutePath(path))
	return content
}

// IsBinaryOnDisk reports whether path is a readable regular file that Git takes for binary.
func (c *Copy) IsBinaryOnDisk(path string) bool {
	return c.testWorkingFile(path, func(content io.Reader) bool {
		return isBinary(bufio.NewReaderSize(content, binaryProbeSize))
	})
}

// IsBinaryBlob reports whether file is a readable blob that Git takes for binary.
func (c *Copy) IsBinaryBlob(file File) bool {
	if !file.Mode.IsRegular() {
		return false
	}
	content, _ := c.objects.read(c.Git, file.ID, object.TypeBlob) // A failure gives no content.
	return isBinary(bufio.NewReaderSize(bytes.NewReader(content), binaryProbeSize))
}

func isBinary(reader *bufio.Reader) bool {
	prefix, _ := reader.Peek(binaryProbeSize) // A short file gives all of its content.
	return slices.Contains(prefix, 0)
}
