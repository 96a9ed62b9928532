package gitstore

import (
	"bytes"
	"crypto/sha1"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// flipBitOfID damages id in the index of the first pack. With renewsChecksum, the result is that of a repack by git.
func flipBitOfID(repository *Repository, id oid.ID, renewsChecksum bool) {
	file := must(os.OpenFile(repository.getPacks()[0].pathStem+pack.IndexExtension, os.O_RDWR, 0))
	index := must(io.ReadAll(file))
	index[bytes.Index(index, id[:])+oid.Size-1] ^= 1
	if renewsChecksum {
		checksum := sha1.Sum(index[:len(index)-sha1.Size])
		copy(index[len(index)-sha1.Size:], checksum[:])
	}
	must(file.WriteAt(index, 0))
	mustSucceed(file.Close())
}

func TestWrongIDUnderValidChecksumsIsNotCopiedAndIsRepaired(t *testing.T) {
	t.Parallel()
	source, target, blob := newUnmergedRepository(t), newTestRepository(t), computeID(newBlob("content"))
	tip := commitFiles(source, oid.Zero, "a", "content")
	names := must(source.ExportPacks())
	flipBitOfID(source, blob, true)

	err := target.CopyPacks(t.Context(), names, func(fileName string, output io.Writer) error {
		_, err := io.Copy(output, must(source.OpenPackFile(fileName)))
		return err
	})
	require.ErrorContains(t, err, "which the index names")
	require.False(t, target.HasObject(tip))

	require.Error(t, source.WritePack(t.Context(), []oid.ID{tip}, nil, io.Discard))
	require.True(t, source.TakeFailedRead())
	require.Len(t, must(source.Scrub(t.Context())).CorruptPacks, 1)
	require.Equal(t, "content", string(must(source.ReadBlob(blob))))
	checkWithGit(t, source)
}

func TestPruneRefusesACorruptIndex(t *testing.T) {
	t.Parallel()
	repository := newUnmergedRepository(t)
	tip := commitFiles(repository, oid.Zero, "a", "content")
	commitFiles(repository, tip, "a", "garbage")
	mustSucceed(repository.Flush())
	flipBitOfID(repository, computeID(newBlob("garbage")), false)
	_, err := repository.Prune(t.Context(), []oid.ID{tip}, 0)
	require.ErrorContains(t, err, "checksum does not match")
	require.True(t, repository.TakeFailedRead())
}
