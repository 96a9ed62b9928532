package trees

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
)

func TestKeyTableFindsEverySpellingInOrder(t *testing.T) {
	var entries []object.TreeEntry
	expected := map[filekey.Key][]object.TreeEntry{"absent": nil}
	for _, stem := range []string{"Map", "MAP", "map", "Caf\u00e9", "cafe\u0301", `a\b`, "\xff"} {
		for number := range 100 {
			name := fmt.Sprint(stem, number)
			entry, key := object.TreeEntry{Name: []byte(name)}, filekey.FromPath(name)
			entries, expected[key] = append(entries, entry), append(expected[key], entry)
		}
	}
	table := newKeyTable(entries)
	for key, matches := range expected {
		require.Equal(t, matches, table.findEntries(key), key)
	}
	require.Empty(t, newKeyTable(nil).findEntries("map0"))
}
