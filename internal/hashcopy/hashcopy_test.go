package hashcopy

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestCopyAgreesWithSHA256(t *testing.T) {
	for _, size := range []int{0, 1, chunkSize, chunkCount*chunkSize*2 + 7} {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		var copied bytes.Buffer
		digest := sha256.New()
		copiedSize, err := Copy(&copied, digest, iotest.HalfReader(bytes.NewReader(content)), int64(size)+1)
		require.NoError(t, err)
		expected := sha256.Sum256(content)
		require.Equal(t, expected[:], digest.Sum(nil))
		require.EqualValues(t, size, copiedSize)
		require.True(t, bytes.Equal(content, copied.Bytes()))
	}
	_, err := Copy(io.Discard, sha256.New(), iotest.ErrReader(io.ErrUnexpectedEOF), 1)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
