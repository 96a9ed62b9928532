package workcopy

import (
	"context"
	"strings"

	"causal.example/causal/internal/git/object"
)

// ListPlaceholders returns the checked-out files that Git has written as their pointers.
// It reads only those whose size in the index is that of a pointer.
func (c *Copy) ListPlaceholders(ctx context.Context) ([]PointerFile, error) {
	indexed, err := c.GetWorktree().ListIndexedFiles(c.matchPointerSizes())
	if err != nil {
		return nil, err
	}
	files := make([]File, 0, len(indexed))
	for _, file := range indexed {
		files = append(files, File{Path: file.Path, Mode: object.ModeFile, ID: file.ID})
	}
	return c.SelectPlaceholders(ctx, files)
}

// HasSkippingFilter reports whether "git lfs install --skip-smudge" has made every checkout write placeholders.
func (c *Copy) HasSkippingFilter() bool {
	return strings.HasSuffix(c.Config.Get("filter.lfs.process"), " --skip")
}
