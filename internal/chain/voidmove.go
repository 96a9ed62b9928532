package chain

import (
	"slices"

	"causal.example/causal/internal/chain/filekey"
)

// A retracted move leaves its destination on the branch, while the scope has the asset at its old
// path again. Deleting that destination only returns it to its head. Moving it on would put the
// retracted work into a new file, which needs no lock, and so fork the asset.

type keyedViolation struct {
	key       filekey.Key
	violation Violation
}

// noteVoidDelete queues a new commit's delete of retracted content, if the head is absent or if
// the delete only returns the file to an absent base link, which counts as a carry.
func noteVoidDelete(step *step, chain *fileChain, change fileChange) error {
	head, deleted := chain.record.Head, change.parents[0].getContent()
	isDelete := change.result.getContent().IsZero() && !deleted.IsZero()
	if !step.isNewCommit || step.isMerge || !isDelete || head.Revision == step.commit || chain.storedLinkCount < 2 {
		return nil
	}
	indexes, err := chain.listIndexes(deleted)
	if err != nil || len(indexes) == 0 {
		return err
	}
	link, err := chain.getLink(indexes[len(indexes)-1])
	if err != nil || !link.IsVoid {
		return err
	}
	violation := Violation{Cause: CauseBehind, Commit: step.commit, Path: change.getPath(), Link: &head}
	if !head.Content.IsZero() || link.Index < head.Index {
		position, err := chain.getPosition(change.result)
		if err != nil || position != head.BaseIndex {
			return err
		}
		violation.Link = &link
	}
	step.voidDeletes = append(step.voidDeletes, keyedViolation{change.key, violation})
	return nil
}

// checkVoidMoves refuses the queued deletes if the step creates a file.
func (e *evaluation) checkVoidMoves(step *step) {
	if len(step.creations) == 0 || e.isImport {
		return
	}
	for _, queued := range step.voidDeletes {
		queued.violation.OtherPath = step.creations[0].Path
		e.addViolation(step.branch, queued.key, queued.violation)
	}
}

// enqueueRetractedHalves adds the other halves of the void links that the carry's parent has, and
// reports whether it has one. Restoring only the source would fork the asset, and removing only
// the destination would lose it.
func (p *carryPlanner) enqueueRetractedHalves(
	chain *fileChain, at snapshot, position, requestIndex int,
) (isRetracted bool, err error) {
	for index := max(position, chain.record.Head.BaseIndex) + 1; index < chain.record.LinkCount; index++ {
		link, err := chain.getLink(index)
		if err != nil {
			return false, err
		}
		if !link.IsVoid {
			continue
		}
		hasLink := position == OffChain && at.getContent() == link.Content
		if !hasLink {
			hasLink, err = p.History.IsAncestor(link.Revision, at.commit)
		}
		if err == nil && hasLink {
			isRetracted, err = true, p.enqueueOtherHalves(chain, link, requestIndex)
		}
		if err != nil {
			return false, err
		}
	}
	return isRetracted, nil
}

func (p *carryPlanner) enqueueOtherHalves(chain *fileChain, link Link, requestIndex int) error {
	destinations, err := p.findDestinations(chain, link)
	if err != nil {
		return err
	}
	sources, err := p.listSources(chain, link)
	for _, set := range append(slices.Clip(sources), destinations) {
		p.enqueueSet(set, ReasonRetracted, requestIndex)
	}
	return err
}

// chooseRetractedHalf returns the index of the live link below the void one, or of a later link if the
// requested head's revision has that. The requested file may be the destination, put back after the
// source was deleted, and restoring the source beside it would fork the asset.
func (p *carryPlanner) chooseRetractedHalf(chain *fileChain, at snapshot, need carryNeed) (int, error) {
	live, err := chain.getPreviousLink(Link{Index: need.link.index})
	if err != nil {
		return OffChain, err
	}
	requested, err := p.readSnapshot(p.requestedRevisions[need.requestIndex], need.link.key, at)
	if err != nil {
		return OffChain, err
	}
	position, err := chain.getPosition(requested)
	return max(live.Index, position), err
}
