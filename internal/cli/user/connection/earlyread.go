package connection

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/localstate"
)

// maxEarlyReplyAge is how long an early reply can stand for a new one.
const maxEarlyReplyAge = time.Second

// earlyRead is a request that is sent before the step that needs its reply, so that its round trip
// overlaps other work. It has no effects, and its reply is used at most once.
type earlyRead[Query, Reply any] struct {
	pending atomic.Pointer[earlyReply[Query, Reply]]
}

type earlyReply[Query, Reply any] struct {
	query Query
	// done is closed once the other fields are set.
	done       chan struct{}
	value      Reply
	isStale    bool
	err        error
	receivedAt time.Time
}

// start replaces any unused reply by that of read, which must not use the working copy.
func (e *earlyRead[Query, Reply]) start(query Query, read func() (Reply, bool, error)) {
	reply := &earlyReply[Query, Reply]{query: query, done: make(chan struct{})}
	e.pending.Store(reply)
	go func() {
		defer close(reply.done)
		reply.value, reply.isStale, reply.err = read()
		reply.receivedAt = time.Now()
	}()
}

// takeReply waits for the reply. It returns nil if none was started, isMatch refuses its query, or it is too old.
func (e *earlyRead[Query, Reply]) takeReply(isMatch func(Query) bool) *earlyReply[Query, Reply] {
	reply := e.pending.Swap(nil)
	if reply == nil || !isMatch(reply.query) {
		return nil
	}
	<-reply.done
	if time.Since(reply.receivedAt) > maxEarlyReplyAge {
		return nil
	}
	return reply
}

// earlyReads are those of one command, which must call discard before anything that its own writes would outdate.
type earlyReads struct {
	server   *client.Client
	branch   earlyRead[string, api.Branch]
	carry    earlyRead[api.CarryRequest, api.CarryReply]
	chain    earlyRead[client.ChainQuery, api.Chain]
	ownLocks earlyRead[KnownLocks, api.LockList]
	// pack has the URL of its replica as its query.
	pack earlyRead[string, gittransfer.SpeculativePack]
	// RequestedKeys has the filekey.Key of each path of the command's lock requests, which a list of ownLocks can overtake.
	RequestedKeys sync.Map
}

func (e *earlyReads) Discard() {
	e.branch.pending.Store(nil)
	e.carry.pending.Store(nil)
	e.chain.pending.Store(nil)
	e.ownLocks.pending.Store(nil)
	e.pack.pending.Store(nil)
}

func (e *earlyReads) StartBranch(ctx context.Context, name string) {
	e.branch.start(name, func() (api.Branch, bool, error) { return e.server.GetBranch(ctx, name) })
}

func (e *earlyReads) GetBranch(ctx context.Context, name string) (api.Branch, bool, error) {
	if reply := e.branch.takeReply(func(query string) bool { return query == name }); reply != nil {
		return reply.value, reply.isStale, reply.err
	}
	return e.server.GetBranch(ctx, name)
}

// StartCatchUp sends the reads that follow a refusal of request as behind.
func (e *earlyReads) StartCatchUp(ctx context.Context, request api.LockRequest) {
	e.StartBranch(ctx, request.Branch)
	if len(request.Paths) <= MaxListedLocks {
		query := api.CarryRequest{Branch: request.Branch, Paths: slices.Clone(request.Paths)}
		e.carry.start(query, func() (api.CarryReply, bool, error) { return e.server.PlanCarry(ctx, query) })
	}
}

func (e *earlyReads) PlanCarry(ctx context.Context, request api.CarryRequest) (api.CarryReply, bool, error) {
	reply := e.carry.takeReply(func(query api.CarryRequest) bool {
		return query.Branch == request.Branch && slices.Equal(query.Paths, request.Paths) && len(request.References) == 0
	})
	if reply != nil && reply.err == nil && (request.Revision == "" || request.Revision == reply.value.Revision) {
		return reply.value, reply.isStale, nil
	}
	return e.server.PlanCarry(ctx, request)
}

func (e *earlyReads) StartChain(ctx context.Context, query client.ChainQuery) {
	e.chain.start(query, func() (api.Chain, bool, error) { return e.server.GetChain(ctx, query) })
}

func (e *earlyReads) GetChain(ctx context.Context, query client.ChainQuery) (api.Chain, bool, error) {
	if reply := e.chain.takeReply(func(early client.ChainQuery) bool { return early == query }); reply != nil {
		return reply.value, reply.isStale, reply.err
	}
	return e.server.GetChain(ctx, query)
}

// KnownLocks is what the clone knew of the user's locks before it asked the server for them.
type KnownLocks struct {
	Ledger   localstate.Ledger
	LFSLocks map[string]string
}

func (k KnownLocks) isEqual(other KnownLocks) bool {
	return k.Ledger.IsEqual(other.Ledger) && maps.Equal(k.LFSLocks, other.LFSLocks)
}

// StartOwnLocks lists the locks of owner, unless there are releases to send first.
func (e *earlyReads) StartOwnLocks(ctx context.Context, owner string, known KnownLocks) {
	if len(known.Ledger.Releasing) == 0 {
		e.ownLocks.start(known, func() (api.LockList, bool, error) {
			return e.server.ListLocksWithWaiters(ctx, client.LockFilter{Owner: owner})
		})
	}
}

// ListOwnLocks uses the early reply only if no other process has changed known since it was sent.
func (e *earlyReads) ListOwnLocks(ctx context.Context, owner string, known KnownLocks) (api.LockList, bool, error) {
	if reply := e.ownLocks.takeReply(known.isEqual); reply != nil {
		return reply.value, reply.isStale, reply.err
	}
	return e.server.ListLocksWithWaiters(ctx, client.LockFilter{Owner: owner})
}
