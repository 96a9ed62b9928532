package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

// replayMessage is in the message of the commit that merges a provisional push.
const replayMessage = "Merge a provisional push"

var submittedPattern = regexp.MustCompile(api.SubmittedPrefix + `([0-9a-f]{40})`)

// ParseSubmittedRevision returns the revision that the server's messages name for a submit.
func ParseSubmittedRevision(messages string) (oid.ID, error) {
	match := submittedPattern.FindStringSubmatch(messages)
	if match == nil {
		return oid.Zero, fmt.Errorf("the reply to a submit names no revision: %q", messages)
	}
	return oid.Parse(match[1])
}

// submittedCommit is a commit with what is needed to merge it into a later tip.
type submittedCommit struct {
	Commit
	description object.Commit
	edits       []repogen.Edit
}

// submission is one push to the trunk's submit ref: a line of commits on base, or one merge into it.
type submission struct {
	user    *protocol.User
	base    Commit
	commits []submittedCommit
	isMerge bool
	// mergedPaths are the files that the unlanded commits of a merged branch change.
	mergedPaths []string
	pack        repogen.Pack
	options     []string
	// prepareRetry, if set, runs before each attempt but the first.
	prepareRetry func(office int) error

	// revision is the tip that its landing made. lastParent is the last tip that trunk found not to precede it.
	revision, lastParent oid.ID
	// repliedRevision is the server's answer. For a repeated push it may be a later tip than revision.
	repliedRevision oid.ID
	// isUncertain reports an attempt that was provisional or had an unknown outcome.
	isUncertain bool
	// provisionalTips are the answers to provisional attempts. replayCommit is set if a replay merged one.
	provisionalTips []oid.ID
	replayCommit    *object.Commit
	// landedMerges are the trunk's ancestors that have the submission through second parents, itself included.
	landedMerges []oid.ID
}

func newSubmission(user *protocol.User, base Commit) *submission {
	return &submission{user: user, base: base, pack: repogen.Pack{IsUnlimitedDepth: true}}
}

func (u *submission) getTip() Commit {
	if len(u.commits) == 0 {
		return u.base
	}
	return u.commits[len(u.commits)-1].Commit
}

func (u *submission) addCommit(edits ...repogen.Edit) { u.appendCommit(edits, u.getTip()) }

// addMerge adds the only commit of a submission. edits are what other adds to the base.
func (u *submission) addMerge(other Commit, edits []repogen.Edit) {
	u.isMerge = true
	u.appendCommit(edits, u.base, other)
}

func (u *submission) appendCommit(edits []repogen.Edit, parents ...Commit) {
	description, parentTree := describeCommit(u.user, len(edits)), parents[0].Tree
	// Without the trailer, an artist's landing and submit could have the same carry commit, which the server lands only once.
	description.Message += "\nChange-Id: " + rand.Text() + "\n"
	commit := addCommit(&u.pack, description, parentTree.Apply(edits, &u.pack), parents...)
	u.commits = append(u.commits, submittedCommit{commit, description, edits})
}

// resolveRevision sets u.revision to the commit that added the submission to the first-parent history of u.repliedRevision.
func (u *submission) resolveRevision(history map[oid.ID]*object.Commit) error {
	submitted := u.getTip().ID
	u.revision = oid.Zero
	for id := u.repliedRevision; history[id] != nil && len(history[id].Parents) > 0; id = history[id].Parents[0] {
		if isOnSecondParentLine(history, submitted, id) {
			u.revision = id
		}
	}
	if u.revision.IsZero() {
		return fmt.Errorf("the repeated submit of %s was answered with revision %s, which lacks it", submitted, u.repliedRevision)
	}
	for id := range history {
		if isOnSecondParentLine(history, submitted, id) {
			u.landedMerges = append(u.landedMerges, id)
		}
	}
	if landed := history[u.revision]; strings.Contains(landed.Message, replayMessage) {
		u.replayCommit = landed
	}
	return nil
}

// isOnSecondParentLine reports whether ancestor is id, or its ancestor through second parents.
func isOnSecondParentLine(history map[oid.ID]*object.Commit, ancestor, id oid.ID) bool {
	commit := history[id]
	return id == ancestor || commit != nil && len(commit.Parents) > 1 && isOnSecondParentLine(history, ancestor, commit.Parents[1])
}

// buildLanding returns the tip that a correct server makes of tip and the submission.
// It returns the zero Commit if tip has a change that overlaps the submission's.
func (u *submission) buildLanding(tip Commit) Commit {
	last := u.commits[len(u.commits)-1]
	if tip.ID == u.base.ID && u.replayCommit == nil {
		return last.Commit
	}
	// Only a replay accepts an identical change, or compares just the net changes of a merge.
	if u.replayCommit == nil && u.isOverlappedBy(tip) {
		return Commit{}
	}
	var edits []repogen.Edit
	for _, path := range slices.Compact(slices.Sorted(slices.Values(u.listPaths()))) {
		original, submitted := u.base.Tree.FindBlob(path), last.Tree.FindBlob(path)
		switch current := tip.Tree.FindBlob(path); {
		case submitted == original || submitted == current:
		case current == original:
			edits = append(edits, repogen.Edit{Path: path, Blob: submitted})
		default:
			return Commit{}
		}
	}
	merge := last.description
	merge.Message, merge.Parents = merge.GetSubject()+"\n", []oid.ID{tip.ID, last.ID}
	if tip.commitTime.After(merge.Committer.Time) {
		merge.Committer.Time = tip.commitTime
	}
	if u.replayCommit != nil {
		merge = *u.replayCommit
		merge.Parents = append([]oid.ID{tip.ID}, merge.Parents[1:]...)
	}
	unsent := repogen.Pack{IsUnlimitedDepth: true}
	return addCommit(&unsent, merge, tip.Tree.Apply(edits, &unsent))
}

// listPaths returns the files that any unlanded commit of the submission changes, even those whose edit the base has as a squash.
func (u *submission) listPaths() []string {
	paths := slices.Clone(u.mergedPaths)
	for _, commit := range u.commits {
		for _, edit := range commit.edits {
			paths = append(paths, edit.Path)
		}
	}
	return paths
}

// isOverlappedBy reports whether tip differs from the base in a file that the submission changes.
func (u *submission) isOverlappedBy(tip Commit) bool {
	return slices.ContainsFunc(u.listPaths(), func(path string) bool { return tip.Tree.FindBlob(path) != u.base.Tree.FindBlob(path) })
}

// findRefusedPath returns the file of the submission that refusal names, or "".
func (u *submission) findRefusedPath(refusal error) string {
	for _, path := range u.listPaths() {
		if strings.Contains(refusal.Error(), path) {
			return path
		}
	}
	return ""
}

// trunk follows main while the server lands submits on it, in an order that no reply tells.
//
// A submission comes next exactly if landing it on the known tip gives its revision. A
// commit's id covers its tree and history, so this also checks that the server lost and invented nothing.
type trunk struct {
	branch *Branch

	mutex sync.Mutex
	// unplaced has the acknowledged submissions whose predecessor is not acknowledged yet.
	unplaced []*submission
	// repliedTips has the repliedRevision of each submission whose revision differs from it.
	repliedTips []oid.ID
	// provisionalTips are those that a replica without a majority may have served.
	provisionalTips []oid.ID
	// lastChanges has, for each path, the index among the branch's revisions of the last landing that changed it.
	lastChanges map[string]int
	// uncertainPaths has the paths of all submissions that a replica may have taken provisionally.
	uncertainPaths map[string]bool
	// sendTimes has the submissions that wait for an answer.
	sendTimes map[*submission]time.Time
	// isPlaced has the tip of each submission whose landing is on the branch.
	isPlaced map[oid.ID]bool
	// replaysByParent has the replays that may be empty, by their first parents.
	replaysByParent map[oid.ID]emptyReplay
}

func newTrunk(branch *Branch) *trunk {
	return &trunk{
		branch: branch, lastChanges: map[string]int{}, uncertainPaths: map[string]bool{}, sendTimes: map[*submission]time.Time{},
		isPlaced: map[oid.ID]bool{}, replaysByParent: map[oid.ID]emptyReplay{},
	}
}

// beginRequest records that sent waits for an answer until endRequest is called.
func (t *trunk) beginRequest(sent *submission) (endRequest func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sendTimes[sent] = time.Now()
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.sendTimes, sent)
	}
}

func (t *trunk) hasUnansweredRequest(sentBy time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, sendTime := range t.sendTimes {
		if !sendTime.After(sentBy) {
			return true
		}
	}
	return false
}

// waitForSubmits is WaitUntil for a condition that the answer to an earlier submit can make true. An
// overloaded server answers long after a submit has landed, so timeout begins when all of those have their answers.
func (t *trunk) waitForSubmits(timeout time.Duration, attempt func() error) error {
	for start := time.Now(); ; {
		isLastRound := !t.hasUnansweredRequest(start)
		if err := WaitUntil(context.Background(), timeout, attempt); err == nil || isLastRound {
			return err
		}
	}
}

func (t *trunk) addUncertainSubmission(uncertain *submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.provisionalTips = append(t.provisionalTips, uncertain.provisionalTips...)
	for _, path := range uncertain.listPaths() {
		t.uncertainPaths[path] = true
	}
}

// hasChangedSince reports whether a landing after base has changed path, even if a later one has undone that.
func (t *trunk) hasChangedSince(base Commit, path string) bool {
	baseIndex, _ := t.branch.findRevision(base.ID)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastChanges[path] > baseIndex
}

// mayConflictProvisionally reports whether an office's provisional tip can explain a refusal for path.
// An empty path stands for a second merge base, which any provisional merge can add.
func (t *trunk) mayConflictProvisionally(path string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.uncertainPaths[path] || path == "" && len(t.uncertainPaths) > 0
}

// acknowledge advances the branch over accepted, and over all submissions that waited for it.
func (t *trunk) acknowledge(accepted *submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unplaced = append(t.unplaced, accepted)
	if accepted.repliedRevision != accepted.revision {
		t.repliedTips = append(t.repliedTips, accepted.repliedRevision)
	}
	t.placeSubmissionsLocked()
}

func (t *trunk) placeSubmissionsLocked() {
	t.skipEmptyReplaysLocked()
	for index := 0; index < len(t.unplaced); index++ {
		candidate, tip := t.unplaced[index], t.branch.GetTip()
		if candidate.lastParent == tip.ID {
			continue
		}
		candidate.lastParent = tip.ID
		landing := candidate.buildLanding(tip)
		if landing.ID.IsZero() || landing.ID != candidate.revision {
			continue
		}
		t.branch.Advance(landing)
		for _, path := range candidate.listPaths() {
			if landing.Tree.FindBlob(path) != tip.Tree.FindBlob(path) {
				t.lastChanges[path] = len(t.branch.listRevisions()) - 1
			}
		}
		t.isPlaced[candidate.getTip().ID] = true
		t.skipEmptyReplaysLocked()
		t.unplaced, index = slices.Delete(t.unplaced, index, index+1), -1
	}
}

// submit lands what build makes of the trunk's tip, and builds it again whenever another change overlaps it.
// It returns the submission that has landed.
func (m *mixedTraffic) submit(session *Session, build func(base Commit) *submission) (*submission, error) {
	// A replay can still land one of these, although its repetition was refused. It then overlaps all later ones.
	var replayable []*submission
	for {
		next := build(m.trunk.branch.GetTip())
		landed, err := m.decideSubmission(session, next, replayable)
		if err != nil {
			return nil, err
		}
		if landed != nil {
			m.trunk.acknowledge(landed)
			if m.trunk.hasUnplacedSubmissions() {
				err = m.fetchEmptyReplays(session)
			}
			return landed, err
		}
		if next.isUncertain {
			replayable = append(replayable, next)
		}
	}
}

// decideSubmission sends next. It returns next or one of replayable if that has landed, and nil if a landing overlaps next.
func (m *mixedTraffic) decideSubmission(session *Session, next *submission, replayable []*submission) (landed *submission, err error) {
	var firstRefusalTime time.Time
	for office, isDecided := session.Office, false; !isDecided && err == nil; office = (office + 1) % len(m.driver.Offices) {
		endRequest := m.trunk.beginRequest(next)
		refusal := session.sendSubmission(next, office)
		endRequest()
		if next.isUncertain {
			m.trunk.addUncertainSubmission(next)
		}
		if api.GetCode(refusal) != api.CodeRefMoved {
			return next, refusal
		}
		if firstRefusalTime.IsZero() {
			firstRefusalTime = time.Now()
		}
		path := next.findRefusedPath(refusal)
		err = m.trunk.waitForSubmits(protocol.RetryTimeout, func() (err error) {
			if isDecided = m.trunk.hasChangedSince(next.base, path); isDecided {
				return nil
			}
			landed, err = session.findReplayed(replayable)
			isDecided = landed != nil
			// After a conflict with one office's provisional tip, the next office decides.
			if isDecided || err != nil || m.trunk.mayConflictProvisionally(path) && time.Since(firstRefusalTime) < protocol.RetryTimeout {
				return err
			}
			return fmt.Errorf("the refusal names no file that both the submit and the trunk changed: %w", refusal)
		})
	}
	return landed, err
}

// findReplayed returns the one of candidates, which are oldest first, that is on the server's trunk, or nil.
func (s *Session) findReplayed(candidates []*submission) (replayed *submission, err error) {
	if len(candidates) == 0 {
		return replayed, nil
	}
	_, err = s.driver.Retry(s.Office, func(office int) error {
		endpoint := s.driver.Offices[office].Endpoint
		tip, isStale, err := endpoint.FindTip(s.User, "refs/heads/"+api.DefaultBranch, api.DefaultBranch)
		if isStale || err != nil {
			return cmp.Or(err, error(ErrStale))
		}
		history, err := endpoint.FetchCommits(s.User, tip, candidates[0].base.ID)
		for _, candidate := range candidates {
			if candidate.repliedRevision = tip; err == nil && candidate.resolveRevision(history) == nil {
				replayed = candidate
			}
		}
		return err
	})
	return replayed, err
}

// sendSubmission pushes next until a majority decides, and fills in its revision.
func (s *Session) sendSubmission(next *submission, office int) error {
	if err := s.advertiseRefs(); err != nil {
		return err
	}
	if office != s.Office && next.prepareRetry != nil {
		if _, err := s.driver.Retry(office, func(int) error { return next.prepareRetry(office) }); err != nil {
			return err
		}
	}
	push := protocol.Push{
		Commands: []gitproto.Command{{Ref: api.SubmitRefPrefix + api.DefaultBranch, New: next.getTip().ID}},
		Options:  next.options, Pack: next.pack.Encode(), RequestID: s.driver.NewRequestID(),
	}
	replies, isUncertain, err := s.driver.sendPush(office, s.User, push, next.prepareRetry)
	for _, messages := range replies {
		revision, err := ParseSubmittedRevision(messages)
		if err != nil {
			return err
		}
		if next.revision, next.repliedRevision = revision, revision; isProvisional(messages) {
			next.provisionalTips = append(next.provisionalTips, revision)
		}
	}
	if next.isUncertain = next.isUncertain || isUncertain; err != nil || !next.isUncertain {
		return err
	}
	// An earlier attempt may have landed through a replay, whose commit only the trunk's history shows.
	repliedRevision := next.repliedRevision
	if landed, err := s.findReplayed([]*submission{next}); err != nil || landed == nil {
		return cmp.Or(err, fmt.Errorf("the repeated submit of %s was answered with revision %s, but the trunk lacks it", next.getTip().ID, repliedRevision))
	}
	next.repliedRevision = repliedRevision
	// The repetition of a replayed submit names its provisional merge, which the trunk has off its first-parent line.
	if slices.Contains(next.landedMerges, repliedRevision) {
		next.repliedRevision = next.revision
	}
	return nil
}
