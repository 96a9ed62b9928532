package plans

import (
	"cmp"
	"path"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/closure"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/chain/threeway"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// mergePlanner is the state of one PlanMerge.
type mergePlanner struct {
	*draftEvaluation
	query MergeQuery
	// source describes the commits that Theirs brings in from other scopes.
	source overlay.Origin
	keys   sets.Ordered[filekey.Key]
	files  map[filekey.Key]*mergedFile
	groups fileGroups
	assets *moves.AssetGraph
	// isRefused has the files of which the push of a side is refused, whoever holds the lock.
	isRefused map[filekey.Key]bool
	// These are the query's lists of keys.
	isGitConflict, isResolved, isOurs, isTheirs, isOmitted map[filekey.Key]bool
}

// mergedFile is one file of a merge.
type mergedFile struct {
	key  filekey.Key
	path string
	// stored is the chain without the links of drafts.
	stored                     *chain.FileChain
	base, ours, theirs, result tracedCommit
	isMergeable                bool

	// ordered is the version that the chains select. It is ours in a conflict.
	ordered tracedCommit
	// isConflict reports that they select none.
	isConflict bool
	// isInReplacedGroup is set by orderReplacedGroups.
	isInReplacedGroup bool

	// target is the version after the user's choices. buildPlan sets these fields.
	target                chain.Snapshot
	isChosen, isUndecided bool
}

func newMergePlanner(rules chain.Rules, query MergeQuery) (*mergePlanner, error) {
	e, err := newUnlockedEvaluation(rules, query)
	if err != nil {
		return nil, err
	}
	p := &mergePlanner{
		draftEvaluation: e, query: query, files: map[filekey.Key]*mergedFile{}, isRefused: map[filekey.Key]bool{},
		isGitConflict: sets.FromSlice(query.ConflictKeys), isResolved: sets.FromSlice(query.ResolvedKeys),
		isOurs: sets.FromSlice(query.OursKeys), isTheirs: sets.FromSlice(query.TheirsKeys),
		isOmitted: sets.FromSlice(query.OmittedKeys),
	}
	for _, violation := range e.Violations {
		p.isRefused[filekey.FromPath(violation.Path)] = violation.Cause == chain.CauseBehind
	}
	if e.history.drafts[query.Theirs] == nil && query.Kind != KindFile {
		p.source, err = e.FindOrigin(query.Theirs, e.scope)
	}
	if err == nil && query.Kind != KindFile {
		p.assets, err = moves.NewCompleteAssetGraph(e.Overlay, e.scope)
	}
	return p, err
}

// orderFiles selects a version of each file that the merge can get wrong, or finds it in conflict.
func (p *mergePlanner) orderFiles() error {
	for _, key := range p.query.ConflictKeys {
		p.keys.Add(key)
	}
	if p.query.Kind == KindFile {
		return p.addPendingFiles()
	}
	for _, key := range p.query.ConflictKeys {
		if owner, isSidecar := filekey.GetSidecarOwner(key); isSidecar {
			p.keys.Add(owner)
		}
	}
	for _, step := range []func() error{
		p.listChangedKeys, p.listCarriedKeys, p.joinDraftedMoves, p.addPendingFiles, p.orderReplacedGroups,
		p.completeMoves, p.joinResolvedMoves,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	for _, key := range p.keys.Values {
		p.groups.joinSidecar(key, &p.keys)
		p.findDirectoryClash(p.files[key])
	}
	return nil
}

// listChangedKeys adds the files in which Result differs from a side, with the owners of such sidecars. A cherry-pick
// leaves alone what only Ours has changed, however much that is.
func (p *mergePlanner) listChangedKeys() error {
	addKey := func(change chain.Change) error {
		key := filekey.FromPath(change.Path)
		p.keys.Add(key)
		p.keys.Add(filekey.GetGroupKey(key))
		return nil
	}
	if err := p.History.Diff(p.query.Ours, p.query.Result, addKey); err != nil {
		return err
	}
	if p.query.Kind == KindCherryPick {
		return p.History.Diff(p.query.Base, p.query.Theirs, addKey)
	}
	return p.History.Diff(p.query.Theirs, p.query.Result, addKey)
}

// listCarriedKeys adds the files whose position in Theirs a squash or a cherry-pick would lose,
// because no bytes show it.
func (p *mergePlanner) listCarriedKeys() error {
	commits, err := p.listCopiedCommits()
	for index := 0; err == nil && index < len(commits); index++ {
		var keys []filekey.Key
		keys, err = p.ListReusedKeys(p.scope.Name, commits[index])
		for _, key := range keys {
			p.keys.Add(key)
		}
	}
	return err
}

// listCopiedCommits returns the commits that a squash or a cherry-pick replaces with a new one.
func (p *mergePlanner) listCopiedCommits() ([]oid.ID, error) {
	if p.query.Kind == KindCherryPick {
		return []oid.ID{p.query.Theirs}, nil
	}
	if p.query.Kind != KindSquash {
		return nil, nil
	}
	return p.ListCommits(p.query.Theirs, func(commit oid.ID) (bool, error) {
		return p.History.IsAncestor(commit, p.query.Ours)
	})
}

func (p *mergePlanner) joinDraftedMoves() error { return p.joinDraftMoves(&p.groups, p.drafts) }

// addPendingFiles orders the keys that have no file yet, and the other files of their moves.
func (p *mergePlanner) addPendingFiles() error {
	for index := len(p.files); index < len(p.keys.Values); index++ {
		file, err := p.readFile(p.keys.Values[index])
		if err != nil {
			return err
		}
		p.files[file.key] = file
		if err := p.orderFile(file); err != nil {
			return err
		}
		if p.query.Kind == KindFile {
			continue
		}
		if err := p.joinMergedMoves(file); err != nil {
			return err
		}
		for _, key := range p.groups.takeNewMembers(file.key) {
			p.keys.Add(key)
		}
	}
	return nil
}

// orderReplacedGroups orders an asset and all its sidecars as a merge does, if a cherry-pick replaces a version of one
// of them that differs from Base. Otherwise the files that the pick does not change would keep the rest of that version.
func (p *mergePlanner) orderReplacedGroups() error {
	if p.query.Kind != KindCherryPick {
		return nil
	}
	var members []filekey.Key
	for _, key := range p.keys.Values {
		if file := p.files[key]; file.isChangedByOurs() && !file.ordered.at.HasSameContent(file.ours.at) {
			members = append(members, filekey.ListGroupKeys(filekey.GetGroupKey(key))...)
		}
	}
	for _, key := range members {
		sides, err := p.ReadSnapshots([]oid.ID{p.query.Ours, p.query.Theirs}, key)
		if err != nil {
			return err
		}
		if sides[0].HasSameContent(sides[1]) {
			continue
		}
		p.keys.Add(key)
		if err := p.addPendingFiles(); err != nil {
			return err
		}
		file := p.files[key]
		file.isInReplacedGroup, file.isConflict = true, false
		if err := p.orderFile(file); err != nil {
			return err
		}
	}
	return nil
}

func (p *mergePlanner) readFile(key filekey.Key) (*mergedFile, error) {
	stored, versions, err := p.traceVersions(key, p.query.Base, p.query.Ours, p.query.Theirs)
	if err != nil {
		return nil, err
	}
	file := &mergedFile{key: key, stored: stored, base: versions[0], ours: versions[1], theirs: versions[2]}
	file.result.at, err = p.ReadSnapshot(p.query.Result, key)
	if err != nil {
		return nil, err
	}
	file.path = cmp.Or(file.result.at.GetPath(), file.theirs.at.GetPath(), file.ours.at.GetPath(),
		file.base.at.GetPath(), stored.Record.Path, string(key))
	isUnmergeable, err := hasUnmergeableVersion(stored, append(versions, file.result))
	file.isMergeable = !isUnmergeable
	return file, err
}

func (t tracedCommit) getVersion() threeway.Version {
	return threeway.Version{Blob: t.at.GetContent(), IsSymlink: t.at.IsSymlink(), Position: t.position}
}

// orderFile selects a version by the file's own chain.
func (p *mergePlanner) orderFile(file *mergedFile) error {
	if file.isMergeable {
		file.ordered = file.result
		return nil
	}
	ours, theirs := file.ours, file.theirs
	// A retract in this scope says nothing about another scope's edit with the same content.
	theirs.position.IsVoid = theirs.position.IsVoid && !p.source.IsExternal
	if p.isDeletedInSourceScope(file) {
		theirs.position = Position{Index: chain.OffChain}
	}
	floor := max(ours.position.Index, theirs.position.Index)
	otherIndexes := []int{theirs.position.Index, ours.position.Index}
	for index, side := range []*tracedCommit{&ours, &theirs} {
		// A retract discards only the links that it voids, so the side counts as the live link below them.
		// A side can be at that link already, if both are deletes.
		isAhead := side.position.IsVoid && side.position.LiveIndex > otherIndexes[index]
		if isAhead && p.query.Kind != KindFile && !p.isSameVoid(file) {
			link, err := file.stored.GetLink(side.position.LiveIndex)
			if err != nil {
				return err
			}
			*side = tracedCommit{chain.GetLinkSnapshot(link), Position{Index: link.Index}}
		}
	}
	file.ordered = ours
	if isConflict, err := p.isRemovedAsText(file); err != nil || isConflict {
		file.isConflict = isConflict
		return err
	}
	if isDeleted, err := p.hasMergedLaterDelete(file); err != nil || isDeleted {
		return err
	}
	switch threeway.ResolveCandidates(file.base.getVersion(), ours.getVersion(), theirs.getVersion()) {
	case threeway.Theirs:
		file.ordered = theirs
	case threeway.Same:
		if ours.getVersion().IsBelow(theirs.getVersion()) {
			file.ordered = theirs
		}
	case threeway.Conflict:
		file.isConflict = !p.canTakeExternalEdit(file)
		if !file.isConflict {
			file.ordered = tracedCommit{theirs.at, Position{Index: floor, IsEdit: true}}
		}
	case threeway.Ours:
		if p.query.Kind == KindFile && theirs.position.IsVoid {
			// Git applies the other files of a retracted move without the merge driver, and a squash hides that.
			var err error
			file.isConflict, err = file.stored.HasVoidMove(theirs.at)
			return err
		}
	}
	return nil
}

// isRemovedAsText reports whether one side removed file while it was mergeable, and the other has made it unmergeable
// with an edit. That link follows the absent base link, although its author never had the removal.
func (p *mergePlanner) isRemovedAsText(file *mergedFile) (bool, error) {
	removed, edited := file.ours, file.theirs
	if edited.at.IsAbsent() {
		removed, edited = edited, removed
	}
	isMerge := (p.query.Kind == KindMerge || p.query.Kind == KindSquash) && !p.source.IsExternal
	isUnlinked := !file.base.at.IsAbsent() && file.base.position.Index == chain.OffChain && !file.base.position.IsVoid
	isEdited := !edited.at.IsAbsent() && !edited.at.HasSameContent(file.base.at) && !edited.position.IsVoid
	isRemoved := removed.at.IsAbsent() && removed.position.Index == file.stored.Record.Head.BaseIndex
	if !isMerge || !isUnlinked || !isEdited || !isRemoved {
		return false, nil
	}
	isOpaque, err := p.History.IsOpaque(file.base.at.GetContent())
	if err != nil || isOpaque {
		return false, err
	}
	// A side that has the removal from a squash has created the file again.
	commits, err := p.ListCommits(edited.at.Commit, func(commit oid.ID) (bool, error) { return p.History.IsAncestor(commit, p.query.Base) })
	if err != nil {
		return false, err
	}
	versions, err := p.ReadSnapshots(commits, file.key)
	return err == nil && !slices.ContainsFunc(versions, chain.Snapshot.IsAbsent), err
}

// hasMergedLaterDelete reports whether Ours and Base lack file, and Ours descends from a delete that follows the version
// of Theirs in another scope. Of several merge bases, Base can be one that precedes the file.
func (p *mergePlanner) hasMergedLaterDelete(file *mergedFile) (bool, error) {
	if !file.base.at.IsAbsent() || !file.ours.at.IsAbsent() || file.theirs.at.IsAbsent() {
		return false, nil
	}
	return sets.ContainsMatch(p.source.Scopes, func(scope chain.Scope) (bool, error) {
		fileChain, err := p.GetChain(scope, file.key, file.theirs.at)
		if err != nil {
			return false, err
		}
		sides, err := fileChain.LocateParents([]chain.Snapshot{file.ours.at, file.theirs.at})
		if err != nil {
			return false, err
		}
		ours, theirs := sides.Locations[0], sides.Locations[1]
		return theirs.Position != chain.OffChain && ours.Position > theirs.Position, nil
	})
}

// isDeletedInSourceScope reports whether another scope has removed the file of Base, and Theirs only matches the base
// link because this scope started without the file. Ours follows that link, but does not supersede the removal.
func (p *mergePlanner) isDeletedInSourceScope(file *mergedFile) bool {
	return p.source.IsExternal && file.isChangedByTheirs() && file.theirs.at.IsAbsent() && !file.ours.at.IsAbsent() &&
		!file.ours.position.IsVoid && file.theirs.position.Index == file.stored.Record.Head.BaseIndex
}

// canTakeExternalEdit reports whether the plan takes the version of Theirs, which is from another scope, so that no
// chain orders it. In a merge or a squash, the push check then decides whether it was derived from this scope's head.
// A cherry-pick gets no such check, so its change must start from the content of Ours.
func (p *mergePlanner) canTakeExternalEdit(file *mergedFile) bool {
	if !p.source.IsExternal || p.isStale(file) || file.theirs.at.HasSameContent(file.base.at) {
		return false
	}
	return p.query.Kind != KindCherryPick || file.ours.at.HasSameContent(file.base.at)
}

// isSameVoid reports a retracted version that a cherry-pick finds in place and does not touch.
func (p *mergePlanner) isSameVoid(file *mergedFile) bool {
	return p.query.Kind == KindCherryPick && !file.isInReplacedGroup && file.theirs.at.HasSameContent(file.base.at)
}

// isStale reports an unpushed change that lacks the head. Every delete has the same content,
// so the user's own delete is stale even where the push would take it for a carry.
func (p *mergePlanner) isStale(file *mergedFile) bool {
	isBehind := func(side tracedCommit) bool {
		version := side.getVersion().AssumeEdit()
		return version.IsEdit && version.Index < file.stored.Record.Head.Index
	}
	return p.isRefused[file.key] || isBehind(file.ours) || isBehind(file.theirs)
}

// joinMergedMoves joins the file with the other files of each move that a side has and the base lacks.
// A path that an asset only passed through in another scope has no content that shows it to be unmergeable.
func (p *mergePlanner) joinMergedMoves(file *mergedFile) error {
	if file.isMergeable && (!file.ours.at.IsAbsent() || !file.theirs.at.IsAbsent()) {
		return nil
	}
	fileChain := cmp.Or(p.Chains[file.stored.File], file.stored)
	for _, side := range []tracedCommit{file.ours, file.theirs} {
		if err := p.joinStoredMoves(&p.groups, fileChain, file.base.at, side.at); err != nil {
			return err
		}
	}
	for _, scope := range p.source.Scopes {
		fileChain, err := p.GetChain(scope, file.key, file.theirs.at)
		if err != nil {
			return err
		}
		if err := p.joinStoredMoves(&p.groups, fileChain, file.base.at, file.theirs.at); err != nil {
			return err
		}
	}
	return nil
}

// completeMoves raises files to the positions that the selected links imply. It replaces no edit.
func (p *mergePlanner) completeMoves() error {
	parents := []oid.ID{p.query.Ours}
	if p.query.Kind == KindMerge {
		parents = append(parents, p.query.Theirs)
	}
	required := closure.New(p.Overlay, p.scope, parents, closure.SelectMinimum)
	for _, key := range p.keys.Values {
		file := p.files[key]
		isRaised := file.ordered.position.Index > file.ours.position.Index
		isChanged := isRaised || !file.ordered.at.HasSameContent(file.ours.at)
		if p.query.Kind == KindMerge {
			isChanged = isChanged || !file.ordered.at.HasSameContent(file.theirs.at)
		}
		// A refused change of a void version may be a move, beside which the retracted move's source would be a copy.
		isRefusedOverVoid := p.isRefused[key] && file.base.position.IsVoid
		if !isChanged || !file.isAtLiveLink() || isRefusedOverVoid {
			continue
		}
		if err := required.RequireLink(chain.LinkID{Key: key, Index: file.ordered.position.Index}); err != nil {
			return err
		}
	}
	for _, raised := range required.RaisedFiles {
		p.keys.Add(raised.Chain.File.Key)
	}
	if err := p.addPendingFiles(); err != nil {
		return err
	}
	for _, raised := range required.RaisedFiles {
		if err := p.raiseFile(p.files[raised.Chain.File.Key], raised.Index); err != nil {
			return err
		}
	}
	return nil
}

func (f *mergedFile) isAtLiveLink() bool {
	position := f.ordered.position
	return !f.isMergeable && !f.isConflict && position.Index != chain.OffChain && !position.IsEdit && !position.IsVoid
}

func (p *mergePlanner) raiseFile(file *mergedFile, index int) error {
	position := file.ordered.position
	isUnlinked := position.Index == chain.OffChain && !position.IsVoid
	isEdit := position.IsEdit || (isUnlinked && !file.ordered.at.HasSameContent(file.base.at))
	if file.isMergeable || file.isConflict || isEdit || index > file.stored.Record.Head.Index {
		return nil
	}
	if file.isAtLiveLink() && position.Index >= index {
		return nil
	}
	// The picked commit lacked this link too. Its copy must not change a file that its author left alone.
	isUntouched := file.theirs.at.HasSameContent(file.base.at) && file.theirs.position.Index < index
	if p.query.Kind == KindCherryPick && isUntouched {
		return nil
	}
	link, err := file.stored.GetLink(index)
	if err != nil {
		return err
	}
	file.ordered = tracedCommit{chain.GetLinkSnapshot(link), Position{Index: index}}
	return nil
}

// joinResolvedMoves treats a move that Result makes by itself as one unit, because restoring only its source would
// fork the asset. If the move changes no content, as when Git follows a renamed directory, it is undone.
// Otherwise it is a conflict that the user has resolved.
func (p *mergePlanner) joinResolvedMoves() error {
	if len(p.isResolved) == 0 {
		return nil
	}
	var files []*mergedFile
	var changes, mergeableChanges []chain.Change
	var sideBlobs sets.Ordered[oid.ID]
	for _, key := range p.keys.Values {
		file := p.files[key]
		old := file.ordered.at
		if file.isMergeable {
			old = file.ours.at
		}
		change := chain.Change{Path: file.path, OldBlob: old.GetContent(), NewBlob: file.result.at.GetContent()}
		sideBlobs.Add(file.ours.at.GetContent())
		sideBlobs.Add(file.theirs.at.GetContent())
		switch {
		case change.OldBlob == change.NewBlob:
		case file.isMergeable:
			mergeableChanges = append(mergeableChanges, change)
		default:
			files, changes = append(files, file), append(changes, change)
		}
	}
	detectedMoves, err := moves.DetectMoves(changes, mergeableChanges, p.History)
	for _, move := range detectedMoves {
		hasOwnFile := slices.ContainsFunc(move, func(member moves.MovedChange) bool {
			return p.isOwnVersion(files[member.Index])
		})
		hasNewContent := slices.ContainsFunc(move, func(member moves.MovedChange) bool {
			return member.IsDestination() && !sideBlobs.Contains(changes[member.Index].NewBlob)
		})
		for index := 0; hasOwnFile && index < len(move); index++ {
			file := files[move[index].Index]
			p.groups.join(file.key, files[move[0].Index].key)
			if hasNewContent {
				file.isConflict = true
			} else {
				delete(p.isResolved, file.key)
			}
		}
	}
	return err
}

// isOwnVersion reports that the user resolved file to a version that neither side has.
func (p *mergePlanner) isOwnVersion(file *mergedFile) bool {
	result := file.result.at
	return p.isResolved[file.key] && !result.HasSameContent(file.ours.at) && !result.HasSameContent(file.theirs.at)
}

// findDirectoryClash makes one conflict of a file that the merge keeps and the files that it keeps below that path.
func (p *mergePlanner) findDirectoryClash(file *mergedFile) {
	for directory := path.Dir(string(file.key)); directory != "." && file.isKept(); directory = path.Dir(directory) {
		other := p.files[filekey.Key(directory)]
		if other != nil && (other.isKept() || p.isGitConflict[other.key] && other.isMergeable) {
			file.isConflict, other.isConflict = true, true
			p.groups.join(file.key, other.key)
		}
	}
}

func (f *mergedFile) isKept() bool { return f.isConflict || !f.ordered.at.GetContent().IsZero() }
