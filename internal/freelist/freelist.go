// Package freelist reuses large scratch objects, such as compressors and I/O buffers.
//
// A sync.Pool keeps one object for each processor, which no other can take, and drops it after two collections.
// A replica has four processors per core, so it kept allocating such objects anew. See journal/allocation-under-load.md.
package freelist

import "sync"

// maxIdleCount bounds the objects that a List retains.
const maxIdleCount = 16

// List is a stack of idle objects. It is safe for concurrent use.
type List[T any] struct {
	create func() T

	mutex sync.Mutex
	idle  []T
}

// New returns an empty List whose objects come from create.
func New[T any](create func() T) *List[T] { return &List[T]{create: create} }

// Get returns the object that was put last, or a new one.
func (l *List[T]) Get() T {
	l.mutex.Lock()
	lastIndex := len(l.idle) - 1
	if lastIndex < 0 {
		l.mutex.Unlock()
		return l.create()
	}
	defer l.mutex.Unlock()
	object := l.idle[lastIndex]
	clear(l.idle[lastIndex:])
	l.idle = l.idle[:lastIndex]
	return object
}

// Put retains object, unless the list is full. The caller must not use it afterwards.
func (l *List[T]) Put(object T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.idle) < maxIdleCount {
		l.idle = append(l.idle, object)
	}
}
