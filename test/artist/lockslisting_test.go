package artist_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// A watch follows the feed from the list's cursor, so it would never report a change that the list omits.
func TestLocksIncludesOwnChangesUpToItsCursor(t *testing.T) {
	studio := newStudio(t)
	desktop, laptop := studio.join("alice", "a"), studio.join("alice", "b")
	laptop.runCausal("lock", docks)
	requested, changed := make(chan struct{}), make(chan struct{})
	reportRequest := sync.OnceFunc(func() { close(requested) })
	studio.routeThroughProxy(desktop, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/changes") {
			reportRequest()
			select {
			case <-changed:
			case <-t.Context().Done():
			}
		}
		replica.ServeHTTP(writer, request)
	})

	listing := desktop.startCausal("locks")
	<-requested
	laptop.runCausal("lock", harbor)
	laptop.runCausal("unlock", docks)
	close(changed)

	listing.expectExit(0)
	require.Contains(t, listing.readOutput(), harbor)
	require.NotContains(t, listing.readOutput(), docks)
}
