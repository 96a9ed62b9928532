package workcopy

import (
	"context"
	"slices"

	"causal.example/causal/internal/git/oid"
)

// uploadBatchSize is the number of LFS object ids that fit in a command line on Windows.
const uploadBatchSize = 400

// UploadLFSObjects uploads the local LFS objects that the unpushed ancestors of
// tip introduce. It costs the size of their changes, whereas the pre-push hook of
// git-lfs reads every tree of the base revision.
func (c *Copy) UploadLFSObjects(ctx context.Context, tip oid.ID) error {
	files, err := c.listCommittedFiles(ctx, tip.String(), "--not", "--remotes="+c.Remote)
	if err != nil {
		return err
	}
	pointerFiles, err := c.SelectPointerFiles(ctx, files)
	if err != nil {
		return err
	}
	// The oldest commit's objects go first. If the upload quota ends the transfer, that commit can be pushed alone.
	var objectIDs []string
	store, isListed := c.GetLFSStore(), map[string]bool{}
	for _, file := range pointerFiles {
		// An object that is not here came from the server, which refuses the push otherwise.
		if !isListed[file.Pointer.OID] && store.HasObject(file.Pointer) {
			objectIDs, isListed[file.Pointer.OID] = append(objectIDs, file.Pointer.OID), true
		}
	}
	for batch := range slices.Chunk(objectIDs, uploadBatchSize) {
		if err := c.withProgress().Run(ctx, append([]string{"lfs", "push", "--object-id", c.Remote}, batch...)...); err != nil {
			return err
		}
	}
	return nil
}
