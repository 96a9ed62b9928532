// Package panics confines a panic to the request whose work caused it.
//
// net/http recovers a panic only on the handler's goroutine. Every other goroutine
// that works for one request runs its task through Catch or Wrap. The goroutines that
// apply the log do not: their state may be inconsistent after a panic, so the replica must stop.
package panics

import (
	"fmt"
	"net/http"
	"runtime/debug"
)

// Error is a recovered panic.
type Error struct {
	Value any
	Stack []byte
}

// Error returns the value and the stack, for a log.
func (e *Error) Error() string { return fmt.Sprintf("panic: %v\n%s", e.Value, e.Stack) }

// Catch runs task and returns its error, or an *Error if it panics.
// It lets http.ErrAbortHandler through, with which a handler closes its connection.
func Catch(task func() error) (err error) {
	defer func() {
		switch value := recover(); value {
		case nil:
		case http.ErrAbortHandler:
			panic(value)
		default:
			err = &Error{Value: value, Stack: debug.Stack()}
		}
	}()
	return task()
}

// Wrap returns a function that calls Catch on task, for errgroup.Group.Go.
func Wrap(task func() error) func() error {
	return func() error { return Catch(task) }
}

// EndProcess makes a panic end the process even if a caller would recover it. It must be deferred.
func EndProcess() {
	if value := recover(); value != nil {
		go panic(&Error{Value: value, Stack: debug.Stack()})
		select {}
	}
}
