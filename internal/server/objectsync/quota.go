package objectsync

import (
	"context"
	"sync"

	"github.com/dustin/go-humanize"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/state"
)

// maxUnreferencedCount is the quota on the number of objects, which bounds inodes and the table below.
const maxUnreferencedCount = 1_000_000

// uploadQuota counts, in memory, what each user has uploaded through this replica and no commit refers to.
type uploadQuota struct {
	maxBytes int64

	mutex   sync.Mutex
	charges map[objectKey]uploadCharge
	usage   map[string]uploadUsage
}

type uploadCharge struct {
	user string
	size int64
	// isStored is false during the upload.
	isStored bool
}

type uploadUsage struct{ byteCount, objectCount int64 }

func newUploadQuota(maxBytes int64) *uploadQuota {
	return &uploadQuota{maxBytes: maxBytes, charges: map[objectKey]uploadCharge{}, usage: map[string]uploadUsage{}}
}

// check refuses objects if they would take user over the quota. It requires mutex.
func (q *uploadQuota) check(repository, user string, objects ...blobstore.Object) error {
	used := q.usage[user]
	total := used
	for _, object := range objects {
		total.byteCount += object.Size
		total.objectCount++
		if earlier := q.charges[objectKey{repository, object.ID}]; earlier.user == user {
			total.byteCount -= earlier.size
			total.objectCount--
		}
	}
	if total.byteCount <= q.maxBytes && total.objectCount <= maxUnreferencedCount {
		return nil
	}
	return api.Refusef(api.CodeTooLarge,
		api.QuotaPrefix+" of %s or %d LFS files that no pushed commit refers to. You have %s in %d files.\n"+
			"Pushed files stop counting, so push your commits in parts:  git push origin COMMIT:refs/heads/BRANCH\n"+
			"Or ask an admin to delete abandoned uploads (causald gc --grace 1h) or to raise upload_quota.",
		humanize.IBytes(uint64(q.maxBytes)), maxUnreferencedCount, humanize.IBytes(uint64(used.byteCount)), used.objectCount)
}

// setCharge replaces the charge for key, and removes it if charge is zero. It requires mutex.
func (q *uploadQuota) setCharge(key objectKey, charge uploadCharge) {
	if earlier, isCharged := q.charges[key]; isCharged {
		used := q.usage[earlier.user]
		q.usage[earlier.user] = uploadUsage{used.byteCount - earlier.size, used.objectCount - 1}
		delete(q.charges, key)
	}
	if charge.user != "" {
		used := q.usage[charge.user]
		q.usage[charge.user] = uploadUsage{used.byteCount + charge.size, used.objectCount + 1}
		q.charges[key] = charge
	}
}

func (q *uploadQuota) release(key objectKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.setCharge(key, uploadCharge{})
}

// CheckUploadQuota refuses an upload batch that cannot fit in user's quota, before any bytes are sent.
func (s *Service) CheckUploadQuota(repository, user string, objects []blobstore.Object) error {
	objects, err := s.listUnrecordedLFS(repository, objects)
	if err != nil || len(objects) == 0 {
		return err
	}
	s.quota.mutex.Lock()
	defer s.quota.mutex.Unlock()
	return s.quota.check(repository, user, objects...)
}

// ChargeUpload calls upload if object fits in user's quota. The object then
// counts until a commit refers to it or garbage collection deletes it.
func (s *Service) ChargeUpload(repository, user string, object blobstore.Object, upload func() error) error {
	isReferenced, err := s.isReferenced(repository, object.ID)
	if err != nil {
		return err
	}
	if isReferenced {
		return upload()
	}
	quota, key := s.quota, objectKey{repository, object.ID}
	pending := uploadCharge{user: user, size: object.Size}
	quota.mutex.Lock()
	err = quota.check(repository, user, object)
	if err == nil && !quota.charges[key].isStored {
		quota.setCharge(key, pending)
	}
	quota.mutex.Unlock()
	if err != nil {
		return err
	}

	uploadErr := upload()
	quota.mutex.Lock()
	if uploadErr == nil {
		quota.setCharge(key, uploadCharge{user: user, size: object.Size, isStored: true})
	} else if quota.charges[key] == pending {
		quota.setCharge(key, uploadCharge{})
	}
	quota.mutex.Unlock()
	// Another user's push may have recorded the object meanwhile.
	if isReferenced, _ := s.isReferenced(repository, object.ID); isReferenced {
		quota.release(key)
	}
	return uploadErr
}

// releaseStaleCharges follows a garbage collection. It also finds the objects that a replica
// with the same store has deleted, and those whose records arrived in a snapshot.
func (s *Service) releaseStaleCharges(ctx context.Context, repository string) error {
	var objects []blobstore.Object
	s.quota.mutex.Lock()
	for key, charge := range s.quota.charges {
		if key.repository == repository && charge.isStored {
			objects = append(objects, blobstore.Object{ID: key.id, Size: charge.size})
		}
	}
	s.quota.mutex.Unlock()
	sizes, err := s.statLocalLFS(ctx, repository, objects)
	if err != nil {
		return err
	}
	recorded, err := s.readLFSRecords(repository, objects)
	if err != nil {
		return err
	}
	for index, object := range objects {
		if sizes[index] == unknownSize || recorded[index] == object {
			s.quota.release(objectKey{repository, object.ID})
		}
	}
	return nil
}

// isReferenced reports whether an accepted commit refers to an object, which it may have been accepted without.
func (s *Service) isReferenced(repository string, id blobstore.ID) (isReferenced bool, err error) {
	keys := state.RepositoryKeys(repository)
	err = s.config.State.Read(func(view *state.View) error {
		isReferenced = keys.LFSObject(id).GetVersion(view) != 0 || keys.AwaitedLFSObject(id).GetVersion(view) != 0
		return nil
	})
	return isReferenced, err
}
