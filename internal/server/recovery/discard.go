package recovery

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// Discard describes the removal of one repository's lost commits from the state.
type Discard struct {
	Repository string
	Rewinds    []Rewind
	// KeptTips reach the accepted commits that the store has and that no ref has any longer.
	// It is empty without Rewinds, because only users' forced updates and deletions have removed commits then.
	KeptTips []oid.ID
	// ForcedRefs had a lost commit removed by a forced update, which may have removed ancestors of KeptTips too.
	ForcedRefs []string
	// DeletedBranches may have been merged by a push that Rewinds undo.
	DeletedBranches []state.Ref
}

// Rewind is a ref whose tip was lost. NewTip is zero if the ref was deleted.
type Rewind struct {
	Ref             string
	LostTip, NewTip oid.ID
	// LaterTips are the other stored tips in the branch's scope that descend from NewTip. The branch
	// may have been fast-forwarded to any of their commits before LostTip: the state has no history of a ref.
	LaterTips []oid.ID
}

// discarder removes from the state each mention of a commit that the store lacks, as if its push had not arrived.
// It removes no commit that the store has, and no link of one.
type discarder struct {
	Discard
	keys state.RepositoryKeys
	git  *gitstore.Repository
	// served has the last tip of each ref that this replica could serve.
	served *gitsync.RefList
	txn    *state.Txn
}

func (j *job) discardLostCommits(ctx context.Context, objects *objectsync.Service) error {
	var discarders []*discarder
	for _, absent := range j.report.Absent {
		if len(absent.Refs) == 0 {
			continue
		}
		git, err := objects.Git.GetRepository(absent.Repository)
		if err != nil {
			return err
		}
		served, err := objects.Git.ListLocalRefs(ctx, absent.Repository)
		if err != nil {
			return err
		}
		discarders = append(discarders, &discarder{
			Discard: Discard{Repository: absent.Repository}, keys: state.RepositoryKeys(absent.Repository), git: git, served: served,
		})
	}
	err := j.store.TryEditInitialState(func(txn *state.Txn) error {
		ended, _ := state.EndedEpochKey(j.endedEpoch).Get(txn)
		ended.RewoundRefs = map[string][]string{}
		for _, d := range discarders {
			d.txn = txn
			if err := d.editState(ctx); err != nil {
				return fmt.Errorf("repository %s: %w", d.Repository, err)
			}
			for _, rewind := range d.Rewinds {
				ended.RewoundRefs[d.Repository] = append(ended.RewoundRefs[d.Repository], rewind.Ref)
			}
		}
		state.EndedEpochKey(j.endedEpoch).Put(txn, ended)
		return nil
	})
	if err != nil {
		return fmt.Errorf("%w. Nothing was discarded. Repeat the command without --discard-absent, "+
			`and see "A lost trunk" in docs/rebuild.md`, err)
	}
	for _, d := range discarders {
		j.report.Discards = append(j.report.Discards, d.Discard)
	}
	return nil
}

func (d *discarder) isLost(id oid.ID) bool { return !id.IsZero() && !d.git.HasObject(id) }

func (d *discarder) editState(ctx context.Context) error {
	view := d.txn.GetView()
	for scope := range d.keys.Scopes().Scan(view) {
		if d.isLost(scope.Base) || d.isLost(scope.DeletedTip) {
			return fmt.Errorf("the first or last commit of scope %s is absent", scope.Name)
		}
	}
	roots, err := d.rewindRefs()
	if err != nil {
		return err
	}
	if d.DeletedBranches, err = d.listDeletedBranches(); err != nil {
		return err
	}
	d.ForcedRefs = d.listForcedRefs()
	if err := d.findLaterTips(roots); err != nil {
		return err
	}
	isReachable, err := d.retireUnreachableCommits(ctx, roots)
	if err != nil {
		return err
	}
	hasLostRevision := func(link state.Link) bool { return d.isLost(link.Revision) || d.isLost(link.OldTip) }
	for _, id := range view.ListFilesWithLink(d.Repository, hasLostRevision) {
		if err := d.rewindChain(id); err != nil {
			return err
		}
	}
	d.txn.DeleteCommitRecords(d.Repository, d.isLost)
	return d.deleteUndoneSubmits(isReachable)
}

// rewindRefs replaces or deletes each lost tip, and returns the remaining tips, retired ones too.
func (d *discarder) rewindRefs() (roots []oid.ID, _ error) {
	view := d.txn.GetView()
	for ref := range d.keys.Refs("").Scan(view) {
		if d.isLost(ref.Tip) {
			earlier, err := d.findEarlierRef(ref.Name)
			if err != nil {
				return nil, err
			}
			d.Rewinds, ref = append(d.Rewinds, Rewind{Ref: ref.Name, LostTip: ref.Tip, NewTip: earlier.Tip}), earlier
			d.replaceRef(ref)
		}
		if !ref.Tip.IsZero() {
			roots = append(roots, ref.Tip)
		}
	}
	for tip := range d.keys.RetiredTips().Scan(view) {
		if d.isLost(tip) {
			d.keys.RetiredTip(tip).Delete(d.txn)
		} else {
			roots = append(roots, tip)
		}
	}
	return roots, nil
}

// findLaterTips fills Rewind.LaterTips from roots, the tips of the refs and the retired ones.
func (d *discarder) findLaterTips(roots []oid.ID) error {
	for index, rewind := range d.Rewinds {
		branch, isBranch := d.keys.Branch(rewind.Ref).Get(d.txn)
		if !isBranch {
			continue
		}
		for _, root := range roots {
			_, isInScope := d.keys.Membership(branch.Scope, root).Get(d.txn)
			isListed := slices.Contains(d.Rewinds[index].LaterTips, root) ||
				slices.ContainsFunc(d.DeletedBranches, func(deleted state.Ref) bool { return deleted.Tip == root })
			if !isInScope || isListed || root == rewind.NewTip {
				continue
			}
			isDescendant, err := d.git.IsAncestor(rewind.NewTip, root)
			if err != nil {
				return err
			}
			if isDescendant {
				d.Rewinds[index].LaterTips = append(d.Rewinds[index].LaterTips, root)
			}
		}
	}
	return nil
}

func (d *discarder) listForcedRefs() (refs []string) {
	for entry := range d.txn.GetView().ScanAudit(d.Repository, 0) {
		tip, err := oid.Parse(entry.OldTip)
		if err == nil && entry.Action == evaluation.ActionForceUpdate && strings.HasPrefix(entry.Ref, state.BranchPrefix) && d.isLost(tip) {
			refs = append(refs, entry.Ref)
		}
	}
	slices.Sort(refs)
	return slices.Compact(refs)
}

// descendsFromRewoundBranch reports whether a rewound branch of scope can have been fast-forwarded to tip after its NewTip.
func (d *discarder) descendsFromRewoundBranch(scope string, tip oid.ID) (bool, error) {
	for _, rewind := range d.Rewinds {
		if branch, exists := d.keys.Branch(rewind.Ref).Get(d.txn); !exists || branch.Scope != scope || rewind.NewTip == tip {
			continue
		}
		if isDescendant, err := d.git.IsAncestor(rewind.NewTip, tip); err != nil || isDescendant {
			return isDescendant, err
		}
	}
	return false, nil
}

// listDeletedBranches returns the deleted branches whose stored tip their trunk lacks now, if they were deleted
// since the first lost push or descend from a rewound branch. A rewind also undoes the stored pushes after NewTip.
func (d *discarder) listDeletedBranches() (branches []state.Ref, _ error) {
	view, firstLostSequence := d.txn.GetView(), uint64(math.MaxUint64)
	scopes := slices.Collect(d.keys.Scopes().Scan(view))
	for commit := range view.ScanMemberCommits(d.Repository) {
		if !d.isLost(commit) {
			continue
		}
		for _, scope := range scopes {
			if sequence := d.keys.Membership(scope.Name, commit).GetVersion(view); sequence != 0 {
				firstLostSequence = min(firstLostSequence, sequence)
			}
		}
	}
	for entry := range view.ScanAudit(d.Repository, 0) {
		tip, err := oid.Parse(entry.OldTip)
		if err != nil || entry.Action != evaluation.ActionDeleteRef || !strings.HasPrefix(entry.Ref, state.BranchPrefix) || d.isLost(tip) {
			continue
		}
		if entry.Sequence < firstLostSequence {
			if isDescendant, err := d.descendsFromRewoundBranch(entry.Scope, tip); err != nil {
				return nil, err
			} else if !isDescendant {
				continue
			}
		}
		scope, _ := d.keys.Scope(entry.Scope).Get(d.txn)
		isLanded := false
		if trunk, exists := d.keys.Ref(scope.Trunk).Get(d.txn); exists {
			if isLanded, err = d.git.IsAncestor(tip, trunk.Tip); err != nil {
				return nil, err
			}
		}
		if !isLanded {
			branches = append(branches, state.Ref{Name: entry.Ref, Tip: tip})
		}
	}
	return branches, nil
}

// findEarlierRef returns the ref with its last served tip, which is zero if there is none.
// A branch of that name may have been in another scope then.
func (d *discarder) findEarlierRef(name string) (state.Ref, error) {
	served, _ := d.served.Get(name)
	ref := state.Ref{Name: name, Tip: served.ID, Peeled: served.Peeled}
	if !strings.HasPrefix(name, state.BranchPrefix) {
		return ref, nil
	}
	branch, _ := d.keys.Branch(name).Get(d.txn)
	scope, _ := d.keys.Scope(branch.Scope).Get(d.txn)
	_, isInScope := d.keys.Membership(scope.Name, ref.Tip).Get(d.txn)
	if !isInScope && !ref.Tip.IsZero() {
		var err error
		if isInScope, err = d.git.IsAncestor(ref.Tip, scope.Base); err != nil {
			return ref, err
		}
	}
	switch {
	case isInScope:
		return ref, nil
	case scope.Trunk == name:
		return ref, fmt.Errorf("this replica has never served %s, the trunk of scope %s", name, scope.Name)
	default:
		return state.Ref{Name: name}, nil
	}
}

func (d *discarder) replaceRef(ref state.Ref) {
	if ref.Name == state.BranchPrefix+chain.DefaultBranch {
		d.keys.AttributeFiles().Delete(d.txn)
		d.keys.AttributesEpoch().Put(d.txn, state.Marker{})
	}
	if !ref.Tip.IsZero() {
		d.keys.Ref(ref.Name).Put(d.txn, ref)
		return
	}
	d.keys.Ref(ref.Name).Delete(d.txn)
	d.keys.Branch(ref.Name).Delete(d.txn)
	for diverged := range d.keys.DivergedRefs("").Scan(d.txn.GetView()) {
		if diverged.Ref == ref.Name {
			d.keys.DivergedRef(diverged.Author, ref.Name).Delete(d.txn)
		}
	}
}

// retireUnreachableCommits keeps the stored commits between the last served tips and the lost ones
// from garbage collection. It returns the set of commits that roots reach.
func (d *discarder) retireUnreachableCommits(ctx context.Context, roots []oid.ID) (map[oid.ID]bool, error) {
	var tips []oid.ID
	for _, root := range roots {
		peeled, objectType, err := d.git.PeelTag(root)
		if err != nil {
			return nil, err
		}
		if objectType == object.TypeCommit {
			tips = append(tips, peeled)
		}
	}
	isReachable := map[oid.ID]bool{}
	_, err := d.git.ListCommits(ctx, tips, func(commit oid.ID) (bool, error) {
		isReachable[commit] = true
		return false, nil
	})
	if err != nil {
		return nil, err
	}
	isTip := map[oid.ID]bool{}
	for commit := range d.txn.GetView().ScanMemberCommits(d.Repository) {
		if !isReachable[commit] && !d.isLost(commit) {
			isTip[commit] = true
		}
	}
	for _, commit := range slices.Collect(maps.Keys(isTip)) {
		parents, err := d.git.GetParents(commit)
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			delete(isTip, parent)
		}
	}
	keptTips := slices.SortedFunc(maps.Keys(isTip), func(left, right oid.ID) int { return slices.Compare(left[:], right[:]) })
	for _, tip := range keptTips {
		d.keys.RetiredTip(tip).Put(d.txn, tip)
	}
	if len(d.Rewinds) > 0 {
		d.KeptTips = keptTips
	}
	return isReachable, nil
}

// deleteUndoneSubmits deletes the records that would tell a clone that a rewound ref still has its commits.
func (d *discarder) deleteUndoneSubmits(isReachable map[oid.ID]bool) (firstError error) {
	newTips := map[string]oid.ID{}
	for _, rewind := range d.Rewinds {
		newTips[rewind.Ref] = rewind.NewTip
	}
	d.txn.DeleteSubmitRecords(d.Repository, d.isLost, func(refName string, tip oid.ID) bool {
		newTip, isRewound := newTips[refName]
		if !isReachable[tip] || !isRewound || newTip.IsZero() {
			return !isReachable[tip] || isRewound
		}
		isContained, err := d.git.IsAncestor(tip, newTip)
		if firstError == nil {
			firstError = err
		}
		return !isContained
	})
	return firstError
}

// rewindChain removes the lost edits of a file, and moves its lost base links to the trunk's new tip. It keeps the lock.
func (d *discarder) rewindChain(id state.FileID) error {
	view := d.txn.GetView()
	file, _ := id.Record().Get(d.txn)
	oldLinks := []state.Link{file.Head}
	if file.LinkCount > 1 {
		oldLinks = slices.Collect(id.Links().Scan(view))
	}
	var links []state.Link
	isTruncated := false
	for _, link := range oldLinks {
		switch isLost := d.isLost(link.Revision); {
		case !isLost && (isTruncated || d.isLost(link.OldTip)):
			return fmt.Errorf("the edit of %q in commit %s builds on an absent commit", file.Path, link.Revision)
		case !isLost:
			links = append(links, link)
		case link.IsBase() && !isTruncated:
			base, err := d.moveBaseLink(id, link)
			if err != nil {
				return err
			}
			links, isTruncated = append(links, base), base.Content != link.Content || base.IsSymlink != link.IsSymlink
		default:
			isTruncated = true
		}
	}
	indexesByContent := map[oid.ID][]int{}
	for _, link := range links {
		if !link.IsVoid {
			file.Head, file.Path = link, link.Path
		}
		indexesByContent[link.Content] = append(indexesByContent[link.Content], link.Index)
	}
	for _, link := range oldLinks {
		id.Link(link.Index).Delete(d.txn)
		id.LinksWithContent(link.Content).Delete(d.txn)
	}
	for _, link := range oldLinks[len(links):] {
		for anchor := range id.Anchors(link.Index).Scan(view) {
			id.Anchor(link.Index, anchor).Delete(d.txn)
		}
	}
	if file.LinkCount = len(links); file.LinkCount > 1 {
		for _, link := range links {
			id.Link(link.Index).Put(d.txn, link)
			id.LinksWithContent(link.Content).Put(d.txn, indexesByContent[link.Content])
		}
	}
	id.Record().Put(d.txn, file)
	return nil
}

// moveBaseLink returns base with the revision and the content of the trunk's new tip.
func (d *discarder) moveBaseLink(id state.FileID, base state.Link) (state.Link, error) {
	scope, _ := d.keys.Scope(id.Scope).Get(d.txn)
	base.Revision, base.Content, base.IsSymlink = scope.DeletedTip, oid.Zero, false
	if trunk, exists := d.keys.Ref(scope.Trunk).Get(d.txn); exists {
		base.Revision = trunk.Tip
	}
	files, err := d.git.FindFiles(base.Revision, id.Key)
	if index := slices.IndexFunc(files, func(file gitstore.File) bool { return file.Mode.IsBlob() }); index >= 0 {
		base.Content, base.IsSymlink = files[index].ID, files[index].Mode == object.ModeSymlink
	}
	return base, err
}
