package load

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

const (
	setupConcurrency = 128
	pollInterval     = 20 * time.Millisecond
	// branchPushConcurrency is the number of bulk branch pushes in flight.
	branchPushConcurrency = 4
	// BulkPushTimeout bounds a push of a whole repository.
	BulkPushTimeout = time.Hour
	// standingBatchSize is the number of standing locks per request.
	standingBatchSize = 5_000
)

// RunConcurrently calls work for each index below count, at most limit at a time, and stops at the first error.
func RunConcurrently(ctx context.Context, count, limit int, work func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return work(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// UploadObjects uploads the generated repository's LFS objects.
func (d *Driver) UploadObjects(ctx context.Context) error {
	return RunConcurrently(ctx, d.Repository.LFSObjectCount, setupConcurrency, func(ctx context.Context, number int) error {
		return d.Upload(ctx, 0, d.StandingUser, repogen.NewLFSObject(d.Repository.Seed, uint64(number)))
	})
}

// PushBatches pushes generated batches through the first office as user.
func (d *Driver) PushBatches(ctx context.Context, user *protocol.User, batches []*repogen.Batch) error {
	return RunConcurrently(ctx, len(batches), branchPushConcurrency, func(_ context.Context, index int) error {
		batch := batches[index]
		push := protocol.Push{Pack: batch.Pack, RequestID: d.NewRequestID(), Timeout: BulkPushTimeout}
		for _, branch := range batch.Branches {
			push.Commands = append(push.Commands, gitproto.Command{Ref: "refs/heads/" + branch.Name, New: branch.Tip})
			push.Options = []string{"scope=" + cmp.Or(branch.Scope, api.DefaultScope)}
		}
		if _, err := d.Retry(0, func(int) error { _, err := d.Offices[0].Endpoint.Push(user, push); return err }); err != nil {
			return fmt.Errorf("push %d branches from %s on: %w", len(batch.Branches), batch.Branches[0].Name, err)
		}
		return nil
	})
}

// WaitForObjects returns once every office serves the generated branches. A push waits only for a majority.
func (d *Driver) WaitForObjects(ctx context.Context) error {
	return RunConcurrently(ctx, len(d.Offices), len(d.Offices), func(ctx context.Context, office int) error {
		for _, batch := range d.Repository.Batches {
			branch := batch.Branches[len(batch.Branches)-1]
			err := WaitUntil(ctx, BulkPushTimeout, func() error {
				tip, _, err := d.Offices[office].Endpoint.FindTip(d.StandingUser, "refs/heads/"+branch.Name, branch.Name)
				if err == nil && tip != branch.Tip {
					return fmt.Errorf("replica %s has %s at %s; expected %s", d.Offices[office].Name, branch.Name, tip, branch.Tip)
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// WaitUntil repeats attempt until it succeeds, and returns its last error after timeout.
func WaitUntil(ctx context.Context, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		if err := attempt(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// LockFiles locks files on main in one request as user, and records the grants.
func (d *Driver) LockFiles(ctx context.Context, office int, user *protocol.User, files []int) ([]*record.LockRequest, error) {
	request := api.LockRequest{Branch: api.DefaultBranch, BaseRevision: d.GetMain().GetTip().ID.String()}
	for _, file := range files {
		request.Paths = append(request.Paths, d.Repository.GetPath(file))
	}
	interval := record.Interval{Sent: d.Record.GetTime()}
	locks, err := d.NewClient(office, user).Lock(ctx, request)
	interval.Received = d.Record.GetTime()
	if err == nil && len(locks) != len(files) {
		err = fmt.Errorf("the reply has %d locks", len(locks))
	}
	if err != nil {
		return nil, fmt.Errorf("lock %d files in one request: %w", len(files), err)
	}
	grants := make([]*record.LockRequest, len(locks))
	for index, lock := range locks {
		file, isGenerated := d.Repository.ParsePath(lock.Path)
		if !isGenerated {
			return nil, fmt.Errorf("a batch was granted the lock of %q, which it did not request", lock.Path)
		}
		grants[index] = &record.LockRequest{Interval: interval, User: user.Name, Outcome: record.Granted, LockID: lock.ID}
		d.OpenFile(file).AddRequest(grants[index])
	}
	return grants, nil
}

// fileUse says why other clients must leave an asset alone.
type fileUse uint8

const (
	useStanding fileUse = iota + 1
	useReserved
	// useExternal marks a file that other programs lock, so the record lacks its grants.
	useExternal
)

// claimFiles marks count assets that are not editable and have no use yet. It takes its candidates from next.
func (d *Driver) claimFiles(count int, use fileUse, next func() int) ([]int, error) {
	if available := d.Repository.AssetCount - d.Repository.GetEditableCount() - len(d.fileUses); count < 0 || count > available*3/4 {
		return nil, fmt.Errorf("the file count %d is not between 0 and three quarters of the %d unused assets", count, available)
	}
	files := make([]int, 0, count)
	for len(files) < count {
		file := next() % d.Repository.AssetCount
		if _, isEditable := d.Repository.FindEditableRank(file); !isEditable && d.fileUses[file] == 0 {
			d.fileUses[file], files = use, append(files, file)
		}
	}
	slices.Sort(files)
	return files, nil
}

// ReserveFiles returns count assets that no run will touch from now on: one in
// every stride, outside the wide directories if they fit. No run may be active.
func (d *Driver) ReserveFiles(count, stride int) ([]int, error) {
	file := d.Repository.AssetCount / 2
	return d.claimFiles(count, useReserved, func() int {
		if file += stride; file >= d.Repository.AssetCount {
			file = (file + 1) % stride // The next pass takes other files.
		}
		return file
	})
}

// ReserveExternalFiles is ReserveFiles for neighboring assets that other programs lock during a run.
func (d *Driver) ReserveExternalFiles(count int) ([]int, error) {
	files, err := d.ReserveFiles(count, 1)
	for _, file := range files {
		d.fileUses[file] = useExternal
	}
	return files, err
}

// TakeStandingLocks makes StandingUser hold count locks until ReleaseStandingLocks.
func (d *Driver) TakeStandingLocks(ctx context.Context, count int) error {
	random := d.newRandom()
	files, err := d.claimFiles(count, useStanding, random.Int)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(files, standingBatchSize) {
		grants, err := d.LockFiles(ctx, 0, d.StandingUser, batch)
		if err != nil {
			return err
		}
		d.standingGrants = append(d.standingGrants, grants...)
	}
	return nil
}

// ReleaseStandingLocks undoes TakeStandingLocks.
func (d *Driver) ReleaseStandingLocks(ctx context.Context) error {
	for batch := range slices.Chunk(d.standingGrants, standingBatchSize) {
		if err := d.ReleaseLocks(ctx, 0, d.StandingUser, batch); err != nil {
			return err
		}
	}
	d.standingGrants = nil
	return nil
}

// ReleaseLocks releases grants of user in one request, and records that.
func (d *Driver) ReleaseLocks(ctx context.Context, office int, user *protocol.User, grants []*record.LockRequest) error {
	var request api.ReleaseRequest
	for _, grant := range grants {
		request.LockIDs = append(request.LockIDs, grant.LockID)
	}
	interval := record.Interval{Sent: d.Record.GetTime()}
	var reply api.ReleaseReply
	ctx = client.WithRequestID(ctx, d.NewRequestID())
	_, err := d.Retry(office, func(office int) (err error) {
		reply, err = d.NewClient(office, user).Release(ctx, request)
		return err
	})
	if err == nil && len(reply.Gone) > 0 {
		err = fmt.Errorf("%d were gone", len(reply.Gone))
	}
	if err != nil {
		return fmt.Errorf("release %d locks in one request: %w", len(grants), err)
	}
	interval.Received = d.Record.GetTime()
	for _, grant := range grants {
		grant.Release = interval
	}
	return nil
}
