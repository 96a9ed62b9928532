// Package browse reads what the web pages show of a repository's content: directories, search
// results, file versions, image previews and the audit log.
//
// Invariants:
//
//  1. Every method checks the read role after a read barrier, so a lagging replica serves no user who has lost it.
//  2. No method holds a state view while it reads Git or LFS objects, and none adds a tree of a
//     listing or a search to the cache that lock requests use.
//  3. Work that grows with the repository has a limit on its time and memory, and runs in package budget.
package browse

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/lfssync"
	"causal.example/causal/internal/server/peerset"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// Objects supplies a replica's Git and LFS objects, and asks the peers for absent ones.
type Objects interface {
	GetRepository(name string) (*gitstore.Repository, error)
	EnsureObjects(ctx context.Context, name string, ids ...oid.ID) error
	OpenLFS(ctx context.Context, repository string, id blobstore.ID) (io.ReadSeekCloser, int64, error)
}

// Request identifies who asks, and of which repository.
type Request struct {
	Repository string
	Caller     state.Caller
}

// Service is safe for concurrent use.
type Service struct {
	database                       *state.Database
	objects                        Objects
	searches, previews, largeBlobs *budget.Limiter
}

// New returns a Service.
func New(database *state.Database, objects Objects) *Service {
	newLimiter := func(name string, slotCount int) *budget.Limiter {
		return budget.NewLimiter(budget.Limits{Name: name, SlotCount: slotCount, UserSlotCount: 1})
	}
	return &Service{
		database: database, objects: objects,
		searches: newLimiter("file searches", 2), previews: newLimiter("image previews", 2),
		largeBlobs: newLimiter("downloads of large files outside Git LFS", 4),
	}
}

// transferTimeout limits the wait for a slot of Service.previews or Service.largeBlobs.
const transferTimeout = 30 * time.Second

func (r Request) authorize(view *state.View) error {
	_, err := r.Caller.Authorize(view, r.Repository, state.RoleRead)
	return err
}

// authorize decides from the local state if there is no majority.
func (s *Service) authorize(ctx context.Context, request Request) error {
	_, err := s.database.ReadAvailable(ctx, request.authorize)
	// A client that closes its half of the connection cancels the barrier, and can still read the reply.
	return cmp.Or(err, ctx.Err())
}

// openAuthorizedCommit is authorize followed by openCommit.
func (s *Service) openAuthorizedCommit(ctx context.Context, request Request, revision string) (*gitstore.Reader, oid.ID, error) {
	if err := s.authorize(ctx, request); err != nil {
		return nil, oid.Zero, err
	}
	return s.openCommit(ctx, request, revision)
}

// openCommit returns a reader that has revision, which must be a commit's full id.
func (s *Service) openCommit(ctx context.Context, request Request, revision string) (*gitstore.Reader, oid.ID, error) {
	commit, err := oid.Parse(revision)
	if err != nil {
		return nil, commit, api.Refusef(api.CodeInvalid, "The revision is invalid: %v.", err)
	}
	if err := s.objects.EnsureObjects(ctx, request.Repository, commit); err != nil {
		return nil, commit, convertError(err)
	}
	repository, err := s.objects.GetRepository(request.Repository)
	if err != nil {
		return nil, commit, convertError(err)
	}
	objectType, err := repository.GetType(commit)
	if err == nil && objectType != object.TypeCommit {
		err = api.Refusef(api.CodeInvalid, "Revision %s is a %s; expected a commit.", commit, objectType)
	}
	return repository.Reader, commit, convertError(err)
}

// convertError turns the errors of the object stores that a user can act on into refusals.
func convertError(err error) error {
	switch {
	case errors.Is(err, peerset.ErrUnavailable), errors.Is(err, lfssync.ErrNoLFSCopy):
		return api.Refusef(api.CodeUnavailable, "This replica lacks that version, and no replica that it can reach has it.")
	case errors.Is(err, gitstore.ErrMissingObject), errors.Is(err, blobstore.ErrNotFound):
		return api.Refusef(api.CodeNotFound, "This repository does not have that version.")
	}
	return err
}
