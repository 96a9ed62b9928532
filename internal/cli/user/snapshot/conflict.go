package snapshot

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"os"
	"slices"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfsfiles"
)

const (
	// binaryProbeSize is the length of the prefix in which a NUL byte makes a file binary for Git.
	binaryProbeSize = 8000
	// maxCommittedTextSize is the size in bytes of the largest committed file that is searched for markers.
	maxCommittedTextSize = 64 << 20
	// minMarkerSize is Git's default length of a conflict marker.
	minMarkerSize = 7
)

// UnmergedFile is a conflict in the index. A side that lacks the file is absent.
type UnmergedFile struct{ Base, Ours, Theirs trees.File }

// ListUnmerged returns the conflicts in the index, by path.
func ListUnmerged(repo *gitrepo.Repository) (map[string]UnmergedFile, error) {
	index, err := repo.Index.Read()
	if err != nil {
		return nil, err
	}
	return findConflicts(index), nil
}

func findConflicts(index *gitindex.Index) map[string]UnmergedFile {
	unmerged := map[string]UnmergedFile{}
	for _, path := range index.ListUnmergedPaths() {
		sides := [4]trees.File{2: {Path: path}, 3: {Path: path}}
		for _, entry := range index.FindStages(path) {
			sides[entry.Stage] = trees.File{Path: path, Mode: entry.Mode, ID: entry.ID}
		}
		unmerged[path] = UnmergedFile{sides[1], sides[2], sides[3]}
	}
	return unmerged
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
func HasCommittedMarkers(ctx context.Context, repo *gitrepo.Repository, file trees.File) (bool, error) {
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
	markers := "<=>"
	for isLineStart := true; len(markers) > 0; {
		line, isPartial, err := reader.ReadLine()
		if err != nil {
			return false
		}
		if isLineStart && isMarkerLine(line, markers[0]) {
			markers = markers[1:]
		}
		isLineStart = !isPartial
	}
	return true
}

// isMarkerLine accepts a run of minMarkerSize or more of character. Git writes longer ones for nested conflicts, and for conflict-marker-size.
func isMarkerLine(line []byte, character byte) bool {
	rest := bytes.TrimLeft(line, string(character))
	return len(line)-len(rest) >= minMarkerSize && (character == '=' || bytes.HasPrefix(rest, []byte(" ")))
}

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
func IsBinaryBlob(repo *gitrepo.Repository, file trees.File) bool {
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
