package blobcodec

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

func generateBytes(random *rand.Rand, byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}).Read(content)
	return content
}

// generateText returns content that compresses to about half.
func generateText(random *rand.Rand, byteCount int) []byte {
	content := generateBytes(random, byteCount)
	for index := range content {
		content[index] &= 3
	}
	return content
}

func newBase(content []byte) Base { return Base{bytes.NewReader(content), int64(len(content))} }

func decodeStream(t testing.TB, encoded, base []byte, offset, size int) ([]byte, error) {
	return io.ReadAll(NewReader(t.Context(), bytes.NewReader(encoded), newBase(base), int64(offset), int64(size)))
}

// requireRoundTrip returns the stream for target from offset on.
func requireRoundTrip(t testing.TB, base, target []byte, offset int) []byte {
	t.Helper()
	var encoded bytes.Buffer
	require.NoError(t, Encode(&encoded, iotest.HalfReader(bytes.NewReader(target[offset:])), newBase(base), int64(offset), int64(len(target))))
	result, err := decodeStream(t, encoded.Bytes(), base, offset, len(target))
	require.NoError(t, err)
	require.True(t, bytes.Equal(target[offset:], result), "the result differs from the target")
	return encoded.Bytes()
}

func TestRandomEditsAreRebuiltExactly(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		base := []func(*rand.Rand, int) []byte{generateBytes, generateText}[seed%2](random, random.IntN(1<<random.IntN(23)))
		target := slices.Clone(base)
		for range random.IntN(8) {
			start := random.IntN(len(target) + 1)
			end := start + random.IntN(len(target)-start+1)/4
			replacements := [][]byte{nil, generateBytes(random, random.IntN(9000)), make([]byte, 20_000), base[random.IntN(len(base)+1):]}
			target = slices.Concat(target[:start], replacements[random.IntN(len(replacements))], target[end:])
		}
		require.LessOrEqual(t, len(requireRoundTrip(t, base, target, 0)), len(target)+8*(1+len(target)/windowSize), "seed %d", seed)
		requireRoundTrip(t, target, base, random.IntN(len(base)+1))
	}
}

func TestEditOfOnePercentTakesUnderTwo(t *testing.T) {
	const size = 32_000_000
	random := rand.New(rand.NewPCG(1, 0))
	base := generateBytes(random, size)
	for _, pieceSize := range []int{size / 100, 4000, 16} {
		for _, growth := range []int{0, 1} {
			var target []byte
			for part := range slices.Chunk(base, 100*pieceSize) {
				target = append(append(target, generateBytes(random, pieceSize+growth)...), part[min(pieceSize, len(part)):]...)
			}
			share := float64(len(requireRoundTrip(t, base, target, 0))) / size
			t.Logf("pieces of %d bytes that grow by %d: %.2f%%", pieceSize, growth, 100*share)
			require.Less(t, share, 0.02)
		}
	}
}

func TestShuffledBaseStaysWithinTheAllowanceOfTheReader(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	base := generateBytes(random, 3*cacheSize)
	pieces := slices.Collect(slices.Chunk(base, 512))
	random.Shuffle(len(pieces), func(first, second int) { pieces[first], pieces[second] = pieces[second], pieces[first] })
	requireRoundTrip(t, base, slices.Concat(pieces[:len(pieces)/4]...), 0)
}

func TestCutStreamYieldsItsCompleteFrames(t *testing.T) {
	target := generateText(rand.New(rand.NewPCG(1, 0)), 3*windowSize)
	encoded := requireRoundTrip(t, nil, target, 0)
	result, err := decodeStream(t, encoded[:len(encoded)-1], nil, 0, len(target))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.True(t, bytes.Equal(target[:2*windowSize], result))
}

func formatFrame(payload []byte, compressionFlag uint64) []byte {
	return append(binary.AppendUvarint(nil, 2*uint64(len(payload))+compressionFlag), payload...)
}

func TestMalformedStreamIsRefused(t *testing.T) {
	const size = 4096
	base := make([]byte, 2*cacheSize)
	var scattered []byte
	for index := range size {
		scattered = binary.AppendVarint(append(scattered, 3), int64(cacheSize*(1-2*(index%2))))
	}
	for name, encoded := range map[string][]byte{
		"empty frame":              {0},
		"oversized frame":          binary.AppendUvarint(nil, 2*(maxFrameSize+1)),
		"overflowing header":       bytes.Repeat([]byte{0xff}, 12),
		"empty instruction":        formatFrame([]byte{0}, 0),
		"literal beyond its frame": formatFrame([]byte{4, 'a'}, 0),
		"copy without an operand":  formatFrame([]byte{3}, 0),
		"copy before the base":     formatFrame([]byte{3, 1}, 0),
		"copy after the base":      formatFrame(binary.AppendVarint([]byte{3}, int64(len(base))), 0),
		"copy beyond the size":     formatFrame(append(binary.AppendUvarint(nil, 2*(size+1)+1), 0), 0),
		"frame after the end":      append(requireRoundTrip(t, nil, base[:size], 0), formatFrame([]byte{2, 'a'}, 0)...),
		"invalid Zstandard":        formatFrame([]byte("text"), 1),
		"decompression bomb":       formatFrame(getCompressor().EncodeAll(make([]byte, 64<<20), nil), 1),
		"scattered copies":         formatFrame(scattered, 0),
	} {
		result, err := decodeStream(t, encoded, base, 0, size)
		require.ErrorIs(t, err, ErrMalformed, name)
		require.LessOrEqual(t, len(result), size, name)
	}
}

// simulatedLink advances a clock by a millisecond at each reading, which is the cost of a compression, and by writeTime per MiB.
type simulatedLink struct {
	now       time.Time
	writeTime time.Duration
	size      int
}

func (l *simulatedLink) getTime() time.Time {
	l.now = l.now.Add(time.Millisecond)
	return l.now
}

func (l *simulatedLink) Write(data []byte) (int, error) {
	l.now, l.size = l.now.Add(l.writeTime*time.Duration(len(data))>>20-time.Millisecond), l.size+len(data)
	return len(data), nil
}

func TestCompressionFollowsTheSpeedOfTheLink(t *testing.T) {
	const frameCount = 100
	text := generateText(rand.New(rand.NewPCG(1, 0)), windowSize)
	measureShare := func(writeTime time.Duration) float64 {
		link := &simulatedLink{writeTime: writeTime}
		frames := frameWriter{destination: link, getTime: link.getTime}
		for range frameCount {
			require.NoError(t, frames.writeFrame(text))
		}
		return float64(link.size) / (frameCount * windowSize)
	}
	require.Less(t, measureShare(80*time.Millisecond), 0.5)
	require.Greater(t, measureShare(time.Millisecond/2), 0.8)
}

func FuzzReaderStaysWithinItsSize(f *testing.F) {
	f.Add([]byte{10, 4, 'a', 'b', 7, 2})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		const size = 5
		result, err := decodeStream(t, encoded, []byte("0123456789"), 0, size)
		require.LessOrEqual(t, len(result), size)
		require.True(t, err != nil || len(result) == size)
	})
}

func BenchmarkEncode(b *testing.B) {
	const size = 256 << 20
	random := rand.New(rand.NewPCG(1, 0))
	base := generateBytes(random, size)
	for name, target := range map[string][]byte{
		"edit": slices.Concat(base[:size/2], generateBytes(random, size/100), base[size/2+size/100:]), "unrelated": generateBytes(random, size),
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				require.NoError(b, Encode(io.Discard, bytes.NewReader(target), newBase(base), 0, size))
			}
		})
	}
}
