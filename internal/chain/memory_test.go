package chain_test

import (
	"crypto/sha1"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// memoryTree maps paths to files.
type memoryTree map[string]scenario.Change

type memoryCommit struct {
	chain.Commit
	sequence     int
	tree         memoryTree
	entriesByKey map[filekey.Key][]chain.Entry
	// directoriesByKey and ancestors are nil until their first use.
	directoriesByKey map[filekey.Key]string
	ancestors        map[oid.ID]bool
}

// memoryHistory implements chain.History on flat trees.
type memoryHistory struct {
	commits map[oid.ID]*memoryCommit
	blobs   map[oid.ID]scenario.Change
	// storedObjects are the commits and blobs of accepted pushes.
	storedObjects map[oid.ID]bool
}

func newMemoryHistory() *memoryHistory {
	return &memoryHistory{
		commits:       map[oid.ID]*memoryCommit{oid.Zero: {tree: memoryTree{}}},
		blobs:         map[oid.ID]scenario.Change{},
		storedObjects: map[oid.ID]bool{},
	}
}

func hashBlob(file scenario.Change) oid.ID {
	if file.Path == "" || file.Content == scenario.Absent {
		return oid.Zero
	}
	if file.Content == "" {
		return sha1.Sum([]byte("blob 0\x00"))
	}
	return sha1.Sum([]byte(strconv.FormatBool(file.IsInLFS()) + file.Content))
}

// addCommit stores a commit whose tree is that of baseTree with changes.
func (h *memoryHistory) addCommit(header chain.Commit, baseTree memoryTree, changes ...scenario.Change) oid.ID {
	commit := &memoryCommit{
		Commit: header, sequence: len(h.commits),
		tree: maps.Clone(baseTree), entriesByKey: map[filekey.Key][]chain.Entry{},
	}
	for _, change := range changes {
		commit.tree[change.Path], h.blobs[hashBlob(change)] = change, change
		if change.Content == scenario.Absent {
			delete(commit.tree, change.Path)
		}
	}
	for filePath, file := range commit.tree {
		key := filekey.FromPath(filePath)
		entry := chain.Entry{Path: filePath, Blob: hashBlob(file), IsSymlink: file.IsSymlink}
		commit.entriesByKey[key] = append(commit.entriesByKey[key], entry)
	}
	id := oid.ID(sha1.Sum([]byte("commit " + strconv.Itoa(commit.sequence))))
	h.commits[id] = commit
	return id
}

// listAncestors returns commit and all of its ancestors.
func (h *memoryHistory) listAncestors(commit oid.ID) map[oid.ID]bool {
	ancestors := map[oid.ID]bool{}
	for queue := []oid.ID{commit}; len(queue) > 0; queue = queue[1:] {
		if !ancestors[queue[0]] {
			ancestors[queue[0]] = true
			queue = append(queue, h.commits[queue[0]].Parents...)
		}
	}
	return ancestors
}

func (h *memoryHistory) ReadCommit(commit oid.ID) (chain.Commit, error) {
	return h.commits[commit].Commit, nil
}

func (h *memoryHistory) IsAncestor(ancestor, descendant oid.ID) (bool, error) {
	if ancestor.IsZero() || descendant.IsZero() {
		panic("IsAncestor received oid.Zero")
	}
	stored := h.commits[descendant]
	if stored.ancestors == nil {
		stored.ancestors = h.listAncestors(descendant)
	}
	return stored.ancestors[ancestor], nil
}

func (h *memoryHistory) FindMergeBases(left, right oid.ID) ([]oid.ID, error) {
	common, rightAncestors := h.listAncestors(left), h.listAncestors(right)
	maps.DeleteFunc(common, func(commit oid.ID, _ bool) bool { return !rightAncestors[commit] })
	bases := maps.Clone(common)
	for commit := range common {
		for _, parent := range h.commits[commit].Parents {
			delete(bases, parent)
		}
	}
	return slices.Collect(maps.Keys(bases)), nil
}

func (h *memoryHistory) FindFiles(commit oid.ID, key filekey.Key) ([]chain.Entry, error) {
	return h.commits[commit].entriesByKey[key], nil
}

func (h *memoryHistory) FindDirectory(commit oid.ID, key filekey.Key) (string, error) {
	stored := h.commits[commit]
	if stored.directoriesByKey == nil {
		stored.directoriesByKey = map[filekey.Key]string{}
		for filePath := range stored.tree {
			for directory := path.Dir(filePath); directory != "."; directory = path.Dir(directory) {
				stored.directoriesByKey[filekey.FromPath(directory)] = directory
			}
		}
	}
	return stored.directoriesByKey[key], nil
}

func (h *memoryHistory) ListAttributeFiles(commit oid.ID) (entries []chain.Entry, err error) {
	tree := h.commits[commit].tree
	for _, filePath := range slices.Sorted(maps.Keys(tree)) {
		if path.Base(filePath) == ".gitattributes" && !tree[filePath].IsSymlink {
			entries = append(entries, chain.Entry{Path: filePath, Blob: hashBlob(tree[filePath])})
		}
	}
	return entries, nil
}

// listChangedPaths returns the sorted paths that differ between two trees.
func listChangedPaths(oldTree, newTree memoryTree) []string {
	paths := slices.AppendSeq(slices.Collect(maps.Keys(oldTree)), maps.Keys(newTree))
	paths = slices.DeleteFunc(paths, func(filePath string) bool { return oldTree[filePath] == newTree[filePath] })
	slices.Sort(paths)
	return slices.Compact(paths)
}

func (h *memoryHistory) Diff(oldCommit, newCommit oid.ID, visit func(chain.Change) error) error {
	oldTree, newTree := h.commits[oldCommit].tree, h.commits[newCommit].tree
	for _, filePath := range listChangedPaths(oldTree, newTree) {
		change := chain.Change{Path: filePath, OldBlob: hashBlob(oldTree[filePath]), NewBlob: hashBlob(newTree[filePath])}
		change.WasSymlink = oldTree[filePath].IsSymlink
		if err := visit(change); err != nil {
			return err
		}
	}
	return nil
}

func (h *memoryHistory) IsOpaque(blob oid.ID) (bool, error) {
	return h.blobs[blob].IsInLFS() || h.blobs[blob].IsBinary(), nil
}

func (h *memoryHistory) HasPointerConflict(blob oid.ID) (bool, error) {
	return h.blobs[blob].Content == scenario.Conflict, nil
}

func (h *memoryHistory) ReadSmallContent(blob oid.ID, _ int64) ([]byte, error) {
	return h.ReadBlob(blob, 0)
}

func (h *memoryHistory) ReadRedirectorTarget(blob oid.ID) (string, error) {
	return h.blobs[blob].GetRedirectorTarget(), nil
}

func (h *memoryHistory) ReadGUID(blob oid.ID) (string, error) {
	guid, _ := evidence.ParseGUID([]byte(h.blobs[blob].Content))
	return guid, nil
}

func (h *memoryHistory) ReadBlob(blob oid.ID, _ int) ([]byte, error) {
	return []byte(h.blobs[blob].Content), nil
}

func (h *memoryHistory) IsNew(object oid.ID) (bool, error) { return !h.storedObjects[object], nil }

// storeCommits marks commits and their blobs as present on the server.
func (h *memoryHistory) storeCommits(commits []oid.ID) {
	for _, commit := range commits {
		h.storedObjects[commit] = true
		for _, file := range h.commits[commit].tree {
			h.storedObjects[hashBlob(file)] = true
		}
	}
}

type memoryMembership struct {
	commit oid.ID
	scope  string
}

// memoryLedger implements chain.Ledger.
type memoryLedger struct {
	scopes       map[string]chain.Scope
	patterns     []chain.ScopePattern
	branches     map[string]chain.Branch
	formerScopes map[string]string
	memberships  map[memoryMembership]chain.Standing
	records      map[chain.FileID]chain.Record
	links        map[chain.FileID][]chain.Link
	anchors      []chain.Anchor
	reuses       []chain.Reuse
	wasUnchecked map[memoryMembership]bool
	// lacksReuses stands for data of state format 1.
	lacksReuses bool
	// chainReadCount counts the reads of links and anchors.
	chainReadCount int
}

func newMemoryLedger() *memoryLedger {
	return &memoryLedger{
		scopes:       map[string]chain.Scope{},
		branches:     map[string]chain.Branch{},
		formerScopes: map[string]string{},
		memberships:  map[memoryMembership]chain.Standing{},
		wasUnchecked: map[memoryMembership]bool{},
		records:      map[chain.FileID]chain.Record{},
		links:        map[chain.FileID][]chain.Link{},
	}
}

func (l *memoryLedger) GetScope(name string) (chain.Scope, bool, error) {
	scope, exists := l.scopes[name]
	return scope, exists, nil
}

func (l *memoryLedger) ListScopes() ([]chain.Scope, error) {
	return slices.SortedFunc(maps.Values(l.scopes), func(left, right chain.Scope) int {
		return strings.Compare(left.Name, right.Name)
	}), nil
}

func (l *memoryLedger) FindAcceptance(oid.ID) (bool, []chain.Scope, error) {
	scopes, err := l.ListScopes()
	return false, scopes, err
}

func (l *memoryLedger) ListScopePatterns() ([]chain.ScopePattern, error) { return l.patterns, nil }

func (l *memoryLedger) GetBranch(name string) (chain.Branch, bool, error) {
	branch, exists := l.branches[name]
	if former := l.formerScopes[name]; branch.Tip.IsZero() && !l.scopes[former].IsArchived {
		branch.FormerScope = former
	}
	return branch, exists, nil
}

func (l *memoryLedger) ListBranchTips(scope string) (tips []oid.ID, err error) {
	for _, branch := range l.branches {
		if branch.Scope == scope && !branch.Tip.IsZero() {
			tips = append(tips, branch.Tip)
		}
	}
	return tips, nil
}

func (l *memoryLedger) GetStanding(commit oid.ID, scope string) (chain.Standing, bool, error) {
	standing, exists := l.memberships[memoryMembership{commit, scope}]
	return standing, exists, nil
}

func (l *memoryLedger) GetRecord(file chain.FileID) (chain.Record, bool, error) {
	record, exists := l.records[file]
	return record, exists, nil
}

func (l *memoryLedger) GetLink(file chain.FileID, index int) (chain.Link, error) {
	l.chainReadCount++
	return l.links[file][index], nil
}

func (l *memoryLedger) ListLinkIndexes(file chain.FileID, content oid.ID) (indexes []int, err error) {
	for _, link := range l.links[file] {
		if link.Content == content {
			indexes = append(indexes, link.Index)
		}
	}
	return indexes, nil
}

func (l *memoryLedger) ListAnchors(file chain.FileID, index int) (commits []oid.ID, err error) {
	l.chainReadCount++
	for _, anchor := range l.anchors {
		if anchor.File == file && anchor.LinkIndex == index {
			commits = append(commits, anchor.Commit)
		}
	}
	return commits, nil
}

func (l *memoryLedger) ListReusedKeys(scope string, commit oid.ID) (keys []filekey.Key, err error) {
	for _, reuse := range l.reuses {
		if reuse.File.Scope == scope && reuse.Commit == commit {
			keys = append(keys, reuse.File.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

func (l *memoryLedger) AllowsShortCheck(scope string, commit oid.ID) (bool, error) {
	return !l.lacksReuses && !l.wasUnchecked[memoryMembership{commit, scope}], nil
}

func (l *memoryLedger) applyFileUpdate(update chain.FileUpdate) {
	l.records[update.File] = update.Record
	for _, link := range update.Links {
		if link.Index == len(l.links[update.File]) {
			l.links[update.File] = append(l.links[update.File], link)
		}
		l.links[update.File][link.Index] = link
	}
}

func (l *memoryLedger) applyPlan(plan *chain.Plan) {
	for _, scope := range plan.NewScopes {
		l.scopes[scope.Name] = scope
	}
	for _, branch := range plan.Branches {
		if branch.NewTip.IsZero() {
			delete(l.branches, branch.Branch)
			l.formerScopes[branch.Branch] = branch.Scope
			continue
		}
		l.branches[branch.Branch] = chain.Branch{Scope: branch.Scope, Tip: branch.NewTip}
		if scope := l.scopes[branch.Scope]; branch.IsTrunk {
			scope.TrunkTip = branch.NewTip
			l.scopes[branch.Scope] = scope
		}
	}
	for _, membership := range plan.Memberships {
		id := memoryMembership{membership.Commit, membership.Scope}
		_, exists := l.memberships[id]
		l.memberships[id] = membership.Standing
		l.wasUnchecked[id] = exists || membership.Standing != chain.StandingChecked
	}
	for _, update := range plan.Files {
		l.applyFileUpdate(update)
	}
	l.anchors = append(l.anchors, plan.Anchors...)
	l.reuses = append(l.reuses, plan.Reuses...)
}

func (l *memoryLedger) releaseLock(file chain.FileID) {
	record := l.records[file]
	record.Holder = ""
	l.records[file] = record
}
