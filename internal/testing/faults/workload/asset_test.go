package workload

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

// The server answers plain transfers correctly, so the client's last attempt succeeds in every case.
func TestWrongAnswerToAnEncodedTransferIsAFailure(t *testing.T) {
	t.Parallel()
	large := asset{text: "edit", isLarge: true}.withIdentity()
	for _, code := range []api.Code{"", api.CodeInternal, api.CodeInvalid, api.CodeNotFound} {
		isFaulty := code != ""
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			isWrong := isFaulty && request.URL.Query().Has(api.TransferEncodingParameter)
			offset, _ := strconv.Atoi(request.URL.Query().Get(api.TransferOffsetParameter))
			switch action := (client.Action{Href: "http://" + request.Host + "/object"}); {
			case strings.HasSuffix(request.URL.Path, "/batch"):
				actions := map[string]client.Action{"upload": action, "download": action}
				_ = json.NewEncoder(writer).Encode(map[string]any{"objects": []any{map[string]any{"oid": large.object.OID, "actions": actions}}})
			case request.Method == http.MethodPut && isWrong:
				writer.WriteHeader(code.GetHTTPStatus())
				_ = json.NewEncoder(writer).Encode(api.Refusef(code, "injected"))
			case request.Method == http.MethodGet && isWrong:
				_, _ = writer.Write(bytes.Repeat([]byte("x"), int(large.object.Size)-offset))
			case request.Method == http.MethodGet:
				_, _ = writer.Write(large.generateContent()[offset:])
			}
		}))
		t.Cleanup(server.Close)
		replicaClient, err := client.New(client.Config{
			ReplicaURLs: []string{server.URL}, Repository: "game", HTTPClient: &http.Client{Transport: cuttingTransport{server.Client().Transport}},
		})
		require.NoError(t, err)
		uploadErr, downloadErr := large.upload(t.Context(), replicaClient), large.download(t.Context(), replicaClient, t.TempDir())
		if isFaulty {
			require.ErrorContains(t, uploadErr, "status "+strconv.Itoa(code.GetHTTPStatus()))
			require.ErrorContains(t, downloadErr, "wrong bytes")
		} else {
			require.NoError(t, uploadErr)
			require.NoError(t, downloadErr)
		}
	}
}
