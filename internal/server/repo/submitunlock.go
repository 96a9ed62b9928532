package repo

import (
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/treemerge"
)

// unlockLandedSubmit applies the option "unlock" to a repetition. It releases the caller's locks on the files
// of the submit that landed, unless a file's record has changed since, as by a new grant or another edit.
func (u *submit) unlockLandedSubmit(objects *history) error {
	var files []chain.FileID
	key := objects.keys.SubmitBase(u.refName, u.tip)
	if base, exists := key.Get(objects.txn); exists {
		landedVersion := key.GetVersion(objects.view)
		if landedVersion == 0 {
			return errNotInBatch // The first attempt is in this batch.
		}
		branch, err := objects.findBranch(u.refName)
		if err != nil {
			return err
		}
		commits, err := objects.listExclusiveCommits(objects.git, u.landing.revision, base)
		if err != nil {
			return err
		}
		changeCounts, err := treemerge.CountChanges(objects.ctx, objects.git, commits)
		if err != nil {
			return err
		}
		for path := range changeCounts {
			id, _ := objects.findLockRecord(objects.getFileID(chain.FileID{Scope: branch.Scope, Key: filekey.FromPath(path)}))
			if max(id.Record().GetVersion(objects.view), id.SidecarChange().GetVersion(objects.view)) <= landedVersion {
				files = append(files, chain.FileID{Scope: id.Scope, Key: id.Key})
			}
		}
	}
	u.attempt.messages = append(u.attempt.messages, fmt.Sprintf(api.ReleasedPrefix+"%d", objects.releaseHeldFiles(files)))
	return nil
}
