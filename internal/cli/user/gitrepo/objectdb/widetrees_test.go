package objectdb

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
)

func TestWideTreeCacheHasOnlyTheLastWideTrees(t *testing.T) {
	var cache wideTreeCache
	const treeCount = byte(len(cache.trees)) + 2
	getContent := func(number byte) []byte { return bytes.Repeat([]byte{number}, minWideTreeSize) }
	for number := byte(1); number <= treeCount; number++ {
		cache.add(oid.ID{number}, getContent(number))
		cache.add(oid.ID{number, 1}, []byte("narrow"))
	}
	for number := byte(1); number <= treeCount; number++ {
		require.Nil(t, cache.find(oid.ID{number, 1}))
		if number <= 2 {
			require.Nil(t, cache.find(oid.ID{number}))
		} else {
			require.Equal(t, getContent(number), cache.find(oid.ID{number}))
		}
	}
}
