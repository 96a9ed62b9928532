package load

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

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
	pack    repogen.Pack
	options []string
	// prepareRetry, if set, runs before each attempt but the first.
	prepareRetry func(office int) error

	// revision is the server's answer. lastParent is the last tip that trunk found not to precede it.
	revision, lastParent oid.ID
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
	commit := addCommit(&u.pack, description, parentTree.Apply(edits, &u.pack), parents...)
	u.commits = append(u.commits, submittedCommit{commit, description, edits, parentTree})
}

// rebuild returns the commits that a correct server adds to tip for the submission.
// It returns none if tip has a change that overlaps the submission's.
func (u *submission) rebuild(tip Commit) (added []Commit) {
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
		if len(edits) == 0 {
			continue
		}
		description, parents := commit.description, []Commit{tip}
		if u.isMerge {
			description.Message, parents = "Merge a submit into "+api.DefaultBranch+"\n", append(parents, commit.Commit)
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

// trunk follows main while the server rebuilds submits on it, in an order that no reply tells.
//
// A submission comes next exactly if rebuilding it on the known tip gives the revision of its reply. A
// commit's id covers its tree and history, so this also checks that the server lost and invented nothing.
type trunk struct {
	branch *Branch

	mutex sync.Mutex
	// unplaced has the acknowledged submissions whose predecessor is not acknowledged yet.
	unplaced []*submission
}

// acknowledge advances the branch over accepted, and over all submissions that waited for it.
func (t *trunk) acknowledge(accepted *submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unplaced = append(t.unplaced, accepted)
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
	for {
		next := build(m.trunk.branch.GetTip())
		refusal := session.sendSubmission(next)
		if refusal == nil {
			m.trunk.acknowledge(next)
			return next.revision, nil
		}
		if api.GetCode(refusal) != api.CodeRefMoved {
			return oid.Zero, refusal
		}
		err := WaitUntil(context.Background(), protocol.RetryTimeout, func() error {
			if !next.isOverlappedBy(m.trunk.branch.GetTip()) {
				return fmt.Errorf("the trunk changed none of its files: %w", refusal)
			}
			return nil
		})
		if err != nil {
			return oid.Zero, err
		}
	}
}

// sendSubmission pushes next until the server decides, and fills in its revision.
func (s *Session) sendSubmission(next *submission) error {
	if err := s.advertiseRefs(); err != nil {
		return err
	}
	push := protocol.Push{
		Commands: []gitproto.Command{{Ref: api.SubmitRefPrefix + api.DefaultBranch, New: next.getTip().ID}},
		Options:  next.options, Pack: next.pack.Encode(), RequestID: s.driver.NewRequestID(),
	}
	messages, _, err := s.driver.sendPush(s.Office, s.User, push, next.prepareRetry)
	if err == nil {
		next.revision, err = ParseSubmittedRevision(messages)
	}
	return err
}
