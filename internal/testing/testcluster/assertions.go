package testcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
)

// RequireCode fails the test unless err is a refusal with the expected code.
// An empty code expects a nil err.
func RequireCode(t testing.TB, err error, expected api.Code) {
	t.Helper()
	if expected == "" {
		require.NoError(t, err)
	}
	require.Equal(t, expected, api.GetCode(err), "code of error %v", err)
}

// RequireContainsAll fails the test unless output contains each of expectedParts.
func RequireContainsAll(t testing.TB, output string, expectedParts ...string) {
	t.Helper()
	for _, part := range expectedParts {
		require.Contains(t, output, part)
	}
}
