package snapshot

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
)

// StoreDroppedContent returns files, in which each version that is on disk, as inventory shows, has a blob with exactly
// its bytes if its clean and smudge filters do not reproduce them. Such a blob must not be pushed: the filter may encrypt.
func StoreDroppedContent(ctx context.Context, repo *gitrepo.Repository, files []trees.File, inventory Inventory) ([]trees.File, error) {
	index, err := repo.Index.Read()
	if err != nil {
		return nil, err
	}
	hasher, err := newFileHasher(repo, index, false)
	if err != nil {
		return nil, err
	}
	files = slices.Clone(files)
	onDisk := IndexByPath(inventory.ListWorkingFiles())
	for position, file := range files {
		if !file.Mode.IsRegular() || onDisk[file.Path].ID != file.ID {
			continue
		}
		conversion, err := hasher.findConversion(file.Path)
		if err != nil {
			return nil, err
		}
		if conversion != customConversion || isReproducedByFilters(ctx, repo, file) {
			continue
		}
		ids, err := repo.HashFiles(ctx, []string{file.Path}, "-w", "--no-filters")
		if err != nil {
			return nil, err
		}
		files[position].ID = ids[0]
	}
	return files, nil
}

// isReproducedByFilters reports whether a checkout of file writes the bytes that are on disk. It is false after any failure.
func isReproducedByFilters(ctx context.Context, repo *gitrepo.Repository, file trees.File) bool {
	checkedOut := sha256.New()
	if repo.Git.WithStreams(nil, checkedOut).Run(ctx, "cat-file", "--filters", "--path="+file.Path, file.ID.String()) != nil {
		return false
	}
	return testWorkingFile(repo, file.Path, func(content io.Reader) bool {
		onDisk := sha256.New()
		_, err := io.Copy(onDisk, content)
		return err == nil && slices.Equal(onDisk.Sum(nil), checkedOut.Sum(nil))
	})
}
