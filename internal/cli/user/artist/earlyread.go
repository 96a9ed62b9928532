package artist

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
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
	ownLocks earlyRead[knownLocks, api.LockList]
	// requestedKeys has the filekey.Key of each path of the command's lock requests, which a list of ownLocks can overtake.
	requestedKeys sync.Map
}

func (e *earlyReads) discard() {
	e.branch.pending.Store(nil)
	e.carry.pending.Store(nil)
	e.chain.pending.Store(nil)
	e.ownLocks.pending.Store(nil)
}

func (e *earlyReads) startBranch(ctx context.Context, name string) {
	e.branch.start(name, func() (api.Branch, bool, error) { return e.server.GetBranch(ctx, name) })
}

func (e *earlyReads) getBranch(ctx context.Context, name string) (api.Branch, bool, error) {
	if reply := e.branch.takeReply(func(query string) bool { return query == name }); reply != nil {
		return reply.value, reply.isStale, reply.err
	}
	return e.server.GetBranch(ctx, name)
}

// startCatchUp sends the reads that follow a refusal of request as behind.
func (e *earlyReads) startCatchUp(ctx context.Context, request api.LockRequest) {
	e.startBranch(ctx, request.Branch)
	if len(request.Paths) <= maxListedLocks {
		query := api.CarryRequest{Branch: request.Branch, Paths: slices.Clone(request.Paths)}
		e.carry.start(query, func() (api.CarryReply, bool, error) { return e.server.PlanCarry(ctx, query) })
	}
}

func (e *earlyReads) planCarry(ctx context.Context, request api.CarryRequest) (api.CarryReply, bool, error) {
	reply := e.carry.takeReply(func(query api.CarryRequest) bool {
		return query.Branch == request.Branch && slices.Equal(query.Paths, request.Paths) && len(request.References) == 0
	})
	if reply != nil && reply.err == nil && (request.Revision == "" || request.Revision == reply.value.Revision) {
		return reply.value, reply.isStale, nil
	}
	return e.server.PlanCarry(ctx, request)
}

func (e *earlyReads) startChain(ctx context.Context, query client.ChainQuery) {
	e.chain.start(query, func() (api.Chain, bool, error) { return e.server.GetChain(ctx, query) })
}

func (e *earlyReads) getChain(ctx context.Context, query client.ChainQuery) (api.Chain, bool, error) {
	if reply := e.chain.takeReply(func(early client.ChainQuery) bool { return early == query }); reply != nil {
		return reply.value, reply.isStale, reply.err
	}
	return e.server.GetChain(ctx, query)
}

// knownLocks is what the clone knew of the user's locks before it asked the server for them.
type knownLocks struct {
	ledger   localstate.Ledger
	lfsLocks map[string]string
}

func (k knownLocks) isEqual(other knownLocks) bool {
	return k.ledger.IsEqual(other.ledger) && maps.Equal(k.lfsLocks, other.lfsLocks)
}

// startOwnLocks lists the locks of owner, unless there are releases to send first.
func (e *earlyReads) startOwnLocks(ctx context.Context, owner string, known knownLocks) {
	if len(known.ledger.Releasing) == 0 {
		e.ownLocks.start(known, func() (api.LockList, bool, error) {
			return e.server.ListLocksWithWaiters(ctx, client.LockFilter{Owner: owner})
		})
	}
}

// listOwnLocks uses the early reply only if no other process has changed known since it was sent.
func (e *earlyReads) listOwnLocks(ctx context.Context, owner string, known knownLocks) (api.LockList, bool, error) {
	if reply := e.ownLocks.takeReply(known.isEqual); reply != nil {
		return reply.value, reply.isStale, reply.err
	}
	return e.server.ListLocksWithWaiters(ctx, client.LockFilter{Owner: owner})
}
