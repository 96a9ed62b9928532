package snapshot

import (
	"bufio"
	"io"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
)

// IsOpaque reports whether file has no lines to merge: it is a symbolic link, an LFS pointer or binary.
func IsOpaque(repo *gitrepo.Repository, file trees.File) bool {
	isOpaque := file.Mode == object.ModeSymlink
	if file.Mode.IsRegular() {
		// A blob that cannot be read counts as text, and its checkout reports the error.
		_ = repo.Objects.StreamBlob(file.ID, func(content io.Reader, _ int64) error {
			reader := bufio.NewReaderSize(content, binaryProbeSize)
			prefix, _ := reader.Peek(lfspointer.MaxSize + 1) // A short blob gives all of its content.
			_, isPointer := lfspointer.Parse(prefix)
			isOpaque = isPointer || isBinary(reader)
			return nil
		})
	}
	return isOpaque
}
