package gitsync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/objecttest"
)

type testReplica struct {
	*objecttest.Replica
	objecttest.Dependencies
	*Service
}

func startTestCluster(t *testing.T) *objecttest.Cluster[*testReplica] {
	t.Parallel()
	return newTestCluster(t)
}

func newTestCluster(t testing.TB) *objecttest.Cluster[*testReplica] {
	return objecttest.NewCluster(t, "xyz", func(replica *objecttest.Replica) *testReplica {
		shared := replica.NewDependencies()
		service := New(Config{
			Name: replica.Name, Directory: replica.Directory, State: replica.State, Git: replica.GitStore, Directories: shared.Directories,
			Peers: shared.Peers, Network: replica.Network, Jobs: shared.Jobs, Logger: replica.Logger,
		})
		replica.State.Subscribe(service.ObserveGitEvent)
		return &testReplica{Replica: replica, Dependencies: shared, Service: service}
	})
}

func (r *testReplica) StartJobs() {
	r.Peers.Start(r.Replica)
	r.StartGitJobs(r.Jobs)
	r.Cluster.T.Cleanup(r.Jobs.Close)
}

func (r *testReplica) GetServedTip(name string) oid.ID {
	r.Cluster.T.Helper()
	list, err := r.ListServableRefs(r.Cluster.T.Context(), objecttest.Repository)
	require.NoError(r.Cluster.T, err)
	ref, _ := list.Get(name)
	return ref.ID
}
