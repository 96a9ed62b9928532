package pack

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/panics"
)

const (
	// ExpansionAllowance is the number of bytes that any pack may expand to.
	ExpansionAllowance = 4 << 30
	// MaxExpansionRatio is the number of further bytes for each byte of the pack.
	// It is high because a 60-byte delta yields a whole wide tree.
	MaxExpansionRatio = 16384

	// maxRetainedBytes bounds the bases that one worker holds for their later deltas.
	maxRetainedBytes = 32 << 20
	// largeObjectSize is the size above which one worker in the process at a time holds objects.
	largeObjectSize = 16 << 20
)

var largeObjectLock = semaphore.NewWeighted(1)

func getExpansionLimit(packLength int64) int64 {
	return ExpansionAllowance + MaxExpansionRatio*packLength
}

func newExpansionError(offset, packLength int64) error {
	return newFormatError(offset, "%d bytes of pack expand to more than the limit of %d bytes", packLength, getExpansionLimit(packLength))
}

// BaseReader returns an object from outside a pack.
type BaseReader func(id oid.ID) (object.Type, delta.Rope, error)

// Object is a resolved entry.
type Object struct {
	ID      oid.ID
	Type    object.Type
	Content delta.Rope
	// The remaining fields are set for a delta.
	BaseID      oid.ID
	BaseContent delta.Rope
	Delta       []byte
}

// ResolveOptions configures Received.Resolve.
type ResolveOptions struct {
	// FindBaseSize returns the size of an object, if ReadBase can return it.
	FindBaseSize func(id oid.ID) (size int64, isFound bool)
	ReadBase     BaseReader
	// Visit is called from WorkerCount goroutines, for a base before its deltas. It may retain the slices.
	Visit func(Object) error
	// SkipBlobs allows Resolve to neither inflate nor visit blobs that it does not need.
	SkipBlobs bool
	// KnownIDs may be nil.
	KnownIDs KnownIDs
	// IsAccepted skips the detection of SHA-1 collisions in the results of deltas, which passed it before.
	IsAccepted bool
	// IsImported is for the checks in Visit.
	IsImported  bool
	WorkerCount int
}

// MissingBaseError reports a delta whose base is neither in the pack nor external.
type MissingBaseError struct{ ID oid.ID }

// Error implements error.
func (e *MissingBaseError) Error() string { return "delta base " + e.ID.String() + " is missing" }

// Resolve applies every delta, depth first from each base, and visits the objects.
func (r *Received) Resolve(ctx context.Context, options ResolveOptions) error {
	r.slots = make([]atomic.Uint32, len(r.entries)*3/2+1)
	for index, state := range r.states {
		if !state.isDelta {
			r.publishEntry(entryNumber(index + 1))
		}
	}
	shared := &resolver{Received: r, options: options, hasRefDeltas: len(r.refChildren) > 0}
	// Blobs go first, so that Visit finds them when it checks the trees.
	for _, isBlobPass := range [...]bool{true, false} {
		err := shared.runWorkers(ctx, len(r.entries), func(w *worker, index int) error {
			if state := &r.states[index]; state.isDelta || (state.objectType == object.TypeBlob) != isBlobPass {
				return nil
			}
			return w.resolveRoot(entryNumber(index + 1))
		})
		if err != nil {
			return err
		}
	}
	candidates := r.listUnresolvedBases()
	err := shared.runWorkers(ctx, len(candidates), func(w *worker, index int) error {
		return w.resolveExternalBase(candidates[index].id)
	})
	if err != nil {
		return err
	}
	if unresolved := r.listUnresolvedBases(); len(unresolved) > 0 {
		return &MissingBaseError{ID: unresolved[0].id}
	}
	return nil
}

func (r *Received) listUnresolvedBases() []externalBase {
	bases := make([]externalBase, 0, len(r.refChildren))
	for id, firstChild := range r.refChildren {
		bases = append(bases, externalBase{id: id, firstChild: firstChild})
	}
	slices.SortFunc(bases, compareExternalBases)
	return bases
}

// resolver is the state that workers share.
type resolver struct {
	*Received
	options           ResolveOptions
	hasRefDeltas      bool
	expandedByteCount atomic.Int64
}

// worker resolves one tree of deltas at a time.
type worker struct {
	*resolver
	ctx             context.Context
	holdsLargeLock  bool
	stack           []frame // from the root of the tree to the current base
	retainedBytes   int
	firstFrameInUse int // frames below this index hold no content
}

// frame is a base with the deltas on it that are still unresolved.
type frame struct {
	number     entryNumber // none for an external base
	id         oid.ID
	objectType object.Type
	content    delta.Rope
	isEvicted  bool
	children   [2]entryNumber
}

func (r *resolver) runWorkers(ctx context.Context, taskCount int, runTask func(w *worker, index int) error) error {
	var nextIndex atomic.Int64
	runWorker := func(ctx context.Context) (err error) {
		defer endAccess(r, beginAccess(), &err)
		w := &worker{resolver: r, ctx: ctx}
		defer w.releaseLargeLock()
		for index := int(nextIndex.Add(1) - 1); index < taskCount; index = int(nextIndex.Add(1) - 1) {
			if err := runTask(w, index); err != nil {
				return err
			}
			w.releaseLargeLock()
		}
		return nil
	}
	if r.options.WorkerCount <= 1 {
		return runWorker(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	for range r.options.WorkerCount {
		group.Go(panics.Wrap(func() error { return runWorker(ctx) }))
	}
	return group.Wait()
}

// reserveBytes accounts for size bytes that the entry at offset is about to produce.
func (w *worker) reserveBytes(offset, size int64) error {
	if packLength := int64(len(w.data)); w.expandedByteCount.Add(size) > getExpansionLimit(packLength) && !w.isAccepted {
		return newExpansionError(offset, packLength)
	}
	if size > largeObjectSize && !w.holdsLargeLock {
		if err := largeObjectLock.Acquire(w.ctx, 1); err != nil {
			return err
		}
		w.holdsLargeLock = true
	}
	return w.ctx.Err()
}

func (w *worker) releaseLargeLock() {
	if w.holdsLargeLock {
		largeObjectLock.Release(1)
		w.holdsLargeLock = false
	}
}

func (w *worker) inflate(number entryNumber) ([]byte, error) {
	header, err := readEntryHeader(w.data, w.entries[number-1].offset)
	if err != nil {
		return nil, err
	}
	if err := w.reserveBytes(header.offset, header.size); err != nil {
		return nil, err
	}
	return inflateEntry(w.data, &header, header.size)
}

// newFrame claims the deltas on a resolved entry.
func (w *worker) newFrame(number entryNumber) frame {
	state := &w.states[number-1]
	base := frame{number: number, id: w.entries[number-1].id, objectType: state.objectType}
	base.children[0] = state.firstChild
	if w.hasRefDeltas {
		base.children[1] = w.takeRefChildren(base.id)
	}
	return base
}

func (f *frame) hasChildren() bool { return f.children != [2]entryNumber{} }

func (w *worker) resolveRoot(number entryNumber) (err error) {
	root := w.newFrame(number)
	if w.options.SkipBlobs && root.objectType == object.TypeBlob && !root.hasChildren() {
		return nil
	}
	content, err := w.inflate(number)
	if err != nil {
		return err
	}
	root.content = delta.NewRope(content)
	if err := w.options.Visit(Object{ID: root.id, Type: root.objectType, Content: root.content}); err != nil {
		return err
	}
	return w.resolveDescendants(root)
}

func (w *worker) resolveExternalBase(id oid.ID) (err error) {
	size, isFound := w.options.FindBaseSize(id)
	if !isFound {
		return nil // It may yet be the result of a delta on another external base.
	}
	root := frame{id: id, children: [2]entryNumber{w.takeRefChildren(id)}}
	if !root.hasChildren() {
		return nil
	}
	w.refMutex.Lock()
	w.externalBases = append(w.externalBases, externalBase{id: id, firstChild: root.children[0]})
	w.refMutex.Unlock()
	if err := w.reserveBytes(w.entries[root.children[0]-1].offset, size); err != nil {
		return err
	}
	if root.objectType, root.content, err = w.options.ReadBase(id); err != nil {
		return err
	}
	return w.resolveDescendants(root)
}

func (w *worker) resolveDescendants(root frame) error {
	w.pushFrame(root)
	for len(w.stack) > 0 {
		top := len(w.stack) - 1
		base := &w.stack[top]
		if !base.hasChildren() {
			w.evictFrame(top)
			w.stack, w.firstFrameInUse = w.stack[:top], min(w.firstFrameInUse, top)
			continue
		}
		if base.isEvicted {
			if err := w.restoreTopFrame(); err != nil {
				return err
			}
		}
		if base.children[0] == 0 {
			base.children = [2]entryNumber{base.children[1]}
		}
		child := base.children[0]
		base.children[0] = w.states[child-1].nextSibling
		resolved, err := w.resolveDelta(base, child)
		if err != nil {
			return err
		}
		if !base.hasChildren() {
			w.evictFrame(top)
		}
		w.pushFrame(resolved)
	}
	return nil
}

// pushFrame makes next the current base, and evicts the lowest bases that exceed maxRetainedBytes.
func (w *worker) pushFrame(next frame) {
	if !next.hasChildren() {
		return
	}
	for ; w.retainedBytes > maxRetainedBytes && w.firstFrameInUse < len(w.stack); w.firstFrameInUse++ {
		w.evictFrame(w.firstFrameInUse)
	}
	w.stack = append(w.stack, next)
	w.retainedBytes += next.content.Len()
}

func (w *worker) evictFrame(index int) {
	w.retainedBytes -= w.stack[index].content.Len()
	w.stack[index].content, w.stack[index].isEvicted = delta.Rope{}, true
}

// restoreTopFrame recomputes the content of the current base from the root.
func (w *worker) restoreTopFrame() (err error) {
	var content delta.Rope
	if root := w.stack[0]; root.number == 0 {
		_, content, err = w.options.ReadBase(root.id)
	} else {
		var data []byte
		data, err = w.inflate(root.number)
		content = delta.NewRope(data)
	}
	for index := 1; index < len(w.stack) && err == nil; index++ {
		content, _, err = w.applyEntry(w.stack[index].number, w.stack[index].objectType, content)
	}
	top := len(w.stack) - 1
	w.stack[top].content, w.stack[top].isEvicted = content, false
	w.firstFrameInUse = min(w.firstFrameInUse, top)
	w.retainedBytes += content.Len()
	return err
}

// applyEntry applies the delta in an entry to baseContent.
func (w *worker) applyEntry(number entryNumber, objectType object.Type, baseContent delta.Rope) (content delta.Rope, encoded []byte, err error) {
	offset := w.entries[number-1].offset
	if encoded, err = w.inflate(number); err != nil {
		return content, nil, err
	}
	_, size, _, err := delta.ParseHeader(encoded)
	if err = errors.Join(err, object.CheckSize(objectType, size)); err != nil {
		return content, nil, &FormatError{Offset: offset, Err: err}
	}
	if err := w.reserveBytes(offset, size); err != nil {
		return content, nil, err
	}
	if content, err = baseContent.Apply(int(size), encoded); err != nil {
		return content, nil, &FormatError{Offset: offset, Err: err}
	}
	return content, encoded, nil
}

// computeID returns the ID of the result of the delta at offset.
func (w *worker) computeID(offset int64, objectType object.Type, content delta.Rope) (oid.ID, error) {
	if id, isKnown := w.options.KnownIDs.findID(offset, content); isKnown {
		return id, nil
	}
	if w.options.IsAccepted {
		return object.ComputeAcceptedID(objectType, content), nil
	}
	return object.ComputeRopeID(objectType, content)
}

func (w *worker) resolveDelta(base *frame, number entryNumber) (frame, error) {
	entry, state := &w.entries[number-1], &w.states[number-1]
	if len(w.stack) > MaxDeltaDepth {
		return frame{}, newFormatError(entry.offset, "delta chain is longer than %d", MaxDeltaDepth)
	}
	content, encoded, err := w.applyEntry(number, base.objectType, base.content)
	if err != nil {
		return frame{}, err
	}
	if entry.id, err = w.computeID(entry.offset, base.objectType, content); err != nil {
		return frame{}, &FormatError{Offset: entry.offset, Err: err}
	}
	state.objectType, state.base = base.objectType, base.number
	w.publishEntry(number)
	resolved := w.newFrame(number)
	resolved.content = content
	return resolved, w.options.Visit(Object{
		ID: entry.id, Type: base.objectType, Content: content,
		BaseID: base.id, BaseContent: base.content, Delta: encoded,
	})
}
