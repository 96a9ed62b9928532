package reference

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/evidence/evidencetest"
)

func TestFilesAreFoundByWholeNameOrGUID(t *testing.T) {
	const lamp, short, numbered, wide = "Props/Lamp.uasset", "Art/n.png", "Props/Rock_2.uasset", "Props/Château.uasset"
	index := NewIndex()
	for _, path := range []string{lamp, short, numbered, wide} {
		index.AddName(path)
	}
	index.AddGUID(short, "0123abcd")
	buildAsset := func(name string) string { return string(evidencetest.BuildAsset([]string{name}, nil)) }
	for content, expected := range map[string][]string{
		"":                                nil,
		"lamp":                            {lamp},
		"Lamps Clamp Lamp_1 n Rock":       nil,
		"n.png and LAMP":                  {short, lamp},
		"{guid: 0123abcd, type: 3}":       {short},
		"f0123abcd":                       nil,
		buildAsset("/Game/Art/n"):         {short},
		buildAsset("/Game/Props/Rock"):    {numbered},
		buildAsset("/Game/Props/Rock_A"):  nil,
		buildAsset("/Game/Props/Château"): {wide},
	} {
		actual, err := index.FindPaths(strings.NewReader(content))
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%q", content)
	}
}

func TestChunkBoundaryNeitherHidesNorSplitsAWord(t *testing.T) {
	index := NewIndex()
	index.AddName("Lamp.png")
	for offset := chunkSize - 20; offset < chunkSize+20; offset++ {
		for word, expectedCount := range map[string]int{"Lamp": 1, "Clamp": 0, "Lamps": 0} {
			actual, err := index.FindPaths(strings.NewReader(strings.Repeat(" ", offset) + word + strings.Repeat(" ", 30)))
			require.NoError(t, err)
			require.Len(t, actual, expectedCount, "%s at %d", word, offset)
		}
	}
}

func BenchmarkFindPaths(b *testing.B) {
	index, random := NewIndex(), rand.NewChaCha8([32]byte{})
	for number := range 50_000 {
		index.AddName(fmt.Sprintf("Props/SM_Asset%d.uasset", number))
		index.AddGUID("Props", fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()))
	}
	content := make([]byte, 64<<20)
	_, _ = random.Read(content)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		paths, err := index.FindPaths(bytes.NewReader(content))
		require.NoError(b, err)
		require.Empty(b, paths)
	}
}
