package plans

import (
	"errors"
	"sort"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// Draft is an unpushed commit, or content that is in no commit.
type Draft struct {
	ID oid.ID
	chain.Commit
	// Changes are all differences from Parents[BaseParent], or from the empty tree. A zero Blob is a delete.
	Changes    []chain.Entry
	BaseParent int
}

// maxDraftSteps bounds the commits and files that one query visits in walks over its drafts.
// Lookups need no walk, so only histories with thousands of unpushed merges come near it.
const maxDraftSteps = 20_000_000

// ErrDraftsTooComplex reports drafts that need more than maxDraftSteps.
var ErrDraftsTooComplex = errors.New("the unpushed commits have too many merges")

// draftHistory is a History overlaid with drafts. Every parent of a draft is either an earlier draft or a
// commit of History. The drafts and their base parents form a forest, which is numbered in depth-first order.
// Memory is linear in the drafts and their changes, and a lookup is one binary search.
type draftHistory struct {
	chain.History
	drafts map[oid.ID]*indexedDraft
	// timelines has, for each changed key, the draft that supplies it from each number on.
	timelines map[filekey.Key][]timelineEntry
	stepCount int
}

type indexedDraft struct {
	Draft
	// base is the base parent if that is a draft. root is the nearest base ancestor that is none, or oid.Zero.
	base *indexedDraft
	root oid.ID
	// nearestMerge is the draft itself or its nearest base ancestor that has several parents, or nil.
	nearestMerge *indexedDraft
	children     []*indexedDraft
	// The draft's descendants in the forest, itself included, have the numbers from number up to endNumber.
	number, endNumber int
	keys              []filekey.Key
	files             map[filekey.Key][]chain.Entry
}

type timelineEntry struct {
	number int
	// supplier is nil where the root supplies the file.
	supplier *indexedDraft
}

func newDraftHistory(history chain.History, drafts []Draft) *draftHistory {
	overlay := &draftHistory{
		History: history, drafts: map[oid.ID]*indexedDraft{}, timelines: map[filekey.Key][]timelineEntry{},
	}
	var roots []*indexedDraft
	for _, draft := range drafts {
		indexed := overlay.addDraft(draft)
		if indexed.base == nil {
			roots = append(roots, indexed)
		}
	}
	number := 0
	for _, root := range roots {
		number = overlay.numberDrafts(root, number)
	}
	return overlay
}

func (h *draftHistory) addDraft(draft Draft) *indexedDraft {
	indexed := &indexedDraft{Draft: draft, files: map[filekey.Key][]chain.Entry{}}
	if len(draft.Parents) > 0 {
		indexed.root = draft.Parents[draft.BaseParent]
	}
	if base := h.drafts[indexed.root]; base != nil {
		indexed.base, indexed.root, indexed.nearestMerge = base, base.root, base.nearestMerge
		base.children = append(base.children, indexed)
	}
	if len(draft.Parents) > 1 {
		indexed.nearestMerge = indexed
	}
	for _, entry := range draft.Changes {
		key := filekey.FromPath(entry.Path)
		entries, isListed := indexed.files[key]
		if !isListed {
			indexed.keys = append(indexed.keys, key)
		}
		if !entry.Blob.IsZero() {
			entries = append(entries, entry)
		}
		indexed.files[key] = entries
	}
	h.drafts[draft.ID] = indexed
	return indexed
}

// numberDrafts numbers draft and its descendants from number on, and returns the next free number.
func (h *draftHistory) numberDrafts(draft *indexedDraft, number int) int {
	draft.number, draft.endNumber = number, number+1
	previousSuppliers := make([]*indexedDraft, len(draft.keys))
	for index, key := range draft.keys {
		previousSuppliers[index] = h.findSupplier(draft, key)
		h.timelines[key] = append(h.timelines[key], timelineEntry{number, draft})
	}
	for _, child := range draft.children {
		draft.endNumber = h.numberDrafts(child, draft.endNumber)
	}
	for index, key := range draft.keys {
		h.timelines[key] = append(h.timelines[key], timelineEntry{draft.endNumber, previousSuppliers[index]})
	}
	return draft.endNumber
}

// findSupplier returns the nearest of draft and its base ancestors that changes key, or nil.
func (h *draftHistory) findSupplier(draft *indexedDraft, key filekey.Key) *indexedDraft {
	timeline := h.timelines[key]
	count := sort.Search(len(timeline), func(index int) bool { return timeline[index].number > draft.number })
	if count == 0 {
		return nil
	}
	return timeline[count-1].supplier
}

// skipUnchanged returns the nearest of commit and its ancestors that is accepted, is a merge or changes key.
func (h *draftHistory) skipUnchanged(commit oid.ID, key filekey.Key) oid.ID {
	draft := h.drafts[commit]
	if draft == nil {
		return commit
	}
	nearest := h.findSupplier(draft, key)
	if merge := draft.nearestMerge; nearest == nil || (merge != nil && merge.number > nearest.number) {
		nearest = merge
	}
	if nearest == nil {
		return draft.root
	}
	return nearest.ID
}

func (d *indexedDraft) isBaseAncestorOf(other *indexedDraft) bool {
	return d != nil && other != nil && d.number <= other.number && other.number < d.endNumber
}

func (h *draftHistory) spendSteps(count int) error {
	h.stepCount += count
	if h.stepCount > maxDraftSteps {
		return ErrDraftsTooComplex
	}
	return nil
}

func (h *draftHistory) ReadCommit(commit oid.ID) (chain.Commit, error) {
	if draft := h.drafts[commit]; draft != nil {
		return draft.Commit, h.spendSteps(1)
	}
	return h.History.ReadCommit(commit)
}

func (h *draftHistory) IsNew(object oid.ID) (bool, error) {
	if h.drafts[object] != nil {
		return true, nil
	}
	return h.History.IsNew(object)
}

// IsAncestor visits only the merges among the ancestors of descendant.
func (h *draftHistory) IsAncestor(ancestor, descendant oid.ID) (bool, error) {
	ancestorDraft := h.drafts[ancestor]
	var visited sets.Ordered[oid.ID]
	for queue := []oid.ID{descendant}; len(queue) > 0; queue = queue[1:] {
		commit := queue[0]
		draft := h.drafts[commit]
		var parents []oid.ID
		switch {
		case ancestorDraft.isBaseAncestorOf(draft):
			return true, h.spendSteps(1)
		case draft != nil && draft.nearestMerge != nil:
			parents = draft.nearestMerge.Parents
		case draft != nil:
			parents = []oid.ID{draft.root}
		case ancestorDraft == nil && !commit.IsZero():
			isAncestor, err := h.History.IsAncestor(ancestor, commit)
			if err != nil || isAncestor {
				return isAncestor, err
			}
		}
		for _, parent := range parents {
			if visited.Add(parent) {
				queue = append(queue, parent)
			}
		}
		if err := h.spendSteps(len(parents)); err != nil {
			return false, err
		}
	}
	return false, nil
}

// FindMergeBases replaces a draft with its parents, unless it is a common ancestor itself.
func (h *draftHistory) FindMergeBases(left, right oid.ID) ([]oid.ID, error) {
	if h.drafts[left] == nil {
		if left, right = right, left; h.drafts[left] == nil {
			return h.History.FindMergeBases(left, right)
		}
	}
	var queue, candidates sets.Ordered[oid.ID]
	queue.Add(left)
	for index := 0; index < len(queue.Values); index++ { //nolint:intrange // The loop adds to queue.
		commit := queue.Values[index]
		bases := []oid.ID{commit}
		isCommon, err := h.IsAncestor(commit, right)
		switch draft := h.drafts[commit]; {
		case err != nil || isCommon:
		case draft == nil:
			bases, err = h.FindMergeBases(commit, right)
		default:
			bases = nil
			for _, parent := range draft.Parents {
				queue.Add(parent)
			}
		}
		if err != nil {
			return nil, err
		}
		for _, base := range bases {
			candidates.Add(base)
		}
	}
	return sets.SelectMatches(candidates.Values, func(candidate oid.ID) (bool, error) {
		isRedundant, err := sets.ContainsMatch(candidates.Values, func(other oid.ID) (bool, error) {
			if other == candidate {
				return false, nil
			}
			return h.IsAncestor(candidate, other)
		})
		return !isRedundant, err
	})
}

func (h *draftHistory) FindFiles(commit oid.ID, key filekey.Key) ([]chain.Entry, error) {
	if draft := h.drafts[commit]; draft != nil {
		if supplier := h.findSupplier(draft, key); supplier != nil {
			return supplier.files[key], nil
		}
		commit = draft.root
	}
	if commit.IsZero() {
		return nil, nil
	}
	return h.History.FindFiles(commit, key)
}

// Diff compares the files that differ between the roots, and those that a draft on either side changes.
func (h *draftHistory) Diff(oldCommit, newCommit oid.ID, visit func(chain.Change) error) error {
	var keys sets.Ordered[filekey.Key]
	oldRoot, err := h.addDraftedKeys(&keys, oldCommit, newCommit)
	if err != nil {
		return err
	}
	newRoot, err := h.addDraftedKeys(&keys, newCommit, oldCommit)
	if err != nil {
		return err
	}
	if oldRoot != newRoot {
		err = h.History.Diff(oldRoot, newRoot, func(change chain.Change) error {
			if len(keys.Values) > 0 && keys.Contains(filekey.FromPath(change.Path)) {
				return nil
			}
			if err := h.spendSteps(1); err != nil {
				return err
			}
			return visit(change)
		})
	}
	for index := 0; err == nil && index < len(keys.Values); index++ {
		err = h.diffFile(oldCommit, newCommit, keys.Values[index], visit)
	}
	return err
}

// addDraftedKeys adds the keys that commit and its base ancestors change, except for
// the ancestors that other shares. It returns the root of commit.
func (h *draftHistory) addDraftedKeys(keys *sets.Ordered[filekey.Key], commit, other oid.ID) (oid.ID, error) {
	tip, otherDraft := h.drafts[commit], h.drafts[other]
	if tip == nil {
		return commit, nil
	}
	for draft := tip; draft != nil && !draft.isBaseAncestorOf(otherDraft); draft = draft.base {
		if err := h.spendSteps(1 + len(draft.keys)); err != nil {
			return oid.Zero, err
		}
		for _, key := range draft.keys {
			keys.Add(key)
		}
	}
	return tip.root, nil
}

func (h *draftHistory) diffFile(oldCommit, newCommit oid.ID, key filekey.Key, visit func(chain.Change) error) error {
	oldEntries, err := h.FindFiles(oldCommit, key)
	if err != nil {
		return err
	}
	newEntries, err := h.FindFiles(newCommit, key)
	if err != nil {
		return err
	}
	spellingCount := len(oldEntries) + len(newEntries)
	if err := h.spendSteps(spellingCount * spellingCount); err != nil {
		return err
	}
	for _, change := range chain.DiffEntries(oldEntries, newEntries) {
		if err := visit(change); err != nil {
			return err
		}
	}
	return nil
}

// FindDirectory finds none in a draft, so only the real push is refused for a clash with a directory.
func (h *draftHistory) FindDirectory(commit oid.ID, key filekey.Key) (string, error) {
	if h.drafts[commit] != nil {
		return "", nil
	}
	return h.History.FindDirectory(commit, key)
}
