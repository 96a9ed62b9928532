package model_test

import "slices"

type consentKind int

const (
	// consentDiscard lets a file lose edits: a revert, a retract, or a choice of another version.
	consentDiscard consentKind = iota
	// consentDelete lets a file that has no other edits vanish.
	consentDelete
	// consentRestore lets a tip regain edits.
	consentRestore
	// consentRecreate is consentRestore for an asset that was absent.
	consentRecreate
)

var (
	lossKinds = []consentKind{consentDiscard, consentDelete}
	gainKinds = []consentKind{consentRestore, consentRecreate}
)

// consent records that a user removed edits of one asset on purpose, or put them back.
//
// It covers only the commands of its clone until that clone publishes the change. Each shared branch
// can use it once per edit, so a second loss of a restored edit needs a second consent.
type consent struct {
	kind  consentKind
	asset string
	edits set
	// clone is the common Git directory of the user's working copy. It is empty once the change is published.
	clone string
	// branch is the local branch that has the change.
	branch string
	// mergeCommit, if not empty, is the merge in which the user chose this version.
	mergeCommit string
	// isWithdrawn reports that the change was cancelled or rescued before it was published.
	isWithdrawn bool
	// usedEdits has the edits that each branch has lost or regained under this consent.
	usedEdits map[string]set
}

// consentLog has the consents of a run, oldest first.
type consentLog struct {
	entries []*consent
	// clone and branch are those of the current command.
	clone, branch string
}

func (l *consentLog) setActor(actor *workingCopy) {
	l.clone, l.branch = actor.commonDirectory, actor.state.branch
}

func (l *consentLog) add(kind consentKind, asset string, edits set) *consent {
	added := &consent{
		kind: kind, asset: asset, edits: edits, clone: l.clone, branch: l.branch, usedEdits: map[string]set{},
	}
	if len(edits) > 0 {
		l.entries = append(l.entries, added)
	}
	return added
}

func (l *consentLog) addPublished(kind consentKind, asset string, edits set) {
	l.add(kind, asset, edits).clone = ""
}

// addChange records consent to everything that the change from before to after removes or puts back.
func (l *consentLog) addChange(before, after snapshot) []*consent {
	var added []*consent
	oldEdits, newEdits := before.groupEdits(), after.groupEdits()
	for _, asset := range before.listAssets() {
		if len(after.listPaths(asset)) < len(before.listPaths(asset)) {
			added = append(added, l.add(consentDelete, asset, oldEdits[asset]))
		} else {
			added = append(added, l.add(consentDiscard, asset, oldEdits[asset].subtract(newEdits[asset])))
		}
	}
	for _, asset := range after.listAssets() {
		kind := consentRestore
		if oldEdits[asset] == nil {
			kind = consentRecreate
		}
		added = append(added, l.add(kind, asset, newEdits[asset].subtract(oldEdits[asset])))
	}
	return added
}

// listValid returns the consents for asset that cover the current command.
func (l *consentLog) listValid(asset string, kinds ...consentKind) []*consent {
	return slices.DeleteFunc(slices.Clone(l.entries), func(entry *consent) bool {
		isVisible := entry.clone == "" || (entry.clone == l.clone && !entry.isWithdrawn)
		return !isVisible || entry.asset != asset || !slices.Contains(kinds, entry.kind)
	})
}

// listUncovered returns those of edits that no valid consent covers. If branch is not
// empty, a consent does not cover the edits that it has already been used for there.
func (l *consentLog) listUncovered(asset string, edits set, branch string, kinds ...consentKind) set {
	for _, entry := range l.listValid(asset, kinds...) {
		edits = edits.subtract(entry.edits.subtract(entry.usedEdits[branch]))
	}
	return edits
}

// use publishes the valid consents that cover edits. If branch is not empty, it uses up the oldest for each edit.
func (l *consentLog) use(asset string, edits set, branch string, kinds ...consentKind) {
	remaining := edits
	for _, entry := range l.listValid(asset, kinds...) {
		if len(entry.edits.intersect(edits)) > 0 {
			entry.clone = ""
		}
		if branch == "" {
			continue
		}
		used := remaining.intersect(entry.edits).subtract(entry.usedEdits[branch])
		remaining = remaining.subtract(used)
		used.add(entry.usedEdits[branch])
		entry.usedEdits[branch] = used
	}
}

// publishMerges publishes the choices that were made in commits. Keeping a branch's own version changes no file there.
func (l *consentLog) publishMerges(commits []string) {
	for _, entry := range l.entries {
		if slices.Contains(commits, entry.mergeCommit) {
			entry.clone = ""
		}
	}
}

// renew repeats those of earlier that consent to a loss of edits, for a user who applies that change again.
func (l *consentLog) renew(earlier []*consent, asset string, edits set) {
	for _, kind := range lossKinds {
		covered := set{}
		for _, entry := range earlier {
			if entry.asset == asset && entry.kind == kind {
				covered.add(entry.edits.intersect(edits))
			}
		}
		l.add(kind, asset, covered)
	}
}

// withdraw cancels the current branch's unpublished consents to a loss of edits that are back in its working tree.
func (l *consentLog) withdraw(regained set) {
	for _, entry := range l.entries {
		isOnBranch := entry.clone == l.clone && entry.branch == l.branch
		if isOnBranch && slices.Contains(lossKinds, entry.kind) && len(entry.edits.subtract(regained)) == 0 {
			entry.isWithdrawn = true
		}
	}
}

// resetBranch forgets what a deleted or rewritten branch has used.
func (l *consentLog) resetBranch(branch string) {
	for _, entry := range l.entries {
		delete(entry.usedEdits, branch)
	}
}
