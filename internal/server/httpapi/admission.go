package httpapi

import (
	"context"
	"io"
	"path"
	"time"

	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/gitproto"
)

const (
	// lfsTimeout lets a request wait twice and still get its refusal: git-lfs abandons
	// it after 30 s, and git causal after 20 s.
	lfsTimeout = 8 * time.Second
	// Git itself waits indefinitely.
	gitTimeout = 30 * time.Minute
	// minBudgetedBodySize is the size from which a body puts a request of any class under the budget.
	// It is about 100 paths.
	minBudgetedBodySize = 8 << 10

	// grantSlotsPerCore covers a round trip of the lock requests that one core can serve. See journal/overload.md.
	grantSlotsPerCore = 256
)

// gate bounds the open requests of one class, and each user's share of them. Classes share
// no slots, so a flood of one never makes another wait. A slot stands for a connection and its
// buffers, so it is held while the client is slow. Cores and large allocations come from the budget.
type gate struct {
	slots       *budget.Limiter
	waitTimeout time.Duration
	// hasPriority keeps the requests of the class, unless they are large, out of the budget.
	hasPriority bool
}

// gates has one gate per class of request.
type gates struct {
	// small requests, such as releases, take microseconds of CPU and wait only for consensus.
	small *gate
	// grant is small for lock requests. Its size bounds the work that an overloaded replica has ahead of a release.
	grant *gate
	// batch requests may read many records or objects.
	batch *gate
	// idle requests are long polls and streams.
	idle                          *gate
	list, changes, page           *gate
	push, fetch, upload, download *gate

	// cloneTransfer requests copy a cached pack at the speed of the client.
	cloneTransfer *gate

	// Handlers enter the remaining gates around the part of a request that
	// takes much memory.
	largeJSONBody, largeFetchBody *gate
	clone, rendering              *gate

	all []*gate
}

func newGates() gates {
	var g gates
	// One user gets a quarter of a class.
	newGate := func(name string, slotCount int, waitTimeout time.Duration) *gate {
		limits := budget.Limits{Name: name, SlotCount: slotCount, UserSlotCount: max(1, slotCount/4)}
		created := &gate{slots: budget.NewLimiter(limits), waitTimeout: waitTimeout}
		g.all = append(g.all, created)
		return created
	}
	quarterOfCores := budget.CountCores() / 4
	g.small = newGate("releases and other small requests", 32_768, lfsTimeout)
	g.grant = newGate("lock requests", grantSlotsPerCore*budget.CountCores(), lfsTimeout)
	g.idle = newGate("streams and long polls", 65_536, time.Second)
	g.changes = newGate("change lists", 128, lfsTimeout)
	g.small.hasPriority, g.grant.hasPriority, g.idle.hasPriority, g.changes.hasPriority = true, true, true, true

	g.batch = newGate("queries and batches", 4096, lfsTimeout)
	g.list = newGate("lock lists", 1024, lfsTimeout)
	g.page = newGate("pages", 1024, lfsTimeout)
	g.push = newGate("pushes", 1024, gitTimeout)
	g.fetch = newGate("fetches", 1024, gitTimeout)
	g.upload = newGate("uploads", 512, lfsTimeout)
	g.download = newGate("downloads", 2048, lfsTimeout)
	g.cloneTransfer = newGate("clones", 32, gitTimeout)
	g.largeJSONBody = newGate("large JSON bodies", 8, lfsTimeout)
	g.largeFetchBody = newGate("large fetch requests", 16, gitTimeout)
	g.rendering = newGate("pages being rendered", max(4, quarterOfCores), lfsTimeout)
	g.clone = newGate("clones being packed", max(4, quarterOfCores), gitTimeout)
	return g
}

// run calls work inside the gate, as the user of the account in ctx. A nil gate has no limit.
func (g *gate) run(ctx context.Context, work func() error) error {
	if g == nil {
		return work()
	}
	user := budget.GetUser(ctx)
	if err := g.slots.Acquire(ctx, user, g.waitTimeout); err != nil {
		return err
	}
	defer g.slots.Release(user)
	return work()
}

// admit takes a slot of class for call, and gives it an account unless it has priority.
// After success, call dismiss.
func (h *Handler) admit(call *exchange, class *gate) error {
	if class == h.gates.small || class == h.gates.grant {
		h.config.Budget.NotePriorityRequest()
	}
	if err := class.slots.Acquire(call.ctx, call.caller.Name, class.waitTimeout); err != nil {
		return err
	}
	// A body of unknown length has a ContentLength of -1.
	if bodySize := call.request.ContentLength; !class.hasPriority || bodySize < 0 || bodySize >= minBudgetedBodySize {
		call.ctx = h.config.Budget.OpenAccount(call.ctx, call.caller.Name, max(class.waitTimeout, lfsTimeout))
		call.hasAccount = true
	} else {
		call.ctx = budget.WithUser(call.ctx, call.caller.Name)
	}
	return nil
}

// refuseAdmission answers Git's POST requests within its protocol, because Git hides the body of their error status.
func (h *Handler) refuseAdmission(call *exchange, cause error) error {
	switch gitproto.Service(path.Base(call.request.Pattern)) {
	case gitproto.ReceivePack:
		return h.answerPush(call, func(*exchange, *gitproto.PushRequest, io.Reader) ([]string, error) { return nil, cause })
	case gitproto.UploadPack:
		call.setContentType("application/x-git-upload-pack-result")
		_, err := call.Write(gitproto.AppendError(nil, call.renderMessage(h.convertError(call, cause).Message)))
		return err
	default:
		return cause
	}
}

func (h *Handler) dismiss(call *exchange, class *gate) {
	if call.hasAccount {
		budget.ReleaseMemory(call.ctx)
	}
	class.slots.Release(call.caller.Name)
}

// ListLimitStatistics returns the load on each class of request and on the budget.
func (h *Handler) ListLimitStatistics() []budget.Statistics {
	statistics := h.config.Budget.ListStatistics()
	for _, class := range h.gates.all {
		statistics = append(statistics, class.slots.GetStatistics())
	}
	return statistics
}
