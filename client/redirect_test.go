package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

func TestRedirectThatWouldChangeAWriteIsRefusedWithItsLocation(t *testing.T) {
	target := startReplica(t, func(_ http.ResponseWriter, request *http.Request) { t.Errorf("%s was redirected", request.Method) })
	for status, location := range map[int]string{
		http.StatusSeeOther:         target,
		http.StatusMovedPermanently: strings.Replace(target, "127.0.0.1", "localhost", 1),
	} {
		source := startReplica(t, http.RedirectHandler(location, status).ServeHTTP)

		_, err := newClient(t, client.Config{ReplicaURLs: []string{source}}).Lock(t.Context(), api.LockRequest{})

		require.Equal(t, api.CodeInvalid, api.GetCode(err))
		require.ErrorContains(t, err, location)
	}
}
