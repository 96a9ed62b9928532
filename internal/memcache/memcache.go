// Package memcache is the type of the bounded in-memory caches.
//
// No struct has a field of type *otter.Cache. The compiler would instantiate all of otter again
// in every package that can reach that field, which takes about a second for each.
package memcache

import (
	"context"

	"github.com/maypok86/otter/v2"
)

// Cache has the methods of [otter.Cache] that the server uses.
type Cache[Key comparable, Value any] interface {
	Get(ctx context.Context, key Key, loader otter.Loader[Key, Value]) (Value, error)
	GetIfPresent(key Key) (Value, bool)
	Set(key Key, value Value) (Value, bool)
	Compute(key Key, update func(value Value, isFound bool) (Value, otter.ComputeOp)) (Value, bool)
	Invalidate(key Key) (Value, bool)
	InvalidateAll()
	SetMaximum(maximum uint64)
}
