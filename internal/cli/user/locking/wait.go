package locking

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/timing"
)

const (
	// ReconnectDelay is the pause before a failed poll or watch is repeated.
	ReconnectDelay = 500 * time.Millisecond
	// turnRenewalInterval keeps a turn reserved during a long sync. It must be
	// well below the lease of a queue entry.
	turnRenewalInterval = 3 * time.Second
	// leaveTimeout limits the attempt to leave the queue, whose entries also lapse.
	leaveTimeout = 2 * time.Second
	// grantedLeaveTimeout applies after a grant, when the server is known to be reachable.
	grantedLeaveTimeout = 10 * time.Second
)

// waitAndLock continues after a lock request that returned err. If the timeout
// ends the wait, it returns the last refusal, or one for the lock that has replaced that refusal's.
func (l *Locker) waitAndLock(ctx context.Context, job *lockJob, turnLock *flock.Flock, err error) error {
	isWaitable := func() bool {
		if lockset.IsRefusedAsHeldElsewhere(l.server, err) {
			return false // The queue is of users, so it would give the turn at once.
		}
		return refusal.IsRefusedOnlyAs(err, api.CodeHeld, api.CodeQueued, api.CodeBehind) && !refusal.IsRefusedOnlyAs(err, api.CodeBehind)
	}
	if !isWaitable() {
		return err
	}
	notice.NotifyInfo(l.reporter, "Joining the queue.")
	queue := api.QueueRequest{Branch: job.request.Branch, Paths: job.request.Paths}
	waitContext := ctx
	if job.Options.Timeout > 0 {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithTimeout(ctx, job.Options.Timeout)
		defer cancel()
	}
	for isWaitable() {
		if err := turnLock.Unlock(); err != nil {
			return err
		}
		blockingLock, waitError := waitForTurn(waitContext, l.server, l.reporter, queue)
		if waitError != nil {
			if ctx.Err() != nil || waitContext.Err() == nil {
				err = waitError
			} else {
				notice.NotifyInfo(l.reporter, fmt.Sprintf("Leaving the queue, because --timeout %s has expired.", job.Options.Timeout))
				err = updateHeldRefusal(err, blockingLock, queue.Branch)
			}
			break
		}
		lastLock := cmp.Or(blockingLock, refusal.ListRefusedFiles(err)[0].Lock)
		stopRenewal := startTurnRenewal(ctx, l.server, queue)
		err = l.takeTurn(ctx, job, turnLock, lastLock)
		stopRenewal(err == nil)
	}
	// A grant leaves the queues of the locked files only.
	if err != nil || len(job.result.Locks) < len(job.request.Paths) {
		leaveQueue(ctx, l.server, queue, leaveTimeout)
	}
	return err
}

// takeTurn syncs and locks. It starts again if another command moves HEAD meanwhile. lastLock may be nil.
// It returns with turnLock held, because Lock still depends on HEAD.
func (l *Locker) takeTurn(ctx context.Context, job *lockJob, turnLock *flock.Flock, lastLock *api.Lock) error {
	if _, err := turnLock.TryLockContext(ctx, snapshot.LockRetryInterval); err != nil {
		return err
	}
	// The file's new head is probably on the branch of its last holder.
	fetchedBranches := []string{l.repo.Branch}
	if lastLock != nil && lastLock.Branch != l.repo.Branch {
		fetchedBranches = append(fetchedBranches, lastLock.Branch)
	}
	for attempt := 1; ; attempt++ {
		if err := followHead(ctx, l.repo, job.Options); err != nil {
			return err
		}
		l.repo.Index.Preload()
		l.server.StartEarlyFetch(ctx, fetchedBranches...)
		l.server.Early.StartCatchUp(ctx, job.request)
		var err error
		job.result.Locks, err = l.RequestLocks(ctx, job.request)
		err = l.syncAndLock(ctx, job, err)
		if err == nil || attempt == connection.MaxAttempts {
			return err
		}
		if isHeadCurrent, headError := l.repo.IsHeadCurrent(ctx); isHeadCurrent || headError != nil {
			return err
		}
		l.server.Early.Discard()
	}
}

// newTurnLock returns the lock that makes the waits of one working copy take their turns one after the other.
// Two syncs at once would each replace the private branch with one that lacks the other's carry.
func newTurnLock(repo *gitrepo.Repository) *flock.Flock {
	return atomicfile.NewLock(filepath.Join(repo.GitDirectory, "causal-turn.flock"))
}

// followHead reads HEAD and the base revision again, because the user keeps working during a wait.
func followHead(ctx context.Context, repo *gitrepo.Repository, options commandline.LockOptions) error {
	current, err := repo.Refs.ReadHead(ctx)
	if err != nil {
		return err
	}
	if current.Branch != repo.Branch {
		return advice.Refuse(refusal.CodeUsage, "The working copy left branch "+explain.FormatName(repo.Branch)+" during the wait. Nothing was locked.",
			advice.NewRemedy("Lock the files on the current branch", options.BuildCommand()))
	}
	if err := branches.RequireBranch(ctx, repo, options.BuildCommand()); err != nil || current.Commit == repo.Head {
		return err
	}
	repo.Head = current.Commit
	repo.BaseRevision, err = history.FindBaseRevision(ctx, repo)
	return err
}

// updateHeldRefusal returns err, unless blockingLock was granted after it.
func updateHeldRefusal(err error, blockingLock *api.Lock, branch string) error {
	if blockingLock == nil || slices.ContainsFunc(refusal.ListRefusedFiles(err), func(file *api.Refusal) bool {
		return file.Lock != nil && file.Lock.ID == blockingLock.ID
	}) {
		return err
	}
	return explain.RefuseHeldLock(blockingLock, branch, nil)
}

// waitForTurn repeats the server's long poll, across failovers and outages.
// blockingLock is the lock of the last reply, if that had one.
func waitForTurn(ctx context.Context, server *connection.Connection, reporter notice.Reporter, queue api.QueueRequest) (blockingLock *api.Lock, _ error) {
	lastMessage := ""
	for ctx.Err() == nil {
		reply, err := server.WaitInQueue(ctx, queue)
		if reply.IsTurn || (err != nil && !client.IsRetryable(err)) {
			return blockingLock, err
		}
		message := describeWait(reply)
		if err == nil {
			blockingLock = reply.Lock
		} else {
			message = "Waiting for the server to come back."
			timing.Sleep(ctx, ReconnectDelay)
		}
		if message != lastMessage && ctx.Err() == nil {
			notice.NotifyInfo(reporter, message)
			lastMessage = message
		}
	}
	return blockingLock, ctx.Err()
}

func describeWait(reply api.QueueReply) string {
	message := "Waiting for your turn."
	if reply.Lock != nil {
		message = fmt.Sprintf("Waiting for %s, which %s holds.", explain.FormatName(reply.Lock.Path), reply.Lock.Owner.Name)
	}
	return fmt.Sprintf("%s You are number %d in the queue.", message, reply.WaitersAhead+1)
}

// startTurnRenewal keeps the user's turn until stop. After a grant, stop waits for the reply to a renewal in flight, and then leaves
// the queue. A renewal that followed the grant has queued the user again, which would reserve the files after their release.
func startTurnRenewal(ctx context.Context, server *connection.Connection, queue api.QueueRequest) (stop func(isGranted bool)) {
	requestContext, cancelRequest := context.WithCancel(ctx)
	sleepContext, cancelSleep := context.WithCancel(requestContext)
	done := make(chan bool)
	go func() {
		hasRenewed := false
		for timing.Sleep(sleepContext, turnRenewalInterval) {
			hasRenewed = true
			// A turn that is lost shows as a refusal of the lock request.
			_, _ = server.WaitInQueue(requestContext, queue)
		}
		done <- hasRenewed
	}()
	return func(isGranted bool) {
		cancelSleep()
		defer time.AfterFunc(grantedLeaveTimeout, cancelRequest).Stop()
		if !isGranted {
			cancelRequest()
		}
		if hasRenewed := <-done; hasRenewed && isGranted {
			leaveQueue(ctx, server, queue, grantedLeaveTimeout)
		}
		cancelRequest()
	}
}

func leaveQueue(ctx context.Context, server *connection.Connection, queue api.QueueRequest, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	queue.Leave = true
	_, _ = server.WaitInQueue(ctx, queue)
}
