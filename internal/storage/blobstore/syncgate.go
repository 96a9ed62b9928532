package blobstore

import "context"

// SyncGate delays a step that syncs the local disk. The step calls leave when it has ended.
type SyncGate func(ctx context.Context) (leave func(), err error)

type syncGateKey struct{}

// WithSyncGate makes a Directory's Put under the returned context pass gate before each
// of its syncs. The transfer itself is not delayed, so it holds no peer connection up.
func WithSyncGate(ctx context.Context, gate SyncGate) context.Context {
	return context.WithValue(ctx, syncGateKey{}, gate)
}

// runGated runs step inside the gate of ctx, if it has one.
func runGated(ctx context.Context, step func() error) error {
	gate, hasGate := ctx.Value(syncGateKey{}).(SyncGate)
	if !hasGate {
		return step()
	}
	leave, err := gate(ctx)
	if err != nil {
		return err
	}
	defer leave()
	return step()
}
