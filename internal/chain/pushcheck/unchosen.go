package pushcheck

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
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
	chain *chain.FileChain
	link  chain.Link
	// oldPosition is that of the trunk's old tip. It is below link.Index.
	oldPosition int
	// isChosen reports condition 1 or 2.
	isChosen bool
	// isSynced reports that a gained sync commit carries link.
	isSynced bool
}

// landingCheck finds the unchosen links of the update of scope.Trunk from scope.TrunkTip to newTip.
type landingCheck struct {
	*Evaluation
	scope  chain.Scope
	newTip oid.ID
	// syncCommits are the gained commits with Commit.IsSync. syncCommitsByKey is nil until isSynced has indexed them.
	syncCommits      []oid.ID
	syncCommitsByKey map[filekey.Key][]oid.ID
	// gainedLinks caches findGainedLink, with nil for a file whose position does not rise.
	gainedLinks map[filekey.Key]*gainedLink
	// visitedKeys and visitedMoves are the parts of the results of listConnectedLinks so far.
	visitedKeys  sets.Ordered[filekey.Key]
	visitedMoves sets.Ordered[*chain.Move]
}

// noteLandingCandidate adds a file whose content a trunk update changes to LandingCandidates, unless the new tip has
// the head and descends from its revision. That covers each file of a plain submit or merge without another read.
func (e *Evaluation) noteLandingCandidate(step *step, fileChain *chain.FileChain, result chain.Snapshot) error {
	head := fileChain.Record.Head
	if e.Push.Land || e.IsImport || !step.branch.IsTrunk || head.IsBase() || head.Branch == step.branch.Branch {
		return nil
	}
	if head.Content == result.GetContent() && !head.IsRepeated {
		if isGained, err := e.hasRevision(step.commit, head.Revision); err != nil || isGained {
			return err
		}
	}
	e.LandingCandidates.Add(fileChain.File.Key)
	return nil
}

// hasRevision caches History.IsAncestor, because the files of a large update share few revisions.
func (e *Evaluation) hasRevision(tip, revision oid.ID) (bool, error) {
	pair := [2]oid.ID{revision, tip}
	if isAncestor, isCached := e.ancestries[pair]; isCached {
		return isAncestor, nil
	}
	isAncestor, err := e.History.IsAncestor(revision, tip)
	e.ancestries[pair] = isAncestor
	return isAncestor, err
}

// checkLanding refuses the unchosen links of an update that CheckUpdate has checked. It skips a push that is
// refused already, since a refused edit has no link that could satisfy condition 3.
func (e *Evaluation) checkLanding(branch *chain.BranchPlan, scope chain.Scope) error {
	if e.Push.Land || e.IsImport || len(e.Violations) > 0 {
		return nil
	}
	violations, err := e.ListUnchosenLinks(scope, branch.NewTip)
	if len(violations) > 0 && branch.NewTip == e.Push.SubmitMerge {
		// The advice repeats the submit, and only the server has its merge.
		merge, err := e.History.ReadCommit(branch.NewTip)
		if err != nil {
			return err
		}
		for index := range violations {
			violations[index].Commit, violations[index].IsSubmit = merge.Parents[1], true
		}
	}
	e.Violations = append(e.Violations, violations...)
	return err
}

// ListUnchosenLinks returns one violation per file, and empties LandingCandidates. scope has the trunk's old tip.
func (e *Evaluation) ListUnchosenLinks(scope chain.Scope, newTip oid.ID) (violations []chain.Violation, _ error) {
	defer func() { e.LandingCandidates = sets.Ordered[filekey.Key]{} }()
	c := &landingCheck{Evaluation: e, scope: scope, newTip: newTip, gainedLinks: map[filekey.Key]*gainedLink{}}
	if err := c.scanGainedCommits(); err != nil {
		return nil, err
	}
	for _, key := range e.LandingCandidates.Values {
		gained, err := c.findGainedLink(key)
		if err != nil {
			return nil, err
		}
		if gained == nil || gained.isChosen || !c.visitedKeys.Add(key) {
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
			violations = append(violations, chain.Violation{
				Cause: chain.CauseUnchosen, Branch: scope.Trunk, Scope: scope.Name, Commit: newTip, Path: file.chain.Record.Path,
				Link: new(file.link), IsSynced: file.isSynced, IsOverwrite: e.Push.Overwrite,
			})
		}
	}
	return violations, nil
}

// scanGainedCommits fills syncCommits, and adds the Reuses of the gained commits to LandingCandidates.
func (c *landingCheck) scanGainedCommits() error {
	commits, err := c.ListCommits(c.newTip, func(commit oid.ID) (bool, error) {
		if c.NewCommits.Contains(commit) || commit == c.scope.TrunkTip {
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
		keys, err := c.ListReusedKeys(c.scope.Name, id)
		if err != nil {
			return err
		}
		for _, key := range keys {
			// A head that this update has appended satisfies condition 1.
			if fileChain := c.Chains[chain.FileID{Scope: c.scope.Name, Key: key}]; fileChain == nil || fileChain.Record.Head.Branch != c.scope.Trunk {
				c.LandingCandidates.Add(key)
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
	fileChain, err := c.GetChain(c.scope, key)
	if err != nil || fileChain.Record.Head.IsBase() {
		return nil, err
	}
	gained := &gainedLink{chain: fileChain}
	if gained.oldPosition, err = fileChain.GetCommitPosition(c.scope.TrunkTip); err != nil {
		return nil, err
	}
	newPosition, err := fileChain.GetCommitPosition(c.newTip)
	if err != nil || newPosition <= max(gained.oldPosition, fileChain.Record.Head.BaseIndex) {
		return nil, err
	}
	if gained.link, err = fileChain.GetLink(newPosition); err != nil {
		return nil, err
	}
	c.gainedLinks[key] = gained
	if gained.isChosen, err = c.hasRevision(c.newTip, gained.link.Revision); err != nil || gained.isChosen {
		return gained, err
	}
	gained.isSynced, err = c.isSynced(fileChain, newPosition)
	gained.isChosen = gained.link.Author == c.Push.Pusher && !gained.isSynced
	return gained, err
}

// isSynced reports whether one of syncCommits carries the link of chain at index.
func (c *landingCheck) isSynced(fileChain *chain.FileChain, index int) (bool, error) {
	if c.syncCommitsByKey == nil {
		c.syncCommitsByKey = map[filekey.Key][]oid.ID{}
		for _, id := range c.syncCommits {
			if err := c.indexSyncCommit(id); err != nil {
				return false, err
			}
		}
	}
	return sets.ContainsMatch(c.syncCommitsByKey[fileChain.File.Key], func(commit oid.ID) (bool, error) {
		position, err := fileChain.GetCommitPosition(commit)
		return position == index, err
	})
}

// indexSyncCommit adds the commit id to syncCommitsByKey for each file whose position it can change.
func (c *landingCheck) indexSyncCommit(id oid.ID) error {
	commit, err := c.History.ReadCommit(id)
	if err != nil {
		return err
	}
	keys, err := c.ListReusedKeys(c.scope.Name, id)
	if err != nil {
		return err
	}
	err = c.History.Diff(commit.Parents[0], id, func(change chain.Change) error {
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
		for _, key := range slices.DeleteFunc(keys, func(key filekey.Key) bool { return !c.visitedKeys.Add(key) }) {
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
	keys := filekey.ListGroupKeys(gained.chain.File.Key)
	if !gained.chain.Record.HasMoves {
		return keys, nil
	}
	links, err := gained.chain.ListEdits(gained.oldPosition, gained.link.Index)
	if err != nil {
		return nil, err
	}
	for _, link := range links {
		move, err := c.ReadMove(gained.chain, link)
		if err != nil {
			return nil, err
		}
		if move != nil && c.visitedMoves.Add(move) {
			for _, member := range move.Members {
				keys = append(keys, member.Key)
			}
		}
	}
	return keys, nil
}

// selectUnchosenLinks returns those of connected that satisfy none of the three conditions.
func selectUnchosenLinks(connected []*gainedLink) ([]*gainedLink, error) {
	var chosenRevisions sets.Ordered[oid.ID]
	for _, gained := range connected {
		if gained.isChosen {
			chosenRevisions.Add(gained.link.Revision)
		}
	}
	return sets.SelectMatches(connected, func(gained *gainedLink) (bool, error) {
		if gained.isChosen {
			return false, nil
		}
		isBuiltUpon, err := sets.ContainsMatch(chosenRevisions.Values, func(revision oid.ID) (bool, error) {
			position, err := gained.chain.GetCommitPosition(revision)
			return position >= gained.link.Index, err
		})
		return !isBuiltUpon, err
	})
}
