package lfssync

import (
	"slices"
	"sync"

	"causal.example/causal/internal/storage/blobstore"
)

// maxRecentUploadCount is the number of uploads that are remembered for each user and repository.
const maxRecentUploadCount = 32

// Confirmation states that Objects were durable on a majority during a GC epoch. It has the force of a call
// of ConfirmLFS at the time when it was made, so it is for one request and must not be cached.
type Confirmation struct {
	GCEpoch uint64             `json:"gc_epoch"`
	Objects []blobstore.Object `json:"objects"`
}

// recentUploads has the latest objects that each user has uploaded. The zero value is empty.
type recentUploads struct {
	mutex   sync.Mutex
	objects map[uploaderKey][]blobstore.Object
}

type uploaderKey struct{ repository, user string }

func (r *recentUploads) addObject(repository, user string, object blobstore.Object) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.objects == nil {
		r.objects = map[uploaderKey][]blobstore.Object{}
	}
	key := uploaderKey{repository, user}
	earlier := r.objects[key]
	r.objects[key] = append(earlier[max(0, len(earlier)+1-maxRecentUploadCount):], object)
}

func (r *recentUploads) listObjects(repository, user string) []blobstore.Object {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.objects[uploaderKey{repository, user}])
}

// ConfirmRecentUploads returns what this replica knows, without asking a peer, of the latest uploads of
// user that have no record. It spares the replica that evaluates the user's submit a round trip.
func (c *Confirmer) ConfirmRecentUploads(repository, user string) (Confirmation, error) {
	gcEpoch, err := c.records.ReadGCEpoch(repository)
	if err != nil {
		return Confirmation{}, err
	}
	objects, err := c.records.ListUnrecordedLFS(repository, c.recentUploads.listObjects(repository, user))
	current := c.peers.GetCluster()
	objects = slices.DeleteFunc(objects, func(object blobstore.Object) bool {
		return !c.isConfirmed(current, repository, gcEpoch, object)
	})
	return Confirmation{GCEpoch: gcEpoch, Objects: objects}, err
}
