// Package repo implements the use cases of a repository: lock, release, push,
// submit, provisional push, retract and the queries beside them.
//
// A request is evaluated on the replica that received it, against a view of
// the replicated state and the local Git objects, and commits as one
// compare-and-swap. needs.go describes how it gets objects from peers, and
// pushprepare.go the steps of a push.
//
// Invariants:
//
//  1. Every method checks the caller's role, in the view that decides the request.
//  2. Whatever could turn an accepted request into a refused one is in its read
//     set. A branch's tip is not in the read set of an unmergeable file's lock: a
//     fast-forward never lowers a position, and any other update rewrites the branch's epoch.
//  3. Every Git and LFS object that a command makes reachable is in the command
//     or durable on a majority before the command is proposed.
//  4. An error is an *api.Refusal, or a fault that is not for the caller to see.
package repo

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/consensus"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/peer"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/server/outage"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
	"causal.example/causal/internal/storage/state"
)

// Config lists what a Service is built on.
type Config struct {
	Database *state.Database
	Objects  *objectsync.Service
	// GetStatus describes this replica and its peers.
	GetStatus func() consensus.Status
	// Network carries submits to the leader.
	Network *peer.Network
	// Budget limits the submits that peers forward.
	Budget *budget.Budget
	// JournalDirectory holds provisional pushes and abandoned grants. It must outlive the state and the log.
	JournalDirectory string
	Logger           *slog.Logger
}

// Service serves all repositories of one replica. It is safe for concurrent use.
type Service struct {
	replicaData
	database *state.Database
	objects  *objectsync.Service
	network  *peer.Network
	budget   *budget.Budget
	// lockTimeout is defaultLockTimeout, except in tests.
	lockTimeout time.Duration
	// forwardTimeout is defaultForwardTimeout, except in tests.
	forwardTimeout time.Duration

	watchers     fileWatchers
	sequencers   sequencers
	refusals     refusalCounter
	reservations reservations
	unlanded     sync.Map // repository name -> *unlandedIndex

	// journalMutex orders provisional pushes and the removal of replayed ones.
	journalMutex sync.Mutex
	replay       replayProgress

	ctx         context.Context // ends at Close
	cancel      context.CancelFunc
	unsubscribe func()
	background  sync.WaitGroup
	// submitDiskFullAt is when a forwarded submit last failed for lack of space, or nil.
	submitDiskFullAt atomic.Pointer[time.Time]
}

// replicaData is the part of a Service that an evaluation may use. Nothing in it reaches a peer or the log.
type replicaData struct {
	localObjects localObjects
	replicator   replicator
	getStatus    func() consensus.Status
	logger       *slog.Logger

	attributes sync.Map // repository name -> cachedAttributes
	storedTips sync.Map // branchID -> storedTip
	// pushers caches getPusher by commit during one replayJournal, since each entry needs the same commits.
	pushers sync.Map
	// migratedSequences maps a repository's name to a sequence number from which its moves are recorded.
	migratedSequences sync.Map

	abandoned        *abandonedGrants
	journal          *pushjournal.Journal
	provisionalPlans sync.Map // repository name -> *provisionalPlans
}

// Request identifies who asks, and of which repository.
type Request struct {
	Repository string
	Caller     state.Caller
	// RequestID, if set, makes a repeated write return its first accepted outcome.
	RequestID string
	// IsRepeated is api.RepeatHeader.
	IsRepeated bool
	// Arrival bounds when a client sent the request.
	Arrival outage.Arrival
	// Sender is zero unless the client named its working copy.
	Sender api.Sender
	// ReleaseBranch, if it is a pushed branch, limits Release to the locks of its scope.
	ReleaseBranch string

	// answers is nil until an evaluation has needed objects from a peer.
	answers *peerAnswers
	// submitFenceVersion is forwardedSubmit.FenceVersion at the leader, and otherwise nil.
	submitFenceVersion *uint64
	// lacksReservation forbids an evaluation to add to the caller's usage: see runWithReservation.
	lacksReservation bool
}

func (r Request) getKeys() state.RepositoryKeys { return state.RepositoryKeys(r.Repository) }

// New returns a running Service.
func New(config Config) (*Service, error) {
	journal, err := pushjournal.Open(config.JournalDirectory)
	if err != nil {
		return nil, err
	}
	for _, damage := range journal.ListDamage() {
		config.Logger.Error("a provisional push is damaged; its author must push it again", "error", damage)
	}
	service := &Service{
		replicaData: replicaData{
			localObjects: config.Objects, getStatus: config.GetStatus, logger: config.Logger, journal: journal,
		},
		database: config.Database, objects: config.Objects, network: config.Network, budget: config.Budget,
		lockTimeout: defaultLockTimeout, forwardTimeout: defaultForwardTimeout,
	}
	service.replicator = service
	service.abandoned, err = openAbandonedGrants(filepath.Join(config.JournalDirectory, abandonedGrantsName))
	if err != nil {
		config.Logger.Error("cannot read the abandoned grants; their locks stay held", "error", err)
	}
	service.ctx, service.cancel = context.WithCancel(consensus.WithBackground(context.Background()))
	service.unsubscribe = service.database.Subscribe(service.watchers.notify)
	service.objects.SetExtraRoots(service.listProvisionalRoots)
	service.network.Handle("POST "+submitPath, service.newSubmitHandler())
	peer.HandleCall(service.network, submitSpacePath, service.handleSubmitSpaceCall)
	peer.HandleCall(service.network, submitPausePath, service.handleSubmitPauseCall)
	peer.HandleCall(service.network, contentionPath, service.handleContentionCall)
	service.background.Go(service.runReplayLoop)
	service.background.Go(service.runOutcomeExpiry)
	service.background.Go(func() { service.runExpiry(stageExpiryInterval, "drop abandoned stages", service.database.DropStages) })
	service.background.Go(func() { service.runExpiry(queueExpiryInterval, "drop lapsed wait queues", service.database.DropQueues) })
	service.background.Go(service.runLinkMigration)
	service.background.Go(service.runReplicaFencing)
	service.background.Go(service.runWithdrawals)
	return service, nil
}

// Close stops the background work.
func (s *Service) Close() {
	s.cancel()
	s.unsubscribe()
	s.background.Wait()
}

// session is one evaluation of one request.
type session struct {
	*replicaData
	ctx     context.Context
	request Request
	keys    state.RepositoryKeys
	view    *state.View
	// reader sees the writes of txn and tracks nothing.
	reader state.Reader
	// txn is nil in a query.
	txn  *state.Txn
	role state.Role
	// recordsOutcome stores the reply of a request with an id even if it writes nothing.
	// Its read set must then cover the reply.
	recordsOutcome bool
	// These two are zero until ledger.FindAcceptance has listed the scopes.
	unindexedScopes  []state.Scope
	hasIndexedScopes bool
	// pendingTips has the refs that earlier entries of a replayBatch have written to txn. No scan of view finds them.
	pendingTips map[string]oid.ID
	// staged is set if txn commits that stage. No scan of view finds its writes either.
	staged *stagedSubmit
	// recordReadCount counts the calls of ledger.GetRecord.
	recordReadCount int
	// mayReadLinks caches requireMigration.
	mayReadLinks bool
	// trunks are those of the scopes that ledger.GetScope has returned.
	trunks []trunk
	// isBlockedLease caches findBlockedLeases for the request's scope.
	isBlockedLease map[string]bool
	// moves is nil until openMoveFinder has run.
	moves *chain.MoveFinder
	// neededContents is nil except during batchLFSNeeds.
	neededContents map[lfsContent]bool
}

func (s *Service) newSession(ctx context.Context, request Request, view *state.View) *session {
	return &session{
		replicaData: &s.replicaData, ctx: ctx, request: request, keys: request.getKeys(), view: view, reader: view,
	}
}

// newWriteSession returns a session without a role whose writes go to txn.
func (s *Service) newWriteSession(ctx context.Context, request Request, txn *state.Txn) *session {
	current := s.newSession(ctx, request, txn.GetView())
	current.txn, current.reader = txn, txn.Untracked()
	return current
}

// beginWrite returns an authorized session whose writes go to txn.
func (s *Service) beginWrite(ctx context.Context, request Request, txn *state.Txn, required state.Role) (current *session, err error) {
	if err := request.requireSubmitFence(txn); err != nil {
		return nil, err
	}
	current = s.newWriteSession(ctx, request, txn)
	current.role, err = checkRole(txn, request, required)
	return current, err
}

// errNeedsCurrentView makes Database.Update evaluate again after a barrier.
var errNeedsCurrentView = errors.New("the evaluation needs a current view")

// isCurrent reports whether a refusal from this session is final.
func (s *session) isCurrent() bool { return s.txn == nil || s.txn.IsCurrent() }

// update evaluates and commits a write by a caller who has the required role.
func (s *Service) update(ctx context.Context, request Request, required state.Role, evaluate func(*session) error) error {
	attempt := func(txn *state.Txn) error {
		current, err := s.beginWrite(ctx, request, txn, required)
		if err != nil {
			return err
		}
		return budget.Compute(ctx, func() error { return evaluate(current) })
	}
	return convertError(s.supplyNeeds(ctx, &request, func() error {
		_, err := s.database.Update(ctx, attempt)
		return err
	}))
}

// query answers a reader from the current state, or from the local state if
// there is no majority.
func query[Reply any](ctx context.Context, s *Service, request Request, read func(*session) (Reply, error)) (reply Reply, isStale bool, err error) {
	return queryView(ctx, s, request, s.database.ReadAvailable, read)
}

// queryView is query on the view that readView supplies.
func queryView[Reply any](
	ctx context.Context, s *Service, request Request,
	readView func(context.Context, func(*state.View) error) (isStale bool, err error), read func(*session) (Reply, error),
) (reply Reply, isStale bool, err error) {
	attempt := func(view *state.View) (err error) {
		current := s.newSession(ctx, request, view)
		if current.role, err = checkRole(view, request, state.RoleRead); err != nil {
			return err
		}
		return budget.Compute(ctx, func() (err error) {
			reply, err = read(current)
			return err
		})
	}
	err = s.supplyNeeds(ctx, &request, func() (err error) {
		isStale, err = readView(ctx, attempt)
		return err
	})
	return reply, isStale, convertError(err)
}

// convertError turns the errors of lower layers that a caller can act on into refusals.
func convertError(err error) error {
	switch {
	case err == nil || api.GetCode(err) != "":
		return err
	case errors.Is(err, gitstore.ErrInvalid):
		return api.Refusef(api.CodeInvalid, "%v", err)
	case errors.Is(err, objectsync.ErrUnavailable):
		return state.RefuseWithoutQuorum(err)
	case errors.Is(err, gitstore.ErrMissingObject):
		return api.Refusef(api.CodeUnavailable, "This replica cannot answer until a peer supplies data: %v. Nothing was changed.", err)
	}
	return err
}
