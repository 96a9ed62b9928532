package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// A sidecar whose owner is unmergeable is unmergeable, unless it has the attribute "-lockable". It has its own chain,
// and the lock on the owner's record is its lock. A sidecar of a script or a directory is classified like any file.

// readOwnerRecord sets the fields of a sidecar's chain that come from the record of its owner.
func (c *fileChain) readOwnerRecord() error {
	ownerKey, isSidecar := filekey.GetSidecarOwner(c.file.Key)
	if !isSidecar {
		return nil
	}
	matcher, err := c.rules.loadAttributes()
	if err != nil || matcher.Lookup(c.file.Key).IsExempt() {
		return err
	}
	c.ownerKey = ownerKey
	owner, exists, err := c.rules.Ledger.GetRecord(c.getOwnerFile())
	if c.hasOwnerRecord = exists; c.holder == "" {
		c.holder = owner.Holder
	}
	return err
}

func (c *fileChain) getOwnerFile() FileID { return FileID{c.file.Scope, c.ownerKey} }

// hasUnmergeableOwner reports whether the file is a sidecar of an unmergeable file. Without a record that counts, the
// owner must be a file on the trunk or at the commit of one of snapshots, because attributes also match directories.
func (c *fileChain) hasUnmergeableOwner(snapshots ...snapshot) (bool, error) {
	if c.ownerKey == "" {
		return false, nil
	}
	owner, err := c.rules.openChain(c.scope, c.ownerKey)
	if err != nil || !owner.isDormant {
		return err == nil, err
	}
	exists := !owner.record.Head.Content.IsZero()
	versions := make([]snapshot, len(snapshots))
	for index, at := range snapshots {
		if versions[index], err = c.rules.readSnapshot(at.commit, c.ownerKey); err != nil {
			return false, err
		}
		exists = exists || !versions[index].isAbsent()
	}
	if !exists {
		return false, nil
	}
	return owner.isUnmergeable(versions...)
}

// requireRecords adds to the read set the records that have the head and the lock of chain.
func (e *evaluation) requireRecords(chain *fileChain) {
	e.readSet.add(chain.file)
	if chain.ownerKey != "" {
		e.readSet.add(chain.getOwnerFile())
	}
}

// hasUnlinkedSidecarEdit reports whether at has an edit of a sidecar that was made while the sidecar was mergeable,
// on top of the base link that is still its head. Such a commit lacks no link.
func (e *evaluation) hasUnlinkedSidecarEdit(chain *fileChain, at snapshot) (bool, error) {
	base := chain.record.Head
	if chain.ownerKey == "" || !base.IsBase() || base.Content.IsZero() || at.commit.IsZero() {
		return false, nil
	}
	if indexes, err := chain.listIndexes(at.getContent()); err != nil || len(indexes) > 0 {
		return false, err
	}
	forkPoints, err := e.findMergeBases(at.commit, base.Revision)
	if err != nil {
		return false, err
	}
	return containsMatch(forkPoints, func(forkPoint oid.ID) (bool, error) {
		position, err := chain.getCommitPosition(forkPoint)
		return position == base.Index, err
	})
}

// listSidecarChains returns the chains that the sidecars of the file with ownerKey can have, except exempt ones.
func (e *evaluation) listSidecarChains(scope Scope, ownerKey filekey.Key) ([]*fileChain, error) {
	keys := filekey.ListGroupKeys(ownerKey)
	if keys[0] != ownerKey {
		return nil, nil
	}
	chains := make([]*fileChain, 0, len(keys)-1)
	for _, key := range keys[1:] {
		chain, err := e.getChain(scope, key)
		if err != nil {
			return nil, err
		}
		if chain.ownerKey != "" {
			chains = append(chains, chain)
		}
	}
	return chains, nil
}

// linkSidecar gives sidecar a link from the revision of ownerLink, if that revision has a version which was made on
// top of the sidecar's head while it was mergeable. Any other version stays off-chain, and its merge needs a choice.
func (e *evaluation) linkSidecar(sidecar *fileChain, ownerLink Link) (isLinked bool, err error) {
	at, err := e.readSnapshot(ownerLink.Revision, sidecar.file.Key)
	if err != nil || at.hasSameContent(getLinkSnapshot(sidecar.record.Head)) {
		return false, err
	}
	if isDerived, err := e.includesTrunkContent(sidecar, at); err != nil || !isDerived {
		return false, err
	}
	// The trunk has deleted the sidecar since the fork, or never had it.
	if sidecar.record.Head.Content.IsZero() {
		if isNew, err := e.isCreatedSinceHead(sidecar, at); err != nil || !isNew {
			return false, err
		}
	}
	link := Link{
		Revision: ownerLink.Revision, OldTip: ownerLink.OldTip, Content: at.getContent(), IsSymlink: at.isSymlink(),
		Author: ownerLink.Author, Branch: ownerLink.Branch, Time: ownerLink.Time,
	}
	if link.IsRepeated, err = e.isRepeated(sidecar, link.Content); err != nil {
		return false, err
	}
	path := at.getPath()
	if at.isAbsent() {
		path = sidecar.record.Path
	}
	sidecar.appendLink(link, path)
	e.chains[sidecar.file] = sidecar
	e.editedFiles.add(sidecar.file)
	e.requireRecords(sidecar)
	e.addReuse(sidecar.file, link.Revision)
	return true, nil
}

// isCreatedSinceHead reports whether no merge base of at and the head of chain has the content of at.
func (e *evaluation) isCreatedSinceHead(chain *fileChain, at snapshot) (bool, error) {
	forkPoints, err := e.findMergeBases(at.commit, chain.record.Head.Revision)
	if err != nil {
		return false, err
	}
	isInherited, err := containsMatch(forkPoints, func(forkPoint oid.ID) (bool, error) {
		common, err := e.readSnapshot(forkPoint, chain.file.Key)
		return common.hasSameContent(at), err
	})
	return !isInherited, err
}

// linkEarlierSidecars follows the first link of owner. It links the sidecars that an earlier commit changed as
// mergeable files and that step leaves alone, so that a carry of owner brings them.
func (e *evaluation) linkEarlierSidecars(step *step, owner *fileChain) error {
	keys := filekey.ListGroupKeys(owner.file.Key)
	if keys[0] != owner.file.Key || step.spansUpdate && !step.isNewCommit {
		return nil
	}
	for _, key := range keys[1:] {
		if step.changes.byKey[key] != nil {
			continue
		}
		at, err := e.readSnapshot(step.commit, key)
		if err != nil {
			return err
		}
		if at.isAbsent() {
			continue
		}
		sidecar, err := e.getChain(step.scope, key, at)
		if err == nil && sidecar.ownerKey != "" && sidecar.isDormant {
			_, err = e.linkSidecar(sidecar, owner.record.Head)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// linkSidecarsOfUnlandedLinks applies linkSidecar to sidecars for each live link of owner above the index after
// that the trunk lacks. A commit that carried such a link also carried the sidecar's, so it becomes an anchor of that.
func (e *evaluation) linkSidecarsOfUnlandedLinks(owner *fileChain, after int, sidecars []*fileChain) error {
	trunkPosition, err := owner.getCommitPosition(owner.scope.TrunkTip)
	if err != nil {
		return err
	}
	links, err := owner.listEdits(max(after, trunkPosition), owner.record.Head.Index)
	if err != nil {
		return err
	}
	for _, link := range links {
		for _, sidecar := range sidecars {
			isLinked, err := e.linkSidecar(sidecar, link)
			if err == nil && isLinked && sidecar.record.Head.IsRepeated {
				err = e.copyAnchors(owner, link.Index, sidecar)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// copyAnchors makes the anchors of the link of owner at index those of the head of sidecar.
func (e *evaluation) copyAnchors(owner *fileChain, index int, sidecar *fileChain) error {
	stored, err := e.Ledger.ListAnchors(owner.file, index)
	for _, commit := range slices.Concat(stored, owner.newAnchors[index]) {
		sidecar.addAnchor(sidecar.record.Head.Index, commit)
		e.plan.Anchors = append(e.plan.Anchors, Anchor{sidecar.file, sidecar.record.Head.Index, commit})
		e.addReuse(sidecar.file, commit)
	}
	return err
}

// PlanSidecarLinks returns the links that the unlanded links of the files with ownerKeys give their sidecars, which
// state formats up to 4 treated as mergeable. It skips a sidecar that has a live edit, so a migration can start again.
func (r Rules) PlanSidecarLinks(scopeName string, ownerKeys []filekey.Key) (*Plan, error) {
	scope, err := r.getExistingScope(scopeName)
	if err != nil {
		return nil, err
	}
	e := newEvaluation(r, Push{})
	for _, key := range ownerKeys {
		owner, err := e.getChain(scope, key)
		if err != nil {
			return nil, err
		}
		sidecars, err := e.listSidecarChains(scope, key)
		if err != nil {
			return nil, err
		}
		sidecars = slices.DeleteFunc(sidecars, func(sidecar *fileChain) bool { return !sidecar.record.Head.IsBase() })
		if err := e.linkSidecarsOfUnlandedLinks(owner, OffChain, sidecars); err != nil {
			return nil, err
		}
	}
	return e.buildPlan(), nil
}

// isLinkedWithOwner reports whether an import ignores the changes that step makes to the file of chain. The source
// repository merged a text sidecar by line, so its edits on a branch count only through linkImportedSidecars.
func (e *evaluation) isLinkedWithOwner(step *step, chain *fileChain, change fileChange) (bool, error) {
	if e.push.Pusher != importPusher || step.branch.IsTrunk || chain.ownerKey == "" {
		return false, nil
	}
	isUnmergeable, err := chain.isUnmergeableByItself(change.listSnapshots()...)
	return !isUnmergeable, err
}

// linkImportedSidecars gives the text sidecars of each file a link from each unlanded link that the import adopts.
func (i *importer) linkImportedSidecars() error {
	for _, file := range slices.Clone(i.editedFiles.values) {
		owner, scope := i.chains[file], i.scopes[file.Scope]
		if len(owner.newLinks) == 0 {
			continue
		}
		owner.scope = scope
		sidecars, err := i.listSidecarChains(scope, file.Key)
		if err != nil {
			return err
		}
		sidecars, err = selectMatches(sidecars, func(sidecar *fileChain) (bool, error) {
			at, err := i.readSnapshot(owner.record.Head.Revision, sidecar.file.Key)
			if err != nil {
				return false, err
			}
			isUnmergeable, err := sidecar.isUnmergeableByItself(at)
			return !isUnmergeable, err
		})
		if err == nil {
			err = i.linkSidecarsOfUnlandedLinks(owner, owner.storedLinkCount-1, sidecars)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HasUnmergeableOwner reports whether the lock of sidecar is that of its owner, for a branch whose tip is commit.
func (r Rules) HasUnmergeableOwner(sidecar FileID, commit oid.ID) (bool, error) {
	at, chain, err := r.openFile(sidecar, commit)
	if err != nil {
		return false, err
	}
	return chain.hasUnmergeableOwner(at)
}
