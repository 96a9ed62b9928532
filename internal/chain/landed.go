package chain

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
