package gitstore

import (
	"errors"
	"fmt"

	"causal.example/causal/internal/git/oid"
)

// Every error of this package matches one of these with errors.Is, or is an
// error of the context, of the caller's stream or callback, or of the git program.
var (
	// ErrInvalid reports bad input or input over a limit. The text is safe to show to the sender.
	ErrInvalid = errors.New("invalid Git data")
	// ErrMissingObject matches every *MissingObjectError.
	ErrMissingObject = errors.New("missing Git object")
	// ErrStorage reports a failed or corrupt disk. The text may contain server paths.
	ErrStorage = errors.New("object storage fault")
	// ErrPackTooLarge reports that a pack built in memory would exceed its byte limit.
	ErrPackTooLarge = errors.New("pack exceeds the byte limit")
	// ErrClosed reports a write to a repository that was closed.
	ErrClosed = errors.New("object storage is closed")
	// ErrPathConflict reports that EditTree would make a path both a file and a directory. It matches ErrInvalid.
	ErrPathConflict = newInvalidError("a path is both a file and a directory")
)

// MissingObjectError reports an object, or a delta base, that is in neither the
// repository nor the quarantine. A replica that is behind can fetch it and retry.
type MissingObjectError struct {
	ID oid.ID
}

// Error implements error.
func (e *MissingObjectError) Error() string { return fmt.Sprintf("object %s is missing", e.ID) }

// Is makes the error match ErrMissingObject.
func (e *MissingObjectError) Is(target error) bool { return target == ErrMissingObject }

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, arguments...))
}

// wrapStorageError marks err, which may be nil, as a disk fault.
func wrapStorageError(err error) error {
	if err == nil || errors.Is(err, ErrStorage) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrStorage, err)
}
