package repo

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/state"
)

// UnlandedHead is a file whose head is not on its scope's trunk.
type UnlandedHead struct {
	Scope, Trunk string
	Key          filekey.Key
	Head         *api.Link
	// Lock is nil if the file is free.
	Lock *api.Lock
}

// unlandedIndex remembers which files of one repository can have an unlanded
// head. A trunk never moves back along a chain, so a file that has landed needs
// no check until it has a new link.
type unlandedIndex struct {
	mutex sync.Mutex
	// candidates includes each file whose head was unlanded at sequence.
	candidates map[state.FileID]struct{}
	sequence   uint64
}

// ListUnlandedHeads returns the unlanded heads of all scopes that are not archived, oldest first.
func (s *Service) ListUnlandedHeads(ctx context.Context, request Request) (heads []UnlandedHead, isStale bool, err error) {
	if _, isStale, err = queryLocks(ctx, s, request, func(*session) (struct{}, error) { return struct{}{}, nil }); err != nil {
		return nil, false, err
	}
	stored, _ := s.unlanded.LoadOrStore(request.Repository, &unlandedIndex{candidates: map[state.FileID]struct{}{}})
	index := stored.(*unlandedIndex)
	index.mutex.Lock()
	defer index.mutex.Unlock()
	// Taking the view under the mutex keeps the index from seeing an older state.
	var sequence uint64
	err = s.readWithNeeds(ctx, request, func(current *session) (err error) {
		for id := range current.view.ScanEditedFiles(request.Repository, index.sequence) {
			index.candidates[id] = struct{}{}
		}
		sequence = current.view.GetSequence()
		s.abandoned.recordStaleListing(request.getLockOwner(), sequence)
		heads, err = current.checkCandidates(index.candidates)
		return err
	})
	if err != nil {
		return nil, false, convertError(err)
	}
	index.sequence = sequence
	slices.SortFunc(heads, func(left, right UnlandedHead) int {
		return cmp.Or(left.Head.Time.Compare(right.Head.Time), cmp.Compare(left.Head.Path, right.Head.Path), cmp.Compare(left.Scope, right.Scope))
	})
	return heads, isStale, nil
}

// checkCandidates returns the unlanded heads, and deletes the other files from candidates.
func (s *session) checkCandidates(candidates map[state.FileID]struct{}) (heads []UnlandedHead, err error) {
	rules, _, err := s.openRules(nil)
	if err != nil {
		return nil, err
	}
	for id := range candidates {
		scope, _ := s.keys.Scope(id.Scope).Get(s.view)
		if scope.IsArchived {
			continue
		}
		file, _ := id.Record().Get(s.view)
		isLanded, err := rules.ContainsHead(chain.FileID{Scope: id.Scope, Key: id.Key}, s.getTrunkTip(s.view, scope))
		if err = cmp.Or(err, s.ctx.Err()); err != nil {
			return nil, err
		}
		if file.Head.IsBase() || isLanded {
			delete(candidates, id)
			continue
		}
		heads = append(heads, UnlandedHead{
			Scope: id.Scope, Trunk: state.GetBranchName(scope.Trunk), Key: id.Key,
			Head: file.Head.Render(), Lock: s.renderShownLock(s.findLockRecord(id)),
		})
	}
	return heads, nil
}

// BranchPosition is where a branch stands in a file's chain.
type BranchPosition struct {
	Branch string
	// Position is a link's index, or chain.OffChain.
	Position int
	// IsDeleted reports that the scope no longer has the branch.
	IsDeleted bool
}

// ChainOverview is a chain with the branches that have a part in it.
type ChainOverview struct {
	api.Chain
	// Branches has the trunk, the branches of the newest links, and the holder's branch.
	Branches []BranchPosition
	// IsAbsent and IsMergeable describe the trunk's version of a file that has no chain.
	IsAbsent, IsMergeable bool
}

// GetChainOverview returns a chain, and the positions of the trunk and of the branches of its last linkLimit links.
func (s *Service) GetChainOverview(ctx context.Context, request Request, file ChainQuery, linkLimit int) (overview ChainOverview, isStale bool, err error) {
	return queryLocks(ctx, s, request, func(current *session) (ChainOverview, error) {
		id, err := current.resolveFile(file)
		if err != nil {
			return ChainOverview{}, err
		}
		var overview ChainOverview
		if overview.Chain, err = current.readChain(id, file.Path); err != nil {
			return overview, err
		}
		if overview.Base == nil {
			check, err := current.checkTrunkFile(id.Scope, file.Path)
			overview.IsAbsent, overview.IsMergeable = !check.IsMergeable && check.Record.Head.Content.IsZero(), check.IsMergeable
			return overview, err
		}
		var names []string
		for _, link := range overview.Links[max(0, len(overview.Links)-linkLimit):] {
			names = append(names, link.Branch)
		}
		if overview.Lock != nil {
			names = append(names, overview.Lock.Branch)
		}
		overview.Branches, err = current.locateBranches(id, names)
		return overview, err
	})
}

func (s *session) checkTrunkFile(scopeName, typedPath string) (chain.LockCheck, error) {
	path, err := cleanPath(typedPath)
	if err != nil {
		return chain.LockCheck{}, err
	}
	rules, _, err := s.openRules(nil)
	if err != nil {
		return chain.LockCheck{}, err
	}
	scope, _ := s.keys.Scope(scopeName).Get(s.view)
	return rules.CheckFile(chain.LockQuery{Scope: scopeName, Path: path, Tip: s.getTrunkTip(s.view, scope)})
}

// locateBranches returns the position of the trunk and of each distinct name.
func (s *session) locateBranches(id state.FileID, names []string) (positions []BranchPosition, err error) {
	rules, _, err := s.openRules(nil)
	if err != nil {
		return nil, err
	}
	holder := ""
	if file, _ := id.Record().Get(s.view); file.Lock != nil {
		holder = file.Lock.Holder
	}
	scope, _ := s.keys.Scope(id.Scope).Get(s.view)
	for _, name := range slices.Insert(names, 0, state.GetBranchName(scope.Trunk)) {
		if slices.ContainsFunc(positions, func(known BranchPosition) bool { return known.Branch == name }) {
			continue
		}
		branch, _ := s.readBranchRecord(s.view, state.BranchPrefix+name, holder)
		ref, _ := s.keys.Ref(state.BranchPrefix + name).Get(s.view)
		located := BranchPosition{Branch: name, Position: chain.OffChain, IsDeleted: branch.Scope != id.Scope}
		if tip := cmp.Or(ref.Tip, branch.Base); !located.IsDeleted && tip != oid.Zero {
			if located.Position, err = rules.GetPosition(chain.FileID{Scope: id.Scope, Key: id.Key}, tip); err != nil {
				return nil, err
			}
		}
		positions = append(positions, located)
	}
	return positions, nil
}
