package chain

import (
	"cmp"
	"maps"
	"path"
	"slices"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

// addFilesWithSidecars sets the files of plan. A sidecar may be part of a move, whose files have sidecars in turn.
func (p *carryPlanner) addFilesWithSidecars(plan *CarryPlan) error {
	isVisited := map[LinkID]bool{}
	ours, theirs := sidecarIndex{history: p.History}, sidecarIndex{history: p.History}
	sidecarIndexes := map[filekey.Key]int{}
	for {
		err := p.requireDestinationDeletes()
		if err != nil {
			return err
		}
		plan.Files, err = p.listFiles()
		owners := slices.DeleteFunc(slices.Clone(plan.Files), func(file CarriedFile) bool {
			return isVisited[LinkID{file.File.Key, file.Link.Index}]
		})
		if err != nil || len(owners) == 0 {
			return err
		}
		// In this order, each directory of each commit is read once.
		slices.SortStableFunc(owners, func(left, right CarriedFile) int {
			return cmp.Or(cmp.Compare(getDirectory(left.File.Key), getDirectory(right.File.Key)),
				slices.Compare(left.Link.Revision.Bytes(), right.Link.Revision.Bytes()))
		})
		for _, owner := range owners {
			isVisited[LinkID{owner.File.Key, owner.Link.Index}] = true
			sidecars, err := p.requireSidecars(owner, &ours, &theirs)
			if err != nil {
				return err
			}
			for _, sidecar := range sidecars {
				if index, isListed := sidecarIndexes[sidecar.File.Key]; isListed {
					plan.MergeableFiles[index] = sidecar
					continue
				}
				sidecarIndexes[sidecar.File.Key] = len(plan.MergeableFiles)
				plan.MergeableFiles = append(plan.MergeableFiles, sidecar)
			}
		}
	}
}

// requireSidecars raises the unmergeable sidecars of owner to the revision of its link, and returns the mergeable
// ones that differ there. A result of findLateSidecars has its own revision.
func (p *carryPlanner) requireSidecars(owner CarriedFile, ours, theirs *sidecarIndex) ([]CarriedFile, error) {
	ourKeys, err := ours.listSidecars(p.commit, owner.File.Key)
	if err != nil {
		return nil, err
	}
	theirKeys, err := theirs.listSidecars(owner.Link.Revision, owner.File.Key)
	if err != nil {
		return nil, err
	}
	lateRevisions, err := p.findLateSidecars(owner)
	if err != nil {
		return nil, err
	}
	keys := slices.AppendSeq(slices.Concat(ourKeys, theirKeys), maps.Keys(lateRevisions))
	slices.Sort(keys)
	var mergeable []CarriedFile
	for _, key := range slices.Compact(keys) {
		link := owner.Link
		link.Revision = cmp.Or(lateRevisions[key], link.Revision)
		p.groups.joinSets(key, owner.File.Key)
		isUnmergeable, err := p.requireVersion(key, link.Revision, carryOrigin{ReasonSidecar, owner.RequestIndex})
		if err != nil {
			return nil, err
		}
		versions, err := p.readSnapshots([]oid.ID{p.commit, link.Revision}, key)
		if err != nil {
			return nil, err
		}
		if !isUnmergeable && !versions[0].hasSameContent(versions[1]) {
			baseRevision, err := p.findBaseRevision(owner)
			if err != nil {
				return nil, err
			}
			mergeable = append(mergeable, CarriedFile{
				File: FileID{owner.File.Scope, key}, Path: cmp.Or(versions[1].getPath(), versions[0].getPath()),
				Link: link, Reason: ReasonSidecar, RequestIndex: owner.RequestIndex, BaseRevision: baseRevision,
			})
		}
	}
	return mergeable, nil
}

// findBaseRevision returns the revision of the edit of owner that the commit has, or oid.Zero.
func (p *carryPlanner) findBaseRevision(owner CarriedFile) (oid.ID, error) {
	file, err := p.getFile(owner.File.Key)
	if err != nil || file.position == OffChain || file.position >= owner.Link.Index {
		return oid.Zero, err
	}
	link, err := file.chain.getLink(file.position)
	if err != nil || link.IsBase() { // Its revision is an arbitrary tip of the trunk.
		return oid.Zero, err
	}
	return link.Revision, nil
}

// getDirectory returns "" for a file at the root.
func getDirectory(key filekey.Key) filekey.Key {
	directory, _ := path.Split(string(key))
	return filekey.Key(directory[:max(0, len(directory)-1)])
}

// sidecarIndex has the sidecars of the directory that it read last.
type sidecarIndex struct {
	history   History
	commit    oid.ID
	directory filekey.Key
	byOwner   map[filekey.Key][]filekey.Key
}

// listSidecars returns the keys of the sidecars that commit has for owner.
func (i *sidecarIndex) listSidecars(commit oid.ID, owner filekey.Key) ([]filekey.Key, error) {
	directory := getDirectory(owner)
	if commit.IsZero() {
		return nil, nil
	}
	if commit != i.commit || directory != i.directory {
		paths, err := i.history.ListDirectory(commit, directory)
		if err != nil {
			return nil, err
		}
		i.commit, i.directory, i.byOwner = commit, directory, map[filekey.Key][]filekey.Key{}
		for _, filePath := range paths {
			key := filekey.FromPath(filePath)
			if ownerKey, isSidecar := filekey.GetSidecarOwner(key); isSidecar {
				i.byOwner[ownerKey] = append(i.byOwner[ownerKey], key)
			}
		}
	}
	return i.byOwner[owner], nil
}
