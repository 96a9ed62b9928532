package chain

// A squash of a branch that is part of the way through a series of moves creates one of their old
// paths again, with no conflict in Git. Creating a file needs no lock, so that would fork the asset.

// revival is a commit's creation of a file with the content of a link before head, a delete.
type revival struct {
	change fileChange
	head   Link
}

// noteRevival queues an edit that is a revival and has no lock. With the lock it is the user's choice.
func (e *evaluation) noteRevival(step *step, chain *fileChain, change fileChange) error {
	head, content := chain.record.Head, change.result.getContent()
	if e.isImport || chain.record.Holder != "" || head.IsBase() || !head.Content.IsZero() || content.IsZero() {
		return nil
	}
	indexes, err := chain.listIndexes(content)
	if len(indexes) > 0 {
		step.revivals = append(step.revivals, revival{change, head})
	}
	return err
}

// checkRevivals refuses each queued revival whose commit still has the moved file.
func (e *evaluation) checkRevivals(step *step) error {
	keptPaths := map[*linkSet]string{}
	for _, queued := range step.revivals {
		chain, err := e.getChain(step.scope, queued.change.key)
		if err != nil {
			return err
		}
		keptPath, err := e.findKeptDestination(step, chain, queued.head, keptPaths)
		if err == nil && keptPath == "" {
			keptPath, err = e.findKeptRedirectorTarget(step, chain, queued, keptPaths)
		}
		if err != nil {
			return err
		}
		if keptPath != "" {
			e.addViolation(step.branch, queued.change.key, Violation{
				Cause: CauseRevivesMoved, Commit: step.commit, Link: &queued.head,
				Path: queued.change.getPath(), OtherPath: keptPath,
			})
		}
	}
	return nil
}

// findKeptRedirectorTarget is findKeptDestination for the edit before the delete, since Unreal moves an asset
// in one commit and deletes the redirector later. Restoring the redirector itself copies no asset.
func (e *evaluation) findKeptRedirectorTarget(
	step *step, chain *fileChain, queued revival, keptPaths map[*linkSet]string,
) (string, error) {
	redirector, err := chain.getPreviousLink(queued.head)
	if err != nil || redirector.IsBase() || redirector.Content == queued.change.result.getContent() {
		return "", err
	}
	return e.findKeptDestination(step, chain, redirector, keptPaths)
}

// findKeptDestination returns the path of a destination of link that the step's commit has,
// following further moves, or "". keptPaths memoizes the result for each set of destinations.
func (e *evaluation) findKeptDestination(
	step *step, chain *fileChain, link Link, keptPaths map[*linkSet]string,
) (string, error) {
	destinations, err := e.findDestinations(chain, link)
	if keptPath, isKnown := keptPaths[destinations]; err != nil || isKnown {
		return keptPath, err
	}
	keptPaths[destinations] = ""
	for _, destination := range destinations.links {
		keptPath, err := e.locateDestination(step, destination, keptPaths)
		if err != nil || keptPath != "" {
			keptPaths[destinations] = keptPath
			return keptPath, err
		}
	}
	return "", nil
}

func (e *evaluation) locateDestination(
	step *step, destination fileLink, keptPaths map[*linkSet]string,
) (string, error) {
	chain, err := e.getChain(step.scope, destination.key)
	if err != nil {
		return "", err
	}
	nextDelete, err := chain.findDeleteAbove(destination.index)
	if err != nil {
		return "", err
	}
	at, err := e.readSnapshot(step.commit, destination.key)
	if err != nil {
		return "", err
	}
	// Even above the delete, the path may have the asset, restored by a user. If this
	// step wrote the path, it may be the revived file itself.
	position, err := chain.getPosition(at)
	isKept := position < nextDelete || chain.record.Head.Revision != step.commit
	if err != nil || nextDelete == OffChain || isKept && at.getPath() != "" {
		return at.getPath(), err
	}
	link, err := chain.getLink(nextDelete)
	if err != nil {
		return "", err
	}
	return e.findKeptDestination(step, chain, link, keptPaths)
}
