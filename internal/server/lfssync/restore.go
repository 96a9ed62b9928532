package lfssync

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfsfetch"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
)

// While a restore is pending, one replica copies the LFS objects from the backup, in the order of its sweep. A request
// that needs an object earlier has that replica copy it at once. A backup is never a copy that a search reports, so
// nothing is offered or confirmed before a store has verified its hash.

const pathRestoreLFS = "/objects/v1/lfs/restore"

// locateOrRestore is LocateLFS that first has the restoring objects without a copy taken from the backup. If that
// fails, the error is ErrUnavailable.
func (l *Locator) locateOrRestore(ctx context.Context, request FindLFSRequest, isEnough func([]lfslocal.Copy) bool) (lfsSearch, error) {
	search, searchErr := l.LocateLFS(ctx, request, isEnough)
	unlocated := lfsrecord.SelectByIndex(request.Objects, func(index int) bool { return !hasAnyCopy(search.Copies[index]) })
	if len(unlocated) == 0 {
		return search, searchErr
	}
	pending, pendingErr := l.records.ReadPendingRestore()
	isRestoring, err := l.records.FindRestoring(request.Repository, unlocated)
	if err = cmp.Or(pendingErr, err); err != nil {
		return search, err
	}
	uncopied := FindLFSRequest{Repository: request.Repository, Objects: lfsrecord.SelectByIndex(unlocated, func(index int) bool { return isRestoring[index] })}
	source := peerset.FindMember(l.peers.GetStatus().Members, pending.Replica)
	switch {
	case len(uncopied.Objects) == 0 || source.Name == "":
		return search, searchErr
	case source.Name == l.name:
		_, err = l.handleRestoreLFS(ctx, l.name, uncopied)
	case source.IsReachable:
		err = l.requestRestore(ctx, peer.Address{Name: source.Name, HostPort: source.Address}, uncopied)
	default:
		err = errors.New("the replica is unreachable")
	}
	// One file that cannot be copied must not hide the others.
	if search, searchErr = l.LocateLFS(ctx, request, isEnough); err == nil {
		return search, searchErr
	}
	for index, object := range request.Objects {
		if !hasAnyCopy(search.Copies[index]) && slices.Contains(uncopied.Objects, object) {
			return search, l.peers.NewUnavailableError(ctx, err, "replica %s has not copied LFS object %s from the backup yet", source.Name, object.ID)
		}
	}
	return search, searchErr
}

func (l *Locator) requestRestore(ctx context.Context, source peer.Address, request FindLFSRequest) error {
	defer budget.Pause(ctx)()
	ctx, cancel := l.peers.CancelOnPingFailure(ctx, source)
	defer cancel()
	_, err := peerset.Call[struct{}](ctx, l.peers, source, pathRestoreLFS, request)
	return err
}

// handleRestoreLFS succeeds once each of the objects is in the local store, or is corrupt in the backup.
func (l *Locator) handleRestoreLFS(ctx context.Context, _ string, request FindLFSRequest) (struct{}, error) {
	// A replica that has lost its state must first learn that it has the backup.
	if !l.peers.GetStatus().IsCaughtUp {
		return struct{}{}, errors.New("the replica is catching up")
	}
	noCopies := make([][]lfslocal.Copy, len(request.Objects))
	_, err := l.repairer.fetcher.FetchLocated(ctx, lfsfetch.PriorityUrgent, request.Repository, request.Objects, noCopies)
	return struct{}{}, err
}
