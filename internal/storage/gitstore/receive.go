package gitstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/storage/diskspace"
)

const (
	// A pack within both limits is kept in memory. A larger one becomes a pack file of its own.
	maxSmallPackObjectCount   = 4096
	maxSmallPackInflatedBytes = 4 << 20
	// bytesPerReceivedObject is the heap that resolving and indexing a pack takes for each object.
	bytesPerReceivedObject = 256
)

// Receive reads one pack into a quarantine, and checks that its objects are valid
// and that all they reference is present. The pack may be thin. A nil or empty
// stream is an empty pack. Receive may read past the end of the pack.
//
// The caller must call Discard on the result.
func (r *Repository) Receive(ctx context.Context, stream io.Reader) (*Incoming, error) {
	return r.receive(ctx, stream, pack.ResolveOptions{})
}

// ReceiveImported is Receive for existing history. It accepts objects with object.ErrLegacyEncoding.
func (r *Repository) ReceiveImported(ctx context.Context, stream io.Reader) (*Incoming, error) {
	return r.receive(ctx, stream, pack.ResolveOptions{IsImported: true})
}

// ReceiveAccepted is Receive for objects that a replica has accepted before. It does
// not judge the content of .gitmodules and .gitattributes again: Git tightens
// those rules, and stored history must remain replicable and restorable. It hashes
// every object, but does not search the results of deltas for SHA-1 collisions again.
func (r *Repository) ReceiveAccepted(ctx context.Context, stream io.Reader) (*Incoming, error) {
	return r.receive(ctx, stream, pack.ResolveOptions{IsAccepted: true})
}

// ReceiveInlinePack is ReceiveAccepted for a result of BuildInlinePack, whose IDs it trusts.
func (r *Repository) ReceiveInlinePack(ctx context.Context, data []byte) (*Incoming, error) {
	return r.receive(ctx, bytes.NewReader(data), pack.ResolveOptions{IsAccepted: true, KnownIDs: pack.ParseKnownIDs(data)})
}

// receive takes IsAccepted, IsImported and KnownIDs from options, and sets the rest.
func (r *Repository) receive(ctx context.Context, stream io.Reader, options pack.ResolveOptions) (*Incoming, error) {
	incoming := r.NewIncoming()
	if stream == nil {
		return incoming, nil
	}
	stem := r.newTemporaryStem()
	meter := &diskspace.Meter{Directory: r.getPath(packDirectory), IsCommitted: options.IsAccepted}
	if err := incoming.receivePack(ctx, io.TeeReader(stream, meter), stem, options); err != nil {
		r.removePackFiles(stem)
		return nil, classifyReceiveError(ctx, err)
	}
	return incoming, nil
}

func classifyReceiveError(ctx context.Context, err error) error {
	var streamError *pack.StreamError
	var missingBase *pack.MissingBaseError
	var formatError *pack.FormatError
	switch {
	case errors.Is(err, ErrInvalid), errors.Is(err, ErrMissingObject), errors.Is(err, ErrStorage), api.GetCode(err) != "":
		return err
	case errors.Is(err, syscall.ENOSPC): // The meter reports it as an error of the stream.
		return wrapStorageError(err)
	case errors.As(err, &streamError), ctx.Err() != nil && errors.Is(err, ctx.Err()):
		return err
	case errors.As(err, &missingBase):
		return &MissingObjectError{ID: missingBase.ID}
	case errors.As(err, &formatError):
		return newInvalidError("%w", err)
	}
	return wrapStorageError(err)
}

func (in *Incoming) receivePack(ctx context.Context, stream io.Reader, pathStem string, options pack.ResolveOptions) error {
	scanPack := pack.Scan
	if options.IsAccepted {
		scanPack = pack.ScanAccepted
	}
	received, err := scanPack(ctx, stream, pathStem)
	if err != nil {
		return err
	}
	// The scan ran at the speed of the sender. The rest waits for nobody.
	if err := budget.Reserve(ctx, int64(received.GetObjectCount())*bytesPerReceivedObject); err != nil {
		return err
	}
	return budget.Compute(ctx, func() error { return in.resolvePack(ctx, received, pathStem, options) })
}

func (in *Incoming) resolvePack(ctx context.Context, received *pack.Received, pathStem string, options pack.ResolveOptions) error {
	checker := newObjectChecker(in, received)
	checker.allowsLegacyEncoding = options.IsAccepted || options.IsImported
	options.FindBaseSize, options.ReadBase, options.Visit = in.repository.findBaseSize, in.repository.readRope, checker.checkObject
	isSmall := received.GetObjectCount() <= maxSmallPackObjectCount && received.GetInflatedByteCount() <= maxSmallPackInflatedBytes
	if isSmall {
		if received.IsOnDisk() {
			defer in.repository.removePackFiles(pathStem)
		}
		options.Visit = func(resolved pack.Object) error {
			err := checker.checkObject(resolved)
			if err == nil {
				in.addObject(resolved)
			}
			return err
		}
	} else {
		options.SkipBlobs, options.WorkerCount = true, getBulkWorkerCount()
	}
	if err := received.Resolve(ctx, options); err != nil {
		return err
	}
	if err := checker.checkDeferredLinks(); err != nil {
		return err
	}
	if !isSmall {
		if err := received.WriteFiles(options); err != nil {
			return err
		}
		file, err := pack.Open(pathStem, in.caches.deltaBases)
		if err != nil {
			return wrapStorageError(err)
		}
		in.file, in.pathStem = file, pathStem
	}
	if options.IsAccepted {
		return nil
	}
	return checker.checkSpecialBlobs(ctx)
}

// findBaseSize leaves a disk fault to the read that follows, which reports it.
func (r *Repository) findBaseSize(id oid.ID) (size int64, isFound bool) {
	size, err := r.GetSize(id)
	return size, !errors.Is(err, ErrMissingObject)
}

// objectChecker checks the validity and the connectivity of new objects.
//
// It needs no walk from the tips. Every object is checked, and a tree only where
// it differs from its delta base, which is stored or is checked as well. Hashes
// rule out cycles, so if all direct references are present, so is the closure.
type objectChecker struct {
	incoming *Incoming
	received *pack.Received // nil for an object that the server writes
	// allowsLegacyEncoding tolerates object.ErrLegacyEncoding in an object that is not stored yet.
	allowsLegacyEncoding bool

	mutex sync.Mutex // also guards incoming.dependencies
	// deferredLinks could be the results of deltas that are not resolved yet.
	deferredLinks map[object.Link]struct{}
	specialBlobs  map[object.Link]struct{}
}

func newObjectChecker(incoming *Incoming, received *pack.Received) *objectChecker {
	return &objectChecker{
		incoming:      incoming,
		received:      received,
		deferredLinks: make(map[object.Link]struct{}),
		specialBlobs:  make(map[object.Link]struct{}),
	}
}

// checkObject is safe for concurrent use.
func (c *objectChecker) checkObject(checked pack.Object) error {
	if !checked.BaseID.IsZero() && c.incoming.repository.HasObject(checked.BaseID) {
		c.addDependency(checked.BaseID)
	}
	var linkErr error
	err := object.Validate(checked.Type, checked.Content, checked.BaseContent, func(link object.Link) {
		if linkErr == nil {
			linkErr = c.checkLink(link)
		}
	})
	isTolerated := errors.Is(err, object.ErrLegacyEncoding) && (c.allowsLegacyEncoding || c.incoming.repository.HasObject(checked.ID))
	if err != nil && !isTolerated {
		return newInvalidError("%s %s: %w", checked.Type, checked.ID, err)
	}
	if linkErr != nil {
		return fmt.Errorf("%w (referenced by %s %s)", linkErr, checked.Type, checked.ID)
	}
	return nil
}

func (c *objectChecker) addDependency(id oid.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.incoming.dependencies.add(id)
}

func (c *objectChecker) checkLink(link object.Link) error {
	if link.Role != object.RoleNone {
		c.mutex.Lock()
		c.specialBlobs[link] = struct{}{}
		c.mutex.Unlock()
	}
	if c.received != nil {
		if actualType, isFound := c.received.FindType(link.ID); isFound {
			return checkType(link.ID, actualType, link.Type)
		}
		if !c.incoming.HasObject(link.ID) {
			return c.deferLink(link)
		}
	}
	found, err := c.incoming.getTypedLocation(link.ID, link.Type)
	if err == nil && !found.isQuarantined {
		c.addDependency(link.ID)
	}
	return err
}

func (c *objectChecker) deferLink(link object.Link) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deferredLinks[object.Link{ID: link.ID, Type: link.Type}] = struct{}{}
	// More links than objects cannot all be satisfied, so stop before the set outgrows the pack.
	if len(c.deferredLinks) > c.received.GetObjectCount()+maxSmallPackObjectCount {
		return &MissingObjectError{ID: link.ID}
	}
	return nil
}

// checkDeferredLinks runs once every delta is resolved.
func (c *objectChecker) checkDeferredLinks() error {
	for link := range c.deferredLinks {
		actualType, isFound := c.received.FindType(link.ID)
		if !isFound {
			return &MissingObjectError{ID: link.ID}
		}
		if err := checkType(link.ID, actualType, link.Type); err != nil {
			return err
		}
	}
	return nil
}

// checkSpecialBlobs runs once the quarantine can read every referenced blob.
func (c *objectChecker) checkSpecialBlobs(ctx context.Context) error {
	for link := range c.specialBlobs {
		content, err := c.incoming.readTyped(link.ID, object.TypeBlob, object.MaxSpecialBlobSize+1)
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if len(content) > object.MaxSpecialBlobSize {
			return newInvalidError("blob %s is a .gitmodules or .gitattributes file of more than %d bytes", link.ID, object.MaxSpecialBlobSize)
		}
		if err := object.ValidateBlob(link.Role, content); err != nil {
			return newInvalidError("blob %s: %w", link.ID, err)
		}
	}
	return nil
}
