package backup

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
)

// recordingSource has no objects, and records the requests for packs.
type recordingSource struct {
	source
	requests []api.PackRequest
}

func (s *recordingSource) writePack(_ context.Context, wants, haves []oid.ID, _ io.Writer) error {
	s.requests = append(s.requests, api.PackRequest{Wants: oid.FormatEach(wants), Haves: oid.FormatEach(haves)})
	return nil
}

func TestManyRootsAreRequestedWithinTheServersBodyLimit(t *testing.T) {
	const rootCount, maxBodySize = 800_000, 32 << 20
	store, err := gitstore.Open(gitstore.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	defer store.Close()
	repository, err := store.OpenRepository("game")
	require.NoError(t, err)
	roots := make([]oid.ID, rootCount)
	for index := range roots {
		binary.BigEndian.PutUint32(roots[index][:], uint32(index+1))
	}

	recorder := &recordingSource{}
	require.NoError(t, copyJob{source: recorder, summary: &Summary{}}.copyRoots(t.Context(), repository, slices.Clone(roots)))
	var requested []string
	for _, request := range recorder.requests {
		body, err := json.Marshal(api.PackRequest{Wants: request.Wants, Haves: oid.FormatEach(roots[:maxHaveCount])})
		require.NoError(t, err)
		require.Less(t, len(body), maxBodySize)
		requested = append(requested, request.Wants...)
	}
	require.True(t, slices.Equal(oid.FormatEach(roots), requested), "every root is requested once")
}
