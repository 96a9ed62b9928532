package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
)

// noteLandedEdit lists a file that an update changes, if its new content is a head
// that another user pushed to another branch and that the trunk lacked.
func (e *Evaluation) noteLandedEdit(step *step, fileChain *chain.FileChain, result chain.Snapshot) error {
	head := fileChain.Record.Head
	isForeign := !head.IsBase() && head.Branch != step.branch.Branch && head.Author != e.Push.Pusher
	if !isForeign || head.Content != result.GetContent() {
		return nil
	}
	if !step.branch.IsTrunk {
		trunk, err := e.ReadSnapshot(step.scope.TrunkTip, fileChain.File.Key)
		if err != nil || trunk.HasSameContent(result) {
			return err
		}
	}
	if e.plan.LandedEdits == nil {
		e.plan.LandedEdits = map[chain.EditSource][]string{}
	}
	source := chain.EditSource{Author: head.Author, Branch: head.Branch}
	e.plan.LandedEdits[source] = append(e.plan.LandedEdits[source], fileChain.Record.Path)
	return nil
}

// noteRepublishedEdit lists path if the latest link with content, which an edit is about to append, is void.
func (e *Evaluation) noteRepublishedEdit(fileChain *chain.FileChain, content oid.ID, path string) error {
	// All deletes have the same content, so only one that follows the head is the same change.
	minIndex := 0
	if content.IsZero() {
		minIndex = fileChain.Record.Head.Index + 1
	}
	if minIndex >= fileChain.StoredLinkCount {
		return nil
	}
	indexes, err := fileChain.ListIndexes(content)
	if err != nil || len(indexes) == 0 || indexes[len(indexes)-1] < minIndex {
		return err
	}
	link, err := fileChain.GetLink(indexes[len(indexes)-1])
	if err != nil || !link.IsVoid {
		return err
	}
	if e.plan.RepublishedEdits == nil {
		e.plan.RepublishedEdits = map[chain.RetractedSource][]string{}
	}
	source := chain.RetractedSource{EditSource: chain.EditSource{Author: link.Author, Branch: link.Branch}, RetractedBy: link.RetractedBy}
	e.plan.RepublishedEdits[source] = append(e.plan.RepublishedEdits[source], path)
	return nil
}

// noteReplacedEdit lists file, an edit that is about to be appended, if it discards an unlanded head of another user.
func (e *Evaluation) noteReplacedEdit(step *step, file *pendingFile) error {
	head := file.chain.Record.Head
	if !e.Push.Overwrite || e.IsImport || !step.isMerge || head.IsBase() || head.Author == e.Push.Pusher {
		return nil
	}
	if position, err := file.chain.GetCommitPosition(step.scope.TrunkTip); err != nil || position == head.Index {
		return err
	}
	if discard, err := e.findDiscard(step, file); err != nil || discard.Cause != chain.CauseDiscards {
		return err
	}
	source := chain.EditSource{Author: head.Author, Branch: head.Branch}
	index := slices.IndexFunc(e.plan.Replacements, func(other chain.Replacement) bool { return other.EditSource == source && other.Revision == step.commit })
	if index < 0 {
		index = len(e.plan.Replacements)
		e.plan.Replacements = append(e.plan.Replacements, chain.Replacement{EditSource: source, Revision: step.commit, TargetBranch: step.branch.Branch, Paths: nil})
	}
	e.plan.Replacements[index].Paths = append(e.plan.Replacements[index].Paths, file.change.getPath())
	return nil
}
