package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// Draft is an unpushed commit, of which only the changes that matter to a query are known.
type Draft struct {
	ID oid.ID
	Commit
	// Changes are relative to the first parent. A zero Blob is a delete.
	Changes []Entry
}

// draftHistory is a History overlaid with drafts. Every parent of a draft is
// either an earlier draft or a commit of History, so the overlay has no cycle.
type draftHistory struct {
	History
	drafts map[oid.ID]*indexedDraft
	// queriedKeys are compared in addition to a merge's own changes when it is diffed with a later parent.
	queriedKeys []filekey.Key
}

type indexedDraft struct {
	Commit
	changedKeys orderedSet[filekey.Key]
	// files has the entries of changedKeys, and caches those of other keys.
	files map[filekey.Key][]Entry
	// ancestry caches IsAncestor by ancestor.
	ancestry map[oid.ID]bool
}

func newDraftHistory(history History, drafts []Draft, queriedKeys []filekey.Key) *draftHistory {
	overlay := &draftHistory{History: history, drafts: map[oid.ID]*indexedDraft{}, queriedKeys: queriedKeys}
	for _, draft := range drafts {
		indexed := &indexedDraft{Commit: draft.Commit, files: map[filekey.Key][]Entry{}, ancestry: map[oid.ID]bool{}}
		for _, entry := range draft.Changes {
			key := filekey.FromPath(entry.Path)
			if indexed.changedKeys.add(key) {
				indexed.files[key] = nil
			}
			if !entry.Blob.IsZero() {
				indexed.files[key] = append(indexed.files[key], entry)
			}
		}
		overlay.drafts[draft.ID] = indexed
	}
	return overlay
}

func (d *indexedDraft) getFirstParent() oid.ID {
	if len(d.Parents) == 0 {
		return oid.Zero
	}
	return d.Parents[0]
}

func (h *draftHistory) ReadCommit(commit oid.ID) (Commit, error) {
	if draft := h.drafts[commit]; draft != nil {
		return draft.Commit, nil
	}
	return h.History.ReadCommit(commit)
}

func (h *draftHistory) IsNew(object oid.ID) (bool, error) {
	if h.drafts[object] != nil {
		return true, nil
	}
	return h.History.IsNew(object)
}

func (h *draftHistory) IsAncestor(ancestor, descendant oid.ID) (bool, error) {
	draft := h.drafts[descendant]
	switch {
	case ancestor == descendant:
		return true, nil
	case draft == nil:
		return h.History.IsAncestor(ancestor, descendant)
	}
	if isAncestor, isCached := draft.ancestry[ancestor]; isCached {
		return isAncestor, nil
	}
	isAncestor, err := containsMatch(draft.Parents, func(parent oid.ID) (bool, error) {
		return h.IsAncestor(ancestor, parent)
	})
	draft.ancestry[ancestor] = isAncestor
	return isAncestor, err
}

func (h *draftHistory) FindFiles(commit oid.ID, key filekey.Key) ([]Entry, error) {
	draft := h.drafts[commit]
	switch {
	case commit.IsZero():
		return nil, nil
	case draft == nil:
		return h.History.FindFiles(commit, key)
	}
	if entries, isKnown := draft.files[key]; isKnown {
		return entries, nil
	}
	entries, err := h.FindFiles(draft.getFirstParent(), key)
	draft.files[key] = entries
	return entries, err
}

func (h *draftHistory) Diff(oldCommit, newCommit oid.ID, visit func(Change) error) error {
	draft := h.drafts[newCommit]
	if draft == nil {
		return h.History.Diff(oldCommit, newCommit, visit)
	}
	keys := draft.changedKeys.values
	if oldCommit != draft.getFirstParent() {
		keys = slices.Concat(keys, slices.DeleteFunc(slices.Clone(h.queriedKeys), draft.changedKeys.contains))
	}
	for _, key := range keys {
		oldEntries, err := h.FindFiles(oldCommit, key)
		if err != nil {
			return err
		}
		newEntries, err := h.FindFiles(newCommit, key)
		if err != nil {
			return err
		}
		for _, change := range diffEntries(oldEntries, newEntries) {
			if err := visit(change); err != nil {
				return err
			}
		}
	}
	return nil
}

// diffEntries compares the spellings of one key in two trees.
func diffEntries(oldEntries, newEntries []Entry) []Change {
	var changes []Change
	for _, entry := range slices.Concat(oldEntries, newEntries) {
		oldEntry, newEntry := findEntry(oldEntries, entry.Path), findEntry(newEntries, entry.Path)
		change := Change{
			Path: entry.Path, OldBlob: oldEntry.Blob, NewBlob: newEntry.Blob, WasSymlink: oldEntry.IsSymlink,
		}
		if oldEntry != newEntry && !slices.Contains(changes, change) {
			changes = append(changes, change)
		}
	}
	return changes
}

// findEntry returns the zero Entry if no entry has path.
func findEntry(entries []Entry, path string) Entry {
	for _, entry := range entries {
		if entry.Path == path {
			return entry
		}
	}
	return Entry{}
}
