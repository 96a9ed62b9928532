package pushcheck

import (
	"cmp"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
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
	branch *chain.BranchPlan
	scope  chain.Scope
	commit oid.ID
	// parents is not empty. oid.Zero is the empty tree.
	parents []oid.ID
	// isNewCommit is false for a whole update, which is checked as a merge of
	// parents[0] and commit itself.
	isNewCommit bool
	isMerge     bool
	// mergesUnrelated is set if a parent has StandingUnrelated. Its files are first created by this step.
	mergesUnrelated bool
	// uncheckedParents are the parents of a new merge that have StandingUnchecked.
	uncheckedParents []oid.ID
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
	result  chain.Snapshot
	parents []chain.Snapshot
	// differsFromFirstParent is set for a change of content, mode or spelling.
	differsFromFirstParent bool
}

// getPath returns the spelling in the commit, or in a parent for a delete.
func (c fileChange) getPath() string {
	path := c.result.GetPath()
	for _, parent := range c.parents {
		path = cmp.Or(path, parent.GetPath())
	}
	return path
}

// listSnapshots returns the parents followed by the result.
func (c fileChange) listSnapshots() []chain.Snapshot { return append(slices.Clip(c.parents), c.result) }

// parentChange is a Change relative to the parent at parentIndex.
type parentChange struct {
	chain.Change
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
func (c *stepChanges) listSidecars() (sidecars []chain.Change) {
	for _, key := range c.keys {
		if _, suffix := moves.CutGUIDSuffix(key); suffix == "" {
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
func (e *Evaluation) listChanges(step *step) (*stepChanges, error) {
	if changes, err := e.listTrunkMergeChanges(step); err != nil || changes != nil {
		return changes, err
	}
	return e.listAllChanges(step)
}

// listAllChanges returns the full diff from each parent.
func (e *Evaluation) listAllChanges(step *step) (*stepChanges, error) {
	changes, isMeasured := newStepChanges(), false
	for parentIndex, parent := range step.parents {
		if parent == step.commit {
			continue
		}
		err := e.History.Diff(parent, step.commit, func(change chain.Change) error {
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
func (e *Evaluation) checkStep(step *step) error {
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
		result, err := e.ReadSnapshot(step.commit, key)
		if err != nil {
			return err
		}
		change := fileChange{key: key, result: result, parents: make([]chain.Snapshot, len(step.parents))}
		change.differsFromFirstParent = changesByKey[key][0].parentIndex == 0
		for parentIndex, parent := range step.parents {
			entries := revertChanges(result.Entries, changesByKey[key], parentIndex)
			change.parents[parentIndex] = chain.Snapshot{Commit: parent, Entries: entries}
		}
		change.result.ReplacesSymlink = slices.ContainsFunc(change.parents, chain.Snapshot.IsSymlink)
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
		if !file.isEdit() && e.Chains[file.chain.File] == nil {
			e.retainedBytes -= estimateRetainedBytes(file.change.key)
		}
	}
	return nil
}

func estimateRetainedBytes(key filekey.Key) int { return retainedFileOverhead + 2*len(key) }

func estimateChangeBytes(change chain.Change) int { return changeOverhead + 2*len(change.Path) }

// measureStep applies checkMemory to all changes of step, without storing them.
func (e *Evaluation) measureStep(step *step) error {
	changeBytes := 0
	for _, parent := range step.parents {
		err := e.History.Diff(parent, step.commit, func(change chain.Change) error {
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
func (e *Evaluation) countRetainedFiles() int { return len(e.Chains) + len(e.Violations) }

// checkMemory refuses the push if the retained files and changeBytes exceed maxEvaluationBytes.
func (e *Evaluation) checkMemory(step *step, changeBytes int) error {
	if e.retainedBytes+changeBytes <= maxEvaluationBytes {
		return nil
	}
	return chain.NewRefusal(chain.Violation{Cause: chain.CauseTooManyChanges, Branch: step.branch.Branch, Scope: step.scope.Name, Commit: step.commit})
}

// revertChanges derives the entries of one parent from those of its child.
func revertChanges(childEntries []chain.Entry, changes []parentChange, parentIndex int) []chain.Entry {
	entries := slices.Clone(childEntries)
	for _, change := range changes {
		if change.parentIndex != parentIndex {
			continue
		}
		entries = slices.DeleteFunc(entries, func(entry chain.Entry) bool { return entry.Path == change.Path })
		if !change.OldBlob.IsZero() {
			entries = append(entries, chain.Entry{Path: change.Path, Blob: change.OldBlob, IsSymlink: change.WasSymlink})
		}
	}
	slices.SortFunc(entries, chain.CompareEntries)
	return entries
}

func (e *Evaluation) checkFile(step *step, change fileChange) error {
	fileChain, err := e.GetChain(step.scope, change.key, change.parents...)
	if err != nil {
		return err
	}
	if err := e.checkClash(step, fileChain, change); err != nil {
		return err
	}
	isSkipped, err := e.isLinkedWithOwner(step, fileChain, change)
	if err != nil {
		return err
	}
	if step.appliesRule && !isSkipped {
		if err := e.requireDroppedVersion(step, fileChain, change); err != nil {
			return err
		}
		file, err := e.classifyChange(step, fileChain, change)
		if err != nil {
			return err
		}
		if file != nil {
			step.pending = append(step.pending, file)
			return nil
		}
	}
	return e.noteOutcome(step, fileChain, change)
}

// noteOutcome adds to the plan what follows from a change that has been checked.
func (e *Evaluation) noteOutcome(step *step, fileChain *chain.FileChain, change fileChange) (err error) {
	if step.spansUpdate && change.differsFromFirstParent && step.branch.Branch == chain.DefaultBranch && chain.IsAttributesFile(change.key) {
		e.plan.ChangesAttributes = true
	}
	if step.spansUpdate && change.differsFromFirstParent && step.branch.IsTrunk && step.appliesRule {
		e.plan.TrunkChanges = append(e.plan.TrunkChanges, fileChain.File)
	}
	if change.result.HasSameContent(change.parents[0]) {
		return nil
	}
	if err := e.noteChangedFile(step, fileChain, change); err != nil {
		return err
	}
	if !step.spansUpdate {
		return nil
	}
	if err := e.noteLandedEdit(step, fileChain, change.result); err != nil {
		return err
	}
	if err := e.noteLandingCandidate(step, fileChain, change.result); err != nil {
		return err
	}
	if step.branch.IsTrunk && step.appliesRule && fileChain.IsDormant {
		e.noteMergeableTrunkChange(fileChain)
	}
	if !e.plan.ChangesUnmergeable {
		e.plan.ChangesUnmergeable, err = fileChain.IsUnmergeable(change.listSnapshots()...)
	}
	return err
}

// noteChangedFile counts a file as pushed, unless a merge or a whole update only takes it from the trunk.
func (e *Evaluation) noteChangedFile(step *step, fileChain *chain.FileChain, change fileChange) error {
	if step.isMerge && (fileChain.StoredLinkCount > 0 || fileChain.HasOwnerRecord) {
		trunk, err := e.ReadSnapshot(step.scope.TrunkTip, change.key, change.parents...)
		if err != nil || trunk.HasSameContent(change.result) {
			return err
		}
		position, err := fileChain.GetPosition(change.result)
		if err != nil {
			return err
		}
		// The trunk may have gone on since it was merged.
		if trunkPosition, err := fileChain.GetPosition(trunk); err != nil || position != chain.OffChain && position <= trunkPosition {
			return err
		}
	}
	e.notePushedFile(fileChain)
	return nil
}

func (e *Evaluation) notePushedFile(fileChain *chain.FileChain) {
	if fileChain.StoredLinkCount > 0 {
		e.pushedFiles.Add(fileChain.File)
	}
	if fileChain.HasOwnerRecord {
		e.pushedFiles.Add(fileChain.GetOwnerFile())
	}
}
