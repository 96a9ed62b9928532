package lockledger

import (
	"cmp"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/git/gitcli"
)

const (
	// EpochKey is the configuration key of the epoch in which the remote-tracking refs were last verified.
	EpochKey = "causal.epoch"
	// MaxListedCommits bounds the commits in a notice of missing work.
	MaxListedCommits = 3
	// MaxListedBranches bounds its branches.
	MaxListedBranches = 5
)

// IsEpochNew reports whether epoch differs from the one that config has recorded.
func IsEpochNew(config gitcli.Config, epoch string) bool {
	return epoch != cmp.Or(config.Get(EpochKey), api.FirstEpoch)
}

// reportLocksLostInRestore tells of the locks that the clone knew of and a restored cluster does not have.
func (r *Reconciler) reportLocksLostInRestore(lost map[string]api.Lock) {
	if epoch := r.server.Remote.GetEpoch(); len(lost) == 0 || epoch == "" || !IsEpochNew(r.repo.Config, epoch) {
		return
	}
	var paths []string
	for _, lock := range lost {
		paths = append(paths, r.repo.GetRelativePath(lock.Path))
	}
	slices.Sort(paths)
	lines := advice.Message{
		fmt.Sprintf("The server was restored to an earlier state. Locks of yours that it does not have: %d", len(paths)),
	}
	if len(paths) <= connection.MaxListedLocks {
		lines = append(lines, advice.NewRemedy("Take them again", advice.Run("git causal lock", paths...)))
	} else {
		lines = append(lines, advice.NewRemedy("See which of your changes need a lock again", advice.Run("git causal status")))
	}
	r.reporter.Notify(notice.New(notice.KindMissing, "", lines))
}
