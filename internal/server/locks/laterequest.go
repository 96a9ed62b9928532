package locks

import (
	"context"
	"errors"
	"strconv"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
	"causal.example/causal/internal/timing"
)

// A released lock stays released: no request that the user sent before the
// release takes the lock again. A client proves that its request is newer with
// api.LockRequest.SeenVersion, or the credential helper does with api.Sender.UnixMicroseconds.
// For all clients, package outage bounds its age.

// errLateRequest is api.CodeUnavailable, because the cause is this replica's and a repetition succeeds.
var errLateRequest = api.Refusef(api.CodeUnavailable,
	"This lock request may have waited at the server since before you unlocked the file, so nothing was locked.\n"+
		"If you do want the lock, run the command again.")

// lateCheck compares one lock request with the caller's releases of the files that it would lock.
type lateCheck struct {
	*evaluation.Session
	// proposerName is the replica that received the request.
	proposerName string
	seenVersion  uint64
	// fenceVersion is at least that of the caller's last cancellation.
	fenceVersion uint64
	// unseenPath and unseenTime describe the newest release that the request does not follow.
	unseenPath string
	unseenTime time.Time
	isLate     bool
}

// newLateCheck adds the caller's fence to the read set.
func newLateCheck(current *evaluation.Session, body api.LockRequest, proposerName string) lateCheck {
	seenVersion := body.SeenVersion
	if body.SeenEpoch != "" && body.SeenEpoch != formatEpoch(current) {
		seenVersion = 1 // A restore starts again from lower versions.
	}
	fenceVersion := current.Keys.UserFence(current.Request.Caller.Name).GetVersion(current.Txn)
	return lateCheck{Session: current, proposerName: proposerName, seenVersion: seenVersion, fenceVersion: fenceVersion}
}

func formatEpoch(current *evaluation.Session) string {
	return strconv.FormatUint(current.View.GetEpoch(), 10)
}

// usesSenderTime reports whether only the sender's times order the request among the caller's releases.
func (c *lateCheck) usesSenderTime() bool {
	return c.seenVersion == 0 && c.Request.Sender.UnixMicroseconds != 0
}

// addFile needs no read set: a release also rewrites the file's record, and a cancellation the
// caller's fence. Both are in the grant's, and Txn.TolerateFinishedLocks excepts the caller's releases.
func (c *lateCheck) addFile(id state.FileID, record state.Key[state.File], path string, hasRecord bool) {
	fileVersion := record.GetVersion(c.Reader)
	if fileVersion == 0 && hasRecord {
		fileVersion = record.GetVersion(c.View) // A predicted release has no version.
	}
	user := c.Request.Caller.Name
	if maxVersion := max(fileVersion, c.fenceVersion); c.mayPrecede(maxVersion) {
		c.addRelease(id.LastRelease(user), maxVersion, path)
	}
	if c.mayPrecede(c.fenceVersion) {
		c.addRelease(c.Keys.LastCancellation(user, id.Scope), c.fenceVersion, path)
	}
}

// mayPrecede reports whether the request may be older than the command with version.
func (c *lateCheck) mayPrecede(version uint64) bool {
	return c.usesSenderTime() || (c.seenVersion != 0 && version > c.seenVersion) || c.Request.Arrival.MayPrecedeSequence(version)
}

// addRelease compares the request with the release at key, whose version for path is at most maxVersion.
func (c *lateCheck) addRelease(key state.Key[state.LastRelease], maxVersion uint64, path string) {
	release, exists := key.Get(c.View)
	if !exists {
		return
	}
	// A later write of the key was for another file with the same hash.
	version, releaseTime := min(key.GetVersion(c.View), maxVersion), time.UnixMicro(release.UnixMicroseconds)
	// A request that waited at a replica is read before that replica can complete a later unlock.
	followsOwnRelease := release.Replica == c.proposerName && c.Request.Arrival.IsAfter(version)
	c.isLate = c.isLate || (!followsOwnRelease && c.Request.Arrival.MayPrecede(version, releaseTime))
	isUnseen := c.seenVersion != 0 && version > c.seenVersion || c.usesSenderTime() && version != 0 && isSentBefore(c.Request.Sender, release)
	if isUnseen && releaseTime.After(c.unseenTime) {
		c.unseenPath, c.unseenTime = path, releaseTime
	}
}

// isSentBefore compares a working copy's clock only with itself, and otherwise the clocks of replicas.
func isSentBefore(sender api.Sender, release state.LastRelease) bool {
	if release.SenderID == sender.ID && release.SenderMicroseconds != 0 {
		return release.SenderMicroseconds > sender.UnixMicroseconds
	}
	return sender.ReplicaMicroseconds != 0 && release.UnixMicroseconds > sender.ReplicaMicroseconds
}

// getRefusal returns nil if the request is newer than every release. A client that
// sends a version can tell whether it is, so its refusal takes precedence.
func (c *lateCheck) getRefusal() error {
	switch {
	case c.unseenPath != "":
		advice := ", run the command again."
		if c.usesSenderTime() { // That would not help if the clock has been set back.
			advice = ":  git causal lock " + explain.QuotePaths(c.unseenPath)
		}
		return &api.Refusal{
			Code: api.CodeReleased, Path: c.unseenPath,
			Version: c.View.GetSequence(), Epoch: formatEpoch(c.Session), ReleaseAgeMilliseconds: time.Since(c.unseenTime).Milliseconds(),
			Message: "You may have unlocked " + explain.FormatName(c.unseenPath) +
				" after this request was sent, so nothing was locked.\nIf you do want the lock" + advice,
		}
	case c.isLate && c.seenVersion == 0:
		return errLateRequest
	}
	return nil
}

// delayLateRefusal holds back errLateRequest until a repetition cannot get it again.
func delayLateRefusal(ctx context.Context, request evaluation.Request, err error) {
	if errors.Is(err, errLateRequest) {
		timing.Sleep(ctx, time.Until(request.Arrival.GetRetryTime()))
	}
}
