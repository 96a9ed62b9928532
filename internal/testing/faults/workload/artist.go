package workload

import (
	"context"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	maxThinkTime = 120 * time.Millisecond
	// replayCount is the number of old requests that an artist keeps for repeating.
	replayCount = 16
	// maxReplayAge is far below the time for which the server remembers a request id.
	maxReplayAge = 5 * time.Minute
)

// artist is a user who locks and edits the contended files on a branch of their own.
type artist struct {
	*session
	branch *branch
	// adminSession forces releases and retracts other users' links.
	adminSession *session
	replays      []replay
}

// replay is an accepted request that may be sent again.
type replay struct {
	request
	time history.Time
}

// run performs random actions until isStopped. It never interrupts a request.
func (a *artist) run(ctx context.Context, isStopped func() bool) {
	for !isStopped() {
		generation := max(int(time.Since(a.start)/generationDuration)-a.random.IntN(4)/3, 0) % a.generationCount
		paths := listGenerationPaths(generation)
		hotPaths := paths[:hotFileCount]
		path := hotPaths[a.random.IntN(hotFileCount)]
		a.replicaIndex, a.maxAttemptCount = a.random.IntN(len(a.replicas)), 1+a.random.IntN(2*len(a.replicas))
		switch draw := a.random.IntN(100); {
		case draw < 40:
			a.editFile(ctx, path)
		case draw < 50:
			a.holdLocks(ctx, path)
		case draw < 55:
			a.holdLocks(ctx, slices.Compact([]string{path, hotPaths[a.random.IntN(hotFileCount)]})...)
		case draw < 61:
			a.holdLocks(ctx, paths[hotFileCount:]...)
		case draw < 71:
			a.listLocks(ctx, paths)
		case draw < 76:
			a.readChain(ctx, path)
		case draw < 80:
			a.refreshBranch(ctx, a.branch)
		case draw < 85:
			a.pushChange(ctx, a.branch, a.newEdit(a.branch.tip, path)) // Without asking for the lock.
		case draw < 89:
			a.forceRelease(ctx, path)
		case draw < 91:
			a.retractAsAdmin(ctx, path)
		case draw < 93:
			a.waitForLock(ctx, path)
		case draw < 96:
			a.submitText(ctx)
		default:
			a.replayRequest(ctx)
		}
		a.think(ctx)
	}
}

func (a *artist) think(ctx context.Context) {
	_ = load.Sleep(ctx, time.Duration(a.random.Int64N(int64(maxThinkTime)))) // The next request fails if ctx has ended.
}

// performWrite is like perform, and keeps an accepted request for replayRequest.
func (a *artist) performWrite(ctx context.Context, write request) *history.Operation {
	start := a.GetTime()
	operation := a.perform(ctx, write)
	if operation.Code == history.Accepted {
		a.replays = append(a.replays[max(len(a.replays)+1-replayCount, 0):], replay{write, start})
	}
	return operation
}

// replayRequest repeats an old grant with its request id, or an old release with or without it.
func (a *artist) replayRequest(ctx context.Context) {
	a.replays = slices.DeleteFunc(a.replays, func(old replay) bool { return a.GetTime()-old.time > maxReplayAge })
	if len(a.replays) == 0 {
		return
	}
	old := a.replays[a.random.IntN(len(a.replays))].request
	if old.template.Kind == history.KindRelease && a.isDrawn(0.5) {
		old = a.newReleaseRequest(old.template.Files...)
	}
	old.template.IsBranchUncertain = old.template.Kind == history.KindLock // The branch has moved since.
	a.perform(ctx, old)
}

// lockFiles locks paths. If the branch is behind on a single file, it carries the head and tries again.
func (a *artist) lockFiles(ctx context.Context, paths ...string) (grant *history.Operation, isGranted bool) {
	grant = a.performWrite(ctx, a.newLockRequest(a.branch, paths...))
	if grant.Code == api.CodeBehind && len(paths) == 1 && a.carryHead(ctx, paths[0]) {
		grant = a.performWrite(ctx, a.newLockRequest(a.branch, paths...))
	}
	return grant, grant.Code == history.Accepted
}

func (a *artist) carryHead(ctx context.Context, path string) (isCarried bool) {
	chain := a.readChain(ctx, path)
	if chain.Code != history.Accepted || chain.IsStale {
		return false
	}
	content := a.root.tree.FindBlob(path)
	if head, isEdited := findHead(chain.Files[0]); isEdited {
		content, _ = oid.Parse(head.Content) // The checker reports content that nobody pushed.
		a.attempt(ctx, a.newDownloadRequest(path, head.Content))
	}
	if content == a.branch.tip.tree.FindBlob(path) {
		return true
	}
	return a.pushChange(ctx, a.branch, a.newCarry(a.branch.tip, path, content)).Code == history.Accepted
}

func (a *artist) holdLocks(ctx context.Context, paths ...string) {
	if grant, isGranted := a.lockFiles(ctx, paths...); isGranted {
		a.think(ctx)
		a.releaseLocks(ctx, grant)
	}
}

// releaseLocks releases a grant, often at another replica than the one that gave it.
func (a *artist) releaseLocks(ctx context.Context, grant *history.Operation) {
	if a.isDrawn(0.5) {
		a.replicaIndex = a.random.IntN(len(a.replicas))
	}
	a.performWrite(ctx, a.newReleaseRequest(grant.Files...))
}

func (a *artist) editFile(ctx context.Context, path string) {
	grant, isGranted := a.lockFiles(ctx, path)
	if !isGranted {
		return
	}
	if a.isDrawn(0.3) {
		a.replicaIndex = a.random.IntN(len(a.replicas))
	}
	parent, isFirstEdit := a.branch.tip, a.branch.tip.getContent(path) == a.root.getContent(path)
	hasUnlock := a.isDrawn(0.4)
	var push *history.Operation
	switch {
	case isFirstEdit && a.isDrawn(0.3):
		edit := a.newEdit(a.root, path)
		edit.hasUnlock = hasUnlock
		push = a.perform(ctx, a.newPushRequest(history.KindSubmit, a.getTrunk(), oid.Zero, edit))
	case !isFirstEdit && a.isDrawn(0.15):
		// The holder pushes from a working copy that lacks the head.
		push, hasUnlock = a.perform(ctx, a.newPushRequest(history.KindPush, "stale/"+a.newID(), oid.Zero, a.newEdit(a.root, path))), false
	default:
		edit := a.newEdit(parent, path)
		edit.hasUnlock = hasUnlock
		if push = a.pushChange(ctx, a.branch, edit); push.Code == history.Accepted && !hasUnlock && a.isDrawn(0.1) {
			a.amendEdit(ctx, parent, edit)
		}
	}
	if push.Code != history.Accepted || !hasUnlock {
		a.releaseLocks(ctx, grant)
	}
}

// amendEdit retracts a pushed edit and replaces it by a forced update, which leaves its revision on no branch.
func (a *artist) amendEdit(ctx context.Context, parent commit, edit *change) {
	file := edit.files[0]
	if a.retractHead(ctx, file.Path, history.Link{Revision: edit.id.String(), Content: file.Content}).Code == history.Accepted {
		a.pushChange(ctx, a.branch, a.newEdit(parent, file.Path))
	}
}

func (a *artist) getTrunk() string {
	if a.scope == api.DefaultScope {
		return api.DefaultBranch
	}
	return a.scope
}

// submitText submits a new mergeable file.
func (a *artist) submitText(ctx context.Context) {
	id := a.newID()
	text := &change{subject: id}
	directory := "text/" + id[len(id)-2:]
	text.commit = newCommit(&text.pack, a.root, id, []repogen.Edit{{Path: directory + "/" + id + ".txt", Blob: text.pack.AddBlob([]byte(id))}})
	a.perform(ctx, a.newPushRequest(history.KindSubmit, a.getTrunk(), oid.Zero, text))
}

func (a *artist) waitForLock(ctx context.Context, path string) {
	if a.pollQueue(ctx, a.branch, path).IsTurn {
		a.holdLocks(ctx, path)
	}
	a.leaveQueue(ctx, a.branch, path)
}

// readChainAsAdmin returns a current view of a file, and sets up adminSession to act on it.
func (a *artist) readChainAsAdmin(ctx context.Context, path string) (file history.File, isCurrent bool) {
	a.adminSession.replicaIndex = a.replicaIndex
	chain := a.adminSession.readChain(ctx, path)
	return chain.Files[0], chain.Code == history.Accepted && !chain.IsStale
}

func (a *artist) forceRelease(ctx context.Context, path string) {
	if file, isCurrent := a.readChainAsAdmin(ctx, path); isCurrent && file.LockID != "" {
		a.adminSession.perform(ctx, a.adminSession.newReleaseRequest(file))
	}
}

func (a *artist) retractAsAdmin(ctx context.Context, path string) {
	file, isCurrent := a.readChainAsAdmin(ctx, path)
	if head, isEdited := findHead(file); isCurrent && isEdited {
		a.adminSession.retractHead(ctx, path, head)
	}
}
