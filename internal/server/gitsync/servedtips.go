package gitsync

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/reflist"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// A replica applies a push before it has copied the push's LFS objects, and a partition can separate the two.
// A checkout of that tip then stops halfway, so a replica without a majority serves the newest complete tip instead.
// It never goes back behind a commit that a client has from it: "git pull --rebase" would drop that commit.

// maxAcknowledgedCount is the number of commits that servedTips keeps per branch. Concurrent pushes may be
// acknowledged in another order than they landed in, so the last one alone need not contain the others.
const maxAcknowledgedCount = 64

// servedTips records what clients have of each branch. It is not durable, so every tip counts
// as served until the replica has first caught up with a majority.
type servedTips struct {
	mutex      sync.Mutex
	isTracking bool
	// lastServed has, by ref name, the last served tip of each branch that has moved since.
	lastServed map[string]oid.ID
	// acknowledged has, by ref name, the commits of the latest pushes through this replica.
	acknowledged map[string][]oid.ID
	// searches maps a ref name to the channel that is closed when the running search for its complete tip ends.
	searches sync.Map
}

func (t *servedTips) startTracking() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isTracking {
		t.isTracking, t.lastServed = true, map[string]oid.ID{}
	}
}

// recordChange records that the servable tip of refName has changed from oldTip to newTip. Either may be oid.Zero.
func (t *servedTips) recordChange(refName string, oldTip, newTip oid.ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, hasMoved := t.lastServed[refName]
	switch {
	case newTip.IsZero():
		delete(t.lastServed, refName)
		delete(t.acknowledged, refName)
	case t.isTracking && !hasMoved && !oldTip.IsZero() && oldTip != newTip && strings.HasPrefix(refName, state.BranchPrefix):
		t.lastServed[refName] = oldTip
	}
}

// getServed returns the last served tip of refName, which is oid.Zero if that is its servable tip, and its acknowledged commits.
func (t *servedTips) getServed(refName string) (lastServed oid.ID, acknowledged []oid.ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastServed[refName], slices.Clone(t.acknowledged[refName])
}

// replaceServed sets the last served tip of refName to newTip, unless another request has replaced oldTip meanwhile.
func (t *servedTips) replaceServed(refName string, oldTip, newTip oid.ID) (isReplaced bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isReplaced = t.lastServed[refName] == oldTip; isReplaced {
		t.lastServed[refName] = newTip
	}
	return isReplaced
}

func (t *servedTips) listMovedBranches() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.lastServed))
}

// RecordListing records that a client gets the servable tips of the refs that isSelected accepts.
func (s *RefServer) RecordListing(name string, isSelected func(refName string) bool) error {
	repository, err := s.catalog.openGitRepository(name)
	if err != nil {
		return err
	}
	served := &repository.refs.served
	served.mutex.Lock()
	defer served.mutex.Unlock()
	maps.DeleteFunc(served.lastServed, func(refName string, _ oid.ID) bool { return isSelected(refName) })
	return nil
}

// RecordAcknowledgement records that a client has pushed commit to refName through this replica.
func (s *RefServer) RecordAcknowledgement(name, refName string, commit oid.ID) {
	repository, err := s.catalog.openGitRepository(name)
	if err != nil || commit.IsZero() || !strings.HasPrefix(refName, state.BranchPrefix) {
		return // A repository that does not open serves no tip.
	}
	served := &repository.refs.served
	served.mutex.Lock()
	defer served.mutex.Unlock()
	if served.acknowledged == nil {
		served.acknowledged = map[string][]oid.ID{}
	}
	earlier := served.acknowledged[refName]
	served.acknowledged[refName] = append(earlier[max(0, len(earlier)+1-maxAcknowledgedCount):], commit)
}

// SelectCompleteTips returns refs, a list of servable refs, with the result of ServeCompleteTip for those that isSelected accepts.
func (s *RefServer) SelectCompleteTips(ctx context.Context, name string, refs reflist.List, isSelected func(refName string) bool) (reflist.List, error) {
	repository, err := s.catalog.openGitRepository(name)
	if err != nil {
		return refs, err
	}
	var replacements []reflist.Ref
	for _, refName := range repository.refs.served.listMovedBranches() {
		ref, exists := refs.Get(refName)
		if !exists || !isSelected(refName) {
			continue
		}
		if ref.ID, err = s.serveCompleteTip(ctx, repository, refName, ref.ID); err != nil {
			return refs, err
		}
		replacements = append(replacements, ref)
	}
	return refs.Update(replacements...), nil
}

// ServeCompleteTip returns the tip of refName for a replica without a majority, and records it as served. It is the newest
// first-parent ancestor of servableTip whose files, as far as they differ from the last served tip's, have their LFS
// objects in the local store. It contains the last served tip and the acknowledged commits, unless a forced update has removed them.
func (s *RefServer) ServeCompleteTip(ctx context.Context, name, refName string, servableTip oid.ID) (oid.ID, error) {
	repository, err := s.catalog.openGitRepository(name)
	if err == nil {
		_, _, err = s.refreshRefs(ctx, repository)
	}
	if err != nil || servableTip.IsZero() {
		return servableTip, err
	}
	return s.serveCompleteTip(ctx, repository, refName, servableTip)
}

func (s *RefServer) serveCompleteTip(ctx context.Context, repository *gitRepository, refName string, servableTip oid.ID) (oid.ID, error) {
	for {
		lastServed, acknowledged := repository.refs.served.getServed(refName)
		if lastServed.IsZero() || lastServed == servableTip || !repository.HasObject(lastServed) {
			return servableTip, nil
		}
		// Every fetch needs the same search when the majority is lost. Its result shortens that of the others.
		ended := make(chan struct{})
		if running, isRunning := repository.refs.served.searches.LoadOrStore(refName, ended); isRunning {
			if err := waitForSearch(ctx, running.(chan struct{})); err != nil {
				return oid.Zero, err
			}
			continue
		}
		tip, isReplaced, err := func() (oid.ID, bool, error) {
			defer close(ended)
			defer repository.refs.served.searches.Delete(refName)
			isCatchingUp := s.isCatchingUp()
			candidates, err := listCandidateTips(repository.Reader, servableTip, lastServed, acknowledged, isCatchingUp)
			if err != nil {
				return oid.Zero, false, err
			}
			tip := candidates[0]
			if !isCatchingUp && len(candidates) > 1 {
				tip, err = s.findNewestCompleteTip(ctx, repository, lastServed, candidates)
			}
			return tip, err == nil && repository.refs.served.replaceServed(refName, lastServed, tip), err
		}()
		if err != nil || isReplaced {
			return tip, err
		}
	}
}

// isCatchingUp reports that the replica reaches a majority, and lags too far behind to use it. Its branches
// then keep moving, and a search after each move would take the CPU that the catch-up needs.
func (s *RefServer) isCatchingUp() bool {
	status := s.peers.GetStatus()
	return status.IsLagging && status.Err == nil
}

func waitForSearch(ctx context.Context, ended <-chan struct{}) error {
	defer budget.Pause(ctx)()
	select {
	case <-ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// listCandidateTips returns, oldest first, the tips that a branch at tip may be served with. The first is the fallback.
// With needsOnlyFallback it may omit the others.
func listCandidateTips(git *gitstore.Reader, tip, lastServed oid.ID, acknowledged []oid.ID, needsOnlyFallback bool) ([]oid.ID, error) {
	// required are the commits that tip has, and that lastServed may lack.
	var required []oid.ID
	canStay := true
	for _, commit := range append(acknowledged, lastServed) {
		if !git.HasObject(commit) {
			continue
		}
		isInTip, err := git.IsAncestor(commit, tip)
		if err != nil {
			return nil, err
		}
		if !isInTip {
			continue
		}
		isServed, err := git.IsAncestor(commit, lastServed)
		if err != nil {
			return nil, err
		}
		if !isServed || commit == lastServed {
			required, canStay = append(required, commit), canStay && isServed
		}
	}
	if needsOnlyFallback && canStay {
		return []oid.ID{lastServed}, nil
	}
	candidates := []oid.ID{tip}
	// After a forced update, no ancestor of tip need ever have been the branch's tip.
	for commit := tip; slices.Contains(required, lastServed); {
		parents, err := git.GetParents(commit)
		if err != nil {
			return nil, err
		}
		if commit = parents[0]; commit == lastServed {
			break
		}
		if hasAll, err := containsCommits(git, commit, required); err != nil {
			return nil, err
		} else if !hasAll {
			break
		}
		candidates = append(candidates, commit)
	}
	if canStay {
		candidates = append(candidates, lastServed)
	}
	slices.Reverse(candidates)
	return candidates, nil
}

func containsCommits(git *gitstore.Reader, tip oid.ID, commits []oid.ID) (bool, error) {
	for _, commit := range commits {
		if isAncestor, err := git.IsAncestor(commit, tip); !isAncestor {
			return false, err
		}
	}
	return true, nil
}

// findNewestCompleteTip returns the last of candidates that needs no absent LFS object beyond those of base, or else the first.
func (s *RefServer) findNewestCompleteTip(ctx context.Context, repository *gitRepository, base oid.ID, candidates []oid.ID) (oid.ID, error) {
	completeTip, previous := candidates[0], base
	isIncomplete := map[string]bool{}
	for _, candidate := range candidates {
		var paths []string
		var objects []blobstore.Object
		err := repository.DiffCommits(ctx, previous, candidate, func(change gitstore.Change) error {
			if delete(isIncomplete, change.Path); !change.New.Mode.IsRegular() {
				return nil
			}
			class, err := repository.ClassifyBlob(change.New.ID)
			if err != nil || class.Kind != gitstore.BlobLFSPointer || class.Pointer.Size == 0 {
				return err
			}
			id, err := blobstore.ParseID(class.Pointer.OID)
			paths, objects = append(paths, change.Path), append(objects, blobstore.Object{ID: id, Size: class.Pointer.Size})
			return err
		})
		if err != nil {
			return oid.Zero, err
		}
		// If the store is down, every object is absent, and Git's data is still served.
		sizes, _ := s.statLFS(ctx, repository.name, objects)
		for index, size := range sizes {
			if size < 0 {
				isIncomplete[paths[index]] = true
			}
		}
		if previous = candidate; len(isIncomplete) == 0 {
			completeTip = candidate
		}
	}
	return completeTip, ctx.Err()
}
