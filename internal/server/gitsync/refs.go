package gitsync

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/reflist"
	"causal.example/causal/internal/server/background"
	"causal.example/causal/internal/server/objectdir"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// RefServer decides which tips clients get, and mirrors them for the git program.
type RefServer struct {
	state       *state.Store
	catalog     *Repositories
	ingester    *Ingester
	replicator  *Replicator
	directories *objectdir.Monitor
	peers       *peerset.Set
	jobs        *background.Runner
	logger      *slog.Logger

	statLFS StatLFS
}

// StatLFS returns the size of each object in the local LFS store, which is negative if it is absent.
type StatLFS func(ctx context.Context, repository string, objects []blobstore.Object) ([]int64, error)

// loadHistories keeps each default branch in the commit graph, which a start or a prune empties.
func (s *RefServer) loadHistories(ctx context.Context) error {
	return s.state.ForEachRepository(func(name string) error {
		refs, err := s.ListLocalRefs(ctx, name)
		if err != nil {
			return err
		}
		trunk, exists := refs.Get(state.BranchPrefix + api.DefaultBranch)
		repository, err := s.catalog.GetRepository(name)
		if err != nil || !exists {
			return err
		}
		return repository.LoadHistory(ctx, trunk.ID)
	})
}

const (
	refMirrorInterval = 10 * time.Second
	tagPrefix         = "refs/tags/"
	// RetiredPrefix holds the retired tips in the mirror. It is never advertised.
	RetiredPrefix = "refs/causal-retired/"
)

// RefList is an immutable set of refs whose objects this replica has.
type RefList struct {
	reflist.List
	// IsStale reports that a requested ref is older than in the state, although its objects may exist.
	IsStale bool
	// OutdatedRefs names the refs that are older than in the state. Only a stale list and that of ListLocalRefs have it.
	OutdatedRefs []string
	// tagVersion is equal in two lists of one refTracker only if their annotated tags are.
	tagVersion uint64
}

// ListAnnotatedTags yields each annotated tag and the object that it peels to.
func (l *RefList) ListAnnotatedTags() iter.Seq2[oid.ID, oid.ID] {
	return func(yield func(tag, target oid.ID) bool) {
		l.ListPrefix(tagPrefix)(func(ref reflist.Ref) bool { return ref.Peeled.IsZero() || yield(ref.ID, ref.Peeled) })
	}
}

// refTracker maintains a repository's servable refs at a cost proportional to
// the number that change: each list shares the rest with the previous one.
type refTracker struct {
	// changesMutex is taken by the goroutine that applies the log.
	changesMutex sync.Mutex
	// changedNames are the refs that may differ between list and the state. nil means all.
	changedNames map[string]struct{}

	// startCount is the number of refreshes that have begun.
	startCount   atomic.Uint64
	refreshMutex sync.Mutex
	list         *RefList
	// absent and finishedNumber describe the last refresh that succeeded.
	absent         []reflist.Ref
	finishedNumber uint64

	// histories has the branches of absent.
	histories tipHistories

	served servedTips
	// hasServedUnstoredTips changes under refreshMutex.
	hasServedUnstoredTips atomic.Bool

	mirrorMutex  sync.Mutex
	mirroredList *RefList
	mirroredTips map[string]oid.ID // see Roots.Tips
}

func (t *refTracker) markChanged(name string) {
	t.changesMutex.Lock()
	defer t.changesMutex.Unlock()
	if t.changedNames != nil {
		t.changedNames[name] = struct{}{}
	}
}

func (t *refTracker) markAllChanged() {
	t.changesMutex.Lock()
	defer t.changesMutex.Unlock()
	t.changedNames = nil
}

func (t *refTracker) takeChanges() (names []string, isAll bool) {
	t.changesMutex.Lock()
	changed := t.changedNames
	t.changedNames = map[string]struct{}{}
	t.changesMutex.Unlock()
	return slices.Collect(maps.Keys(changed)), changed == nil
}

// ListServableRefs returns a repository's refs as of local state at the call or
// later. It waits for the objects of a tip while there is a majority.
// Otherwise that ref has the last tip that this replica can serve, if any,
// and the list is stale unless every member has answered that it lacks the newer tip.
func (s *RefServer) ListServableRefs(ctx context.Context, name string) (*RefList, error) {
	return s.ListSelectedRefs(ctx, name, func(string) bool { return true })
}

// ListSelectedRefs is ListServableRefs that waits for a peer only on behalf of the refs that isSelected accepts.
func (s *RefServer) ListSelectedRefs(
	ctx context.Context, name string, isSelected func(refName string) bool,
) (*RefList, error) {
	repository, err := s.catalog.openGitRepository(name)
	if err != nil {
		return nil, err
	}
	isLost := map[oid.ID]bool{}
	for hasFailed := false; ; {
		list, absent, err := s.refreshRefs(ctx, repository)
		var needed []oid.ID
		for _, ref := range absent {
			if !isSelected(ref.Name) {
				continue
			}
			if tip := repository.findNeededTip(ref, isLost); !tip.IsZero() {
				needed = append(needed, tip)
			}
		}
		if err != nil || len(needed) == 0 {
			return list, err
		}
		if hasFailed || !s.peers.GetStatus().HasQuorum {
			return &RefList{List: list.List, IsStale: true, OutdatedRefs: listRefNames(absent)}, nil
		}
		switch err := s.replicator.ensureObjects(ctx, name, needed, true); {
		case err == nil:
		case ctx.Err() != nil:
			return nil, err
		case errors.Is(err, gitstore.ErrMissingObject) && s.directories.HasOldGitDirectory():
			// A list without these refs would make "git fetch --prune" delete them.
			return nil, s.directories.NewOldGitDirectoryError()
		case errors.Is(err, gitstore.ErrMissingObject):
			for _, id := range repository.listAbsent(needed) {
				isLost[id] = true
			}
		default:
			s.logger.Debug("serving older refs", "repository", name, "error", err)
			hasFailed = true
		}
	}
}

// ListRefsForPush is ListServableRefs with the tips whose objects are still on their way. A push reads none of them
// unless it builds on one. After a failed repair it omits them, so that a clone can push what every replica has lost.
func (s *RefServer) ListRefsForPush(ctx context.Context, name string) (*RefList, error) {
	repository, err := s.catalog.openGitRepository(name)
	if err != nil {
		return nil, err
	}
	if !repository.isRepaired.Load() || !s.peers.GetStatus().HasQuorum {
		return s.ListServableRefs(ctx, name)
	}
	list, absent, err := s.refreshRefs(ctx, repository)
	if err != nil || len(absent) == 0 {
		return list, err
	}
	return &RefList{List: list.Update(absent...)}, nil
}

// ListLocalRefs is ListServableRefs without the wait for peers.
func (s *RefServer) ListLocalRefs(ctx context.Context, name string) (*RefList, error) {
	repository, err := s.catalog.openGitRepository(name)
	if err != nil {
		return nil, err
	}
	list, absent, err := s.refreshRefs(ctx, repository)
	if err != nil || len(absent) == 0 {
		return list, err
	}
	return &RefList{List: list.List, OutdatedRefs: listRefNames(absent)}, nil
}

func listRefNames(refs []reflist.Ref) []string {
	names := make([]string, len(refs))
	for index, ref := range refs {
		names[index] = ref.Name
	}
	return names
}

// refreshRefs returns the servable refs, and the refs in the state that it had
// to leave out. It contacts no peer. Callers that wait for one refresh share the next.
func (s *RefServer) refreshRefs(ctx context.Context, repository *gitRepository) (list *RefList, absent []reflist.Ref, err error) {
	tracker := &repository.refs
	earlierCount := tracker.startCount.Load()
	defer budget.Pause(ctx)()
	tracker.refreshMutex.Lock()
	defer tracker.refreshMutex.Unlock()
	if tracker.finishedNumber <= earlierCount {
		number, status := tracker.startCount.Add(1), s.peers.GetStatus()
		if absent, err = s.refreshRefsLocked(repository); err != nil {
			return nil, nil, err
		}
		tracker.absent, tracker.finishedNumber = absent, number
		if status.HasQuorum && status.IsCaughtUp {
			tracker.served.startTracking()
			if len(absent) == 0 {
				repository.clearUnstoredTipsRecord()
			}
		}
	}
	return tracker.list, tracker.absent, nil
}

func (s *RefServer) refreshRefsLocked(repository *gitRepository) (absent []reflist.Ref, err error) {
	tracker := &repository.refs
	if tracker.list == nil {
		tracker.list = s.readRefMirror(repository)
		repository.loadUnstoredTipsRecord()
	}
	names, isAll := tracker.takeChanges()
	if len(names) == 0 && !isAll {
		return nil, nil
	}
	targets, err := s.readRefs(repository.name, names, isAll)
	isAbsent := func(ref reflist.Ref) bool { return !ref.ID.IsZero() && !repository.HasObject(ref.ID) }
	if err == nil {
		tips := make([]oid.ID, len(targets))
		for index, target := range targets {
			tips[index] = target.ID
		}
		_, err = s.ingester.listUnreceived(s.jobs.GetContext(), repository, tips, true)
	}
	var earlierTips map[string]oid.ID
	if err == nil {
		absent = slices.DeleteFunc(slices.Clone(targets), func(ref reflist.Ref) bool { return !isAbsent(ref) })
		earlierTips, err = s.findEarlierTips(repository, absent)
	}
	if err != nil {
		tracker.markAllChanged()
		return nil, err
	}
	updated := *tracker.list
	if isAll {
		updated = RefList{tagVersion: updated.tagVersion + 1}
	}
	var changes []reflist.Ref
	for _, target := range targets {
		previous, _ := tracker.list.Get(target.Name)
		next := target
		if earlierTip, hasAbsentTip := earlierTips[target.Name]; hasAbsentTip {
			tracker.markChanged(target.Name)
			next = previous
			if !earlierTip.IsZero() {
				next = reflist.Ref{Name: target.Name, ID: earlierTip}
			}
		}
		if next.ID.IsZero() || isAbsent(next) {
			next = reflist.Ref{Name: target.Name}
		}
		if next.ID == previous.ID && !isAll {
			continue
		}
		tracker.served.recordChange(next.Name, previous.ID, next.ID)
		if changes = append(changes, next); !next.Peeled.IsZero() || !previous.Peeled.IsZero() {
			updated.tagVersion++
		}
	}
	if len(changes) > 0 || isAll {
		updated.List = updated.Update(changes...)
		tracker.list = &updated
	}
	return absent, nil
}

// readRefs returns the named refs, with a zero ID if deleted, or all refs.
func (s *RefServer) readRefs(repository string, names []string, isAll bool) (refs []reflist.Ref, err error) {
	keys := state.RepositoryKeys(repository)
	err = s.state.Read(func(view *state.View) error {
		if isAll {
			for ref := range keys.Refs("").Scan(view) {
				refs = append(refs, reflist.Ref{Name: ref.Name, ID: ref.Tip, Peeled: ref.Peeled})
			}
		}
		for _, name := range names {
			ref, _ := keys.Ref(name).Get(view)
			refs = append(refs, reflist.Ref{Name: name, ID: ref.Tip, Peeled: ref.Peeled})
		}
		return nil
	})
	return refs, err
}

// AddProvisionalTips returns committed with the tips that their branch does not contain yet.
func AddProvisionalTips(repository *gitstore.Repository, committed reflist.List, tips map[string]oid.ID) (_ reflist.List, err error) {
	var added []reflist.Ref
	for refName, tip := range tips {
		isCommitted := false
		if ref, exists := committed.Get(refName); exists {
			if isCommitted, err = repository.IsAncestor(tip, ref.ID); err != nil {
				return committed, err
			}
		}
		if !isCommitted {
			added = append(added, reflist.Ref{Name: refName, ID: tip})
		}
	}
	return committed.Update(added...), nil
}
