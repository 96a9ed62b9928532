package workload

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	// attemptTimeout is short, so that clients overtake the requests that a paused replica still holds.
	attemptTimeout = 2500 * time.Millisecond
	retryDelay     = 25 * time.Millisecond
	maxMessageSize = 400
)

// session is one user's sequence of recorded requests. It is not safe for concurrent use.
type session struct {
	*Workload
	user   *user
	scope  string
	random *rand.Rand
	// replicaIndex is the replica that gets the next attempt.
	replicaIndex int
	// maxAttemptCount is the number of attempts after which an undecided request is abandoned.
	maxAttemptCount int
	attemptTimeout  time.Duration
}

// newSession returns a session whose random choices depend on the seed and on number.
func (w *Workload) newSession(user *user, scope string, number int) *session {
	return &session{
		Workload: w, user: user, scope: scope, random: rand.New(rand.NewPCG(w.options.Seed, uint64(number))),
		replicaIndex: number % len(w.replicas), maxAttemptCount: len(w.replicas), attemptTimeout: attemptTimeout,
	}
}

// newPersistentSession returns a session that repeats each request until it is decided.
func (w *Workload) newPersistentSession(user *user, scope string, number int) *session {
	s := w.newSession(user, scope, number)
	s.maxAttemptCount, s.attemptTimeout = int(settleTimeout/retryDelay), 30*time.Second
	return s
}

func (s *session) isDrawn(probability float64) bool { return s.random.Float64() < probability }

func (s *session) getClient() *client.Client { return s.user.clients[s.replicaIndex] }

// request is a write or a read that can be attempted many times.
type request struct {
	template history.Operation
	// send makes one attempt and adds the reply to operation.
	send func(ctx context.Context, operation *history.Operation) error
}

// attempt sends request once to the current replica and records the result.
func (s *session) attempt(ctx context.Context, request request) *history.Operation {
	operation := request.template
	operation.Replica, operation.User, operation.Scope = s.replicas[s.replicaIndex].name, s.user.Name, s.scope
	operation.Files = slices.Clone(operation.Files)
	for _, file := range operation.Files {
		s.usedFiles.LoadOrStore(fileKey{s.scope, file.Path}, true)
	}
	if operation.RequestID != "" && s.replicas[s.replicaIndex].isCutOff.Load() {
		defer s.profileIfLate(ctx, s.replicaIndex, operation.RequestID)()
	}
	ctx, cancel := context.WithTimeout(client.WithRequestID(ctx, operation.RequestID), s.attemptTimeout)
	defer cancel()
	operation.Start = s.GetTime()
	err := request.send(ctx, &operation)
	operation.End = s.GetTime()
	operation.Code = history.Accepted
	if err != nil {
		setError(&operation, err)
	}
	s.Add(history.Entry{Operation: &operation})
	return &operation
}

func setError(operation *history.Operation, err error) {
	message := err.Error()
	operation.Code, operation.Message = cmp.Or(api.GetCode(err), api.CodeInternal), message[:min(len(message), maxMessageSize)]
	_, operation.IsUnanswered = errors.AsType[*client.TransportError](err)
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	if operation.Kind != history.KindLock || !isRefusal {
		return
	}
	if operation.Code == api.CodeHeld || operation.Code == api.CodeBehind {
		operation.Message = "" // Files has the facts.
	}
	for _, cause := range append([]*api.Refusal{refusal}, refusal.Files...) {
		if file := findFile(operation, cause.Path); file != nil {
			file.Code, file.MissingRevision = cause.Code, cause.MissingRevision
			setLock(file, cause.Lock)
		}
	}
}

func findFile(operation *history.Operation, filePath string) *history.File {
	if index := slices.IndexFunc(operation.Files, func(file history.File) bool { return file.Path == filePath }); index >= 0 {
		return &operation.Files[index]
	}
	return nil
}

func setLock(file *history.File, lock *api.Lock) {
	if file != nil && lock != nil {
		file.Owner, file.LockID = lock.Owner.Name, lock.ID
	}
}

// perform repeats request at one replica after another while it is undecided, and returns the last attempt.
func (s *session) perform(ctx context.Context, request request) *history.Operation {
	for attemptCount := 1; ; attemptCount++ {
		operation := s.attempt(ctx, request)
		if !operation.IsUndecided() || attemptCount == s.maxAttemptCount || load.Sleep(ctx, retryDelay) != nil {
			return operation
		}
		s.replicaIndex = (s.replicaIndex + 1) % len(s.replicas)
	}
}

func newFiles(paths ...string) []history.File {
	files := make([]history.File, len(paths))
	for index, filePath := range paths {
		files[index].Path = filePath
	}
	return files
}

// newLockRequest locks paths on a branch. One file goes through either API.
func (s *session) newLockRequest(branch *branch, paths ...string) request {
	template := history.Operation{
		Kind: history.KindLock, RequestID: s.newID(), Branch: branch.name, IsBranchUncertain: len(branch.unresolved) > 0, Files: newFiles(paths...),
	}
	for index, filePath := range paths {
		template.Files[index].Base = branch.tip.getContent(filePath)
	}
	base, usesLFS := branch.tip.id.String(), len(paths) == 1 && s.isDrawn(0.5)
	return request{template, func(ctx context.Context, operation *history.Operation) (err error) {
		locks := make([]api.Lock, 1)
		if usesLFS {
			locks[0], err = s.getClient().LockLFS(ctx, client.LFSLockRequest{Path: paths[0], Ref: "refs/heads/" + branch.name, BaseRevision: base})
		} else {
			locks, err = s.getClient().Lock(ctx, api.LockRequest{Branch: branch.name, BaseRevision: base, Paths: paths})
		}
		if err != nil {
			return err
		}
		for _, lock := range locks {
			setLock(findFile(operation, lock.Path), &lock)
			s.grantedLocks.Store(lock.ID, lock.Path)
		}
		return nil
	}}
}

// newReleaseRequest releases the locks of files, which come from a reply. The admin forces the release.
func (s *session) newReleaseRequest(files ...history.File) request {
	template := history.Operation{Kind: history.KindRelease, RequestID: s.newID(), IsForced: s.user == s.admin}
	release := api.ReleaseRequest{Force: template.IsForced, Reason: "fault test"}
	for _, file := range files {
		template.Files = append(template.Files, history.File{Path: file.Path, LockID: file.LockID})
		release.LockIDs = append(release.LockIDs, file.LockID)
	}
	usesLFS := len(files) == 1 && s.isDrawn(0.5)
	return request{template, func(ctx context.Context, operation *history.Operation) error {
		if usesLFS {
			_, err := s.getClient().UnlockLFS(ctx, release.LockIDs[0], release.Force)
			if api.GetCode(err) == api.CodeNotFound {
				operation.Files[0].Code, err = api.CodeNotFound, nil
			}
			return err
		}
		reply, err := s.getClient().Release(ctx, release)
		for index, lockID := range release.LockIDs {
			if err == nil && !slices.ContainsFunc(reply.Released, func(lock api.Lock) bool { return lock.ID == lockID }) {
				operation.Files[index].Code = api.CodeNotFound
			}
		}
		return err
	}}
}

// listLocks lists the locks of paths, which are all the files of one directory.
func (s *session) listLocks(ctx context.Context, paths []string) *history.Operation {
	template := history.Operation{Kind: history.KindList, Files: newFiles(paths...)}
	return s.perform(ctx, request{template, func(ctx context.Context, operation *history.Operation) error {
		locks, isStale, err := s.getClient().ListLocks(ctx, client.LockFilter{Scope: s.scope, Prefix: path.Dir(paths[0]) + "/"})
		operation.IsStale = isStale
		for _, lock := range locks {
			setLock(findFile(operation, lock.Path), &lock)
		}
		return err
	}})
}

func (s *session) readChain(ctx context.Context, filePath string) *history.Operation {
	template := history.Operation{Kind: history.KindChain, Files: newFiles(filePath)}
	return s.perform(ctx, request{template, func(ctx context.Context, operation *history.Operation) error {
		chain, isStale, err := s.getClient().GetChain(ctx, client.ChainQuery{Scope: s.scope, Path: filePath})
		file := &operation.Files[0]
		operation.IsStale = isStale
		setLock(file, chain.Lock)
		for _, link := range chain.Links {
			file.Links = append(file.Links, history.Link{Revision: link.Revision, Content: link.Content, Author: link.Author, IsVoid: link.Void})
		}
		return err
	}})
}

// findHead returns the head in a reply of readChain, unless that is link 0.
func findHead(file history.File) (head history.Link, isFound bool) {
	for _, link := range slices.Backward(file.Links) {
		if !link.IsVoid {
			return link, true
		}
	}
	return history.Link{}, false
}

func (s *session) retractHead(ctx context.Context, filePath string, head history.Link) *history.Operation {
	template := history.Operation{Kind: history.KindRetract, RequestID: s.newID(), Files: []history.File{{Path: filePath, Base: head.Content}}}
	return s.perform(ctx, request{template, func(ctx context.Context, _ *history.Operation) error {
		_, err := s.getClient().Retract(ctx, api.RetractRequest{
			Scope: s.scope, Path: filePath, ExpectedHead: head.Revision, Reason: "fault test",
		})
		return err
	}})
}

// newDownloadRequest downloads the LFS object that content points to, and verifies its hash.
func (s *session) newDownloadRequest(filePath, content string) request {
	template := history.Operation{Kind: history.KindDownload, Files: []history.File{{Path: filePath, Content: content}}}
	return request{template, func(ctx context.Context, _ *history.Operation) error {
		pushed, isKnown := s.objects.Load(content)
		if !isKnown {
			return errors.New("no client has pushed content " + content)
		}
		return pushed.(asset).download(ctx, s.getClient(), s.scratchDirectory)
	}}
}
