package evaluation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/peerset"
)

func TestConvertErrorTellsAnUnavailableObjectFromALostQuorum(t *testing.T) {
	const objectCause = "or one that has the request's objects"
	withoutObject := ConvertError(fmt.Errorf("%w: no reachable replica supplied Git object 1f2e", peerset.ErrUnavailable))
	require.Equal(t, api.CodeNoQuorum, api.GetCode(withoutObject))
	require.ErrorContains(t, withoutObject, objectCause)
	require.ErrorContains(t, withoutObject, "supplied Git object 1f2e")

	withoutQuorum := ConvertError(fmt.Errorf("fetch Git object 1f2e: %w", peerset.ErrQuorumLost))
	require.Equal(t, api.CodeNoQuorum, api.GetCode(withoutQuorum))
	require.NotContains(t, withoutQuorum.Error(), objectCause)
}
