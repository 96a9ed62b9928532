package chain

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// A small pack can change any number of long paths, so an evaluation estimates
// its memory. The limit allows about 3 million changed files in one commit.
const (
	maxEvaluationBytes = 1 << 30
	// maxUnmeasuredBytes is the size of a step's changes from which all of them are
	// measured before more are stored, so that a refusal takes little memory.
	maxUnmeasuredBytes = 32 << 20
	// changeOverhead and retainedFileOverhead are the bytes per file besides its path and key.
	changeOverhead       = 200
	retainedFileOverhead = 1000
)

// step is the transition from parents to commit: either a new commit, or a
// whole update from its old tip to its new tip.
type step struct {
	branch *BranchPlan
	scope  Scope
	commit oid.ID
	// parents is not empty. oid.Zero is the empty tree.
	parents []oid.ID
	// isNewCommit is false for a whole update, which is checked as a merge of
	// parents[0] and commit itself.
	isNewCommit bool
	isMerge     bool
	// mergesUnrelated is set if a parent has StandingUnrelated. Its files are first created by this step.
	mergesUnrelated bool
	// appliesRule is false for an update whose tip needs no check against chains.
	appliesRule bool
	// spansUpdate is set if parents[0] is the old tip and commit is the new tip.
	spansUpdate bool

	// pending waits for checkPendingFiles.
	pending []*pendingFile
	// changes is set by checkStep.
	changes *stepChanges
}

// fileChange is one file at a step's commit and at each of its parents.
type fileChange struct {
	key     filekey.Key
	result  snapshot
	parents []snapshot
	// differsFromFirstParent is set for a change of content, mode or spelling.
	differsFromFirstParent bool
}

// getPath returns the spelling in the commit, or in a parent for a delete.
func (c fileChange) getPath() string {
	path := c.result.getPath()
	for _, parent := range c.parents {
		path = cmp.Or(path, parent.getPath())
	}
	return path
}

// listSnapshots returns the parents followed by the result.
func (c fileChange) listSnapshots() []snapshot { return append(slices.Clip(c.parents), c.result) }

// parentChange is a Change relative to the parent at parentIndex.
type parentChange struct {
	Change
	parentIndex int
}

// stepChanges are the changes of one step, by file.
type stepChanges struct {
	keys  []filekey.Key
	byKey map[filekey.Key][]parentChange
	// byteCount estimates their memory.
	byteCount int
	// omitsTrunkChanges is set if the files that a merge only takes from the trunk are not listed.
	omitsTrunkChanges bool
	// removedKeysByBlob caches listRemovedKeys.
	removedKeysByBlob map[oid.ID][]filekey.Key
}

func newStepChanges() *stepChanges { return &stepChanges{byKey: map[filekey.Key][]parentChange{}} }

func (c *stepChanges) addChange(change parentChange) {
	key := filekey.FromPath(change.Path)
	if c.byKey[key] == nil {
		c.keys = append(c.keys, key)
	}
	c.byKey[key] = append(c.byKey[key], change)
	c.byteCount += estimateChangeBytes(change.Change)
}

// listSidecars returns the changes from the first parent of the files that can have a GUID.
func (c *stepChanges) listSidecars() (sidecars []Change) {
	for _, key := range c.keys {
		if _, suffix := cutGUIDSuffix(key); suffix == "" {
			continue
		}
		for _, change := range c.byKey[key] {
			if change.parentIndex == 0 {
				sidecars = append(sidecars, change.Change)
			}
		}
	}
	return sidecars
}

// listRemovedKeys returns the files that a parent has with blob, at a path that the commit lacks.
func (c *stepChanges) listRemovedKeys(blob oid.ID) []filekey.Key {
	if c.removedKeysByBlob == nil {
		c.removedKeysByBlob = map[oid.ID][]filekey.Key{}
		for _, key := range c.keys {
			for _, change := range c.byKey[key] {
				if change.NewBlob.IsZero() {
					c.removedKeysByBlob[change.OldBlob] = append(c.removedKeysByBlob[change.OldBlob], key)
				}
			}
		}
	}
	return c.removedKeysByBlob[blob]
}

// listChanges returns the differences from each parent, without those that need no check.
func (e *evaluation) listChanges(step *step) (*stepChanges, error) {
	if changes, err := e.listTrunkMergeChanges(step); err != nil || changes != nil {
		return changes, err
	}
	return e.listAllChanges(step)
}

// listAllChanges returns the full diff from each parent.
func (e *evaluation) listAllChanges(step *step) (*stepChanges, error) {
	changes, isMeasured := newStepChanges(), false
	for parentIndex, parent := range step.parents {
		if parent == step.commit {
			continue
		}
		err := e.History.Diff(parent, step.commit, func(change Change) error {
			changes.addChange(parentChange{change, parentIndex})
			if changes.byteCount <= maxUnmeasuredBytes || isMeasured {
				return nil
			}
			isMeasured = true
			return e.measureStep(step)
		})
		if err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// checkStep checks each file that differs from any parent.
func (e *evaluation) checkStep(step *step) error {
	changes, err := e.listChanges(step)
	if err != nil {
		return err
	}
	step.changes = changes
	keys, changesByKey := changes.keys, changes.byKey
	if err := e.checkNewNames(step, keys, changesByKey); err != nil {
		return err
	}
	if err := e.checkDirectoryClashes(step); err != nil {
		return err
	}
	for _, key := range keys {
		// The diff omits an unchanged path that has the same key, so look the key up.
		result, err := e.readSnapshot(step.commit, key)
		if err != nil {
			return err
		}
		change := fileChange{key: key, result: result, parents: make([]snapshot, len(step.parents))}
		change.differsFromFirstParent = changesByKey[key][0].parentIndex == 0
		for parentIndex, parent := range step.parents {
			entries := revertChanges(result.entries, changesByKey[key], parentIndex)
			change.parents[parentIndex] = snapshot{commit: parent, entries: entries}
		}
		change.result.replacesSymlink = slices.ContainsFunc(change.parents, snapshot.isSymlink)
		retainedCount := e.countRetainedFiles() + len(step.pending)
		if err := e.checkFile(step, change); err != nil {
			return err
		}
		if e.countRetainedFiles()+len(step.pending) > retainedCount {
			e.retainedBytes += estimateRetainedBytes(key)
		}
		if err := e.checkMemory(step, changes.byteCount); err != nil {
			return err
		}
	}
	if err := e.checkPendingFiles(step); err != nil {
		return err
	}
	for _, file := range step.pending {
		if err := e.noteOutcome(step, file.chain, file.change); err != nil {
			return err
		}
		if !file.isEdit() && e.chains[file.chain.file] == nil {
			e.retainedBytes -= estimateRetainedBytes(file.change.key)
		}
	}
	return nil
}

func estimateRetainedBytes(key filekey.Key) int { return retainedFileOverhead + 2*len(key) }

func estimateChangeBytes(change Change) int { return changeOverhead + 2*len(change.Path) }

// measureStep applies checkMemory to all changes of step, without storing them.
func (e *evaluation) measureStep(step *step) error {
	changeBytes := 0
	for _, parent := range step.parents {
		err := e.History.Diff(parent, step.commit, func(change Change) error {
			changeBytes += estimateChangeBytes(change)
			return e.checkMemory(step, changeBytes)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// countRetainedFiles counts the files that outlive their step with a chain or a violation.
func (e *evaluation) countRetainedFiles() int { return len(e.chains) + len(e.violations) }

// checkMemory refuses the push if the retained files and changeBytes exceed maxEvaluationBytes.
func (e *evaluation) checkMemory(step *step, changeBytes int) error {
	if e.retainedBytes+changeBytes <= maxEvaluationBytes {
		return nil
	}
	return newRefusal(Violation{Cause: CauseTooManyChanges, Branch: step.branch.Branch, Scope: step.scope.Name, Commit: step.commit})
}

// revertChanges derives the entries of one parent from those of its child.
func revertChanges(childEntries []Entry, changes []parentChange, parentIndex int) []Entry {
	entries := slices.Clone(childEntries)
	for _, change := range changes {
		if change.parentIndex != parentIndex {
			continue
		}
		entries = slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Path == change.Path })
		if !change.OldBlob.IsZero() {
			entries = append(entries, Entry{change.Path, change.OldBlob, change.WasSymlink})
		}
	}
	slices.SortFunc(entries, compareEntries)
	return entries
}

func (e *evaluation) checkFile(step *step, change fileChange) error {
	chain, err := e.getChain(step.scope, change.key, change.parents...)
	if err != nil {
		return err
	}
	if err := e.checkClash(step, chain, change); err != nil {
		return err
	}
	isSkipped, err := e.isLinkedWithOwner(step, chain, change)
	if err != nil {
		return err
	}
	if step.appliesRule && !isSkipped {
		file, err := e.classifyChange(step, chain, change)
		if err != nil {
			return err
		}
		if file != nil {
			step.pending = append(step.pending, file)
			return nil
		}
	}
	return e.noteOutcome(step, chain, change)
}

// noteOutcome adds to the plan what follows from a change that has been checked.
func (e *evaluation) noteOutcome(step *step, chain *fileChain, change fileChange) (err error) {
	if step.spansUpdate && change.differsFromFirstParent && step.branch.Branch == DefaultBranch && isAttributesFile(change.key) {
		e.plan.ChangesAttributes = true
	}
	if step.spansUpdate && change.differsFromFirstParent && step.branch.IsTrunk && step.appliesRule {
		e.plan.TrunkChanges = append(e.plan.TrunkChanges, chain.file)
	}
	if change.result.hasSameContent(change.parents[0]) {
		return nil
	}
	if err := e.noteChangedFile(step, chain, change); err != nil {
		return err
	}
	if !step.spansUpdate {
		return nil
	}
	if err := e.noteLandedEdit(step, chain, change.result); err != nil {
		return err
	}
	if err := e.noteLandingCandidate(step, chain, change.result); err != nil {
		return err
	}
	if step.branch.IsTrunk && step.appliesRule && chain.isDormant {
		e.noteMergeableTrunkChange(chain)
	}
	if !e.plan.ChangesUnmergeable {
		e.plan.ChangesUnmergeable, err = chain.isUnmergeable(change.listSnapshots()...)
	}
	return err
}

// noteChangedFile counts a file as pushed, unless a merge or a whole update only takes it from the trunk.
func (e *evaluation) noteChangedFile(step *step, chain *fileChain, change fileChange) error {
	if step.isMerge && (chain.storedLinkCount > 0 || chain.hasOwnerRecord) {
		trunk, err := e.readSnapshot(step.scope.TrunkTip, change.key, change.parents...)
		if err != nil || trunk.hasSameContent(change.result) {
			return err
		}
		position, err := chain.getPosition(change.result)
		if err != nil {
			return err
		}
		// The trunk may have gone on since it was merged.
		if trunkPosition, err := chain.getPosition(trunk); err != nil || position != OffChain && position <= trunkPosition {
			return err
		}
	}
	e.notePushedFile(chain)
	return nil
}

func (e *evaluation) notePushedFile(chain *fileChain) {
	if chain.storedLinkCount > 0 {
		e.pushedFiles.add(chain.file)
	}
	if chain.hasOwnerRecord {
		e.pushedFiles.add(chain.getOwnerFile())
	}
}
