package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/bench/record"
)

// planLock draws a client that takes locks and releases them without an edit. It thins out the arrivals between bursts.
func (m *mixedTraffic) planLock(random *rand.Rand, elapsed time.Duration) task {
	if random.Float64()*m.workload.getPeakLockRate() >= m.workload.getLockRate(elapsed) {
		return nil
	}
	artist, holdTime := m.pickArtist(random), time.Duration(random.Int64N(int64(2*meanHoldTime)))
	// On a hot file, the following arrivals stand for the retries.
	file, attemptCount := m.workload.pickHotFile(random, m.driver.Repository.Layout, elapsed), 1
	if random.Float64() >= hotProbability {
		file, attemptCount = m.driver.pickColdFile(random), maxLockAttemptCount
		if random.Float64() < m.workload.Mix.MultiFileShare {
			files := m.listNeighbors(file, drawFileCount(random, 2, maxLockedFileCount))
			return func(metrics *metrics, scheduled record.Time) error {
				return m.holdLocks(metrics, artist, files, scheduled, holdTime)
			}
		}
	}
	mergesTrunk := random.Float64() < m.workload.Mix.CatchUpMergeShare
	return func(metrics *metrics, scheduled record.Time) error {
		session := m.openSession(metrics, artist, file)
		if session == nil {
			return nil
		}
		defer session.Close()
		grant, err := session.acquire(attemptCount, mergesTrunk, scheduled)
		if grant == nil {
			return err
		}
		time.Sleep(holdTime)
		return session.Release(grant)
	}
}

// holdLocks locks several files in one request for holdTime. It does not retry after a refusal.
func (m *mixedTraffic) holdLocks(
	metrics *metrics, artist *artist, fileIndexes []int, scheduled record.Time, holdTime time.Duration,
) error {
	var files []*record.File
	for _, index := range fileIndexes {
		if file := m.driver.OpenFile(index); file.TryReserveUser(artist.userIndex) {
			defer file.FreeUser(artist.userIndex)
			files = append(files, file)
		}
	}
	if len(files) == 0 {
		return nil
	}
	requestID := m.driver.NewRequestID()
	answers, err := m.lockFiles(artist, files, requestID)
	if err != nil {
		return err
	}
	metrics.addLock(artist.office, requestID, answers[0], scheduled)
	if answers[0].Outcome != record.Granted {
		return nil
	}
	metrics.addDuration(kindMultiGrant, artist.office, answers[0].Received-scheduled)
	time.Sleep(holdTime)
	return m.releaseLocks(artist, answers)
}

// beginRequests records an unanswered request of artist for each of files, and returns their paths and base revision.
func (m *mixedTraffic) beginRequests(
	artist *artist, files []*record.File,
) (requests []*record.LockRequest, paths []string, baseRevision string) {
	base := artist.branch.GetTip()
	for _, file := range files {
		request := &record.LockRequest{User: artist.user.Name, Position: m.findPosition(file, base.Tree)}
		file.AddRequest(request)
		requests, paths = append(requests, request), append(paths, file.Path)
	}
	return requests, paths, base.ID.String()
}

// post sends a request to the repository's own API until a replica with a majority decides.
func (m *mixedTraffic) post(
	artist *artist, route, requestID string, input, output any,
) (interval record.Interval, isUncertain bool, err error) {
	interval.Sent = m.driver.Record.GetTime()
	isUncertain, err = m.driver.Retry(artist.office, func(office int) error {
		isStale, err := m.driver.Offices[office].Endpoint.Post(artist.user, route, requestID, input, output)
		if isStale {
			return ErrStale
		}
		return err
	})
	interval.Received = m.driver.Record.GetTime()
	return interval, isUncertain, err
}

// lockFiles locks all files or none, and records the answer. It returns the grants, or else the refused requests.
func (m *mixedTraffic) lockFiles(artist *artist, files []*record.File, requestID string) ([]*record.LockRequest, error) {
	requests, paths, baseRevision := m.beginRequests(artist, files)
	var reply struct {
		Locks []struct {
			ID, Path string
			Owner    api.Owner
		}
	}
	wire := api.LockRequest{Branch: artist.branch.Name, BaseRevision: baseRevision, Paths: paths}
	interval, isUncertain, err := m.post(artist, "locks", requestID, wire, &reply)
	requestsByPath := make(map[string]*record.LockRequest, len(requests))
	for index, request := range requests {
		request.Interval, request.IsUncertain = interval, isUncertain
		requestsByPath[paths[index]] = request
	}
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		return recordRefusedFiles(requestsByPath, refusal)
	}
	for _, lock := range reply.Locks {
		if request := requestsByPath[lock.Path]; request != nil && lock.Owner.Name == artist.user.Name {
			request.Outcome, request.LockID = record.Granted, lock.ID
		}
	}
	isIncomplete := slices.ContainsFunc(
		requests,
		func(request *record.LockRequest) bool { return request.LockID == "" },
	)
	if err == nil && (isIncomplete || len(reply.Locks) != len(requests)) {
		err = fmt.Errorf("the grant of %d files from %s on lists other locks", len(paths), paths[0])
	}
	return requests, err
}

// recordRefusedFiles fills in and returns the requests that refusal names.
func recordRefusedFiles(
	requestsByPath map[string]*record.LockRequest, refusal *api.Refusal,
) (refused []*record.LockRequest, err error) {
	parts := refusal.Files
	if len(parts) == 0 {
		parts = []*api.Refusal{refusal}
	}
	for _, part := range parts {
		request := requestsByPath[part.Path]
		if request == nil || !recordRefusal(request, part) {
			return nil, fmt.Errorf("lock %d files: %w", len(requestsByPath), part)
		}
		refused = append(refused, request)
	}
	return refused, nil
}

// releaseLocks releases grants in one request, and records that.
func (m *mixedTraffic) releaseLocks(artist *artist, grants []*record.LockRequest) error {
	var wire api.ReleaseRequest
	for _, grant := range grants {
		wire.LockIDs = append(wire.LockIDs, grant.LockID)
	}
	var reply struct{ Gone []api.GoneLock }
	interval, isUncertain, err := m.post(artist, "locks/release", m.driver.NewRequestID(), wire, &reply)
	if err == nil && len(reply.Gone) > 0 && !isUncertain {
		err = fmt.Errorf("%d were gone", len(reply.Gone))
	}
	if err != nil {
		interval.Received = record.Never
		err = fmt.Errorf("release %d locks in one request: %w", len(grants), err)
	}
	for _, grant := range grants {
		grant.Release = interval
	}
	return err
}

// planCheck draws an editor that asks about the files that it shows. A third of the checks include a hot file.
func (m *mixedTraffic) planCheck(random *rand.Rand, elapsed time.Duration) task {
	artist := m.pickArtist(random)
	first := m.driver.pickColdFile(random)
	if random.Float64() < hotProbability {
		first = m.workload.pickHotFile(random, m.driver.Repository.Layout, elapsed)
	}
	fileIndexes := append(m.listNeighbors(first+1, drawFileCount(random, 1, maxCheckedFileCount)-1), first)
	return func(metrics *metrics, scheduled record.Time) error {
		files := make([]*record.File, len(fileIndexes))
		for index, file := range fileIndexes {
			files[index] = m.driver.OpenFile(file)
		}
		if err := m.checkFiles(artist, files); err != nil {
			return fmt.Errorf("check %d files from %s on: %w", len(files), files[0].Path, err)
		}
		metrics.addDuration(kindCheck, artist.office, m.driver.Record.GetTime()-scheduled)
		return nil
	}
}

// checkReply has the fields of an api.CheckReply that the driver verifies.
type checkReply struct {
	Files []struct {
		Path string
		Lock *struct {
			ID    string
			Owner api.Owner
		}
		Head           *struct{ Revision string }
		IsBranchBehind bool `json:"is_branch_behind"`
		IsBaseBehind   bool `json:"is_base_behind"`
	}
}

// checkFiles records each file's status as the answer that a lock request would have got.
func (m *mixedTraffic) checkFiles(artist *artist, files []*record.File) error {
	requests, paths, baseRevision := m.beginRequests(artist, files)
	var reply checkReply
	wire := api.CheckRequest{Branch: artist.branch.Name, BaseRevision: baseRevision, Paths: paths}
	interval, _, err := m.post(artist, "files/check", "", wire, &reply)
	if err != nil {
		return err
	}
	if len(reply.Files) != len(files) {
		return fmt.Errorf("the reply has %d files", len(reply.Files))
	}
	for index, status := range reply.Files {
		if status.Path != paths[index] || status.Head == nil {
			return fmt.Errorf("the reply has no head for %s", paths[index])
		}
		request := requests[index]
		request.Interval, request.Outcome = interval, record.Available
		if status.IsBranchBehind || status.IsBaseBehind {
			request.Outcome, request.MissingRevision = record.RefusedBehind, status.Head.Revision
		}
		if status.Lock != nil {
			request.Outcome, request.LockID, request.Holder = record.RefusedHeld, status.Lock.ID, status.Lock.Owner.Name
		}
	}
	return nil
}
