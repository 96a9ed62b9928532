package load

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

// replayPattern matches the message of a commit that merges or squashes a provisional push.
var replayPattern = regexp.MustCompile(`^(Merge|Apply) a provisional push`)

var submittedPattern = regexp.MustCompile(api.SubmittedPrefix + `([0-9a-f]{40})`)

// ParseSubmittedRevision returns the revision that the server's messages name for a submit.
func ParseSubmittedRevision(messages string) (oid.ID, error) {
	match := submittedPattern.FindStringSubmatch(messages)
	if match == nil {
		return oid.Zero, fmt.Errorf("the reply to a submit names no revision: %q", messages)
	}
	return oid.Parse(match[1])
}

// submittedCommit is a commit with what is needed to rebuild it on another parent.
type submittedCommit struct {
	Commit
	description object.Commit
	edits       []repogen.Edit
	parentTree  *repogen.Tree
}

// submission is one push to the trunk's submit ref: a line of commits on base, or one merge into it.
type submission struct {
	user    *protocol.User
	base    Commit
	commits []submittedCommit
	isMerge bool
	// mergedPaths are the files that the commits of a merged branch change.
	mergedPaths []string
	pack        repogen.Pack
	options     []string
	// prepareRetry, if set, runs before each attempt but the first.
	prepareRetry func(office int) error

	// revision is the commit that the server made of it. lastParent is the last tip that trunk found not to precede it.
	revision, lastParent oid.ID
	// repliedRevision is the server's answer. For a repeated push it may be a later tip than revision.
	repliedRevision oid.ID
	// isUncertain reports an attempt that was provisional or had an unknown outcome.
	isUncertain bool
	// provisionalTips are the answers to provisional attempts. replayCommit is set if a replay merged or squashed one.
	provisionalTips []oid.ID
	replayCommit    *object.Commit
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
	// The trailer identifies a rebased copy. Without it, an artist's landing and submit
	// could also have the same carry commit, which the server lands only once.
	description.Message += "\nChange-Id: " + rand.Text() + "\n"
	commit := addCommit(&u.pack, description, parentTree.Apply(edits, &u.pack), parents...)
	u.commits = append(u.commits, submittedCommit{commit, description, edits, parentTree})
}

// resolveRevision sets u.revision to the commit that added the submission to the first-parent history of u.repliedRevision.
func (u *submission) resolveRevision(history map[oid.ID]*object.Commit) error {
	last := u.commits[len(u.commits)-1]
	u.revision = oid.Zero
	for id := u.repliedRevision; history[id] != nil && len(history[id].Parents) > 0; id = history[id].Parents[0] {
		// The message of a squash names the provisional tip.
		isSquash := len(u.provisionalTips) > 0 && strings.Contains(history[id].Message, ".."+u.provisionalTips[0].String())
		if isSquash || isCopyOrMerge(history, id, last.description.Message) {
			u.revision = id
		}
	}
	if u.revision.IsZero() {
		return fmt.Errorf("the repeated submit of %s was answered with revision %s, which lacks it", last.ID, u.repliedRevision)
	}
	if landed := history[u.revision]; replayPattern.MatchString(landed.Message) {
		u.replayCommit = landed
	}
	return nil
}

// isCopyOrMerge reports whether id, or an ancestor through second parents, has message.
func isCopyOrMerge(history map[oid.ID]*object.Commit, id oid.ID, message string) bool {
	commit := history[id]
	return commit != nil &&
		(commit.Message == message || len(commit.Parents) > 1 && isCopyOrMerge(history, commit.Parents[1], message))
}

// rebuild returns the commits that a correct server adds to tip for the submission.
// It returns none if tip has a change that overlaps the submission's.
func (u *submission) rebuild(tip Commit) []Commit {
	added := u.applyCommits(tip)
	if u.replayCommit == nil || len(added) == 0 {
		return added
	}
	description := *u.replayCommit
	description.Parents = append([]oid.ID{tip.ID}, description.Parents[1:]...)
	return []Commit{addCommit(&repogen.Pack{}, description, added[len(added)-1].Tree)}
}

// applyCommits is rebuild without u.replayCommit.
func (u *submission) applyCommits(tip Commit) (added []Commit) {
	if u.isMerge && tip.ID == u.base.ID {
		return []Commit{u.getTip()}
	}
	var unsent repogen.Pack
	unsent.IsUnlimitedDepth = true
	for _, commit := range u.commits {
		var edits []repogen.Edit
		for _, edit := range commit.edits {
			switch tip.Tree.FindBlob(edit.Path) {
			case edit.Blob:
			case commit.parentTree.FindBlob(edit.Path):
				edits = append(edits, edit)
			default:
				return nil
			}
		}
		description, parents := commit.description, []Commit{tip}
		if u.isMerge {
			description.Message, parents = "Merge a submit into "+api.DefaultBranch+"\n", append(parents, commit.Commit)
		}
		if tip.commitTime.After(description.Committer.Time) {
			description.Committer.Time = tip.commitTime
		}
		tip = addCommit(&unsent, description, tip.Tree.Apply(edits, &unsent), parents...)
		added = append(added, tip)
	}
	return added
}

// isOverlappedBy reports whether tip differs from the base in a file that the submission changes.
func (u *submission) isOverlappedBy(tip Commit) bool {
	return slices.ContainsFunc(u.commits, func(commit submittedCommit) bool {
		return slices.ContainsFunc(commit.edits, func(edit repogen.Edit) bool {
			return tip.Tree.FindBlob(edit.Path) != u.base.Tree.FindBlob(edit.Path)
		})
	})
}

// isMergedPathOverlapped reports whether refusal names one of u.mergedPaths in which tip differs from the base. The server
// refuses a submit if the trunk has changed a file of any unlanded commit, even one whose edit the base has as a squash.
func (u *submission) isMergedPathOverlapped(tip Commit, refusal error) bool {
	return slices.ContainsFunc(u.mergedPaths, func(path string) bool {
		return tip.Tree.FindBlob(path) != u.base.Tree.FindBlob(path) && strings.Contains(refusal.Error(), path)
	})
}

// trunk follows main while the server rebuilds submits on it, in an order that no reply tells.
//
// A submission comes next exactly if rebuilding it on the known tip gives its revision. A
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
}

func (t *trunk) addProvisionalTips(tips []oid.ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.provisionalTips = append(t.provisionalTips, tips...)
}

func (t *trunk) hasProvisionalTips() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.provisionalTips) > 0
}

// acknowledge advances the branch over accepted, and over all submissions that waited for it.
func (t *trunk) acknowledge(accepted *submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unplaced = append(t.unplaced, accepted)
	if accepted.repliedRevision != accepted.revision {
		t.repliedTips = append(t.repliedTips, accepted.repliedRevision)
	}
	for index := 0; index < len(t.unplaced); index++ {
		candidate, tip := t.unplaced[index], t.branch.GetTip()
		if candidate.lastParent == tip.ID {
			continue
		}
		candidate.lastParent = tip.ID
		added := candidate.rebuild(tip)
		if len(added) == 0 || added[len(added)-1].ID != candidate.revision {
			continue
		}
		for _, commit := range added {
			t.branch.Advance(commit)
		}
		t.unplaced, index = slices.Delete(t.unplaced, index, index+1), -1
	}
}

// submit lands what build makes of the trunk's tip, and builds it again whenever another change overlaps it.
func (m *mixedTraffic) submit(session *Session, build func(base Commit) *submission) (oid.ID, error) {
	next, officeCount := build(m.trunk.branch.GetTip()), len(m.driver.Offices)
	for refusalCount := 0; ; {
		refusal := session.sendSubmission(next, (session.Office+refusalCount)%officeCount)
		m.trunk.addProvisionalTips(next.provisionalTips)
		if refusal == nil {
			m.trunk.acknowledge(next)
			return next.revision, nil
		}
		if api.GetCode(refusal) != api.CodeRefMoved {
			return oid.Zero, refusal
		}
		refusalCount++
		err := WaitUntil(context.Background(), protocol.RetryTimeout, func() error {
			switch tip := m.trunk.branch.GetTip(); {
			case next.isOverlappedBy(tip) || next.isMergedPathOverlapped(tip, refusal):
				next, refusalCount = build(tip), 0
			case refusalCount < officeCount && m.trunk.hasProvisionalTips():
				// The conflict may be with that office's provisional tip, so the next office decides.
			default:
				return fmt.Errorf("the trunk changed none of its files: %w", refusal)
			}
			return nil
		})
		if err != nil {
			return oid.Zero, err
		}
	}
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
	// An earlier attempt may have landed through a replay, whose commit only the history shows.
	_, err = s.driver.Retry(office, func(office int) error {
		history, err := s.driver.Offices[office].Endpoint.FetchCommits(s.User, next.repliedRevision, next.base.ID)
		if err != nil {
			return err
		}
		return next.resolveRevision(history)
	})
	return err
}
