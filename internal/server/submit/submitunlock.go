package submit

import (
	"fmt"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/server/treemerge"
)

// unlockLandedSubmit applies the option "unlock" to a repetition. It releases the caller's locks on the files
// of the submit that landed, unless a file's record has changed since, as by a new grant or another edit.
func (u *submit) unlockLandedSubmit(objects *evaluation.History) error {
	var files []chain.FileID
	key := objects.Keys.SubmitBase(u.refName, u.tip)
	if base, exists := key.Get(objects.Txn); exists {
		landedVersion := key.GetVersion(objects.View)
		if landedVersion == 0 {
			return errNotInBatch // The first attempt is in this batch.
		}
		branch, err := objects.FindBranch(u.refName)
		if err != nil {
			return err
		}
		commits, err := ancestry.ListExclusiveCommits(objects, objects.Git, u.landing.revision, base)
		if err != nil {
			return err
		}
		changeCounts, err := treemerge.CountChanges(objects.Context, objects.Git, commits)
		if err != nil {
			return err
		}
		for path := range changeCounts {
			id, _ := objects.FindLockRecord(objects.GetFileID(chain.FileID{Scope: branch.Scope, Key: filekey.FromPath(path)}))
			if max(id.Record().GetVersion(objects.View), id.SidecarChange().GetVersion(objects.View)) <= landedVersion {
				files = append(files, chain.FileID{Scope: id.Scope, Key: id.Key})
			}
		}
	}
	u.attempt.Messages = append(u.attempt.Messages, fmt.Sprintf(api.ReleasedPrefix+"%d", push.ReleaseHeldFiles(objects.Session, files)))
	return nil
}
