package evaluation

import (
	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// FindLFSObject returns the LFS object that blob points to. blob may be oid.Zero.
func (h *History) FindLFSObject(blob oid.ID) (id blobstore.ID, isPointer bool, err error) {
	if blob.IsZero() {
		return id, false, nil
	}
	class, err := h.classifyBlob(blob)
	if err != nil || class.Kind != gitstore.BlobLFSPointer {
		return id, false, err
	}
	id, err = blobstore.ParseID(class.Pointer.OID)
	return id, err == nil, err
}

// GuardAgainstPurge refuses a command that would make a purged object the head of one of files, or a version at a
// trunk among branches. Every command that moves a head or a trunk calls it, and so conflicts with a concurrent purge:
// through PurgeEpoch if the purge commits first, and through the deleted PurgeIntent otherwise.
// A lock need not, since its base link is the trunk's version.
func (h *History) GuardAgainstPurge(files []chain.FileUpdate, branches []chain.BranchPlan, isDryRun bool) error {
	if h.Txn != nil {
		h.Keys.PurgeEpoch().Require(h.Txn)
	}
	if _, hasPurges := h.Keys.PurgeEpoch().Get(h.Reader); !hasPurges {
		return nil
	}
	for _, update := range files {
		if err := h.guardVersion(update.Record.Path, update.Record.Head.Content, "the head of its chain", isDryRun); err != nil {
			return err
		}
	}
	for _, branch := range branches {
		if !branch.IsTrunk || branch.NewTip.IsZero() {
			continue
		}
		if err := h.EnsureObjects(branch.OldTip, branch.NewTip); err != nil {
			return err
		}
		role := "the version on trunk " + branch.Branch
		err := h.Git.DiffCommits(h.Context, branch.OldTip, branch.NewTip, func(change gitstore.Change) error {
			return h.guardVersion(change.Path, getBlob(change.New), role, isDryRun)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *History) guardVersion(path string, blob oid.ID, role string, isDryRun bool) error {
	id, isPointer, err := h.FindLFSObject(blob)
	if !isPointer {
		return err
	}
	if tombstone, isPurged := h.Keys.Tombstone(id).Get(h.Reader); isPurged {
		return refusePurgedVersion(path, role, tombstone)
	}
	if _, isIntended := h.Keys.PurgeIntent(id).Get(h.Reader); isIntended && !isDryRun && h.Txn != nil {
		h.Keys.PurgeIntent(id).Delete(h.Txn)
	}
	return nil
}

func refusePurgedVersion(path, role string, tombstone state.Tombstone) error {
	refusal := api.Refusef(api.CodePurged, "A purged version of %s cannot become %s.\n  LFS object %x\n  %s\n"+
		"Nothing was changed. Commit other content for the file, or its deletion.",
		explain.FormatName(path), role, tombstone.OID, tombstone.Refuse().Message)
	refusal.Path = path
	return refusal
}
