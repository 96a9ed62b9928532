package evaluation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/panics"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// An evaluation holds a view, and may hold a branch's sequencer, so it never waits for a peer: a session has
// only LocalObjects. It ends with a *needError instead. SupplyNeeds then asks the peers, and evaluates again.

// localObjects are the methods of gitsync.Service and lfssync.Service that contact no peer.
type localObjects interface {
	GetRepository(name string) (*gitstore.Repository, error)
	HasReceivedObject(ctx context.Context, name string, id oid.ID) (bool, error)
	ListLocalRefs(ctx context.Context, name string) (*gitsync.RefList, error)
	ServeCompleteTip(ctx context.Context, name, refName string, servableTip oid.ID) (oid.ID, error)
	OpenStoredLFS(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error)
	ConfirmLocalLFS(ctx context.Context, repository string, objects []blobstore.Object) ([]blobstore.Object, error)
	ListUnconfirmedLFS(repository string, gcEpoch uint64, objects []blobstore.Object) ([]blobstore.Object, error)
}

// needError is what an evaluation needs from the peers. Exactly one of gitObject, contents and unconfirmed is set.
type needError struct {
	gitObject oid.ID
	contents  []LFSContent
	// unconfirmed are LFS objects that a majority must confirm in GCEpoch.
	unconfirmed []blobstore.Object
	gcEpoch     uint64
}

func (*needError) Error() string { return "the evaluation needs objects from a peer" }

// Unwrap spares the barrier that Database.Update takes before a refusal.
func (*needError) Unwrap() error { return state.ErrAbandoned }

// IsNeedError reports whether err asks SupplyNeeds for objects from a peer.
func IsNeedError(err error) bool {
	_, isNeed := errors.AsType[*needError](err)
	return isNeed
}

// LFSContent names the first MaxSize+1 bytes of an LFS object.
type LFSContent struct {
	ID      blobstore.ID
	MaxSize int64
}

type confirmationKey struct {
	object  blobstore.Object
	gcEpoch uint64
}

// peerAnswers has the answer to each need of one request, so no need is raised twice. The zero value has none.
type peerAnswers struct {
	// gitErrors has the result of each pull. The evaluation decides whose fault an absent object is.
	gitErrors map[oid.ID]error
	contents  map[LFSContent][]byte
	isMissing map[confirmationKey]bool
}

// SupplyNeeds calls attempt, which evaluates request, until it needs neither objects nor the migration of links.
func (s *Evaluator) SupplyNeeds(ctx context.Context, request *Request, attempt func() error) error {
	for hasAwaitedMigration := false; ; {
		err := attempt()
		if err == nil {
			return nil
		}
		if errors.Is(err, errNotMigrated) && !hasAwaitedMigration {
			s.WaitForMigration(ctx, request.Repository)
			hasAwaitedMigration = true
			continue
		}
		need, isNeed := errors.AsType[*needError](err)
		if !isNeed {
			return err
		}
		if err := s.askPeers(ctx, request, need); err != nil {
			return err
		}
	}
}

// ReadWithNeeds calls read with a session on the local state, under SupplyNeeds.
func (s *Evaluator) ReadWithNeeds(ctx context.Context, request Request, read func(*Session) error) error {
	return s.SupplyNeeds(ctx, &request, func() error {
		return s.Database.Read(func(view *state.View) error { return read(s.NewSession(ctx, request, view)) })
	})
}

// OpenAnswers returns what the peers have answered for this request, and creates it at the first call.
func (r *Request) OpenAnswers() *peerAnswers {
	if r.answers == nil {
		r.answers = &peerAnswers{map[oid.ID]error{}, map[LFSContent][]byte{}, map[confirmationKey]bool{}}
	}
	return r.answers
}

// AddConfirmation records that all of objects are durable in GCEpoch, except those in missing.
func (a *peerAnswers) AddConfirmation(gcEpoch uint64, objects, missing []blobstore.Object) {
	for _, object := range objects {
		a.isMissing[confirmationKey{object, gcEpoch}] = false
	}
	for _, object := range missing {
		a.isMissing[confirmationKey{object, gcEpoch}] = true
	}
}

// SplitObjects returns those of objects that are known to be missing, and those without an answer. a may be nil.
func (a *peerAnswers) SplitObjects(gcEpoch uint64, objects []blobstore.Object) (missing, unanswered []blobstore.Object) {
	if a == nil {
		return nil, objects
	}
	for _, object := range objects {
		if isMissing, isAnswered := a.isMissing[confirmationKey{object, gcEpoch}]; isMissing {
			missing = append(missing, object)
		} else if !isAnswered {
			unanswered = append(unanswered, object)
		}
	}
	return missing, unanswered
}

func (s *Evaluator) askPeers(ctx context.Context, request *Request, need *needError) error {
	answers := request.OpenAnswers()
	switch {
	case !need.gitObject.IsZero():
		answers.gitErrors[need.gitObject] = s.Objects.Git.EnsureObjects(ctx, request.Repository, need.gitObject)
		return nil
	case need.unconfirmed != nil:
		missing, err := s.Objects.LFS.ConfirmLFS(ctx, request.Repository, need.gcEpoch, need.unconfirmed)
		if err == nil {
			answers.AddConfirmation(need.gcEpoch, need.unconfirmed, missing)
		}
		return err
	default:
		contents := make([][]byte, len(need.contents))
		err := s.FetchLFSContents(ctx, request.Repository, need.contents, func(index int, content []byte) { contents[index] = content })
		if err != nil {
			return err
		}
		for index, needed := range need.contents {
			answers.contents[needed] = contents[index]
		}
		return nil
	}
}

// FetchLFSContents calls use concurrently with the result of fetchLFSContent for each index of needed.
func (s *Evaluator) FetchLFSContents(ctx context.Context, repository string, needed []LFSContent, use func(index int, content []byte)) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelLFSReadCount)
	for index := 0; index < len(needed) && groupCtx.Err() == nil; index++ {
		group.Go(panics.Wrap(func() error {
			content, err := s.fetchLFSContent(ctx, repository, needed[index])
			use(index, content)
			return err
		}))
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// fetchLFSContent returns nil for an object that was never uploaded or is purged, or that every replica has
// lost. An object that may be elsewhere is an error, because a move is stored from these bytes.
func (s *Evaluator) fetchLFSContent(ctx context.Context, repository string, needed LFSContent) ([]byte, error) {
	content, _, err := s.Objects.LFS.OpenLFS(ctx, repository, needed.ID)
	if errors.Is(err, blobstore.ErrNotFound) || api.GetCode(err) == api.CodePurged || errors.Is(err, lfssync.ErrNoLFSCopy) && s.reachesAllReplicas() {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return needed.readAndClose(content)
}

func (c LFSContent) readAndClose(content io.ReadCloser) ([]byte, error) {
	defer content.Close()
	return io.ReadAll(io.LimitReader(content, c.MaxSize+1))
}

func (s *Evaluator) reachesAllReplicas() bool {
	status := s.GetStatus()
	return !slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool {
		return member.Name != status.Name && !member.IsReachable
	})
}

func (s *Session) getPeerAnswers() peerAnswers {
	if s.Request.answers == nil {
		return peerAnswers{}
	}
	return *s.Request.answers
}

// requireGitObject waits for an object that is in the outbox, which takes only this replica's CPU.
func (s *Session) requireGitObject(id oid.ID) error {
	if isReceived, err := s.LocalObjects.HasReceivedObject(s.Context, s.Request.Repository, id); isReceived || err != nil {
		return err
	}
	err, isAnswered := s.getPeerAnswers().gitErrors[id]
	switch {
	case !isAnswered:
		return &needError{gitObject: id}
	case err == nil:
		return fmt.Errorf("%w: Git object %s was removed after its pull", peerset.ErrUnavailable, id)
	}
	return err
}

// readLFSContent has the result of fetchLFSContent.
func (s *Session) readLFSContent(needed LFSContent) ([]byte, error) {
	if content, isAnswered := s.getPeerAnswers().contents[needed]; isAnswered {
		return content, nil
	}
	content, _, err := s.LocalObjects.OpenStoredLFS(s.Context, s.Request.Repository, needed.ID)
	switch {
	case err == nil:
		return needed.readAndClose(content)
	case s.neededContents == nil:
		return nil, &needError{contents: []LFSContent{needed}}
	}
	s.neededContents[needed] = true
	return nil, nil
}

// BatchLFSNeeds calls compute, which reads each LFS object that is not local as absent. If there was one, the
// result is discarded for one *needError with all of them. So compute must keep nothing but its result.
func BatchLFSNeeds[Result any](s *Session, compute func() (Result, error)) (Result, error) {
	s.neededContents = map[LFSContent]bool{}
	defer func() { s.neededContents = nil }()
	result, err := compute()
	if len(s.neededContents) > 0 {
		var discarded Result
		return discarded, &needError{contents: slices.Collect(maps.Keys(s.neededContents))}
	}
	return result, err
}

// RequireConfirmedLFS has the result of lfssync.Confirmer.ConfirmLFS.
func (s *Session) RequireConfirmedLFS(
	gcEpoch uint64, objects []blobstore.Object,
) (missing []blobstore.Object, err error) {
	missing, unanswered := s.Request.answers.SplitObjects(gcEpoch, objects)
	unconfirmed, err := s.LocalObjects.ListUnconfirmedLFS(s.Request.Repository, gcEpoch, unanswered)
	if err != nil || len(unconfirmed) == 0 {
		return missing, err
	}
	return nil, &needError{unconfirmed: unanswered, gcEpoch: gcEpoch}
}

// parallelLFSReadCount is the number of small LFS objects that one push reads at a time.
const parallelLFSReadCount = 32
