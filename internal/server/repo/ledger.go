package repo

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	defaultBranchRef        = state.BranchPrefix + chain.DefaultBranch
	maxStoredAttributeFiles = 5000

	// An evaluation that reads recordsPerBulkStep files is bulk work, and during overload
	// all such work together advances by that many in each bulkStepInterval.
	recordsPerBulkStep = 1024
	bulkStepInterval   = 100 * time.Millisecond
)

// ledger implements chain.Ledger. It adds nothing to the read set.
type ledger struct {
	*session
	// baseTips replaces the tips of branches, by ref name, in the check of a provisional push.
	baseTips map[string]oid.ID
}

// cachedAttributes is the attribute cache of one attributes epoch.
type cachedAttributes struct {
	epoch      uint64
	attributes *chain.Attributes
}

// openRules returns the chain rule over this session's view. incoming, which
// may be nil, is the quarantine of a push.
func (s *session) openRules(incoming *gitstore.Incoming) (chain.Rules, *history, error) {
	repository, err := s.localObjects.GetRepository(s.request.Repository)
	if err != nil {
		return chain.Rules{}, nil, err
	}
	objects := &history{session: s, repository: repository, git: repository.Reader}
	if incoming != nil {
		objects.git = incoming.Reader
	}
	if s.txn != nil {
		s.keys.AttributesEpoch().Require(s.txn)
	}
	rules := chain.Rules{History: objects, Ledger: ledger{session: s}, Attributes: s.getAttributes()}
	return rules, objects, nil
}

func (s *session) getAttributes() *chain.Attributes {
	epoch := s.keys.AttributesEpoch().GetVersion(s.view)
	if value, ok := s.attributes.Load(s.request.Repository); ok && value.(cachedAttributes).epoch == epoch {
		return value.(cachedAttributes).attributes
	}
	scope, _ := s.keys.Scope(chain.DefaultScope).Get(s.view)
	var files []chain.Entry
	if stored, exists := s.keys.AttributeFiles().Get(s.view); exists {
		files = make([]chain.Entry, len(stored))
		for index, file := range stored {
			files[index] = chain.Entry{Path: file.Path, Blob: file.Blob}
		}
	}
	attributes := chain.NewAttributes(s.getTrunkTip(s.view, scope), files)
	s.attributes.Store(s.request.Repository, cachedAttributes{epoch, attributes})
	return attributes
}

// writeAttributeFiles stores where the attributes files are after plan, so that the first
// lock after a start does not wait for a search of every tree. A very long list is not stored.
func (h *history) writeAttributeFiles(plan *chain.Plan) error {
	h.keys.AttributeFiles().Delete(h.txn)
	index := slices.IndexFunc(plan.Branches, func(branch chain.BranchPlan) bool { return branch.Branch == chain.DefaultBranch })
	if index < 0 || plan.Branches[index].NewTip.IsZero() {
		return nil
	}
	files, err := h.ListAttributeFiles(plan.Branches[index].NewTip)
	if err != nil || len(files) > maxStoredAttributeFiles {
		return err
	}
	stored := make([]state.AttributeFile, len(files))
	for index, file := range files {
		stored[index] = state.AttributeFile{Path: file.Path, Blob: file.Blob}
	}
	h.keys.AttributeFiles().Put(h.txn, stored)
	return nil
}

func (s *session) getTrunkTip(reader state.Reader, scope state.Scope) oid.ID {
	if trunk, exists := s.keys.Ref(scope.Trunk).Get(reader); exists {
		return trunk.Tip
	}
	return scope.DeletedTip
}

func (s *session) getFileID(file chain.FileID) state.FileID {
	return state.FileID{Repository: s.request.Repository, Scope: file.Scope, Key: file.Key}
}

func (l ledger) convertScope(scope state.Scope) chain.Scope {
	return chain.Scope{
		Name: scope.Name, Trunk: state.GetBranchName(scope.Trunk), Base: scope.Base,
		TrunkTip: cmp.Or(l.baseTips[scope.Trunk], l.getTrunkTip(l.reader, scope)), IsArchived: scope.IsArchived,
	}
}

func (l ledger) GetScope(name string) (chain.Scope, bool, error) {
	scope, exists := l.keys.Scope(name).Get(l.reader)
	if !exists {
		return chain.Scope{}, false, nil
	}
	if l.baseTips[scope.Trunk].IsZero() {
		l.addTrunk(scope)
	}
	return l.convertScope(scope), true, nil
}

func (l ledger) ListScopes() ([]chain.Scope, error) {
	var scopes []chain.Scope
	for scope := range l.keys.Scopes().Scan(l.view) {
		scopes = append(scopes, l.convertScope(scope))
	}
	return scopes, nil
}

func (l ledger) ListScopePatterns() ([]chain.ScopePattern, error) {
	stored, _ := l.keys.Patterns().Get(l.reader)
	patterns := make([]chain.ScopePattern, len(stored.Patterns))
	for index, pattern := range stored.Patterns {
		patterns[index] = chain.ScopePattern(pattern)
	}
	return patterns, nil
}

func (l ledger) GetBranch(name string) (chain.Branch, bool, error) {
	branch, exists := l.readBranchRecord(l.reader, state.BranchPrefix+name, l.request.Caller.Name)
	ref, _ := l.keys.Ref(state.BranchPrefix + name).Get(l.reader)
	converted := chain.Branch{Scope: branch.Scope, Tip: cmp.Or(l.baseTips[state.BranchPrefix+name], ref.Tip), Base: branch.Base}
	if converted.Tip.IsZero() {
		converted.FormerScope = l.getFormerScope(state.BranchPrefix + name)
	}
	return converted, exists, nil
}

func (l ledger) ListBranchTips(scope string) ([]oid.ID, error) {
	var tips []oid.ID
	for ref := range l.keys.Refs(state.BranchPrefix).Scan(l.view) {
		if branch, _ := l.keys.Branch(ref.Name).Get(l.view); branch.Scope == scope {
			tips = append(tips, ref.Tip)
		}
	}
	for name, tip := range l.pendingTips {
		if branch, _ := l.keys.Branch(name).Get(l.reader); branch.Scope == scope {
			tips = append(tips, tip)
		}
	}
	return tips, nil
}

func (l ledger) GetStanding(commit oid.ID, scope string) (chain.Standing, bool, error) {
	membership, exists := l.keys.Membership(scope, commit).Get(l.reader)
	return membership.Standing, exists, nil
}

func (l ledger) GetRecord(file chain.FileID) (chain.Record, bool, error) {
	if err := l.requireMigration(); err != nil {
		return chain.Record{}, false, err
	}
	if l.recordReadCount++; l.recordReadCount%recordsPerBulkStep == 0 {
		if err := budget.Throttle(l.ctx, bulkStepInterval); err != nil {
			return chain.Record{}, false, err
		}
	}
	stored, exists := l.getFileID(file).Record().Get(l.reader)
	record := chain.Record{
		Path: stored.Path, Head: stored.Head.Link, LinkCount: stored.LinkCount, HasMoves: stored.HasMoves,
	}
	if stored.Lock != nil {
		record.Holder = stored.Lock.Holder
	}
	return record, exists, nil
}

func (l ledger) GetLink(file chain.FileID, index int) (chain.Link, error) {
	id := l.getFileID(file)
	if link, exists := id.Link(index).Get(l.reader); exists {
		return link.Link, nil
	}
	if stored, exists := id.Record().Get(l.reader); exists && stored.Head.Index == index {
		return stored.Head.Link, nil
	}
	return chain.Link{}, fmt.Errorf("%w: file %q has no link %d", state.ErrCorrupt, file.Key, index)
}

func (l ledger) ListLinkIndexes(file chain.FileID, content oid.ID) ([]int, error) {
	id := l.getFileID(file)
	if indexes, exists := id.LinksWithContent(content).Get(l.reader); exists {
		return indexes, nil
	}
	if stored, _ := id.Record().Get(l.reader); stored.LinkCount == 1 && stored.Head.Content == content {
		return []int{0}, nil
	}
	return nil, nil
}

func (l ledger) ListAnchors(file chain.FileID, index int) ([]oid.ID, error) {
	anchors := slices.Collect(l.getFileID(file).Anchors(index).Scan(l.view))
	if l.staged != nil {
		anchors = append(anchors, l.staged.anchors[stagedLink{file, index}]...)
	}
	return anchors, nil
}

func (l ledger) ListReusedKeys(scope string, commit oid.ID) ([]filekey.Key, error) {
	return slices.Collect(l.keys.Reuses(scope, commit).Scan(l.view)), nil
}

// AllowsShortCheck is false for a commit of the same batch, whose reuses ListReusedKeys does not see.
// The staged tip of a trunk is the fork of the merge after it, and the short check lists no reuse of a fork.
func (l ledger) AllowsShortCheck(scope string, commit oid.ID) (bool, error) {
	key := l.keys.Membership(scope, commit)
	membership, exists := key.Get(l.reader)
	isStagedTip := l.staged != nil && l.staged.isTrunk && l.staged.newTip == commit
	return !exists || membership.AllowsShortCheck && (isStagedTip || key.GetVersion(l.reader) != 0), nil
}

// requireFile adds a file to the read set, and returns its record, which is zero if it has none.
func (s *session) requireFile(id state.FileID) state.File {
	file, exists := id.Record().Get(s.txn)
	// The trunk can change such a file as a mergeable one, which writes no record.
	if !exists || file.Lock == nil && file.Head.IsBase() {
		s.keys.TrunkChange(id.Scope, id.Key).Require(s.txn)
	}
	return file
}

// writeFileUpdate stores new or voided links, and keeps the file's lock.
func (s *session) writeFileUpdate(update chain.FileUpdate) {
	id := s.getFileID(update.File)
	file := s.requireFile(id)
	if file.LinkCount == 1 {
		s.writeLink(id, file.Head)
	}
	for _, link := range update.Links {
		s.writeLink(id, state.Link{Link: link, Path: update.Record.Path})
	}
	file.Path, file.LinkCount, file.HasMoves = update.Record.Path, update.Record.LinkCount, update.Record.HasMoves
	file.Head = state.Link{Link: update.Record.Head, Path: update.Record.Path}
	s.writeRecord(id, file)
}

// startChain makes the base link of check, which is not stored yet, the head of file.
func (s *session) startChain(file *state.File, check chain.LockCheck) {
	id := s.getFileID(check.File)
	base := state.Link{Link: check.Record.Head, Path: check.Record.Path}
	if file.LinkCount == 1 {
		s.writeLink(id, file.Head)
	}
	if file.LinkCount > 0 {
		s.writeLink(id, base)
	}
	file.Head, file.LinkCount = base, check.Record.LinkCount
}

// writeLink needs no read set of its own: the file's record guards its links.
func (s *session) writeLink(id state.FileID, link state.Link) {
	id.Link(link.Index).Put(s.txn, link)
	byContent := id.LinksWithContent(link.Content)
	if indexes, _ := byContent.Get(s.reader); !slices.Contains(indexes, link.Index) {
		byContent.Put(s.txn, append(slices.Clip(indexes), link.Index))
	}
	if link.IsRepeated {
		s.keys.Reuse(id.Scope, link.Revision, id.Key).Put(s.txn, id.Key)
	}
}
