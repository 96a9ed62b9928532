package evaluation

import (
	"cmp"
	"fmt"
	"slices"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// OpenMoveFinder returns the finder that all calls in this Session share.
func (s *Session) OpenMoveFinder() (*moves.MoveFinder, error) {
	if s.moves == nil {
		rules, _, err := s.OpenRules(nil)
		if err != nil {
			return nil, err
		}
		s.moves = moves.NewMoveFinder(rules)
	}
	return s.moves, nil
}

// StagedLink identifies a link of a StagedPush.
type StagedLink struct {
	File  chain.FileID
	Index int
}

// An evaluation yields its core after each recordsPerBulkStep files.
const recordsPerBulkStep = 1024

// Ledger implements chain.Ledger. Only GetRecord adds to the read set. A file's record guards its links.
type Ledger struct {
	*Session
	// BaseTips replaces the tips of branches, by ref name, in the check of a provisional push.
	BaseTips map[string]oid.ID
}

// cachedAttributes is the attribute cache of one attributes epoch.
type cachedAttributes struct {
	epoch      uint64
	attributes *chain.Attributes
}

// OpenRules returns the chain rule over this session's view. incoming, which
// may be nil, is the quarantine of a push.
func (s *Session) OpenRules(incoming *gitstore.Incoming) (chain.Rules, *History, error) {
	repository, err := s.LocalObjects.GetRepository(s.Request.Repository)
	if err != nil {
		return chain.Rules{}, nil, err
	}
	objects := &History{Session: s, Repository: repository, Git: repository.Reader}
	if incoming != nil {
		objects.Git = incoming.Reader
	}
	if s.Txn != nil {
		s.Keys.AttributesEpoch().Require(s.Txn)
	}
	rules := chain.Rules{History: objects, Ledger: Ledger{Session: s}, Attributes: s.getAttributes()}
	return rules, objects, nil
}

func (s *Session) getAttributes() *chain.Attributes {
	epoch := s.Keys.AttributesEpoch().GetVersion(s.View)
	if value, ok := s.attributes.Load(s.Request.Repository); ok && value.(cachedAttributes).epoch == epoch {
		return value.(cachedAttributes).attributes
	}
	scope, _ := s.Keys.Scope(chain.DefaultScope).Get(s.View)
	var files []chain.Entry
	if stored, exists := s.Keys.AttributeFiles().Get(s.View); exists {
		files = make([]chain.Entry, len(stored))
		for index, file := range stored {
			files[index] = chain.Entry{Path: file.Path, Blob: file.Blob}
		}
	}
	attributes := chain.NewAttributes(s.GetTrunkTip(s.View, scope), files)
	s.attributes.Store(s.Request.Repository, cachedAttributes{epoch, attributes})
	return attributes
}

// GetTrunkTip returns the tip of the trunk of scope, or its last tip if it is deleted.
func (s *Session) GetTrunkTip(reader state.Reader, scope state.Scope) oid.ID {
	if trunk, exists := s.Keys.Ref(scope.Trunk).Get(reader); exists {
		return trunk.Tip
	}
	return scope.DeletedTip
}

// GetFileID adds the request's repository to file.
func (s *Session) GetFileID(file chain.FileID) state.FileID {
	return state.FileID{Repository: s.Request.Repository, Scope: file.Scope, Key: file.Key}
}

func (l Ledger) convertScope(scope state.Scope) chain.Scope {
	return chain.Scope{
		Name: scope.Name, Trunk: state.GetBranchName(scope.Trunk), Base: scope.Base,
		TrunkTip: cmp.Or(l.BaseTips[scope.Trunk], l.GetTrunkTip(l.Reader, scope)), IsArchived: scope.IsArchived,
	}
}

// GetScope implements chain.Ledger.
func (l Ledger) GetScope(name string) (chain.Scope, bool, error) {
	scope, exists := l.Keys.Scope(name).Get(l.Reader)
	if !exists {
		return chain.Scope{}, false, nil
	}
	if l.BaseTips[scope.Trunk].IsZero() {
		l.addTrunk(scope)
	}
	return l.convertScope(scope), true, nil
}

// ListScopes implements chain.Ledger.
func (l Ledger) ListScopes() ([]chain.Scope, error) {
	var scopes []chain.Scope
	for scope := range l.Keys.Scopes().Scan(l.View) {
		scopes = append(scopes, l.convertScope(scope))
	}
	return scopes, nil
}

// ListScopePatterns implements chain.Ledger.
func (l Ledger) ListScopePatterns() ([]chain.ScopePattern, error) {
	stored, _ := l.Keys.Patterns().Get(l.Reader)
	patterns := make([]chain.ScopePattern, len(stored.Patterns))
	for index, pattern := range stored.Patterns {
		patterns[index] = chain.ScopePattern(pattern)
	}
	return patterns, nil
}

// GetBranch implements chain.Ledger.
func (l Ledger) GetBranch(name string) (chain.Branch, bool, error) {
	branch, exists := l.ReadBranchRecord(l.Reader, state.BranchPrefix+name, l.Request.Caller.Name)
	ref, _ := l.Keys.Ref(state.BranchPrefix + name).Get(l.Reader)
	converted := chain.Branch{Scope: branch.Scope, Tip: cmp.Or(l.BaseTips[state.BranchPrefix+name], ref.Tip), Base: branch.Base}
	if converted.Tip.IsZero() {
		converted.FormerScope = l.GetFormerScope(state.BranchPrefix + name)
	}
	return converted, exists, nil
}

// ListBranchTips implements chain.Ledger.
func (l Ledger) ListBranchTips(scope string) ([]oid.ID, error) {
	var tips []oid.ID
	for ref := range l.Keys.Refs(state.BranchPrefix).Scan(l.View) {
		if branch, _ := l.Keys.Branch(ref.Name).Get(l.View); branch.Scope == scope {
			tips = append(tips, ref.Tip)
		}
	}
	for name, tip := range l.PendingTips {
		if branch, _ := l.Keys.Branch(name).Get(l.Reader); branch.Scope == scope {
			tips = append(tips, tip)
		}
	}
	return tips, nil
}

// GetStanding implements chain.Ledger.
func (l Ledger) GetStanding(commit oid.ID, scope string) (chain.Standing, bool, error) {
	membership, exists := l.Keys.Membership(scope, commit).Get(l.Reader)
	return membership.Standing, exists, nil
}

// GetRecord implements chain.Ledger.
func (l Ledger) GetRecord(file chain.FileID) (chain.Record, bool, error) {
	if err := l.RequireMigration(); err != nil {
		return chain.Record{}, false, err
	}
	if l.recordReadCount++; l.recordReadCount%recordsPerBulkStep == 0 {
		budget.Yield(l.Context)
	}
	if l.Txn != nil && l.ReadSetExemption == "" {
		l.RequireGroup(l.GetFileID(file))
	}
	stored, exists := l.GetFileID(file).Record().Get(l.Reader)
	record := chain.Record{
		Path: stored.Path, Head: stored.Head.Link, LinkCount: stored.LinkCount, HasMoves: stored.HasMoves,
	}
	if stored.Lock != nil {
		record.Holder = stored.Lock.Holder
	}
	return record, exists, nil
}

// GetLink implements chain.Ledger.
func (l Ledger) GetLink(file chain.FileID, index int) (chain.Link, error) {
	id := l.GetFileID(file)
	if link, exists := id.Link(index).Get(l.Reader); exists {
		return link.Link, nil
	}
	if stored, exists := id.Record().Get(l.Reader); exists && stored.Head.Index == index {
		return stored.Head.Link, nil
	}
	return chain.Link{}, fmt.Errorf("%w: file %q has no link %d", state.ErrCorrupt, file.Key, index)
}

// ListLinkIndexes implements chain.Ledger.
func (l Ledger) ListLinkIndexes(file chain.FileID, content oid.ID) ([]int, error) {
	id := l.GetFileID(file)
	if indexes, exists := id.LinksWithContent(content).Get(l.Reader); exists {
		return indexes, nil
	}
	if stored, _ := id.Record().Get(l.Reader); stored.LinkCount == 1 && stored.Head.Content == content {
		return []int{0}, nil
	}
	return nil, nil
}

// ListAnchors implements chain.Ledger.
func (l Ledger) ListAnchors(file chain.FileID, index int) ([]oid.ID, error) {
	anchors := slices.Collect(l.GetFileID(file).Anchors(index).Scan(l.View))
	if l.Staged != nil {
		anchors = append(anchors, l.Staged.Anchors[StagedLink{file, index}]...)
	}
	return anchors, nil
}

// ListReusedKeys implements chain.Ledger.
func (l Ledger) ListReusedKeys(scope string, commit oid.ID) ([]filekey.Key, error) {
	return slices.Collect(l.Keys.Reuses(scope, commit).Scan(l.View)), nil
}

// AllowsShortCheck is false for a commit of the same batch, whose reuses ListReusedKeys does not see.
// The staged tip of a trunk is the fork of the merge after it, and the short check lists no reuse of a fork.
func (l Ledger) AllowsShortCheck(scope string, commit oid.ID) (bool, error) {
	key := l.Keys.Membership(scope, commit)
	membership, exists := key.Get(l.Reader)
	isStagedTip := l.Staged != nil && l.Staged.IsTrunk && l.Staged.NewTip == commit
	return !exists || membership.AllowsShortCheck && (isStagedTip || key.GetVersion(l.Reader) != 0), nil
}

// StagedPush is what the chain rule must know of a push whose writes are in a state.Stage.
type StagedPush struct {
	NewTip  oid.ID
	IsTrunk bool
	Anchors map[StagedLink][]oid.ID
}
