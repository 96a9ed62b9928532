package workcopy

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// uploadBatchSize is the number of LFS object ids that fit in a command line on Windows.
const uploadBatchSize = 400

// UploadLFSObjects uploads the local LFS objects that the unpushed ancestors of
// tip introduce. It costs the size of their changes, whereas the pre-push hook of
// git-lfs reads every tree of the base revision.
func (c *Copy) UploadLFSObjects(ctx context.Context, tip oid.ID) error {
	blobs, err := c.listNewSmallBlobs(ctx, tip)
	if err != nil {
		return err
	}
	// The oldest commit's objects go first. If the upload quota ends the transfer, that commit can be pushed alone.
	var objectIDs []string
	for _, blob := range blobs {
		content, err := c.objects.read(c.Git, blob, object.TypeBlob)
		if err != nil {
			return err
		}
		// An object that is not here came from the server, which refuses the push otherwise.
		if pointer, isPointer := lfspointer.Parse(content); isPointer {
			if _, err := os.Stat(c.getLFSObjectPath(pointer)); err == nil {
				objectIDs = append(objectIDs, pointer.OID)
			}
		}
	}
	for batch := range slices.Chunk(objectIDs, uploadBatchSize) {
		if err := c.withProgress().Run(ctx, append([]string{"lfs", "push", "--object-id", c.Remote}, batch...)...); err != nil {
			return err
		}
	}
	return nil
}

func (c *Copy) getLFSObjectPath(pointer lfspointer.Pointer) string {
	return filepath.Join(c.getLFSDirectory(), "objects", pointer.OID[:2], pointer.OID[2:4], pointer.OID)
}

// listNewSmallBlobs returns the blobs that unpushed commits add, that are in the
// clone, and that are small enough to be pointers. Each is listed once, with the oldest commit's first.
func (c *Copy) listNewSmallBlobs(ctx context.Context, tip oid.ID) ([]oid.ID, error) {
	output, err := c.Git.WithSetting("log.showRoot", "true").Read(ctx, "log", "--format=", "--no-abbrev", "--no-renames",
		"--topo-order", "--reverse", "--no-show-signature", "--diff-merges=first-parent", "--raw", "-z",
		tip.String(), "--not", "--remotes="+c.Remote, "--")
	if err != nil {
		return nil, err
	}
	differences, err := parseRawDiff(output)
	if err != nil {
		return nil, err
	}
	var input strings.Builder
	for _, difference := range differences {
		if difference.New.Mode.IsRegular() {
			input.WriteString(difference.New.ID.String() + "\n")
		}
	}
	return c.listSmallBlobs(ctx, input.String(), lfspointer.MaxSize)
}
