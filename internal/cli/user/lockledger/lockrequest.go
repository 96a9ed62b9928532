package lockledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
)

// releaseAgeTolerance covers the reply's way back, and the difference between the replicas' clocks.
const releaseAgeTolerance = 250 * time.Millisecond

// SendLockRequest sends request with the version of this clone's last release, so
// that a late copy of it cannot undo a later one. If the server knows of a release
// that another client made before the request was sent, it sends the request again.
func SendLockRequest(ctx context.Context, server *connection.Connection, store *localstate.Store, request api.LockRequest) ([]api.Lock, error) {
	ledger, err := store.ReadLedger()
	if err != nil {
		return nil, err
	}
	request.SeenVersion, request.SeenEpoch = max(ledger.SeenVersion, 1), cmp.Or(ledger.SeenEpoch, api.FirstEpoch)
	for _, path := range request.Paths {
		server.Early.RequestedKeys.Store(filekey.FromPath(path), true)
	}
	sentAt := time.Now()
	locks, err := requestVerifiedGrant(ctx, server, request)
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || refusal.Code != api.CodeReleased {
		return locks, err
	}
	releaseAge := time.Duration(refusal.ReleaseAgeMilliseconds) * time.Millisecond
	isReleaseNewer := releaseAge+releaseAgeTolerance < time.Since(sentAt)
	err = store.UpdateLedger(func(ledger *localstate.Ledger) { ledger.SeenVersion, ledger.SeenEpoch = refusal.Version, refusal.Epoch })
	if err != nil {
		return nil, err
	}
	if isReleaseNewer {
		return nil, refusal
	}
	request.SeenVersion, request.SeenEpoch = refusal.Version, refusal.Epoch
	return requestVerifiedGrant(ctx, server, request)
}

// requestVerifiedGrant sends request, and fails unless the reply is a grant of that request to the user.
func requestVerifiedGrant(ctx context.Context, server *connection.Connection, request api.LockRequest) ([]api.Lock, error) {
	locks, err := server.Lock(ctx, request)
	if err == nil && !isGrantOf(locks, request, server.GetUser()) {
		return nil, advice.Refuse(api.CodeOutcomeUnknown,
			"The reply from "+server.GetReplicaURL()+" is not a grant of these files to you, so do not edit them.",
			"Ask an admin whether a proxy changes or caches the requests to that server.")
	}
	return locks, err
}

// isGrantOf reports whether user owns all of locks, request names a file that each one covers, and no required file lacks a lock.
func isGrantOf(locks []api.Lock, request api.LockRequest, user string) bool {
	getKey := func(path string) filekey.Key {
		cleanPath, _ := filekey.CleanPath(api.DecodePath(path)) // The server refuses an invalid path.
		return filekey.FromPath(cleanPath)
	}
	isUngranted := make(map[filekey.Key]bool, len(request.Paths))
	for _, path := range request.Paths {
		isUngranted[getKey(path)] = true
	}
	isNamed := maps.Clone(isUngranted)
	for _, lock := range locks {
		keys := sliceutil.MapSlice(lockset.ListLockedPaths(api.Lock{Path: string(getKey(lock.Path))}), filekey.FromPath)
		if !strings.EqualFold(lock.Owner.Name, user) || !slices.ContainsFunc(keys, func(key filekey.Key) bool { return isNamed[key] }) {
			return false
		}
		for _, key := range keys {
			delete(isUngranted, key)
		}
	}
	return request.SkipMergeable || len(isUngranted) == 0
}
