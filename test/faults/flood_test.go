package faults_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/testcluster"
)

const (
	floodUser = "carol"
	// Each kind of request has floodWorkerCount workers, which send up to maxFloodRequestCount requests each.
	floodWorkerCount, maxFloodRequestCount = 150, 1000
	floodPathCount                         = 50
)

// floodQuota is low enough for a bounded flood to exceed each limit. Watches keep their default.
var floodQuota = api.Quota{LockCount: 10_000, RequestsPerSecond: 300}

// flood is one user's script that takes locks without releasing them, lists them and opens watches, all at one replica.
type flood struct {
	t       *testing.T
	script  *client.Client
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// These count the refusals of each quota.
	lockRefusalCount, watchRefusalCount, rateRefusalCount atomic.Int64
}

// startFlood returns once the flood has exceeded the quotas of locks, watches and request rate.
func startFlood(t *testing.T, cluster *testcluster.Cluster, repository *testcluster.Repository, replicaName string) *flood {
	setQuota := func(quota api.Quota) {
		testcluster.WaitUntil(t, "the quota is set", func() bool {
			_, err := cluster.NewClient(devcluster.AdminName, replicaName, "").SetQuota(t.Context(), floodUser, quota)
			return err == nil
		})
	}
	setQuota(floodQuota)
	ctx, cancel := context.WithCancel(t.Context())
	f := &flood{t: t, script: repository.NewClient(floodUser, replicaName), cancel: cancel}
	t.Cleanup(f.workers.Wait)
	var nextDirectory atomic.Int64
	f.startWorkers(ctx, func() error {
		request, directory := api.LockRequest{Branch: "main"}, nextDirectory.Add(1)
		for index := range floodPathCount {
			request.Paths = append(request.Paths, fmt.Sprintf("Generated/%d/%d.umap", directory, index))
		}
		_, err := f.script.Lock(ctx, request)
		return err
	})
	f.startWorkers(ctx, func() error {
		_, _, err := f.script.ListLocks(ctx, client.LockFilter{Prefix: "Generated/10"})
		return err
	})
	f.startWorkers(ctx, func() error {
		stream, err := f.script.Watch(ctx, client.FeedQuery{})
		if err != nil {
			return err
		}
		defer stream.Close()
		for err == nil {
			_, _, err = stream.ReadRawEvent()
		}
		return err
	})
	testcluster.WaitUntil(t, "the flood has exceeded the quota of locks", func() bool { return f.lockRefusalCount.Load() > 0 })
	testcluster.WaitUntil(t, "the flood has exceeded the quota of watches", func() bool { return f.watchRefusalCount.Load() > 0 })
	// The workers wait for their replies, so their rate depends on the machine. Any machine exceeds one request a second.
	setQuota(api.Quota{LockCount: floodQuota.LockCount, RequestsPerSecond: 1})
	testcluster.WaitUntil(t, "the flood has exceeded the quota of requests", func() bool { return f.rateRefusalCount.Load() > 0 })
	setQuota(floodQuota)
	return f
}

func (f *flood) countRefusals() int64 {
	return f.lockRefusalCount.Load() + f.watchRefusalCount.Load() + f.rateRefusalCount.Load()
}

func (f *flood) startWorkers(ctx context.Context, sendRequest func() error) {
	for range floodWorkerCount {
		f.workers.Go(func() {
			for index := 0; index < maxFloodRequestCount && ctx.Err() == nil; index++ {
				switch message := fmt.Sprint(sendRequest()); {
				case strings.Contains(message, "--locks"):
					f.lockRefusalCount.Add(1)
				case strings.Contains(message, "--watches"):
					f.watchRefusalCount.Add(1)
				case strings.Contains(message, "--requests-per-second"):
					f.rateRefusalCount.Add(1)
				}
			}
		})
	}
}

// stopAndRelease requires that the user holds no more than the quota, and can release all of it.
func (f *flood) stopAndRelease() {
	f.cancel()
	f.workers.Wait()
	testcluster.WaitUntil(f.t, "the locks of the flood are released", func() bool {
		held, err := f.script.CancelLockRequests(f.t.Context(), api.CancelRequest{Scope: api.DefaultScope})
		if err != nil || len(held.Locks) == 0 {
			return err == nil
		}
		require.LessOrEqual(f.t, int64(len(held.Locks)), floodQuota.LockCount)
		var request api.ReleaseRequest
		for _, lock := range held.Locks {
			request.LockIDs = append(request.LockIDs, lock.ID)
		}
		_, err = f.script.Release(f.t.Context(), request)
		return err == nil
	})
}

func (in *injector) floodReplica() {
	repository := in.cluster.NewRepository()
	repository.Seed(nil)
	name := in.drawReplica()
	in.recordFault("flood", nil, func() {
		started := startFlood(in.t, in.cluster, repository, name)
		in.sleep(4*time.Second, 6*time.Second)
		started.stopAndRelease()
	})
}

func TestFloodsUnderCrunch(t *testing.T) {
	t.Parallel()
	report := runFaults(t, newOptions(t, true), injectAll([]func(*injector){(*injector).floodReplica, (*injector).floodReplica}))
	requireOutcomes(t, report, "fault flood", "lock accepted", "lock held", "release accepted", "push accepted", "submit accepted")
}

// The other user is in the flooded repository. Each request gets one attempt per replica, so only a failover excuses a refusal.
func TestOtherUsersGetEveryGrantDuringAFloodOfTheLeader(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	repository := cluster.NewRepository()
	repository.Seed(nil)
	started := startFlood(t, cluster, repository, cluster.WaitForLeader("a"))
	for index, name := range voterNames {
		settings := cluster.NewClientConfig(name, repository.Name, "bob")
		settings.ReplicaURLs = append(settings.ReplicaURLs, cluster.GetReplica(voterNames[(index+1)%len(voterNames)]).URL)
		bob, err := client.New(settings)
		require.NoError(t, err)
		stream, err := bob.Watch(t.Context(), client.FeedQuery{Prefix: "Maps/"})
		require.NoError(t, err)
		for fileIndex := range 50 {
			path := fmt.Sprintf("Maps/%s-%d.umap", name, fileIndex)
			locks, err := bob.Lock(t.Context(), api.LockRequest{Branch: "main", Paths: []string{path}})
			require.NoError(t, err)
			listed, _, err := bob.ListLocks(t.Context(), client.LockFilter{Path: path})
			require.NoError(t, err)
			require.Equal(t, locks, listed)
		}
		require.NoError(t, stream.Close())
	}
	refusalCount := started.countRefusals()
	testcluster.WaitUntil(t, "the flood has outlasted the grants", func() bool { return started.countRefusals() > refusalCount })
	started.stopAndRelease()
}
