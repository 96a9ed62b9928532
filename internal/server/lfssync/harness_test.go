package lfssync

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/testing/objecttest"
)

type testReplica struct {
	*objecttest.Replica
	objecttest.Dependencies
	*Service
	// Store hides the field of Service.
	Store *objecttest.FaultyStore
	// unsubscribe hides later commands from Service.
	unsubscribe func()
}

func startTestCluster(t *testing.T, storeNames string) *objecttest.Cluster[*testReplica] {
	t.Parallel()
	cluster := objecttest.NewCluster(t, storeNames, func(replica *objecttest.Replica) *testReplica {
		shared := replica.NewDependencies()
		service := New(Config{
			Name: replica.Name, State: replica.State, Git: replica.GitStore, Blobs: replica.Store, Directories: shared.Directories,
			Notes: shared.Notes, Peers: shared.Peers, Network: replica.Network, Jobs: shared.Jobs, Logger: replica.Logger, UploadQuota: 1 << 30,
		})
		unsubscribe := replica.State.Subscribe(service.ObserveLFSEvent)
		return &testReplica{Replica: replica, Dependencies: shared, Service: service, Store: replica.Store, unsubscribe: unsubscribe}
	})
	for _, replica := range cluster.Replicas {
		// A refresh ignores a peer that fails, as one can on a busy machine.
		objecttest.WaitUntil(t, "replica "+replica.Name+" knows every store", func() bool {
			require.NoError(t, replica.RefreshStoreIDs(t.Context()))
			return replica.GetStoreID("a") != "" && replica.GetStoreID("b") != "" && replica.GetStoreID("c") != ""
		})
	}
	return cluster
}

func (r *testReplica) StartJobs() {
	r.Peers.Start(r.Replica)
	r.StartLFSJobs(r.Jobs)
	r.Cluster.T.Cleanup(r.Jobs.Close)
}

func (r *testReplica) Upload(object objecttest.Object) error {
	return r.UploadLFS(r.Cluster.T.Context(), objecttest.Repository, "", object.Object, bytes.NewReader(object.Content))
}

func (r *testReplica) Confirm(objects ...blobstore.Object) ([]blobstore.Object, error) {
	gcEpoch, err := r.ReadGCEpoch(objecttest.Repository)
	require.NoError(r.Cluster.T, err)
	return r.ConfirmLFS(r.Cluster.T.Context(), objecttest.Repository, gcEpoch, objects)
}

func (r *testReplica) Download(id blobstore.ID, offset int64) ([]byte, error) {
	content, _, err := r.OpenLFS(r.Cluster.T.Context(), objecttest.Repository, id)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	if _, err := content.Seek(offset, io.SeekStart); err != nil {
		return nil, err
	}
	return io.ReadAll(content)
}
