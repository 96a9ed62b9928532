package load

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

// bulkPackSize is the size above which a push gets BulkPushTimeout. Git waits without a limit, and a retry would repeat the work.
const bulkPackSize = 1 << 20

// Commit is a commit that the driver can build on.
type Commit struct {
	ID   oid.ID
	Tree *repogen.Tree
	// commitTime is zero unless the driver built the commit.
	commitTime time.Time
}

// NewCommit adds to pack a commit by user that applies edits to the first of parents.
func NewCommit(pack *repogen.Pack, user *protocol.User, edits []repogen.Edit, parents ...Commit) Commit {
	return addCommit(pack, describeCommit(user, len(edits)), parents[0].Tree.Apply(edits, pack), parents...)
}

// describeCommit returns a commit by user that still lacks its tree and parents.
func describeCommit(user *protocol.User, editCount int) object.Commit {
	signature := object.Signature{Name: user.Name, Email: user.Name + "@studio.example", Time: time.Now()}
	return object.Commit{Author: signature, Committer: signature, Message: fmt.Sprintf("Edit %d files\n", editCount)}
}

// addCommit completes a result of describeCommit and adds it to pack.
func addCommit(pack *repogen.Pack, commit object.Commit, tree *repogen.Tree, parents ...Commit) Commit {
	commit.Tree = tree.ID
	for _, parent := range parents {
		commit.Parents = append(commit.Parents, parent.ID)
	}
	return Commit{pack.AddCommit(&commit), tree, commit.Committer.Time}
}

// NewFileCommit returns a commit that gives one file new content, and its thin pack.
func NewFileCommit(parent Commit, user *protocol.User, path string, content []byte) (Commit, [][]byte) {
	pack := repogen.Pack{IsUnlimitedDepth: true}
	commit := NewCommit(&pack, user, []repogen.Edit{{Path: path, Blob: pack.AddBlob(content)}}, parent)
	return commit, pack.Encode()
}

// Branch is a branch that only moves forward. One goroutine at a time may push to it.
type Branch struct {
	Name string
	// Origin is the generated branch, if the branch is a working branch.
	Origin *repogen.Branch

	mutex sync.Mutex
	// tip is the newest acknowledged commit.
	tip Commit
	// revisions has every tip, oldest first. The last may be unacknowledged.
	revisions []oid.ID
}

// NewBranch returns a branch that the server has at tip.
func NewBranch(name string, tip Commit) *Branch {
	return &Branch{Name: name, tip: tip, revisions: []oid.ID{tip.ID}}
}

// GetTip returns the newest acknowledged commit.
func (b *Branch) GetTip() Commit {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.tip
}

// Advance records that the branch moved to tip by other means than PushCommit.
func (b *Branch) Advance(tip Commit) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tip, b.revisions = tip, append(b.revisions, tip.ID)
}

// findRevision returns the number of tips before revision, or -1 if it never was one, and the tip just before it.
func (b *Branch) findRevision(revision oid.ID) (index int, previous oid.ID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index = slices.Index(b.revisions, revision); index > 0 {
		previous = b.revisions[index-1]
	}
	return index, previous
}

// listRevisions returns every tip, oldest first. The caller must not change the slice.
func (b *Branch) listRevisions() []oid.ID {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.revisions
}

// BorrowBranch returns a working branch for the caller's exclusive use, waiting for one if needed.
func (d *Driver) BorrowBranch() *Branch { return <-d.idleBranches }

// ReturnBranch undoes BorrowBranch.
func (d *Driver) ReturnBranch(branch *Branch) { d.idleBranches <- branch }

// GetMain returns the branch main.
func (d *Driver) GetMain() *Branch { return d.workingBranches[0] }

// PushCommit fast-forwards branch to commit, retrying until the server decides.
func (d *Driver) PushCommit(office int, user *protocol.User, branch *Branch, commit Commit, pack [][]byte, options ...string) error {
	return d.pushCommit(office, user, branch, commit, pack, nil, options...)
}

// pushCommit calls prepareRetry, if it is set, before each attempt but the first.
func (d *Driver) pushCommit(office int, user *protocol.User, branch *Branch, commit Commit, pack [][]byte, prepareRetry func(office int) error, options ...string) error {
	branch.mutex.Lock()
	command := gitproto.Command{Old: branch.tip.ID, New: commit.ID}
	branch.revisions = append(branch.revisions, commit.ID)
	branch.mutex.Unlock()

	if err := d.pushRef(office, user, branch.Name, command, pack, options, prepareRetry); err != nil {
		return err
	}
	branch.mutex.Lock()
	defer branch.mutex.Unlock()
	branch.tip = commit
	return nil
}

// CreateBranch pushes a new branch at tip, retrying until the server decides.
func (d *Driver) CreateBranch(office int, user *protocol.User, name string, tip oid.ID, pack [][]byte, options ...string) error {
	return d.pushRef(office, user, name, gitproto.Command{New: tip}, pack, options, nil)
}

func (d *Driver) pushRef(office int, user *protocol.User, branch string, command gitproto.Command, pack [][]byte, options []string, prepareRetry func(office int) error) error {
	command.Ref = "refs/heads/" + branch
	if command.Old.IsZero() && len(options) == 0 {
		options = []string{"scope=" + api.DefaultScope} // A release may have been cut at the fork point.
	}
	push := protocol.Push{Commands: []gitproto.Command{command}, Options: options, Pack: pack, RequestID: d.NewRequestID()}
	if slices.ContainsFunc(pack, func(part []byte) bool { return len(part) > bulkPackSize }) {
		push.Timeout = BulkPushTimeout
	}
	_, isUncertain, err := d.sendPush(office, user, push, prepareRetry)
	if err != nil && (!isUncertain || !d.hasTip(office, user, branch, command.New)) {
		return fmt.Errorf("push %s to %s: %w", command.New, branch, err)
	}
	return nil
}

// sendPush repeats push until a majority decides, and returns the server's messages for each accepted attempt.
func (d *Driver) sendPush(
	office int, user *protocol.User, push protocol.Push, prepareRetry func(office int) error,
) (replies []string, isUncertain bool, err error) {
	isRetry := false
	isUncertain, err = d.Retry(office, func(office int) error {
		if isRetry && prepareRetry != nil {
			if err := prepareRetry(office); err != nil {
				return err
			}
		}
		isRetry = true
		messages, err := d.pushOnce(office, user, push)
		if strings.HasPrefix(push.Commands[0].Ref, api.SubmitRefPrefix) {
			d.UndecidedSubmits.addAttempt(messages, err)
		}
		if err != nil {
			return err
		}
		if replies = append(replies, messages); isProvisional(messages) {
			return api.Refusef(api.CodeOutcomeUnknown, "%s", messages)
		}
		return nil
	})
	return replies, isUncertain, err
}

// pushOnce omits api.PushOptionLand for a release that lacks it, and that accepts the same push without it.
func (d *Driver) pushOnce(office int, user *protocol.User, push protocol.Push) (messages string, err error) {
	if !d.lacksLandOption.Load() {
		messages, err = d.Offices[office].Endpoint.Push(user, push)
		if err == nil || !strings.Contains(err.Error(), `Push option "`+api.PushOptionLand+`" is unknown`) {
			return messages, err
		}
		d.lacksLandOption.Store(true)
	}
	push.Options = slices.DeleteFunc(slices.Clone(push.Options), func(option string) bool { return option == api.PushOptionLand })
	return d.Offices[office].Endpoint.Push(user, push)
}

func isProvisional(messages string) bool { return strings.Contains(messages, api.ProvisionalPrefix) }

// hasTip reports whether the server has branch at expected, as it does if an earlier attempt of a push took effect.
func (d *Driver) hasTip(office int, user *protocol.User, branch string, expected oid.ID) bool {
	var tip oid.ID
	_, err := d.Retry(office, func(office int) (err error) {
		var isStale bool
		if tip, isStale, err = d.Offices[office].Endpoint.FindTip(user, "refs/heads/"+branch, branch); isStale {
			return ErrStale
		}
		return err
	})
	return err == nil && tip == expected
}

// ErrStale makes Retry repeat a read that a replica answered without a majority.
var ErrStale = api.Refusef(api.CodeNoQuorum, "the replica answered from its local state")

// NewLFSObject returns content that no other object has.
func (d *Driver) NewLFSObject() repogen.LFSObject {
	return repogen.NewLFSObject(d.Repository.Seed, d.newObjectNumber())
}

func (d *Driver) newObjectNumber() uint64 {
	return uint64(d.Repository.LFSObjectCount) + d.serialNumber.Add(1)
}

// NewText returns text that no other file has.
func (d *Driver) NewText() []byte { return repogen.NewText(^d.Repository.Seed, d.serialNumber.Add(1)) }

// Upload stores an LFS object, retrying until the server decides.
func (d *Driver) Upload(ctx context.Context, office int, user *protocol.User, object repogen.LFSObject) error {
	_, err := d.uploadWithFailover(ctx, office, user, object)
	return err
}

// uploadWithFailover returns the office that took the object. If that is cut off, no other has it.
func (d *Driver) uploadWithFailover(ctx context.Context, office int, user *protocol.User, object repogen.LFSObject) (lastOffice int, err error) {
	_, err = d.Retry(office, func(office int) error {
		lastOffice = office
		return d.uploadOnce(ctx, office, user, object)
	})
	if err != nil {
		return lastOffice, fmt.Errorf("upload LFS object %s: %w", object.Pointer.OID, err)
	}
	return lastOffice, nil
}

func (d *Driver) uploadOnce(ctx context.Context, office int, user *protocol.User, object repogen.LFSObject) error {
	identity := client.Object{OID: object.Pointer.OID, Size: object.Pointer.Size}
	return d.NewClient(office, user).UploadObject(ctx, identity, bytes.NewReader(object.Content))
}
