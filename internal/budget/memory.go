package budget

import (
	"context"
	"slices"
	"sync"
	"time"
)

// freeBytes is what a request may use without a slot. The number of requests of each class bounds the sum.
const freeBytes = 512 << 10

// Reserve waits until the request may use byteCount bytes at once, until ReleaseMemory. A later call
// with a larger count replaces the reservation. It returns an *api.Refusal with a retry time if the
// memory does not become free.
//
// The caller must hold no mutex that other users' requests need.
func Reserve(ctx context.Context, byteCount int64) error {
	if byteCount <= freeBytes {
		return nil
	}
	if found := getAccount(ctx); found != nil {
		return found.memory.reserve(ctx, byteCount)
	}
	return nil
}

// ReleaseMemory ends the request's reservation. Call it before a reply is written to
// a client, who may be slow.
func ReleaseMemory(ctx context.Context) {
	if found := getAccount(ctx); found != nil {
		found.memory.mutex.Lock()
		defer found.memory.mutex.Unlock()
		found.memory.moveTo(memoryClass{})
	}
}

// memoryAccount is one request's use of the memory.
type memoryAccount struct {
	classes []memoryClass
	user    string
	timeout time.Duration

	mutex sync.Mutex
	// held is zero unless the request has a slot.
	held memoryClass
}

func (a *memoryAccount) reserve(ctx context.Context, byteCount int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if byteCount <= a.held.maxBytes {
		return nil
	}
	index := slices.IndexFunc(a.classes, func(class memoryClass) bool { return byteCount <= class.maxBytes })
	if err := a.classes[index].slots.Acquire(ctx, a.user, a.timeout); err != nil {
		return err
	}
	a.moveTo(a.classes[index])
	return nil
}

func (a *memoryAccount) moveTo(class memoryClass) {
	if a.held.slots != nil {
		a.held.slots.Release(a.user)
	}
	a.held = class
}
