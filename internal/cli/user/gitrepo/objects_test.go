package gitrepo

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// createObjectReader returns a reader, and a runner in a new repository.
func createObjectReader(t *testing.T) (*objectReader, gitcli.Runner) {
	reader, git := &objectReader{}, gitcli.Runner{Directory: t.TempDir()}
	require.NoError(t, git.Run(t.Context(), "init"))
	t.Cleanup(reader.close)
	return reader, git
}

func writeLooseBlob(t *testing.T, git gitcli.Runner, content string) oid.ID {
	ids, err := ReadIDs(t.Context(), git.WithInput(content), "hash-object", "-w", "--stdin")
	require.NoError(t, err)
	return ids[0]
}

func TestObjectReaderRestartsAKilledProcess(t *testing.T) {
	reader, git := createObjectReader(t)
	blob := writeLooseBlob(t, git, "intact")
	require.NoError(t, reader.start(git))
	require.NoError(t, reader.command.Process.Kill())
	_, err := reader.command.Process.Wait()
	require.NoError(t, err)

	content, err := reader.Read(git, blob, object.TypeBlob)

	require.NoError(t, err)
	require.Equal(t, "intact", string(content))
}

func TestObjectReaderContinuesAfterATruncatedObject(t *testing.T) {
	reader, git := createObjectReader(t)
	randomBytes := make([]byte, 1<<20)
	_, err := rand.Read(randomBytes)
	require.NoError(t, err)
	intact, truncated := writeLooseBlob(t, git, "intact"), writeLooseBlob(t, git, string(randomBytes))
	path := filepath.Join(git.Directory, ".git", "objects", truncated.String()[:2], truncated.String()[2:])
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.Truncate(path, int64(len(randomBytes)/2)))

	_, truncatedError := reader.Read(git, truncated, object.TypeBlob)
	content, err := reader.Read(git, intact, object.TypeBlob)

	require.NoError(t, err)
	require.Equal(t, "intact", string(content))
	require.ErrorContains(t, truncatedError, "git cat-file: exit status 128")
}
