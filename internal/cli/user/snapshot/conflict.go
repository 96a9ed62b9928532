package snapshot

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
)

const (
	// binaryProbeSize is the length of the prefix in which a NUL byte makes a file binary for Git.
	binaryProbeSize = 8000
	// maxCommittedTextSize is the size in bytes of the largest committed file that is searched for markers.
	maxCommittedTextSize = 64 << 20
)

// UnmergedFile is a conflict in the index. A side that lacks the file is absent.
type UnmergedFile struct{ Base, Ours, Theirs gitrepo.File }

// ListUnmerged returns the conflicts in the index by path.
func ListUnmerged(ctx context.Context, repo *gitrepo.Repository) (map[string]UnmergedFile, error) {
	output, err := repo.Git.Read(ctx, "ls-files", "--unmerged", "--sparse", "-z")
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
		file, err := gitrepo.ParseFile(path, fields[0], fields[1])
		if err != nil {
			return nil, err
		}
		conflict := cmp.Or(unmerged[path], UnmergedFile{Ours: gitrepo.File{Path: path}, Theirs: gitrepo.File{Path: path}})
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

// ReadWorkingFiles returns the entries that committing paths would store. With isStored it also stores their blobs.
func ReadWorkingFiles(ctx context.Context, repo *gitrepo.Repository, paths []string, isStored bool) ([]gitrepo.File, error) {
	var options []string
	if isStored {
		options = []string{"-w"}
	}
	files := make([]gitrepo.File, len(paths))
	var regularPaths []string
	for index, path := range paths {
		files[index].Path = path
		info, err := repo.GetWorktree().Lstat(path)
		switch {
		case !worktree.MayExist(err):
		case err != nil:
			return nil, err
		case info.IsDir():
		case info.Mode().IsRegular():
			files[index].Mode, regularPaths = object.ModeFile, append(regularPaths, path)
		default:
			target, err := os.Readlink(repo.GetAbsolutePath(path))
			if err != nil {
				return nil, err
			}
			id, err := gitrepo.ReadID(ctx, repo.Git.WithInput(target), append([]string{"hash-object", "--stdin"}, options...)...)
			if err != nil {
				return nil, err
			}
			files[index].Mode, files[index].ID = object.ModeSymlink, id
		}
	}
	if len(regularPaths) == 0 {
		return files, nil
	}
	ids, err := repo.HashFiles(ctx, regularPaths, options...)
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
func HasWorkingMarkers(repo *gitrepo.Repository, path string) bool {
	return testWorkingFile(repo, path, HasConflictMarkers)
}

// testWorkingFile returns false unless path is a readable regular file.
func testWorkingFile(repo *gitrepo.Repository, path string, isMatch func(content io.Reader) bool) bool {
	if info, err := repo.GetWorktree().Lstat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(repo.GetAbsolutePath(path))
	if err != nil {
		return false
	}
	defer file.Close()
	return isMatch(file)
}

// HasCommittedMarkers is like HasWorkingMarkers for the content that a checkout of file would write.
func HasCommittedMarkers(ctx context.Context, repo *gitrepo.Repository, file gitrepo.File) (bool, error) {
	if !file.Mode.IsRegular() {
		return false, nil
	}
	content, err := lfsfiles.ReadSmallFile(ctx, repo, file, maxCommittedTextSize)
	return HasConflictMarkers(bytes.NewReader(content)), err
}

// HasConflictMarkers looks for lines that start with each of Git's three markers, in order.
func HasConflictMarkers(content io.Reader) bool {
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

// IsUnmerged reports a conflict that is not marked as resolved.
func (c Change) IsUnmerged() bool { return c.isUnmerged }

// ReadSmallWorkingFile returns nil unless path is a readable regular file of at most maxSize bytes.
func ReadSmallWorkingFile(repo *gitrepo.Repository, path string, maxSize int64) []byte {
	if info, err := repo.GetWorktree().Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() > maxSize {
		return nil
	}
	content, _ := os.ReadFile(repo.GetAbsolutePath(path))
	return content
}

// IsBinaryOnDisk reports whether path is a readable regular file that Git takes for binary.
func IsBinaryOnDisk(repo *gitrepo.Repository, path string) bool {
	return testWorkingFile(repo, path, func(content io.Reader) bool {
		return isBinary(bufio.NewReaderSize(content, binaryProbeSize))
	})
}

// IsBinaryBlob reports whether file is a readable blob that Git takes for binary.
func IsBinaryBlob(repo *gitrepo.Repository, file gitrepo.File) bool {
	if !file.Mode.IsRegular() {
		return false
	}
	content, _ := repo.Objects.ReadBlob(file.ID) // A failure gives no content.
	return isBinary(bufio.NewReaderSize(bytes.NewReader(content), binaryProbeSize))
}

func isBinary(reader *bufio.Reader) bool {
	prefix, _ := reader.Peek(binaryProbeSize) // A short file gives all of its content.
	return slices.Contains(prefix, 0)
}
