package chain

import "causal.example/causal/internal/git/oid"

// EditSource is an author's work on one branch.
type EditSource struct{ Author, Branch string }

// noteLandedEdit lists a file that an update changes, if its new content is a head
// that another user pushed to another branch and that the trunk lacked.
func (e *evaluation) noteLandedEdit(step *step, chain *fileChain, result snapshot) error {
	head := chain.record.Head
	isForeign := !head.IsBase() && head.Branch != step.branch.Branch && head.Author != e.push.Pusher
	if !isForeign || head.Content != result.getContent() {
		return nil
	}
	if !step.branch.IsTrunk {
		trunk, err := e.readSnapshot(step.scope.TrunkTip, chain.file.Key)
		if err != nil || trunk.hasSameContent(result) {
			return err
		}
	}
	if e.plan.LandedEdits == nil {
		e.plan.LandedEdits = map[EditSource][]string{}
	}
	source := EditSource{head.Author, head.Branch}
	e.plan.LandedEdits[source] = append(e.plan.LandedEdits[source], chain.record.Path)
	return nil
}

// RetractedSource is the part of an EditSource that one user retracted.
type RetractedSource struct {
	EditSource
	RetractedBy string
}

// noteRepublishedEdit lists path if the latest link with content, which an edit is about to append, is void.
func (e *evaluation) noteRepublishedEdit(chain *fileChain, content oid.ID, path string) error {
	// All deletes have the same content, so only one that follows the head is the same change.
	minIndex := 0
	if content.IsZero() {
		minIndex = chain.record.Head.Index + 1
	}
	if minIndex >= chain.storedLinkCount {
		return nil
	}
	indexes, err := chain.listIndexes(content)
	if err != nil || len(indexes) == 0 || indexes[len(indexes)-1] < minIndex {
		return err
	}
	link, err := chain.getLink(indexes[len(indexes)-1])
	if err != nil || !link.IsVoid {
		return err
	}
	if e.plan.RepublishedEdits == nil {
		e.plan.RepublishedEdits = map[RetractedSource][]string{}
	}
	source := RetractedSource{EditSource{link.Author, link.Branch}, link.RetractedBy}
	e.plan.RepublishedEdits[source] = append(e.plan.RepublishedEdits[source], path)
	return nil
}
