package workload

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/faults/history"
)

// bulkLineCount gives a text file whose pack is too large to ride in a log entry.
const bulkLineCount = 20_000

var submittedPattern = regexp.MustCompile(`submitted as ([0-9a-f]{40})`)

func isProvisional(messages string) bool { return strings.Contains(messages, "this office only") }

// branch is its only writer's view of a branch.
type branch struct {
	name string
	tip  commit
	// unresolved holds the pushes onto tip that may have landed, or may still land.
	unresolved []commit
}

// change is an unpushed commit.
type change struct {
	commit
	subject string
	pack    repogen.Pack
	files   []history.File
	// asset is the LFS object that an edit adds.
	asset *asset
	// deltaReplica is the replica that has acknowledged the upload of a large asset, or empty. A push there uploads nothing
	// until it is refused for a missing object, since a plain upload would replace a delta that the replica has lost.
	deltaReplica string
	hasUnlock    bool
}

// newEdit returns a child of parent that gives a file new content.
func (s *session) newEdit(parent commit, path string) *change {
	id := s.newID()
	edit := &change{asset: new(s.newEditedAsset(id))}
	if edit.asset.isLarge {
		if upload := s.uploadAhead(*edit.asset); upload.Code == history.Accepted {
			edit.deltaReplica = upload.Replica
		}
	}
	blob := edit.pack.AddBlob(edit.asset.pointer)
	s.objects.Store(blob.String(), *edit.asset)
	edits := []repogen.Edit{{Path: path, Blob: blob}}
	if s.isDrawn(0.01) {
		var text []byte
		for range bulkLineCount {
			text = fmt.Appendf(text, "%x%x\n", s.random.Uint64(), s.random.Uint64())
		}
		edits = append(edits, repogen.Edit{Path: "bulk.txt", Blob: edit.pack.AddBlob(text)})
	}
	edit.commit, edit.subject = newCommit(&edit.pack, parent, id, edits), id
	edit.files = []history.File{{Path: path, Base: parent.getContent(path), Content: blob.String()}}
	return edit
}

// newCarry returns a child of parent that takes content which the server has.
func (s *session) newCarry(parent commit, path string, content oid.ID) *change {
	carry := &change{files: []history.File{{Path: path, Base: parent.getContent(path), Content: content.String()}}}
	carry.commit = newCommit(&carry.pack, parent, s.newID(), []repogen.Edit{{Path: path, Blob: content}})
	return carry
}

// newPushRequest moves the branch called name from oldTip to the change.
func (s *session) newPushRequest(kind history.Kind, name string, oldTip oid.ID, change *change) request {
	push := protocol.Push{Commands: []gitproto.Command{{Ref: "refs/heads/" + name, Old: oldTip, New: change.id}}, Pack: change.pack.Encode()}
	if kind == history.KindSubmit {
		push.Commands[0].Ref = "refs/for/" + name
	} else if oldTip.IsZero() {
		push.Options = append(push.Options, "scope="+s.scope)
	}
	if change.hasUnlock {
		push.Options = append(push.Options, "unlock")
	}
	template := history.Operation{
		Kind: kind, RequestID: change.id.String(), Subject: change.subject, Branch: name,
		OldTip: oldTip.String(), HasUnlock: change.hasUnlock, Files: change.files,
	}
	return request{template, func(ctx context.Context, operation *history.Operation) error {
		if change.asset != nil && change.deltaReplica != operation.Replica {
			err := s.getClient().UploadObject(ctx, change.asset.object, bytes.NewReader(change.asset.generateContent()))
			if operation.UploadEnd = s.GetTime(); err != nil {
				if code := api.GetCode(err); code == api.CodeOutcomeUnknown {
					return api.Refusef(api.CodeUnavailable, "upload: %v", err) // The push was not sent.
				}
				return fmt.Errorf("upload: %w", err)
			}
		}
		messages, err := s.sendPush(ctx, push)
		if api.GetCode(err) == api.CodeMissingObject {
			change.deltaReplica = ""
		}
		if err != nil {
			return err
		}
		operation.Revision, operation.IsProvisional = change.id.String(), isProvisional(messages)
		if match := submittedPattern.FindStringSubmatch(messages); match != nil {
			operation.Revision = match[1]
		}
		return nil
	}}
}

// sendPush stops waiting when ctx ends, and leaves the connection open as a stalled client would.
func (s *session) sendPush(ctx context.Context, push protocol.Push) (messages string, err error) {
	type result struct {
		messages string
		err      error
	}
	results, endpoint, user := make(chan result, 1), s.replicas[s.replicaIndex].endpoint, s.user.User
	// Like stock git, a push opens a connection. An idle one may lead to a process that has since been killed.
	endpoint.Close()
	go func() {
		messages, err := endpoint.Push(user, push)
		results <- result{messages, err}
	}()
	select {
	case reply := <-results:
		return reply.messages, reply.err
	case <-ctx.Done():
		return "", api.Refusef(api.CodeOutcomeUnknown, "push: %v", ctx.Err())
	}
}

// pushChange pushes to branch, updates the view of it, and returns the last attempt.
func (s *session) pushChange(ctx context.Context, branch *branch, change *change) *history.Operation {
	push := s.newPushRequest(history.KindPush, branch.name, branch.tip.id, change)
	send, isUnresolved := push.send, false
	push.send = func(ctx context.Context, operation *history.Operation) error {
		err := send(ctx, operation)
		isUnresolved = isUnresolved || api.GetCode(err) == api.CodeOutcomeUnknown
		return err
	}
	operation := s.perform(ctx, push)
	if operation.Code == history.Accepted {
		branch.tip, branch.unresolved = change.commit, nil
		return operation
	}
	if isUnresolved {
		branch.unresolved = append(branch.unresolved, change.commit)
	}
	if len(branch.unresolved) > 0 {
		s.refreshBranch(ctx, branch)
	}
	return operation
}

// refreshBranch reads the tip of branch, which may show that an unresolved push has landed.
func (s *session) refreshBranch(ctx context.Context, branch *branch) {
	template := history.Operation{Kind: history.KindBranch, Branch: branch.name}
	operation := s.perform(ctx, request{template, func(ctx context.Context, operation *history.Operation) error {
		reply, isStale, err := s.getClient().GetBranch(ctx, branch.name)
		operation.Revision, operation.IsStale = reply.Tip, isStale
		return err
	}})
	if index := slices.IndexFunc(branch.unresolved, func(pushed commit) bool { return pushed.id.String() == operation.Revision }); index >= 0 {
		branch.tip, branch.unresolved = branch.unresolved[index], nil
	}
}
