package blobdelta_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore/blobdelta"
)

func generateBytes(random *rand.Rand, byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}).Read(content)
	return content
}

// requireRoundTrip returns the delta from base to target.
func requireRoundTrip(t testing.TB, base, target []byte) []byte {
	t.Helper()
	index, err := blobdelta.NewIndex(bytes.NewReader(base), int64(len(base)))
	require.NoError(t, err)
	var delta bytes.Buffer
	require.NoError(t, index.WriteDelta(&delta, iotest.HalfReader(bytes.NewReader(target))))
	result, err := io.ReadAll(blobdelta.NewReader(bytes.NewReader(delta.Bytes()), bytes.NewReader(base)))
	require.NoError(t, err)
	require.True(t, bytes.Equal(target, result), "the result differs from the target")
	return delta.Bytes()
}

func TestRandomEditsAreRebuiltExactly(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		base := generateBytes(random, random.IntN(1<<random.IntN(20)))
		target := slices.Clone(base)
		for range random.IntN(8) {
			start := random.IntN(len(target) + 1)
			end := start + random.IntN(len(target)-start+1)/4
			replacements := [][]byte{nil, generateBytes(random, random.IntN(9000)), make([]byte, 20_000), base[random.IntN(len(base)+1):]}
			target = slices.Concat(target[:start], replacements[random.IntN(len(replacements))], target[end:])
		}
		require.LessOrEqual(t, len(requireRoundTrip(t, base, target)), len(target)+3*(1+len(target)>>17), "seed %d", seed)
		requireRoundTrip(t, target, base)
	}
}

func TestEditOfATenthTakesUnderAFifth(t *testing.T) {
	const size = 120 * 64 << 10
	random := rand.New(rand.NewPCG(1, 0))
	base := generateBytes(random, size)
	for _, pieceBytes := range []int{size / 10, 64 << 10, 4 << 10} {
		var target []byte
		for part := range slices.Chunk(base, 10*pieceBytes) {
			// Each new piece is a byte longer than the old one, which shifts all that follows.
			target = append(append(target, generateBytes(random, pieceBytes+1)...), part[min(pieceBytes, len(part)):]...)
		}
		share := float64(len(requireRoundTrip(t, base, target))) / size
		t.Logf("pieces of %d bytes: %.1f%%", pieceBytes, 100*share)
		require.Less(t, share, 0.15)
	}
}

func TestRepetitiveContentIsCopiedInLongRuns(t *testing.T) {
	zeros := make([]byte, 8<<20)
	require.Less(t, len(requireRoundTrip(t, zeros, zeros)), 50)
}

func TestTruncatedDeltaOrShortBaseIsAnError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	base := generateBytes(random, 50_000)
	delta := requireRoundTrip(t, base, slices.Concat(base, generateBytes(random, 100)))
	_, err := io.ReadAll(blobdelta.NewReader(bytes.NewReader(delta[:len(delta)-1]), bytes.NewReader(base)))
	require.ErrorIs(t, err, blobdelta.ErrMalformed)
	_, err = io.ReadAll(blobdelta.NewReader(bytes.NewReader(delta), bytes.NewReader(base[:1000])))
	require.ErrorIs(t, err, blobdelta.ErrMalformed)
}

func FuzzReaderYieldsOnlyBytesOfItsInputs(f *testing.F) {
	f.Add([]byte{4, 'a', 'b', 7, 1})
	f.Fuzz(func(t *testing.T, delta []byte) {
		const base = "0123456789"
		result, _ := io.ReadAll(blobdelta.NewReader(bytes.NewReader(delta), bytes.NewReader([]byte(base))))
		require.LessOrEqual(t, len(result), len(delta)*len(base))
		for _, value := range result {
			require.Contains(t, append([]byte(base), delta...), value)
		}
	})
}

func BenchmarkIndexAndDelta(b *testing.B) {
	base := generateBytes(rand.New(rand.NewPCG(1, 0)), 256<<20)
	b.SetBytes(2 * int64(len(base)))
	for b.Loop() {
		index, err := blobdelta.NewIndex(bytes.NewReader(base), int64(len(base)))
		require.NoError(b, err)
		require.NoError(b, index.WriteDelta(io.Discard, bytes.NewReader(base)))
	}
}
