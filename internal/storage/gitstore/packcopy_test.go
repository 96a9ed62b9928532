package gitstore

import (
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

func TestCopiedPacksAreKeptUpToTheFirstDamagedOne(t *testing.T) {
	source, target := newTestRepository(t), newTestRepository(t)
	first := commitFiles(source, oid.Zero, "a.txt", "first")
	require.NoError(t, source.Flush())
	second := commitFiles(source, first, "a.txt", "second")
	names := must(source.ExportPacks())
	require.Len(t, names, 2)
	// A merge removes packs while they are copied.
	source.removePackFiles(source.getPacks()[0].pathStem)

	err := target.CopyPacks(t.Context(), names, func(fileName string, output io.Writer) error {
		content := must(io.ReadAll(must(source.OpenPackFile(fileName))))
		if strings.HasPrefix(fileName, names[1]) && strings.HasSuffix(fileName, pack.DataExtension) {
			content[len(content)/2] ^= 1
		}
		_, err := output.Write(content)
		return err
	})
	require.ErrorContains(t, err, names[1])
	require.True(t, target.HasObject(first))
	require.False(t, target.HasObject(second))
	checkWithGit(t, target)

	_, err = source.OpenPackFile("../../config")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
