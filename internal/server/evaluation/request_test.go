package evaluation

import (
	"bytes"
	"encoding/gob"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/state"
)

func TestRequestReachesAPeerWithoutItsAnswers(t *testing.T) {
	expected := Request{Repository: "game", Caller: state.Caller{Name: "alice"}, RequestID: "1"}
	sent := expected
	sent.OpenAnswers()
	var encoded bytes.Buffer
	require.NoError(t, gob.NewEncoder(&encoded).Encode(sent))
	var received Request
	require.NoError(t, gob.NewDecoder(&encoded).Decode(&received))
	require.Equal(t, expected, received)
}
