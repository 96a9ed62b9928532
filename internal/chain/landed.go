package chain

import (
	"slices"

	"causal.example/causal/internal/git/oid"
)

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

// Replacement is the unlanded edits of one source that the merge Revision on TargetBranch discards with Push.Overwrite.
type Replacement struct {
	EditSource
	Revision     oid.ID
	TargetBranch string
	Paths        []string
}

// noteReplacedEdit lists file, an edit that is about to be appended, if it discards an unlanded head of another user.
func (e *evaluation) noteReplacedEdit(step *step, file *pendingFile) error {
	head := file.chain.record.Head
	if !e.push.Overwrite || e.isImport || !step.isMerge || head.IsBase() || head.Author == e.push.Pusher {
		return nil
	}
	if position, err := file.chain.getCommitPosition(step.scope.TrunkTip); err != nil || position == head.Index {
		return err
	}
	if discard, err := e.findDiscard(step, file); err != nil || discard.Cause != CauseDiscards {
		return err
	}
	source := EditSource{head.Author, head.Branch}
	index := slices.IndexFunc(e.plan.Replacements, func(other Replacement) bool { return other.EditSource == source && other.Revision == step.commit })
	if index < 0 {
		index = len(e.plan.Replacements)
		e.plan.Replacements = append(e.plan.Replacements, Replacement{source, step.commit, step.branch.Branch, nil})
	}
	e.plan.Replacements[index].Paths = append(e.plan.Replacements[index].Paths, file.change.getPath())
	return nil
}
