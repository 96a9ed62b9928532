package lfssync

import (
	"context"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/lfslocal"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
)

// Quota limits each user's uploads that no commit refers to.
type Quota struct {
	local    *lfslocal.Store
	records  *lfsrecord.Reader
	locator  *Locator
	peers    *peerset.Set
	quota    *uploadQuota
	partials *blobstore.Partials
}

// maxUnreferencedCount is the quota on the number of objects, which bounds inodes and the table below.
const maxUnreferencedCount = 1_000_000

// uploadQuota counts, in memory, what each user has uploaded through this replica and no commit refers to.
type uploadQuota struct {
	maxBytes int64

	mutex   sync.Mutex
	charges map[lfsrecord.Key]uploadCharge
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
	return &uploadQuota{maxBytes: maxBytes, charges: map[lfsrecord.Key]uploadCharge{}, usage: map[string]uploadUsage{}}
}

// check refuses objects if they would take user over the quota. It requires mutex.
func (q *uploadQuota) check(repository, user string, objects ...blobstore.Object) error {
	used := q.usage[user]
	total := used
	for _, object := range objects {
		total.byteCount += object.Size
		total.objectCount++
		if earlier := q.charges[lfsrecord.Key{Repository: repository, ID: object.ID}]; earlier.user == user {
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
func (q *uploadQuota) setCharge(key lfsrecord.Key, charge uploadCharge) {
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

func (q *uploadQuota) release(key lfsrecord.Key) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.setCharge(key, uploadCharge{})
}

// CheckUploadQuota refuses an upload batch that cannot fit in user's quota, before any bytes are sent.
func (q *Quota) CheckUploadQuota(repository, user string, objects []blobstore.Object) error {
	objects, err := q.records.ListUnrecordedLFS(repository, objects)
	if err != nil || len(objects) == 0 {
		return err
	}
	q.quota.mutex.Lock()
	defer q.quota.mutex.Unlock()
	return q.quota.check(repository, user, objects...)
}

// ReleaseCharge ends the charge of an object that was deleted.
func (q *Quota) ReleaseCharge(repository string, id blobstore.ID) {
	q.quota.release(lfsrecord.Key{Repository: repository, ID: id})
}

// ChargeUpload calls upload if object fits in user's quota. The object then
// counts until a commit refers to it or garbage collection deletes it. What is kept of user's cut uploads
// counts too, but the oldest is dropped to make room, because a user has no other way to remove it.
func (q *Quota) ChargeUpload(repository, user string, object blobstore.Object, upload func() error) error {
	recorded, err := q.records.ReadLFSRecords(repository, []blobstore.Object{{ID: object.ID}})
	if err != nil {
		return err
	}
	isReferenced := recorded[0].Size == object.Size // With another size, the peers would keep any amount without a charge.
	quota, key := q.quota, lfsrecord.Key{Repository: repository, ID: object.ID}
	limitPartials := func(kept blobstore.Object) {
		quota.mutex.Lock()
		freeSize := quota.maxBytes - quota.usage[user].byteCount
		quota.mutex.Unlock()
		q.partials.LimitSize(blobstore.PartialKey{Namespace: repository, Owner: user, Object: kept}, freeSize)
	}
	if isReferenced {
		limitPartials(object)
		// No charge has reserved room for this upload, so its own prefix must fit too.
		defer limitPartials(blobstore.Object{})
		return upload()
	}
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

	limitPartials(object)
	uploadErr := upload()
	quota.mutex.Lock()
	if uploadErr == nil {
		quota.setCharge(key, uploadCharge{user: user, size: object.Size, isStored: true})
	} else if quota.charges[key] == pending {
		quota.setCharge(key, uploadCharge{})
	}
	quota.mutex.Unlock()
	// Another user's push may have recorded the object meanwhile.
	if isReferenced, _ := q.records.IsReferenced(repository, object.ID); isReferenced {
		quota.release(key)
	}
	return uploadErr
}

// ReleaseStaleCharges follows a garbage collection. It also finds the objects that a replica
// with the same store has deleted, and those whose records arrived in a snapshot.
func (q *Quota) ReleaseStaleCharges(ctx context.Context, repository string) error {
	var objects []blobstore.Object
	q.quota.mutex.Lock()
	for key, charge := range q.quota.charges {
		if key.Repository == repository && charge.isStored {
			objects = append(objects, blobstore.Object{ID: key.ID, Size: charge.size})
		}
	}
	q.quota.mutex.Unlock()
	for batch := range slices.Chunk(objects, lfsrecord.BatchSize) {
		isDeleted, err := q.findDeleted(ctx, repository, batch)
		if err != nil {
			return err
		}
		recorded, err := q.records.ReadLFSRecords(repository, batch)
		if err != nil {
			return err
		}
		for index, object := range batch {
			if isDeleted[index] || recorded[index] == object {
				q.quota.release(lfsrecord.Key{Repository: repository, ID: object.ID})
			}
		}
	}
	return nil
}

// findDeleted reports which of objects no longer take the space that their charges stand for. At a cache replica that is
// the voters' space, which an eviction does not free. As in a search for a lost object, too few answers are an error.
func (q *Quota) findDeleted(ctx context.Context, repository string, objects []blobstore.Object) (isDeleted []bool, err error) {
	isDeleted = make([]bool, len(objects))
	if !q.local.IsCache() {
		sizes, err := q.local.StatLocalLFS(ctx, repository, objects)
		for index, size := range sizes {
			isDeleted[index] = size == lfsrecord.UnknownSize
		}
		return isDeleted, err
	}
	voters := q.peers.GetCluster().Voters
	hasVoterCopy := func(copies []lfslocal.Copy) bool {
		return slices.ContainsFunc(copies, func(stored lfslocal.Copy) bool { return voters[stored.Address.Name] })
	}
	search, err := q.locator.LocateLFS(ctx, FindLFSRequest{Repository: repository, Objects: objects}, hasVoterCopy)
	for index, copies := range search.Copies {
		isDeleted[index] = !hasVoterCopy(copies)
	}
	return isDeleted, err
}
