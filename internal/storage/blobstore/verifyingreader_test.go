package blobstore_test

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
)

func TestVerifyingReaderWithholdsTheEndOfACorruptObject(t *testing.T) {
	for _, size := range []int{1, 1000, 256 << 10, 1<<20 + 1} {
		object, content := generateObject(size)
		mismatchCount := 0
		open := func() io.ReadSeekCloser {
			remote := blobstore.NewRangeReader(object.Size, func(offset int64) (io.ReadCloser, error) {
				return io.NopCloser(iotest.HalfReader(bytes.NewReader(content[offset:]))), nil
			})
			reader := blobstore.NewVerifyingReader(object, remote, func() { mismatchCount++ })
			t.Cleanup(func() { require.NoError(t, reader.Close()) })
			return reader
		}
		require.NoError(t, blobstore.VerifyContent(object, open()))
		if size <= 1000 { // It reads three bytes at a time.
			require.NoError(t, iotest.TestReader(open(), content))
		}

		content[0] ^= 1
		// As http.ServeContent does, find the size first.
		reader := open()
		for _, whence := range []int{io.SeekEnd, io.SeekStart} {
			_, err := reader.Seek(0, whence)
			require.NoError(t, err)
		}
		received, err := io.ReadAll(reader)
		require.ErrorIs(t, err, blobstore.ErrInvalidContent)
		if len(received) == size || mismatchCount != 1 {
			t.Fatalf("received %d of %d bytes with %d reported mismatches", len(received), size, mismatchCount)
		}
	}
}
