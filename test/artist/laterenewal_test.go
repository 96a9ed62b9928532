package artist_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The proxy delays bob's grant until he renews his turn, and that renewal until after the grant.
func TestRenewalThatFollowsTheGrantLeavesNoReservation(t *testing.T) {
	s := newStudio(t)
	alice, bob := s.join("alice", "a"), s.join("bob", "a")
	alice.runCausal("lock", harbor)
	var lockCount atomic.Int32
	var hasRenewed atomic.Bool
	isRenewalSent, isGranted, isRenewalApplied := make(chan struct{}), make(chan struct{}), make(chan struct{})
	s.routeThroughProxy(bob, func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		switch isPost := request.Method == http.MethodPost; {
		case isPost && strings.HasSuffix(request.URL.Path, "/locks") && lockCount.Add(1) == 2:
			defer close(isGranted)
			<-isRenewalSent
		case strings.HasSuffix(request.URL.Path, "/locks/queue") && lockCount.Load() == 2 && !hasRenewed.Swap(true):
			defer close(isRenewalApplied)
			body, err := io.ReadAll(request.Body)
			assert.NoError(t, err)
			close(isRenewalSent)
			<-isGranted
			time.Sleep(500 * time.Millisecond) // A client that does not wait for the reply leaves the queue meanwhile.
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			request = request.WithContext(ctx)
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		replica.ServeHTTP(writer, request)
	})
	waiter := bob.startCausal("lock", "--wait", harbor)
	waiter.waitForOutput("number 1 in the queue")

	alice.runCausal("unlock", harbor)

	waiter.expectExit(0)
	<-isRenewalApplied
	bob.runCausal("unlock", harbor)
	alice.runCausal("lock", harbor)
}
