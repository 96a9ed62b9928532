package filekey

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSidecarIsNamedAsItsOwnerPlusASuffix(t *testing.T) {
	for key, expected := range map[Key]Key{
		"art/tree.png.meta": "art/tree.png", "tree.png.import": "tree.png", "art/trees.meta": "art/trees",
		"art/tree.png": "", "art.v2/tree.png": "", "art/.meta": "", "tree.png.": "", ".env.local": "", "": "",
	} {
		owner, isSidecar := GetSidecarOwner(key)
		require.Equal(t, expected, owner, key)
		require.Equal(t, expected != "", isSidecar, key)
	}
}
