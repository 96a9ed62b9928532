package chain

import (
	"cmp"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// SidecarSuffix follows the path of an asset in the path of its sidecar, which has its identity and import settings.
const SidecarSuffix = ".meta"

// requireSidecar adds the link that the sidecar of file is at in the revision of file, if it has a chain.
func (p *carryPlanner) requireSidecar(file *closureFile) error {
	link, err := file.chain.getLink(file.index)
	if err != nil || file.index == file.position {
		return err
	}
	key := file.chain.file.Key + SidecarSuffix
	sidecar, err := p.getFile(key)
	if err != nil || sidecar.chain.isDormant {
		return err
	}
	position, err := sidecar.chain.getCommitPosition(link.Revision)
	if err != nil || position <= max(sidecar.position, sidecar.index) {
		return err
	}
	p.reasons[key], p.requestIndexes[key] = cmp.Or(p.reasons[key], ReasonSidecar), p.requestIndexes[file.reason.origin]
	return p.requireLink(LinkID{key, position})
}

// listMergeableFiles returns the sidecars of files that differ from the commit's, if they have no chain.
// Each has the link of the file that it comes with, and is taken as that revision has it.
func (p *carryPlanner) listMergeableFiles(files []CarriedFile) ([]CarriedFile, error) {
	var mergeable []CarriedFile
	isVisited := map[filekey.Key]bool{}
	addCompanion := func(owner CarriedFile, key filekey.Key, reason CarryReason) error {
		if isVisited[key] {
			return nil
		}
		isVisited[key] = true
		path, err := p.findMergeableChange(owner.Link.Revision, key, reason)
		if path != "" {
			owner.File.Key, owner.Path, owner.Reason = key, path, reason
			mergeable = append(mergeable, owner)
		}
		return err
	}
	for _, file := range files {
		if err := addCompanion(file, file.File.Key+SidecarSuffix, ReasonSidecar); err != nil {
			return nil, err
		}
	}
	return mergeable, nil
}

// findMergeableChange returns the path of key if the file is mergeable and revision has something to add to it.
func (p *carryPlanner) findMergeableChange(revision oid.ID, key filekey.Key, reason CarryReason) (string, error) {
	ours, err := p.readSnapshot(p.commit, key)
	if err != nil {
		return "", err
	}
	theirs, err := p.readSnapshot(revision, key)
	if err != nil || ours.getContent() == theirs.getContent() || (reason == ReasonCreated && ours.getPath() != "") {
		return "", err
	}
	chain, err := p.getChain(p.scope, key, ours)
	if err != nil {
		return "", err
	}
	isUnmergeable, err := chain.isUnmergeable(ours, theirs)
	if err != nil || isUnmergeable {
		return "", err
	}
	return cmp.Or(theirs.getPath(), ours.getPath()), nil
}

// hasUnknownContent reports whether the commit has a version of key that no link ever had.
func (p *carryPlanner) hasUnknownContent(key filekey.Key) (bool, error) {
	at, err := p.readSnapshot(p.commit, key)
	if err != nil || at.getContent().IsZero() {
		return false, err
	}
	chain, err := p.getChain(p.scope, key, at)
	if err != nil {
		return false, err
	}
	indexes, err := chain.listIndexes(at.getContent())
	return len(indexes) == 0, err
}
