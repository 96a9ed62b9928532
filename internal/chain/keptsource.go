package chain

// Git removes a move's source only if the merge base has it. So a squash can take the destination
// and keep the source, if the branch got that file in another way or the move was retracted.

// takenFile is a commit's creation of a file with the content of link.
type takenFile struct {
	change fileChange
	link   Link
	// isHeld is set if the pusher holds the file's lock.
	isHeld bool
}

// noteTakenFile queues a creation whose content an earlier commit's link has. With
// the lock, keeping the source is the user's choice. A rebase can bring a retracted copy to a path
// that the user locked for another reason, so keeping that needs Push.Overwrite too.
func (e *evaluation) noteTakenFile(step *step, chain *fileChain, change fileChange) error {
	content := change.result.getContent()
	isCreation := !content.IsZero() && change.parents[0].getContent().IsZero()
	if !step.isNewCommit || step.isMerge || e.isImport || !isCreation || chain.storedLinkCount < 2 {
		return nil
	}
	indexes, err := chain.listIndexes(content)
	if err != nil || len(indexes) == 0 {
		return err
	}
	link, err := chain.getLink(indexes[len(indexes)-1])
	isHeld := chain.record.Holder == e.push.Pusher
	if err == nil && !link.IsBase() && (!isHeld || !e.push.Overwrite) {
		step.takenFiles = append(step.takenFiles, takenFile{change, link, isHeld})
	}
	return err
}

// checkTakenFiles refuses each queued file whose commit still has the source that it was moved
// from, or a copy that a retract left.
func (e *evaluation) checkTakenFiles(step *step) error {
	keptPaths := map[*linkSet]string{}
	copies := copySearch{evaluation: e, step: step, keptPaths: map[*linkSet]string{}}
	for _, taken := range step.takenFiles {
		version, cause := fileLink{taken.change.key, taken.link.Index}, CauseKeepsSource
		keptPath, err := e.findKeptSource(step, version, keptPaths)
		if err == nil && (keptPath == "" || taken.isHeld) {
			cause = CauseKeepsCopy
			keptPath, err = copies.findCopyOfFile(version)
		}
		if err != nil {
			return err
		}
		if keptPath != "" {
			e.addViolation(step.branch, taken.change.key, Violation{
				Cause: cause, Commit: step.commit, Link: &taken.link,
				Path: taken.change.getPath(), OtherPath: keptPath,
			})
		}
	}
	return nil
}

// findKeptSource returns the path of an earlier location of the file that has the link
// version, if the step's commit has it, or "". keptPaths memoizes the result for each set of sources.
func (e *evaluation) findKeptSource(step *step, version fileLink, keptPaths map[*linkSet]string) (string, error) {
	chain, link, err := e.readLink(step.scope.Name, version)
	if err == nil {
		link, err = chain.findCreation(link)
	}
	if err != nil || link.IsBase() {
		return "", err
	}
	sets, err := e.listSources(chain, link)
	if err != nil {
		return "", err
	}
	for _, set := range sets {
		if _, isKnown := keptPaths[set]; !isKnown {
			keptPaths[set] = ""
			keptPaths[set], err = e.findKeptMember(step, set, keptPaths)
		}
		if err != nil || keptPaths[set] != "" {
			return keptPaths[set], err
		}
	}
	return "", nil
}

func (e *evaluation) findKeptMember(step *step, sources *linkSet, keptPaths map[*linkSet]string) (string, error) {
	for _, source := range sources.links {
		chain, link, err := e.readLink(step.scope.Name, source)
		if err != nil {
			return "", err
		}
		at, err := e.readSnapshot(step.commit, source.key)
		if err != nil {
			return "", err
		}
		position, err := chain.getPosition(at)
		if err != nil {
			return "", err
		}
		isBefore := link.IsVoid || position < source.index
		if isBefore && at.getPath() != "" && at.getContent() != link.Content {
			return at.getPath(), nil
		}
		keptPath, err := e.findKeptSource(step, source, keptPaths)
		if err != nil || keptPath != "" {
			return keptPath, err
		}
	}
	return "", nil
}

// findCreation returns the link that created the file which link is a version of, or a base link.
func (c *fileChain) findCreation(link Link) (Link, error) {
	for !link.IsBase() {
		previous, err := c.getLinkBefore(link)
		if err != nil || previous.Content.IsZero() {
			return link, err
		}
		link = previous
	}
	return link, nil
}
