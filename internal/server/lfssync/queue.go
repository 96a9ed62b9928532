package lfssync

import (
	"sync"

	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/storage/blobstore"
)

// repairQueue holds the objects of recent pushes, which may be absent from the local store.
type repairQueue struct {
	arrivals background.Signal

	mutex        sync.Mutex
	byRepository map[string][]blobstore.Object
	// waiting is the volume of byRepository, and taken that of the objects between take and finish.
	waiting, taken volume
}

// add never blocks. It returns false if the queue is full.
func (q *repairQueue) add(repository string, object blobstore.Object) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting.objectCount >= maxCachedObjectCount {
		return false
	}
	if q.byRepository == nil {
		q.byRepository = map[string][]blobstore.Object{}
	}
	q.byRepository[repository] = append(q.byRepository[repository], object)
	q.waiting.addObjects(object)
	q.arrivals.Notify()
	return true
}

// take empties the queue. Its objects count in getVolume until they are passed to finish, or the next take.
func (q *repairQueue) take() (byRepository map[string][]blobstore.Object, taken volume) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	byRepository, q.taken = q.byRepository, q.waiting
	q.byRepository, q.waiting = nil, volume{}
	return byRepository, q.taken
}

func (q *repairQueue) finish(finished volume) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.taken = volume{q.taken.objectCount - finished.objectCount, q.taken.byteCount - finished.byteCount}
}

func (q *repairQueue) getVolume() volume {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return volume{q.waiting.objectCount + q.taken.objectCount, q.waiting.byteCount + q.taken.byteCount}
}
