package query

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/lockcheck"
	"causal.example/causal/internal/chain/retraction"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/input"
	"causal.example/causal/internal/server/scopes"
	"causal.example/causal/internal/server/withdrawal"
	"causal.example/causal/internal/storage/state"
)

// ListBlockingEdits returns the unlanded heads by author, by scope.
func (s *Service) ListBlockingEdits(ctx context.Context, request evaluation.Request, author string) ([]api.BlockingEdits, error) {
	heads, _, err := s.ListUnlandedHeads(ctx, request)
	var groups []api.BlockingEdits
	for _, unlanded := range heads {
		if unlanded.Head.Author != author {
			continue
		}
		index := slices.IndexFunc(groups, func(group api.BlockingEdits) bool { return group.Scope == unlanded.Scope })
		if index < 0 {
			index = len(groups)
			groups = append(groups, api.BlockingEdits{Repository: request.Repository, Scope: unlanded.Scope})
		}
		group := &groups[index]
		group.Paths = append(group.Paths, unlanded.Head.Path)
		if !slices.Contains(group.Branches, unlanded.Head.Branch) {
			group.Branches = append(group.Branches, unlanded.Head.Branch)
		}
	}
	return groups, err
}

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
func (s *Service) ListUnlandedHeads(ctx context.Context, request evaluation.Request) (heads []UnlandedHead, isStale bool, err error) {
	if _, isStale, err = withdrawal.QueryLocks(ctx, s.Withdrawals, request, func(*evaluation.Session) (struct{}, error) { return struct{}{}, nil }); err != nil {
		return nil, false, err
	}
	stored, _ := s.unlanded.LoadOrStore(request.Repository, &unlandedIndex{candidates: map[state.FileID]struct{}{}})
	index := stored.(*unlandedIndex)
	index.mutex.Lock()
	defer index.mutex.Unlock()
	// Taking the view under the mutex keeps the index from seeing an older state.
	var sequence uint64
	err = s.Evaluator.ReadWithNeeds(ctx, request, func(current *evaluation.Session) (err error) {
		for id := range current.View.ScanEditedFiles(request.Repository, index.sequence) {
			index.candidates[id] = struct{}{}
		}
		sequence = current.View.GetSequence()
		s.Withdrawals.RecordStaleListing(current)
		heads, err = s.checkCandidates(current, index.candidates)
		return err
	})
	if err != nil {
		return nil, false, evaluation.ConvertError(err)
	}
	index.sequence = sequence
	slices.SortFunc(heads, func(left, right UnlandedHead) int {
		return cmp.Or(left.Head.Time.Compare(right.Head.Time), cmp.Compare(left.Head.Path, right.Head.Path), cmp.Compare(left.Scope, right.Scope))
	})
	return heads, isStale, nil
}

// checkCandidates returns the unlanded heads, and deletes the other files from candidates.
func (s *Service) checkCandidates(current *evaluation.Session, candidates map[state.FileID]struct{}) (heads []UnlandedHead, err error) {
	rules, _, err := current.OpenRules(nil)
	if err != nil {
		return nil, err
	}
	for id := range candidates {
		scope, _ := current.Keys.Scope(id.Scope).Get(current.View)
		if scope.IsArchived {
			continue
		}
		file, _ := id.Record().Get(current.View)
		isLanded, err := retraction.ContainsHead(rules, chain.FileID{Scope: id.Scope, Key: id.Key}, current.GetTrunkTip(current.View, scope))
		if err = cmp.Or(err, current.Context.Err()); err != nil {
			return nil, err
		}
		if file.Head.IsBase() || isLanded {
			delete(candidates, id)
			continue
		}
		lockID, lockRecord := current.FindLockRecord(id)
		heads = append(heads, UnlandedHead{
			Scope: id.Scope, Trunk: state.GetBranchName(scope.Trunk), Key: id.Key,
			Head: file.Head.Render(), Lock: s.Withdrawals.RenderShownLock(current, lockID, lockRecord),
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
func (s *Service) GetChainOverview(ctx context.Context, request evaluation.Request, file ChainQuery, linkLimit int) (overview ChainOverview, isStale bool, err error) {
	return withdrawal.QueryLocks(ctx, s.Withdrawals, request, func(current *evaluation.Session) (ChainOverview, error) {
		id, err := ResolveFile(current, file)
		if err != nil {
			return ChainOverview{}, err
		}
		var overview ChainOverview
		if overview.Chain, err = s.ReadChain(current, id, file.Path); err != nil {
			return overview, err
		}
		if overview.Base == nil {
			check, err := checkTrunkFile(current, id.Scope, file.Path)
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
		overview.Branches, err = locateBranches(current, id, names)
		return overview, err
	})
}

func checkTrunkFile(current *evaluation.Session, scopeName, typedPath string) (chain.LockCheck, error) {
	path, err := input.CleanPath(typedPath)
	if err != nil {
		return chain.LockCheck{}, err
	}
	rules, _, err := current.OpenRules(nil)
	if err != nil {
		return chain.LockCheck{}, err
	}
	// ResolveFile accepts the default scope before the first push.
	scope, err := scopes.FindScope(current, scopeName)
	if err != nil {
		return chain.LockCheck{}, err
	}
	return lockcheck.CheckFile(rules, chain.LockQuery{Scope: scopeName, Path: path, Tip: current.GetTrunkTip(current.View, scope)})
}

// locateBranches returns the position of the trunk and of each distinct name.
func locateBranches(current *evaluation.Session, id state.FileID, names []string) (positions []BranchPosition, err error) {
	rules, _, err := current.OpenRules(nil)
	if err != nil {
		return nil, err
	}
	holder := ""
	if file, _ := id.Record().Get(current.View); file.Lock != nil {
		holder = file.Lock.Holder
	}
	scope, _ := current.Keys.Scope(id.Scope).Get(current.View)
	for _, name := range slices.Insert(names, 0, state.GetBranchName(scope.Trunk)) {
		if slices.ContainsFunc(positions, func(known BranchPosition) bool { return known.Branch == name }) {
			continue
		}
		branch, _ := current.ReadBranchRecord(current.View, state.BranchPrefix+name, holder)
		ref, _ := current.Keys.Ref(state.BranchPrefix + name).Get(current.View)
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
