package chain

import (
	"cmp"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// SidecarSuffix follows the path of an asset in the path of its sidecar, which has its identity and import settings.
const SidecarSuffix = ".meta"

// carriedEdit is an edit that a carry takes or skips, with the first file that it was found for.
type carriedEdit struct {
	link Link
	key  filekey.Key
}

// enqueueSidecar adds the link that the sidecar of file is at in the revision of file, if it has a chain.
func (p *carryPlanner) enqueueSidecar(file CarriedFile) error {
	key := file.File.Key + SidecarSuffix
	at, err := p.readSnapshot(file.Link.Revision, key)
	if err != nil {
		return err
	}
	chain, err := p.getChain(p.scope, key, at)
	if err != nil {
		return err
	}
	position, err := chain.getPosition(at)
	if err == nil && position != OffChain {
		p.queue = append(p.queue, carryNeed{fileLink{key, position}, ReasonSidecar, file.RequestIndex})
	}
	return err
}

// listMergeableFiles returns the sidecars of files that differ from the commit's, and
// the files that the carried edits created and the commit lacks, if they have no chain.
// Each has the link of the file that it comes with, and is taken as that revision has it.
func (p *carryPlanner) listMergeableFiles(files []CarriedFile) ([]CarriedFile, error) {
	var mergeable []CarriedFile
	isVisited := map[filekey.Key]bool{}
	addCompanion := func(owner CarriedFile, key filekey.Key, reason CarryReason) error {
		if _, isPlanned := p.files[key]; isPlanned || isVisited[key] {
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
	for _, edit := range p.edits {
		commit, err := p.History.ReadCommit(edit.link.Revision)
		if err != nil {
			return nil, err
		}
		// What a merge adds to its first parent is not the work of one edit.
		if len(commit.Parents) != 1 {
			continue
		}
		err = p.History.Diff(commit.Parents[0], edit.link.Revision, func(change Change) error {
			if !change.OldBlob.IsZero() {
				return nil
			}
			return addCompanion(p.files[edit.key], filekey.FromPath(change.Path), ReasonCreated)
		})
		if err != nil {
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
