package backup

import (
	"context"
	"errors"
	"io"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
)

// maxTransferAttempts lets a source replace or exclude a corrupt copy that the first attempt found.
const maxTransferAttempts = 2

// sourceError reports that the source did not supply valid content. Other objects can still be copied.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

func isSourceError(err error) bool {
	_, isMatch := errors.AsType[sourceError](err)
	return isMatch
}

// transfer is the copy of one pack or LFS object.
type transfer struct {
	write func(io.Writer) error
	// read verifies the content and stores it.
	read func(io.Reader) error
	// handleFailure follows each sourceError. It returns an error if the source has failed as a whole.
	handleFailure func(ctx context.Context, cause error) error
}

// run returns the number of bytes that it copied.
func (t transfer) run(ctx context.Context) (byteCount int64, err error) {
	for range maxTransferAttempts {
		if byteCount, err = t.runAttempt(); ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
		if !isSourceError(err) {
			break
		}
		if err := t.handleFailure(ctx, err); err != nil {
			return 0, err
		}
	}
	return byteCount, err
}

// runAttempt runs write and read on the two ends of a pipe, and returns the error of the one that failed first.
func (t transfer) runAttempt() (byteCount int64, err error) {
	reader, writer := io.Pipe()
	output, written := &countingWriter{destination: writer}, make(chan error, 1)
	go func() {
		err := t.write(output)
		writer.CloseWithError(err)
		written <- err
	}()
	err = t.read(reader)
	_ = reader.Close()
	switch writeErr := <-written; {
	case err == nil:
		return output.byteCount, nil
	case writeErr != nil && !output.hasFailed:
		return 0, sourceError{writeErr}
	case errors.Is(err, blobstore.ErrInvalidContent), errors.Is(err, gitstore.ErrInvalid), errors.Is(err, gitstore.ErrMissingObject):
		return 0, sourceError{err}
	}
	return 0, err
}

type countingWriter struct {
	destination io.Writer
	byteCount   int64
	hasFailed   bool
}

func (w *countingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.destination.Write(data)
	w.byteCount, w.hasFailed = w.byteCount+int64(byteCount), err != nil
	return byteCount, err
}
