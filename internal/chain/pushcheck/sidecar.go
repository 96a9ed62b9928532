package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// requireRecords adds to the read set the records that have the head and the lock of chain.
func (e *Evaluation) requireRecords(fileChain *chain.FileChain) {
	e.readSet.Add(fileChain.File)
	if fileChain.OwnerKey != "" {
		e.readSet.Add(fileChain.GetOwnerFile())
	}
}

// listSidecarChains returns the chains that the sidecars of the file with OwnerKey can have, except exempt ones.
func (e *Evaluation) listSidecarChains(scope chain.Scope, ownerKey filekey.Key) ([]*chain.FileChain, error) {
	keys := filekey.ListGroupKeys(ownerKey)
	if keys[0] != ownerKey {
		return nil, nil
	}
	chains := make([]*chain.FileChain, 0, len(keys)-1)
	for _, key := range keys[1:] {
		fileChain, err := e.GetChain(scope, key)
		if err != nil {
			return nil, err
		}
		if fileChain.OwnerKey != "" {
			chains = append(chains, fileChain)
		}
	}
	return chains, nil
}

// linkSidecar gives sidecar a link from the revision of ownerLink, if that revision has a version which was made on
// top of the sidecar's head while it was mergeable. Any other version stays off-chain, and its merge needs a choice.
func (e *Evaluation) linkSidecar(sidecar *chain.FileChain, ownerLink chain.Link) (isLinked bool, err error) {
	at, err := e.ReadSnapshot(ownerLink.Revision, sidecar.File.Key)
	if err != nil || at.HasSameContent(chain.GetLinkSnapshot(sidecar.Record.Head)) {
		return false, err
	}
	if isDerived, err := e.includesTrunkContent(sidecar, at); err != nil || !isDerived {
		return false, err
	}
	// The trunk has deleted the sidecar since the fork, or never had it.
	if sidecar.Record.Head.Content.IsZero() {
		if isNew, err := e.isCreatedSinceHead(sidecar, at); err != nil || !isNew {
			return false, err
		}
	}
	link := chain.Link{
		Revision: ownerLink.Revision, OldTip: ownerLink.OldTip, Content: at.GetContent(), IsSymlink: at.IsSymlink(),
		Author: ownerLink.Author, Branch: ownerLink.Branch, Time: ownerLink.Time,
	}
	if link.IsRepeated, err = e.isRepeated(sidecar, link.Content); err != nil {
		return false, err
	}
	path := at.GetPath()
	if at.IsAbsent() {
		path = sidecar.Record.Path
	}
	sidecar.AppendLink(link, path)
	e.Chains[sidecar.File] = sidecar
	e.EditedFiles.Add(sidecar.File)
	e.requireRecords(sidecar)
	e.addReuse(sidecar.File, link.Revision)
	return true, nil
}

// isCreatedSinceHead reports whether no merge base of at and the head of chain has the content of at.
func (e *Evaluation) isCreatedSinceHead(fileChain *chain.FileChain, at chain.Snapshot) (bool, error) {
	forkPoints, err := e.FindMergeBases(at.Commit, fileChain.Record.Head.Revision)
	if err != nil {
		return false, err
	}
	isInherited, err := sets.ContainsMatch(forkPoints, func(forkPoint oid.ID) (bool, error) {
		common, err := e.ReadSnapshot(forkPoint, fileChain.File.Key)
		return common.HasSameContent(at), err
	})
	return !isInherited, err
}

// linkEarlierSidecars follows the first link of owner. It links the sidecars that an earlier commit changed as
// mergeable files and that step leaves alone, so that a carry of owner brings them.
func (e *Evaluation) linkEarlierSidecars(step *step, owner *chain.FileChain) error {
	keys := filekey.ListGroupKeys(owner.File.Key)
	if keys[0] != owner.File.Key || step.spansUpdate && !step.isNewCommit {
		return nil
	}
	for _, key := range keys[1:] {
		if step.changes.byKey[key] != nil {
			continue
		}
		at, err := e.ReadSnapshot(step.commit, key)
		if err != nil {
			return err
		}
		if at.IsAbsent() {
			continue
		}
		sidecar, err := e.GetChain(step.scope, key, at)
		if err == nil && sidecar.OwnerKey != "" && sidecar.IsDormant {
			_, err = e.linkSidecar(sidecar, owner.Record.Head)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// linkSidecarsOfUnlandedLinks applies linkSidecar to sidecars for each live link of owner above the index after
// that the trunk lacks. A commit that carried such a link also carried the sidecar's, so it becomes an anchor of that.
func (e *Evaluation) linkSidecarsOfUnlandedLinks(owner *chain.FileChain, after int, sidecars []*chain.FileChain) error {
	trunkPosition, err := owner.GetCommitPosition(owner.Scope.TrunkTip)
	if err != nil {
		return err
	}
	links, err := owner.ListEdits(max(after, trunkPosition), owner.Record.Head.Index)
	if err != nil {
		return err
	}
	for _, link := range links {
		for _, sidecar := range sidecars {
			isLinked, err := e.linkSidecar(sidecar, link)
			if err == nil && isLinked && sidecar.Record.Head.IsRepeated {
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
func (e *Evaluation) copyAnchors(owner *chain.FileChain, index int, sidecar *chain.FileChain) error {
	stored, err := e.Ledger.ListAnchors(owner.File, index)
	for _, commit := range slices.Concat(stored, owner.NewAnchors[index]) {
		sidecar.AddAnchor(sidecar.Record.Head.Index, commit)
		e.plan.Anchors = append(e.plan.Anchors, chain.Anchor{File: sidecar.File, LinkIndex: sidecar.Record.Head.Index, Commit: commit})
		e.addReuse(sidecar.File, commit)
	}
	return err
}

// PlanSidecarLinks returns the links that the unlanded links of the files with ownerKeys give their sidecars, which
// state formats up to 4 treated as mergeable. It skips a sidecar that has a live edit, so a migration can start again.
func PlanSidecarLinks(rules chain.Rules, scopeName string, ownerKeys []filekey.Key) (*chain.Plan, error) {
	scope, err := rules.GetExistingScope(scopeName)
	if err != nil {
		return nil, err
	}
	e := NewEvaluation(rules, chain.Push{})
	for _, key := range ownerKeys {
		owner, err := e.GetChain(scope, key)
		if err != nil {
			return nil, err
		}
		sidecars, err := e.listSidecarChains(scope, key)
		if err != nil {
			return nil, err
		}
		sidecars = slices.DeleteFunc(sidecars, func(sidecar *chain.FileChain) bool { return !sidecar.Record.Head.IsBase() })
		if err := e.linkSidecarsOfUnlandedLinks(owner, chain.OffChain, sidecars); err != nil {
			return nil, err
		}
	}
	return e.buildPlan(), nil
}

// isLinkedWithOwner reports whether an import ignores the changes that step makes to the file of chain. The source
// repository merged a text sidecar by line, so its edits on a branch count only through linkImportedSidecars.
func (e *Evaluation) isLinkedWithOwner(step *step, fileChain *chain.FileChain, change fileChange) (bool, error) {
	if e.Push.Pusher != importPusher || step.branch.IsTrunk || fileChain.OwnerKey == "" {
		return false, nil
	}
	isUnmergeable, err := fileChain.IsUnmergeableByItself(change.listSnapshots()...)
	return !isUnmergeable, err
}

// linkImportedSidecars gives the text sidecars of each file a link from each unlanded link that the import adopts.
func (i *importer) linkImportedSidecars() error {
	for _, file := range slices.Clone(i.EditedFiles.Values) {
		owner, scope := i.Chains[file], i.Scopes[file.Scope]
		if len(owner.NewLinks) == 0 {
			continue
		}
		owner.Scope = scope
		sidecars, err := i.listSidecarChains(scope, file.Key)
		if err != nil {
			return err
		}
		sidecars, err = sets.SelectMatches(sidecars, func(sidecar *chain.FileChain) (bool, error) {
			at, err := i.ReadSnapshot(owner.Record.Head.Revision, sidecar.File.Key)
			if err != nil {
				return false, err
			}
			isUnmergeable, err := sidecar.IsUnmergeableByItself(at)
			return !isUnmergeable, err
		})
		if err == nil {
			err = i.linkSidecarsOfUnlandedLinks(owner, owner.StoredLinkCount-1, sidecars)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
