package checker

import (
	"fmt"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/faults/history"
)

// lateRequestTolerance is how long a client may take to send a request whose start it has recorded.
const lateRequestTolerance = time.Second

// fileState is the lock and the chain of one file in one scope. Its pointers are
// interned, so equal states compare equal.
type fileState struct {
	holder string
	// lockID is empty until a reply shows the id of a grant whose own reply was lost.
	lockID string
	chain  *chain
	// spent holds the ids of released locks, and of repeated requests that have taken effect.
	spent *idSet
	// releasedUser held the last lock that ended, by a request that was sent at releaseSentAt.
	releasedUser  string
	releaseSentAt history.Time
	// unreportedGrant is the attempt of unknown outcome that took the lock, until its user is shown
	// the lock or uses it. isObserved reports that a reply has shown the lock.
	unreportedGrant *history.Operation
	isObserved      bool
	// isFinished is set after the last answer. The unknown outcomes that remain had no effect.
	isFinished bool
}

// chain holds links without their revisions, which a submit's lost reply leaves unknown.
type chain struct{ links []history.Link }

type idSet struct {
	id   string
	rest *idSet
}

func (s *idSet) contains(id string) bool {
	for ; s != nil; s = s.rest {
		if s.id == id {
			return true
		}
	}
	return false
}

// step is the part of an operation that concerns one file. The zero step sets isFinished.
type step struct {
	*history.Operation
	file history.File
	// isRepeated marks a request id that has several attempts.
	isRepeated bool
	// sentAt is the start of the last attempt of a lock request, and of the first of any other.
	sentAt history.Time
}

// fileModel is the sequential specification of one file, from docs/locking.md.
// Since every edit has unique content, a position depends on content alone.
type fileModel struct {
	initialContent string
	// contents maps the revision of each link that a reply listed to its content.
	contents map[string]string
	chains   map[string]*chain
	idSets   map[idSet]*idSet
}

func newFileModel(initialContent string) *fileModel {
	return &fileModel{initialContent: initialContent, contents: map[string]string{}, chains: map[string]*chain{}, idSets: map[idSet]*idSet{}}
}

func (m *fileModel) internChain(links []history.Link) *chain {
	var key []byte
	for _, link := range links {
		key = fmt.Append(key, link.Content, " ", link.Author, " ", link.IsVoid, "\n")
	}
	if m.chains[string(key)] == nil {
		m.chains[string(key)] = &chain{links}
	}
	return m.chains[string(key)]
}

func (m *fileModel) addID(set *idSet, id string) *idSet {
	key := idSet{id, set}
	if m.idSets[key] == nil {
		m.idSets[key] = &key
	}
	return m.idSets[key]
}

// findPosition returns the index of the link with content, counting from link 0, or -1 if it is off-chain.
func (m *fileModel) findPosition(state fileState, content string) int {
	for index, link := range slices.Backward(state.chain.links) {
		if !link.IsVoid && link.Content == content {
			return index + 1
		}
	}
	if content == m.initialContent {
		return 0
	}
	return -1
}

func (m *fileModel) getHeadContent(state fileState) string {
	for _, link := range slices.Backward(state.chain.links) {
		if !link.IsVoid {
			return link.Content
		}
	}
	return m.initialContent
}

// applyStep reports whether the step's outcome is possible in state, and returns the next state.
//
// A step with an unknown outcome is possible only where it has an effect, or
// after the end. That spares the search every order of those that had none.
func (m *fileModel) applyStep(state fileState, step step) (bool, fileState) {
	if state.isFinished || step.Operation == nil {
		return true, fileState{isFinished: true}
	}
	isPossible, next := m.applyOperation(state, step)
	// A withdrawal is put off until a step needs it. That of a lock which nobody saw equals a lost request.
	if !isPossible && state.unreportedGrant != nil && state.isObserved {
		return m.applyOperation(m.withdrawGrant(state), step)
	}
	return isPossible, next
}

// withdrawGrant ends the lock of state.unreportedGrant, whose request may then take effect again.
func (m *fileModel) withdrawGrant(state fileState) fileState {
	if state.spent != nil && state.spent.id == state.unreportedGrant.RequestID {
		state.spent = state.spent.rest
	}
	return m.endLock(state)
}

func (m *fileModel) applyOperation(state fileState, step step) (bool, fileState) {
	if step.isRepeated && state.spent.contains(step.RequestID) {
		return false, state // The server must have replied with the first outcome, and listSteps drops those replies.
	}
	isPossible, next := m.applyKind(state, step)
	if step.IsUnknown() && next == state {
		return false, state
	}
	isGrant := step.Kind == history.KindLock && step.Code == history.Accepted
	if step.isRepeated && (next.holder != state.holder || isGrant) {
		next.spent = m.addID(next.spent, step.RequestID)
	}
	isShown := step.file.Owner == step.User && step.Code == history.Accepted
	switch {
	case next.holder == "" || isShown || len(next.chain.links) > len(state.chain.links):
		next.unreportedGrant, next.isObserved = nil, false
	case state.holder == "":
		next.unreportedGrant = step.Operation
	case next.unreportedGrant != nil && (step.file.Owner != "" || step.Code == api.CodeHeld):
		next.isObserved = true
	}
	return isPossible, next
}

func (m *fileModel) applyKind(state fileState, step step) (bool, fileState) {
	switch step.Kind {
	case history.KindLock:
		return m.applyLock(state, step)
	case history.KindRelease:
		return m.applyRelease(state, step)
	case history.KindPush, history.KindSubmit:
		return m.applyPush(state, step)
	case history.KindRetract:
		return m.applyRetract(state, step)
	case history.KindCancel:
		state.releasedUser, state.releaseSentAt = step.User, step.Start
	case history.KindChain:
		if m.internChain(step.file.Links) != state.chain {
			return false, state
		}
	}
	return observeLock(state, step.file)
}

// observeLock matches a reply that shows the holder, or that there is none.
func observeLock(state fileState, file history.File) (bool, fileState) {
	if state.holder != "" && state.lockID == "" && !state.spent.contains(file.LockID) {
		state.lockID = file.LockID
	}
	return state.holder == file.Owner && state.lockID == file.LockID, state
}

func (m *fileModel) applyLock(state fileState, step step) (bool, fileState) {
	file, isHeldByOther := step.file, state.holder != "" && state.holder != step.User
	isBehind := file.Base != m.getHeadContent(state)
	if step.Code == history.Accepted || step.IsUnknown() {
		isLate := state.releasedUser == step.User && step.sentAt+lateRequestTolerance < state.releaseSentAt
		if isBehind || isHeldByOther || (isLate && state.holder == "") {
			return false, state
		}
		if state.holder = step.User; step.IsUnknown() {
			return true, state
		}
		return observeLock(state, file)
	}
	switch file.Code {
	case api.CodeQueued:
		return state.holder == "", state
	case api.CodeBehind:
		return !isHeldByOther && file.MissingRevision != "" && m.isMissingRevisionValid(state, step, isBehind), state
	default:
		isPossible, next := observeLock(state, file)
		return isPossible && isHeldByOther && m.isMissingRevisionValid(state, step, isBehind), next
	}
}

// isMissingRevisionValid reports whether a refusal names the head exactly when the branch is behind.
func (m *fileModel) isMissingRevisionValid(state fileState, step step, isBehind bool) bool {
	if step.file.MissingRevision == "" {
		return !isBehind
	}
	content, isLink := m.contents[step.file.MissingRevision]
	if !isLink {
		content = m.initialContent // The revision of link 0 is some tip of the trunk.
	}
	return (isBehind || step.IsBranchUncertain) && content == m.getHeadContent(state)
}

func (m *fileModel) applyRelease(state fileState, step step) (bool, fileState) {
	isLive := state.lockID == step.file.LockID
	if step.file.Code == api.CodeNotFound {
		return !isLive, state
	}
	return isLive, m.releaseLock(state, step)
}

func (m *fileModel) releaseLock(state fileState, step step) fileState {
	state.releasedUser, state.releaseSentAt = state.holder, step.sentAt
	return m.endLock(state)
}

func (m *fileModel) endLock(state fileState) fileState {
	if state.lockID != "" {
		state.spent = m.addID(state.spent, state.lockID)
	}
	state.holder, state.lockID, state.unreportedGrant, state.isObserved = "", "", nil, false
	return state
}

func (m *fileModel) applyPush(state fileState, step step) (bool, fileState) {
	file := step.file
	isCarry := m.findPosition(state, file.Content) > m.findPosition(state, file.Base)
	isBehind := file.Base != m.getHeadContent(state)
	switch step.Code {
	case api.CodeHeld:
		return !isCarry && state.holder != "" && state.holder != step.User, state
	case api.CodeBehind:
		return !isCarry && isBehind, state
	case api.CodeNoLock:
		return !isCarry && state.holder == "", state
	}
	if isCarry {
		return true, state
	}
	if isBehind || state.holder != step.User {
		return false, state
	}
	state.chain = m.internChain(append(slices.Clip(state.chain.links), history.Link{Content: file.Content, Author: step.User}))
	if step.HasUnlock {
		state = m.releaseLock(state, step)
	}
	return true, state
}

func (m *fileModel) applyRetract(state fileState, step step) (bool, fileState) {
	isHeldByOther := state.holder != "" && state.holder != step.User
	if step.Code == api.CodeHeld {
		return isHeldByOther, state
	}
	position := m.findPosition(state, step.file.Base)
	if isHeldByOther || position < 1 || step.file.Base != m.getHeadContent(state) {
		return false, state
	}
	links := slices.Clone(state.chain.links)
	links[position-1].IsVoid = true
	state.chain = m.internChain(links)
	return true, state
}
