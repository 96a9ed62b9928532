package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitproto"
)

func TestKeepalivesStartOnlyAfterTheBodyStopsArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		body, client := io.Pipe()
		call := newExchange(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body), dialectGit)
		stop := startKeepalives(call, gitproto.KeepalivePacket)
		time.AfterFunc(10*keepaliveInterval+time.Second, func() { _, _ = io.WriteString(client, "PACK") })
		_, err := io.CopyN(io.Discard, call, 4)
		require.NoError(t, err)
		time.Sleep(3 * keepaliveInterval)
		stop()
		time.Sleep(2 * keepaliveInterval)
		if expected := strings.Repeat(gitproto.KeepalivePacket, 2); recorder.Body.String() != expected {
			t.Errorf("reply = %q, expected %q", recorder.Body.String(), expected)
		}
	})
}

func TestParsePrefixAcceptsEverySpelling(t *testing.T) {
	for typed, expected := range map[string]filekey.Key{
		"": "", "/": "", "./": "", "Maps": "maps", "Maps/": "maps/", `.\Maps\`: "maps/", "/Maps//Har": "maps/har",
		"Maps/.": "maps/.", "Cafe\u0301/": "caf\u00e9/",
	} {
		if actual, err := parsePrefix(typed); err != nil || actual != expected {
			t.Errorf("parsePrefix(%q) = %q, %v; expected %q", typed, actual, err, expected)
		}
	}
	if _, err := parsePrefix("../"); api.GetCode(err) != api.CodeInvalid {
		t.Errorf("parsePrefix(../) = %v, expected invalid", err)
	}
}
