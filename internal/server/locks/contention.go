package locks

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/state"
)

const (
	// ContentionPeriod is the length of each of the two periods, the current and
	// the previous, over which refusals are counted.
	ContentionPeriod = 12 * time.Hour
	// maxCountedFiles bounds the counts of one period.
	maxCountedFiles = 20_000
	// maxContendedFiles is the length of a ranking.
	maxContendedFiles = 100

	contentionPath        = "/v1/contention"
	contentionCallTimeout = time.Second
)

// refusalCount is the number of requests for a file that found it held by another user.
type refusalCount struct {
	Scope string `json:"scope"`
	Path  string `json:"path"`
	Count int    `json:"count"`
}

type countedFile struct{ repository, scope, path string }

// refusalCounter counts in memory, because a refusal writes nothing.
type refusalCounter struct {
	mutex             sync.Mutex
	period            int64
	current, previous map[countedFile]int
}

// addRefusal counts the held files of err, which may be any error or nil.
func (c *refusalCounter) addRefusal(repository string, err error, now time.Time) {
	refusal, ok := errors.AsType[*api.Refusal](err)
	if !ok {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advancePeriod(now)
	for _, file := range refusal.Files {
		if file.Code != api.CodeHeld {
			continue
		}
		// Halving removes the files with one refusal, and keeps the order of the others.
		for len(c.current) >= maxCountedFiles {
			for key := range c.current {
				if c.current[key] /= 2; c.current[key] == 0 {
					delete(c.current, key)
				}
			}
		}
		c.current[countedFile{repository, file.Lock.Scope, file.Lock.Path}]++
	}
}

func (c *refusalCounter) advancePeriod(now time.Time) {
	period := now.UnixNano() / int64(ContentionPeriod)
	if period == c.period {
		return
	}
	if c.previous = c.current; period != c.period+1 {
		c.previous = nil
	}
	c.period, c.current = period, map[countedFile]int{}
}

func (c *refusalCounter) listCounts(repository string, now time.Time) (counts []refusalCount) {
	c.mutex.Lock()
	c.advancePeriod(now)
	for _, period := range []map[countedFile]int{c.current, c.previous} {
		for file, count := range period {
			if file.repository == repository {
				counts = append(counts, refusalCount{file.scope, file.path, count})
			}
		}
	}
	c.mutex.Unlock()
	return rankCounts(counts)
}

// rankCounts adds up the counts of each file, and returns the highest.
func rankCounts(counts []refusalCount) []refusalCount {
	totals := map[state.FileID]refusalCount{}
	for _, count := range counts {
		id := state.FileID{Scope: count.Scope, Key: filekey.FromPath(count.Path)}
		count.Count += totals[id].Count
		totals[id] = count
	}
	ranked := slices.SortedFunc(maps.Values(totals), func(left, right refusalCount) int {
		return cmp.Or(cmp.Compare(right.Count, left.Count), cmp.Compare(left.Path, right.Path), cmp.Compare(left.Scope, right.Scope))
	})
	return ranked[:min(len(ranked), maxContendedFiles)]
}

func (s *Service) handleContentionCall(_ context.Context, _, repository string) ([]refusalCount, error) {
	return s.refusals.listCounts(repository, time.Now()), nil
}

// ContendedFile is a file that users asked for while another held it.
type ContendedFile struct {
	Scope, Path  string
	RefusalCount int
	WaiterCount  int
	EditCount    int
	// Lock is nil if the file is free.
	Lock *api.Lock
}

// Contention ranks files by their refusals at all replicas.
type Contention struct {
	Files []ContendedFile
	// MissingReplicas names the replicas whose counts are not included.
	MissingReplicas []string
}

// GetContention returns the files with the most refusals in the current and the previous ContentionPeriod.
func (s *Service) GetContention(ctx context.Context, request evaluation.Request) (contention Contention, isStale bool, err error) {
	if err := s.Evaluator.Authorize(ctx, request, state.RoleRead); err != nil {
		return contention, false, err
	}
	counts, missingReplicas := s.collectRefusalCounts(ctx, request.Repository)
	return withdrawal.QueryLocks(ctx, s.Withdrawals, request, func(current *evaluation.Session) (Contention, error) {
		contention := Contention{MissingReplicas: missingReplicas}
		for _, count := range rankCounts(counts) {
			id := state.FileID{Repository: request.Repository, Scope: count.Scope, Key: filekey.FromPath(count.Path)}
			file, _ := id.Record().Get(current.View)
			contention.Files = append(contention.Files, ContendedFile{
				Scope: count.Scope, Path: count.Path, RefusalCount: count.Count, Lock: s.Withdrawals.RenderShownLock(current, id, file),
				WaiterCount: len(listLiveWaiters(current, id, time.Now())), EditCount: max(0, file.LinkCount-1),
			})
		}
		return contention, nil
	})
}

func (s *Service) collectRefusalCounts(ctx context.Context, repository string) (counts []refusalCount, missingReplicas []string) {
	ctx, cancel := context.WithTimeout(ctx, contentionCallTimeout)
	defer cancel()
	status := s.GetStatus()
	replies, errs := make([][]refusalCount, len(status.Members)), make([]error, len(status.Members))
	var calls sync.WaitGroup
	for index, member := range status.Members {
		if member.Name == status.Name {
			replies[index] = s.refusals.listCounts(repository, time.Now())
			continue
		}
		calls.Go(func() {
			errs[index] = s.Network.Call(ctx, peer.Address{Name: member.Name, HostPort: member.Address}, contentionPath, repository, &replies[index])
		})
	}
	calls.Wait()
	for index, err := range errs {
		if err != nil {
			missingReplicas = append(missingReplicas, status.Members[index].Name)
		}
	}
	return slices.Concat(replies...), missingReplicas
}
