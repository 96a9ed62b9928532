package gitsync

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/lfsrecord"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// Repositories opens the repositories, and knows their roots.
type Repositories struct {
	state *state.Store
	git   *gitstore.Store

	repositories sync.Map // name -> *gitRepository
	extraRoots   atomic.Pointer[func(repository string) (Roots, error)]
}

// ListRefsWithAbsentTips returns the refs of a repository, retired ones too, whose tip the local store lacks.
func (r *Repositories) ListRefsWithAbsentTips(name string) (refs []gitstore.Ref, err error) {
	repository, err := r.GetRepository(name)
	if err != nil {
		return nil, err
	}
	addIfAbsent := func(refName string, tip oid.ID) {
		if !repository.HasObject(tip) {
			refs = append(refs, gitstore.Ref{Name: refName, ID: tip})
		}
	}
	err = r.state.Read(func(view *state.View) error {
		for ref := range state.RepositoryKeys(name).Refs("").Scan(view) {
			addIfAbsent(ref.Name, ref.Tip)
		}
		for _, ref := range ListRetiredRefs(view, name) {
			addIfAbsent(ref.Name, ref.ID)
		}
		return nil
	})
	return refs, err
}

// StoreLostObjects commits incoming if it has a tip that the state names and no peer has supplied. A push stores
// only commits that were not accepted before, so a clone could not otherwise put that tip back.
func (r *Repositories) StoreLostObjects(name string, incoming *gitstore.Incoming) error {
	repository, err := r.openGitRepository(name)
	if err != nil {
		return err
	}
	lost := repository.lostRoots.Load()
	if lost == nil || !slices.ContainsFunc(repository.listAbsent(*lost), incoming.HasObject) {
		return nil
	}
	if err := incoming.Commit(); err != nil {
		return err
	}
	return repository.Flush()
}

// ListExtraRoots returns the Roots of a repository, which are empty before SetExtraRoots.
func (r *Repositories) ListExtraRoots(repository string) (Roots, error) {
	if list := r.extraRoots.Load(); list != nil {
		return (*list)(repository)
	}
	return Roots{}, nil
}

// gitRepository is an open repository with this package's state about it.
type gitRepository struct {
	*gitstore.Repository
	name      string
	refs      refTracker
	pullSlots *semaphore.Weighted
	pruneSlot *semaphore.Weighted // held during garbage collection
	// completeAt is when the store last had every root, or nil if it may not.
	completeAt atomic.Pointer[time.Time]
	// isRepaired is set if the latest repair found every root or lacked only space, and no object was removed since.
	isRepaired atomic.Bool
	// lostRoots are the roots that the latest repair could not fetch, or nil.
	lostRoots atomic.Pointer[[]oid.ID]
	// substitute is the peer whose objects did not fit on the disk, until a repair has room for them.
	substitute atomic.Pointer[peer.Address]
	// lastPulled are the wants of the latest pull, which no ref may name yet.
	lastPulled atomic.Pointer[[]oid.ID]
}

func (r *Repositories) openGitRepository(name string) (*gitRepository, error) {
	if repository, ok := r.repositories.Load(name); ok {
		return repository.(*gitRepository), nil
	}
	opened, err := r.git.OpenRepository(name)
	if err != nil {
		return nil, err
	}
	repository, _ := r.repositories.LoadOrStore(name, &gitRepository{
		Repository: opened, name: name, pullSlots: semaphore.NewWeighted(pullSlotCount), pruneSlot: semaphore.NewWeighted(1),
	})
	return repository.(*gitRepository), nil
}

// invalidate discards what is known about the presence of the roots.
func (r *gitRepository) invalidate() {
	r.refs.markAllChanged()
	r.completeAt.Store(nil)
	r.isRepaired.Store(false)
}

func (r *gitRepository) listAbsent(ids []oid.ID) []oid.ID {
	return lfsrecord.SelectByIndex(ids, func(index int) bool { return !ids[index].IsZero() && !r.HasObject(ids[index]) })
}

// GetRepository returns the Git objects of a repository, creating an empty store
// for a new name. It does not check that the repository exists in the state.
func (r *Repositories) GetRepository(name string) (*gitstore.Repository, error) {
	repository, err := r.openGitRepository(name)
	if err != nil {
		return nil, err
	}
	return repository.Repository, nil
}

// ListRoots returns the refs' tips and the retired tips, without duplicates.
// They reach every Git object that a repository ever accepted.
func ListRoots(view *state.View, repository string) []oid.ID {
	keys := state.RepositoryKeys(repository)
	roots := slices.Collect(keys.RetiredTips().Scan(view))
	for ref := range keys.Refs("").Scan(view) {
		roots = append(roots, ref.Tip)
	}
	return removeDuplicates(roots)
}

func removeDuplicates(ids []oid.ID) []oid.ID {
	slices.SortFunc(ids, func(left, right oid.ID) int { return slices.Compare(left[:], right[:]) })
	return slices.Compact(ids)
}

func (r *Repositories) readRoots(repository string) (roots []oid.ID, sequence uint64, err error) {
	err = r.state.Read(func(view *state.View) error {
		roots, sequence = ListRoots(view, repository), view.GetSequence()
		return nil
	})
	return roots, sequence, err
}

// Roots are objects that garbage collection must keep although the replicated
// state does not name them: those of provisional pushes.
type Roots struct {
	Git []oid.ID
	LFS []blobstore.ID
	// Tips has the newest provisional tip of each branch, by ref name.
	Tips map[string]oid.ID
}

// SetExtraRoots registers the source of each repository's Roots.
func (r *Repositories) SetExtraRoots(list func(repository string) (Roots, error)) {
	r.extraRoots.Store(&list)
}
