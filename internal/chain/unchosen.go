package chain

import (
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// A link that a trunk contains cannot be retracted, so an unlanded link reaches a trunk only by choice.
//
// By invariant 4 no commit lowers a position. A commit that the trunk gains, accepted before or not, therefore
// carries a link that the trunk lacks only if the file's position rises from the old tip to the new one. The link at
// the new position is a later edit than each link below it, so it alone decides. It is chosen if
//
//  1. the new tip descends from its revision, or
//  2. the pusher is its author, and no gained sync commit carries it, or
//  3. a link that satisfies 1 or 2 was made on top of it, in a file that sidecars and moves connect to its file.
//
// A position rises only with a change of content between the tips, which the update's step lists, or with a Reuse
// of a gained commit. The check thus needs no diff of its own, unless a gained commit is a sync commit.

// gainedLink is the highest link of chain that a trunk update gains.
type gainedLink struct {
	chain *fileChain
	link  Link
	// oldPosition is that of the trunk's old tip. It is below link.Index.
	oldPosition int
	// isChosen reports condition 1 or 2.
	isChosen bool
	// isSynced reports that a gained sync commit carries link.
	isSynced bool
}

// landingCheck finds the unchosen links of the update of scope.Trunk from scope.TrunkTip to newTip.
type landingCheck struct {
	*evaluation
	scope  Scope
	newTip oid.ID
	// syncCommits are the gained commits with Commit.IsSync. syncCommitsByKey is nil until isSynced has indexed them.
	syncCommits      []oid.ID
	syncCommitsByKey map[filekey.Key][]oid.ID
	// gainedLinks caches findGainedLink, with nil for a file whose position does not rise.
	gainedLinks map[filekey.Key]*gainedLink
	// visitedKeys and visitedMoves are the parts of the results of listConnectedLinks so far.
	visitedKeys  orderedSet[filekey.Key]
	visitedMoves orderedSet[*Move]
}

// noteLandingCandidate adds a file whose content a trunk update changes to landingCandidates, unless the new tip has
// the head and descends from its revision. That covers each file of a plain submit or merge without another read.
func (e *evaluation) noteLandingCandidate(step *step, chain *fileChain, result snapshot) error {
	head := chain.record.Head
	if e.push.Land || e.isImport || !step.branch.IsTrunk || head.IsBase() || head.Branch == step.branch.Branch {
		return nil
	}
	if head.Content == result.getContent() && !head.IsRepeated {
		if isGained, err := e.hasRevision(step.commit, head.Revision); err != nil || isGained {
			return err
		}
	}
	e.landingCandidates.add(chain.file.Key)
	return nil
}

// hasRevision caches History.IsAncestor, because the files of a large update share few revisions.
func (e *evaluation) hasRevision(tip, revision oid.ID) (bool, error) {
	pair := [2]oid.ID{revision, tip}
	if isAncestor, isCached := e.ancestries[pair]; isCached {
		return isAncestor, nil
	}
	isAncestor, err := e.History.IsAncestor(revision, tip)
	e.ancestries[pair] = isAncestor
	return isAncestor, err
}

// checkLanding refuses the unchosen links of an update that checkUpdate has checked. It skips a push that is
// refused already, since a refused edit has no link that could satisfy condition 3.
func (e *evaluation) checkLanding(branch *BranchPlan, scope Scope) error {
	if e.push.Land || e.isImport || len(e.violations) > 0 {
		return nil
	}
	violations, err := e.listUnchosenLinks(scope, branch.NewTip)
	if len(violations) > 0 && branch.NewTip == e.push.SubmitMerge {
		// The advice repeats the submit, and only the server has its merge.
		merge, err := e.History.ReadCommit(branch.NewTip)
		if err != nil {
			return err
		}
		for index := range violations {
			violations[index].Commit, violations[index].IsSubmit = merge.Parents[1], true
		}
	}
	e.violations = append(e.violations, violations...)
	return err
}

// listUnchosenLinks returns one violation per file, and empties landingCandidates. scope has the trunk's old tip.
func (e *evaluation) listUnchosenLinks(scope Scope, newTip oid.ID) (violations []Violation, _ error) {
	defer func() { e.landingCandidates = orderedSet[filekey.Key]{} }()
	c := &landingCheck{evaluation: e, scope: scope, newTip: newTip, gainedLinks: map[filekey.Key]*gainedLink{}}
	if err := c.scanGainedCommits(); err != nil {
		return nil, err
	}
	for _, key := range e.landingCandidates.values {
		gained, err := c.findGainedLink(key)
		if err != nil {
			return nil, err
		}
		if gained == nil || gained.isChosen || !c.visitedKeys.add(key) {
			continue
		}
		connected, err := c.listConnectedLinks(gained)
		if err != nil {
			return nil, err
		}
		unchosen, err := selectUnchosenLinks(connected)
		if err != nil {
			return nil, err
		}
		for _, file := range unchosen {
			violations = append(violations, Violation{
				Cause: CauseUnchosen, Branch: scope.Trunk, Scope: scope.Name, Commit: newTip, Path: file.chain.record.Path,
				Link: new(file.link), IsSynced: file.isSynced, IsOverwrite: e.push.Overwrite,
			})
		}
	}
	return violations, nil
}

// scanGainedCommits fills syncCommits, and adds the Reuses of the gained commits to landingCandidates.
func (c *landingCheck) scanGainedCommits() error {
	commits, err := c.listCommits(c.newTip, func(commit oid.ID) (bool, error) {
		if c.newCommits.contains(commit) || commit == c.scope.TrunkTip {
			return commit == c.scope.TrunkTip, nil
		}
		return c.History.IsAncestor(commit, c.scope.TrunkTip)
	})
	if err != nil {
		return err
	}
	for _, id := range commits {
		commit, err := c.History.ReadCommit(id)
		if err != nil {
			return err
		}
		if commit.IsSync && len(commit.Parents) == 1 {
			c.syncCommits = append(c.syncCommits, id)
		}
		keys, err := c.listReusedKeys(c.scope.Name, id)
		if err != nil {
			return err
		}
		for _, key := range keys {
			// A head that this update has appended satisfies condition 1.
			if chain := c.chains[FileID{c.scope.Name, key}]; chain == nil || chain.record.Head.Branch != c.scope.Trunk {
				c.landingCandidates.add(key)
			}
		}
	}
	return nil
}

// findGainedLink returns nil unless the position of the file with key rises to an edit.
func (c *landingCheck) findGainedLink(key filekey.Key) (*gainedLink, error) {
	if gained, isCached := c.gainedLinks[key]; isCached {
		return gained, nil
	}
	c.gainedLinks[key] = nil
	chain, err := c.getChain(c.scope, key)
	if err != nil || chain.record.Head.IsBase() {
		return nil, err
	}
	gained := &gainedLink{chain: chain}
	if gained.oldPosition, err = chain.getCommitPosition(c.scope.TrunkTip); err != nil {
		return nil, err
	}
	newPosition, err := chain.getCommitPosition(c.newTip)
	if err != nil || newPosition <= max(gained.oldPosition, chain.record.Head.BaseIndex) {
		return nil, err
	}
	if gained.link, err = chain.getLink(newPosition); err != nil {
		return nil, err
	}
	c.gainedLinks[key] = gained
	if gained.isChosen, err = c.hasRevision(c.newTip, gained.link.Revision); err != nil || gained.isChosen {
		return gained, err
	}
	gained.isSynced, err = c.isSynced(chain, newPosition)
	gained.isChosen = gained.link.Author == c.push.Pusher && !gained.isSynced
	return gained, err
}

// isSynced reports whether one of syncCommits carries the link of chain at index.
func (c *landingCheck) isSynced(chain *fileChain, index int) (bool, error) {
	if c.syncCommitsByKey == nil {
		c.syncCommitsByKey = map[filekey.Key][]oid.ID{}
		for _, id := range c.syncCommits {
			if err := c.indexSyncCommit(id); err != nil {
				return false, err
			}
		}
	}
	return containsMatch(c.syncCommitsByKey[chain.file.Key], func(commit oid.ID) (bool, error) {
		position, err := chain.getCommitPosition(commit)
		return position == index, err
	})
}

// indexSyncCommit adds the commit id to syncCommitsByKey for each file whose position it can change.
func (c *landingCheck) indexSyncCommit(id oid.ID) error {
	commit, err := c.History.ReadCommit(id)
	if err != nil {
		return err
	}
	keys, err := c.listReusedKeys(c.scope.Name, id)
	if err != nil {
		return err
	}
	err = c.History.Diff(commit.Parents[0], id, func(change Change) error {
		keys = append(keys, filekey.FromPath(change.Path))
		return nil
	})
	for _, key := range keys {
		c.syncCommitsByKey[key] = append(c.syncCommitsByKey[key], id)
	}
	return err
}

// listConnectedLinks returns first, whose key is in visitedKeys, and the gained links that sidecars and gained moves connect to it.
func (c *landingCheck) listConnectedLinks(first *gainedLink) ([]*gainedLink, error) {
	connected := []*gainedLink{first}
	for index := 0; index < len(connected); index++ {
		keys, err := c.listAdjacentKeys(connected[index])
		if err != nil {
			return nil, err
		}
		for _, key := range slices.DeleteFunc(keys, func(key filekey.Key) bool { return !c.visitedKeys.add(key) }) {
			gained, err := c.findGainedLink(key)
			if err != nil {
				return nil, err
			}
			if gained != nil {
				connected = append(connected, gained)
			}
		}
	}
	return connected, nil
}

// listAdjacentKeys returns the group of the file of gained, and the members of its gained moves that are not in visitedMoves.
func (c *landingCheck) listAdjacentKeys(gained *gainedLink) ([]filekey.Key, error) {
	keys := filekey.ListGroupKeys(gained.chain.file.Key)
	if !gained.chain.record.HasMoves {
		return keys, nil
	}
	links, err := gained.chain.listEdits(gained.oldPosition, gained.link.Index)
	if err != nil {
		return nil, err
	}
	for _, link := range links {
		move, err := c.readMove(gained.chain, link)
		if err != nil {
			return nil, err
		}
		if move != nil && c.visitedMoves.add(move) {
			for _, member := range move.Members {
				keys = append(keys, member.Key)
			}
		}
	}
	return keys, nil
}

// selectUnchosenLinks returns those of connected that satisfy none of the three conditions.
func selectUnchosenLinks(connected []*gainedLink) ([]*gainedLink, error) {
	var chosenRevisions orderedSet[oid.ID]
	for _, gained := range connected {
		if gained.isChosen {
			chosenRevisions.add(gained.link.Revision)
		}
	}
	return selectMatches(connected, func(gained *gainedLink) (bool, error) {
		if gained.isChosen {
			return false, nil
		}
		isBuiltUpon, err := containsMatch(chosenRevisions.values, func(revision oid.ID) (bool, error) {
			position, err := gained.chain.getCommitPosition(revision)
			return position >= gained.link.Index, err
		})
		return !isBuiltUpon, err
	})
}
