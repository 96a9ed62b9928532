package lockset

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/remote"
)

// DescribeSender returns what the credential helper tells the server about repo.
func DescribeSender(ctx context.Context, repo *gitrepo.Repository, origin *remote.Remote) (api.Sender, error) {
	// A ledger that cannot be read sends no release either, and must not stop a fetch.
	ledger, _ := localstate.NewStore(repo.CommonDirectory).ReadLedger()
	sender := api.Sender{WorkingCopy: origin.WorkingCopy, RenewsLocks: len(ledger.Releasing) > 0, UnixMicroseconds: time.Now().UnixMicro()}
	sender.ReplicaMicroseconds = origin.ReplicaMicroseconds.Load()
	name := repo.GetOperationBranch()
	sender.Upstream = cmp.Or(repo.GetUpstream(name), name)
	isConnected, err := IsConnectedBranch(ctx, repo, name, "")
	switch {
	case repo.Branch == "":
		sender.NewBranch = "HEAD"
		if isConnected {
			sender.Upstream = name
		}
	case !isConnected:
		sender.NewBranch = name
	}
	if repo.Branch != "" && repo.GetUpstream(name) != name && (isConnected || !repo.TrackingTip.IsZero()) {
		sender.Branch = name
	}
	if err == nil && !isConnected && repo.GetUpstream(name) == "" {
		sender.BranchesAtBase, err = history.ListBranchesAt(ctx, repo, repo.SharedBase, name)
	}
	return sender, err
}

// IsUsersLock reports a lock of the user, in any working copy.
func IsUsersLock(server *connection.Connection, lock *api.Lock) bool {
	return lock != nil && lock.Owner.Name == server.Credentials.GetAccountName()
}

// IsHeldElsewhere reports a lock of the user that belongs to another working copy.
func IsHeldElsewhere(server *connection.Connection, lock *api.Lock) bool {
	return IsUsersLock(server, lock) && lock.WorkingCopy.IsOtherThan(server.Remote.WorkingCopy)
}

// IsOwnLock reports a lock that permits an edit in this working copy.
func IsOwnLock(server *connection.Connection, lock *api.Lock) bool {
	return IsUsersLock(server, lock) && !IsHeldElsewhere(server, lock)
}

// IsRefusedAsHeldElsewhere reports whether err refuses a file that another of the user's working copies holds.
func IsRefusedAsHeldElsewhere(server *connection.Connection, err error) bool {
	files := refusal.ListRefusedFiles(err)
	return slices.ContainsFunc(files, func(file *api.Refusal) bool { return IsHeldElsewhere(server, file.Lock) })
}

// NewMoveRemedy is the advice for locks that another working copy of the user holds.
func NewMoveRemedy(paths []string) api.Remedy {
	return advice.NewRemedy("If none is edited there, move them all here", advice.Run("git causal lock --move", paths...))
}

// IsConnectedBranch reports whether the local branch name is the server's branch of that name. It is if that one is
// its upstream, if this clone has pushed to it, or if it contains commits that only that one has. A name alone proves
// nothing: two users can choose the same one in different scopes. tip is the revision of the server's branch, or "".
func IsConnectedBranch(ctx context.Context, repo *gitrepo.Repository, name, tip string) (bool, error) {
	if name == "" || name == api.DefaultBranch || repo.GetUpstream(name) == name {
		return name != "", nil
	}
	// A record that cannot be read proves nothing, and must not stop a stock command.
	record, _ := localstate.NewStore(repo.CommonDirectory).ReadPushRecord()
	if !record.FindLastUpdate(api.BranchRefPrefix + name).NewTip.IsZero() {
		return true, nil
	}
	return history.HasExclusiveCommits(ctx, repo, name, tip)
}

// Holder says whose a lock is, as this working copy sees it.
type Holder int

// Values of Holder.
const (
	HolderNone Holder = iota
	HolderThisWorkingCopy
	HolderOtherWorkingCopy
	HolderOtherUser
)

// GetHolder classifies lock, which may be nil.
func GetHolder(server *connection.Connection, lock *api.Lock) Holder {
	switch {
	case lock == nil:
		return HolderNone
	case IsOwnLock(server, lock):
		return HolderThisWorkingCopy
	case IsUsersLock(server, lock):
		return HolderOtherWorkingCopy
	}
	return HolderOtherUser
}
