package snapshot

import (
	"bytes"
	"context"
	"io"
	"math"
	"os"
	"path"
	"slices"

	"causal.example/causal/internal/cli/user/conversion"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/lfspointer"
)

// Git reports a file as modified that nobody has edited, in three cases:
//   - The file has exactly the blob's bytes, which a filter or a conversion would now change. An example is a raw blob at an LFS path.
//   - The blob is an LFS pointer in another spelling, or with other extensions, than the clean filter writes.
//   - The file was saved with other line ends, which Git converts. Git then compares only the size.

// removeUneditedFiles removes those cases from changes. It keeps the files below a changed
// attributes file, because the user may have changed that in order to convert them.
func removeUneditedFiles(ctx context.Context, repo *gitrepo.Repository, changes []Change) ([]Change, error) {
	isChangedAttributes := pathspec.MatchFiles(ListChangedPaths(changes, func(change Change) bool { return path.Base(change.Path) == gitattr.FileName }))
	var staged []gitrepo.File
	for _, change := range changes {
		if !change.staged.IsAbsent() && !slices.ContainsFunc(lfsfiles.ListAttributesPaths([]string{change.Path}), isChangedAttributes) {
			staged = append(staged, change.staged)
		}
	}
	isUnedited, err := findUneditedFiles(ctx, repo, staged)
	return slices.DeleteFunc(changes, func(change Change) bool { return isUnedited[change.Path] }), err
}

// findUneditedFiles returns the paths of those of files whose working file has their content.
// It starts no process for an edit that changes more than carriage returns.
func findUneditedFiles(ctx context.Context, repo *gitrepo.Repository, files []gitrepo.File) (map[string]bool, error) {
	isUnedited := map[string]bool{}
	var undecided []gitrepo.File
	for _, file := range files {
		similarity := compareWorkingFile(repo, file)
		if isUnedited[file.Path] = similarity == conversion.Equal; similarity == conversion.EqualWithoutCR {
			undecided = append(undecided, file)
		}
	}
	if len(undecided) == 0 {
		return isUnedited, nil
	}
	ids, err := repo.HashFiles(ctx, ListFilePaths(undecided))
	for index, id := range ids {
		isUnedited[undecided[index].Path] = id == undecided[index].ID
	}
	return isUnedited, err
}

// compareWorkingFile compares the file on disk with the blob of file, and with the LFS content
// that the blob stands for. A file or a blob that cannot be read counts as different.
func compareWorkingFile(repo *gitrepo.Repository, file gitrepo.File) (similarity conversion.Similarity) {
	working, err := os.Open(repo.GetAbsolutePath(file.Path))
	if err != nil {
		return conversion.Different
	}
	defer working.Close()
	var smallBlob []byte
	err = repo.Objects.StreamBlob(file.ID, func(content io.Reader, size int64) (err error) {
		if size <= lfspointer.MaxSize {
			if smallBlob, err = io.ReadAll(content); err != nil {
				return err
			}
			content = bytes.NewReader(smallBlob)
		}
		similarity, err = conversion.Compare(content, working)
		return err
	})
	if err != nil {
		return conversion.Different
	}
	// If the clean filter would write this pointer, Git's own comparison is right, and the file need not be hashed again.
	canonical := lfspointer.Canonicalize(smallBlob)
	if similarity == conversion.Equal || canonical == nil ||
		bytes.Equal(canonical, smallBlob) && lfspointer.HasExtensions(smallBlob) == repo.Config.HasSection("lfs.extension") {
		return similarity
	}
	if lfspointer.MatchesContent(smallBlob, io.NewSectionReader(working, 0, math.MaxInt64)) {
		return conversion.Equal
	}
	return similarity
}
