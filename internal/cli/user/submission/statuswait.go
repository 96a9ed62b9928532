package submission

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/timing"
)

const (
	statusPollInterval = time.Second
	// pushRetryInterval bounds how long a wait misses a change of the rules or the groups, which changes no status.
	pushRetryInterval = 30 * time.Second
)

// pushWhenChecked is PushToBranch. With options.Wait, it repeats the push of the same commit while a required status
// is pending. Only the server decides which statuses count, so each change of them causes a new push.
func (p *Planner) pushWhenChecked(
	ctx context.Context, branch api.Branch, request gittransfer.PushRequest, options commandline.SubmitOptions,
) (oid.ID, error) {
	// statuses were read before the latest push, so a change that this push has missed ends the next wait.
	var statuses []api.CommitStatus
	var reportedMessage string
	for {
		revision, err := p.Pusher.PushToBranch(ctx, branch, request)
		pending, isRefusal := errors.AsType[*api.Refusal](err)
		if !isRefusal || pending.Code != api.CodeStatusPending {
			return revision, err
		}
		if options.Timeout > 0 && p.waitDeadline.IsZero() {
			p.waitDeadline = time.Now().Add(options.Timeout)
		}
		if !options.Wait || options.Timeout > 0 && !time.Now().Before(p.waitDeadline) {
			if request.Commit != p.repo.Head {
				advice.Append(pending, "This submit made that revision, and the next one can make another. Publish it while that one waits.")
			}
			options.Wait = true
			advice.Append(pending, advice.NewRemedy("Submit when it succeeds", options.BuildCommand()))
			return oid.Zero, pending
		}
		if pending.Message != reportedMessage {
			reportedMessage = pending.Message
			notice.NotifyInfo(p.reporter, pending.Message, "Waiting for the status. You keep your locks meanwhile.")
		}
		if statuses, err = p.waitForStatusChange(ctx, request.Commit, statuses); err != nil {
			return oid.Zero, err
		}
	}
}

// waitForStatusChange returns the statuses of commit once they differ from known, or known
// after pushRetryInterval or at p.waitDeadline. A failed poll is repeated, so the wait outlasts a failover.
func (p *Planner) waitForStatusChange(ctx context.Context, commit oid.ID, known []api.CommitStatus) ([]api.CommitStatus, error) {
	retryTime := time.Now().Add(pushRetryInterval)
	for {
		statuses, isStale, err := p.server.ListStatuses(ctx, commit.String())
		if err == nil && !isStale && !slices.Equal(statuses, known) {
			return statuses, nil
		}
		isReachable := err == nil && !isStale || api.GetCode(err) != "" && !client.IsRetryable(err)
		if now := time.Now(); isReachable && now.After(retryTime) || now.After(cmp.Or(p.waitDeadline, now)) {
			return known, nil
		}
		if !timing.Sleep(ctx, statusPollInterval) {
			return nil, ctx.Err()
		}
	}
}
